// What a node does while a save of its state is running.
#include "unit/consensus/replica/replica_fixture.h"

namespace sitelog::consensus {
namespace {

// dr1 has acknowledged the log up to LSN 1000.
class SlowSaveTest : public ReplicaFixture {
 protected:
  SlowSaveTest() {
    node_.end = {Epoch{1}, Lsn{1000}};
    start_replica();
    are_saves_slow_ = true;
    node_.ack.reset();
  }

  void send_fence() {
    claim_epoch();
    send_record();
  }
};

// Catches: trust_running_save
TEST_F(SlowSaveTest, StatusesContinueButTheReportWaitsForThePromise) {
  send_fence();
  EXPECT_EQ(node_.status.claim_id(), record_.claim_id());
  const std::uint64_t sequence = node_.status.sequence();
  advance_time(1s);
  EXPECT_GE(node_.status.sequence(), sequence + 1s / (config_.timeouts.heartbeat_interval + kTickInterval));
  EXPECT_FALSE(node_.status.has_fence_report());
  EXPECT_FALSE(node_.ack);
  EXPECT_EQ(node_.state_jobs.size(), 1U);
  EXPECT_EQ(page_.read_page().value().promised_epoch, 1U);

  node_.run_state_jobs();
  EXPECT_EQ(node_.status.fence_report().fence_epoch(), 2U);
  EXPECT_EQ(page_.read_page().value().promised_epoch, 2U);
}

// Catches: trust_earlier_save
TEST_F(SlowSaveTest, FenceDuringAnotherSaveGetsItsOwn) {
  send_view(make_test_view(2, 1000, kFirstIncarnation));
  send_fence();
  node_.run_state_jobs();
  EXPECT_FALSE(node_.status.has_fence_report());
  node_.run_state_jobs();
  EXPECT_EQ(node_.saved_state.record().fence_epoch(), 2U);
  EXPECT_EQ(node_.status.fence_report().view().sequence(), 2U);
}

TEST_F(SlowSaveTest, RoleStartsOnlyAfterTheTruncation) {
  activate_epoch(600);
  send_record();
  send_heartbeat(make_heartbeat(600));
  EXPECT_FALSE(node_.ack);
  EXPECT_FALSE(node_.serving_state.is_readable);
  EXPECT_EQ(node_.end.lsn, Lsn{1000});
  EXPECT_EQ(node_.status.received_lsn(), 600U);

  node_.run_state_jobs();
  EXPECT_EQ(node_.ack.value().received_lsn(), 600U);
  EXPECT_TRUE(node_.serving_state.is_readable);
}

TEST_F(SlowSaveTest, MonitorsLearnOfAListingWithoutWaitingForAHeartbeat) {
  page_.erase();
  are_saves_slow_ = false;
  start_replica();
  ASSERT_FALSE(node_.status.is_token_listed());
  are_saves_slow_ = true;
  activate_epoch(1000);
  *record_.mutable_view() = make_test_view(kActivationViewSequence, 1000, get_status().token());
  send_record();
  node_.run_state_jobs();
  EXPECT_TRUE(node_.status.is_token_listed());
}

TEST_F(SlowSaveTest, LogIsCutOnlyByTheHistoryThatWasSaved) {
  activate_epoch(800);
  send_record();
  activate_epoch(600);
  send_record();
  node_.run_state_jobs();
  EXPECT_EQ(node_.saved_state.record().epoch(), 2U);
  EXPECT_EQ(node_.end.lsn, Lsn{800});
  EXPECT_FALSE(node_.ack);
  node_.run_state_jobs();
  EXPECT_EQ(node_.ack.value().epoch(), 3U);
  EXPECT_EQ(node_.ack.value().flushed_lsn(), 600U);
}

// Catches: truncate_before_save
TEST_F(SlowSaveTest, FailedSaveKeepsTheLogAndTheToken) {
  node_.is_state_volume_full = true;
  activate_epoch(600);
  send_record();
  node_.run_state_jobs();
  EXPECT_EQ(node_.end.lsn, Lsn{1000});
  start_process();
  EXPECT_EQ(get_status().token(), kFirstIncarnation);
}

TEST_F(SlowSaveTest, SaveThatDoesNotEndBecomesADiskFault) {
  send_fence();
  advance_time(9s);
  EXPECT_FALSE(node_.status.is_disk_stalled());
  advance_time(2s);
  EXPECT_TRUE(node_.status.is_disk_stalled());
  EXPECT_EQ(node_.status.disk_fault(), "its state volume is stalled");

  node_.run_state_jobs();
  advance_time(1s);
  EXPECT_TRUE(node_.status.has_fence_report());
  EXPECT_EQ(node_.status.disk_fault(), "");
}

// Catches: overwrite_newer_state
TEST_F(SlowSaveTest, EarlierSaveDoesNotReplaceThatOfAShutdown) {
  send_view(make_test_view(2, 1000, kFirstIncarnation));
  send_fence();
  ASSERT_TRUE(replica_->prepare_shutdown());
  node_.stop_state_jobs();
  EXPECT_EQ(node_.saved_state.record().fence_epoch(), 2U);
}

}  // namespace
}  // namespace sitelog::consensus
