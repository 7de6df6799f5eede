// Failover and commits while monitors or etcd are cut off or down.
#include "consensus/quorum/view.h"
#include "simulator/standard_cluster.h"

namespace sitelog::simulator {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::StartsWith;

const std::vector<std::string> kMonitors{"monitor1", "monitor2", "monitor3"};

class DegradedControlPlaneTest : public StandardClusterTest {
 protected:
  bool is_voter_in_etcd(const std::string& name) const {
    return std::ranges::any_of(get_record().view().nodes(), [&](const consensus::ViewNode& node) {
      return node.name() == name && node.is_voter();
    });
  }

  consensus::RecoveryWait get_recovery_wait() { return get_view("monitor3").recovery_wait(); }

  void remove_voter(const std::string& name) {
    pause_processes(name);
    EXPECT_TRUE(wait_until(3s, [&] { return !is_voter_in_etcd(name); }));
  }

  void restart_node(const std::string& name) {
    kill_processes(name);
    run_for(500ms);
    start_processes(name);
    run_for(3s);
  }

  // Starts the stopped node `name`, and kills `main` before that node has flushed the log that it missed.
  void lose_main_after_restart(const std::string& name) {
    run_for(1s);
    get_node(name).add_log_stall(1);
    start_processes(name);
    // The step is far below a round trip, after which the node would know the end of the log and catch up.
    const auto is_registered = [&] { return get_node(name).get_replica().make_status().is_registered(); };
    for (Duration elapsed{}; elapsed < 3s && !is_registered(); elapsed += 100us) run_for(100us);
    EXPECT_TRUE(is_registered());
    kill_processes("main");
    get_node(name).add_log_stall(-1);
    start_processes("monitor3");
  }

  // Pauses each of `targets` in turn for 700 ms of every 3 s. Returns whether `predicate` became true.
  template <class Predicate>
  bool repeat_pauses_until(const std::vector<std::string>& targets, Duration timeout, Predicate predicate) {
    for (Duration elapsed{}; elapsed < timeout; elapsed += 3s) {
      for (const std::string& target : targets) {
        pause_processes(target);
        run_for(700ms);
        resume_processes(target);
      }
      if (wait_until(3s - 700ms * std::ssize(targets), predicate)) return true;
    }
    return false;
  }

  void start_cluster_with_pausing_monitors() {
    start_cluster();
    EXPECT_FALSE(repeat_pauses_until(kMonitors, 9s, [&] { return get_record().fence_epoch() > 1; }));
  }

  std::string get_write_refusal() {
    return get_node("main1").get_clients().get_serving_state().write_refusal;
  }
};

TEST_P(DegradedControlPlaneTest, IsolatedMonitorGivesUpTheLeaseAndAdvisesNothingDestructive) {
  start_cluster();
  add_cut("monitor3", "all");
  EXPECT_TRUE(wait_until(3s, [&] { return get_lease_holder() != "monitor3"; }));
  run_for(10s);
  EXPECT_NE(get_view("monitor3").last_resort(), consensus::LAST_RESORT_FORCE_PROMOTION);
  kill_processes("main1");
  EXPECT_TRUE(wait_for_confirmation(1s));
}

TEST_P(DegradedControlPlaneTest, PrimaryCrashesAsTheMonitorIsIsolated) {
  start_cluster();
  add_cut("monitor3", "all");
  kill_processes("main1");
  EXPECT_TRUE(wait_until(3s, [&] { return get_record().fence_epoch() > 1; }));
}

TEST_P(DegradedControlPlaneTest, PrimaryCrashesAsTheNodesStopHearingTheMonitor) {
  start_cluster();
  add_one_way_cut("main", "dr");  // The recovery will need fetch orders.
  run_for(100ms);
  for (const auto& node : get_cluster().get_nodes()) add_one_way_cut("monitor3", node->get_name());
  kill_processes("main1");
  add_one_way_cut("main", "dr", -1);
  EXPECT_TRUE(wait_for_new_epoch(2s));
}

TEST_P(DegradedControlPlaneTest, NewLeaseHolderFinishesItsPredecessorsClaimAtOnce) {
  start_cluster();
  kill_processes("main1");
  ASSERT_TRUE(wait_until(1s, [&] { return get_record().fence_epoch() > 1; }));
  kill_processes("monitor3");
  world_.etcd.lease_deadline = {};
  EXPECT_TRUE(wait_for_confirmation(1s));
}

TEST_P(DegradedControlPlaneTest, ActivationIsTheNextCallAfterTheClaimOnASlowEtcd) {
  start_cluster();
  world_.etcd.call_delay = 900ms;
  run_for(3s);
  kill_processes("main1");
  ASSERT_TRUE(wait_until(2s, [&] { return get_record().fence_epoch() > 1; }));
  EXPECT_TRUE(wait_for_new_epoch(world_.etcd.call_delay + 300ms));
}

TEST_P(DegradedControlPlaneTest, MonitorsWithPendingOperationsTakeTurns) {
  start_cluster();
  world_.scenario.message_fault_percent = 0;
  world_.scenario.has_competing_monitors = world_.are_faults_enabled = true;
  run_for(1s);
  // Each monitor learns of the others' claims before their recoveries can finish.
  for (const auto& monitor : get_cluster().get_monitors()) {
    for (const char* name : {"main1", "main2"})
      world_.network.set_extra_delay(get_node(name), *monitor, 100ms);
  }
  consensus::Operation operation;
  operation.set_primary("main2");
  get_cluster().submit_operation(operation);
  run_for(10s);
  EXPECT_EQ(world_.statistics.operation_count, 3);
  EXPECT_LE(get_record().fence_epoch(), 10);
}

TEST_P(DegradedControlPlaneTest, ForcedPromotionWaitsForTheRebuildOfItsTarget) {
  world_.scenario.retained_log_bytes = 16 * kKiB;
  start_cluster();
  ASSERT_TRUE(wait_until(60s, [&] { return get_node("dr2").get_storage().get_start_lsn() != Lsn{}; }));
  kill_processes("main");
  get_node("dr1").replace_disk(std::make_unique<SimulatedDisk>(world_.random));
  start_processes("dr1");
  EXPECT_FALSE(wait_for_new_epoch(3s));
  world_.network.set_extra_delay(get_node("dr2"), get_node("dr1"), 700ms);
  consensus::Operation operation;
  operation.set_primary("dr1");
  operation.set_accept_data_loss(true);
  for (const SimulatedNode* node : find_nodes("main")) operation.add_destroyed_nodes(node->get_name());
  get_cluster().submit_operation(operation);
  ASSERT_TRUE(wait_for_new_epoch(30s));
  EXPECT_EQ(get_record().primary(), "dr1");
  EXPECT_GT(world_.statistics.rebuild_count, 0);
}

TEST_P(DegradedControlPlaneTest, OnlyRemoteHolderIsNotRemoved) {
  start_cluster();
  consensus::Operation removal;
  removal.set_base_epoch(get_record().epoch());
  *removal.mutable_configuration() = get_record().configuration();
  auto& members = *removal.mutable_configuration()->mutable_members();
  members.erase(std::ranges::find(std::as_const(members), "dr1", &consensus::Member::name));
  const auto is_removed = [&] { return get_record().configuration().members_size() == members.size(); };

  pause_processes("dr2");
  run_for(500ms);  // It still counts as healthy.
  get_cluster().submit_operation(removal);
  ASSERT_FALSE(wait_until(4s, is_removed));
  EXPECT_TRUE(wait_for_confirmation(1s));

  // With writes stopped already, the removal would not be what stops them.
  for (const char* name : {"main2", "main3", "main4"}) kill_processes(name);
  run_for(2s);
  const std::uint64_t fence_epoch = get_record().fence_epoch();
  get_cluster().submit_operation(removal);
  ASSERT_FALSE(wait_until(4s, is_removed));
  EXPECT_EQ(get_record().fence_epoch(), fence_epoch);

  resume_processes("dr2");
  start_processes("main");
  run_for(2s);
  get_cluster().submit_operation(removal);
  EXPECT_TRUE(wait_until(4s, is_removed));
}

TEST_P(DegradedControlPlaneTest, MonitorThatKeepsPausingDoesNotDelayAFailover) {
  start_cluster();
  pause_processes("main1");
  for (Duration elapsed{}; elapsed < config_.timeouts.failure_timeout + 3s; elapsed += 1s) {
    pause_processes("monitor3");
    run_for(900ms);
    resume_processes("monitor3");
    run_for(100ms);
  }
  EXPECT_NE(get_record().primary(), "main1");
}

TEST_P(DegradedControlPlaneTest, CrashedPrimaryIsReplacedWhileEveryMonitorKeepsPausing) {
  start_cluster_with_pausing_monitors();
  kill_processes("main1");
  EXPECT_TRUE(repeat_pauses_until(kMonitors, 3s, [&] { return get_record().primary() != "main1"; }));
}

TEST_P(DegradedControlPlaneTest, SilentPrimaryIsReplacedWhileEveryMonitorKeepsPausing) {
  start_cluster_with_pausing_monitors();
  pause_processes("main1");
  EXPECT_TRUE(repeat_pauses_until(kMonitors, 9s, [&] { return get_record().primary() != "main1"; }));
}

TEST_P(DegradedControlPlaneTest, BlockedPrimaryIsReplacedWhileEveryMonitorKeepsPausing) {
  start_cluster_with_pausing_monitors();
  for (const char* name : {"main2", "main3", "main4", "dr1", "dr2"}) add_cut("main1", name);
  EXPECT_TRUE(repeat_pauses_until(kMonitors, 12s, [&] { return get_record().primary() != "main1"; }));
}

TEST_P(DegradedControlPlaneTest, SiteLossRuleStartsWhileEveryMonitorKeepsPausing) {
  config_.site_loss_rule = "ANY 1 OF standbys";
  start_cluster_with_pausing_monitors();
  pause_processes("dr1");
  pause_processes("dr2");
  EXPECT_FALSE(repeat_pauses_until(kMonitors, 9s, [&] { return is_rule_weakened(); }));
  EXPECT_TRUE(repeat_pauses_until(kMonitors, 9s, [&] { return is_rule_weakened(); }));
}

TEST_P(DegradedControlPlaneTest, SilentPrimaryIsReplacedWhileACommitSetKeepsPausing) {
  start_cluster();
  pause_processes("main1");
  EXPECT_TRUE(repeat_pauses_until({"main2", "dr1"}, 9s, [&] { return get_record().primary() != "main1"; }));
}

TEST_P(DegradedControlPlaneTest, PauseOfEveryMonitorCountsAsNoSilence) {
  config_.site_loss_rule = "ANY 1 OF standbys";
  start_cluster();
  for (const std::string& name : kMonitors) pause_processes(name);
  run_for(30s);
  for (const std::string& name : kMonitors) resume_processes(name);
  run_for(15s);
  EXPECT_EQ(get_record().fence_epoch(), 1);
}

TEST_P(DegradedControlPlaneTest, MonitorWithAQuorumOutranksOneWithMoreNodes) {
  start_cluster();
  add_cut("monitor1", "dr");
  add_cut("monitor3", "dr");
  add_cut("monitor2", "main");
  run_for(5s);
  kill_processes("main1");
  EXPECT_TRUE(wait_until(3s, [&] { return get_record().fence_epoch() > 1; }));
  EXPECT_TRUE(wait_for_confirmation(3s));
}

TEST_P(DegradedControlPlaneTest, CutBetweenTheSitesIsNoSiteLossWhileBothReachEtcd) {
  config_.site_loss_rule = "ANY 1 OF standbys";
  start_cluster();
  kill_processes("monitor3");
  run_for(3s);
  add_cut("main", "dr");
  EXPECT_FALSE(wait_until(15s, [&] { return is_rule_weakened(); }));
}

TEST_P(DegradedControlPlaneTest, NodeWithPausedReplayIsTheLastChoiceAndResumesIfPromoted) {
  start_cluster();
  get_node("main2").set_replay_paused(true);
  kill_processes("main1");
  ASSERT_TRUE(wait_for_confirmation(1s));
  const std::string primary = get_record().primary();
  EXPECT_NE(primary, "main2");
  for (const auto& node : get_cluster().get_nodes()) node->set_replay_paused(true);
  kill_processes(primary);
  EXPECT_TRUE(wait_for_confirmation(1s));
}

TEST_P(DegradedControlPlaneTest, OldLossOfTheRemoteSiteDoesNotBlockAFailover) {
  start_cluster();
  pause_processes("dr");  // Unlike a crash, this leaves an uncommitted tail in main.
  run_for(3s);
  const Lsn commit_lsn = get_node("main1").get_storage().get_commit_lsn();
  ASSERT_GT(get_node("main2").get_storage().get_end_lsn(), commit_lsn);
  kill_processes("main");
  for (const char* name : {"main2", "main3"}) start_processes(name);
  ASSERT_TRUE(wait_for_new_epoch(2s));
  EXPECT_THAT(get_record().primary(), StartsWith("main"));
  EXPECT_EQ(world_.log_oracle.get_history().get_last_start_lsn(), commit_lsn);
  resume_processes("dr");
  EXPECT_TRUE(wait_for_confirmation(3s));
}

TEST_P(DegradedControlPlaneTest, RecentLossOfTheRemoteSiteBlocksAFailover) {
  start_cluster();
  kill_processes("dr");
  kill_processes("main1");
  EXPECT_FALSE(wait_for_new_epoch(8s));
  EXPECT_THAT(get_view("monitor3").reason(), HasSubstr("main1, dr1, dr2"));
  EXPECT_EQ(get_view("monitor3").last_resort(), consensus::LAST_RESORT_FORCE_PROMOTION);
}

TEST_P(DegradedControlPlaneTest, FrozenPrimaryConfirmsNothingWithTheNodesThatTheRecoveryLeftOut) {
  start_cluster();
  add_cut("dr", "all");
  run_for(3s);
  add_cut("main1", "all");
  get_cluster().get_monitors().at(1)->add_etcd_cut(1);
  ASSERT_TRUE(wait_for_new_epoch(8s));
  add_cut("main1", "dr", -2);
  EXPECT_FALSE(wait_for_confirmation(5s));
}

// A recovery needs no quorum under the freeze in etcd, so the primary must not commit until etcd replaces it.
TEST_P(DegradedControlPlaneTest, FreezeEndsOnlyThroughEtcd) {
  start_cluster();
  pause_processes("dr");
  run_for(3s);
  kill_processes("monitors");
  kill_processes("main4");
  resume_processes("dr");
  EXPECT_FALSE(wait_for_confirmation(4s));
  EXPECT_THAT(get_write_refusal(), HasSubstr("no monitor is active"));
  start_processes("monitor3");
  EXPECT_TRUE(wait_for_confirmation(5s));
  EXPECT_EQ(get_record().fence_epoch(), 1);
}

TEST_P(DegradedControlPlaneTest, FreezeEndsAlthoughItsVotersAreGone) {
  start_cluster();
  pause_processes("dr");
  run_for(3s);
  for (const char* name : {"main2", "main3", "main4"}) kill_processes(name);
  resume_processes("dr");
  EXPECT_TRUE(wait_for_confirmation(4s));
}

TEST_P(DegradedControlPlaneTest, StandbyBecomesAVoterWithoutMonitorsAndRecoveryAwaitsIt) {
  start_cluster();
  remove_voter("dr2");
  kill_processes("monitors");
  resume_processes("dr2");
  run_for(2s);
  kill_processes("dr1");
  run_for(1s);
  EXPECT_TRUE(wait_for_confirmation(1s));

  kill_processes("all");
  for (const char* name : {"dr1", "monitor3"}) start_processes(name);
  EXPECT_FALSE(wait_for_new_epoch(8s));
  // Only the view on the disk of dr1 names dr2 as a voter. Without it, dr1 would be a quorum.
  ASSERT_FALSE(is_voter_in_etcd("dr2"));
  EXPECT_THAT(get_recovery_wait().awaited_nodes(), Contains("dr2"));
  // dr2 completes the quorum, but only its token proves that its disk was not rolled back.
  reboot_hosts("dr2");
  start_processes("dr2");
  EXPECT_FALSE(wait_for_new_epoch(5s));
  EXPECT_THAT(get_recovery_wait().rebooted_nodes(), Contains("dr2"));
  EXPECT_EQ(get_recovery_wait().remedy(), consensus::RecoveryWait::ATTESTATION);
  attest("dr2");
  EXPECT_TRUE(wait_for_new_epoch(5s));
}

// The restarted dr1 and dr2 keep their tokens, so they are a quorum without main.
TEST_P(DegradedControlPlaneTest, VoterAddedWithoutEtcdIsAwaitedAfterEveryNodeRestarts) {
  start_cluster();
  remove_voter("dr2");
  ++world_.etcd.outage_count;
  run_for(10s);
  resume_processes("dr2");
  run_for(2s);
  kill_processes("dr1");
  run_for(1s);
  EXPECT_TRUE(wait_for_confirmation(1s));

  for (const auto& node : get_cluster().get_nodes()) node->kill();
  run_for(2s);
  --world_.etcd.outage_count;
  start_processes("dr1");
  EXPECT_FALSE(wait_for_new_epoch(8s));
  ASSERT_FALSE(is_voter_in_etcd("dr2"));
  EXPECT_THAT(get_recovery_wait().awaited_nodes(), Contains("dr2"));
  start_processes("dr2");
  EXPECT_TRUE(wait_for_new_epoch(5s));
}

TEST_P(DegradedControlPlaneTest, VoterAddedWithoutMonitorsIsAwaitedWhileItIsPaused) {
  start_cluster();
  remove_voter("dr2");
  kill_processes("monitors");
  resume_processes("dr2");
  run_for(2s);
  pause_processes("dr1");
  run_for(1s);
  EXPECT_TRUE(wait_for_confirmation(1s));

  kill_processes("main");
  pause_processes("dr2");
  resume_processes("dr1");
  start_processes("monitor3");
  EXPECT_FALSE(wait_for_new_epoch(8s));
  EXPECT_THAT(get_recovery_wait().awaited_nodes(), Contains("dr2"));
  resume_processes("dr2");
  EXPECT_TRUE(wait_for_new_epoch(5s));
}

TEST_P(DegradedControlPlaneTest, SuspectThatIsCatchingUpWithoutMonitorsDoesNotBlockAFailover) {
  config_.replication.window_bytes = 2 * kKiB;
  config_.replication.max_voter_lag_bytes = 8 * kKiB;
  start_cluster();
  remove_voter("dr2");
  run_for(5s);
  get_node("dr2").replace_disk(std::make_unique<SimulatedDisk>(world_.random));
  get_node("dr2").add_flush_delay(300ms);
  start_processes("dr2");
  get_node("dr2").allow_log_from_start();
  run_for(2s);
  kill_processes("monitors");
  run_for(2s);
  ASSERT_TRUE(get_node("dr2").get_replica().make_status().has_loss());

  kill_processes("main");
  start_processes("monitor3");
  EXPECT_TRUE(wait_for_new_epoch(5s)) << get_view("monitor3").reason();
}

TEST_P(DegradedControlPlaneTest, SuspectThatIsCopyingACheckpointWithoutMonitorsDoesNotBlockAFailover) {
  config_.replication.window_bytes = 2 * kKiB;
  config_.replication.max_voter_lag_bytes = 8 * kKiB;
  world_.scenario.checkpoint_bytes = 64 * kKiB;
  world_.scenario.chunk_interval = 1s;
  start_cluster();
  remove_voter("dr2");
  run_for(5s);
  get_node("dr2").replace_disk(std::make_unique<SimulatedDisk>(world_.random));
  start_processes("dr2");
  run_for(2s);
  kill_processes("monitors");
  run_for(2s);
  ASSERT_TRUE(get_node("dr2").get_replica().make_status().has_loss());
  ASSERT_TRUE(get_node("dr2").get_replica().make_status().catch_up().is_rebuilding());

  kill_processes("main");
  start_processes("monitor3");
  EXPECT_TRUE(wait_for_new_epoch(5s)) << get_view("monitor3").reason();
}

TEST_P(DegradedControlPlaneTest, RemovalThatEtcdNeverAnswersDoesNotKeepAStandbyUncounted) {
  start_cluster();
  world_.etcd.call_timeout = 10s;
  world_.etcd.lease_deadline += 10s;  // The monitor goes on reporting that it is active.
  ++world_.etcd.outage_count;
  pause_processes("dr1");
  run_for(2s);
  resume_processes("dr1");
  run_for(300ms);
  kill_processes("dr2");
  EXPECT_TRUE(wait_for_confirmation(1s));
}

TEST_P(DegradedControlPlaneTest, NoVoterIsAddedWithoutMonitorsOrACommitSet) {
  start_cluster();
  remove_voter("dr2");
  kill_processes("monitors");
  kill_processes("dr1");
  resume_processes("dr2");
  EXPECT_FALSE(wait_for_confirmation(4s));
  EXPECT_THAT(get_write_refusal(), HasSubstr("commits wait until etcd holds view"));
  EXPECT_THAT(get_write_refusal(), HasSubstr("no monitor is active"));
}

TEST_P(DegradedControlPlaneTest, StandbysRestartInTurnWithoutEtcd) {
  start_cluster();
  ++world_.etcd.outage_count;
  run_for(3s);
  restart_node("dr1");
  restart_node("dr2");
  EXPECT_TRUE(wait_for_confirmation(1s));

  --world_.etcd.outage_count;
  kill_processes("main");
  EXPECT_TRUE(wait_for_new_epoch(5s));
}

TEST_P(DegradedControlPlaneTest, StandbyThatRebootedWithoutMonitorsCountsInTheNextFailover) {
  start_cluster();
  kill_processes("monitors");
  reboot_hosts("dr2");
  restart_node("dr2");
  const consensus::NodeStatus status = get_node("dr2").get_replica().make_status();
  ASSERT_TRUE(status.is_registered() && status.is_token_listed());
  ASSERT_FALSE(lists_token(get_record().view(), "dr2", status.token()));
  kill_processes("dr1");
  kill_processes("main1");
  start_processes("monitors");
  ASSERT_TRUE(wait_for_confirmation(5s));
  EXPECT_TRUE(lists_token(get_record().view(), "dr2", status.token()));
}

TEST_P(DegradedControlPlaneTest, RestartedStandbyThatIsCatchingUpDoesNotBlockAFailover) {
  start_cluster();
  kill_processes("monitors");
  kill_processes("dr2");
  lose_main_after_restart("dr2");
  EXPECT_TRUE(wait_for_new_epoch(5s)) << get_view("monitor3").reason();
}

TEST_P(DegradedControlPlaneTest, RestartedStandbyWithAnOldDiskIsNoEvidence) {
  start_cluster();
  const auto snapshot = get_node("dr2").take_snapshot();
  kill_processes("monitors");
  run_for(1s);
  get_node("dr2").restore_snapshot(*snapshot);
  lose_main_after_restart("dr2");
  EXPECT_FALSE(wait_for_new_epoch(8s));
  EXPECT_THAT(get_view("monitor3").reason(), HasSubstr("dr2"));
}

TEST_P(DegradedControlPlaneTest, StandbysThatCrashTogetherResumeWithoutEtcd) {
  start_cluster();
  ++world_.etcd.outage_count;
  run_for(3s);
  for (const char* name : {"dr1", "dr2"}) kill_processes(name);
  run_for(1s);
  start_processes("dr");
  EXPECT_TRUE(wait_for_confirmation(1s));
}

// Their old tokens are a recovery quorum, and may belong to hosts that are only cut off.
TEST_P(DegradedControlPlaneTest, StandbysThatRebootTogetherWaitForEtcd) {
  start_cluster();
  ++world_.etcd.outage_count;
  run_for(3s);
  for (const char* name : {"dr1", "dr2"}) reboot_hosts(name);
  start_processes("dr");
  EXPECT_FALSE(wait_for_confirmation(4s));
  EXPECT_THAT(get_write_refusal(), testing::AllOf(HasSubstr("etcd"), HasSubstr("no monitor is active")));
  --world_.etcd.outage_count;
  EXPECT_TRUE(wait_for_confirmation(4s));
}

INSTANTIATE_TEST_SUITE_P(Seeds, DegradedControlPlaneTest, testing::Range<std::uint64_t>(0, 4));

}  // namespace
}  // namespace sitelog::simulator
