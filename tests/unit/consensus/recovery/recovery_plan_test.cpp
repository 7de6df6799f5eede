// The decision table of recovery, for the default rule on four nodes in `main` and two in `dr`.
#include "consensus/recovery/recovery_plan.h"

#include <gmock/gmock.h>

#include "consensus/record/record.h"
#include "consensus/recovery/operation_check.h"
#include "consensus/recovery/recovery_routing.h"

namespace sitelog::consensus {
namespace {

using testing::HasSubstr;

class RecoveryPlanTest : public testing::Test {
 protected:
  RecoveryPlanTest() {
    for (const std::string name : {"main1", "main2", "main3", "main4", "dr1", "dr2"}) {
      config::NodeConfig& node = config_.nodes.emplace_back();
      node.name = name;
      node.site = name.substr(0, name.size() - 1);
    }
    config_.preferred_site = "main";
    record_ = get_or_throw(make_initial_record(config_, 1));
    record_.set_primary("main1");
    record_.set_primary_incarnation(kPrimaryIncarnation);
    for (const char* name : {"main2", "main3", "main4", "dr1", "dr2"}) record_.add_voters(name);
  }

  NodeStatus& add_report(const std::string& name, std::uint64_t end_lsn, bool is_suspect = false) {
    NodeStatus& status = statuses_[name];
    for (const config::NodeConfig& node : config_.nodes) status.add_connected_peers(node.name);
    status.set_replayed_lsn(end_lsn);
    status.set_suspect_reason(is_suspect ? "its data directory was empty" : "");
    reports_[name] = {&status, Lsn{end_lsn}, is_suspect};
    peers_.update_node(name, status);
    return status;
  }

  void disconnect_nodes(const std::string& first, const std::string& second) {
    for (const auto& [name, peer] : {std::pair(first, second), std::pair(second, first)}) {
      NameList& peers = *statuses_.at(name).mutable_connected_peers();
      peers.erase(std::find(peers.begin(), peers.end(), peer));
    }
  }

  Result<RecoveryPlan> make_plan(const Operation& operation = {}) const {
    const Membership membership = Membership::load(record_);
    return plan_recovery({config_, record_, membership, peers_, kKnownCommitLsn}, reports_, operation);
  }

  static constexpr std::uint64_t kPrimaryIncarnation = 77;
  static constexpr Lsn kKnownCommitLsn{100};
  static constexpr TimePoint kStartTime{1000s};

  config::Config config_;
  ClusterRecord record_;
  PeerTable peers_{config_.timeouts, kStartTime};
  std::map<std::string, NodeStatus> statuses_;
  NodeReports reports_;
};

TEST_F(RecoveryPlanTest, PromotesInThePreferredSiteWithTheLongestLog) {
  add_report("main2", 100);
  add_report("dr1", 300);
  add_report("dr2", 200);
  const RecoveryPlan plan = get_or_throw(make_plan());
  EXPECT_EQ(plan.get_primary(), "main2");
  EXPECT_EQ(plan.end_lsn, Lsn{300});
  EXPECT_TRUE(plan.can_meet_rule);
}

TEST_F(RecoveryPlanTest, PrefersALoadedStoreUnlessThatMovesARunningPrimary) {
  for (const char* name : {"main2", "dr1", "dr2"}) add_report(name, 100).set_is_store_loading(true);
  EXPECT_EQ(get_or_throw(make_plan()).get_primary(), "main2");
  add_report("main3", 100);
  add_report("main1", 100).set_is_store_loading(true);
  EXPECT_EQ(get_or_throw(make_plan()).get_primary(), "main3");
  statuses_.at("main1").set_incarnation(kPrimaryIncarnation);
  EXPECT_EQ(get_or_throw(make_plan()).get_primary(), "main1");
}

TEST_F(RecoveryPlanTest, SwitchoverDoesNotTakeOlderHeartbeatsForLag) {
  constexpr std::uint64_t kEndLsn = 8 * kMiB;
  config_.replication.max_voter_lag_bytes = kMiB;
  const auto check_switchover = [&](const std::vector<std::string>& healthy_voters) {
    for (const config::NodeConfig& node : config_.nodes) {
      const std::uint64_t lsn = node.name == "main1" ? kEndLsn : 0;
      NodeStatus& status = add_report(node.name, lsn);
      status.set_is_registered(true);
      status.set_cluster_id(record_.cluster_id());
      status.set_received_lsn(lsn);
      status.set_commit_lsn(lsn);
      if (node.name == "main1") {
        PrimaryStatus& primary = *status.mutable_primary() = {};
        primary.set_is_serving(true);
        primary.mutable_healthy_voters()->Assign(healthy_voters.begin(), healthy_voters.end());
        for (std::size_t count = 0; count < config_.nodes.size(); ++count)
          primary.add_acked_logs()->set_replayed_lsn(kEndLsn);
      }
      status.set_sequence(status.sequence() + 1);
      peers_.update_node(node.name, status);
    }
    Operation operation;
    operation.set_primary("main2");
    const auto result =
        check_operation({config_, record_, Membership::load(record_), peers_, Lsn{kEndLsn}}, operation);
    return result ? "accepted" : result.error().message;
  };
  EXPECT_EQ(check_switchover({"main2", "dr1"}), "accepted");
  EXPECT_THAT(check_switchover({"main2", "main3"}), HasSubstr("writes would stop"));
  EXPECT_THAT(check_switchover({"main3", "dr1"}), HasSubstr("left to replay"));
}

TEST_F(RecoveryPlanTest, UncommittedLogIsNoLag) {
  config_.replication.max_voter_lag_bytes = kMiB;
  for (const char* name : {"main2", "main3", "dr2"}) add_report(name, kKnownCommitLsn.get_offset());
  add_report("dr1", 8 * kMiB);
  const RecoveryPlan plan = get_or_throw(make_plan());
  EXPECT_EQ(plan.get_primary(), "main2");
  EXPECT_TRUE(plan.can_meet_rule);
}

TEST_F(RecoveryPlanTest, VoterWithinTheLagLimitRemainsACandidate) {
  constexpr Lsn kCommitLsn{8 * kMiB};
  config_.replication.max_voter_lag_bytes = kMiB;
  add_report("main2", 4 * kMiB);
  for (const char* name : {"dr1", "dr2"}) add_report(name, kCommitLsn.get_offset());
  const Membership membership = Membership::load(record_);
  const auto choose_primary = [&](Lsn earlier_commit_lsn) {
    const RecoveryContext context{config_, record_, membership, peers_, kCommitLsn, earlier_commit_lsn};
    return get_or_throw(plan_recovery(context, reports_, {})).get_primary();
  };
  EXPECT_EQ(choose_primary(Lsn{4 * kMiB}), "main2");
  EXPECT_EQ(choose_primary(Lsn{4 * kMiB + 1}), "dr1");
}

TEST_F(RecoveryPlanTest, ReplayBacklogOfASwitchoverIsLimitedByMaxReplayLag) {
  constexpr Lsn kCommitLsn{kGiB};
  config_.replication.max_voter_lag_bytes = kMiB;
  const auto check_switchover = [&](std::uint64_t backlog_bytes, Lsn earlier_commit_lsn) {
    for (const config::NodeConfig& node : config_.nodes) {
      NodeStatus& status = add_report(node.name, kCommitLsn.get_offset() - backlog_bytes);
      status.set_is_registered(true);
      status.set_cluster_id(record_.cluster_id());
      status.set_received_lsn(kCommitLsn.get_offset());
      status.set_commit_lsn(kCommitLsn.get_offset());
      if (node.name == "main1") {
        status.mutable_primary()->set_is_serving(true);
        *status.mutable_primary()->mutable_healthy_voters() = record_.voters();
      }
      status.set_sequence(status.sequence() + 1);
      peers_.update_node(node.name, status);
    }
    Operation operation;
    operation.set_primary("dr2");
    const auto result = check_operation(
        {config_, record_, Membership::load(record_), peers_, kCommitLsn, earlier_commit_lsn}, operation);
    return result ? "accepted" : result.error().message;
  };
  EXPECT_EQ(check_switchover(256 * kMiB, kCommitLsn), "accepted");
  EXPECT_THAT(check_switchover(257 * kMiB, kCommitLsn), HasSubstr("left to replay"));
  config_.replication.max_replay_lag_bytes = kMiB;
  EXPECT_EQ(check_switchover(9 * kMiB, Lsn{kGiB - 80 * kMiB}), "accepted");
  EXPECT_THAT(check_switchover(9 * kMiB, kCommitLsn), HasSubstr("left to replay"));
}

TEST_F(RecoveryPlanTest, WaitsForASilentRemoteVoterButNotForARemovedOne) {
  add_report("dr1", 200);
  ASSERT_FALSE(make_plan());
  EXPECT_THAT(make_plan().error().message, HasSubstr("dr2"));

  record_.mutable_voters()->RemoveLast();
  const RecoveryPlan plan = get_or_throw(make_plan());
  EXPECT_EQ(plan.get_primary(), "dr1");
  EXPECT_FALSE(plan.can_meet_rule);
}

TEST_F(RecoveryPlanTest, AdmissionVoidsTheReportsOfTheNodesEarlierProcesses) {
  Amendment& amendment = *add_report("dr1", 200).mutable_amendment();
  amendment.set_sequence(3);
  Admission& admission = *amendment.add_admissions();
  admission.set_node("dr2");
  admission.set_sequence(3);
  admission.set_incarnation(20);
  admission.set_start_count(5);
  NodeStatus& status = add_report("dr2", 200);
  const auto is_evidence = [&](std::uint64_t incarnation, std::uint64_t start_count, bool has_amendment) {
    status.set_incarnation(incarnation);
    status.set_start_count(start_count);
    *status.mutable_amendment() = has_amendment ? amendment : Amendment{};
    return make_plan().has_value();
  };
  EXPECT_TRUE(is_evidence(20, 5, false));
  EXPECT_TRUE(is_evidence(21, 6, true));
  EXPECT_FALSE(is_evidence(19, 5, false));
  EXPECT_FALSE(is_evidence(19, 5, true));   // A second process under the same name.
  EXPECT_FALSE(is_evidence(19, 6, false));  // The admitted process started on an older disk than this one.
}

TEST_F(RecoveryPlanTest, SuspectIsNoEvidenceAndNoCandidateButItsLogIsUsed) {
  add_report("dr1", 200);
  add_report("dr2", 200, /*is_suspect=*/true);
  EXPECT_FALSE(make_plan());

  add_report("dr2", 200);
  add_report("main2", 300, /*is_suspect=*/true);
  const RecoveryPlan plan = get_or_throw(make_plan());
  EXPECT_EQ(plan.get_primary(), "dr1");
  EXPECT_EQ(plan.end_lsn, Lsn{300});
}

TEST_F(RecoveryPlanTest, PromotesASuspectIfOnlyItCanFormACommitSet) {
  record_.mutable_configuration()->set_rule("ANY 2 OF (main2, main3)");
  add_report("main1", 100, /*is_suspect=*/true);
  add_report("main2", 200);
  add_report("main3", 200);
  const RecoveryPlan plan = get_or_throw(make_plan());
  EXPECT_EQ(plan.get_primary(), "main1");
  EXPECT_EQ(plan.end_lsn, Lsn{200});

  Operation operation;
  operation.set_primary("main2");
  EXPECT_FALSE(make_plan(operation));
}

TEST_F(RecoveryPlanTest, OnlyAForcedPromotionGivesUpCommittedLog) {
  add_report("dr1", 99);
  add_report("dr2", 99);
  ASSERT_FALSE(make_plan());
  EXPECT_THAT(make_plan().error().message, HasSubstr("LSN 100 is committed"));

  Operation operation;
  operation.set_accept_data_loss(true);
  EXPECT_EQ(get_or_throw(make_plan(operation)).end_lsn, Lsn{99});
}

TEST_F(RecoveryPlanTest, TailThatCannotLeaveItsSiteIsVoidedOnlyByThePrimaryThatWroteIt) {
  NodeStatus& primary = add_report("main1", 300);
  primary.set_commit_lsn(150);
  add_report("main2", 300);
  EXPECT_FALSE(make_plan());

  primary.set_incarnation(kPrimaryIncarnation);
  EXPECT_EQ(get_or_throw(make_plan()).end_lsn, Lsn{150});
}

TEST_F(RecoveryPlanTest, LogThatNoNodeCanFetchIsNotChosen) {
  NodeStatus& primary = add_report("main1", 300);
  primary.set_commit_lsn(150);
  for (const char* name : {"main2", "dr1", "dr2"}) add_report(name, 200);
  for (const char* name : {"dr1", "dr2"}) disconnect_nodes("main1", name);
  EXPECT_EQ(get_or_throw(make_plan()).end_lsn, Lsn{300});  // main2 passes it on.

  disconnect_nodes("main1", "main2");
  EXPECT_EQ(get_or_throw(make_plan()).end_lsn, Lsn{200});
  EXPECT_EQ(get_or_throw(make_plan()).get_primary(), "main2");

  reports_.erase("dr2");  // Without main1's report there is no quorum, so its log may be confirmed.
  EXPECT_FALSE(make_plan());

  primary.set_incarnation(kPrimaryIncarnation);
  EXPECT_EQ(get_or_throw(make_plan()).end_lsn, Lsn{150});
}

TEST_F(RecoveryPlanTest, SiteLossRuleAppliesOnlyAfterItsTimeout) {
  record_.mutable_configuration()->set_site_loss_rule("ANY 1 OF standbys");
  add_report("dr1", 200);
  add_report("dr2", 200);
  EXPECT_FALSE(get_or_throw(make_plan()).membership.get_configuration().is_site_loss_rule_active());

  for (Duration elapsed{}; elapsed <= config_.timeouts.site_loss_timeout; elapsed += kTickInterval) {
    peers_.advance_time(kStartTime + elapsed);
  }
  const RecoveryPlan plan = get_or_throw(make_plan());
  EXPECT_TRUE(plan.membership.get_configuration().is_site_loss_rule_active());
  EXPECT_TRUE(plan.can_meet_rule);
}

TEST_F(RecoveryPlanTest, EmptySiteIsLostEvenIfTheWholeLogIsWithinTheLagLimit) {
  record_.mutable_configuration()->set_site_loss_rule("ANY 1 OF standbys");
  add_report("main1", 100).set_incarnation(kPrimaryIncarnation);
  add_report("main2", 100);
  for (const char* name : {"dr1", "dr2"})
    add_report(name, 0, /*is_suspect=*/true).set_has_lost_all_data(true);
  const Duration timeout = config_.timeouts.site_loss_timeout + config_.timeouts.heartbeat_interval;
  for (Duration elapsed{}; elapsed <= timeout; elapsed += kTickInterval) {
    ASSERT_FALSE(get_or_throw(make_plan()).membership.get_configuration().is_site_loss_rule_active());
    peers_.advance_time(kStartTime + elapsed);
    for (auto& [name, status] : statuses_) {
      status.set_is_registered(true);
      status.set_sequence(status.sequence() + 1);
      peers_.record_message(name);
      peers_.update_node(name, status);
    }
  }
  EXPECT_TRUE(get_or_throw(make_plan()).membership.get_configuration().is_site_loss_rule_active());
}

TEST_F(RecoveryPlanTest, PauseOfTheMonitorIsNotSiteLoss) {
  peers_.advance_time(kStartTime + 2 * config_.timeouts.site_loss_timeout);
  EXPECT_FALSE(peers_.is_required_site_lost(Membership::load(record_)));
}

// Only dr1 answers, and every other node has been silent for `failure_timeout`.
class ForcedPromotionTest : public RecoveryPlanTest {
 protected:
  ForcedPromotionTest() {
    for (TimePoint time = kStartTime; time <= kStartTime + config_.timeouts.failure_timeout; time += 10ms)
      peers_.advance_time(time);
    NodeStatus status;
    status.set_is_registered(true);
    status.set_cluster_id(record_.cluster_id());
    status.set_received_lsn(100);
    peers_.update_node("dr1", status);
    operation_.set_primary("dr1");
    operation_.set_accept_data_loss(true);
  }

  std::string check_promotion(Lsn commit_lsn = kKnownCommitLsn) const {
    const auto result =
        check_operation({config_, record_, Membership::load(record_), peers_, commit_lsn}, operation_);
    return result ? "accepted" : result.error().message;
  }

  // dr1 stays reachable.
  void run_for(Duration duration) {
    NodeStatus status = *peers_.find_node("dr1");
    for (const TimePoint end_time = peers_.get_time() + duration; peers_.get_time() < end_time;)
      peers_.advance_time(peers_.get_time() + 10ms);
    status.set_sequence(status.sequence() + 1);
    peers_.update_node("dr1", status);
  }

  Operation operation_;
};

TEST_F(ForcedPromotionTest, KeepsTheLongerLogOfANodeThatCannotOpenItsData) {
  StoreReport report;
  report.set_max_data_end_lsn(100);
  peers_.update_unopened_node("dr2", report);
  EXPECT_EQ(check_promotion(), "accepted");
  report.set_max_data_end_lsn(101);
  peers_.update_unopened_node("dr2", report);
  EXPECT_THAT(check_promotion(), HasSubstr("node dr2 is running with the log up to LSN 101"));
}

TEST_F(ForcedPromotionTest, KeepsAnUnopenedLogWhoseEndIsUnknown) {
  StoreReport report;
  report.set_max_data_end_epoch(UINT64_MAX);
  report.set_max_data_end_lsn(UINT64_MAX);
  peers_.update_unopened_node("dr2", report);
  EXPECT_THAT(check_promotion(), HasSubstr("node dr2 is running and may hold more log"));
}

TEST_F(ForcedPromotionTest, QuorumThatLacksCommittedLogDoesNotReplaceARunningHolder) {
  record_.clear_voters();  // The epoch can have confirmed nothing, so any report is a quorum.
  StoreReport report;
  report.set_max_data_end_lsn(101);
  peers_.update_unopened_node("dr2", report);
  EXPECT_EQ(check_promotion(), "accepted");
  EXPECT_THAT(check_promotion(Lsn{101}), HasSubstr("node dr2 is running"));
}

TEST_F(ForcedPromotionTest, KeepsTheUnopenedLogThatAnotherMonitorKnows) {
  NodeView& node = *operation_.add_unreachable_nodes();
  node.set_name("dr2");
  node.set_unopened_end_lsn(101);
  EXPECT_THAT(check_promotion(), HasSubstr("it cannot open its data"));
}

TEST_F(ForcedPromotionTest, WaitsUntilNoMonitorHasHeardThePrimaryWithinFailureTimeout) {
  NodeView& node = *operation_.add_unreachable_nodes();
  node.set_name("main1");
  node.set_silence_ms(to_milliseconds(config_.timeouts.failure_timeout) - 1);
  EXPECT_EQ(check_promotion(), "accepted");  // That monitor has just started, and has never heard main1.
  node.mutable_status()->set_is_registered(true);
  EXPECT_THAT(check_promotion(), HasSubstr("node main1 may hold more log"));
  node.set_silence_ms(node.silence_ms() + 1);
  EXPECT_EQ(check_promotion(), "accepted");
}

TEST_F(ForcedPromotionTest, RefusedConnectionDoesNotOutweighAMonitorThatIsNotRefused) {
  peers_.update_connection("main1", PeerState::kRefused);
  NodeView& node = *operation_.add_unreachable_nodes();
  node.set_name("main1");
  node.mutable_status()->set_is_registered(true);
  EXPECT_THAT(check_promotion(), HasSubstr("node main1 may hold more log"));
  node.set_is_refusing(true);
  EXPECT_EQ(check_promotion(), "accepted");
}

TEST_F(ForcedPromotionTest, RefusedConnectionDoesNotOutweighANodeThatIsStillConnected) {
  peers_.update_connection("main1", PeerState::kRefused);
  NodeView& node = *operation_.add_observed_nodes();
  node.set_name("dr2");
  node.mutable_status()->add_member_silences()->set_node("main1");
  EXPECT_EQ(check_promotion(), "accepted");
  node.mutable_status()->add_connected_peers("main1");
  EXPECT_THAT(check_promotion(), HasSubstr("node main1 may hold more log"));
}

TEST_F(ForcedPromotionTest, KeepsTheUnopenedLogOfANodeThatIsSilentForLessThanFailureTimeout) {
  StoreReport report;
  report.set_max_data_end_lsn(101);
  peers_.update_unopened_node("dr2", report);
  run_for(3s);
  EXPECT_THAT(check_promotion(), HasSubstr("it cannot open its data"));
  peers_.update_connection("dr2", PeerState::kRefused);
  EXPECT_EQ(check_promotion(), "accepted");
  peers_.update_connection("dr2", PeerState::kDisconnected);
  run_for(config_.timeouts.failure_timeout);
  EXPECT_EQ(check_promotion(), "accepted");
}

TEST_F(ForcedPromotionTest, RefusalOfAPrimaryThatOthersHearDoesNotKeepAnObservationAcrossAPause) {
  record_.set_epoch(1);
  NodeStatus status = *peers_.find_node("dr1");
  status.set_epoch(1);
  status.set_is_registered(true);
  status.set_sequence(1);
  peers_.update_node("dr1", status);
  peers_.record_commit_observation(record_, "dr1");
  peers_.update_connection("main1", PeerState::kRefused);
  peers_.advance_time(peers_.get_time() + 2s, &record_);
  EXPECT_TRUE(peers_.has_observed_commits(record_, "dr1"));

  status.set_sequence(2);
  status.add_member_silences()->set_node("main1");
  peers_.update_node("dr1", status);
  EXPECT_TRUE(peers_.is_stopped("main1"));  // dr1 may have just started.

  status.set_sequence(3);
  status.add_connected_peers("main1");
  peers_.update_node("dr1", status);
  peers_.advance_time(peers_.get_time() + 2s, &record_);
  EXPECT_FALSE(peers_.has_observed_commits(record_, "dr1"));
}

// The command reaches main1, which holds more log than dr1.
class PartitionedSiteTest : public ForcedPromotionTest {
 protected:
  PartitionedSiteTest() {
    NodeView& node = *operation_.add_observed_nodes();
    node.set_name("main1");
    node.mutable_status()->set_cluster_id(record_.cluster_id());
    node.mutable_status()->set_flushed_lsn(101);
  }
};

TEST_F(PartitionedSiteTest, IsNotGivenUpBeforeSiteLossTimeout) {
  EXPECT_THAT(check_promotion(), HasSubstr("node main1 is running with the log up to LSN 101"));
  run_for(config_.timeouts.site_loss_timeout);
  EXPECT_EQ(check_promotion(), "accepted");
}

TEST_F(PartitionedSiteTest, IsNotGivenUpIfItCanConfirmWritesAlone) {
  record_.mutable_configuration()->set_site_loss_rule("ANY 1 OF standbys");
  record_.mutable_configuration()->set_is_site_loss_rule_active(true);
  run_for(config_.timeouts.site_loss_timeout);
  EXPECT_THAT(check_promotion(), HasSubstr("node main1 is running with the log up to LSN 101"));
}

class DamagedLogRemovalTest : public RecoveryPlanTest {
 protected:
  DamagedLogRemovalTest() {
    for (const config::NodeConfig& node : config_.nodes) add_report(node.name, 100);
  }

  void set_damage(const std::string& name, std::uint64_t segment_count, const std::string& repair_error) {
    LogHealth& health = *statuses_.at(name).mutable_log_health();
    health.set_damaged_segment_count(segment_count);
    health.set_repair_error(repair_error);
  }

  std::string check_removal(const std::string& name) const {
    Operation operation;
    *operation.mutable_configuration() = record_.configuration();
    auto& members = *operation.mutable_configuration()->mutable_members();
    members.erase(std::ranges::find(members, name, &Member::name));
    const auto plan = make_plan(operation);
    return plan ? "accepted" : plan.error().message;
  }
};

TEST_F(DamagedLogRemovalTest, LastIntactRemoteMemberStaysUntilTheOtherIsRepaired) {
  for (const char* repair_error : {"", "the disk did not keep the repair"}) {
    set_damage("dr2", 1, repair_error);
    EXPECT_THAT(check_removal("dr1"), HasSubstr("the log of dr2 is damaged"));
    for (const char* name : {"dr2", "main4"}) EXPECT_EQ(check_removal(name), "accepted");
  }
  set_damage("dr2", 0, "");
  EXPECT_EQ(check_removal("dr1"), "accepted");
}

TEST_F(DamagedLogRemovalTest, DamageThatNoMemberCanRepairPreventsNoRemoval) {
  const std::string repair_error = "no reachable member has an intact copy of it";
  for (const config::NodeConfig& node : config_.nodes) set_damage(node.name, 1, repair_error);
  EXPECT_EQ(check_removal("dr1"), "accepted");
  reports_.erase("dr1");
  EXPECT_EQ(check_removal("dr1"), "accepted");
  set_damage("dr2", 2, repair_error);
  EXPECT_THAT(check_removal("dr1"), HasSubstr("the log of dr2 is damaged"));
}

TEST_F(DamagedLogRemovalTest, SilentMemberStaysWhileEveryReachableLogIsDamaged) {
  const auto report_status = [&](const std::string& name) {
    NodeStatus& status = statuses_.at(name);
    status.set_is_registered(true);
    status.set_cluster_id(record_.cluster_id());
    status.set_received_lsn(name == "dr1" ? 0 : 100);
    status.set_sequence(1);
    peers_.update_node(name, status);
  };
  for (const char* name : {"main1", "main2", "main3", "main4", "dr2"}) {
    set_damage(name, 1, "no reachable member has an intact copy of it");
    report_status(name);
  }
  Operation operation;
  *operation.mutable_configuration() = record_.configuration();
  auto& members = *operation.mutable_configuration()->mutable_members();
  members.erase(std::ranges::find(members, "dr1", &Member::name));
  const auto check_request = [&] {
    const auto result =
        check_operation({config_, record_, Membership::load(record_), peers_, kKnownCommitLsn}, operation);
    return result ? "accepted" : result.error().message;
  };
  EXPECT_THAT(check_request(), HasSubstr("node dr1 may have the only intact copy"));
  set_damage("dr1", 1, "no reachable member has an intact copy of it");
  report_status("dr1");
  EXPECT_EQ(check_request(), "accepted");
}

TEST_F(RecoveryPlanTest, LogCrossesTheLinkOnceUnlessTheRelayFails) {
  add_report("main2", 900);
  NodeStatus& relay = add_report("dr1", 200);
  add_report("dr2", 300);
  add_report("main3", 200);
  add_report("main4", 200);
  const RecoveryPlan plan = get_or_throw(make_plan());
  const Membership membership = Membership::load(record_);
  RecoveryRouter router(config_.replication);
  const auto choose_source = [&](const std::string& name) {
    const RecoveryContext context{config_, record_, membership, peers_, kKnownCommitLsn};
    return router.make_fetch_orders(context, plan, reports_).at(name).sources().source();
  };
  EXPECT_EQ(choose_source("main3"), "main2");
  EXPECT_EQ(choose_source("dr1"), "main2");
  EXPECT_EQ(choose_source("dr2"), "dr1");
  relay.set_disk_fault("its disk is full");
  EXPECT_EQ(choose_source("dr2"), "main2");
  EXPECT_EQ(choose_source("dr1"), "dr2");
  router.disable_relays();
  EXPECT_EQ(choose_source("dr1"), "main2");
}

}  // namespace
}  // namespace sitelog::consensus
