// Which standbys the primary treats as lagging, at 80 MB/s and the smallest valid max_voter_lag.
#include <gmock/gmock.h>

#include <map>

#include "consensus/record/record.h"
#include "consensus/replica/primary.h"
#include "unit/consensus/fake_node.h"

namespace sitelog::consensus {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr std::uint64_t kBytesPerTick = 1'600'000;

struct RoutingObserver final : FakeNode {
  void send_message(const std::string& peer, const PeerMessage& message) override {
    if (!message.has_heartbeat()) return;
    std::vector<std::string>& sources = source_histories[peer];
    if (sources.empty() || sources.back() != message.heartbeat().sources().source())
      sources.push_back(message.heartbeat().sources().source());
  }

  std::map<std::string, std::vector<std::string>> source_histories;
};

class StandbyLagTest : public testing::Test {
 protected:
  StandbyLagTest() {
    for (const std::string name : {"main1", "main2", "dr1", "dr2"}) {
      config::NodeConfig& node = config_.nodes.emplace_back();
      node.name = name;
      node.site = name.substr(0, name.size() - 1);
    }
    config_.replication.max_voter_lag_bytes = kMiB;
    record_ = get_or_throw(make_initial_record(config_, 1));
    record_.set_primary("main1");
    record_.set_epoch(1);
    record_.add_history()->set_epoch(1);
    for (const char* name : {"main2", "dr1", "dr2"}) record_.add_voters(name);
    primary_.emplace(config_, membership_.emplace(Membership::load(record_)), record_, node_, node_, engine_,
                     0, now_);
    engine_.join_epoch(Epoch{1}, membership_->get_rule().get_members(), 0);
  }

  // Each standby in `ack_delays_` acknowledges the log that was appended that long ago.
  void run_load(Duration duration) {
    Primary& primary = primary_.value();
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += kTickInterval) {
      node_.end.lsn = node_.end.lsn + kBytesPerTick;
      for (const auto& [name, delay] : ack_delays_) primary.handle_ack(name, make_ack(delay), now_);
      primary.supervise_epoch(record_, "", /*can_change_voters=*/true, now_);
      if (!primary.get_write_refusal().empty()) last_refusal_ = primary.get_write_refusal();
      if (const PrimaryStatus status = primary.make_status(); status.has_voter_request()) {
        *record_.mutable_voters() = status.voter_request().voters();
        primary.adopt_record(record_);
        ++voter_change_count_;
      }
    }
  }

  replication::Ack make_ack(Duration delay) const {
    const Lsn delay_lsn{kBytesPerTick * static_cast<std::uint64_t>(delay / kTickInterval)};
    replication::Ack ack;
    ack.set_epoch(1);
    ack.set_received_lsn(node_.end.lsn - delay_lsn);
    ack.set_flushed_lsn(ack.received_lsn());
    ack.set_replayed_lsn(ack.received_lsn());
    return ack;
  }

  std::map<std::string, Duration> ack_delays_{{"main2", 40ms}, {"dr1", 60ms}, {"dr2", 60ms}};
  config::Config config_;
  ClusterRecord record_;
  RoutingObserver node_;
  replication::Engine engine_{node_, config_.replication.window_bytes, /*seed=*/0};
  TimePoint now_{1000s};
  std::optional<Membership> membership_;
  std::optional<Primary> primary_;
  std::string last_refusal_;
  int voter_change_count_ = 0;
};

TEST_F(StandbyLagTest, UncommittedLogIsNoLag) {
  for (auto& [name, delay] : ack_delays_) delay = 1500ms;
  run_load(10s);
  EXPECT_EQ(last_refusal_, "");
  EXPECT_EQ(voter_change_count_, 0);
  for (const auto& [name, sources] : node_.source_histories)
    EXPECT_THAT(sources, ElementsAre("main1")) << name;
}

TEST_F(StandbyLagTest, SpareThatKeepsPaceOnALongerRouteStaysAVoter) {
  ack_delays_["dr2"] = 900ms;
  run_load(10s);
  EXPECT_EQ(voter_change_count_, 0);
  EXPECT_THAT(node_.source_histories["dr2"], ElementsAre("main1"));
  ack_delays_.erase("dr1");
  primary_.value().handle_peer_state("dr1", PeerState::kRefused);
  run_load(3s);
  EXPECT_EQ(last_refusal_, "");
}

TEST_F(StandbyLagTest, LaggingStandbyLeavesAndReturnsOnce) {
  run_load(3s);
  for (const Duration delay : {1500ms, 800ms, 1500ms, 800ms}) {
    ack_delays_["dr2"] = delay;
    run_load(3s);
    EXPECT_THAT(record_.voters(), ElementsAre("main2", "dr1"));
  }
  for (const Duration delay : {400ms, 800ms}) {
    ack_delays_["dr2"] = delay;
    run_load(3s);
    EXPECT_THAT(record_.voters(), ElementsAre("main2", "dr1", "dr2"));
  }
  EXPECT_EQ(voter_change_count_, 2);
  EXPECT_THAT(node_.source_histories["dr2"], ElementsAre("main1", "dr1", "main1"));
  EXPECT_EQ(last_refusal_, "");
}

TEST_F(StandbyLagTest, DelayBelowMaxVoterLagIsNoLag) {
  config_.replication.max_voter_lag_bytes = 256 * kMiB;
  ack_delays_["dr2"] = 1500ms;
  run_load(10s);
  EXPECT_EQ(voter_change_count_, 0);
}

TEST_F(StandbyLagTest, WritesAreRefusedAtOnceWhenOnlyALaggingStandbyRemains) {
  ack_delays_["dr2"] = 1500ms;
  run_load(5s);
  ack_delays_.erase("dr1");
  primary_.value().handle_peer_state("dr1", PeerState::kRefused);
  run_load(kTickInterval);
  EXPECT_THAT(last_refusal_, HasSubstr("dr2 is 115 MiB behind"));
}

}  // namespace
}  // namespace sitelog::consensus
