// The decision table of the recovery quorum, for the default rule on four nodes in `main` and two in `dr`.
#include "consensus/quorum/recovery_quorum.h"

#include <gmock/gmock.h>

#include <deque>

#include "config/config.h"
#include "consensus/quorum/view_quorum.h"

namespace sitelog::consensus {
namespace {

using rule::NodeSet;
using testing::ElementsAre;

constexpr NodeSet kMain1 = 1, kMain2 = 2, kMain3 = 4, kMain4 = 8, kDr1 = 16, kDr2 = 32;
constexpr NodeSet kMain = kMain1 | kMain2 | kMain3 | kMain4, kDr = kDr1 | kDr2, kAll = kMain | kDr;
constexpr Epoch kEpoch{3};

QuorumRules make_rules() {
  return QuorumRules(get_or_throw(rule::Rule::parse(config::kDefaultRule, {{"main1", "main"},
                                                                           {"main2", "main"},
                                                                           {"main3", "main"},
                                                                           {"main4", "main"},
                                                                           {"dr1", "dr"},
                                                                           {"dr2", "dr"}})));
}

// main1 is the primary. etcd's view has sequence 5, and lists every standby as a successor.
class RecoveryQuorumTest : public testing::Test {
 protected:
  RecoveryQuorumTest() {
    for (std::size_t index = 0; index < identities_.size(); ++index) {
      identities_[index].set_token(10 + index);
      identities_[index].set_directory_id(20 + index);
    }
    etcd_view_ = add_view(5, kAll);
  }

  const View& add_view(std::uint64_t sequence, NodeSet voters, std::uint64_t commit_lsn = 0,
                       NodeSet eligible = kAll) {
    voters &= ~kMain1;
    return views_.emplace_back(make_view(rules_.get_members(), kEpoch, sequence, Lsn{commit_lsn},
                                         {0, voters, voters, eligible}, identities_));
  }

  // Each of `nodes` reports its listed token.
  void add_reports(NodeSet nodes, std::uint64_t end_lsn, const View* saved_view = nullptr) {
    for (std::size_t index = 0; index < identities_.size(); ++index) {
      if (!rule::contains(nodes, index)) continue;
      input_.reports[index] = {identities_[index].token(), identities_[index].directory_id(), saved_view,
                               Lsn{end_lsn}, Lsn{end_lsn}};
    }
  }

  template <class Value>
  void set_field(NodeSet nodes, Value QuorumReport::*field, std::type_identity_t<Value> value) {
    for (std::size_t index = 0; index < identities_.size(); ++index) {
      if (rule::contains(nodes, index)) input_.reports[index].value().*field = value;
    }
  }

  void add_rebooted_reports(NodeSet nodes, std::uint64_t end_lsn, const View* saved_view = nullptr) {
    add_reports(nodes, end_lsn, saved_view);
    set_field(nodes, &QuorumReport::token, 99);
  }

  void clear_reports() { std::ranges::fill(input_.reports, std::nullopt); }

  static std::string format_decision(const RecoveryDecision& decision) {
    if (!decision) {
      return fmt::format("{}, {}", RecoveryWait::Reason_Name(decision.error().reason()),
                         RecoveryWait::Remedy_Name(decision.error().remedy()));
    }
    constexpr std::array kProofNames{"tokens", "attestation", "all reported", "forced"};
    return fmt::format("{}..{} by {}", decision->min_end_lsn, decision->end_lsn,
                       kProofNames.at(static_cast<std::size_t>(decision->proof)));
  }
  std::string decide() const { return format_decision(decide_recovery(input_)); }
  std::string force(NodeSet abandoned_nodes) const {
    return format_decision(decide_forced_recovery(input_, abandoned_nodes));
  }

  QuorumRules rules_ = make_rules();
  std::vector<NodeIdentity> identities_{6};
  std::deque<View> views_;
  View etcd_view_;
  QuorumInput input_{rules_, etcd_view_, Lsn{100}, std::vector<std::optional<QuorumReport>>(6)};
};

// Catches: majority_gate
TEST_F(RecoveryQuorumTest, ReportersAreAQuorumExactlyIfNoCommitSetAvoidsThem) {
  const ViewQuorum quorum = get_or_throw(ViewQuorum::parse(rules_, etcd_view_));
  for (NodeSet reporters = 1; reporters <= kAll; ++reporters) {
    bool is_avoided = false;
    for (NodeSet holders = kMain1; holders <= kAll; holders += 2)
      is_avoided |= quorum.is_commit_set(holders) && (holders & reporters) == 0;
    clear_reports();
    add_reports(reporters, 100);
    EXPECT_EQ(decide_recovery(input_).has_value(), !is_avoided) << "reporters=" << reporters;
    EXPECT_FALSE(is_avoided && rules_.can_take_over(reporters)) << "reporters=" << reporters;
  }
}

TEST_F(RecoveryQuorumTest, FirstEpochNeedsNoReport) {
  etcd_view_.Clear();
  input_.known_commit_lsn = Lsn{};
  EXPECT_EQ(decide(), "0..0 by tokens");
}

TEST_F(RecoveryQuorumTest, LowestEndIsTheShortestLogThatCompletesAQuorum) {
  add_reports(kDr1, 150);
  add_reports(kDr2, 200);
  add_reports(kMain1, 300);
  EXPECT_EQ(decide(), "200..300 by tokens");
  set_field(kMain1, &QuorumReport::primary_commit_lsn, Lsn{120});
  EXPECT_EQ(decide(), "120..300 by tokens");
}

// Catches: skip_start_check
TEST_F(RecoveryQuorumTest, EndMustReachEveryKnownCommitLsn) {
  add_reports(kDr, 99);
  EXPECT_EQ(decide(), "MISSING_COMMITTED_LOG, FORCED_PROMOTION");
  add_reports(kDr, 100);
  etcd_view_.set_commit_lsn(101);
  EXPECT_EQ(decide(), "MISSING_COMMITTED_LOG, FORCED_PROMOTION");
  add_rebooted_reports(kMain4, 101);
  EXPECT_EQ(decide(), "101..101 by tokens");
}

// Catches: count_reporter_with_newer_view
TEST_F(RecoveryQuorumTest, ReporterWithANewerViewCountsOnlyUnderThatView) {
  etcd_view_ = add_view(5, kAll & ~kDr2);
  add_reports(kDr1, 100);
  EXPECT_EQ(decide(), "100..100 by tokens");
  add_reports(kDr1, 100, &add_view(6, kAll));
  EXPECT_EQ(decide(), "MISSING_PROOF, FORCED_PROMOTION");
  add_reports(kDr2, 100);
  EXPECT_EQ(decide(), "100..100 by tokens");
}

// Catches: use_view_older_than_record
TEST_F(RecoveryQuorumTest, FreezeNeedsNoQuorumUntilEtcdHasClosedIt) {
  add_rebooted_reports(kMain2, 200, &add_view(6, kMain, 150));
  EXPECT_EQ(decide(), "150..200 by tokens");
  etcd_view_ = add_view(7, kAll, 150);
  EXPECT_EQ(decide(), "MISSING_PROOF, FORCED_PROMOTION");
}

TEST_F(RecoveryQuorumTest, ViewOfAnotherEpochOrOfOtherMembersIsIgnored) {
  View freeze = add_view(6, kMain);
  freeze.set_epoch(get_number(kEpoch) - 1);
  add_reports(kMain2, 100, &freeze);
  EXPECT_FALSE(decide_recovery(input_));
  freeze.set_epoch(get_number(kEpoch));
  freeze.mutable_nodes(1)->set_name("stranger");
  EXPECT_FALSE(decide_recovery(input_));
}

// Catches: trust_rebooted_report
TEST_F(RecoveryQuorumTest, RebootedNodeCountsOnlyOnceItIsAttested) {
  add_reports(kDr1, 100);
  add_rebooted_reports(kDr2, 100);
  ASSERT_EQ(decide(), "MISSING_PROOF, ATTESTATION");
  const RecoveryWait wait = decide_recovery(input_).error();
  EXPECT_THAT(wait.awaited_nodes(), ElementsAre("main1", "main2", "main3", "main4"));
  EXPECT_THAT(wait.rebooted_nodes(), ElementsAre("dr2"));

  set_field(kDr2, &QuorumReport::can_be_attested, false);
  EXPECT_EQ(decide(), "MISSING_PROOF, FORCED_PROMOTION");
  set_field(kDr2, &QuorumReport::is_attested, true);
  EXPECT_EQ(decide(), "100..100 by attestation");
}

// Catches: attest_other_directory
TEST_F(RecoveryQuorumTest, NodesThatKnowOfALossProveNothing) {
  add_rebooted_reports(kAll, 100);
  set_field(kAll, &QuorumReport::is_attested, true);
  set_field(kMain1 | kDr, &QuorumReport::directory_id, 98);
  ASSERT_EQ(decide(), "MISSING_PROOF, FORCED_PROMOTION");
  EXPECT_THAT(decide_recovery(input_).error().unlisted_nodes(), ElementsAre("main1", "dr1", "dr2"));
}

// Catches: attest_before_view
TEST_F(RecoveryQuorumTest, AttestedReportMustFollowTheDiscoveryOfItsView) {
  add_rebooted_reports(kDr, 100, &add_view(6, kAll));
  set_field(kDr, &QuorumReport::is_attested, true);
  set_field(kDr, &QuorumReport::request, RequestKnowledge{5, false});
  EXPECT_EQ(decide(), "PENDING_REPORT, NONE_NEEDED");
  EXPECT_EQ(force(kMain), "PENDING_REPORT, NONE_NEEDED");
  set_field(kDr, &QuorumReport::request, get_request_knowledge(input_));
  EXPECT_EQ(decide(), "100..100 by attestation");
}

// Catches: await_only_voters
TEST_F(RecoveryQuorumTest, RebootedNodesKeepTheLongestLogOnceEveryEligibleNodeHasReported) {
  etcd_view_ = add_view(5, kMain2 | kMain3 | kDr1, 0, kAll & ~kMain4);
  add_rebooted_reports(kMain1 | kMain2 | kMain3 | kDr1, 100);
  ASSERT_EQ(decide(), "MISSING_PROOF, ATTESTATION");
  EXPECT_THAT(decide_recovery(input_).error().awaited_nodes(), ElementsAre("dr2"));
  add_rebooted_reports(kDr2, 200);
  EXPECT_EQ(decide(), "200..200 by all reported");
}

// Catches: accept_report_before_primary
TEST_F(RecoveryQuorumTest, RebootedNodesMustReportAfterThePrimary) {
  add_rebooted_reports(kAll, 100);
  set_field(kMain1 | kDr2, &QuorumReport::request, RequestKnowledge{5, false});
  EXPECT_EQ(decide(), "PENDING_REPORT, NONE_NEEDED");
  set_field(kDr2, &QuorumReport::request, get_request_knowledge(input_));
  EXPECT_EQ(decide(), "100..100 by all reported");
}

// Catches: ignore_max_end_lsn
TEST_F(RecoveryQuorumTest, DamagedNodeCountsOnlyIfTheEndReachesItsBound) {
  add_reports(kDr, 100);
  set_field(kDr2, &QuorumReport::max_end_lsn, Lsn{200});
  ASSERT_EQ(decide(), "MISSING_PROOF, FORCED_PROMOTION");
  EXPECT_THAT(decide_recovery(input_).error().damaged_nodes(), ElementsAre("dr2"));
  add_rebooted_reports(kMain2, 200);
  EXPECT_EQ(decide(), "200..200 by tokens");
}

// Catches: force_before_repair, ignore_pending_repair
TEST_F(RecoveryQuorumTest, EndWithoutTokensWaitsForTheRepairs) {
  add_rebooted_reports(kAll, 150);
  set_field(kDr1, &QuorumReport::verified_lsn, Lsn{120});
  set_field(kDr1, &QuorumReport::max_end_lsn, Lsn{300});
  EXPECT_EQ(decide(), "PENDING_REPAIR, ATTESTATION");
  EXPECT_EQ(force(0), "PENDING_REPAIR, NONE_NEEDED");

  set_field(kDr1, &QuorumReport::verified_lsn, Lsn{150});
  set_field(kDr1, &QuorumReport::is_repair_pending, true);
  EXPECT_EQ(decide(), "PENDING_REPAIR, ATTESTATION");
  set_field(kDr1, &QuorumReport::is_repair_pending, false);
  EXPECT_EQ(decide(), "MISSING_PROOF, ATTESTATION");  // The read error may end.
  set_field(kDr1, &QuorumReport::max_end_lsn, Lsn{150});
  EXPECT_EQ(decide(), "150..150 by all reported");
}

// dr1 may have confirmed writes intact beyond its damage, so only an operator can end the wait.
// Catches: await_blocked_repair, force_past_damaged_node
TEST_F(RecoveryQuorumTest, ForcedEndGivesUpABlockedRepairOnlyOfAnAbandonedNode) {
  add_rebooted_reports(kAll, 150);
  set_field(kDr1, &QuorumReport::verified_lsn, Lsn{120});
  set_field(kDr1, &QuorumReport::max_end_lsn, Lsn{300});
  set_field(kDr1, &QuorumReport::is_repair_blocked, true);
  EXPECT_EQ(decide(), "MISSING_PROOF, ATTESTATION");
  EXPECT_EQ(force(0), "UNNAMED_DAMAGED_NODE, FORCED_PROMOTION");
  EXPECT_EQ(force(kDr1), "150..150 by forced");
}

// Catches: accept_hidden_log
TEST_F(RecoveryQuorumTest, LogWithoutABoundIsAwaitedUnlessTheOthersAreAttested) {
  add_rebooted_reports(kAll, 100);
  set_field(kDr1, &QuorumReport::max_end_lsn, Lsn::max());
  EXPECT_EQ(decide(), "MISSING_PROOF, ATTESTATION");
}

// Catches: use_reported_view_after_rebuild
TEST_F(RecoveryQuorumTest, FallbackViewIgnoresAFreezeAndTheGuard) {
  etcd_view_ = make_upgrade_view(rules_.get_members(), kEpoch, 0);
  add_rebooted_reports(kMain2 | kMain3 | kDr1, 100, &add_view(6, kMain));
  set_field(kMain2 | kMain3 | kDr1, &QuorumReport::directory_id, kUpgradeDirectoryId);
  EXPECT_EQ(decide(), "MISSING_PROOF, FORCED_PROMOTION");
  add_rebooted_reports(kDr2, 100);
  set_field(kDr2, &QuorumReport::directory_id, kUpgradeDirectoryId);
  EXPECT_EQ(decide(), "MISSING_PROOF, ATTESTATION");
}

// Catches: accept_report_before_all_after_rebuild
TEST_F(RecoveryQuorumTest, RebuiltRecordNeedsOneReportOfEverySurvivorFirst) {
  etcd_view_ = make_fallback_view(rules_.get_members(), kEpoch, 0, kMain1 | kMain2 | kMain3, identities_);
  add_reports(kDr, 100);
  EXPECT_EQ(decide(), "MISSING_PROOF, FORCED_PROMOTION");  // Also as a prediction.
  set_field(kDr, &QuorumReport::request, get_request_knowledge(input_));
  ASSERT_EQ(decide(), "MISSING_PROOF, FORCED_PROMOTION");
  add_reports(kMain4, 100);
  EXPECT_EQ(decide(), "PENDING_REPORT, NONE_NEEDED");
  set_field(kDr, &QuorumReport::request, get_request_knowledge(input_));
  EXPECT_EQ(decide(), "100..100 by tokens");
}

// Catches: trust_unproven_tokens
TEST_F(RecoveryQuorumTest, RebuiltRecordWithUnprovenNodesKeepsTheLongestLogOfAllSurvivors) {
  etcd_view_ = make_fallback_view(rules_.get_members(), kEpoch, 0, 0, identities_);
  etcd_view_.set_has_unproven_tokens(true);
  add_reports(kAll, 100);
  add_reports(kMain1, 200);
  EXPECT_EQ(decide(), "200..200 by all reported");
  set_field(kAll, &QuorumReport::request, get_request_knowledge(input_));
  input_.reports.front().reset();
  EXPECT_EQ(decide(), "MISSING_PROOF, FORCED_PROMOTION");
}

TEST_F(RecoveryQuorumTest, ForcedEndGivesUpOnlyTheAbandonedNodes) {
  add_reports(kDr1, 50);
  EXPECT_EQ(force(kMain), "UNNAMED_SILENT_NODE, FORCED_PROMOTION");
  EXPECT_EQ(force(kMain | kDr2), "50..50 by forced");
  add_reports(kDr2, 100);
  EXPECT_EQ(force(0), "100..100 by tokens");
}

}  // namespace
}  // namespace sitelog::consensus
