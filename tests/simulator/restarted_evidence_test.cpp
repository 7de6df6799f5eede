// Whether a restarted node is evidence for a recovery. After a crash of its process it is. After a reboot its
// disk may have been rolled back, whatever the monitors have observed.
#include "simulator/standard_cluster.h"

namespace sitelog::simulator {
namespace {

using consensus::RecoveryWait;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;

class RestartedEvidenceTest : public StandardClusterTest {
 protected:
  bool is_voter(const std::string& name) const {
    return std::ranges::any_of(get_record().view().nodes(), [&](const consensus::ViewNode& node) {
      return node.name() == name && node.is_voter();
    });
  }

  RecoveryWait get_wait() { return get_view("monitor3").recovery_wait(); }

  void roll_back_host(const std::string& name, const SimulatedDisk& snapshot) {
    get_node(name).restore_snapshot(snapshot);
    reboot_hosts(name);
  }

  void start_cluster_without_dr2() {
    start_cluster();
    kill_processes("dr2");
    EXPECT_TRUE(wait_until(3s, [&] { return !is_voter("dr2"); }));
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
    const auto old_disk = get_node(name).take_snapshot();
    run_for(3s);
    EXPECT_TRUE(wait_for_confirmation(1s));
    kill_nodes();
    roll_back_host(name, *old_disk);
  }

  // dr1 acknowledges log that the local standbys lack, and loses it. main then commits it behind a cut, and
  // crashes. `is_dr1_heard` selects whether the monitors hear dr1 or only main1 report that log.
  void roll_back_dr1_before_the_commit_of_its_log(bool is_dr1_heard) {
    start_cluster_without_dr2();
    ++world_.etcd.outage_count;  // Otherwise a freeze would prevent the commit.
    run_for(200ms);
    for (const char* name : {"main2", "main3", "main4", "dr1"}) add_cut("main1", name);
    run_for(300ms);
    const auto old_disk = get_node("dr1").take_snapshot();
    const char* silent_name = is_dr1_heard ? "main1" : "dr1";
    add_cut(silent_name, "monitors");
    add_cut("main1", "dr1", -1);
    run_for(400ms);
    for (const char* peer : {"dr1", "monitors"}) add_cut("main", peer);
    add_cut(silent_name, "monitors", -1);
    kill_processes("dr1");
    roll_back_host("dr1", *old_disk);
    start_processes("dr1");
    for (const char* name : {"main2", "main3", "main4"}) add_cut("main1", name, -1);
    run_for(1500ms);
    kill_processes("main");
    for (const char* peer : {"dr1", "monitors"}) add_cut("main", peer, -1);
    --world_.etcd.outage_count;
  }

  void expect_wait_for_proof() {
    EXPECT_FALSE(wait_until(10s, [&] { return get_record().fence_epoch() > 1; }));
    EXPECT_THAT(get_view("monitor3").reason(), HasSubstr("dr1"));
    EXPECT_EQ(get_wait().reason(), RecoveryWait::MISSING_PROOF);
    EXPECT_THAT(get_wait().rebooted_nodes(), Contains("dr1"));
  }

  void expect_failover_only_after_attestation(const std::string& target) {
    expect_wait_for_proof();
    EXPECT_THAT(get_view("monitor3").next_command(), HasSubstr("sitelog attest"));
    EXPECT_EQ(get_view("monitor3").last_resort(), consensus::LAST_RESORT_NONE);
    attest(target);
    EXPECT_TRUE(wait_for_new_epoch(2s)) << get_view("monitor3").reason();
  }

  // The oracles check that the new epoch has every confirmed write.
  void expect_wait_for_main() {
    expect_wait_for_proof();
    EXPECT_THAT(get_wait().awaited_nodes(), ElementsAre("main1", "main2", "main3", "main4", "dr2"));
    start_processes("main");
    EXPECT_TRUE(wait_for_confirmation(5s));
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

TEST_P(RestartedEvidenceTest, RollbackToBeforeAViewDoesNotHideTheAddedVoter) {
  start_cluster();
  pause_processes("dr2");
  ASSERT_TRUE(wait_until(5s, [&] { return !is_voter("dr2"); }));
  kill_processes("monitors");
  run_for(2s);
  const auto old_disk = get_node("dr1").take_snapshot();
  resume_processes("dr2");
  run_for(4s);
  kill_processes("dr1");
  ASSERT_TRUE(wait_for_confirmation(3s));
  kill_nodes();
  roll_back_host("dr1", *old_disk);
  for (const char* name : {"main1", "main2", "main3", "main4"})
    get_node(name).replace_disk(std::make_unique<SimulatedDisk>(world_.random));
  for (const char* name : {"main", "dr1", "monitors"}) start_processes(name);
  ASSERT_FALSE(wait_for_new_epoch(10s));
  EXPECT_THAT(get_wait().awaited_nodes(), ElementsAre("dr2"));
  start_processes("dr2");
  EXPECT_TRUE(wait_for_confirmation(10s)) << get_view("monitor3").reason();
}

// The standbys at `received` know of a loss, so the proof rests on main1.
TEST_P(RestartedEvidenceTest, PowerLossAtLevelReceivedDoesNotAwaitAnIneligibleMember) {
  for (config::NodeConfig& node : config_.nodes) {
    if (node.site == "dr") node.ack_level = AckLevel::kReceived;
  }
  start_cluster();
  kill_processes("main4");
  get_cluster().stop_load();
  ASSERT_TRUE(wait_until(std::chrono::minutes(11), [&] { return get_record().view().nodes_size() == 5; }));
  cut_power("all");
  for (const char* name : {"main1", "main2", "main3", "dr", "monitors"}) start_processes(name);
  EXPECT_TRUE(wait_until(8s, [&] { return get_record().epoch() > 1 && get_view("monitor3").is_writable(); }))
      << get_view("monitor3").reason();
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
  cut_power("all");
  for (const char* name : {"dr", "monitor3"}) start_processes(name);
  ASSERT_FALSE(wait_for_new_epoch(10s));
  consensus::Operation operation;
  operation.set_primary("dr1");
  operation.set_accept_data_loss(true);
  for (const char* name : {"main1", "main2", "main3", "main4"}) operation.add_destroyed_nodes(name);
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
  for (const auto& node : get_cluster().get_nodes()) node->cut_power();
  run_for(3s);
  add_monitor_cut(-1);
  start_processes("dr1");
  expect_wait_for_proof();
  start_processes("main");
  expect_wait_for_proof();
  EXPECT_THAT(get_wait().awaited_nodes(), ElementsAre("dr2"));
  start_processes("dr2");
  EXPECT_TRUE(wait_for_confirmation(5s));
}

TEST_P(RestartedEvidenceTest, RollbackOfANodeThatIsCutOffWithThePrimaryLosesNoWrite) {
  start_cluster();
  for (const char* target : {"main", "dr1"}) {
    for (const char* peer : {"dr2", "monitor2", "monitor3"}) add_cut(target, peer);
  }
  kill_processes("monitor1");
  run_for(200ms);
  const auto old_disk = get_node("dr1").take_snapshot();
  run_for(3s);
  ASSERT_TRUE(wait_for_confirmation(1s));
  for (const char* target : {"main", "dr1"}) kill_processes(target);
  roll_back_host("dr1", *old_disk);
  for (const char* target : {"main", "dr1"}) {
    for (const char* peer : {"dr2", "monitor2", "monitor3"}) add_cut(target, peer, -1);
  }
  start_processes("dr1");
  EXPECT_FALSE(wait_for_new_epoch(10s));
  start_processes("main");
  EXPECT_TRUE(wait_for_confirmation(5s));
}

TEST_P(RestartedEvidenceTest, RolledBackNodeDoesNotReviveAnEndedFreeze) {
  start_cluster();
  for (const char* name : {"dr1", "dr2", "main3", "main4"}) pause_processes(name);
  run_for(4s);
  ASSERT_THAT(consensus::format_view(get_node("main2").get_replica().make_status().view()),
              HasSubstr(" voters=main2 "));
  const auto old_disk = get_node("main2").take_snapshot();
  get_cluster().stop_load();  // So no commit LSN shows that the freeze has ended.
  resume_processes("dr");
  ASSERT_TRUE(wait_until(5s, [&] { return is_voter("dr1") && is_voter("dr2"); }));
  add_monitor_cut(1);
  run_for(2s);
  kill_nodes();
  roll_back_host("main2", *old_disk);
  add_monitor_cut(-1);
  start_processes("main2");
  EXPECT_FALSE(wait_for_new_epoch(10s));
  start_processes("dr");
  EXPECT_TRUE(wait_for_new_epoch(8s)) << get_view("monitor3").reason();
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
  cut_power("dr1");
  run_for(3s);
  add_cut("main", "all");
  kill_processes("main");
  add_cut("dr1", "all", -1);
  start_processes("dr1");
  EXPECT_TRUE(wait_for_new_epoch(8s)) << get_view("monitor3").reason();
}

TEST_P(RestartedEvidenceTest, PowerOffAfterACleanStopOfThePrimaryDoesNotBlockAFailover) {
  start_cluster();
  ++world_.etcd.outage_count;
  get_node("main1").shut_down();
  run_for(200ms);
  for (const auto& node : get_cluster().get_nodes()) node->cut_power();
  --world_.etcd.outage_count;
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

TEST_P(RestartedEvidenceTest, PauseOfANewProcessDoesNotBlockAFailover) {
  start_cluster();
  restart_dr1_after_the_loss_of_main();
  pause_processes("dr1");
  run_for(3s);
  resume_processes("dr1");
  EXPECT_TRUE(wait_for_new_epoch(8s)) << get_view("monitor3").reason();
}

// The next process can have acknowledged writes, and been rolled back, behind the cut.
TEST_P(RestartedEvidenceTest, ProcessWithATokenDoesNotVouchForTheNextBoot) {
  start_cluster();
  restart_dr1_after_the_loss_of_main();
  add_cut("dr1", "all");
  reboot_hosts("dr1");
  run_for(3s);
  add_cut("dr1", "all", -1);
  start_processes("dr1");
  expect_wait_for_proof();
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
  expect_wait_for_proof();
  for (const char* name : {"main2", "main3", "main4"}) start_processes(name);
  EXPECT_TRUE(wait_for_confirmation(8s)) << get_view("monitor3").reason();
}

TEST_P(RestartedEvidenceTest, CommitOnTheAcknowledgementOfARestartedProcessLosesNoWrite) {
  world_.scenario.mean_request_interval = 1ms;
  start_cluster_without_dr2();
  ++world_.etcd.outage_count;  // Otherwise a freeze would prevent the commit.
  run_for(200ms);
  for (const char* name : {"main2", "main3", "main4", "dr1"}) add_cut("main1", name);
  kill_processes("dr1");
  start_processes("dr1");
  run_for(2s);  // The sessions end, so dr1 fetches the backlog in several chunks.
  const auto get_dr1_status = [&] { return get_node("dr1").get_replica().make_status(); };
  const std::uint64_t old_end_lsn = get_dr1_status().received_lsn();
  const auto old_disk = get_node("dr1").take_snapshot();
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
  world_.network.remove_bottleneck(bottleneck);
  kill_processes("dr1");
  roll_back_host("dr1", *old_disk);
  start_processes("dr1");
  for (const char* name : {"main2", "main3", "main4"}) add_cut("main1", name, -1);
  run_for(1500ms);
  kill_processes("main");
  for (const char* peer : {"dr1", "monitors"}) add_cut("main", peer, -1);
  --world_.etcd.outage_count;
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
  ASSERT_EQ(get_node("dr1").get_replica().make_status().epoch(), get_record().epoch());
  const Lsn void_end_lsn = get_node("dr1").get_storage().get_end_lsn();
  get_node("dr1").add_full_disk(-1);
  for (const char* name : {"main2", "main3", "main4", "dr2"}) add_cut("dr1", name, -1);
  ASSERT_TRUE(wait_until(8s, [&] { return is_voter("dr1"); }));
  run_for(1s);
  ASSERT_LT(get_node("dr1").get_storage().get_end_lsn(), void_end_lsn);
  kill_nodes();
  start_processes("dr");
  EXPECT_TRUE(wait_for_new_epoch(8s)) << get_view("monitor3").reason();
}

TEST_P(RestartedEvidenceTest, RollbackBehindAShortCutLosesNoWrite) {
  start_cluster_without_dr2();
  add_cut("dr1", "monitors");
  run_for(2s);
  const auto old_disk = get_node("dr1").take_snapshot();
  add_cut("main", "monitors");
  run_for(500ms);
  kill_nodes();
  add_cut("dr1", "monitors", -1);
  roll_back_host("dr1", *old_disk);
  start_processes("dr1");
  expect_wait_for_proof();
  add_cut("main", "monitors", -1);
  start_processes("main");
  EXPECT_TRUE(wait_for_confirmation(8s));
}

// The monitors see the same as in the previous test, but dr1 has its token.
TEST_P(RestartedEvidenceTest, SilentRestartThatEndsJustAfterTheLossOfASiteDoesNotBlockAFailover) {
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

TEST_P(RestartedEvidenceTest, AttestationEndsTheWaitAfterASilentPowerLossOfBothSites) {
  start_cluster();
  add_monitor_cut(1);
  for (const auto& node : get_cluster().get_nodes()) node->cut_power();
  run_for(3s);
  add_cut("monitors", "dr", -1);
  start_processes("dr");
  expect_failover_only_after_attestation("dr");
}

TEST_P(RestartedEvidenceTest, AttestationEndsTheWaitAfterASilentRebootJustAfterTheLossOfASite) {
  start_cluster();
  add_cut("main", "all");
  kill_processes("main");
  run_for(2s);
  add_cut("dr1", "all");
  cut_power("dr1");
  run_for(8s);
  add_cut("dr1", "all", -1);
  start_processes("dr1");
  expect_failover_only_after_attestation("dr");
}

TEST_P(RestartedEvidenceTest, PermanentAttestationFailsOverAfterAPowerLossOfBothSites) {
  config_.storage.assume_no_rollback = true;
  start_cluster();
  cut_power("all");
  for (const char* name : {"dr", "monitor3"}) start_processes(name);
  EXPECT_TRUE(wait_for_new_epoch(8s)) << get_view("monitor3").reason();
}

TEST_P(RestartedEvidenceTest, RollbackBehindARejectingFirewallLosesNoWrite) {
  start_cluster_without_dr2();
  for (const auto& node : get_cluster().get_nodes()) add_monitor_rejection(node->get_name(), 1);
  kill_nodes_and_roll_back("dr1");
  for (const auto& node : get_cluster().get_nodes()) add_monitor_rejection(node->get_name(), -1);
  start_processes("dr1");
  expect_wait_for_proof();
  start_processes("main");
  EXPECT_TRUE(wait_for_confirmation(8s));
}

// Both disks are from one commit set, whose third node does not return.
TEST_P(RestartedEvidenceTest, RollbackOfTwoDisksLosesNoWrite) {
  start_cluster_without_dr2();
  for (const char* name : {"main3", "main4"}) kill_processes(name);
  run_for(3s);
  kill_processes("monitors");
  const auto old_disk = get_node("main2").take_snapshot();
  kill_nodes_and_roll_back("dr1");
  roll_back_host("main2", *old_disk);
  for (const char* name : {"main2", "dr1", "monitors"}) start_processes(name);
  expect_wait_for_proof();
  start_processes("main1");
  EXPECT_TRUE(wait_for_confirmation(8s));
}

TEST_P(RestartedEvidenceTest, NewMonitorFailsOverToRestartedProcesses) {
  start_cluster();
  kill_processes("all");
  for (const char* name : {"monitor3", "dr"}) start_processes(name);
  EXPECT_TRUE(wait_for_new_epoch(8s)) << get_view("monitor3").reason();
}

TEST_P(RestartedEvidenceTest, PauseOfTheMonitorsAfterTheCrashDoesNotBlockAFailover) {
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

TEST_P(RestartedEvidenceTest, ClusterRecoversFromAPowerLossWithEveryDiskButOneRolledBack) {
  start_cluster();
  kill_processes("monitors");
  std::map<std::string, std::unique_ptr<SimulatedDisk>> old_disks;
  for (const char* name : {"main1", "main2", "main3", "main4", "dr1"})
    old_disks[name] = get_node(name).take_snapshot();
  ASSERT_TRUE(wait_for_confirmation(1s));
  get_cluster().stop_load();
  run_for(1s);
  cut_power("all");
  for (const auto& [name, disk] : old_disks) roll_back_host(name, *disk);
  for (const char* name : {"main", "dr1", "monitors"}) start_processes(name);
  expect_wait_for_proof();
  start_processes("dr2");
  EXPECT_TRUE(wait_for_new_epoch(3s)) << get_view("monitor3").reason();
}

TEST_P(RestartedEvidenceTest, AttestedNodesRecoverFromAPowerLossWithoutThePrimaryAndWithOneOldDisk) {
  start_cluster();
  kill_processes("monitors");
  kill_nodes_and_roll_back("dr1");
  reboot_hosts("all");
  for (const char* name : {"main2", "main3", "main4", "dr", "monitors"}) start_processes(name);
  expect_wait_for_proof();
  for (const char* name : {"main2", "main3", "main4", "dr2"}) attest(name);
  EXPECT_TRUE(wait_for_confirmation(8s)) << get_view("monitor3").reason();
}

TEST_P(RestartedEvidenceTest, StandbyThatRebootsAndRejoinsWithoutEtcdDoesNotBlockAFailover) {
  start_cluster();
  ++world_.etcd.outage_count;
  run_for(3s);
  reboot_hosts("dr2");
  start_processes("dr2");
  run_for(3s);
  for (const char* name : {"dr2", "main"}) kill_processes(name);
  --world_.etcd.outage_count;
  start_processes("dr2");
  EXPECT_TRUE(wait_for_new_epoch(8s)) << get_view("monitor3").reason();
}

TEST_P(RestartedEvidenceTest, RollbackThatTheBootPageRevealsCannotBeAttested) {
  start_cluster();
  const auto old_disk = get_node("dr2").take_snapshot();
  run_for(1s);
  kill_processes("main");
  get_node("dr2").restore_snapshot(*old_disk);
  start_processes("dr2");
  run_for(1s);
  attest("dr");
  EXPECT_FALSE(wait_for_new_epoch(8s));
  EXPECT_THAT(get_wait().unlisted_nodes(), ElementsAre("dr2"));
  EXPECT_EQ(get_view("monitor3").last_resort(), consensus::LAST_RESORT_FORCE_PROMOTION);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RestartedEvidenceTest, testing::Range<std::uint64_t>(0, 4));

}  // namespace
}  // namespace sitelog::simulator
