// An operator's request is neither approved nor carried out on incomplete evidence.
#include "consensus/record/record.h"
#include "simulator/standard_cluster.h"

namespace sitelog::simulator {
namespace {

using consensus::Operation;
using testing::HasSubstr;

constexpr const char* kSurvivorRule = "ANY 1 OF standbys";

class OperationTest : public StandardClusterTest {
 protected:
  Operation make_reconfiguration() const {
    Operation operation;
    operation.set_base_epoch(get_record().epoch());
    *operation.mutable_configuration() = get_record().configuration();
    return operation;
  }

  Operation make_rule_change(const std::string& rule) const {
    Operation operation = make_reconfiguration();
    operation.mutable_configuration()->set_rule(rule);
    operation.mutable_configuration()->set_is_site_loss_rule_active(false);
    operation.mutable_configuration()->set_is_site_loss_rule_suspended(true);
    return operation;
  }

  Operation make_removal(const std::string& name) const {
    Operation operation = make_reconfiguration();
    auto& members = *operation.mutable_configuration()->mutable_members();
    members.erase(std::ranges::find(members, name, &consensus::Member::name));
    return operation;
  }

  static Operation make_promotion(const std::string& name, bool is_forced) {
    Operation operation;
    operation.set_cause(is_forced ? "forced promotion" : "switchover");
    operation.set_primary(name);
    operation.set_accept_data_loss(is_forced);
    return operation;
  }

  // After start_with_two_survivors.
  static Operation make_forced_promotion(bool is_main2_destroyed = false) {
    Operation operation = make_promotion("dr2", /*is_forced=*/true);
    for (const char* name : {"main1", "main3", "main4", "dr1"}) operation.add_destroyed_nodes(name);
    if (is_main2_destroyed) operation.add_destroyed_nodes("main2");
    return operation;
  }

  void submit_operation(const Operation& operation) {
    monitor_ = &dynamic_cast<SimulatedMonitor&>(*find_processes(get_lease_holder()).at(0));
    monitor_->submit_operation(operation);
  }

  // Returns the error, which is empty on success.
  std::string wait_for_result(Duration timeout = 30s) {
    run_for(5ms);
    if (!wait_until(timeout, [&] { return monitor_->get_operation_result().has_value(); }))
      return "no result";
    return monitor_->get_operation_result().value().error();
  }

  std::string run_operation(const Operation& operation) {
    submit_operation(operation);
    return wait_for_result();
  }

  void kill_nodes(std::initializer_list<const char*> names) {
    for (const char* name : names) kill_processes(name);
  }

  // Afterwards main2 holds every confirmed write, dr2 lacks those of `lag`, and no other node runs.
  void start_with_two_survivors(Duration lag = 3s) {
    start_cluster();
    kill_processes("dr2");
    run_for(lag);
    kill_nodes({"main1", "main3", "main4", "dr1"});
    start_processes("dr2");
    run_for(3s);
    ASSERT_EQ(get_record().fence_epoch(), 1U);
  }

  // With a small `window_bytes`, the node then needs seconds for each second of log.
  void slow_down_fetch(const std::string& name) {
    for (const Process* process : find_processes("all")) {
      if (config_.find_node(process->get_name()))
        world_.network.set_extra_delay(get_node(name), *process, 400ms);
    }
  }

  Lsn get_start_lsn() const { return Lsn{get_record().history().rbegin()->start_lsn()}; }

  SimulatedMonitor* monitor_ = nullptr;
};

TEST_P(OperationTest, ForcedPromotionWaitsForAPausedHolder) {
  start_with_two_survivors();
  const Lsn held_lsn = get_node("main2").get_storage().get_flushed_lsn();
  pause_processes("main2");
  submit_operation(make_forced_promotion());
  run_for(5s);
  resume_processes("main2");
  EXPECT_EQ(wait_for_result(), "");
  EXPECT_EQ(get_start_lsn(), held_lsn);
}

TEST_P(OperationTest, ForcedPromotionIsRefusedIfTheHolderPausedBeforeTheCheck) {
  start_with_two_survivors();
  pause_processes("main2");
  run_for(3s);
  const Operation operation = make_forced_promotion(/*is_main2_destroyed=*/true);
  EXPECT_THAT(run_operation(operation), HasSubstr("main2 is named as destroyed, but may be running"));
  run_for(3s);
  EXPECT_THAT(run_operation(make_forced_promotion()), HasSubstr("name it: --destroyed main2"));
  EXPECT_EQ(run_operation(operation), "");
}

TEST_P(OperationTest, ForcedPromotionIsRefusedIfOnlyTheTargetHearsTheHolder) {
  start_with_two_survivors();
  add_cut("main2", "monitors");
  run_for(8s);
  EXPECT_THAT(run_operation(make_forced_promotion()), HasSubstr("main2 may hold log"));
  EXPECT_THAT(run_operation(make_forced_promotion(/*is_main2_destroyed=*/true)), HasSubstr("may be running"));
}

TEST_P(OperationTest, ForcedPromotionDoesNotGiveUpAnIsolatedHolderThatIsNotNamed) {
  start_with_two_survivors();
  add_cut("main2", "monitors");
  add_cut("main2", "dr2");
  run_for(15s);
  EXPECT_THAT(run_operation(make_forced_promotion()), HasSubstr("name it: --destroyed main2"));
  EXPECT_EQ(get_record().fence_epoch(), 1U);
}

TEST_P(OperationTest, UnverifiedMemberThatHasResumedIsNotMoved) {
  start_cluster();
  Operation operation = make_reconfiguration();
  operation.add_unverified_nodes("main1");
  EXPECT_THAT(run_operation(operation), HasSubstr("runs at its old peer_address"));
}

TEST_P(OperationTest, ForcedPromotionFailsIfItsHolderDiesAndSucceedsOnRepetition) {
  config_.replication.window_bytes =
      16 * kKiB;  // So most of the log cannot be in flight when its holder dies.
  start_with_two_survivors();
  const Lsn held_lsn = get_node("dr2").get_storage().get_flushed_lsn();
  get_node("dr2").add_flush_delay(200ms);
  submit_operation(make_forced_promotion());
  ASSERT_TRUE(wait_until(5s, [&] { return get_node("dr2").get_storage().get_end_lsn() > held_lsn; }));
  kill_processes("main2");
  const Lsn received_lsn = get_node("dr2").get_storage().get_end_lsn();
  EXPECT_THAT(wait_for_result(), HasSubstr("must keep the log up to LSN"));
  EXPECT_EQ(get_record().epoch(), 1U);
  EXPECT_EQ(run_operation(make_forced_promotion(/*is_main2_destroyed=*/true)), "");
  EXPECT_GE(get_start_lsn(), received_lsn);
  EXPECT_TRUE(get_node("dr2").get_clients().get_serving_state().is_primary);
}

TEST_P(OperationTest, ForcedPromotionKeepsTheLogOfARunningNodeWithAFullDisk) {
  start_with_two_survivors();
  get_node("main2").add_full_disk(1);
  EXPECT_THAT(run_operation(make_forced_promotion()), HasSubstr("must keep the log"));
  EXPECT_THAT(run_operation(make_forced_promotion()), HasSubstr("main2 is running"));
  EXPECT_EQ(get_record().epoch(), 1U);
}

TEST_P(OperationTest, ForcedPromotionOfANodeThatCannotFetchIsRefusedBeforeTheFence) {
  start_with_two_survivors();
  add_cut("main2", "dr2");
  run_for(15s);
  EXPECT_THAT(run_operation(make_forced_promotion()), HasSubstr("dr2 cannot fetch"));
  EXPECT_EQ(get_record().fence_epoch(), 1U);
}

TEST_P(OperationTest, ForcedPromotionOutlastsTheOperationTimeoutWhileItsCopyProgresses) {
  config_.replication.window_bytes = config_.replication.max_uncommitted_bytes = 2 * kKiB;
  start_with_two_survivors(/*lag=*/20s);
  slow_down_fetch("dr2");
  submit_operation(make_forced_promotion());
  ASSERT_EQ(wait_for_result(21s), "no result");
  EXPECT_EQ(wait_for_result(600s), "");
}

TEST_P(OperationTest, ForcedPromotionIsRefusedWhileAnyProcessReachesThePrimary) {
  start_cluster();
  EXPECT_THAT(run_operation(make_promotion("dr2", /*is_forced=*/true)), HasSubstr("still the primary"));
  kill_nodes({"monitor1", "monitor2"});
  add_cut("witness", "main");
  add_cut("witness", "dr1");
  run_for(3s);
  EXPECT_THAT(run_operation(make_promotion("dr2", /*is_forced=*/true)),
              HasSubstr("dr2 reaches the primary main1"));
  EXPECT_TRUE(wait_for_confirmation(1s));
  EXPECT_EQ(get_record().fence_epoch(), 1U);
}

TEST_P(OperationTest, SilentSiteIsRemovedOnlyUnderARuleThatAnOperatorSet) {
  config_.site_loss_rule = kSurvivorRule;
  start_cluster();
  kill_nodes({"dr1", "dr2", "main4"});
  run_for(3s);
  EXPECT_THAT(run_operation(make_removal("dr1")), HasSubstr("may hold confirmed writes"));
  ASSERT_TRUE(wait_until(15s, [&] { return is_rule_weakened(); }));
  ASSERT_TRUE(wait_for_confirmation(3s));
  EXPECT_THAT(run_operation(make_removal("dr1")), HasSubstr("may hold confirmed writes"));
  EXPECT_EQ(run_operation(make_removal("main4")), "");

  EXPECT_EQ(run_operation(make_rule_change(kSurvivorRule)), "");
  for (const char* name : {"dr1", "dr2"}) EXPECT_EQ(run_operation(make_removal(name)), "");
  EXPECT_TRUE(wait_for_confirmation(3s));
}

TEST_P(OperationTest, OnlyRemoteHolderWithAStalledDiskIsNotRemoved) {
  start_cluster();
  kill_processes("dr2");
  run_for(2s);
  get_node("dr1").add_flush_stall(1);
  run_for(4s);
  EXPECT_THAT(run_operation(make_removal("dr1")), HasSubstr("may hold confirmed writes"));
}

TEST_P(OperationTest, SilentMemberStaysUntilItsSiteHasAsManyCopiesAsTheRuleRequires) {
  add_node("dr3");
  config_.rule = "ANY 2 OF site(dr)";
  start_cluster();
  kill_processes("dr3");
  run_for(2s);
  kill_processes("dr1");
  run_for(3s);
  EXPECT_THAT(run_operation(make_removal("dr1")), HasSubstr("may hold confirmed writes"));
  start_processes("dr3");
  ASSERT_TRUE(wait_for_confirmation(10s));
  EXPECT_EQ(run_operation(make_removal("dr1")), "");
}

TEST_P(OperationTest, SilentMembersThatEveryCommitSetHasAreRemovedOneByOne) {
  config_.rule = "ALL OF standbys";
  start_cluster();
  kill_nodes({"main4", "dr2"});
  run_for(3s);
  for (const char* name : {"main4", "dr2"}) EXPECT_EQ(run_operation(make_removal(name)), "");
  EXPECT_TRUE(wait_for_confirmation(3s));
}

TEST_P(OperationTest, RuleThatCannotBeMetIsRefusedDuringShortOutages) {
  start_cluster();
  kill_nodes({"main4", "dr2"});
  run_for(2s);
  for (const char* name : {"main1", "dr1"}) {
    pause_processes(name);
    run_for(2500ms);
    ASSERT_FALSE(get_view("monitor3").is_writable());
    EXPECT_THAT(run_operation(make_rule_change("ALL OF remote")), HasSubstr("add --stop-writes"));
    resume_processes(name);
    ASSERT_TRUE(wait_for_confirmation(10s));
    run_for(2s);
  }
}

TEST_P(OperationTest, HigherLevelIsRefusedWhileItsNodeIsPaused) {
  start_cluster();
  kill_processes("dr2");
  get_node("dr1").set_replay_paused(true);
  run_for(2s);
  pause_processes("dr1");
  run_for(2500ms);
  ASSERT_FALSE(get_view("monitor3").is_writable());
  Operation operation = make_reconfiguration();
  auto& members = *operation.mutable_configuration()->mutable_members();
  std::ranges::find(members, "dr1", &consensus::Member::name)->set_ack_level("replayed");
  EXPECT_THAT(run_operation(operation), HasSubstr("writes would stop"));
  EXPECT_THAT(run_operation(make_rule_change("ANY 1 OF remote AT replayed")), HasSubstr("add --stop-writes"));
  resume_processes("dr1");
  EXPECT_TRUE(wait_for_confirmation(10s));
}

TEST_P(OperationTest, MemberThatEveryCommitSetNeedsIsAddedOnlyAfterAFailure) {
  add_node("dr3");
  --world_.scenario.initial_member_count;
  config_.rule = "ALL OF remote";
  start_cluster();
  kill_processes("main4");  // Otherwise dr2 could meet the rule as the primary.
  run_for(2s);
  Operation operation = make_reconfiguration();
  *operation.mutable_configuration()->add_members() = consensus::make_member(config_.nodes.back());
  pause_processes("dr1");
  run_for(2500ms);
  EXPECT_THAT(run_operation(operation), HasSubstr("writes would stop"));

  kill_nodes({"dr1", "dr2"});
  run_for(3s);
  EXPECT_EQ(run_operation(operation), "");
  for (const char* name : {"dr1", "dr2"}) {
    run_for(3s);  // dr3 counts once it has reported the current epoch.
    EXPECT_EQ(run_operation(make_removal(name)), "");
  }
  EXPECT_TRUE(wait_for_confirmation(3s));
}

TEST_P(OperationTest, SiteLossRuleThatIsDueOrInForceIsNotRemoved) {
  config_.site_loss_rule = kSurvivorRule;
  start_cluster();
  kill_nodes({"dr1", "dr2"});
  for (const Duration delay : {3s, 12s}) {
    run_for(delay);
    Operation operation = make_reconfiguration();
    operation.mutable_configuration()->clear_site_loss_rule();
    operation.mutable_configuration()->set_is_site_loss_rule_active(false);
    EXPECT_THAT(run_operation(operation), HasSubstr("add --stop-writes"));
  }
  EXPECT_TRUE(wait_for_confirmation(1s));
}

TEST_P(OperationTest, ChangeThatKeepsEveryCommitSetIsAcceptedWhileWritesAreStopped) {
  start_cluster();
  kill_nodes({"dr1", "dr2"});
  run_for(3s);
  Operation operation = make_reconfiguration();
  operation.mutable_configuration()->mutable_members(1)->set_priority(5);
  EXPECT_EQ(run_operation(operation), "");
  run_for(3s);
  EXPECT_EQ(run_operation(make_promotion("main2", /*is_forced=*/false)), "");
  EXPECT_EQ(get_record().primary(), "main2");
}

TEST_P(OperationTest, SwitchoverToALaggingStandbyIsRefused) {
  config_.replication.window_bytes = config_.replication.max_uncommitted_bytes = 2 * kKiB;
  start_cluster();
  kill_processes("dr2");
  run_for(5s);
  slow_down_fetch("dr2");
  start_processes("dr2");
  run_for(3s);
  EXPECT_THAT(run_operation(make_promotion("dr2", /*is_forced=*/false)), HasSubstr("until it has caught up"));
  EXPECT_THAT(run_operation(make_rule_change("ALL OF remote")), HasSubstr("writes would stop"));
  EXPECT_EQ(get_record().fence_epoch(), 1U);
}

TEST_P(OperationTest, SwitchoverThatCopiesSlowlyIsDroppedAndWritesResume) {
  config_.replication.window_bytes = config_.replication.max_uncommitted_bytes = 2 * kKiB;
  world_.scenario.mean_request_interval = 2ms;
  start_cluster();
  slow_down_fetch("dr2");
  run_for(900ms);  // Within kMaxCurrentDelay, so the check passes.
  EXPECT_THAT(run_operation(make_promotion("dr2", /*is_forced=*/false)), HasSubstr("took too long"));
  EXPECT_TRUE(wait_for_confirmation(2s));
  EXPECT_EQ(get_record().primary(), "main1");
}

INSTANTIATE_TEST_SUITE_P(Seeds, OperationTest, testing::Range<std::uint64_t>(1, 4));

}  // namespace
}  // namespace sitelog::simulator
