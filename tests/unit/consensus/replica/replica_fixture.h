#pragma once

#include <gmock/gmock.h>

#include "consensus/quorum/view.h"
#include "consensus/record/record.h"
#include "consensus/replica/replica.h"
#include "unit/consensus/fake_node.h"

namespace sitelog::consensus {

// Keeps what the Replica saves, sends and publishes. Its state jobs run only when a test runs them.
struct RecordingNode final : FakeNode {
  Lsn get_flushed_lsn() const override { return std::min(end.lsn, max_flushed_lsn); }
  Lsn get_replayed_lsn() const override { return std::min(end.lsn, max_replayed_lsn); }
  Lsn get_verified_lsn() const override { return std::min(get_flushed_lsn(), damaged_lsn); }
  Lsn get_max_end_lsn() const override { return std::max(end.lsn, faulty_end_lsn); }
  void raise_max_end_lsn(Lsn lsn) override {
    faulty_end_lsn = faulty_end_lsn == Lsn::max() ? lsn : std::max(faulty_end_lsn, lsn);
  }
  Result<> limit_max_end_lsn(Lsn lsn) override {
    faulty_end_lsn = std::min(faulty_end_lsn, lsn);
    return {};
  }
  Result<> save_state(const DurableState& state) override {
    if (is_state_volume_full) return make_error("no space left");
    saved_state = state;
    return {};
  }
  void start_state_job(std::function<void()> job, std::function<void()> on_done) override {
    state_jobs.emplace_back(std::move(job), std::move(on_done));
  }
  void stop_state_jobs() override {
    for (const auto& [job, on_done] : std::exchange(state_jobs, {})) job();
  }
  void send_message(const std::string& /*peer*/, const PeerMessage& message) override {
    if (message.has_ack()) ack = message.ack();
    if (message.has_node_status()) status = message.node_status();
  }
  void publish_serving_state(std::shared_ptr<const ServingState> state) override { serving_state = *state; }

  void run_state_jobs() {
    for (const auto& [job, on_done] : std::exchange(state_jobs, {})) {
      job();
      on_done();
    }
  }

  Lsn max_flushed_lsn = Lsn::max();
  Lsn max_replayed_lsn = Lsn::max();
  Lsn damaged_lsn = Lsn::max();
  Lsn faulty_end_lsn;
  bool is_state_volume_full = false;
  DurableState saved_state;
  std::vector<std::pair<std::function<void()>, std::function<void()>>> state_jobs;
  std::optional<replication::Ack> ack;
  NodeStatus status;
  ServingState serving_state;
};

// A cluster of main1 and dr1 in epoch 1, of which one node runs. Its first process takes kFirstIncarnation as
// its token, and the activation view lists that.
class ReplicaFixture : public testing::Test {
 protected:
  static constexpr std::uint64_t kFirstIncarnation = 77;
  static constexpr std::uint64_t kDirectoryId = 55;

  explicit ReplicaFixture(const std::string& rule = "ANY 1 OF remote") {
    for (const char* name : {"main1", "dr1"}) {
      config::NodeConfig& node = config_.nodes.emplace_back();
      node.name = node.site = node.client_address = node.peer_address = name;
    }
    config_.monitors.emplace_back().name = "monitor";
    config_.rule = rule;
    record_ = get_or_throw(make_initial_record(config_, 1));
    record_.set_primary("main1");
    record_.set_primary_incarnation(kFirstIncarnation);
    activate_epoch(0);
    *node_.saved_state.mutable_record() = record_;
    node_.saved_state.mutable_owner()->set_cluster_id(record_.cluster_id());
    node_.saved_state.set_directory_id(kDirectoryId);
  }

  View make_test_view(std::uint64_t sequence, std::uint64_t commit_lsn, std::uint64_t token,
                      std::uint64_t directory_id = kDirectoryId) const {
    std::array<NodeIdentity, 2> identities;
    for (NodeIdentity& identity : identities) {
      identity.set_token(token);
      identity.set_directory_id(directory_id);
    }
    return make_view(config_.get_rule_members(), Epoch{record_.epoch()}, sequence, Lsn{commit_lsn},
                     make_full_roles(2, 0), identities);
  }

  void claim_epoch() {
    record_.set_version(record_.version() + 1);
    record_.set_fence_epoch(record_.fence_epoch() + 1);
    record_.set_claim_id(1000 + record_.fence_epoch());
  }

  void activate_epoch(std::uint64_t start_lsn) {
    if (record_.fence_epoch() == record_.epoch()) claim_epoch();
    record_.set_version(record_.version() + 1);
    record_.set_epoch(record_.fence_epoch());
    EpochEntry& entry = *record_.add_history();
    entry.set_epoch(record_.epoch());
    entry.set_claim_id(record_.claim_id());
    entry.set_start_lsn(start_lsn);
    *record_.mutable_view() = make_test_view(kActivationViewSequence, start_lsn, kFirstIncarnation);
  }

  // Starts a process on the saved state and the boot page. It hears from no other process.
  Replica& start_process(const std::string& name = "dr1") {
    if (!replica_) node_.saved_state.mutable_owner()->set_node_name(name);
    node_.state_jobs.clear();
    node_.ack.reset();
    replica_.emplace(config_, name, ++incarnation_, node_.saved_state, node_, node_, page_, node_.time);
    replica_->handle_tick(node_.time);
    finish_awaited_saves();
    return *replica_;
  }

  // The same, and then a monitor sends it `record_`.
  Replica& start_replica(const std::string& name = "dr1") {
    Replica& replica = start_process(name);
    send_record();
    EXPECT_TRUE(replica.make_status().is_registered());
    return replica;
  }

  void send_record(const std::string& peer = "monitor") {
    PeerMessage message;
    *message.mutable_record() = record_;
    replica_.value().handle_message(node_.time, peer, message);
    finish_awaited_saves();
  }

  void finish_awaited_saves() {
    while (!are_saves_slow_ && !replica_.value().get_local_state().is_durable() && !node_.state_jobs.empty())
      node_.run_state_jobs();
  }

  Heartbeat make_heartbeat(std::uint64_t end_lsn) const {
    Heartbeat heartbeat;
    heartbeat.set_epoch(record_.epoch());
    heartbeat.set_claim_id(record_.history().rbegin()->claim_id());
    heartbeat.set_standby_incarnation(incarnation_);
    heartbeat.set_end_lsn(end_lsn);
    return heartbeat;
  }

  void send_heartbeat(const Heartbeat& heartbeat) {
    PeerMessage message;
    *message.mutable_heartbeat() = heartbeat;
    replica_.value().handle_message(node_.time, "main1", message);
  }

  void send_view(const View& view) {
    Heartbeat heartbeat = make_heartbeat(std::max(view.commit_lsn(), node_.end.lsn.get_offset()));
    *heartbeat.mutable_view() = view;
    send_heartbeat(heartbeat);
  }

  // Ticks for `duration`, and calls `step` before each tick.
  void advance_time(
      Duration duration, const std::function<void()>& step = [] {}) {
    for (const TimePoint end_time = node_.time + duration; node_.time < end_time;) {
      node_.time += kTickInterval;
      step();
      replica_.value().handle_tick(node_.time);
      finish_awaited_saves();
    }
  }

  NodeStatus get_status() const { return replica_.value().make_status(); }

  config::Config config_;
  ClusterRecord record_;
  RecordingNode node_;
  MemoryBootPageStorage page_;
  bool are_saves_slow_ = false;  // The test runs the saves that a role or a report waits for, too.
  std::uint64_t incarnation_ = kFirstIncarnation - 1;
  std::optional<Replica> replica_;
};

}  // namespace sitelog::consensus
