#include "node/storage/log_loss.h"

#include <gtest/gtest.h>

#include "log/segment_file.h"
#include "support/simulated_file_system.h"

namespace sitelog::node {
namespace {

using consensus::StoreReport;

TEST(LogLossTest, ComparesTheSegmentsWithTheStore) {
  test_support::SimulatedFileSystem file_system;
  get_or_throw(file_system.create_directory("log"));
  get_or_throw(file_system.open_file("log/" + log::format_segment_name({Lsn{100}}), env::OpenMode::kCreate,
                                     env::Caching::kBuffered));
  const auto find_loss = [&](std::optional<Lsn> end_lsn, std::uint64_t applied_offset,
                             const std::vector<store::LsnRange>& payload_ranges = {}) {
    return find_log_loss(file_system, "log", end_lsn, {{Epoch{1}, Lsn{applied_offset}}, {}, payload_ranges});
  };
  EXPECT_EQ(find_loss(Lsn{}, 100), StoreReport::TOTAL_LOSS);
  EXPECT_EQ(find_loss(Lsn{200}, 0), StoreReport::NO_KNOWN_LOSS);
  EXPECT_EQ(find_loss(std::nullopt, 200), StoreReport::NO_KNOWN_LOSS);
  EXPECT_EQ(find_loss(Lsn{200}, 200, {{Lsn{100}, Lsn{150}}}), StoreReport::NO_KNOWN_LOSS);
  EXPECT_EQ(find_loss(Lsn{200}, 200, {{Lsn{99}, Lsn{150}}}), StoreReport::PARTIAL_LOSS);
  EXPECT_EQ(find_loss(Lsn{200}, 99), StoreReport::PARTIAL_LOSS);
  EXPECT_EQ(find_loss(Lsn{200}, 201), StoreReport::PARTIAL_LOSS);
}

}  // namespace
}  // namespace sitelog::node
