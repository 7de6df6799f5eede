#include "node/storage/disk_probe.h"

#include <gtest/gtest.h>

#include <future>

#include "base/system.h"
#include "consensus/replica/storage_stall_detector.h"
#include "support/memory_storage.h"
#include "support/simulated_file_system.h"

namespace sitelog::node {
namespace {

class DiskProbeTest : public testing::Test {
 protected:
  static bool wait_until(const std::function<bool()>& condition) {
    const TimePoint deadline = get_time() + 30s;
    for (; get_time() < deadline; std::this_thread::sleep_for(1ms)) {
      if (condition()) return true;
    }
    return false;
  }

  test_support::SimulatedFileSystem file_system_;
  test_support::MemoryStorage store_;
  const std::unique_ptr<NodeStorage> storage_ = std::get<0>(get_or_throw(NodeStorage::open(
      file_system_, store_, {.directory = "/data", .node_name = "main1", .log = {.segment_bytes = kMiB}})));
};

TEST_F(DiskProbeTest, CallIsPendingUntilTheDiskCompletesIt) {
  std::promise<void> write_started;
  std::promise<void> disk_resumed;
  file_system_.intercept_next_write([&] {
    write_started.set_value();
    disk_resumed.get_future().wait();
  });
  const DiskProbe probe(file_system_, "/data/log", *storage_);
  write_started.get_future().wait();
  EXPECT_TRUE(probe.get_pending_call());
  disk_resumed.set_value();
  EXPECT_TRUE(wait_until([&] { return !probe.get_pending_call(); }));
}

TEST_F(DiskProbeTest, WriteThatFindsTheDiskFullIsNotPending) {
  std::promise<void> write_started;
  file_system_.intercept_next_write([&] {
    file_system_.set_disk_full(true);
    write_started.set_value();
  });
  const DiskProbe probe(file_system_, "/data/log", *storage_);
  write_started.get_future().wait();
  EXPECT_TRUE(wait_until([&] { return !probe.get_pending_call(); }));
}

TEST_F(DiskProbeTest, StateProbeStaysPendingWhileNoFileCanBeAllocated) {
  const DiskProbe probe(file_system_, "/data", *storage_, DiskProbe::Target::kState);
  ASSERT_TRUE(wait_until(
      [&] { return file_system_.has_file("/data/write-probe").value() && !probe.get_pending_call(); }));
  file_system_.set_disk_full(true);  // The existing block can still be overwritten.
  ASSERT_TRUE(wait_until([&] { return probe.get_pending_call().has_value(); }));
  std::this_thread::sleep_for(100ms);  // A successful probe ends in this time.
  EXPECT_TRUE(probe.get_pending_call());
  file_system_.set_disk_full(false);
  EXPECT_TRUE(wait_until([&] { return !probe.get_pending_call(); }));
}

TEST_F(DiskProbeTest, StateProbeKeepsItsCallPendingAfterAQuotaErrorAndASyncError) {
  file_system_.set_disk_full(true);
  const DiskProbe probe(file_system_, "/data", *storage_, DiskProbe::Target::kState);
  ASSERT_TRUE(wait_until([&] { return probe.get_pending_call().has_value(); }));
  const std::optional<std::uint64_t> first_call = probe.get_pending_call();
  std::this_thread::sleep_for(100ms);  // The first probe fails in this time.
  file_system_.fail_next_sync();
  file_system_.set_disk_full(false);
  ASSERT_TRUE(wait_until([&] {
    return file_system_.has_file("/data/write-probe").value() ||
           file_system_.has_file("/data/second-write-probe").value();
  }));
  std::this_thread::sleep_for(100ms);  // The sync fails in this time.
  EXPECT_EQ(probe.get_pending_call(), first_call);
  EXPECT_TRUE(wait_until([&] { return !probe.get_pending_call(); }));
}

TEST(ProbeStallTest, StateVolumeIsStalledAfterFiveSecondsDespiteFlushes) {
  const config::Config config;
  consensus::StorageStallDetector detector(config);
  TimePoint now;
  std::uint64_t flushed_bytes = 0;
  const auto is_stalled_after = [&](Duration duration, std::optional<std::uint64_t> call) {
    for (const TimePoint end_time = now + duration; now < end_time; now += kTickInterval) {
      detector.update_probe(std::nullopt, Lsn{++flushed_bytes}, now);
      detector.update_state_probe(call, now);
    }
    EXPECT_FALSE(detector.is_flush_stalled());
    return detector.is_state_volume_stalled();
  };
  EXPECT_FALSE(is_stalled_after(10s, std::nullopt));
  EXPECT_FALSE(is_stalled_after(4900ms, 1));
  EXPECT_FALSE(is_stalled_after(4900ms, 2));
  detector.skip_pause(10s);
  now += 10s;
  EXPECT_FALSE(is_stalled_after(kTickInterval, 2));
  EXPECT_TRUE(is_stalled_after(200ms, 2));
  EXPECT_FALSE(is_stalled_after(kTickInterval, std::nullopt));
}

TEST(ProbeStallTest, DiskIsStalledOnlyIfNeitherACallNorAFlushCompletes) {
  const config::Config config;
  consensus::StorageStallDetector detector(config);
  TimePoint now;
  const auto is_stalled_after = [&](Duration duration, std::optional<std::uint64_t> call, Lsn flushed_lsn) {
    for (const TimePoint end_time = now + duration; now < end_time; now += kTickInterval)
      detector.update_probe(call, flushed_lsn, now);
    return detector.is_flush_stalled();
  };
  EXPECT_FALSE(is_stalled_after(5s, std::nullopt, Lsn{}));
  EXPECT_FALSE(is_stalled_after(1900ms, 1, Lsn{}));
  EXPECT_FALSE(is_stalled_after(1900ms, 2, Lsn{}));
  EXPECT_FALSE(is_stalled_after(1900ms, 2, Lsn{1}));
  EXPECT_TRUE(is_stalled_after(200ms, 2, Lsn{1}));
  EXPECT_FALSE(is_stalled_after(kTickInterval, std::nullopt, Lsn{1}));
}

}  // namespace
}  // namespace sitelog::node
