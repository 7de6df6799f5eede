// Tokens, directory ids, saved views and fence reports, across restarts of one node.
#include "consensus/replica/data_loss.h"
#include "unit/consensus/replica/replica_fixture.h"

namespace sitelog::consensus {
namespace {

using testing::HasSubstr;

// dr1 has acknowledged the log up to LSN 1000.
class IdentityTest : public ReplicaFixture {
 protected:
  IdentityTest() {
    node_.end = {Epoch{1}, Lsn{1000}};
    start_replica();
    EXPECT_EQ(node_.ack.value().flushed_lsn(), 1000U);
  }

  void expect_kept_identity() {
    start_process();
    EXPECT_EQ(get_status().token(), kFirstIncarnation);
    EXPECT_EQ(get_status().directory_id(), kDirectoryId);
    EXPECT_FALSE(get_status().has_loss());
  }

  void expect_loss(DataLoss::Cause cause, const std::string& detail) {
    start_process();
    const NodeStatus status = get_status();
    EXPECT_NE(status.token(), kFirstIncarnation);
    EXPECT_NE(status.directory_id(), kDirectoryId);
    EXPECT_EQ(status.loss().cause(), cause);
    EXPECT_THAT(status.loss().detail(), HasSubstr(detail));
    EXPECT_FALSE(status.is_token_listed());
  }

  FenceReport fence_node() {
    claim_epoch();
    send_record();
    EXPECT_TRUE(node_.status.has_fence_report());
    return node_.status.fence_report();
  }

  void send_fence_request(std::uint64_t request_number, std::uint64_t claim_id) {
    PeerMessage message;
    message.mutable_fence_request()->set_fence_epoch(record_.fence_epoch());
    message.mutable_fence_request()->set_claim_id(claim_id);
    message.mutable_fence_request()->set_request_number(request_number);
    replica_.value().handle_message(node_.time, "monitor", message);
  }

  void acknowledge_at_level_received() {
    record_.mutable_configuration()->mutable_members(1)->set_ack_level("received");
    activate_epoch(1000);
    send_record();
  }
};

TEST_F(IdentityTest, CrashedStandbyKeepsItsTokenAndAcknowledgesWithoutAMonitor) {
  expect_kept_identity();
  EXPECT_EQ(node_.ack.value().token(), kFirstIncarnation);
  EXPECT_EQ(node_.ack.value().incarnation(), incarnation_);
  EXPECT_TRUE(get_status().is_token_listed());
}

// Catches: keep_token_after_reboot
TEST_F(IdentityTest, RebootChangesOnlyTheTokenEvenAfterACleanStop) {
  ASSERT_TRUE(replica_->prepare_shutdown());
  page_.erase();
  start_replica();
  EXPECT_NE(node_.ack.value().token(), kFirstIncarnation);
  EXPECT_EQ(node_.ack.value().directory_id(), kDirectoryId);
  EXPECT_FALSE(get_status().has_loss());
}

// Catches: trust_old_disk, page_omits_ack, keep_directory_id_after_loss
TEST_F(IdentityTest, LogBehindTheAcknowledgedLsnIsALoss) {
  node_.end.lsn = Lsn{2000};
  replica_->handle_storage_progress(node_.time);
  node_.end.lsn = Lsn{1999};
  expect_loss(DataLoss::BOOT_PAGE_MISMATCH, "its log ends at LSN 1999, but it had reached LSN 2000");
}

TEST_F(IdentityTest, UnflushedLogOfAFlushedStandbyIsNoLoss) {
  node_.max_flushed_lsn = Lsn{1000};
  node_.end.lsn = Lsn{2000};
  advance_time(1s);
  node_.end.lsn = Lsn{1000};
  expect_kept_identity();
}

TEST_F(IdentityTest, VoidTailAloneIsNoLoss) {
  activate_epoch(500);
  *node_.saved_state.mutable_record() = record_;  // The process crashed before it updated the page.
  node_.end.lsn = Lsn{500};
  expect_kept_identity();
}

TEST_F(IdentityTest, VoidTailDoesNotHideARolledBackLog) {
  activate_epoch(500);
  send_record();
  node_.end = {Epoch{2}, Lsn{800}};
  replica_->handle_storage_progress(node_.time);
  node_.end = {Epoch{1}, Lsn{1000}};
  expect_loss(DataLoss::BOOT_PAGE_MISMATCH, "its log ends at LSN 500, but it had reached LSN 800");
}

// Catches: page_omits_promise
TEST_F(IdentityTest, StateFileWithoutThePromiseIsALoss) {
  const DurableState old_state = node_.saved_state;
  fence_node();
  node_.saved_state = old_state;
  expect_loss(DataLoss::BOOT_PAGE_MISMATCH, "its disk promises epoch 1, but it had promised 2");
}

TEST_F(IdentityTest, StateFileWithThePromiseButWithoutItsEpochIsALoss) {
  fence_node();
  const DurableState old_state = node_.saved_state;
  activate_epoch(1000);
  send_record();
  node_.saved_state = old_state;
  expect_loss(DataLoss::BOOT_PAGE_MISMATCH, "of epoch 1, but it had saved view 0 of epoch 2");
}

// Catches: page_omits_view
TEST_F(IdentityTest, StateFileWithoutTheAcknowledgedViewIsALoss) {
  const DurableState old_state = node_.saved_state;
  send_view(make_test_view(2, 1000, kFirstIncarnation));
  node_.run_state_jobs();
  node_.saved_state = old_state;
  expect_loss(DataLoss::BOOT_PAGE_MISMATCH, "it had saved view 2 of epoch 1");
}

TEST_F(IdentityTest, PageFromBeforeALaterTokenIsNotRevived) {
  const BootPageContent old_page = page_.read_page().value();
  page_.erase();
  start_process();
  page_.write_page(old_page);
  expect_loss(DataLoss::BOOT_PAGE_MISMATCH, "was not written together with its boot page");
}

TEST_F(IdentityTest, CrashAtLevelReceivedIsALossOnlyIfLogIsMissing) {
  acknowledge_at_level_received();
  expect_kept_identity();
  node_.max_flushed_lsn = Lsn{1000};
  node_.end = {Epoch{2}, Lsn{1200}};
  replica_->handle_storage_progress(node_.time);
  node_.end = {Epoch{1}, Lsn{1000}};
  expect_loss(DataLoss::BOOT_PAGE_MISMATCH, "it had reached LSN 1200");
}

// Catches: trust_received
TEST_F(IdentityTest, PowerLossAtLevelReceivedIsALoss) {
  acknowledge_at_level_received();
  page_.erase();
  expect_loss(DataLoss::UNFLUSHED_LOG, "did not shut down cleanly");
}

TEST_F(IdentityTest, CleanRebootAtLevelReceivedIsNoLoss) {
  acknowledge_at_level_received();
  ASSERT_TRUE(replica_->prepare_shutdown());
  page_.erase();
  start_process();
  EXPECT_EQ(get_status().directory_id(), kDirectoryId);
}

// Catches: forget_earlier_ack
TEST_F(IdentityTest, RebootIsALossWhileOnlyThePageCoversAnAckFromMemory) {
  acknowledge_at_level_received();
  node_.end.lsn = Lsn{600};
  node_.faulty_end_lsn = Lsn{700};
  expect_kept_identity();
  EXPECT_EQ(fence_node().max_end_lsn(), 1000U);
  ASSERT_TRUE(replica_->prepare_shutdown());
  page_.erase();
  node_.faulty_end_lsn = Lsn{700};
  expect_loss(DataLoss::UNFLUSHED_LOG, "did not shut down cleanly");
}

TEST_F(IdentityTest, PageBoundsADamagedLog) {
  for (const Lsn disk_bound : {Lsn{700}, Lsn::max()}) {
    node_.end.lsn = Lsn{600};
    node_.faulty_end_lsn = disk_bound;
    expect_kept_identity();
    EXPECT_EQ(node_.get_max_end_lsn(), Lsn{1000});
  }
  const FenceReport report = fence_node();
  EXPECT_EQ(report.verified_lsn(), 600U);
  EXPECT_EQ(report.max_end_lsn(), 1000U);
}

TEST_F(IdentityTest, NewPageTakesTheBoundOfADamagedLog) {
  node_.end.lsn = Lsn{600};
  node_.faulty_end_lsn = Lsn{1100};
  page_.erase();
  start_process();
  EXPECT_EQ(get_status().directory_id(), kDirectoryId);
  EXPECT_EQ(page_.read_page().value().position.lsn, Lsn{1100});
}

// Catches: trust_inherited_bound
TEST_F(IdentityTest, LogBehindAnInheritedBoundChangesOnlyTheToken) {
  node_.end.lsn = Lsn{600};
  node_.faulty_end_lsn = Lsn{1100};
  page_.erase();
  const std::uint64_t token = start_process().make_status().token();
  node_.faulty_end_lsn = node_.end.lsn = Lsn{1000};  // The read error ends.
  start_process();
  EXPECT_NE(get_status().token(), token);
  EXPECT_EQ(get_status().directory_id(), kDirectoryId);
  EXPECT_EQ(fence_node().max_end_lsn(), 1000U);
}

TEST_F(IdentityTest, LogBehindAReportThatReachedTheInheritedBoundIsALoss) {
  node_.end.lsn = Lsn{600};
  node_.faulty_end_lsn = Lsn{1100};
  page_.erase();
  start_process();
  node_.end.lsn = Lsn{1100};
  fence_node();
  node_.faulty_end_lsn = node_.end.lsn = Lsn{1000};
  expect_loss(DataLoss::BOOT_PAGE_MISMATCH, "it had reached LSN 1100");
}

TEST_F(IdentityTest, PageWithoutABoundGivesNoneToALaterProcess) {
  node_.end.lsn = Lsn{600};
  node_.faulty_end_lsn = Lsn::max();
  page_.erase();
  const std::uint64_t token = start_process().make_status().token();
  start_process();
  EXPECT_NE(get_status().token(), token);
  EXPECT_EQ(Lsn{fence_node().max_end_lsn()}, Lsn::max());

  node_.faulty_end_lsn = node_.end.lsn = Lsn{1000};  // The read error ends.
  advance_time(kTickInterval);
  EXPECT_EQ(node_.status.fence_report().max_end_lsn(), 1000U);
  EXPECT_EQ(node_.status.fence_report().directory_id(), kDirectoryId);
}

TEST_F(IdentityTest, OnlyAHeartbeatForThisProcessLowersTheBound) {
  node_.end.lsn = Lsn{600};
  node_.faulty_end_lsn = Lsn{1500};
  const Heartbeat late_heartbeat = make_heartbeat(700);
  page_.erase();
  start_process();
  send_heartbeat(late_heartbeat);
  EXPECT_EQ(get_status().max_end_lsn(), 1500U);
  send_heartbeat(make_heartbeat(1000));
  EXPECT_EQ(get_status().max_end_lsn(), 1000U);

  const std::uint64_t token = get_status().token();
  node_.end.lsn = Lsn{1000};
  start_process();
  EXPECT_EQ(get_status().token(), token);
}

TEST_F(IdentityTest, LateHeartbeatDoesNotLowerThePageBelowAnAcknowledgement) {
  node_.end.lsn = Lsn{2000};
  replica_->handle_storage_progress(node_.time);
  send_heartbeat(make_heartbeat(1000));
  EXPECT_EQ(page_.read_page().value().position.lsn, Lsn{2000});
}

TEST_F(IdentityTest, AcknowledgementStopsAtDamage) {
  node_.damaged_lsn = Lsn{800};
  node_.end.lsn = Lsn{2000};
  advance_time(1s);
  EXPECT_EQ(node_.ack.value().received_lsn(), 800U);
  EXPECT_EQ(node_.ack.value().flushed_lsn(), 800U);
}

TEST_F(IdentityTest, NewIdentityIsNotUsedBeforeItIsSaved) {
  node_.end.lsn = Lsn{500};
  node_.is_state_volume_full = true;
  start_process();
  advance_time(1s);
  EXPECT_FALSE(node_.ack);
  EXPECT_EQ(page_.read_page().value().token, kFirstIncarnation);

  node_.is_state_volume_full = false;
  advance_time(1s);
  EXPECT_EQ(node_.ack.value().directory_id(), node_.saved_state.directory_id());
  EXPECT_EQ(node_.ack.value().token(), page_.read_page().value().token);
  EXPECT_NE(node_.ack.value().token(), kFirstIncarnation);
}

TEST_F(IdentityTest, LossIsKnownUntilAViewListsTheNewIdentity) {
  record_data_loss(node_.saved_state, DataLoss::COPIED_DIRECTORY, "its data directory is a copy");
  expect_loss(DataLoss::COPIED_DIRECTORY, "is a copy");
  send_view(make_test_view(2, 1000, kFirstIncarnation));
  node_.run_state_jobs();
  page_.erase();
  expect_loss(DataLoss::COPIED_DIRECTORY, "is a copy");

  send_view(make_test_view(3, 1000, get_status().token(), get_status().directory_id()));
  node_.run_state_jobs();
  EXPECT_FALSE(node_.saved_state.has_loss());
  EXPECT_FALSE(fence_node().knows_of_loss());
}

// The monitors count the site of such a node as lost.
// Catches: weaken_after_catch_up
TEST_F(IdentityTest, EmptyNodeLacksAllDataUntilItHasReachedThePrimarysLog) {
  node_.end = {};
  start_process();
  send_heartbeat(make_heartbeat(1000));
  advance_time(1s);
  EXPECT_TRUE(get_status().has_lost_all_data());
  node_.end = {Epoch{1}, Lsn{1000}};
  advance_time(kTickInterval);
  EXPECT_FALSE(get_status().has_lost_all_data());
}

// Catches: save_view_before_log
TEST_F(IdentityTest, ViewIsAcknowledgedOnlyOnceItsLogAndItselfAreDurable) {
  send_view(make_test_view(2, 1500, kFirstIncarnation));
  advance_time(1s);
  EXPECT_TRUE(node_.state_jobs.empty());

  node_.end.lsn = Lsn{1500};
  replica_->handle_storage_progress(node_.time);
  node_.end.lsn = Lsn{1600};
  replica_->handle_storage_progress(node_.time);
  EXPECT_EQ(node_.ack.value().flushed_lsn(), 1600U);  // The pending save delays no acknowledgement.
  EXPECT_EQ(node_.ack.value().view_sequence(), 0U);

  node_.run_state_jobs();
  EXPECT_EQ(node_.ack.value().view_sequence(), 2U);
  expect_kept_identity();
  EXPECT_EQ(node_.ack.value().view_sequence(), 2U);
}

TEST_F(IdentityTest, FailedSaveOfAViewIsReportedAndRepeated) {
  node_.is_state_volume_full = true;
  send_view(make_test_view(2, 1000, kFirstIncarnation));
  advance_time(1s, [&] { node_.run_state_jobs(); });
  EXPECT_EQ(node_.ack.value().view_sequence(), 0U);
  EXPECT_FALSE(node_.ack.value().has_disk_fault());
  EXPECT_EQ(get_status().disk_fault(), "no space left");

  node_.is_state_volume_full = false;
  advance_time(1s, [&] { node_.run_state_jobs(); });
  EXPECT_EQ(node_.ack.value().view_sequence(), 2U);
  EXPECT_EQ(get_status().disk_fault(), "");
}

TEST_F(IdentityTest, SaveOfAPromiseEndsTheFaultOfAnEarlierSave) {
  node_.is_state_volume_full = true;
  send_view(make_test_view(2, 1000, kFirstIncarnation));
  node_.run_state_jobs();
  node_.is_state_volume_full = false;
  fence_node();
  EXPECT_EQ(node_.status.disk_fault(), "");
}

TEST_F(IdentityTest, SlowSaveOfAViewDoesNotReplaceALaterPromise) {
  send_view(make_test_view(2, 1000, kFirstIncarnation));
  EXPECT_EQ(fence_node().view().sequence(), 2U);
  node_.run_state_jobs();
  EXPECT_EQ(node_.saved_state.record().fence_epoch(), 2U);
  EXPECT_EQ(get_status().disk_fault(), "");
}

TEST_F(IdentityTest, ViewOfAnEndedEpochIsNotReported) {
  send_view(make_test_view(2, 1000, kFirstIncarnation));
  node_.run_state_jobs();
  activate_epoch(1000);
  EXPECT_FALSE(fence_node().has_view());
}

TEST_F(IdentityTest, HeartbeatOfAnotherClaimIsIgnored) {
  Heartbeat heartbeat = make_heartbeat(1000);
  heartbeat.set_claim_id(heartbeat.claim_id() + 1);
  heartbeat.set_commit_lsn(1000);
  send_heartbeat(heartbeat);
  EXPECT_EQ(node_.commit_lsn, Lsn{});
}

TEST_F(IdentityTest, ReportWaitsForTheFlushAndIsCoveredByThePage) {
  node_.max_flushed_lsn = Lsn{1000};
  node_.end.lsn = Lsn{2000};
  claim_epoch();
  send_record();
  EXPECT_FALSE(node_.status.has_fence_report());

  node_.max_flushed_lsn = Lsn::max();
  replica_->handle_storage_progress(node_.time);
  EXPECT_EQ(node_.status.fence_report().verified_lsn(), 2000U);
  EXPECT_FALSE(node_.status.fence_report().has_primary_commit_lsn());
  node_.end.lsn = Lsn{1000};
  expect_loss(DataLoss::BOOT_PAGE_MISMATCH, "it had reached LSN 2000");
}

TEST_F(IdentityTest, ReportNamesTheHighestRequestThatThisProcessGotForTheClaim) {
  EXPECT_EQ(fence_node().request_number(), 0U);
  send_fence_request(2, record_.claim_id());
  EXPECT_EQ(node_.status.fence_report().request_number(), 2U);
  send_fence_request(1, record_.claim_id());
  send_fence_request(3, record_.claim_id() + 1);
  EXPECT_EQ(get_status().fence_report().request_number(), 2U);
  EXPECT_EQ(fence_node().request_number(), 0U);

  send_fence_request(1, record_.claim_id());
  start_process();
  ASSERT_TRUE(get_status().has_fence_report());
  EXPECT_EQ(get_status().fence_report().request_number(), 0U);
}

TEST_F(IdentityTest, AttestationEndsWithTheProcessUnlessItIsConfigured) {
  EXPECT_FALSE(fence_node().is_attested());
  ASSERT_TRUE(replica_->attest());
  advance_time(kTickInterval);
  EXPECT_TRUE(node_.status.fence_report().is_attested());
  start_process();
  EXPECT_FALSE(node_.status.fence_report().is_attested());
  config_.storage.assume_no_rollback = true;
  start_process();
  EXPECT_TRUE(node_.status.fence_report().is_attested());
}

TEST_F(IdentityTest, UnnamedDirectoryWaitsForAMonitorAndCannotBeAttested) {
  node_.saved_state.mutable_owner()->clear_node_name();
  node_.saved_state.set_is_unnamed(true);
  config_.storage.assume_no_rollback = true;
  page_.erase();
  start_process();
  EXPECT_FALSE(node_.ack);
  EXPECT_FALSE(fence_node().is_attested());
  EXPECT_FALSE(replica_->attest());
  EXPECT_EQ(node_.saved_state.owner().node_name(), "dr1");
}

TEST_F(IdentityTest, LogOfALaterEpochIsNotAcknowledgedInAnEarlierOne) {
  node_.end = {Epoch{2}, Lsn{2000}};
  page_.erase();
  start_process();
  send_record();
  advance_time(1s);
  EXPECT_FALSE(node_.ack);

  activate_epoch(1000);
  send_record();
  EXPECT_EQ(node_.ack.value().epoch(), 2U);
}

TEST_F(IdentityTest, DirectoryAtAnotherAddressNeitherFollowsItsSavedRecordNorChanges) {
  config_.nodes[1].peer_address = "elsewhere";
  const std::string old_state = node_.saved_state.SerializeAsString();
  page_.erase();
  start_process();
  advance_time(2s);
  ASSERT_TRUE(replica_->prepare_shutdown());
  EXPECT_FALSE(node_.ack);
  EXPECT_EQ(node_.saved_state.SerializeAsString(), old_state);
}

class PrimaryIdentityTest : public ReplicaFixture {
 protected:
  PrimaryIdentityTest() {
    start_replica("main1");
    node_.end = {Epoch{1}, Lsn{1000}};
    PeerMessage message;
    replication::Ack& ack = *message.mutable_ack();
    ack.set_epoch(1);
    ack.set_claim_id(record_.claim_id());
    ack.set_incarnation(1);
    ack.set_token(kFirstIncarnation);
    ack.set_directory_id(kDirectoryId);
    ack.set_received_lsn(600);
    ack.set_flushed_lsn(600);
    replica_->handle_message(node_.time, "dr1", message);
    EXPECT_EQ(node_.progress.confirmed_lsn, Lsn{600});
  }
};

TEST_F(PrimaryIdentityTest, OnlyThePrimarysOwnProcessReportsItsLastCommit) {
  claim_epoch();
  send_record();
  EXPECT_EQ(get_status().fence_report().primary_commit_lsn(), 600U);
  start_process("main1");
  EXPECT_EQ(get_status().fence_report().token(), kFirstIncarnation);
  EXPECT_FALSE(get_status().fence_report().has_primary_commit_lsn());
}

// Catches: reuse_epoch
TEST_F(PrimaryIdentityTest, RestartedPrimaryDoesNotResumeItsEpoch) {
  start_replica("main1");
  advance_time(1s);
  EXPECT_EQ(get_status().token(), kFirstIncarnation);
  EXPECT_FALSE(get_status().has_primary());
}

TEST_F(PrimaryIdentityTest, LogBehindTheCommitLsnIsALoss) {
  node_.commit_lsn = node_.end.lsn = Lsn{599};
  start_process("main1");
  EXPECT_EQ(get_status().loss().cause(), DataLoss::BOOT_PAGE_MISMATCH);
}

TEST_F(PrimaryIdentityTest, CleanStopLeavesAFreezeForTheRecoveryAfterAReboot) {
  ASSERT_TRUE(replica_->prepare_shutdown());
  page_.erase();
  claim_epoch();
  start_replica("main1");
  const View view = get_status().fence_report().view();
  EXPECT_EQ(view.commit_lsn(), 600U);
  EXPECT_GT(view.sequence(), kActivationViewSequence);
  EXPECT_EQ(get_or_throw(parse_view_roles(view, config_.get_rule_members())).voters, 0U);
}

}  // namespace
}  // namespace sitelog::consensus
