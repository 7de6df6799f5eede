// The primary's views follow the nodes that a recovery can use. Each test checks
// progress while its fault lasts.
#include "node/storage/state_file.h"
#include "simulator/standard_cluster.h"

namespace sitelog::simulator {
namespace {

using testing::AnyOf;
using testing::HasSubstr;

const std::vector<std::string> kRemoteNodes{"dr1", "dr2"};

class VoterViewTest : public StandardClusterTest {
 protected:
  bool is_voter(const std::string& name) const {
    return std::ranges::any_of(get_record().view().nodes(), [&](const consensus::ViewNode& node) {
      return node.name() == name && node.is_voter();
    });
  }
  consensus::NodeStatus get_status(const std::string& name) {
    return get_node(name).get_replica().make_status();
  }
  Lsn get_end_lsn(const std::string& name) { return get_node(name).get_storage().get_end_lsn(); }
  void set_ack_level(const std::string& name, AckLevel level) {
    std::ranges::find(config_.nodes, name, &config::NodeConfig::name)->ack_level = level;
  }

  void kill_and_wait(const std::string& target) {
    kill_processes(target);
    run_for(4s);
  }
  void start_and_wait(const std::string& target) {
    start_processes(target);
    run_for(4s);
  }
  bool wait_for_failover() {
    kill_processes(get_record().primary());
    return wait_for_new_epoch(5s);
  }
  void switch_primary(const std::string& name) {
    consensus::Operation operation;
    operation.set_primary(name);
    get_cluster().submit_operation(operation);
    EXPECT_TRUE(wait_until(5s, [&] { return get_record().primary() == name; }));
    EXPECT_TRUE(wait_for_confirmation(2s));
  }

  // Starts the stopped node `name` without monitors, and expects it to serve reads of the current epoch.
  void expect_return_without_monitors(const std::string& name) {
    kill_and_wait("monitors");
    start_and_wait(name);
    EXPECT_EQ(get_status(name).epoch(), get_record().epoch());
    EXPECT_TRUE(get_node(name).get_clients().get_serving_state().is_readable);
  }
};

TEST_P(VoterViewTest, HungRemoteDisksDoNotBlockAFailover) {
  start_cluster();
  for (const std::string& name : kRemoteNodes) get_node(name).add_flush_stall(1);
  run_for(4s);
  EXPECT_FALSE(is_voter("dr1") || is_voter("dr2"));
  ASSERT_TRUE(wait_for_failover()) << get_view("monitor3").reason();
  for (const std::string& name : kRemoteNodes) get_node(name).add_flush_stall(-1);
  EXPECT_TRUE(wait_for_confirmation(5s));
}

TEST_P(VoterViewTest, HungRemoteDisksAtLevelReceivedStopWritesAndDoNotBlockAFailover) {
  for (const std::string& name : kRemoteNodes) set_ack_level(name, AckLevel::kReceived);
  start_cluster();
  for (const std::string& name : kRemoteNodes) get_node(name).add_flush_stall(1);
  EXPECT_TRUE(wait_for_confirmation(1s));
  run_for(4s);
  EXPECT_THAT(get_status("main1").primary().write_refusal(), HasSubstr("dr1 is stalled by a disk fault"));
  EXPECT_TRUE(wait_for_failover()) << get_view("monitor3").reason();
}

TEST_P(VoterViewTest, FullRemoteDisksDoNotBlockAFailover) {
  start_cluster();
  for (const std::string& name : kRemoteNodes) get_node(name).add_full_disk(1);
  run_for(4s);
  EXPECT_TRUE(wait_for_failover()) << get_view("monitor3").reason();
}

TEST_P(VoterViewTest, ReceivedStandbyWithAHungDiskStopsBeingAVoter) {
  config_.rule = "ANY 1 OF remote";
  set_ack_level("dr1", AckLevel::kReceived);
  start_cluster();
  get_node("dr1").add_flush_stall(1);
  EXPECT_TRUE(wait_until(4s, [&] { return !is_voter("dr1"); }));
  ASSERT_TRUE(wait_for_failover()) << get_view("monitor3").reason();
  EXPECT_TRUE(wait_for_confirmation(2s));
  get_node("dr1").add_flush_stall(-1);
  EXPECT_TRUE(wait_until(4s, [&] { return is_voter("dr1"); }));
}

TEST_P(VoterViewTest, StandbysBelowMinFreeBytesAcceptNoLogUntilSpaceReturns) {
  start_cluster();
  for (const std::string& name : kRemoteNodes) get_node(name).add_low_space(1);
  run_for(2 * kTickInterval);
  const Lsn end_lsn = get_end_lsn("dr1");
  EXPECT_FALSE(wait_for_confirmation(4s));
  EXPECT_EQ(get_end_lsn("dr1"), end_lsn);
  get_node("dr1").add_low_space(-1);
  EXPECT_TRUE(wait_for_confirmation(2s));
}

TEST_P(VoterViewTest, RebuildPausesBelowMinFreeBytes) {
  world_.scenario.retained_log_bytes = 16 * kKiB;
  start_cluster();
  kill_processes("dr2");
  ASSERT_TRUE(wait_until(60s, [&] {
    return std::ranges::all_of(get_cluster().get_nodes(), [](const auto& node) {
      return !node->is_open() || node->get_storage().get_start_lsn() != Lsn{};
    });
  }));
  get_node("dr2").replace_disk(std::make_unique<SimulatedDisk>(world_.random));
  start_processes("dr2");
  ASSERT_TRUE(wait_until(
      10s, [&] { return get_node("dr2").is_open() && get_status("dr2").catch_up().is_rebuilding(); }));
  get_node("dr2").add_low_space(1);
  run_for(30s);
  EXPECT_EQ(world_.statistics.rebuild_count, 0);
  get_node("dr2").add_low_space(-1);
  EXPECT_TRUE(wait_until(30s, [&] { return is_voter("dr2"); }));
  EXPECT_GT(world_.statistics.rebuild_count, 0);
}

TEST_P(VoterViewTest, StandbyThatReturnsDuringAFreezeCanBePromoted) {
  start_cluster();
  kill_and_wait("main4");
  kill_and_wait("dr");
  start_and_wait("main4");
  kill_processes("main2");
  ASSERT_TRUE(wait_for_failover()) << get_view("monitor3").reason();
  EXPECT_THAT(get_record().primary(), AnyOf("main3", "main4"));
}

TEST_P(VoterViewTest, StandbysThatFailDuringAFreezeDoNotBlockAFailover) {
  start_cluster();
  for (const char* target : {"dr", "main2", "main3"}) kill_and_wait(target);
  ASSERT_TRUE(wait_for_failover()) << get_view("monitor3").reason();
  EXPECT_EQ(get_record().primary(), "main4");
}

TEST_P(VoterViewTest, StandbyThatFailedDuringAFreezeCountsIfItReturnsAfterThePrimaryFails) {
  start_cluster();
  for (const char* target : {"dr", "main2"}) kill_and_wait(target);
  for (const char* name : {"main1", "main3"}) kill_processes(name);
  start_processes("main2");
  EXPECT_TRUE(wait_for_new_epoch(5s)) << get_view("monitor3").reason();
}

TEST_P(VoterViewTest, CrashBetweenTwoFreezesDoesNotBlockAFailover) {
  start_cluster();
  kill_and_wait("main4");
  kill_and_wait("dr");
  for (const char* name : {"main2", "main4"})
    world_.network.set_extra_delay(get_node("main1"), get_node(name), 200ms);
  const std::uint64_t sequence = get_status("main3").view().sequence();
  start_processes("main4");
  ASSERT_TRUE(wait_until(10s, [&] { return get_status("main3").view().sequence() > sequence; }));
  add_cut("main1", "all");
  EXPECT_TRUE(wait_for_new_epoch(8s)) << get_view("monitor3").reason();
}

TEST_P(VoterViewTest, FreezeHoldsUntilEtcdHasALaterView) {
  start_cluster();
  add_cut("dr", "all");
  run_for(3s);
  kill_processes("monitors");
  add_cut("dr", "all", -1);
  EXPECT_FALSE(wait_for_confirmation(4s));
  EXPECT_TRUE(get_status("main1").primary().is_awaiting_etcd());
  start_processes("monitors");
  EXPECT_TRUE(wait_for_confirmation(8s));
  EXPECT_EQ(get_record().epoch(), 1);
}

TEST_P(VoterViewTest, StandbysThatOnlyReceiveHeartbeatsCanBePromotedDuringAFreeze) {
  start_cluster();
  kill_and_wait("dr");
  for (const char* name : {"main3", "main4"}) add_one_way_cut(name, "main1");
  run_for(4s);
  ASSERT_FALSE(is_voter("main3") || is_voter("main4"));
  kill_processes("main2");
  ASSERT_TRUE(wait_for_failover()) << get_view("monitor3").reason();
  EXPECT_THAT(get_record().primary(), AnyOf("main3", "main4"));
}

TEST_P(VoterViewTest, SuccessiveFreezesEndWhenTheRemoteSiteReturns) {
  start_cluster();
  pause_processes("dr");
  run_for(4s);
  for (const int increment : {1, -1, 1, -1}) {
    for (const char* name : {"main3", "main4"}) add_one_way_cut(name, "main1", increment);
    run_for(4s);
    EXPECT_EQ(is_voter("main3"), increment == -1);
    EXPECT_EQ(get_status("main1").primary().open_views_size(), 1);
  }
  kill_and_wait("main2");
  resume_processes("dr");
  EXPECT_TRUE(wait_for_confirmation(2s));
}

TEST_P(VoterViewTest, FreezeIsNoQuorumForANodeThatLacksItsCommitLsn) {
  start_cluster();
  for (const char* target : {"main4", "dr"}) kill_and_wait(target);
  kill_processes("main");
  start_processes("main4");
  EXPECT_FALSE(wait_for_new_epoch(8s));
  start_processes("main3");
  EXPECT_TRUE(wait_for_new_epoch(5s));
}

TEST_P(VoterViewTest, WritesResumeWithoutMonitorsAfterTheOnlyReachableStandbyFails) {
  start_cluster();
  kill_and_wait("monitors");
  for (const char* target : {"main3", "main4", "dr"}) pause_processes(target);
  run_for(4s);
  kill_processes("main2");
  for (const char* target : {"main3", "main4", "dr"}) resume_processes(target);
  EXPECT_TRUE(wait_for_confirmation(2s));
}

TEST_P(VoterViewTest, FreezeEndsAfterItsOnlyVoterFails) {
  start_cluster();
  for (const char* target : {"main3", "main4", "dr"}) pause_processes(target);
  run_for(4s);
  kill_and_wait("main2");
  for (const char* target : {"main3", "main4", "dr"}) resume_processes(target);
  EXPECT_TRUE(wait_for_confirmation(2s));
  EXPECT_EQ(get_record().epoch(), 1);
}

TEST_P(VoterViewTest, StandbyThatMissedAnEpochReturnsWithoutMonitors) {
  start_cluster();
  kill_and_wait("dr2");
  switch_primary("main2");
  expect_return_without_monitors("dr2");
  kill_and_wait("dr1");
  EXPECT_TRUE(wait_for_confirmation(1s));
}

TEST_P(VoterViewTest, FormerPrimaryReturnsWithoutMonitors) {
  start_cluster();
  add_one_way_cut("main1", "all");  // Its log gets a tail that the next epoch voids.
  run_for(200ms);
  ASSERT_TRUE(wait_for_failover());
  ASSERT_TRUE(wait_for_confirmation(2s));
  add_one_way_cut("main1", "all", -1);
  expect_return_without_monitors("main1");
}

TEST_P(VoterViewTest, StandbyThatStoppedWhileFencedReturnsWithoutMonitors) {
  start_cluster();
  kill_processes("main1");
  world_.etcd.call_delay = 200ms;
  ASSERT_TRUE(wait_until(3s, [&] { return get_status("dr2").has_fence_report(); }));
  kill_processes("dr2");
  start_processes("main1");
  ASSERT_TRUE(wait_for_confirmation(5s));
  expect_return_without_monitors("dr2");
}

TEST_P(VoterViewTest, StandbyWithADiskOfAnEarlierEpochIsNoEvidence) {
  start_cluster();
  auto old_disk = get_node("dr2").get_disk().make_copy(world_.random);
  switch_primary("main2");
  kill_and_wait("monitors");
  get_node("dr2").replace_disk(std::move(old_disk));
  get_node("dr2").add_low_space(1);  // It cannot catch up.
  start_and_wait("dr2");
  ASSERT_EQ(get_status("dr2").epoch(), get_record().epoch());
  kill_processes("main");
  start_processes("monitor3");
  EXPECT_FALSE(wait_for_new_epoch(8s));
  EXPECT_TRUE(get_status("dr2").has_loss());
  EXPECT_THAT(get_view("monitor3").reason(), HasSubstr("dr2"));
}

TEST_P(VoterViewTest, StandbyFromAnotherClaimOfTheSameEpochDoesNotCount) {
  start_cluster();
  for (const char* target : {"monitors", "dr2"}) kill_processes(target);
  env::FileSystem& file_system = get_node("dr2").get_disk().file_system;
  const std::filesystem::path& directory = world_.scenario.storage.directory;
  consensus::DurableState state = get_or_throw(node::read_state_file(file_system, directory)).value();
  state.mutable_record()->set_claim_id(state.record().claim_id() + 1);
  state.mutable_record()->mutable_history()->rbegin()->set_claim_id(state.record().claim_id());
  get_or_throw(node::write_state_file(file_system, directory, state));
  start_and_wait("dr2");
  EXPECT_FALSE(get_status("dr2").is_registered());
  kill_and_wait("dr1");
  EXPECT_FALSE(wait_for_confirmation(2s));
}

INSTANTIATE_TEST_SUITE_P(Seeds, VoterViewTest, testing::Range<std::uint64_t>(0, 4));

}  // namespace
}  // namespace sitelog::simulator
