// The decision table of recovery, for the default rule on four nodes in `main` and two in `dr`.
#include "consensus/recovery/recovery_plan.h"

#include <gmock/gmock.h>

#include "consensus/health/payload_copies.h"
#include "consensus/recovery/operation_check.h"
#include "consensus/recovery/recovery_routing.h"
#include "test_records.h"

namespace sitelog::consensus {
namespace {

using testing::HasSubstr;

class RecoveryPlanTest : public testing::Test {
 protected:
  NodeStatus& add_report(const std::string& name, std::uint64_t end_lsn, bool knows_of_loss = false) {
    NodeStatus& status = statuses_[name] = make_test_status(record_, name, end_lsn);
    if (knows_of_loss) {
      status.mutable_loss()->set_detail("its data directory was empty");
      status.set_token(1000);
      status.set_directory_id(1000);
    }
    if (is_primary_down_) status.mutable_connected_peers()->DeleteSubrange(0, 1);
    send_status(name);
    return status;
  }

  void send_status(const std::string& name) {
    statuses_.at(name).set_sequence(++sequence_);
    peers_.update_node(name, statuses_.at(name));
  }

  NodeReports make_reports() const {
    NodeReports reports;
    for (const auto& [name, status] : statuses_) reports[name] = make_current_report(record_, name, status);
    return reports;
  }

  void disconnect_nodes(const std::string& first, const std::string& second) {
    for (const auto& [name, peer] : {std::pair(first, second), std::pair(second, first)}) {
      NameList& peers = *statuses_.at(name).mutable_connected_peers();
      peers.erase(std::find(peers.begin(), peers.end(), peer));
    }
  }

  Result<RecoveryPlan> make_plan(const Operation& operation = {}) const {
    const Membership membership = Membership::load(record_);
    return plan_recovery({config_, record_, membership, peers_, kKnownCommitLsn}, make_reports(), operation);
  }

  static constexpr Lsn kKnownCommitLsn{100};
  static constexpr TimePoint kStartTime{1000s};

  config::Config config_ = make_test_config();
  ClusterRecord record_ = make_test_record(config_);
  PeerTable peers_{config_.timeouts, kStartTime};
  std::map<std::string, NodeStatus> statuses_;
  std::uint64_t sequence_ = 0;
  bool is_primary_down_ = false;  // Then no node that reports is connected to main1.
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
      status.set_commit_lsn(lsn);
      if (node.name == "main1") {
        PrimaryStatus& primary = *status.mutable_primary() = {};
        primary.set_is_serving(true);
        primary.mutable_healthy_voters()->Assign(healthy_voters.begin(), healthy_voters.end());
        for (std::size_t count = 0; count < config_.nodes.size(); ++count)
          primary.add_acked_logs()->set_replayed_lsn(kEndLsn);
      }
      send_status(node.name);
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
    return get_or_throw(plan_recovery(context, make_reports(), {})).get_primary();
  };
  EXPECT_EQ(choose_primary(Lsn{4 * kMiB}), "main2");
  EXPECT_EQ(choose_primary(Lsn{4 * kMiB + 1}), "dr1");
}

TEST_F(RecoveryPlanTest, ReplayBacklogOfASwitchoverIsLimitedByMaxReplayLag) {
  constexpr Lsn kCommitLsn{kGiB};
  config_.replication.max_voter_lag_bytes = kMiB;
  const auto check_switchover = [&](std::uint64_t backlog_bytes, Lsn earlier_commit_lsn) {
    for (const config::NodeConfig& node : config_.nodes) {
      NodeStatus& status = add_report(node.name, kCommitLsn.get_offset());
      status.set_replayed_lsn(kCommitLsn.get_offset() - backlog_bytes);
      status.set_commit_lsn(kCommitLsn.get_offset());
      if (node.name == "main1") {
        status.mutable_primary()->set_is_serving(true);
        *status.mutable_primary()->mutable_healthy_voters() = get_standby_names(record_);
      }
      send_status(node.name);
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

  *record_.mutable_view() = make_test_view(record_, {"dr2"});
  const RecoveryPlan plan = get_or_throw(make_plan());
  EXPECT_EQ(plan.get_primary(), "dr1");
  EXPECT_FALSE(plan.can_meet_rule);
}

TEST_F(RecoveryPlanTest, NodeWithoutAStoreIsEvidenceButNeverThePrimary) {
  is_primary_down_ = true;
  add_report("dr1", 200).set_has_no_store(true);
  add_report("dr2", 100).set_has_no_store(true);
  EXPECT_THAT(make_plan().error().message, HasSubstr("no reachable member has a store"));
  add_report("dr2", 100);
  const RecoveryPlan plan = get_or_throw(make_plan());
  EXPECT_EQ(plan.get_primary(), "dr2");
  EXPECT_EQ(plan.end_lsn, Lsn{200});

  Operation operation;
  operation.set_primary("dr1");
  operation.set_accept_data_loss(true);
  EXPECT_THAT(make_plan(operation).error().message, HasSubstr("the store of node dr1 does not open"));
}

TEST_F(RecoveryPlanTest, ViewThatIsAheadOfTheHeartbeatsIsNoFailoverBlocker) {
  for (const config::NodeConfig& node : config_.nodes) add_report(node.name, 100);
  record_.mutable_view()->set_commit_lsn(200);
  const Membership membership = Membership::load(record_);
  const RecoveryContext context{config_, record_, membership, peers_, Lsn{200}};
  EXPECT_FALSE(probe_recovery(context, {}, "main1"));
  statuses_.at("main1").mutable_primary()->set_is_serving(true);
  send_status("main1");
  EXPECT_TRUE(probe_recovery(context, {}, "main1"));
}

TEST_F(RecoveryPlanTest, NodeWithALossIsNoEvidenceAndNoCandidateButItsLogIsUsed) {
  add_report("dr1", 200);
  add_report("dr2", 200, /*knows_of_loss=*/true);
  EXPECT_FALSE(make_plan());

  add_report("dr2", 200);
  add_report("main2", 300, /*knows_of_loss=*/true);
  const RecoveryPlan plan = get_or_throw(make_plan());
  EXPECT_EQ(plan.get_primary(), "dr1");
  EXPECT_EQ(plan.end_lsn, Lsn{300});
}

TEST_F(RecoveryPlanTest, PromotesANodeWithALossIfOnlyItCanFormACommitSet) {
  record_.mutable_configuration()->set_rule("ANY 2 OF (main2, main3)");
  add_report("main1", 100, /*knows_of_loss=*/true);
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
  is_primary_down_ = true;
  add_report("dr1", 99);
  add_report("dr2", 99);
  ASSERT_FALSE(make_plan());
  EXPECT_THAT(make_plan().error().message, HasSubstr("LSN 100 is committed"));

  Operation operation;
  operation.set_accept_data_loss(true);
  for (const char* name : {"main1", "main2", "main3", "main4"}) operation.add_destroyed_nodes(name);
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

  statuses_.erase("dr2");  // Without main1's report there is no quorum, so its log may be confirmed.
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
    add_report(name, 0, /*knows_of_loss=*/true).set_has_lost_all_data(true);
  const Duration timeout = config_.timeouts.site_loss_timeout + config_.timeouts.heartbeat_interval;
  for (Duration elapsed{}; elapsed <= timeout; elapsed += kTickInterval) {
    ASSERT_FALSE(get_or_throw(make_plan()).membership.get_configuration().is_site_loss_rule_active());
    peers_.advance_time(kStartTime + elapsed);
    for (auto& [name, status] : statuses_) {
      peers_.record_message(name);
      send_status(name);
    }
  }
  EXPECT_TRUE(get_or_throw(make_plan()).membership.get_configuration().is_site_loss_rule_active());
}

TEST_F(RecoveryPlanTest, PauseOfTheMonitorIsNotSiteLoss) {
  peers_.advance_time(kStartTime + 2 * config_.timeouts.site_loss_timeout);
  EXPECT_FALSE(peers_.is_required_site_lost(Membership::load(record_)));
}

// Only dr1 answers. Every other node has been silent for `failure_timeout`, and is named as destroyed.
class ForcedPromotionTest : public RecoveryPlanTest {
 protected:
  ForcedPromotionTest() {
    is_primary_down_ = true;
    add_report("dr1", 100);
    run_for(config_.timeouts.failure_timeout);
    operation_.set_primary("dr1");
    operation_.set_accept_data_loss(true);
    for (const char* name : {"main1", "main2", "main3", "main4", "dr2"}) operation_.add_destroyed_nodes(name);
  }

  Result<ApprovedOperation> approve_promotion(Lsn commit_lsn = kKnownCommitLsn) const {
    return check_operation({config_, record_, Membership::load(record_), peers_, commit_lsn}, operation_);
  }
  std::string check_promotion(Lsn commit_lsn = kKnownCommitLsn) const {
    const auto result = approve_promotion(commit_lsn);
    return result ? "accepted" : result.error().message;
  }

  // dr1 stays reachable.
  void run_for(Duration duration) {
    for (const TimePoint end_time = peers_.get_time() + duration; peers_.get_time() < end_time;)
      peers_.advance_time(peers_.get_time() + 10ms);
    send_status("dr1");
  }

  void remove_dr2_from_destroyed_nodes() { operation_.mutable_destroyed_nodes()->RemoveLast(); }

  Operation operation_;
};

// Catches: force_past_unnamed_node
TEST_F(ForcedPromotionTest, NeedsTheNameOfEverySilentMember) {
  EXPECT_FALSE(get_or_throw(approve_promotion()).expected_result.is_lossless());
  remove_dr2_from_destroyed_nodes();
  EXPECT_THAT(check_promotion(), HasSubstr("name it: --destroyed dr2"));
  run_for(2 * config_.timeouts.site_loss_timeout);
  EXPECT_THAT(check_promotion(), HasSubstr("name it: --destroyed dr2"));
  operation_.add_destroyed_nodes("dr3");
  EXPECT_THAT(check_promotion(), HasSubstr(R"(no member named "dr3")"));
}

TEST_F(ForcedPromotionTest, NeedsNoNameUnlessTheQuorumLacksCommittedLog) {
  *record_.mutable_view() = make_test_view(record_, {"dr2"});
  operation_.clear_destroyed_nodes();
  EXPECT_TRUE(get_or_throw(approve_promotion()).expected_result.is_lossless());
  EXPECT_THAT(check_promotion(Lsn{101}), HasSubstr("--destroyed main4 --destroyed dr2"));
}

TEST_F(ForcedPromotionTest, IsRefusedUntilANamedNodeHasBeenSilentForFailureTimeout) {
  add_report("dr2", 100);
  peers_.record_message("dr2");
  EXPECT_THAT(check_promotion(), HasSubstr("dr2 is named as destroyed, but answers"));
  run_for(config_.timeouts.failure_timeout - 10ms);
  EXPECT_THAT(check_promotion(), HasSubstr("dr2 is named as destroyed, but may be running"));
  run_for(10ms);
  EXPECT_EQ(check_promotion(), "accepted");
}

TEST_F(ForcedPromotionTest, RefusedConnectionDoesNotOutweighAProcessThatIsStillConnected) {
  peers_.record_message("dr2");
  peers_.update_connection("dr2", PeerState::kRefused);
  EXPECT_EQ(check_promotion(), "accepted");
  run_for(2s);
  MonitorStatus monitor;
  monitor.add_node_silences()->set_node("dr2");
  peers_.update_monitor("monitor2", monitor);
  EXPECT_EQ(check_promotion(), "accepted");  // That monitor may have just started.
  monitor.add_reachable_nodes("dr2");
  peers_.update_monitor("monitor2", monitor);
  EXPECT_THAT(check_promotion(), HasSubstr("dr2 is named as destroyed, but may be running"));
}

TEST_F(ForcedPromotionTest, KeepsTheLongerLogOfARunningNodeThatCannotReport) {
  remove_dr2_from_destroyed_nodes();
  const auto check_with_bound = [&](std::uint64_t max_end_lsn) {
    NodeStatus& status = add_report("dr2", 100);
    status.set_max_end_lsn(max_end_lsn);
    status.set_is_disk_stalled(true);
    status.set_disk_fault("its disk is stalled");
    send_status("dr2");
    return check_promotion();
  };
  EXPECT_EQ(check_with_bound(100), "accepted");
  for (const std::uint64_t max_end_lsn : {std::uint64_t{101}, UINT64_MAX})
    EXPECT_THAT(check_with_bound(max_end_lsn), HasSubstr("node dr2 is running, but its disk is stalled"));
}

TEST_F(ForcedPromotionTest, KeepsTheLongerLogOfANodeWithoutAStore) {
  remove_dr2_from_destroyed_nodes();
  add_report("dr2", 101, /*knows_of_loss=*/true).set_has_no_store(true);
  send_status("dr2");
  EXPECT_EQ(get_or_throw(approve_promotion()).operation.min_start_lsn(), 101);
}

// Catches: force_shorter_log
TEST_F(ForcedPromotionTest, NeverKeepsLessThanItsApproval) {
  operation_.set_min_start_lsn(101);
  EXPECT_THAT(check_promotion(), HasSubstr("must keep the log up to LSN 101"));
}

class DamagedLogRemovalTest : public RecoveryPlanTest {
 protected:
  DamagedLogRemovalTest() {
    for (const config::NodeConfig& node : config_.nodes) add_report(node.name, 100);
  }

  void let_nodes_become_unreachable() {
    for (Duration elapsed{}; elapsed <= peers_.get_reachability_timeout(); elapsed += kTickInterval)
      peers_.advance_time(kStartTime + elapsed);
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

class PayloadRemovalTest : public DamagedLogRemovalTest {
 protected:
  void set_missing_log(const std::string& name, const LsnRanges& ranges) {
    set_missing_payloads(ranges, *statuses_.at(name).mutable_log_health()->mutable_backfill());
  }
};

TEST_F(PayloadRemovalTest, SiteKeepsItsLastCopyOfOldPayloads) {
  set_missing_log("dr2", {{Lsn{10}, Lsn{50}}});
  EXPECT_THAT(check_removal("dr1"), HasSubstr("the last copy in site dr of 40"));
  for (const char* name : {"dr2", "main4"}) EXPECT_EQ(check_removal(name), "accepted");
  set_missing_log("dr1", {{Lsn{}, Lsn{50}}});
  EXPECT_EQ(check_removal("dr1"), "accepted");
  statuses_.erase("dr1");
  EXPECT_THAT(check_removal("dr1"), HasSubstr("the last copy in site dr"));
}

TEST_F(PayloadRemovalTest, RuleWithinOneSiteNeedsOnlyOneCopy) {
  set_missing_log("dr2", {{Lsn{10}, Lsn{50}}});
  config_.rule = "ANY 1 OF standbys";
  record_.mutable_configuration()->set_rule(config_.rule);
  EXPECT_EQ(check_removal("dr1"), "accepted");
}

TEST_F(PayloadRemovalTest, OnlyAWorkingLocationReplacesTheLastUntrimmedNodeOfItsSite) {
  statuses_.at("dr2").set_log_start_lsn(50);
  ArchiveStatus& archive = *statuses_.at("main1").mutable_archive();
  archive.mutable_state()->add_branches();
  archive.mutable_state()->set_archived_lsn(50);
  ArchiveEntry& entry = *archive.mutable_state()->add_archives();
  entry.set_site("dr");
  entry.mutable_end()->set_lsn(50);
  archive.add_archives()->set_site("dr");
  send_status("main1");
  EXPECT_EQ(check_removal("dr1"), "accepted");

  archive.mutable_archives(0)->set_error("no such bucket");
  send_status("main1");
  statuses_.at("main1").clear_archive();  // As in the answer to a fence.
  send_status("main1");
  EXPECT_THAT(check_removal("dr1"), HasSubstr("the last copy in site dr"));
}

TEST_F(DamagedLogRemovalTest, LastIntactRemoteMemberStaysUntilTheOtherIsRepaired) {
  for (const char* repair_error : {"", "the disk did not keep the repair"}) {
    set_damage("dr2", 1, repair_error);
    EXPECT_THAT(check_removal("dr1"), HasSubstr("the log of dr2 is damaged"));
    for (const char* name : {"dr2", "main4"}) EXPECT_EQ(check_removal(name), "accepted");
  }
  set_damage("dr2", 0, "");
  EXPECT_EQ(check_removal("dr1"), "accepted");
}

// Catches: remove_silent_holder
TEST_F(DamagedLogRemovalTest, SilentMemberStaysWhileItsSiteHasNoOtherCopy) {
  for (const char* name : {"dr1", "dr2"}) statuses_.erase(name);
  EXPECT_THAT(check_removal("dr1"), HasSubstr("may hold confirmed writes"));
}

// Catches: count_corrupt_copy
TEST_F(DamagedLogRemovalTest, CorruptStoreReplacesNoCopy) {
  statuses_.at("dr2").mutable_log_health()->set_store_corruption("checksum mismatch");
  EXPECT_THAT(check_removal("dr1"), HasSubstr("the store of dr2 is corrupt"));
}

TEST_F(DamagedLogRemovalTest, DamageThatNoMemberCanRepairPreventsNoRemoval) {
  const std::string repair_error = "no reachable member has an intact copy of it";
  for (const config::NodeConfig& node : config_.nodes) set_damage(node.name, 1, repair_error);
  EXPECT_EQ(check_removal("dr1"), "accepted");
  statuses_.erase("dr1");
  EXPECT_EQ(check_removal("dr1"), "accepted");
  set_damage("dr2", 2, repair_error);
  EXPECT_THAT(check_removal("dr1"), HasSubstr("the log of dr2 is damaged"));
}

TEST_F(DamagedLogRemovalTest, SilentMemberStaysWhileEveryReachableLogIsDamaged) {
  const auto report_status = [&](const std::string& name) {
    set_log_end(name == "dr1" ? 0 : 100, statuses_.at(name));
    send_status(name);
  };
  let_nodes_become_unreachable();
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
    return router.make_fetch_orders(context, plan, make_reports()).at(name).sources().source();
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
