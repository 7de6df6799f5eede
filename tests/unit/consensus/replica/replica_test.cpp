// Faults that the simulator does not inject, or reaches too rarely.
#include "consensus/replica/replica.h"

#include <gmock/gmock.h>

#include "base/encoding.h"
#include "consensus/record/record.h"
#include "consensus/recovery/monitor.h"
#include "unit/consensus/fake_node.h"

namespace sitelog::consensus {
namespace {

constexpr TimePoint kNow{1000s};
constexpr std::uint64_t kIncarnation = 77;

struct FakeMonitorHost final : MonitorHost {
  void send_message(const std::string&, const PeerMessage& message) override {
    if (message.has_registration()) registration = message;
  }
  void read_etcd(ReadOrder order) override { read_order = order; }
  void write_record(const ClusterRecord& record, std::int64_t) override { written_record = record; }
  void write_observations(const Observations&, std::int64_t) override {}
  void set_campaigning(bool) override {}
  void publish_record(const ClusterRecord&) override {}
  void complete_operation(std::uint64_t, const OperationResult&) override {}
  std::uint64_t make_random_id() override { return 1; }
  std::int64_t get_unix_time_ms() override { return 0; }

  PeerMessage registration;
  ClusterRecord written_record;
  std::optional<ReadOrder> read_order;
};

class ReplicaTest : public testing::Test {
 protected:
  ReplicaTest() {
    for (const char* name : {"main1", "dr1"}) {
      config::NodeConfig& node = config_.nodes.emplace_back();
      node.name = node.site = name;
    }
    config_.monitors.emplace_back().name = "monitor";
    config_.rule = "ANY 1 OF remote";
    record_ = get_or_throw(make_initial_record(config_, 1));
    record_.set_primary("main1");
    record_.set_primary_incarnation(kIncarnation);
    record_.add_voters("dr1");
    activate_epoch(0);
    *state_.mutable_record() = record_;
    state_.set_start_count(4);
  }

  void activate_epoch(std::uint64_t start_lsn) {
    record_.set_version(record_.version() + 2);
    record_.set_epoch(record_.epoch() + 1);
    record_.set_fence_epoch(record_.epoch());
    EpochEntry& entry = *record_.add_history();
    entry.set_epoch(record_.epoch());
    entry.set_start_lsn(start_lsn);
  }

  // Starts `name` and registers it with start count 5.
  Replica& start_replica(const std::string& name, std::uint64_t observed_lsn = 0) {
    state_.mutable_owner()->set_node_name(name);
    state_.mutable_owner()->set_cluster_id(record_.cluster_id());
    Replica& replica = replica_.emplace(config_, name, kIncarnation, state_, node_, node_, kNow);
    PeerMessage message;
    Registration& registration = *message.mutable_registration();
    registration.set_incarnation(kIncarnation);
    *registration.mutable_record() = record_;
    Observation& observation = *registration.mutable_observation();
    observation.set_start_count(4);
    observation.set_epoch(record_.epoch());
    observation.set_durable_commit_lsn(observed_lsn);
    replica.handle_message(kNow, "monitor", message);
    observation.set_start_count(5);
    observation.set_incarnation(kIncarnation);
    replica.handle_message(kNow, "monitor", message);
    EXPECT_TRUE(replica.make_status().is_registered());
    return replica;
  }

  // Starts a monitor on an etcd in which `name` has registered `start_count`.
  Monitor& start_monitor(const std::string& name, std::uint64_t start_count) {
    Monitor& monitor = monitor_.emplace(config_, "monitor", monitor_host_, kNow);
    EtcdSnapshot snapshot{.record = record_, .record_revision = 1, .observations_revision = 1};
    (*snapshot.observations.mutable_nodes())[name].set_start_count(start_count);
    monitor.handle_tick(kNow);
    monitor.handle_etcd_read(kNow, snapshot);
    return monitor;
  }

  // Ticks for `duration`, and calls `step` before each tick.
  template <class Step>
  void advance_time(Duration duration, Step step) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += kTickInterval) {
      node_.time = now_;
      step();
      replica_.value().handle_tick(now_);
    }
  }

  TimePoint now_ = kNow;
  config::Config config_;
  ClusterRecord record_;
  DurableState state_;
  FakeNode node_;
  FakeMonitorHost monitor_host_;
  std::optional<Replica> replica_;
  std::optional<Monitor> monitor_;
};

TEST_F(ReplicaTest, RegisteredNodeRefusesRecordThatVoidsCommittedLog) {
  node_.end = {Epoch{1}, Lsn{1000}};
  node_.commit_lsn = Lsn{600};
  Replica& replica = start_replica("dr1");
  PeerMessage message;
  activate_epoch(500);
  *message.mutable_record() = record_;
  replica.handle_message(kNow, "monitor", message);
  advance_time(1s, [] {});

  const NodeStatus status = replica.make_status();
  EXPECT_EQ(node_.end.lsn, Lsn{1000});
  EXPECT_EQ(status.epoch(), 1U);
  EXPECT_FALSE(status.is_registered());
  EXPECT_THAT(status.log_conflict(), testing::HasSubstr("after LSN 500"));
}

TEST_F(ReplicaTest, MonitorKeepsItsClusterWhenEtcdGetsAnotherRecord) {
  Monitor& monitor = start_monitor("dr1", 4);
  record_.set_cluster_id(2);
  monitor.handle_tick(kNow + 1s);
  monitor.handle_etcd_read(kNow + 1s, EtcdSnapshot{.record = record_, .record_revision = 2});
  EXPECT_EQ(monitor.get_view().record().cluster_id(), 1U);
  EXPECT_THAT(monitor.get_view().failover_blocker(), testing::HasSubstr("cluster 0000000000000002, but"));
}

TEST_F(ReplicaTest, VoidTailDoesNotHideARolledBackDisk) {
  node_.end = {Epoch{1}, Lsn{1000}};
  activate_epoch(500);
  EXPECT_THAT(start_replica("dr1", /*observed_lsn=*/800).make_status().suspect_reason(),
              testing::HasSubstr("its log ends at LSN 500, but it had flushed LSN 800"));
}

TEST_F(ReplicaTest, OrderToCopyFromARelayStartsARebuildOnlyIfLogIsMissing) {
  node_.end = {Epoch{1}, Lsn{1000}};
  Replica& replica = start_replica("dr1");
  PeerMessage message;
  Heartbeat& heartbeat = *message.mutable_heartbeat();
  heartbeat.set_epoch(record_.epoch());
  heartbeat.set_standby_incarnation(kIncarnation);
  heartbeat.mutable_sources()->set_source("main1");
  heartbeat.mutable_sources()->set_is_deferred(true);
  heartbeat.set_end_lsn(1000);
  replica.handle_message(kNow, "main1", message);
  EXPECT_FALSE(node_.is_rebuild_requested);
  heartbeat.set_end_lsn(1001);
  replica.handle_message(kNow, "main1", message);
  EXPECT_TRUE(node_.is_rebuild_requested);
}

// Returns consecutive frames of epoch 1 from LSN 0.
std::vector<log::Frame> make_empty_frames(std::size_t frame_count) {
  log::FrameBuilder builder(/*buffer_bytes=*/0);
  std::vector<log::Frame> frames;
  for (Lsn lsn; frames.size() < frame_count; lsn = frames.back().get_end_lsn()) {
    builder.start_frame(lsn, /*member_count=*/0);
    frames.push_back(builder.seal({.epoch = Epoch{1}, .lsn = lsn}));
  }
  return frames;
}

TEST_F(ReplicaTest, QuarantinedFramesFillNoGapAndReviveNoVoidLog) {
  const std::vector<log::Frame> frames = make_empty_frames(5);
  state_.set_suspect_reason("its log was damaged");
  node_.end = {Epoch{1}, frames[0].get_end_lsn()};
  activate_epoch(frames[3].get_lsn().get_offset());
  Replica& replica = start_replica("dr1");
  EXPECT_FALSE(replica.append_quarantined_frames(std::span(frames).subspan(2)));
  EXPECT_TRUE(replica.append_quarantined_frames(frames));
  EXPECT_EQ(node_.end.lsn, frames[3].get_lsn());
}

TEST_F(ReplicaTest, FencedNodeRefusesQuarantinedFrames) {
  state_.set_suspect_reason("its log was damaged");
  Replica& replica = start_replica("dr1");
  ASSERT_TRUE(replica.can_append_quarantined_frames());
  record_.set_version(record_.version() + 1);
  record_.set_fence_epoch(record_.epoch() + 1);
  PeerMessage message;
  *message.mutable_record() = record_;
  replica.handle_message(kNow, "monitor", message);
  EXPECT_FALSE(replica.append_quarantined_frames(make_empty_frames(1)));
  EXPECT_EQ(node_.end.lsn, Lsn{});
}

// dr1 has a session with dr2, and none with the primary.
class MemberFetchTest : public ReplicaTest {
 protected:
  static constexpr std::uint32_t kClaimTag = 1234;

  MemberFetchTest() {
    config::NodeConfig& node = config_.nodes.emplace_back();
    node.name = "dr2";
    node.site = "dr1";
    *record_.mutable_configuration() = get_or_throw(make_initial_record(config_, 1)).configuration();
    record_.mutable_history(0)->set_claim_id(kClaimTag);
    *state_.mutable_record() = record_;
  }

  void start_standby(const std::string& suspect_reason) {
    state_.set_suspect_reason(suspect_reason);
    start_replica("dr1").handle_peer_state(kNow, "dr2", PeerState::kConnected);
  }

  void deliver_frame(const log::Frame& frame, const replication::Object& object) {
    const replication::ChunkHeader header{.kind = replication::ChunkKind::kData,
                                          .object = object,
                                          .offset = frame.get_lsn().get_offset(),
                                          .end_offset = frame.get_end_lsn().get_offset()};
    std::string bytes(reinterpret_cast<const char*>(&header), sizeof header);
    bytes += frame.get_bytes().get_view();
    replica_.value().get_engine().handle_chunk("dr2", 0, SharedBytes(std::move(bytes)));
  }

  bool has_subscribed() const { return node_.subscription.kind == replication::ChunkKind::kSubscribe; }
};

TEST_F(MemberFetchTest, SuspectTakesOnlyFramesWithItsClaimTagUntilItIsFenced) {
  const std::vector<log::Frame> frames = make_empty_frames(2);
  start_standby("its log was damaged");
  advance_time(3s, [] {});
  const replication::Object object{.index = kClaimTag, .id = 1};
  ASSERT_EQ(node_.subscription.object, object);
  deliver_frame(frames[0], replication::make_log_object(Epoch{1}));
  deliver_frame(frames[0], {.index = kClaimTag + 1, .id = 1});
  EXPECT_EQ(node_.end.lsn, Lsn{});
  deliver_frame(frames[0], object);
  EXPECT_EQ(node_.end.lsn, frames[0].get_end_lsn());

  record_.set_version(record_.version() + 1);
  record_.set_fence_epoch(record_.epoch() + 1);
  PeerMessage message;
  *message.mutable_record() = record_;
  replica_.value().handle_message(now_, "monitor", message);
  advance_time(3s, [] {});
  deliver_frame(frames[1], object);
  EXPECT_EQ(node_.end.lsn, frames[0].get_end_lsn());
}

TEST_F(MemberFetchTest, IntactStandbyRequestsNothing) {
  start_standby("");
  advance_time(5s, [] {});
  EXPECT_FALSE(has_subscribed());
}

TEST_F(MemberFetchTest, SuspectThatHearsItsPrimaryRequestsNothing) {
  start_standby("its log was damaged");
  PeerMessage message;
  message.mutable_heartbeat()->set_epoch(record_.epoch());
  advance_time(5s, [&] { replica_.value().handle_message(now_, "main1", message); });
  EXPECT_FALSE(has_subscribed());
}

TEST_F(MemberFetchTest, HolderRefusesTheClaimTagOfAnotherHistory) {
  LogSource source(node_, node_);
  source.set_epoch(Epoch{1});
  source.set_claim_tag(get_claim_tag(record_));
  node_.end = {Epoch{1}, Lsn{1000}};
  EXPECT_EQ(source.get_availability("dr2", {.index = kClaimTag, .id = 1}, 0).end_offset, 1000U);
  EXPECT_EQ(source.get_availability("dr2", replication::make_log_object(Epoch{1}), 0).end_offset, 1000U);
  EXPECT_EQ(source.get_availability("dr2", {.index = kClaimTag + 1, .id = 1}, 0).end_offset, 0U);
}

TEST_F(ReplicaTest, VoidTailAloneIsNotSuspect) {
  node_.end = {Epoch{1}, Lsn{1000}};
  activate_epoch(500);
  EXPECT_EQ(start_replica("dr1", /*observed_lsn=*/500).make_status().suspect_reason(), "");
}

TEST_F(ReplicaTest, SuspectIsEvidenceForAnEpochThatBeganAfterItsLoss) {
  state_.set_may_ack_unflushed(true);
  Replica& replica = start_replica("dr1");
  EXPECT_TRUE(replica.make_status().is_suspect_in_epoch());

  activate_epoch(0);
  PeerMessage message;
  *message.mutable_record() = record_;
  replica.handle_message(kNow, "monitor", message);
  EXPECT_NE(replica.make_status().suspect_reason(), "");
  EXPECT_FALSE(replica.make_status().is_suspect_in_epoch());
}

TEST_F(ReplicaTest, SecondLossMakesASuspectNoEvidenceAgain) {
  state_.set_suspect_reason("its data directory was empty");
  state_.set_first_intact_epoch(record_.epoch());
  EXPECT_FALSE(start_replica("dr1").make_status().is_suspect_in_epoch());
  state_.set_may_ack_unflushed(true);
  EXPECT_TRUE(start_replica("dr1").make_status().is_suspect_in_epoch());
}

TEST_F(ReplicaTest, MonitorIgnoresAndRestartsASupersededProcess) {
  Replica& replica = start_replica("dr1");
  PeerMessage status;
  *status.mutable_node_status() = replica.make_status();
  start_monitor("dr1", 5).handle_message(kNow, "dr1", status);
  EXPECT_TRUE(monitor_->get_view().nodes(1).is_reachable());
  EXPECT_FALSE(monitor_host_.registration.has_registration());

  start_monitor("dr1", 6).handle_message(kNow, "dr1", status);
  EXPECT_FALSE(monitor_->get_view().nodes(1).is_reachable());
  replica.handle_message(kNow, "monitor", monitor_host_.registration);
  EXPECT_TRUE(node_.is_restart_requested);
}

TEST_F(ReplicaTest, NewPrimaryDoesNotCountASupersededProcess) {
  Monitor& monitor = start_monitor("dr1", 6);
  monitor.handle_lease(kNow, true);
  PeerMessage status;
  status.mutable_node_status()->set_cluster_id(1);
  status.mutable_node_status()->set_is_registered(true);
  status.mutable_node_status()->set_epoch(1);
  monitor.handle_message(kNow, "main1", status);  // Another incarnation, so the monitor claims an epoch.
  record_ = monitor_host_.written_record;
  ASSERT_EQ(record_.fence_epoch(), 2);
  record_.set_epoch(2);
  record_.add_history()->set_epoch(2);

  Replica& primary = start_replica("main1");
  PeerMessage message;
  replication::Ack& ack = *message.mutable_ack();
  ack.set_epoch(2);
  ack.set_incarnation(1);
  ack.set_start_count(5);
  primary.handle_message(kNow, "dr1", message);
  EXPECT_FALSE(node_.progress.confirmed_lsn);

  ack.set_incarnation(2);
  ack.set_start_count(6);
  primary.handle_message(kNow, "dr1", message);
  EXPECT_TRUE(node_.progress.confirmed_lsn);
}

TEST_F(ReplicaTest, OnlyAForcedEpochInterruptsARebuild) {
  Replica& replica = start_replica("dr1");
  replica.set_rebuild_status(CatchUpStatus{});
  for (const bool is_forced : {false, true}) {
    activate_epoch(0);
    record_.mutable_history()->rbegin()->set_is_forced(is_forced);
    PeerMessage message;
    *message.mutable_record() = record_;
    replica.handle_message(kNow, "monitor", message);
    EXPECT_EQ(node_.is_restart_requested, is_forced);
  }
}

TEST_F(ReplicaTest, PrimaryWhoseStoreStopsApplyingReportsIt) {
  node_.end = {Epoch{1}, Lsn{100'000}};
  activate_epoch(100'000);
  const Replica& primary = start_replica("main1");
  const Duration duration = config_.timeouts.failure_timeout + 1s;
  advance_time(duration, [&] { node_.applied_lsn = node_.applied_lsn + 1; });
  EXPECT_FALSE(primary.make_status().is_replay_stalled());

  advance_time(duration, [] {});
  EXPECT_THAT(primary.make_status().primary().write_refusal(), testing::HasSubstr("its store is stalled"));
  EXPECT_TRUE(primary.make_status().is_replay_stalled());  // Another candidate ranks higher.
}

class ReplicaFetchTest : public ReplicaTest {
 protected:
  ReplicaFetchTest() {
    start_replica("dr1").handle_peer_state(kNow, "main1", PeerState::kConnected);
    PeerMessage message;
    Heartbeat& heartbeat = *message.mutable_heartbeat();
    heartbeat.set_epoch(1);
    heartbeat.set_standby_incarnation(kIncarnation);
    heartbeat.set_end_lsn(2000);
    heartbeat.set_pull_lsn(2000);
    replica_->handle_message(kNow, "main1", message);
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

  // Offers a log of one empty frame, which `frame_epoch` wrote, and sends that frame in two parts.
  void send_log_tail(std::uint64_t frame_epoch, std::uint64_t claim_id) {
    log::FrameBuilder builder;
    builder.start_frame(Lsn{}, 0);
    const std::string bytes(builder.seal({.epoch = Epoch{frame_epoch}}).get_bytes().get_view());
    PeerMessage message;
    LogTail& tail = *message.mutable_log_tail();
    tail.set_epoch(record_.epoch());
    tail.set_claim_id(claim_id);
    tail.set_end_lsn(bytes.size());
    for (const std::string& part : {std::string(), bytes.substr(0, 5), bytes.substr(5)}) {
      tail.set_data(part);
      replica_->handle_message(now_, "main1", message);
      tail.set_start_lsn(tail.start_lsn() + part.size());
    }
  }

  void send_record() {
    PeerMessage message;
    *message.mutable_record() = record_;
    replica_->handle_message(kNow, "monitor", message);
  }
};

TEST_F(ReplicaFetchTest, TakesTheLogOfAnUnopenedNodeOnlyFromItsOwnHistoryAndWithoutAPrimary) {
  send_log_tail(/*frame_epoch=*/1, /*claim_id=*/0);
  EXPECT_EQ(node_.end.lsn, Lsn{});
  advance_time(3s, [] {});
  send_log_tail(/*frame_epoch=*/1, /*claim_id=*/7);
  send_log_tail(/*frame_epoch=*/2, /*claim_id=*/0);
  EXPECT_EQ(node_.end.lsn, Lsn{});
  advance_time(3s, [] {});
  send_log_tail(/*frame_epoch=*/1, /*claim_id=*/0);
  EXPECT_EQ(node_.end.lsn, Lsn{log::kFramePrefixBytes});
  push_frame(1, 1, 1);  // Replication continues at the new end.
  EXPECT_EQ(node_.end.lsn, Lsn{2 * log::kFramePrefixBytes});
}

TEST_F(ReplicaFetchTest, TakesTheLogBeforeTheEpochFromAnUnopenedNode) {
  activate_epoch(log::kFramePrefixBytes);
  send_record();
  const std::uint64_t claim_id = record_.history().rbegin()->claim_id();
  advance_time(3s, [] {});
  send_log_tail(/*frame_epoch=*/2, claim_id);
  EXPECT_EQ(node_.end.lsn, Lsn{});
  advance_time(3s, [] {});
  send_log_tail(/*frame_epoch=*/1, claim_id);
  EXPECT_EQ(node_.end.lsn, Lsn{log::kFramePrefixBytes});
}

TEST_F(ReplicaFetchTest, RequestToTheOnlyHolderIsRepeatedOnlyAfterTheLinkTimeout) {
  const std::uint64_t subscription_id = node_.subscription.subscription_id;
  ASSERT_EQ(node_.subscription.end_offset, 2000);
  advance_time(kLinkStallTimeout - 1s, [] {});
  EXPECT_EQ(node_.subscription.subscription_id, subscription_id);
  advance_time(2s, [] {});
  EXPECT_GT(node_.subscription.subscription_id, subscription_id);
}

TEST_F(ReplicaFetchTest, RefusedRequestIsRepeatedWithoutWaitingForTheLink) {
  replication::ChunkHeader refusal = node_.subscription;
  refusal.kind = replication::ChunkKind::kUnavailable;
  receive_chunk(refusal);
  advance_time(900ms, [] {});
  EXPECT_EQ(node_.subscription.subscription_id, refusal.subscription_id);
  advance_time(200ms, [] {});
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
  record_.set_version(record_.version() + 1);
  record_.set_fence_epoch(2);
  send_record();
  push_frame(0, 1, 1);
  EXPECT_EQ(node_.end.lsn, Lsn{});

  activate_epoch(2 * log::kFramePrefixBytes);
  send_record();
  push_frame(0, /*frame_epoch=*/1, /*history_epoch=*/2);
  EXPECT_EQ(node_.end.lsn, Lsn{log::kFramePrefixBytes});
}

TEST_F(ReplicaTest, OnlyRegistrationsAndBarriersNeedALoggedRead) {
  Monitor& monitor = start_monitor("main1", 5);
  const auto find_next_read_order = [&](const NodeStatus& status) {
    PeerMessage message;
    *message.mutable_node_status() = status;
    message.mutable_node_status()->set_sequence(static_cast<std::uint64_t>((now_ - kNow).count()) + 1);
    monitor_host_.read_order.reset();
    monitor.handle_peer_state(now_, "main1", PeerState::kConnected);
    monitor.handle_message(now_, "main1", message);
    for (; !monitor_host_.read_order; now_ += kTickInterval) monitor.handle_tick(now_);
    const ReadOrder order = *monitor_host_.read_order;
    monitor.handle_etcd_read(now_, EtcdSnapshot{.record = record_, .record_revision = 1});
    return order;
  };
  NodeStatus status = start_replica("main1").make_status();
  status.set_is_registered(false);
  EXPECT_EQ(find_next_read_order(status), ReadOrder::kLogged);
  status.set_is_registered(true);
  EXPECT_EQ(find_next_read_order(status), ReadOrder::kMayBeStale);
  status.mutable_primary()->set_barrier_sequence(1);
  EXPECT_EQ(find_next_read_order(status), ReadOrder::kLogged);
}

}  // namespace
}  // namespace sitelog::consensus
