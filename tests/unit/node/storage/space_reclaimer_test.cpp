#include "node/storage/space_reclaimer.h"

#include <gtest/gtest.h>

#include <fstream>

#include "base/types.h"
#include "support/temporary_directory.h"

namespace sitelog::node {
namespace {

class SpaceReclaimerTest : public testing::Test {
 protected:
  // The file is sparse.
  std::filesystem::path hold_new_file(const std::string& name, std::uint64_t byte_count) {
    std::filesystem::path path = directory_.get_path() / name;
    std::ofstream(path).close();
    std::filesystem::resize_file(path, byte_count);
    reclaimer_.hold_file(path);
    return path;
  }

  test_support::TemporaryDirectory directory_;
  SpaceReclaimer reclaimer_;
};

TEST_F(SpaceReclaimerTest, ShortensRemovedFileInSteps) {
  const std::filesystem::path path = hold_new_file("segment", 6 * kMiB);
  std::ifstream reader(path);
  std::filesystem::remove(path);
  for (const std::uint64_t expected_bytes : {4 * kMiB, 2 * kMiB}) {
    EXPECT_TRUE(reclaimer_.reclaim_step());
    EXPECT_EQ(reader.seekg(0, std::ios::end).tellg(), expected_bytes);
  }
  EXPECT_TRUE(reclaimer_.reclaim_step());
  EXPECT_FALSE(reclaimer_.reclaim_step());
}

TEST_F(SpaceReclaimerTest, FastLogGetsLargerStepsAndMoreHeldBytes) {
  const std::filesystem::path path = hold_new_file("segment", 2 * kGiB);
  std::ifstream reader(path);
  std::filesystem::remove(path);
  reclaimer_.set_log_rate(kGiB);
  EXPECT_FALSE(reclaimer_.is_full());
  EXPECT_TRUE(reclaimer_.reclaim_step());
  EXPECT_EQ(reader.seekg(0, std::ios::end).tellg(), 2 * kGiB - 6 * kMiB);

  reclaimer_.set_log_rate(300 * kMiB);
  EXPECT_TRUE(reclaimer_.is_full());
  EXPECT_TRUE(reclaimer_.reclaim_step());
  EXPECT_EQ(reader.seekg(0, std::ios::end).tellg(), 2 * kGiB - 8 * kMiB);
}

TEST_F(SpaceReclaimerTest, NeverShortensFileThatHasAName) {
  const std::filesystem::path kept_path = hold_new_file("kept", 6 * kMiB);
  const std::filesystem::path removed_path = hold_new_file("removed", 6 * kMiB);
  const std::filesystem::path link_path = directory_.get_path() / "link";
  std::filesystem::create_hard_link(removed_path, link_path);
  std::filesystem::remove(removed_path);
  while (reclaimer_.reclaim_step()) continue;
  EXPECT_EQ(std::filesystem::file_size(kept_path), 6 * kMiB);
  EXPECT_EQ(std::filesystem::file_size(link_path), 6 * kMiB);
}

TEST_F(SpaceReclaimerTest, IsFullUntilItHasFreedSpace) {
  std::filesystem::remove(hold_new_file("segment", kGiB));
  EXPECT_TRUE(reclaimer_.is_full());
  EXPECT_TRUE(reclaimer_.reclaim_step());
  EXPECT_FALSE(reclaimer_.is_full());
  reclaimer_.release_files();
  EXPECT_FALSE(reclaimer_.reclaim_step());
}

}  // namespace
}  // namespace sitelog::node
