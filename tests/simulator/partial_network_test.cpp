// Heartbeats arrive, but log or the record does not, or only slowly.
#include "simulator/standard_cluster.h"

namespace sitelog::simulator {
namespace {

using testing::StartsWith;

class PartialNetworkTest : public StandardClusterTest {
 protected:
  PartialNetworkTest() { world_.etcd.call_timeout = 3s; }

  SimulatedMonitor& get_monitor(const std::string& name) {
    return dynamic_cast<SimulatedMonitor&>(*find_processes(name).at(0));
  }
  std::vector<std::string> get_blocked_peers(const std::string& name) {
    const consensus::ClusterView view = get_view("monitor3");
    const auto& peers = std::ranges::find(view.nodes(), name, &consensus::NodeView::name)
                            ->status()
                            .replication()
                            .blocked_peers();
    return {peers.begin(), peers.end()};
  }

  // The node sends a fraction of the load, so it collects log that no other has.
  void slow_down_sender(const std::string& name) {
    world_.network.add_egress_bottleneck(get_node(name), 8 * kKiB);
    run_for(3s);
  }

  consensus::Operation make_switchover(const std::string& primary) {
    consensus::Operation operation;
    operation.set_primary(primary);
    return operation;
  }
  consensus::Operation make_rule_change(const std::string& rule) {
    consensus::Operation operation;
    operation.set_base_epoch(get_record().epoch());
    (*operation.mutable_configuration() = get_record().configuration()).set_rule(rule);
    return operation;
  }
  // Returns its error.
  std::string run_operation(const consensus::Operation& operation, Duration timeout) {
    const auto& result = get_monitor("monitor3").get_operation_result();
    get_cluster().submit_operation(operation);
    return wait_until(timeout, [&] { return result.has_value(); }) ? result->error() : "no result";
  }
};

// Catches: count_blocked_path
TEST_P(PartialNetworkTest, PrimaryThatDeliversNoLogIsReplacedOnce) {
  start_cluster();
  set_packet_limit("main1", "all", kNoLogPackets);
  if (GetParam() % 2 == 0) set_packet_limit("all", "main1", kNoLogPackets);
  EXPECT_TRUE(wait_for_confirmation(7s));
  EXPECT_NE(get_record().primary(), "main1");
  EXPECT_FALSE(wait_for_new_epoch(15s));
}

// Its sessions with the monitors then fail and open again all the time.
TEST_P(PartialNetworkTest, PrimaryWhoseStatusesAreLostTooIsReplacedOnce) {
  config_.timeouts = {};
  start_cluster();
  set_packet_limit("main1", "all", {.chunk_bytes = kNoLogPackets.chunk_bytes, .message_bytes = 400});
  EXPECT_TRUE(wait_for_confirmation(9s));
  EXPECT_FALSE(wait_for_new_epoch(10s));
}

// Catches: promote_blocked_forwarder
TEST_P(PartialNetworkTest, FailoverAvoidsAStandbyThatCouldNotForward) {
  config_.nodes.front().priority = 2;
  config_.nodes.at(1).priority = 1;
  start_cluster();
  set_packet_limit("main2", "all", kNoLogPackets);
  set_packet_limit("main1", "main3", kNoLogPackets);
  run_for(4s);
  ASSERT_THAT(get_blocked_peers("main2"), testing::Contains("main3"));
  kill_processes("main1");
  EXPECT_TRUE(wait_for_confirmation(2s));
}

TEST_P(PartialNetworkTest, FailoverAvoidsCandidatesWithTheSameFault) {
  start_cluster();
  for (const char* name : {"main1", "main2", "main3", "main4"}) set_packet_limit(name, "dr", kNoLogPackets);
  run_for(100ms);
  get_cluster().stop_load();
  ASSERT_TRUE(wait_for_new_epoch(8s));
  EXPECT_THAT(get_record().primary(), StartsWith("dr"));
}

// Catches: unblock_path_on_reconnect, skip_path_tests
TEST_P(PartialNetworkTest, BlockedLinkBetweenSitesMovesNoPrimary) {
  start_cluster();
  set_packet_limit("main", "dr", kNoLogPackets);
  set_packet_limit("dr", "main", kNoLogPackets);
  EXPECT_FALSE(wait_for_new_epoch(25s));
  set_packet_limit("all", "all", {});
  EXPECT_TRUE(wait_for_confirmation(2s));
}

TEST_P(PartialNetworkTest, BlockedStandbyOrPathCausesNoFailover) {
  start_cluster();
  for (const auto& [first, second] : {std::pair{"main2", "all"}, {"dr1", "all"}, {"main1", "dr"}}) {
    set_packet_limit(first, second, kNoLogPackets);
    set_packet_limit(second, first, kNoLogPackets);
    for (int index = 0; index < 8; ++index) {
      EXPECT_TRUE(wait_for_confirmation(2s)) << first;
      ASSERT_FALSE(wait_for_new_epoch(1s)) << first;
    }
    set_packet_limit("all", "all", {});
    run_for(3s);
  }
}

// Catches: never_test_blocked_path
TEST_P(PartialNetworkTest, IdlePathIsUnblockedWhenItsFaultEnds) {
  start_cluster();
  set_packet_limit("main1", "all", kNoLogPackets);
  ASSERT_TRUE(wait_for_new_epoch(7s));
  run_for(7s);
  ASSERT_TRUE(wait_until(1s, [&] { return get_blocked_peers("main1").size() == 5; }));
  set_packet_limit("main1", "all", {});
  run_for(1s);
  EXPECT_THAT(get_blocked_peers("main1"), testing::IsEmpty());
  EXPECT_EQ(run_operation(make_switchover("main1"), 2s), "");
}

TEST_P(PartialNetworkTest, SwitchoverLeavesAPrimaryThatDeliversNoLog) {
  start_cluster();
  set_packet_limit("main1", "all", kNoLogPackets);
  run_for(GetParam() % 2 == 0 ? 300ms : 3s);
  EXPECT_EQ(run_operation(make_switchover("main3"), 2s), "");
  EXPECT_EQ(get_record().primary(), "main3");
  EXPECT_TRUE(wait_for_confirmation(1s));
}

// Catches: wait_for_slow_source
TEST_P(PartialNetworkTest, SwitchoverDoesNotWaitForTheLogOfASlowPrimary) {
  start_cluster();
  slow_down_sender("main1");
  EXPECT_EQ(run_operation(make_switchover("main2"), 2s), "");
  EXPECT_EQ(get_record().primary(), "main2");
  EXPECT_TRUE(wait_for_confirmation(1s));
}

TEST_P(PartialNetworkTest, ChangeOfTheRuleDoesNotWaitForTheLogOfASlowPrimary) {
  start_cluster();
  slow_down_sender("main1");
  EXPECT_EQ(run_operation(make_rule_change("ANY 1 OF remote"), 2s), "");
  EXPECT_EQ(get_record().configuration().rule(), "ANY 1 OF remote");
}

TEST_P(PartialNetworkTest, FailoverDoesNotWaitForTheLogOfASlowStandby) {
  start_cluster();
  for (const char* name : {"main3", "main4", "dr1", "dr2"}) set_packet_limit("main1", name, kNoLogPackets);
  slow_down_sender("main2");
  kill_processes("main1");
  EXPECT_TRUE(wait_for_new_epoch(2500ms));
}

TEST_P(PartialNetworkTest, OperationsThatCannotFinishLeaveTheClusterWritable) {
  start_cluster();
  for (const consensus::Operation& operation : {make_switchover("dr2"), make_rule_change("ALL OF remote")}) {
    set_packet_limit("all", "dr2", kNoLogPackets);
    run_for(100ms);
    EXPECT_THAT(run_operation(operation, 5s), StartsWith("the recovery "));
    EXPECT_TRUE(wait_for_confirmation(1s));
    set_packet_limit("all", "dr2", {});
    run_for(3s);
  }
}

// Catches: keep_lease_despite_failed_calls
TEST_P(PartialNetworkTest, MonitorWhoseClaimIsLostGivesUpTheLease) {
  start_cluster();
  get_monitor("monitor3").add_etcd_write_fault(1);
  kill_processes("main1");
  EXPECT_TRUE(wait_for_confirmation(6s));
}

TEST_P(PartialNetworkTest, MonitorWhoseReadsFailGivesUpTheLease) {
  start_cluster();
  get_monitor("monitor3").add_etcd_read_fault(1);
  EXPECT_TRUE(wait_until(5s, [&] { return get_lease_holder() != "monitor3"; }));
  kill_processes("main1");
  EXPECT_TRUE(wait_for_confirmation(2s));
}

TEST_P(PartialNetworkTest, OperationWhoseActivationIsLostLeavesTheClusterWritable) {
  start_cluster();
  world_.on_protocol_step = [&](Process&) { get_monitor("monitor3").add_etcd_write_fault(1); };
  EXPECT_THAT(run_operation(make_switchover("main2"), 6s), testing::HasSubstr("the outcome is unknown"));
  EXPECT_TRUE(wait_for_confirmation(2s));
}

TEST_P(PartialNetworkTest, OnlyMonitorKeepsTheLeaseThroughLostWrites) {
  start_cluster();
  for (const char* name : {"monitor1", "monitor2", "main1"}) kill_processes(name);
  get_monitor("monitor3").add_etcd_write_fault(1);
  EXPECT_FALSE(wait_until(5s, [&] { return get_lease_holder() != "monitor3"; }));
  get_monitor("monitor3").add_etcd_write_fault(-1);
  EXPECT_TRUE(wait_for_confirmation(4s));
}

INSTANTIATE_TEST_SUITE_P(Seeds, PartialNetworkTest, testing::Range<std::uint64_t>(0, 2));

}  // namespace
}  // namespace sitelog::simulator
