#include "node/storage/store_deletion_check.h"

#include <gtest/gtest.h>

#include "copy/missing_log.h"
#include "log/segment_file.h"
#include "support/simulated_file_system.h"

namespace sitelog::node {
namespace {

TEST(StoreDeletionCheckTest, AllowsOnlyWhatTheLogCanReproduce) {
  test_support::SimulatedFileSystem file_system;
  const auto can_delete = [&](std::uint64_t applied_offset, store::LsnRange payloads, const char* name) {
    return check_store_deletion(file_system, "log", {{Epoch{1}, Lsn{applied_offset}}, {}, {payloads}}, {name})
        .has_value();
  };
  const store::LsnRange kept_payloads{Lsn{110}, Lsn{120}};
  EXPECT_FALSE(can_delete(300, kept_payloads, "1.sst"));
  for (const log::SegmentName name : {log::SegmentName{Lsn{100}, Lsn{200}}, {Lsn{300}}, {Lsn{400}}}) {
    get_or_throw(file_system.open_file("log/" + log::format_segment_name(name), env::OpenMode::kCreate,
                                       env::Caching::kBuffered));
  }
  EXPECT_TRUE(can_delete(300, kept_payloads, "1.blob"));
  EXPECT_FALSE(can_delete(299, kept_payloads, "1.sst"));
  EXPECT_FALSE(can_delete(150, kept_payloads, "1.sst"));
  EXPECT_TRUE(can_delete(300, {Lsn{210}, Lsn{220}}, "1.sst"));
  EXPECT_FALSE(can_delete(300, {Lsn{210}, Lsn{220}}, "1.blob"));

  // A backfill has not copied those payloads yet, so no blob file can hold them.
  get_or_throw(replication::save_missing_log(file_system, "log", {{Lsn{200}, Lsn{250}}}));
  EXPECT_TRUE(can_delete(300, {Lsn{210}, Lsn{220}}, "1.blob"));
  EXPECT_FALSE(can_delete(300, {Lsn{210}, Lsn{260}}, "1.blob"));
  EXPECT_FALSE(can_delete(210, kept_payloads, "1.blob"));
  file_system.flip_bit("log/missing-payloads", 0);
  EXPECT_FALSE(can_delete(300, {Lsn{210}, Lsn{220}}, "1.blob"));
}

}  // namespace
}  // namespace sitelog::node
