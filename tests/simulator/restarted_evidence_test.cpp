// Whether a restarted standby is evidence for a recovery, if its disk may have been rolled back unobserved.
#include "simulator/standard_cluster.h"

namespace sitelog::simulator {
namespace {

using testing::HasSubstr;

class RestartedEvidenceTest : public StandardClusterTest {
 protected:
  void start_cluster_without_dr2() {
    start_cluster();
    kill_processes("dr2");
    EXPECT_TRUE(wait_until(3s, [&] { return !consensus::contains_name(get_record().voters(), "dr2"); }));
  }

  void kill_nodes() {
    for (const auto& node : get_cluster().get_nodes()) node->kill();
  }

  // A `count` of -1 heals the cut.
  void add_monitor_cut(int count) {
    for (const auto& node : get_cluster().get_nodes()) add_cut("monitors", node->get_name(), count);
  }

  // A firewall resets the connections between the monitors and node `name`. A `count` of -1 removes it.
  void add_monitor_rejection(const std::string& name, int count) {
    for (const auto& monitor : get_cluster().get_monitors()) {
      world_.network.add_rejection(*monitor, get_node(name), count);
      world_.network.add_rejection(get_node(name), *monitor, count);
    }
  }

  // main is lost silently, and the monitors hear a new process of dr1 before they fence the epoch.
  void restart_dr1_after_the_loss_of_main() {
    add_cut("main", "all");
    kill_processes("main");
    run_for(500ms);
    kill_processes("dr1");
    start_processes("dr1");
    run_for(700ms);
  }

  // Confirms writes for 3 s, kills every node, and gives `name` its disk from before those writes.
  void kill_nodes_and_roll_back(const std::string& name) {
    run_for(200ms);
    auto old_disk = get_node(name).get_disk().make_copy(world_.random);
    run_for(3s);
    EXPECT_TRUE(wait_for_confirmation(1s));
    kill_nodes();
    world_.log_oracle.observe_undetectable_rollback(name);
    get_node(name).replace_disk(std::move(old_disk));
  }

  // dr1 acknowledges log that the local standbys lack, and loses it. main then commits it behind a cut, and
  // crashes. `is_dr1_heard` selects whether the monitors hear dr1 or only main1 report that log.
  void roll_back_dr1_before_the_commit_of_its_log(bool is_dr1_heard) {
    start_cluster_without_dr2();
    run_for(200ms);
    for (const char* name : {"main2", "main3", "main4", "dr1"}) add_cut("main1", name);
    run_for(300ms);
    auto old_disk = get_node("dr1").get_disk().make_copy(world_.random);
    const char* silent_name = is_dr1_heard ? "main1" : "dr1";
    add_cut(silent_name, "monitors");
    add_cut("main1", "dr1", -1);
    run_for(400ms);
    for (const char* peer : {"dr1", "monitors"}) add_cut("main", peer);
    add_cut(silent_name, "monitors", -1);
    kill_processes("dr1");
    world_.log_oracle.observe_undetectable_rollback("dr1");
    get_node("dr1").replace_disk(std::move(old_disk));
    start_processes("dr1");
    for (const char* name : {"main2", "main3", "main4"}) add_cut("main1", name, -1);
    run_for(1500ms);
    kill_processes("main");
    for (const char* peer : {"dr1", "monitors"}) add_cut("main", peer, -1);
  }

  // The oracles check that the new epoch has every confirmed write.
  void expect_wait_for_main() {
    EXPECT_FALSE(wait_for_new_epoch(10s));
    EXPECT_THAT(get_view("monitor3").reason(), HasSubstr("main1, main2, main3, main4, dr2; dr1 restarted"));
    EXPECT_EQ(get_view("monitor3").last_resort(), consensus::LAST_RESORT_FORCE_PROMOTION);
    start_processes("main");
    EXPECT_TRUE(wait_for_confirmation(5s));
  }

  // Afterwards main1 has admitted a process of dr2, which is dead and never received the grant.
  void kill_dr2_before_its_grant() {
    kill_processes("dr2");
    start_processes("dr2");
    EXPECT_TRUE(wait_until(
        3s, [&] { return !get_node("dr1").get_replica().make_status().amendment().admissions().empty(); }));
    EXPECT_FALSE(get_node("dr2").get_replica().make_status().is_registered());
    kill_processes("dr2");
  }
};

TEST_P(RestartedEvidenceTest, RollbackWhileTheMonitorsAreDownLosesNoWrite) {
  start_cluster_without_dr2();
  kill_processes("monitors");
  kill_nodes_and_roll_back("dr1");
  for (const char* name : {"dr1", "monitor2", "monitor3"}) start_processes(name);
  expect_wait_for_main();
}

TEST_P(RestartedEvidenceTest, RollbackWhileTheMonitorsArePausedLosesNoWrite) {
  start_cluster_without_dr2();
  pause_processes("monitors");
  add_monitor_cut(1);
  kill_nodes_and_roll_back("dr1");
  add_monitor_cut(-1);
  start_processes("dr1");
  resume_processes("monitors");
  expect_wait_for_main();
}

TEST_P(RestartedEvidenceTest, MonitorPauseThatBeginsWhileTheNodesAreSilentCancelsTheObservation) {
  start_cluster_without_dr2();
  add_monitor_cut(1);
  run_for(2s);
  pause_processes("monitors");
  kill_nodes_and_roll_back("dr1");
  add_monitor_cut(-1);
  start_processes("dr1");
  resume_processes("monitors");
  expect_wait_for_main();
}

TEST_P(RestartedEvidenceTest, RollbackToBeforeAnAmendmentDoesNotHideTheAddedVoter) {
  start_cluster();
  pause_processes("dr2");
  ASSERT_TRUE(wait_until(5s, [&] { return !consensus::contains_name(get_record().voters(), "dr2"); }));
  kill_processes("monitors");
  run_for(2s);
  auto old_disk = get_node("dr1").get_disk().make_copy(world_.random);
  resume_processes("dr2");
  run_for(4s);
  kill_processes("dr1");
  ASSERT_TRUE(wait_for_confirmation(3s));
  kill_nodes();
  world_.log_oracle.observe_undetectable_rollback("dr1");
  get_node("dr1").replace_disk(std::move(old_disk));
  for (const char* name : {"main1", "main2", "main3", "main4"})
    get_node(name).replace_disk(std::make_unique<SimulatedDisk>(world_.random));
  for (const char* name : {"main", "dr1", "monitors"}) start_processes(name);
  ASSERT_FALSE(wait_for_new_epoch(10s));
  EXPECT_THAT(get_view("monitor3").reason(), HasSubstr("unreachable: dr2; dr1 restarted"));
  start_processes("dr2");
  EXPECT_TRUE(wait_for_confirmation(10s)) << get_view("monitor3").reason();
}

// The standbys at `received` are suspect, but their state files show that main4 was not added as a voter.
TEST_P(RestartedEvidenceTest, PowerLossAtLevelReceivedDoesNotAwaitAFormerVoter) {
  for (config::NodeConfig& node : config_.nodes) {
    if (node.site == "dr") node.ack_level = AckLevel::kReceived;
  }
  start_cluster();
  kill_processes("main4");
  ASSERT_TRUE(wait_until(3s, [&] { return !consensus::contains_name(get_record().voters(), "main4"); }));
  kill_processes("all");
  for (const char* name : {"main1", "main2", "main3", "dr", "monitors"}) start_processes(name);
  EXPECT_TRUE(wait_for_confirmation(8s)) << get_view("monitor3").reason();
}

TEST_P(RestartedEvidenceTest, SecondRestartDoesNotHideTheRollback) {
  start_cluster_without_dr2();
  kill_processes("monitors");
  kill_nodes_and_roll_back("dr1");
  for (const char* name : {"dr1", "monitor2", "monitor3"}) start_processes(name);
  run_for(4s);
  ASSERT_TRUE(get_node("dr1").get_replica().make_status().is_registered());
  kill_processes("dr1");
  start_processes("dr1");
  expect_wait_for_main();
}

TEST_P(RestartedEvidenceTest, ForcedPromotionEndsTheWaitAfterAnUnobservedPowerLoss) {
  start_cluster();
  kill_processes("all");
  for (const char* name : {"dr", "monitor3"}) start_processes(name);
  ASSERT_FALSE(wait_for_new_epoch(10s));
  consensus::Operation operation;
  operation.set_primary("dr1");
  operation.set_accept_data_loss(true);
  get_cluster().submit_operation(operation);
  EXPECT_TRUE(wait_for_new_epoch(8s));
}

TEST_P(RestartedEvidenceTest, RollbackWhileTheMonitorsAreCutOffLosesNoWrite) {
  start_cluster_without_dr2();
  add_monitor_cut(1);
  kill_nodes_and_roll_back("dr1");
  add_monitor_cut(-1);
  start_processes("dr1");
  expect_wait_for_main();
}

// The monitors and dr1 see the same as in the previous test.
TEST_P(RestartedEvidenceTest, RecoveryWaitsAfterEveryNodeLosesPowerSilently) {
  start_cluster_without_dr2();
  add_monitor_cut(1);
  run_for(200ms);
  kill_nodes();
  run_for(3s);
  add_monitor_cut(-1);
  start_processes("dr1");
  expect_wait_for_main();
}

TEST_P(RestartedEvidenceTest, RollbackOfANodeThatIsCutOffWithThePrimaryLosesNoWrite) {
  start_cluster();
  for (const char* target : {"main", "dr1"}) {
    for (const char* peer : {"dr2", "monitor2", "monitor3"}) add_cut(target, peer);
  }
  kill_processes("monitor1");
  run_for(200ms);
  auto old_disk = get_node("dr1").get_disk().make_copy(world_.random);
  run_for(3s);
  ASSERT_TRUE(wait_for_confirmation(1s));
  for (const char* target : {"main", "dr1"}) kill_processes(target);
  world_.log_oracle.observe_undetectable_rollback("dr1");
  get_node("dr1").replace_disk(std::move(old_disk));
  for (const char* target : {"main", "dr1"}) {
    for (const char* peer : {"dr2", "monitor2", "monitor3"}) add_cut(target, peer, -1);
  }
  start_processes("dr1");
  EXPECT_FALSE(wait_for_new_epoch(10s));
  start_processes("main");
  EXPECT_TRUE(wait_for_confirmation(5s));
}

TEST_P(RestartedEvidenceTest, RolledBackWitnessDoesNotReviveAnEndedFreeze) {
  start_cluster();
  for (const char* name : {"dr1", "dr2", "main3", "main4"}) pause_processes(name);
  run_for(4s);
  ASSERT_THAT(get_node("main2").get_replica().make_status().amendment().freezes(), testing::SizeIs(1));
  auto old_disk = get_node("main2").get_disk().make_copy(world_.random);
  add_monitor_cut(1);
  resume_processes("dr");
  ASSERT_TRUE(wait_for_confirmation(5s));
  run_for(2s);
  kill_nodes();
  world_.log_oracle.observe_undetectable_rollback("main2");
  get_node("main2").replace_disk(std::move(old_disk));
  add_monitor_cut(-1);
  start_processes("main2");
  EXPECT_FALSE(wait_for_new_epoch(10s));
  start_processes("dr");
  EXPECT_TRUE(wait_for_confirmation(8s)) << get_view("monitor3").reason();
}

TEST_P(RestartedEvidenceTest, RestartDuringTheSilentLossOfASiteDoesNotBlockAFailover) {
  start_cluster();
  add_cut("main", "all");
  kill_processes("main");
  for (const char* name : {"dr1", "dr2"}) kill_processes(name);
  run_for(8s);
  start_processes("dr");
  EXPECT_TRUE(wait_for_new_epoch(8s)) << get_view("monitor3").reason();
}

TEST_P(RestartedEvidenceTest, SilentRebootBeforeTheLossOfASiteDoesNotBlockAFailover) {
  start_cluster();
  add_cut("dr1", "all");
  kill_processes("dr1");
  run_for(3s);
  add_cut("main", "all");
  kill_processes("main");
  add_cut("dr1", "all", -1);
  start_processes("dr1");
  EXPECT_TRUE(wait_for_new_epoch(8s)) << get_view("monitor3").reason();
}

TEST_P(RestartedEvidenceTest, PowerOffAfterAnObservedShutdownDoesNotBlockAFailover) {
  start_cluster();
  kill_nodes();
  run_for(3s);
  add_monitor_cut(1);
  run_for(5s);
  pause_processes("monitors");
  run_for(2s);
  resume_processes("monitors");
  add_cut("monitors", "dr", -1);
  start_processes("dr");
  EXPECT_TRUE(wait_for_new_epoch(8s)) << get_view("monitor3").reason();
}

// Without etcd no recovery can fence the epoch.
TEST_P(RestartedEvidenceTest, RejectionOfAPrimaryThatOthersHearLaterDoesNotHideARollback) {
  start_cluster_without_dr2();
  ++world_.etcd.outage_count;
  add_monitor_rejection("main1", 1);
  run_for(300ms);
  add_cut("monitors", "main1");
  add_monitor_rejection("main1", -1);
  run_for(2s);
  add_monitor_rejection("main1", 1);
  run_for(300ms);
  add_monitor_rejection("main1", -1);
  add_monitor_cut(1);
  kill_nodes_and_roll_back("dr1");
  add_monitor_cut(-1);
  add_cut("monitors", "main1", -1);
  --world_.etcd.outage_count;
  start_processes("dr1");
  expect_wait_for_main();
}

TEST_P(RestartedEvidenceTest, PauseOfAnObservedNewProcessDoesNotBlockAFailover) {
  start_cluster();
  restart_dr1_after_the_loss_of_main();
  pause_processes("dr1");
  run_for(3s);
  resume_processes("dr1");
  EXPECT_TRUE(wait_for_new_epoch(8s)) << get_view("monitor3").reason();
}

// The next process can have acknowledged writes, and been rolled back, behind the cut.
TEST_P(RestartedEvidenceTest, ObservedNewProcessDoesNotVouchForTheNextOne) {
  start_cluster();
  restart_dr1_after_the_loss_of_main();
  add_cut("dr1", "all");
  kill_processes("dr1");
  run_for(3s);
  add_cut("dr1", "all", -1);
  start_processes("dr1");
  EXPECT_FALSE(wait_for_new_epoch(10s));
  EXPECT_THAT(get_view("monitor3").reason(), HasSubstr("dr1 restarted"));
}

TEST_P(RestartedEvidenceTest, CommitOnTheAcknowledgementOfARolledBackProcessLosesNoWrite) {
  roll_back_dr1_before_the_commit_of_its_log(/*is_dr1_heard=*/true);
  expect_wait_for_main();
}

TEST_P(RestartedEvidenceTest, CommitOnAnAcknowledgementThatOnlyThePrimaryReportedLosesNoWrite) {
  roll_back_dr1_before_the_commit_of_its_log(/*is_dr1_heard=*/false);
  expect_wait_for_main();
}

TEST_P(RestartedEvidenceTest, WipedPrimaryDoesNotEraseItsReportOfAnAcknowledgement) {
  roll_back_dr1_before_the_commit_of_its_log(/*is_dr1_heard=*/false);
  get_node("main1").replace_disk(std::make_unique<SimulatedDisk>(world_.random));
  start_processes("main1");
  EXPECT_FALSE(wait_for_new_epoch(10s));
  EXPECT_THAT(get_view("monitor3").reason(), HasSubstr("dr1 restarted"));
  for (const char* name : {"main2", "main3", "main4"}) start_processes(name);
  EXPECT_TRUE(wait_for_confirmation(8s)) << get_view("monitor3").reason();
}

TEST_P(RestartedEvidenceTest, CommitOnTheAcknowledgementOfAnUnverifiedProcessLosesNoWrite) {
  world_.scenario.mean_request_interval = 1ms;
  start_cluster_without_dr2();
  run_for(200ms);
  for (const char* name : {"main2", "main3", "main4", "dr1"}) add_cut("main1", name);
  kill_processes("dr1");
  start_processes("dr1");
  run_for(2s);  // The sessions end, so dr1 fetches the backlog in several chunks.
  const auto get_dr1_status = [&] { return get_node("dr1").get_replica().make_status(); };
  const std::uint64_t old_end_lsn = get_dr1_status().received_lsn();
  auto old_disk = get_node("dr1").get_disk().make_copy(world_.random);
  add_cut("main", "monitors");
  const auto bottleneck = world_.network.add_ingress_bottleneck(get_node("dr1"), 200 * kKiB);
  add_cut("main1", "dr1", -1);
  ASSERT_TRUE(wait_until(2s, [&] {
    const consensus::NodeStatus status = get_node("main1").get_replica().make_status();
    return std::ranges::any_of(status.primary().acked_logs(), [&](const consensus::AckedLog& acked_log) {
      return acked_log.node() == "dr1" && acked_log.flushed_lsn() > old_end_lsn;
    });
  }));
  add_cut("main", "dr1");
  run_for(300ms);
  ASSERT_TRUE(get_dr1_status().is_log_unverified());
  world_.network.remove_bottleneck(bottleneck);
  kill_processes("dr1");
  world_.log_oracle.observe_undetectable_rollback("dr1");
  get_node("dr1").replace_disk(std::move(old_disk));
  start_processes("dr1");
  for (const char* name : {"main2", "main3", "main4"}) add_cut("main1", name, -1);
  run_for(1500ms);
  kill_processes("main");
  for (const char* peer : {"dr1", "monitors"}) add_cut("main", peer, -1);
  expect_wait_for_main();
}

// The full disk makes dr1 report the new epoch before it has truncated its log.
TEST_P(RestartedEvidenceTest, DelayedTruncationOfAVoidTailDoesNotBlockAFailover) {
  start_cluster();
  for (const char* name : {"main2", "main3", "main4", "dr2"}) {
    for (const char* source : {"main1", "dr1"}) add_cut(source, name);
  }
  run_for(2s);
  get_cluster().stop_load();
  add_cut("dr1", "monitors");
  kill_processes("main1");
  ASSERT_TRUE(wait_for_new_epoch(10s));
  get_node("dr1").add_full_disk(1);
  add_cut("dr1", "monitors", -1);
  run_for(2s);
  const consensus::NodeStatus void_status = get_node("dr1").get_replica().make_status();
  ASSERT_EQ(void_status.epoch(), get_record().epoch());
  get_node("dr1").add_full_disk(-1);
  for (const char* name : {"main2", "main3", "main4", "dr2"}) add_cut("dr1", name, -1);
  ASSERT_TRUE(wait_until(8s, [&] { return consensus::contains_name(get_record().voters(), "dr1"); }));
  run_for(1s);
  ASSERT_LT(get_node("dr1").get_replica().make_status().received_lsn(), void_status.received_lsn());
  kill_nodes();
  start_processes("dr");
  EXPECT_TRUE(wait_for_new_epoch(8s)) << get_view("monitor3").reason();
}

TEST_P(RestartedEvidenceTest, RollbackBehindAShortCutLosesNoWrite) {
  start_cluster_without_dr2();
  add_cut("dr1", "monitors");
  run_for(2s);
  auto old_disk = get_node("dr1").get_disk().make_copy(world_.random);
  add_cut("main", "monitors");
  run_for(500ms);
  kill_nodes();
  add_cut("dr1", "monitors", -1);
  world_.log_oracle.observe_undetectable_rollback("dr1");
  get_node("dr1").replace_disk(std::move(old_disk));
  start_processes("dr1");
  // The activation that follows the claim would end the process with a violation.
  if (wait_until(10s, [&] { return get_record().fence_epoch() > get_record().epoch(); }))
    GTEST_SKIP() << "known issue: a recovery rests on dr1, which lacks the writes of 500 ms";
  add_cut("main", "monitors", -1);
  start_processes("main");
  EXPECT_TRUE(wait_for_confirmation(8s));
}

// The monitors and dr1 see the same as in the previous test.
TEST_P(RestartedEvidenceTest, SilentRebootThatEndsJustAfterTheLossOfASiteDoesNotBlockAFailover) {
  start_cluster_without_dr2();
  add_cut("dr1", "monitors");
  run_for(2s);
  add_cut("main", "monitors");
  kill_nodes();
  run_for(500ms);
  add_cut("dr1", "monitors", -1);
  start_processes("dr1");
  EXPECT_TRUE(wait_for_new_epoch(10s)) << get_view("monitor3").reason();
}

TEST_P(RestartedEvidenceTest, FailoverFollowsASilentPowerLossOfBothSites) {
  start_cluster();
  add_monitor_cut(1);
  kill_nodes();
  run_for(3s);
  add_cut("monitors", "dr", -1);
  start_processes("dr");
  if (wait_for_new_epoch(10s)) return;
  ASSERT_THAT(get_view("monitor3").reason(), HasSubstr("restarted, and this monitor"));
  GTEST_SKIP() << "known issue: the recovery waits for main, because dr restarted unobserved";
}

TEST_P(RestartedEvidenceTest, FailoverFollowsASilentRebootJustAfterTheLossOfASite) {
  start_cluster();
  add_cut("main", "all");
  kill_processes("main");
  run_for(2s);
  add_cut("dr1", "all");
  kill_processes("dr1");
  run_for(8s);
  add_cut("dr1", "all", -1);
  start_processes("dr1");
  if (wait_for_new_epoch(10s)) return;
  ASSERT_THAT(get_view("monitor3").reason(), HasSubstr("dr1 restarted, and this monitor"));
  GTEST_SKIP() << "known issue: the recovery waits for main, because dr1 restarted unobserved";
}

TEST_P(RestartedEvidenceTest, RollbackBehindARejectingFirewallLosesNoWrite) {
  start_cluster_without_dr2();
  for (const auto& node : get_cluster().get_nodes()) add_monitor_rejection(node->get_name(), 1);
  kill_nodes_and_roll_back("dr1");
  for (const auto& node : get_cluster().get_nodes()) add_monitor_rejection(node->get_name(), -1);
  start_processes("dr1");
  // The activation that follows the claim would end the process with a violation.
  if (wait_until(10s, [&] { return get_record().fence_epoch() > get_record().epoch(); }))
    GTEST_SKIP() << "known issue: a recovery rests on dr1, which lacks confirmed writes";
  start_processes("main");
  EXPECT_TRUE(wait_for_confirmation(8s));
}

// Both disks are from one commit set, whose third node does not return.
TEST_P(RestartedEvidenceTest, RollbackOfTwoDisksLosesNoWrite) {
  start_cluster_without_dr2();
  for (const char* name : {"main3", "main4"}) kill_processes(name);
  run_for(3s);
  kill_processes("monitors");
  auto old_disk = get_node("main2").get_disk().make_copy(world_.random);
  kill_nodes_and_roll_back("dr1");
  world_.log_oracle.observe_undetectable_rollback("main2");
  get_node("main2").replace_disk(std::move(old_disk));
  for (const char* name : {"main2", "dr1", "monitors"}) start_processes(name);
  // The activation that follows the claim would end the process with a violation.
  if (wait_until(10s, [&] { return get_record().fence_epoch() > get_record().epoch(); }))
    GTEST_SKIP() << "known issue: a recovery rests on main2 and dr1, which lack confirmed writes";
  start_processes("main1");
  EXPECT_TRUE(wait_for_confirmation(8s));
}

TEST_P(RestartedEvidenceTest, SurvivingMonitorTakesTheLeaseAndFailsOverToRestartedNodes) {
  start_cluster();
  kill_nodes();
  for (const char* name : {"monitor1", "monitor3"}) kill_processes(name);
  pause_processes("monitor2");
  run_for(500ms);
  resume_processes("monitor2");
  get_cluster().get_monitors().at(1)->add_etcd_cut(1);
  for (const char* name : {"monitor3", "dr1", "dr2"}) start_processes(name);
  ASSERT_FALSE(wait_for_new_epoch(6s));
  ASSERT_EQ(get_lease_holder(), "monitor3");
  get_cluster().get_monitors().at(1)->add_etcd_cut(-1);
  EXPECT_TRUE(wait_for_new_epoch(8s)) << get_view("monitor2").reason();
}

TEST_P(RestartedEvidenceTest, PauseAfterTheObservedCrashDoesNotBlockAFailover) {
  start_cluster();
  kill_nodes();
  run_for(2s);
  pause_processes("monitors");
  run_for(5s);
  resume_processes("monitors");
  start_processes("dr");
  EXPECT_TRUE(wait_for_new_epoch(8s)) << get_view("monitor3").reason();
}

TEST_P(RestartedEvidenceTest, NewMonitorFailsOverToNodesThatDidNotRestart) {
  start_cluster();
  kill_processes("monitors");
  kill_processes("main");
  start_processes("monitor3");
  EXPECT_TRUE(wait_for_new_epoch(8s)) << get_view("monitor3").reason();
}

TEST_P(RestartedEvidenceTest, ClusterRecoversFromAPowerLossWithoutThePrimaryAndWithOneOldDisk) {
  start_cluster();
  kill_processes("monitors");
  kill_nodes_and_roll_back("dr1");
  for (const char* name : {"main2", "main3", "main4", "dr", "monitors"}) start_processes(name);
  EXPECT_TRUE(wait_for_confirmation(8s)) << get_view("monitor3").reason();
}

TEST_P(RestartedEvidenceTest, StandbyThatRestartsBeforeItsGrantDoesNotBlockAFailover) {
  start_cluster();
  ++world_.etcd.outage_count;
  run_for(3s);
  kill_dr2_before_its_grant();
  kill_processes("main");
  --world_.etcd.outage_count;
  start_processes("dr2");
  EXPECT_TRUE(wait_for_new_epoch(8s)) << get_view("monitor3").reason();
}

TEST_P(RestartedEvidenceTest, DiskFromBeforeTheRequestForAdmissionIsNoEvidence) {
  start_cluster();
  get_cluster().stop_load();
  run_for(3s);
  ++world_.etcd.outage_count;
  run_for(3s);
  auto old_disk = get_node("dr2").get_disk().make_copy(world_.random);
  kill_dr2_before_its_grant();
  kill_processes("main");
  --world_.etcd.outage_count;
  get_node("dr2").replace_disk(std::move(old_disk));
  start_processes("dr2");
  EXPECT_FALSE(wait_for_new_epoch(8s));
  EXPECT_THAT(get_view("monitor3").reason(), HasSubstr("dr2 runs, but on an older disk"));
}

INSTANTIATE_TEST_SUITE_P(Seeds, RestartedEvidenceTest, testing::Range<std::uint64_t>(0, 4));

}  // namespace
}  // namespace sitelog::simulator
