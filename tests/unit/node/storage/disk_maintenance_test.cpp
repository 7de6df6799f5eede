#include "node/storage/disk_maintenance.h"

#include <thread>

#include "base/system.h"
#include "support/temporary_directory.h"
#include "unit/log/log_fixture.h"

namespace sitelog::node {
namespace {

bool wait_for_disk_state(const NodeStorage& storage, bool is_full) {
  const TimePoint deadline = get_time() + std::chrono::seconds(30);
  while (storage.is_disk_full() != is_full && get_time() < deadline)
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  return storage.is_disk_full() == is_full;
}

TEST(DiskMaintenanceTest, FailedFlushStopsCountingAsAFullDiskOnceItsFramesAreVoided) {
  const test_support::TemporaryDirectory root;
  config::StorageConfig config;
  config.memory_bytes = 256 * kMiB;
  config.segment_bytes = kMiB;
  config.min_free_bytes = 0;
  DataDirectory directory(config, root.get_path() / "data", "main1");
  NodeStorage& storage = directory.get_storage();
  DiskMaintenance maintenance(
      config, directory, [] { return Lsn::max(); }, [](LsnRange segment) { return LsnRanges{segment}; });

  storage.get_log().append(log::make_frame(Lsn{}, 1000));
  maintenance.set_flush_failing(true);
  ASSERT_TRUE(wait_for_disk_state(storage, /*is_full=*/true));
  ASSERT_TRUE(storage.get_log().truncate(Lsn{}));
  EXPECT_TRUE(wait_for_disk_state(storage, /*is_full=*/false));
}

}  // namespace
}  // namespace sitelog::node
