#include "unit/consensus/replica/replica_fixture.h"

namespace sitelog::consensus {
namespace {

// The standby dr1 starts with 1,000 bytes of log, none of which it has replayed.
class ServingStateTest : public ReplicaFixture {
 protected:
  ServingStateTest() : ReplicaFixture("ANY 1 OF remote AT replayed") {
    node_.end = {Epoch{1}, Lsn{1000}};
    node_.max_replayed_lsn = Lsn{};
  }

  void send_commit_lsn(std::uint64_t commit_lsn) {
    Heartbeat heartbeat = make_heartbeat(commit_lsn);
    heartbeat.set_commit_lsn(commit_lsn);
    send_heartbeat(heartbeat);
  }

  const ServingState& run_for(Duration duration) {
    advance_time(duration);
    return node_.serving_state;
  }
};

TEST_F(ServingStateTest, UnregisteredNodeServesNoReadAndNamesNoPrimary) {
  for (const bool has_monitor : {true, false}) {
    start_process();
    EXPECT_FALSE(run_for(1s).is_readable);
    EXPECT_EQ(node_.serving_state.primary_client_address, "");
    has_monitor ? send_record() : send_commit_lsn(1000);
    EXPECT_TRUE(run_for(kTickInterval).is_readable);
    EXPECT_EQ(node_.serving_state.primary_client_address, "main1");
  }
}

// Catches: read_before_inherited_log
TEST_F(ServingStateTest, InheritsTheLogAtItsStartUntilAnEpochVoidsIt) {
  start_replica();
  EXPECT_TRUE(node_.serving_state.is_readable);
  EXPECT_EQ(node_.serving_state.inherited_lsn, Lsn{1000});
  node_.end.lsn = Lsn{2000};
  EXPECT_EQ(run_for(1s).inherited_lsn, Lsn{1000});

  activate_epoch(600);
  send_record();
  node_.end = {Epoch{2}, Lsn{2000}};
  EXPECT_EQ(run_for(1s).inherited_lsn, Lsn{600});
}

TEST_F(ServingStateTest, InheritsAcknowledgedLogThatIsDamaged) {
  start_replica();
  node_.end.lsn = Lsn{400};
  node_.faulty_end_lsn = Lsn{500};
  start_replica();
  EXPECT_EQ(node_.serving_state.inherited_lsn, Lsn{1000});
}

// Catches: read_before_listing
TEST_F(ServingStateTest, NewTokenServesReadsOnceItHasTheLogOfAViewThatListsIt) {
  start_replica();
  page_.erase();
  start_replica();
  send_commit_lsn(1000);
  EXPECT_FALSE(run_for(1s).is_readable);
  send_view(make_test_view(2, 5000, get_status().token()));
  EXPECT_FALSE(run_for(1s).is_readable);
  node_.end.lsn = Lsn{5000};
  EXPECT_TRUE(run_for(kTickInterval).is_readable);
  EXPECT_EQ(node_.serving_state.inherited_lsn, Lsn{5000});
}

TEST_F(ServingStateTest, FallbackViewMakesNoTokenReadable) {
  *record_.mutable_view() = make_test_view(kFallbackViewSequence, 0, kFirstIncarnation);
  *node_.saved_state.mutable_record() = record_;
  claim_epoch();
  start_replica();
  EXPECT_FALSE(run_for(1s).is_readable);
}

TEST_F(ServingStateTest, IsStalledWhileItsReplayOrItsLogStopsShortOfACommit) {
  start_replica();
  EXPECT_FALSE(run_for(2 * kStallTimeout).is_stalled);
  for (const std::uint64_t commit_lsn : {1000, 2000}) {
    send_commit_lsn(commit_lsn);
    EXPECT_FALSE(run_for(kStallTimeout / 2).is_stalled);
    EXPECT_TRUE(run_for(kStallTimeout).is_stalled);
    node_.max_replayed_lsn = node_.end.lsn = Lsn{commit_lsn};
    send_commit_lsn(commit_lsn);
    EXPECT_FALSE(run_for(kTickInterval).is_stalled);
  }
}

}  // namespace
}  // namespace sitelog::consensus
