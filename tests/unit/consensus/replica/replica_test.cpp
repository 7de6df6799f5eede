// Faults that the simulator does not inject, or reaches too rarely.
#include "base/encoding.h"
#include "unit/consensus/replica/replica_fixture.h"

namespace sitelog::consensus {
namespace {

using ReplicaTest = ReplicaFixture;

TEST_F(ReplicaTest, RegisteredNodeRefusesRecordThatVoidsCommittedLog) {
  node_.end = {Epoch{1}, Lsn{1000}};
  node_.commit_lsn = Lsn{600};
  Replica& replica = start_replica("dr1");
  activate_epoch(500);
  send_record();
  advance_time(1s);

  const NodeStatus status = replica.make_status();
  EXPECT_EQ(node_.end.lsn, Lsn{1000});
  EXPECT_EQ(status.epoch(), 1U);
  EXPECT_FALSE(status.is_registered());
  EXPECT_THAT(status.log_conflict(), testing::HasSubstr("after LSN 500"));
}

TEST_F(ReplicaTest, LogConflictOutlastsARestartUntilAMonitorHasAFittingRecord) {
  node_.end = {Epoch{1}, Lsn{1000}};
  node_.commit_lsn = Lsn{600};
  start_replica();
  const ClusterRecord fitting_record = record_;
  activate_epoch(500);
  send_record();
  start_process();
  record_ = fitting_record;
  send_record("main1");
  advance_time(1s);
  EXPECT_FALSE(node_.ack);
  send_record();
  EXPECT_TRUE(node_.ack);
  EXPECT_EQ(node_.saved_state.log_conflict(), "");
}

TEST_F(ReplicaTest, SavedRecordThatVoidsCommittedLogIsAConflict) {
  node_.end = {Epoch{1}, Lsn{1000}};
  node_.commit_lsn = Lsn{600};
  activate_epoch(500);
  *node_.saved_state.mutable_record() = record_;
  start_process();
  send_record();
  EXPECT_FALSE(node_.ack);
  EXPECT_THAT(get_status().log_conflict(), testing::HasSubstr("after LSN 500"));
}

TEST_F(ReplicaTest, EmptyNodeTakesItsFirstRecordOnlyFromAMonitor) {
  node_.saved_state.Clear();
  start_process();
  send_record("main1");
  EXPECT_EQ(get_status().record_version(), 0U);
  send_record();
  EXPECT_EQ(get_status().record_version(), record_.version());
}

TEST_F(ReplicaTest, NodeLeavesWhenTheRecordPutsItInAnotherSite) {
  start_replica();
  record_.mutable_configuration()->mutable_members(1)->set_site("third");
  activate_epoch(0);
  send_record();
  node_.ack.reset();
  advance_time(1s);
  EXPECT_FALSE(node_.ack);
  EXPECT_FALSE(get_status().is_registered());
  EXPECT_THAT(get_status().site_conflict(), testing::HasSubstr("third"));
}

// Catches: rank_by_raw_length
TEST_F(ReplicaTest, FenceThatBringsANewEpochDropsTheVoidTailBeforeTheReport) {
  node_.end = {Epoch{1}, Lsn{1000}};
  start_replica();
  activate_epoch(500);
  claim_epoch();
  send_record();
  EXPECT_EQ(node_.status.fence_report().verified_lsn(), 500U);
  EXPECT_EQ(node_.status.fence_report().max_end_lsn(), 500U);
}

// Catches: report_void_tail
TEST_F(ReplicaTest, VoidTailThatCannotBeDroppedYetIsNotReported) {
  node_.end = {Epoch{1}, Lsn{1000}};
  start_replica();
  node_.is_state_volume_full = true;
  activate_epoch(500);
  send_record();
  EXPECT_EQ(get_status().flushed_lsn(), 500U);
  EXPECT_EQ(get_status().verified_lsn(), 500U);
}

TEST_F(ReplicaTest, CandidateThatFoundDamageAfterItsReportRestartsInsteadOfLeading) {
  node_.end = {Epoch{1}, Lsn{1000}};
  node_.damaged_lsn = Lsn{900};
  activate_epoch(1000);
  *node_.saved_state.mutable_record() = record_;
  start_process("main1");
  EXPECT_FALSE(get_status().has_primary());
  EXPECT_TRUE(node_.is_restart_requested);
}

TEST_F(ReplicaTest, OrderToCopyFromARelayStartsARebuildOnlyIfLogIsMissing) {
  node_.end = {Epoch{1}, Lsn{1000}};
  start_replica("dr1");
  Heartbeat heartbeat = make_heartbeat(1000);
  heartbeat.mutable_sources()->set_source("main1");
  heartbeat.mutable_sources()->set_is_deferred(true);
  send_heartbeat(heartbeat);
  EXPECT_FALSE(node_.is_rebuild_requested);
  heartbeat.set_end_lsn(1001);
  send_heartbeat(heartbeat);
  EXPECT_TRUE(node_.is_rebuild_requested);
}

// Returns consecutive frames of epoch 1 from LSN 0.
std::vector<log::Frame> make_empty_frames(std::size_t frame_count, std::uint64_t claim_id = 0) {
  log::FrameBuilder builder(/*buffer_bytes=*/0);
  std::vector<log::Frame> frames;
  for (Lsn lsn; frames.size() < frame_count; lsn = frames.back().get_end_lsn()) {
    builder.start_frame(lsn, /*member_count=*/0);
    frames.push_back(builder.seal({.epoch = Epoch{1}, .lsn = lsn, .claim_id = claim_id}));
  }
  return frames;
}

// Catches: reuse_void_frames
TEST_F(ReplicaTest, RepairedFramesFillNoGapAndReviveNoVoidLog) {
  const std::vector<log::Frame> frames = make_empty_frames(5);
  node_.end = {Epoch{1}, frames[0].get_end_lsn()};
  activate_epoch(frames[3].get_lsn().get_offset());
  Replica& replica = start_replica("dr1");
  EXPECT_FALSE(replica.append_repaired_frames(std::span(frames).subspan(2)));
  EXPECT_TRUE(replica.append_repaired_frames(frames));
  EXPECT_EQ(node_.end.lsn, frames[3].get_lsn());
}

// Catches: ignore_frame_claim
TEST_F(ReplicaTest, RefusesTheFrameOfADiscardedEpochWithTheSameNumber) {
  record_.mutable_history(0)->set_claim_id(7);
  *node_.saved_state.mutable_record() = record_;
  Replica& replica = start_replica("dr1");
  EXPECT_FALSE(replica.append_repaired_frames(make_empty_frames(1, /*claim_id=*/8)));
  EXPECT_TRUE(replica.append_repaired_frames(make_empty_frames(1, /*claim_id=*/7)));
}

TEST_F(ReplicaTest, FencedNodeReportsAgainAfterARepair) {
  claim_epoch();
  Replica& replica = start_replica("dr1");
  ASSERT_TRUE(replica.append_repaired_frames(make_empty_frames(1)));
  replica.handle_storage_progress(node_.time);
  EXPECT_EQ(Lsn{node_.status.fence_report().verified_lsn()}, node_.end.lsn);
}

TEST_F(ReplicaTest, OnlyAForcedEpochInterruptsARebuild) {
  Replica& replica = start_replica("dr1");
  replica.set_rebuild_status(CatchUpStatus{});
  for (const bool is_forced : {false, true}) {
    activate_epoch(0);
    record_.mutable_history()->rbegin()->set_is_forced(is_forced);
    send_record();
    EXPECT_EQ(node_.is_restart_requested, is_forced);
  }
}

TEST_F(ReplicaTest, PrimaryWhoseStoreStopsApplyingReportsIt) {
  node_.end = {Epoch{1}, Lsn{100'000}};
  activate_epoch(100'000);
  *node_.saved_state.mutable_record() = record_;
  const Replica& primary = start_replica("main1");
  const Duration duration = config_.timeouts.failure_timeout + 1s;
  advance_time(duration, [&] { node_.applied_lsn = node_.applied_lsn + 1; });
  EXPECT_FALSE(primary.make_status().is_replay_stalled());

  advance_time(duration);
  EXPECT_THAT(primary.make_status().primary().write_refusal(), testing::HasSubstr("its store is stalled"));
  EXPECT_TRUE(primary.make_status().is_replay_stalled());  // Another candidate ranks higher.
}

class ReplicaFetchTest : public ReplicaTest {
 protected:
  ReplicaFetchTest() {
    start_replica("dr1").handle_peer_state(node_.time, "main1", PeerState::kConnected);
    Heartbeat heartbeat = make_heartbeat(2000);
    heartbeat.set_pull_lsn(2000);
    send_heartbeat(heartbeat);
  }

  void receive_chunk(const replication::ChunkHeader& header, std::string_view data = {}) {
    replica_->get_engine().handle_chunk("main1", 0,
                                        SharedBytes(std::string(view_bytes(header)).append(data)));
  }

  // Pushes the empty frame with that index, which `frame_epoch` wrote, as log of `history_epoch`.
  void push_frame(std::uint64_t index, std::uint64_t frame_epoch, std::uint64_t history_epoch) {
    const Lsn lsn{index * log::kFramePrefixBytes};
    log::FrameBuilder builder;
    builder.start_frame(lsn, 0);
    const log::Frame frame = builder.seal({.epoch = Epoch{frame_epoch}, .lsn = lsn});
    receive_chunk({.kind = replication::ChunkKind::kLive,
                   .object = replication::make_log_object(Epoch{history_epoch}),
                   .offset = lsn.get_offset(),
                   .end_offset = frame.get_end_lsn().get_offset()},
                  frame.get_bytes().get_view());
  }
};

TEST_F(ReplicaFetchTest, RequestToTheOnlyHolderIsRepeatedOnlyAfterTheLinkTimeout) {
  const std::uint64_t subscription_id = node_.subscription.subscription_id;
  ASSERT_EQ(node_.subscription.end_offset, 2000);
  advance_time(kLinkStallTimeout - 1s);
  EXPECT_EQ(node_.subscription.subscription_id, subscription_id);
  advance_time(2s);
  EXPECT_GT(node_.subscription.subscription_id, subscription_id);
}

TEST_F(ReplicaFetchTest, RefusedRequestIsRepeatedWithoutWaitingForTheLink) {
  replication::ChunkHeader refusal = node_.subscription;
  refusal.kind = replication::ChunkKind::kUnavailable;
  receive_chunk(refusal);
  advance_time(900ms);
  EXPECT_EQ(node_.subscription.subscription_id, refusal.subscription_id);
  advance_time(200ms);
  EXPECT_GT(node_.subscription.subscription_id, refusal.subscription_id);
}

TEST_F(ReplicaFetchTest, AppendsOnlyContiguousFramesOfThePrescribedEpoch) {
  push_frame(0, /*frame_epoch=*/2, /*history_epoch=*/1);
  push_frame(0, /*frame_epoch=*/1, /*history_epoch=*/2);
  push_frame(1, 1, 1);
  EXPECT_EQ(node_.end.lsn, Lsn{});
  push_frame(0, 1, 1);
  EXPECT_EQ(node_.end.lsn, Lsn{2 * log::kFramePrefixBytes});
}

// A Node destroys its network before its Replica.
TEST_F(ReplicaFetchTest, DestructionDuringACatchUpSendsNothing) {
  ASSERT_NE(std::exchange(node_.sent_chunk_count, 0), 0);
  replica_.reset();
  EXPECT_EQ(node_.sent_chunk_count, 0);
}

TEST_F(ReplicaFetchTest, FenceEmptiesTheReorderBuffer) {
  push_frame(1, 1, 1);
  claim_epoch();
  send_record();
  push_frame(0, 1, 1);
  EXPECT_EQ(node_.end.lsn, Lsn{});

  activate_epoch(2 * log::kFramePrefixBytes);
  send_record();
  push_frame(0, /*frame_epoch=*/1, /*history_epoch=*/2);
  EXPECT_EQ(node_.end.lsn, Lsn{log::kFramePrefixBytes});
}

}  // namespace
}  // namespace sitelog::consensus
