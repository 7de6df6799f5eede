#include <gtest/gtest.h>

#include "consensus/record/record.h"
#include "consensus/replica/replica.h"
#include "unit/consensus/fake_node.h"

namespace sitelog::consensus {
namespace {

constexpr std::uint64_t kIncarnation = 77;

struct PublishingNode final : FakeNode {
  Lsn get_replayed_lsn() const override { return replayed_lsn; }
  void publish_serving_state(std::shared_ptr<const ServingState> new_state) override { state = *new_state; }

  Lsn replayed_lsn;
  ServingState state;
};

// The standby dr1 starts with 1,000 bytes of log, none of which it has replayed.
class ServingStateTest : public testing::Test {
 protected:
  ServingStateTest() {
    for (const char* name : {"main1", "dr1"}) {
      config::NodeConfig& node = config_.nodes.emplace_back();
      node.name = node.site = node.client_address = name;
    }
    config_.monitors.emplace_back().name = "monitor";
    config_.rule = "ANY 1 OF remote AT replayed";
    record_ = get_or_throw(make_initial_record(config_, 1));
    record_.set_primary("main1");
    activate_epoch(0);
    *durable_state_.mutable_record() = record_;
    durable_state_.mutable_owner()->set_node_name("dr1");
    durable_state_.mutable_owner()->set_cluster_id(record_.cluster_id());
    node_.end = {Epoch{1}, Lsn{1000}};
  }

  void activate_epoch(std::uint64_t start_lsn) {
    record_.set_version(record_.version() + 2);
    record_.set_epoch(record_.epoch() + 1);
    record_.set_fence_epoch(record_.epoch());
    EpochEntry& entry = *record_.add_history();
    entry.set_epoch(record_.epoch());
    entry.set_start_lsn(start_lsn);
  }

  void start_replica() {
    replica_.emplace(config_, "dr1", kIncarnation, durable_state_, node_, node_, node_.time);
  }

  void register_replica() {
    PeerMessage message;
    Registration& registration = *message.mutable_registration();
    registration.set_incarnation(kIncarnation);
    *registration.mutable_record() = record_;
    replica_.value().handle_message(node_.time, "monitor", message);
    registration.mutable_observation()->set_start_count(1);
    registration.mutable_observation()->set_incarnation(kIncarnation);
    replica_.value().handle_message(node_.time, "monitor", message);
  }

  void send_heartbeat(std::uint64_t commit_lsn) {
    PeerMessage message;
    Heartbeat& heartbeat = *message.mutable_heartbeat();
    heartbeat.set_epoch(record_.epoch());
    heartbeat.set_standby_incarnation(kIncarnation);
    heartbeat.set_end_lsn(commit_lsn);
    heartbeat.set_commit_lsn(commit_lsn);
    replica_.value().handle_message(node_.time, "main1", message);
  }

  const ServingState& run_for(Duration duration) {
    for (const TimePoint end_time = node_.time + duration; node_.time < end_time; node_.time += kTickInterval)
      replica_.value().handle_tick(node_.time);
    return node_.state;
  }

  config::Config config_;
  ClusterRecord record_;
  DurableState durable_state_;
  PublishingNode node_;
  std::optional<Replica> replica_;
};

TEST_F(ServingStateTest, UnregisteredNodeNamesNoPrimary) {
  start_replica();
  EXPECT_EQ(run_for(1s).primary_client_address, "");
  register_replica();
  EXPECT_EQ(node_.state.primary_client_address, "main1");
}

TEST_F(ServingStateTest, InheritsTheLogAtItsStartUntilAnEpochVoidsIt) {
  start_replica();
  register_replica();
  EXPECT_TRUE(node_.state.is_readable);
  EXPECT_EQ(node_.state.inherited_lsn, Lsn{1000});
  node_.end.lsn = Lsn{2000};
  EXPECT_EQ(run_for(1s).inherited_lsn, Lsn{1000});

  activate_epoch(600);
  PeerMessage message;
  *message.mutable_record() = record_;
  replica_.value().handle_message(node_.time, "monitor", message);
  node_.end = {Epoch{2}, Lsn{2000}};
  EXPECT_EQ(run_for(1s).inherited_lsn, Lsn{600});
}

TEST_F(ServingStateTest, SuspectInheritsTheLogThatItCaughtUpWith) {
  durable_state_.set_suspect_reason("its data directory was empty");
  start_replica();
  register_replica();
  send_heartbeat(5000);
  EXPECT_FALSE(run_for(1s).is_readable);
  node_.end.lsn = Lsn{5000};
  EXPECT_TRUE(run_for(kTickInterval).is_readable);
  EXPECT_EQ(node_.state.inherited_lsn, Lsn{5000});
}

TEST_F(ServingStateTest, IsStalledWhileItsReplayOrItsLogStopsShortOfACommit) {
  start_replica();
  register_replica();
  EXPECT_FALSE(run_for(2 * kStallTimeout).is_stalled);
  for (const std::uint64_t commit_lsn : {1000, 2000}) {
    send_heartbeat(commit_lsn);
    EXPECT_FALSE(run_for(kStallTimeout / 2).is_stalled);
    EXPECT_TRUE(run_for(kStallTimeout).is_stalled);
    node_.replayed_lsn = node_.end.lsn = Lsn{commit_lsn};
    send_heartbeat(commit_lsn);
    EXPECT_FALSE(run_for(kTickInterval).is_stalled);
  }
}

}  // namespace
}  // namespace sitelog::consensus
