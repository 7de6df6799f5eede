#include "node/repair/reset_guard.h"

#include <gmock/gmock.h>

#include <set>
#include <thread>

#include "node/repair/store_attestor.h"

namespace sitelog::node {
namespace {

using consensus::StoreReport;
using testing::ElementsAre;
using testing::HasSubstr;
using namespace std::chrono_literals;

constexpr std::uint64_t kQueryId = 7;
constexpr std::uint64_t kEpoch = 3;
constexpr std::uint64_t kCommitLsn = 1000;
constexpr const char* kMissingSiteCopy = "no intact member outside site main holds the confirmed log";

consensus::ClusterRecord make_record() {
  consensus::ClusterRecord record;
  record.set_epoch(kEpoch);
  record.set_primary("main1");
  record.mutable_configuration()->set_rule("ANY 2 OF standbys AND ANY 1 OF remote");
  for (const std::string name : {"main1", "main2", "main3", "main4", "dr1", "dr2"}) {
    consensus::Member& member = *record.mutable_configuration()->add_members();
    member.set_name(name);
    member.set_site(name.substr(0, name.size() - 1));
    member.set_ack_level("flushed");
    member.set_peer_address(name + ":7000");
    member.set_client_address(name + ":6379");
  }
  return record;
}

StoreReport make_report(StoreReport::Condition condition = StoreReport::INTACT) {
  StoreReport report;
  report.set_query_id(kQueryId);
  report.set_condition(condition);
  report.set_epoch(kEpoch);
  report.set_flushed_lsn(kCommitLsn);
  report.set_verified_lsn(kCommitLsn);
  report.set_is_verified(condition == StoreReport::INTACT);
  return report;
}

class DamagedNode {
 public:
  explicit DamagedNode(std::string name, bool is_running = true, Position data_end_position = {},
                       std::optional<Epoch> last_epoch = {}, StoreReport::LogLoss log_loss = {},
                       std::optional<Position> max_data_end_position = {},
                       std::optional<Position> retained_position = {})
      : guard_({std::move(name),
                kQueryId,
                {Epoch{kEpoch}, Lsn{kCommitLsn}},
                is_running,
                data_end_position,
                last_epoch,
                log_loss,
                max_data_end_position,
                retained_position},
               [this](const std::string& peer, const consensus::PeerMessage& message) {
                 if (message.store_query().should_verify()) verifier_names_.insert(peer);
                 last_query_id_ = message.store_query().query_id();
               }) {}

  // Returns the blocker after each of `peers` has sent `report`, and `delay` has passed.
  std::string receive_reports(std::initializer_list<const char*> peers,
                              const StoreReport& report = make_report(), Duration delay = 100ms) {
    for (const char* peer : peers) guard_.handle_report(peer, report, now_);
    now_ += delay;
    guard_.handle_tick(record_, membership_, now_);
    EXPECT_EQ(guard_.is_reset_approved(), guard_.get_blocker().empty());
    return guard_.get_blocker();
  }

  ResetGuard& get_guard() { return guard_; }
  std::uint64_t get_last_query_id() const { return last_query_id_; }
  TimePoint get_current_time() const { return now_; }
  const std::set<std::string>& get_verifier_names() const { return verifier_names_; }

 private:
  const consensus::ClusterRecord record_ = make_record();
  const consensus::Membership membership_ = consensus::Membership::load(record_);
  std::set<std::string> verifier_names_;
  std::uint64_t last_query_id_ = 0;
  ResetGuard guard_;
  TimePoint now_;
};

TEST(ResetGuardTest, LongerLogIsKeptWhileTheQuorumDependsOnOneRestartedMember) {
  DamagedNode node("main1", /*is_running=*/false, {Epoch{kEpoch}, Lsn{2 * kCommitLsn}});
  StoreReport report = make_report();
  report.set_is_log_unverified(true);
  EXPECT_THAT(node.receive_reports({"main2", "main3", "main4", "dr1"}, report), HasSubstr("dr1 restarted"));
  EXPECT_EQ(node.receive_reports({"dr2"}, report), "");
}

TEST(ResetGuardTest, WaitsUntilOneIntactStandbyHasVerifiedItsStore) {
  DamagedNode node("dr1");
  StoreReport report = make_report();
  report.set_is_verified(false);
  EXPECT_EQ(node.receive_reports({"main1", "main2", "main3", "main4", "dr2"}, report),
            "main2 is verifying its store");
  EXPECT_THAT(node.get_verifier_names(), ElementsAre("main2"));
  EXPECT_EQ(node.receive_reports({"main2"}, make_report(StoreReport::CORRUPT)),
            "main3 is verifying its store");
  EXPECT_EQ(node.receive_reports({"main3"}), "");
}

TEST(ResetGuardTest, RepeatsAVerificationThatExpiredDuringTheWait) {
  const std::initializer_list<const char*> peers{"main1", "main2", "main3", "main4", "dr2"};
  DamagedNode node("dr1", /*is_running=*/false);
  for (int i = 0; i < 5; ++i)
    EXPECT_EQ(node.receive_reports({"main1", "main2", "main3"}, make_report(), 1s), kMissingSiteCopy);
  EXPECT_EQ(node.get_last_query_id(), kQueryId);

  StoreReport report = make_report();
  report.set_is_verified(false);
  EXPECT_EQ(node.receive_reports({"dr2"}, report), "main2 is verifying its store");
  EXPECT_EQ(node.receive_reports(peers), "main2 is verifying its store");  // Replies to the old query.
  report.set_query_id(node.get_last_query_id());
  for (int i = 0; i < 5; ++i)
    EXPECT_EQ(node.receive_reports(peers, report, 1s), "main2 is verifying its store");
  report.set_is_verified(true);
  EXPECT_EQ(node.receive_reports({"main2"}, report), "");
}

TEST(ResetGuardTest, IgnoresReportsThatProveNothing) {
  std::vector<StoreReport> reports{make_report(),
                                   make_report(),
                                   make_report(),
                                   make_report(StoreReport::UNKNOWN),
                                   make_report(StoreReport::CORRUPT),
                                   make_report(StoreReport::CATCHING_UP)};
  reports[0].set_query_id(kQueryId + 1);
  reports[1].set_epoch(kEpoch - 1);
  reports[2].set_flushed_lsn(kCommitLsn - 1);
  for (const StoreReport& report : reports)
    EXPECT_THAT(DamagedNode("dr1").receive_reports({"main1"}, report), HasSubstr("no reachable member"))
        << report.DebugString();
  EXPECT_THAT(DamagedNode("dr1").receive_reports({"main1"}, make_report(), 3s),
              HasSubstr("no reachable member"));
  EXPECT_EQ(DamagedNode("dr1").receive_reports({"main1", "main2", "dr2"}), "");
}

TEST(ResetGuardTest, NeedsAnIntactMemberInEveryCommitSetOrInALaterEpoch) {
  DamagedNode node("main1");
  EXPECT_THAT(node.receive_reports({"main2", "main3", "dr1"}), HasSubstr("a confirmed write may be missing"));
  EXPECT_EQ(node.receive_reports({"dr2"}), "");

  StoreReport report = make_report();
  report.set_epoch(kEpoch + 1);
  EXPECT_EQ(DamagedNode("main1").receive_reports({"main2"}, report), "");
}

TEST(ResetGuardTest, NodesThatTheRuleNeedsResetOneAtATime) {
  const auto find_blocker = [](DamagedNode node, const char* peer, StoreReport::Condition condition) {
    node.receive_reports({peer}, make_report(condition));
    return node.receive_reports({"main1", "main2", "main3"});
  };
  EXPECT_EQ(find_blocker(DamagedNode("dr1"), "dr2", StoreReport::CORRUPT), "");
  EXPECT_THAT(find_blocker(DamagedNode("dr2"), "dr1", StoreReport::CORRUPT),
              HasSubstr("until dr1 has caught up"));
  EXPECT_THAT(find_blocker(DamagedNode("dr1"), "dr2", StoreReport::CATCHING_UP),
              HasSubstr("until dr2 has caught up"));
  EXPECT_EQ(find_blocker(DamagedNode("dr1", /*is_running=*/false), "dr2", StoreReport::CATCHING_UP),
            kMissingSiteCopy);
}

TEST(ResetGuardTest, NodeThatTheRuleNeedsWaitsForASilentMember) {
  DamagedNode node("main2");
  EXPECT_THAT(node.receive_reports({"main1", "dr1"}), HasSubstr("until main3, main4, dr2 has caught up"));
  EXPECT_EQ(node.receive_reports({"main3"}), "");
}

TEST(ResetGuardTest, KeepsTheOnlyCopyOutsideASite) {
  for (const bool is_running : {true, false}) {
    DamagedNode node("dr1", is_running);
    EXPECT_NE(node.receive_reports({"main1", "main2", "main3", "main4"}), "");
    StoreReport report = make_report();
    report.set_flushed_lsn(kCommitLsn - 1);
    EXPECT_EQ(node.receive_reports({"dr2"}, report), kMissingSiteCopy);
    EXPECT_EQ(node.receive_reports({"dr2"}), "");
  }
}

TEST(ResetGuardTest, OtherSiteMustHoldWhatWasAcknowledgedDuringTheWait) {
  DamagedNode node("dr1");
  node.get_guard().set_local_state({Epoch{kEpoch}, Lsn{2 * kCommitLsn}}, /*is_primary=*/false);
  StoreReport report = make_report();
  report.set_flushed_lsn(2 * kCommitLsn);
  report.set_verified_lsn(2 * kCommitLsn);
  node.receive_reports({"main1", "main2"}, report);
  EXPECT_EQ(node.receive_reports({"dr2"}), kMissingSiteCopy);
  EXPECT_EQ(node.receive_reports({"dr2"}, report), "");
}

StoreReport make_report_at(std::uint64_t flushed_lsn, std::uint64_t verified_lsn) {
  StoreReport report = make_report();
  report.set_flushed_lsn(flushed_lsn);
  report.set_verified_lsn(verified_lsn);
  return report;
}

TEST(ResetGuardTest, LaggingMemberIsNoVerifier) {
  DamagedNode node("main4", /*is_running=*/false);
  StoreReport report = make_report_at(2 * kCommitLsn, 0);
  report.set_is_verified(false);
  node.receive_reports({"main2"});
  EXPECT_EQ(node.receive_reports({"main1", "dr1"}, report), "dr1 is verifying its store");
  EXPECT_EQ(node.receive_reports({"dr1"}, make_report_at(3 * kCommitLsn, 2 * kCommitLsn - 1)),
            "dr1 is verifying its store");
  EXPECT_EQ(node.receive_reports({"dr1"}, make_report_at(3 * kCommitLsn, 2 * kCommitLsn)), "");
}

TEST(ResetGuardTest, UnopenedNodeKeepsLogThatThePrimaryCanStillConfirm) {
  const std::initializer_list<const char*> standbys{"main2", "main3", "main4", "dr2"};
  const StoreReport complete_report = make_report_at(kCommitLsn + 1, kCommitLsn + 1);
  StoreReport damaged_primary_report = complete_report;
  damaged_primary_report.set_condition(StoreReport::UNKNOWN);
  for (const bool is_primary_silent : {true, false}) {
    DamagedNode node("dr1", /*is_running=*/false, {Epoch{kEpoch}, Lsn{kCommitLsn + 1}});
    if (!is_primary_silent) node.receive_reports({"main1"}, damaged_primary_report);
    EXPECT_NE(node.receive_reports(standbys), "");
    EXPECT_EQ(node.receive_reports({"main2", "main3", "main4"}, complete_report), kMissingSiteCopy);
    EXPECT_EQ(node.receive_reports({"dr2"}, complete_report), "");
  }
}

TEST(ResetGuardTest, UnknownLogEndNeedsAReportOfThePrimaryOrALaterEpoch) {
  const std::initializer_list<const char*> standbys{"main2", "main3", "main4", "dr2"};
  for (const bool has_later_epoch : {true, false}) {
    DamagedNode node("dr1", /*is_running=*/false, {}, {}, {}, ResetGuard::kMaxPosition);
    EXPECT_NE(node.receive_reports(standbys), "");
    StoreReport report = make_report(has_later_epoch ? StoreReport::INTACT : StoreReport::UNKNOWN);
    if (has_later_epoch) report.set_epoch(kEpoch + 1);
    EXPECT_EQ(
        has_later_epoch ? node.receive_reports(standbys, report) : node.receive_reports({"main1"}, report),
        "");
  }
}

TEST(ResetGuardTest, NodeWithAReadErrorResetsOnlyForAnUnopenedNodeWithTheRequiredLog) {
  const auto is_approved = [](const char* name, std::uint64_t lsn, bool is_exact, const char* peer,
                              std::uint64_t peer_lsn) {
    DamagedNode node(name, /*is_running=*/false, {Epoch{kEpoch}, Lsn{lsn}}, {}, {},
                     is_exact ? std::nullopt : std::optional(ResetGuard::kMaxPosition));
    StoreReport report = make_report(StoreReport::CORRUPT);
    report.clear_epoch();
    report.set_data_end_epoch(kEpoch);
    report.set_data_end_lsn(peer_lsn);
    node.receive_reports({peer}, report);
    return node.receive_reports({"main1", "main2", "main3", "main4"}).empty();
  };
  for (const auto& [name, peer] : {std::pair("dr1", "dr2"), std::pair("dr2", "dr1")}) {
    EXPECT_FALSE(is_approved(name, 0, /*is_exact=*/false, peer, kCommitLsn - 1));
    for (const std::uint64_t min_lsn : {std::uint64_t{0}, kCommitLsn}) {
      EXPECT_NE(is_approved(name, min_lsn, /*is_exact=*/false, peer, kCommitLsn),
                is_approved(peer, kCommitLsn, /*is_exact=*/true, name, min_lsn));
    }
  }
}

TEST(ResetGuardTest, NodeWithAReadErrorResetsForAnUnopenedNodeThatReachesItsUpperBound) {
  const auto get_blocker = [](std::uint64_t peer_lsn) {
    DamagedNode node("dr1", /*is_running=*/false, {Epoch{kEpoch}, Lsn{100}}, {}, {},
                     Position{Epoch{kEpoch}, Lsn{500}});
    StoreReport report = make_report(StoreReport::CORRUPT);
    report.clear_epoch();
    report.clear_flushed_lsn();
    report.set_data_end_epoch(kEpoch);
    report.set_data_end_lsn(peer_lsn);
    node.receive_reports({"dr2"}, report);
    return node.receive_reports({"main1", "main2", "main3", "main4"});
  };
  EXPECT_EQ(get_blocker(499), kMissingSiteCopy);
  EXPECT_EQ(get_blocker(500), "");
}

TEST(ResetGuardTest, CutNeedsNoOtherRemoteCopyOnlyIfItKeepsAllTheConfirmedLogOfTheNode) {
  const auto get_blocker = [](std::uint64_t lsn, Position max_position, bool is_cut) {
    const Position position{Epoch{kEpoch}, Lsn{lsn}};
    DamagedNode node("dr1", /*is_running=*/false, position, {}, {}, max_position,
                     is_cut ? std::optional(position) : std::nullopt);
    return node.receive_reports({"main1", "main2", "main3", "main4"});
  };
  const Position max_position{Epoch{kEpoch}, Lsn{500}};
  EXPECT_EQ(get_blocker(kCommitLsn, ResetGuard::kMaxPosition, /*is_cut=*/true), "");
  EXPECT_EQ(get_blocker(kCommitLsn, ResetGuard::kMaxPosition, /*is_cut=*/false), kMissingSiteCopy);
  EXPECT_EQ(get_blocker(kCommitLsn - 1, ResetGuard::kMaxPosition, /*is_cut=*/true), kMissingSiteCopy);
  EXPECT_EQ(get_blocker(500, max_position, /*is_cut=*/true), "");
  EXPECT_EQ(get_blocker(499, max_position, /*is_cut=*/true), kMissingSiteCopy);
}

TEST(ResetGuardTest, NodeWithoutFramesMayHaveAcknowledgedAllTheLogOfThePrimary) {
  DamagedNode node("dr1", /*is_running=*/false, {Epoch{kEpoch}, Lsn{500}}, {}, StoreReport::TOTAL_LOSS);
  EXPECT_NE(node.receive_reports({"main2", "main3", "main4", "dr2"}), "");
  const StoreReport report = make_report_at(kCommitLsn + 1, kCommitLsn + 1);
  EXPECT_EQ(node.receive_reports({"main1"}, report), kMissingSiteCopy);
  EXPECT_EQ(node.receive_reports({"dr2"}, report), "");
}

TEST(ResetGuardTest, CutOfTheOnlyRemoteCopyIsApprovedOnceTheNodeHasFetchedTheRequiredLog) {
  const Position position{Epoch{kEpoch}, Lsn{500}};
  DamagedNode node("dr1", /*is_running=*/false, position, {}, {}, ResetGuard::kMaxPosition, position);
  ResetGuard& guard = node.get_guard();
  guard.set_retained_position({Epoch{kEpoch}, Lsn{kCommitLsn - 1}});
  EXPECT_EQ(node.receive_reports({"main1", "main2"}), kMissingSiteCopy);
  EXPECT_THAT(guard.get_log_sources(), ElementsAre("main1", "main2"));
  guard.set_retained_position({Epoch{kEpoch}, Lsn{kCommitLsn}});
  EXPECT_EQ(node.receive_reports({}), "");
  EXPECT_THAT(guard.get_log_sources(), ElementsAre());
}

TEST(ResetGuardTest, RunningNodePausesUntilItsWholeLogIsVerifiedAndInTheOtherSite) {
  DamagedNode node("dr1");
  ResetGuard& guard = node.get_guard();
  guard.set_local_state({Epoch{kEpoch}, Lsn{kCommitLsn}}, /*is_primary=*/false);
  node.receive_reports({"main1", "main2"});
  EXPECT_FALSE(guard.should_pause_log());
  guard.set_local_state({Epoch{kEpoch}, Lsn{kCommitLsn + 1}}, /*is_primary=*/false);
  EXPECT_EQ(node.receive_reports({"dr2"}), "main2 is verifying its store");
  EXPECT_TRUE(guard.should_pause_log());
  const StoreReport report = make_report_at(kCommitLsn + 1, kCommitLsn + 1);
  EXPECT_EQ(node.receive_reports({"main1", "main2"}, report), kMissingSiteCopy);
  EXPECT_TRUE(guard.should_pause_log());
  EXPECT_EQ(node.receive_reports({"dr2"}, report), "");
}

TEST(ResetGuardTest, PauseEndsIfTheOtherSiteDoesNotCatchUp) {
  DamagedNode node("dr1");
  ResetGuard& guard = node.get_guard();
  const StoreReport report = make_report_at(kCommitLsn + 1, kCommitLsn + 1);
  guard.set_local_state({Epoch{kEpoch}, Lsn{kCommitLsn}}, /*is_primary=*/false);
  node.receive_reports({"main1", "main2"}, report);
  guard.set_local_state({Epoch{kEpoch}, Lsn{kCommitLsn + 1}}, /*is_primary=*/false);
  for (int tick_count = 0; tick_count < 12; ++tick_count) {
    EXPECT_EQ(node.receive_reports({"dr2"}), kMissingSiteCopy);
    EXPECT_EQ(guard.should_pause_log(), tick_count < 10);
  }
}

TEST(ResetGuardTest, ExactlyOneOfTwoDamagedRemoteNodesResets) {
  const auto is_approved = [](const char* name, bool is_running, const char* peer, bool is_peer_running) {
    DamagedNode node(name, is_running);
    StoreReport report = make_report(StoreReport::CORRUPT);
    if (!is_peer_running) report.clear_epoch();
    node.receive_reports({peer}, report);
    return node.receive_reports({"main1", "main2", "main3", "main4"}).empty();
  };
  for (const bool is_dr1_running : {true, false}) {
    for (const bool is_dr2_running : {true, false}) {
      const bool should_dr2_reset = is_dr1_running && !is_dr2_running;
      EXPECT_EQ(is_approved("dr1", is_dr1_running, "dr2", is_dr2_running), !should_dr2_reset);
      EXPECT_EQ(is_approved("dr2", is_dr2_running, "dr1", is_dr1_running), should_dr2_reset);
    }
  }
}

TEST(ResetGuardTest, UnopenedRemoteNodeWithTheHigherPositionIsKept) {
  const auto find_blocker = [](const char* name, Position position, const char* peer,
                               Position peer_position) {
    DamagedNode node(name, /*is_running=*/false, position);
    StoreReport report = make_report(StoreReport::CORRUPT);
    report.clear_epoch();
    report.set_data_end_epoch(get_number(peer_position.epoch));
    report.set_data_end_lsn(peer_position.lsn.get_offset());
    node.receive_reports({peer}, report);
    return node.receive_reports({"main1", "main2", "main3", "main4"});
  };
  const Position current_position{Epoch{kEpoch}, Lsn{kCommitLsn}};
  // The second has a void tail.
  for (const Position stale_position :
       {Position{Epoch{kEpoch}, Lsn{kCommitLsn - 1}}, Position{Epoch{kEpoch - 1}, Lsn{kCommitLsn + 1}}}) {
    for (const auto& [holder_name, stale_name] : {std::pair("dr1", "dr2"), std::pair("dr2", "dr1")}) {
      EXPECT_EQ(find_blocker(holder_name, current_position, stale_name, stale_position), kMissingSiteCopy);
      EXPECT_EQ(find_blocker(stale_name, stale_position, holder_name, current_position), "");
    }
  }
}

TEST(ResetGuardTest, UnopenedRemoteNodeDoesNotResetForOneThatLostMoreLog) {
  using Extent = std::pair<std::uint64_t, StoreReport::LogLoss>;  // The first is the end LSN.
  const auto is_approved = [](const char* name, Extent extent, const char* peer, Extent peer_extent) {
    DamagedNode node(name, /*is_running=*/false, {Epoch{kEpoch}, Lsn{extent.first}}, {}, extent.second);
    StoreReport report = make_report(StoreReport::CORRUPT);
    report.clear_epoch();
    report.set_data_end_epoch(kEpoch);
    report.set_data_end_lsn(peer_extent.first);
    report.set_log_loss(peer_extent.second);
    node.receive_reports({peer}, report);
    return node.receive_reports({"main1", "main2", "main3", "main4"}).empty();
  };
  for (const auto& [minor_loss, major_loss] :
       {std::pair(StoreReport::NO_KNOWN_LOSS, StoreReport::PARTIAL_LOSS),
        std::pair(StoreReport::PARTIAL_LOSS, StoreReport::TOTAL_LOSS)}) {
    for (const auto& [holder_name, other_name] : {std::pair("dr1", "dr2"), std::pair("dr2", "dr1")}) {
      for (const std::uint64_t other_lsn : {kCommitLsn - 1, kCommitLsn, kCommitLsn + 1}) {
        const Extent holder{kCommitLsn, minor_loss};
        const Extent other{other_lsn, major_loss};
        EXPECT_FALSE(is_approved(holder_name, holder, other_name, other));
        EXPECT_EQ(is_approved(other_name, other, holder_name, holder), other_lsn <= kCommitLsn);
      }
    }
    const Extent extent{kCommitLsn, major_loss};
    EXPECT_NE(is_approved("dr1", extent, "dr2", extent), is_approved("dr2", extent, "dr1", extent));
  }
}

TEST(ResetGuardTest, UnopenedNodeNeedsARecoveryQuorumOnlyOfItsOwnLastEpoch) {
  const auto find_blocker = [](std::uint64_t last_epoch) {
    return DamagedNode("main4", /*is_running=*/false, {}, Epoch{last_epoch}).receive_reports({"main2"});
  };
  EXPECT_EQ(find_blocker(kEpoch - 1), "");
  EXPECT_THAT(find_blocker(kEpoch), HasSubstr("a confirmed write may be missing"));
  EXPECT_THAT(find_blocker(kEpoch + 1), HasSubstr("no reachable member"));
}

TEST(ResetGuardTest, PrimaryKeepsItsRoleUnlessAMonitorCanReplaceIt) {
  const std::initializer_list<const char*> standbys{"main2", "main3", "main4", "dr1", "dr2"};
  DamagedNode node("main1");
  ResetGuard& guard = node.get_guard();
  guard.set_local_state({Epoch{kEpoch}, Lsn{kCommitLsn}}, /*is_primary=*/true);
  consensus::MonitorStatus status;
  status.set_is_active(true);
  for (const char* name : standbys) status.add_reachable_nodes(name);
  for (const bool is_etcd_reachable : {false, true}) {
    status.set_is_etcd_reachable(is_etcd_reachable);
    guard.handle_monitor_status(status, node.get_current_time());
    EXPECT_EQ(node.receive_reports(standbys).empty(), is_etcd_reachable);
    EXPECT_EQ(guard.can_fail_over(), is_etcd_reachable);
  }
  node.receive_reports({}, make_report(), 3s);
  EXPECT_THAT(node.receive_reports(standbys), HasSubstr("no active monitor"));
  guard.handle_monitor_status(status, node.get_current_time());
  node.receive_reports({"dr1", "dr2"}, make_report(StoreReport::UNKNOWN));
  EXPECT_FALSE(guard.can_fail_over());
}

class StoreAttestorTest : public testing::Test {
 protected:
  StoreAttestorTest() {
    status_.set_is_registered(true);
    status_.set_epoch(kEpoch);
    status_.set_flushed_lsn(kCommitLsn);
    query_.set_query_id(kQueryId);
    query_.set_should_verify(true);
  }

  StoreReport send_query(Lsn epoch_start_lsn = {}) {
    return attestor_.make_report("dr1", query_, status_, epoch_start_lsn, now_);
  }

  StoreReport wait_for_verification() {
    while (true) {
      StoreReport report = send_query();
      if (report.is_verified() || report.condition() != StoreReport::INTACT) return report;
      std::this_thread::yield();
    }
  }

  consensus::NodeStatus status_;
  consensus::StoreQuery query_;
  std::atomic<bool> is_readable_ = true;
  std::atomic<bool> is_disk_hung_ = false;
  StoreAttestor::Scope last_scope_;  // Read it only after the verification has been reported.
  TimePoint now_;
  StoreAttestor attestor_{[this](const StoreAttestor::Scope& scope, const std::stop_token& stop_token,
                                 const std::function<void()>&) -> Result<> {
    last_scope_ = scope;
    while (is_disk_hung_ && !stop_token.stop_requested()) std::this_thread::yield();
    if (is_readable_) return {};
    return make_error("a file is unreadable");
  }};
};

TEST_F(StoreAttestorTest, VerifiesTheFilesAgainForEachQuery) {
  EXPECT_FALSE(send_query().is_verified());
  EXPECT_TRUE(wait_for_verification().is_verified());
  is_readable_ = false;
  query_.set_query_id(kQueryId + 1);
  EXPECT_EQ(wait_for_verification().condition(), StoreReport::UNKNOWN);
}

TEST_F(StoreAttestorTest, VerifiesNewLogAndTheLogOfANewEpoch) {
  EXPECT_EQ(wait_for_verification().verified_lsn(), kCommitLsn);
  EXPECT_TRUE(last_scope_.includes_store);
  status_.set_flushed_lsn(2 * kCommitLsn);
  EXPECT_EQ(send_query().verified_lsn(), kCommitLsn);
  while (send_query().verified_lsn() != 2 * kCommitLsn) std::this_thread::yield();
  EXPECT_FALSE(last_scope_.includes_store);
  EXPECT_EQ(last_scope_.from_lsn, Lsn{kCommitLsn});

  status_.set_epoch(kEpoch + 1);
  EXPECT_FALSE(send_query().is_verified());
  EXPECT_EQ(wait_for_verification().verified_lsn(), 2 * kCommitLsn);
  EXPECT_EQ(last_scope_.from_lsn, Lsn{});
}

TEST_F(StoreAttestorTest, VerificationExpiresWhileThePeerIsSilent) {
  EXPECT_TRUE(wait_for_verification().is_verified());
  is_readable_ = false;
  for (int i = 0; i < 10; ++i) {
    now_ += 1s;
    EXPECT_TRUE(send_query().is_verified());
  }
  now_ += 6s;
  EXPECT_FALSE(wait_for_verification().is_verified());
}

TEST_F(StoreAttestorTest, NodeIsNotIntactWhileItsVerificationMakesNoProgress) {
  is_disk_hung_ = true;
  send_query();
  EXPECT_EQ(send_query().condition(), StoreReport::INTACT);
  now_ += 11s;
  EXPECT_EQ(send_query().condition(), StoreReport::UNKNOWN);
  is_disk_hung_ = false;
  while (!send_query().is_verified()) std::this_thread::yield();
}

TEST_F(StoreAttestorTest, NodeThatMayLackDataIsNotIntact) {
  EXPECT_EQ(send_query(Lsn{kCommitLsn + 1}).condition(), StoreReport::UNKNOWN);
  const consensus::NodeStatus intact_status = status_;
  for (const auto& change_status : std::initializer_list<std::function<void()>>{
           [&] { status_.set_is_registered(false); }, [&] { status_.set_is_suspect_in_epoch(true); },
           [&] { status_.set_disk_fault("its disk is stalled"); },
           [&] { status_.set_has_lost_all_data(true); },
           [&] { status_.mutable_log_health()->set_damaged_segment_count(1); },
           [&] { status_.mutable_log_health()->set_store_corruption("a checksum mismatch"); }}) {
    status_ = intact_status;
    change_status();
    EXPECT_NE(send_query().condition(), StoreReport::INTACT) << status_.DebugString();
  }
}

}  // namespace
}  // namespace sitelog::node
