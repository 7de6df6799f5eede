// The views that the primary issues, and what it confirms while they are open.
#include "unit/consensus/replica/primary_fixture.h"

namespace sitelog::consensus {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

class PrimaryViewTest : public PrimaryFixture {
 protected:
  void SetUp() override {
    start_primary();
    run_load(1s);
  }
  void stop_control_plane() { has_active_monitor_ = is_etcd_answering_ = false; }
  void start_control_plane() { has_active_monitor_ = is_etcd_answering_ = true; }
  bool can_confirm_barrier() {
    const std::uint64_t sequence = get_primary().start_barrier(now_ += 1ms);
    run_load(200ms);
    return node_.completed_barrier >= sequence;
  }
};

// Catches: page_omits_confirmation
TEST_F(PrimaryViewTest, HealthyClusterKeepsItsViewAndRecordsCommitsInTheBootPage) {
  EXPECT_EQ(get_view().sequence(), kActivationViewSequence);
  EXPECT_EQ(get_commit_lsn(), node_.end.lsn);
  EXPECT_EQ(page_.get_content().position.lsn, node_.end.lsn);
  EXPECT_FALSE(get_standby("dr1").heartbeat.has_view());
}

TEST_F(PrimaryViewTest, OneSilentStandbyDelaysNoCommit) {
  for (const std::string name : {"main2", "dr1"}) {
    set_answering({name}, false);
    for (int tick = 0; tick < 35; ++tick) {
      run_load(kTickInterval);
      ASSERT_EQ(get_commit_lsn(), node_.end.lsn);
    }
    EXPECT_THAT(get_voters(), Not(Contains(name)));
  }
  set_answering({"main2", "dr1"}, true);
  run_load(100ms);
  EXPECT_EQ(get_successors().size(), 5);
}

TEST_F(PrimaryViewTest, BriefSilenceRemovesASuccessorButNoVoter) {
  set_answering({"dr1"}, false);
  run_load(500ms);
  EXPECT_THAT(get_successors(), Not(Contains("dr1")));
  EXPECT_THAT(get_voters(), Contains("dr1"));
}

TEST_F(PrimaryViewTest, WithoutAMonitorStandbysCloseViewsAndASilentOneStaysAVoter) {
  stop_control_plane();
  for (const std::string name : {"main3", "main4", "dr2"}) {
    set_answering({name}, false);
    run_load(500ms);
    EXPECT_EQ(count_open_views(), 1);
  }
  EXPECT_THAT(get_successors(), ElementsAre("main2", "dr1"));
  EXPECT_EQ(get_voters().size(), 5);
  EXPECT_TRUE(is_committing());
}

// Catches: commit_under_newest_view, close_on_one_save
TEST_F(PrimaryViewTest, TakeoverSetThatFailsAtOnceStopsWritesAndBarriersUntilEtcdHasTheNextView) {
  stop_control_plane();
  set_answering({"main3", "main4", "dr2"}, false);
  run_load(2s);
  EXPECT_THAT(get_successors(), ElementsAre("main2", "dr1"));
  EXPECT_FALSE(is_committing());
  EXPECT_FALSE(can_confirm_barrier());
  EXPECT_NE(get_primary().get_monitor_barrier(), 0);
  EXPECT_TRUE(get_primary().make_status().is_awaiting_etcd());
  EXPECT_THAT(last_refusal_, HasSubstr("commits wait until etcd holds view"));
  EXPECT_THAT(last_refusal_, HasSubstr("no monitor is active"));
  start_control_plane();
  EXPECT_TRUE(is_committing());
  EXPECT_TRUE(can_confirm_barrier());
  EXPECT_EQ(get_primary().get_write_refusal(), "");
}

TEST_F(PrimaryViewTest, SlowTakeoverSetStopsBeingSuccessorsButStaysVoters) {
  config_.replication.max_voter_lag_bytes = kGiB;
  for (const char* name : {"main3", "main4", "dr2"}) get_standby(name).delay = 600ms;
  EXPECT_FALSE(is_committing());
  run_load(2s);
  EXPECT_THAT(get_successors(), ElementsAre("main2", "dr1"));
  EXPECT_EQ(get_voters().size(), 5);
  EXPECT_EQ(get_commit_lsn(), node_.end.lsn);
  EXPECT_EQ(last_refusal_, "");
}

TEST_F(PrimaryViewTest, SuccessorReturnsOnlyAtHalfTheLagLimit) {
  for (const auto& [delay, is_successor] :
       {std::pair{240ms, true}, {400ms, false}, {240ms, false}, {100ms, true}}) {
    get_standby("dr2").delay = delay;
    run_load(2s);
    EXPECT_EQ(std::ranges::count(get_successors(), "dr2"), is_successor ? 1 : 0) << delay.count();
  }
  EXPECT_EQ(get_view().sequence(), 3);
}

TEST_F(PrimaryViewTest, DiskFaultRemovesAStandbyAtOnce) {
  get_standby("dr2").has_disk_fault = true;
  run_load(kTickInterval);
  EXPECT_THAT(get_voters(), ElementsAre("main2", "main3", "main4", "dr1"));
}

// Catches: count_ack_of_other_token
TEST_F(PrimaryViewTest, NewTokensCountInNoEarlierView) {
  stop_control_plane();
  for (const char* name : {"dr1", "dr2"}) reboot_standby(name);
  run_load(2s);
  EXPECT_TRUE(lists_token(get_view(), "dr1", get_standby("dr1").token));
  EXPECT_FALSE(is_committing());
  EXPECT_FALSE(can_confirm_barrier());
  start_control_plane();
  EXPECT_TRUE(is_committing());
}

TEST_F(PrimaryViewTest, StandbysThatRebootInTurnRejoinWithoutAMonitor) {
  stop_control_plane();
  for (const char* name : {"dr1", "dr2", "main2", "dr1"}) {
    reboot_standby(name);
    run_load(200ms);
    EXPECT_EQ(count_open_views(), 1);
    EXPECT_TRUE(is_committing());
  }
}

// Catches: close_freeze_by_nodes
TEST_F(PrimaryViewTest, OnlyEtcdEndsAFreeze) {
  set_answering({"dr1", "dr2"}, false);
  run_load(700ms);
  EXPECT_THAT(get_voters(), ElementsAre("main2", "main3", "main4"));
  EXPECT_EQ(Lsn{get_view().commit_lsn()}, get_commit_lsn());
  stop_control_plane();
  set_answering({"dr1", "dr2"}, true);
  run_load(2s);
  EXPECT_EQ(get_voters().size(), 5);
  EXPECT_FALSE(is_committing());
  EXPECT_FALSE(can_confirm_barrier());
  start_control_plane();
  EXPECT_TRUE(is_committing());
}

// Catches: freeze_without_etcd
TEST_F(PrimaryViewTest, SiteThatFailsTogetherWithEtcdCausesNoFreeze) {
  is_etcd_answering_ = false;  // The monitor still looks active.
  set_answering({"dr1", "dr2"}, false);
  run_load(3s);
  EXPECT_EQ(get_voters().size(), 5);
  set_answering({"dr1", "dr2"}, true);
  EXPECT_TRUE(is_committing());
}

TEST_F(PrimaryViewTest, FreezeOfUnderASecondRefusesNoWrite) {
  set_answering({"dr1", "dr2"}, false);
  run_load(800ms);
  set_answering({"dr1", "dr2"}, true);
  run_load(1s);
  EXPECT_TRUE(is_committing());
  EXPECT_EQ(last_refusal_, "");
}

// Catches: add_ineligible_voter
TEST_F(PrimaryViewTest, LostSiteVotesAgainOnlyOnceEtcdHoldsItAsEligible) {
  set_answering({"dr1", "dr2"}, false);
  run_load(config_.timeouts.site_loss_timeout + 100ms);
  EXPECT_THAT(get_eligible(), ElementsAre("main1", "main2", "main3", "main4"));
  stop_control_plane();
  set_answering({"dr1"}, true);
  run_load(1s);
  EXPECT_THAT(get_eligible(), Contains("dr1"));
  EXPECT_THAT(get_voters(), Not(Contains("dr1")));
  EXPECT_TRUE(get_primary().make_status().is_awaiting_etcd());
  start_control_plane();
  run_load(100ms);
  EXPECT_TRUE(is_committing());
}

TEST_F(PrimaryViewTest, AbsentMemberBecomesIneligibleAfterTenMinutes) {
  set_answering({"main4"}, false);
  run_load(599s);
  EXPECT_THAT(get_eligible(), Contains("main4"));
  run_load(2s);
  EXPECT_THAT(get_eligible(), Not(Contains("main4")));
}

TEST_F(PrimaryViewTest, IssuesNoViewWhileEightAreOpen) {
  stop_control_plane();
  for (auto& [name, standby] : node_.standbys) standby.saves_views = false;
  for (int count = 0; count < 12; ++count) {
    reboot_standby("main4");
    run_load(100ms);
  }
  EXPECT_EQ(count_open_views(), 8);
  EXPECT_TRUE(is_committing());
  for (auto& [name, standby] : node_.standbys) standby.saves_views = true;
  run_load(200ms);
  EXPECT_EQ(count_open_views(), 1);
  EXPECT_TRUE(lists_token(get_view(), "main4", get_standby("main4").token));
}

TEST_F(PrimaryViewTest, PauseOfThePrimaryIsNoSilenceOfItsStandbys) {
  now_ += 450ms;
  get_primary().supervise_epoch({"", true, now_}, now_);
  run_load(1s);
  EXPECT_EQ(get_view().sequence(), kActivationViewSequence);
}

TEST_F(PrimaryViewTest, IgnoresAcksOfAnotherClaimOfTheEpoch) {
  const Lsn commit_lsn = get_commit_lsn();
  node_.end.lsn = commit_lsn + 100;
  for (const auto& [name, standby] : node_.standbys) {
    replication::Ack ack = make_ack(standby);
    ack.set_claim_id(kClaimId + 1);
    get_primary().handle_ack(name, ack, now_);
  }
  EXPECT_EQ(get_commit_lsn(), commit_lsn);
}

TEST_F(PrimaryViewTest, FinalFreezeReachesTheStandbysAndEndsCommits) {
  const View freeze = get_primary().issue_final_freeze();
  EXPECT_THAT(get_voters(), IsEmpty());
  EXPECT_EQ(Lsn{freeze.commit_lsn()}, get_commit_lsn());
  EXPECT_EQ(get_standby("dr2").heartbeat.view().sequence(), freeze.sequence());
  node_.end.lsn = node_.end.lsn + 100;
  for (const auto& [name, standby] : node_.standbys)
    EXPECT_FALSE(get_primary().handle_ack(name, make_ack(standby), now_));
}

}  // namespace
}  // namespace sitelog::consensus
