// Long addresses make the record exceed 100 KiB. Each link from a monitor to a node carries 250 kB/s.
#include "simulator/standard_cluster.h"

namespace sitelog::simulator {
namespace {

class LargeRecordTest : public StandardClusterTest {
 protected:
  LargeRecordTest() {
    world_.scenario.mean_request_interval = 100ms;
    for (config::NodeConfig& node : config_.nodes) node.peer_address = node.name + std::string(9 * kKiB, 'x');
  }

  void SetUp() override {
    start_cluster();
    ASSERT_GT(get_record().ByteSizeLong(), 100 * kKiB);
    set_monitor_link_rate(250'000);
  }

  void set_monitor_link_rate(double bytes_per_second) {
    for (const Process* monitor : find_processes("monitors")) {
      for (const config::NodeConfig& node : config_.nodes)
        world_.network.set_message_rate(*monitor, get_node(node.name), bytes_per_second);
    }
  }
};

TEST_P(LargeRecordTest, RepeatedCopiesDoNotDelayTheNextFailover) {
  for (int index = 0; index < 3; ++index) {
    const std::string primary = get_record().primary();
    kill_processes(primary);
    ASSERT_TRUE(wait_for_new_epoch(2s)) << "index=" << index;
    ASSERT_TRUE(wait_for_confirmation(2s)) << "index=" << index;
    start_processes(primary);
    ASSERT_TRUE(wait_until(4s, [&] { return get_voter_count() == 5; })) << "index=" << index;
    run_for(1s);
  }
}

// One copy of the record would take 4.5 s.
TEST_P(LargeRecordTest, RepeatedCopiesDoNotDelayAFailoverOnAVerySlowLink) {
  set_monitor_link_rate(static_cast<double>(get_record().ByteSizeLong()) / 4.5);
  kill_processes("main1");
  EXPECT_TRUE(wait_for_confirmation(1s));
}

// Catches: repeat_large_record
TEST_P(LargeRecordTest, EmptyNodeGetsOneCopyAndThenFollowsTheNextFailover) {
  ASSERT_TRUE(wait_for_confirmation(1s));
  kill_processes("main1");
  ASSERT_TRUE(wait_for_new_epoch(2s));
  SimulatedNode& node = get_node("main1");
  node.reboot();
  node.replace_disk(std::make_unique<SimulatedDisk>(world_.random));
  node.start();
  ASSERT_TRUE(wait_until(5s, [&] { return node.get_replica().is_registered(); }));
  run_for(1s);
  kill_processes(get_record().primary());
  ASSERT_TRUE(wait_until(2s, [&] { return get_record().fence_epoch() == 3; }));
  EXPECT_TRUE(wait_until(100ms, [&] { return node.get_replica().get_record().fence_epoch() == 3; }));
}

INSTANTIATE_TEST_SUITE_P(Seeds, LargeRecordTest, testing::Range<std::uint64_t>(1, 3));

}  // namespace
}  // namespace sitelog::simulator
