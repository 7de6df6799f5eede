// A disk hangs while its node has no log to flush.
#include "simulator/standard_cluster.h"

namespace sitelog::simulator {
namespace {

class HungDiskTest : public StandardClusterTest {
 protected:
  void start_idle_cluster() {
    start_cluster();
    get_cluster().stop_load();
    run_for(2s);
  }

  bool has_disk_fault(const std::string& name) {
    return !get_node(name).get_replica().make_status().disk_fault().empty();
  }

  void expect_failover_after_dr_disks_hang() {
    for (const char* name : {"dr1", "dr2"}) get_node(name).add_flush_stall(1);
    run_for(3500ms);
    // A simulated stall does not block the save of a fence, as a hung disk does.
    for (const char* name : {"dr1", "dr2"}) pause_processes(name);
    kill_processes("main1");
    EXPECT_TRUE(wait_for_new_epoch(3s));
  }
};

// Catches: ignore_disk_probe
TEST_P(HungDiskTest, IdleStandbyReportsAFaultOnlyWhileItsDiskIsStalled) {
  start_idle_cluster();
  get_node("dr2").add_flush_stall(1);
  EXPECT_FALSE(wait_until(1900ms, [&] { return has_disk_fault("dr2"); }));
  EXPECT_TRUE(wait_until(1s, [&] { return has_disk_fault("dr2"); }));
  get_node("dr2").add_flush_stall(-1);
  EXPECT_TRUE(wait_until(100ms, [&] { return !has_disk_fault("dr2"); }));
}

TEST_P(HungDiskTest, IdlePrimaryIsReplaced) {
  start_idle_cluster();
  get_node("main1").add_flush_stall(1);
  ASSERT_TRUE(wait_for_new_epoch(10s));
  EXPECT_NE(get_record().primary(), "main1");
}

TEST_P(HungDiskTest, IdleRemoteStandbysDoNotBlockAFailover) {
  start_idle_cluster();
  expect_failover_after_dr_disks_hang();
}

TEST_P(HungDiskTest, RebuildingRemoteStandbyDoesNotBlockAFailover) {
  world_.scenario.retained_log_bytes = 16 * kKiB;
  world_.scenario.storage.database.keep_payloads_in_log = false;
  world_.scenario.checkpoint_bytes = 256 * kKiB;
  world_.scenario.chunk_interval = 200ms;
  start_cluster();
  SimulatedNode& node = get_node("dr2");
  node.replace_disk(std::make_unique<SimulatedDisk>(world_.random));
  ASSERT_TRUE(wait_until(60s, [&] {
    return std::ranges::all_of(config_.nodes, [&](const config::NodeConfig& other) {
      return other.name == "dr2" || get_node(other.name).get_storage().get_start_lsn() != Lsn{};
    });
  }));
  node.start();
  ASSERT_TRUE(wait_until(
      10s, [&] { return node.is_open() && node.get_replica().make_status().catch_up().is_rebuilding(); }));
  expect_failover_after_dr_disks_hang();
}

INSTANTIATE_TEST_SUITE_P(Seeds, HungDiskTest, testing::Range<std::uint64_t>(0, 3));

}  // namespace
}  // namespace sitelog::simulator
