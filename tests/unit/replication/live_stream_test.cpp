// The live log at 80 MB/s on networks with a bottleneck. All times are simulated.
#include "replication/live_stream.h"

#include "engine_fixture.h"

namespace sitelog::replication {
namespace {

constexpr Epoch kEpoch{1};
constexpr std::size_t kDr1 = 4;
constexpr Duration kFrameInterval = 400us;
constexpr std::size_t kFrameBytes = 32'500;

class LiveStreamTest : public EngineFixture {
 protected:
  struct Outcome {
    double p99_ms = 0;
    double max_gap_ms = 0;
    double copy_count = 0;  // That the primary sent.
  };

  void start_cluster(const std::vector<std::size_t>& site_sizes = {4, 2}, bool is_local_site_needed = false) {
    create_nodes(site_sizes);
    rule_ = get_or_throw(rule::Rule::parse(config::kDefaultRule, members_));
    for (Node& node : nodes_) node.engine.join_epoch(kEpoch, members_, node.index);
    nodes_[0].engine.get_sender().set_source(ObjectKind::kLog, &source_);
    standbys_.emplace(config_, members_, 0, 0, Lsn{}, get_now());
    stream_.emplace(nodes_[0].engine, *rule_, 0, *standbys_, Position{kEpoch},
                    config_.replication.window_bytes, [](std::size_t) { return Duration{}; });
    stream_->set_local_site_needed(is_local_site_needed);
    if (is_local_site_needed)
      rule_ = get_or_throw(rule::Rule::parse("ANY 2 OF local AND ANY 1 OF remote", members_));
    for (std::size_t index = 1; index < nodes_.size(); ++index) {
      receivers_
          .emplace_back(nodes_[index].engine, make_log_object(kEpoch), 0, [this, index] { send_ack(index); })
          .set_sources({{"node0"}});
      repeat_action(kTickInterval, [this, index] { send_ack(index); });
    }
    scheduler_.run_for(100ms);
    repeat_action(kFrameInterval, [this] { append_frame(); });
  }

  Outcome measure_load(Duration duration) {
    delays_.clear();
    byte_counts_.clear();
    max_gap_ = {};
    commit_time_ = get_now();
    const Lsn start_lsn = end_lsn_;
    scheduler_.run_for(duration);
    for (const auto& [end_lsn, time] : uncommitted_) delays_.push_back(get_now() - time);
    std::ranges::sort(delays_);
    const std::uint64_t sent_bytes = count_bytes([](const Flow& flow) { return flow.sender == 0; });
    return {to_fractional_milliseconds(delays_[delays_.size() * 99 / 100]),
            to_fractional_milliseconds(std::max(max_gap_, get_now() - commit_time_)),
            static_cast<double>(sent_bytes) / static_cast<double>(end_lsn_ - start_lsn)};
  }

  void expect_current_standbys() {
    for (std::size_t index = 1; index < nodes_.size(); ++index) {
      if (nodes_[index].is_stopped) continue;
      EXPECT_LT(end_lsn_ - Lsn{receivers_[index - 1].get_offset()}, kMiB) << "index=" << index;
    }
  }

  Duration get_frame_interval() const { return stream_->get_frame_interval(); }

  std::size_t get_ack_count(std::size_t index) { return ack_counts_[index]; }

  void append_frame(std::size_t byte_count = kFrameBytes) {
    builder_.start_frame(end_lsn_, 0);
    builder_.append_record(PatternSource::make_bytes(0, byte_count).get_view());
    const log::Frame frame = builder_.seal({.epoch = kEpoch, .lsn = end_lsn_});
    end_lsn_ = frame.get_end_lsn();
    uncommitted_.emplace_back(end_lsn_, get_now());
    stream_->send_frame(frame, get_now());
  }

  // The requests that a stall of `duration` has delayed.
  void append_backlog(Duration duration) {
    for (int index = 0; index < duration / kFrameInterval; ++index)
      scheduler_.schedule(20us * index, [this] { append_frame(); });
  }

 private:
  void send_ack(std::size_t index) {
    if (nodes_[index].is_stopped) return;
    Receiver& receiver = receivers_[index - 1];
    while (!receiver.take_bytes().empty()) {
    }
    ++ack_counts_[index];
    Ack ack;
    ack.set_received_lsn(receiver.get_offset());
    ack.set_flushed_lsn(receiver.get_offset());
    ack.set_limit_lsn(receiver.get_offset() + config_.replication.window_bytes);
    nodes_[index].engine.get_scheduler().report_delays(ack, get_now());
    receiver.set_limits(0, ack.limit_lsn());
    scheduler_.schedule(get_delay({index, 0}), [this, index, ack] {
      standbys_->record_ack(index, ack, get_now());
      stream_->update_live_nodes(get_now());
      const Lsn commit_lsn =
          rule_->compute_quorum_lsn(0, standbys_->get_acknowledging(), standbys_->get_acked_lsns());
      for (; !uncommitted_.empty() && uncommitted_.front().first <= commit_lsn; uncommitted_.pop_front()) {
        delays_.push_back(get_now() - uncommitted_.front().second);
        max_gap_ = std::max(max_gap_, get_now() - std::exchange(commit_time_, get_now()));
      }
    });
  }

  config::Config config_;
  std::optional<rule::Rule> rule_;
  std::optional<ProgressTable> standbys_;
  std::optional<LiveStream> stream_;
  PatternSource source_;
  std::deque<Receiver> receivers_;
  log::FrameBuilder builder_;
  Lsn end_lsn_;
  std::deque<std::pair<Lsn, TimePoint>> uncommitted_;
  std::vector<Duration> delays_;
  std::map<std::size_t, std::size_t> ack_counts_;  // By member index.
  TimePoint commit_time_;
  Duration max_gap_{};
};

TEST_F(LiveStreamTest, UnlimitedNetworkUsesThreeCopiesAndOneFlow) {
  start_cluster();
  const Outcome outcome = measure_load(500ms);
  EXPECT_LT(outcome.p99_ms, 4.5);
  EXPECT_NEAR(outcome.copy_count, 3, 0.02);
  EXPECT_EQ(count_bytes([](const Flow& flow) { return flow.index != 0; }), 0);
  expect_current_standbys();
}

TEST_F(LiveStreamTest, LocalSiteThatEveryCommitSetNeedsGetsTwoCopies) {
  start_cluster({4, 2}, /*is_local_site_needed=*/true);
  const Outcome outcome = measure_load(500ms);
  EXPECT_LT(outcome.p99_ms, 4.5);
  EXPECT_NEAR(outcome.copy_count, 4, 0.02);
}

// The parameter is the standby that stalls. One local standby forwards to another, and commits need one of
// them.
class StalledStandbyTest : public LiveStreamTest, public testing::WithParamInterface<std::size_t> {};

TEST_P(StalledStandbyTest, DelaysCommitsThatNeedTwoLocalStandbysOnceAndBriefly) {
  start_cluster({4, 2}, /*is_local_site_needed=*/true);
  measure_load(500ms);
  nodes_[GetParam()].resume_time = get_now() + 1s;
  EXPECT_LT(measure_load(100ms).max_gap_ms, 20);
  EXPECT_LT(measure_load(2s).max_gap_ms, 2);
}

INSTANTIATE_TEST_SUITE_P(Standbys, StalledStandbyTest, testing::Range<std::size_t>(1, 6));

// The second pause begins before any sample is on time again, and is longer.
TEST_F(LiveStreamTest, ConsecutivePausesOfAStandbyAreNoQueue) {
  start_cluster();
  repeat_action(50'300us, [this] {
    Node& standby = nodes_[kDr1];
    standby.resume_time = get_now() + 2ms;
    scheduler_.schedule(2010us, [&, this] { standby.resume_time = get_now() + 4ms; });
  });
  EXPECT_NEAR(measure_load(2s).copy_count, 3, 0.05);
  EXPECT_EQ(count_bytes([](const Flow& flow) { return flow.index != 0; }), 0);
}

TEST_F(LiveStreamTest, FramesAreSpacedOnlyWhileEverySiteHasAQueue) {
  start_cluster();
  limit_rate(750, [](const Flow& flow) { return flow.sender < kDr1 && flow.receiver >= kDr1; });
  scheduler_.run_for(100ms);
  EXPECT_EQ(get_frame_interval(), Duration{});
  const auto bottleneck = limit_rate(1200, [](const Flow& flow) { return flow.sender == 0; });
  scheduler_.run_for(100ms);
  EXPECT_GT(get_frame_interval(), Duration{});
  bandwidth_.remove_bottleneck(bottleneck);
  scheduler_.run_for(2s);
  EXPECT_EQ(get_frame_interval(), Duration{});
}

// The parameters are the bottleneck and the standby that fails.
class BottleneckTest : public LiveStreamTest,
                       public testing::WithParamInterface<std::tuple<std::string, std::size_t>> {
 protected:
  BottleneckTest() {
    const std::string& name = std::get<0>(GetParam());
    if (name == "link")
      limit_rate(750, [](const Flow& flow) { return flow.sender < kDr1 && flow.receiver >= kDr1; });
    if (name == "path")
      limit_rate(20, [](const Flow& flow) { return flow.sender == 0 && flow.receiver >= kDr1; });
    if (name == "flows")
      limit_rate(
          240, [](const Flow&) { return true; }, /*is_per_flow=*/true);
    if (name == "some_flows")
      limit_rate(
          40, [](const Flow& flow) { return flow.index % 4 == 0; }, /*is_per_flow=*/true);
    if (name == "egress") limit_rate(1650, [](const Flow& flow) { return flow.sender == 0; });
    start_cluster();
    scheduler_.run_for(700ms);
  }
};
INSTANTIATE_TEST_SUITE_P(Cases, BottleneckTest,
                         testing::Combine(testing::Values("link", "path", "flows", "some_flows", "egress"),
                                          testing::Values(1, kDr1)));

TEST_P(BottleneckTest, HoldsTheLatencyAndBypassesAPausedStandby) {
  EXPECT_LT(measure_load(2s).p99_ms, 10);
  expect_current_standbys();
  nodes_[std::get<1>(GetParam())].is_stopped = true;
  EXPECT_LT(measure_load(500ms).max_gap_ms, 20);
  expect_current_standbys();
}

TEST_P(BottleneckTest, BypassesAKilledStandby) {
  kill_node(std::get<1>(GetParam()));
  EXPECT_LT(measure_load(300ms).max_gap_ms, 30);
  expect_current_standbys();
}

// The parameter is the duration of the stall that causes the burst, in milliseconds.
class BurstTest : public LiveStreamTest, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Stalls, BurstTest, testing::Values(20, 50, 100, 150, 200, 300));

TEST_P(BurstTest, DrainsOnANearlyFullLinkWithFewDuplicates) {
  const auto is_on_link = [](const Flow& flow) { return flow.sender < kDr1 && flow.receiver >= kDr1; };
  limit_rate(750, is_on_link);
  start_cluster();
  scheduler_.run_for(1500ms);
  const Duration stall = 1ms * GetParam();
  const Duration drain_time = 8 * stall;  // The link has 15% to spare, so the least is 6.7 stalls.
  append_backlog(stall);
  EXPECT_LT(measure_load(drain_time).p99_ms, to_fractional_milliseconds(stall + 10ms));
  EXPECT_LT(count_bytes(is_on_link), 1.05 * kFrameBytes * ((stall + drain_time) / kFrameInterval));
  EXPECT_LT(measure_load(200ms).p99_ms, 10);
}

enum class StandbyFault : std::uint8_t { kKilled, kSilent, kReceivesNothing };

// The parameters are the milliseconds from the start of the backlog to the fault, the standby that fails, and
// its fault. The link has room for 150,000 transfers/s. Commits need two local standbys, as they do under the
// guard once a remote one has failed.
class BacklogFaultTest : public LiveStreamTest,
                         public testing::WithParamInterface<std::tuple<int, std::size_t, StandbyFault>> {};
INSTANTIATE_TEST_SUITE_P(Cases, BacklogFaultTest,
                         testing::Combine(testing::Values(2, 30, 45), testing::Values(1, kDr1, kDr1 + 1),
                                          testing::Values(StandbyFault::kKilled, StandbyFault::kSilent,
                                                          StandbyFault::kReceivesNothing)));

TEST_P(BacklogFaultTest, StopsCommitsForAtMost50Ms) {
  const auto [fault_delay_ms, index, fault] = GetParam();
  limit_rate(2500, [](const Flow& flow) { return flow.sender < kDr1 && flow.receiver >= kDr1; });
  start_cluster({4, 2}, /*is_local_site_needed=*/true);
  scheduler_.run_for(700ms);
  append_backlog(300ms);
  scheduler_.run_for(1ms * fault_delay_ms);
  if (fault == StandbyFault::kKilled) kill_node(index);
  if (fault == StandbyFault::kSilent) nodes_[index].is_stopped = true;
  if (fault == StandbyFault::kReceivesNothing) nodes_[index].resume_time = get_now() + 10s;
  EXPECT_LE(measure_load(500ms).max_gap_ms, 50);
}

// The one flow in use is fast, so the slow ones have no samples when the first burst activates them.
TEST_F(LiveStreamTest, BurstsAvoidSlowFlows) {
  for (const bool is_slow : {false, true}) {
    limit_rate(
        is_slow ? 40 : 2000, [=](const Flow& flow) { return (flow.index % 4 == 3) == is_slow; },
        /*is_per_flow=*/true);
  }
  start_cluster();
  for (const Duration backlog : {40ms, 10ms, 80ms, 20ms}) {
    scheduler_.run_for(1s);
    append_backlog(backlog);
    const Outcome outcome = measure_load(500ms);
    EXPECT_LT(outcome.max_gap_ms, 10) << "backlog=" << backlog / 1ms;
  }
}

TEST_F(LiveStreamTest, OnlyAFastPathWithSeveralFlowsSendsWholeFrames) {
  constexpr std::size_t kFullFrameBytes = 256 * kKiB;
  limit_rate(
      500, [](const Flow&) { return true; }, /*is_per_flow=*/true);
  start_cluster();
  const auto find_busiest_path = [&]() -> const Path& {
    const Path& first = nodes_[0].engine.get_scheduler().get_member_path(kDr1);
    const Path& second = nodes_[0].engine.get_scheduler().get_member_path(kDr1 + 1);
    return first.estimate_bytes_per_round_trip() > second.estimate_bytes_per_round_trip() ? first : second;
  };
  const auto get_max_chunk_bytes = [&] {
    return find_busiest_path().get_max_chunk_bytes(nodes_[0].engine.get_scheduler().is_log_fast(get_now()));
  };
  scheduler_.run_for(1s);
  ASSERT_GT(find_busiest_path().make_status(get_now()).flow_count(), 1);
  EXPECT_LT(get_max_chunk_bytes(), kFullFrameBytes);

  repeat_action(1ms, [this] { append_frame(kFullFrameBytes); });
  scheduler_.run_for(1500ms);
  EXPECT_LT(measure_load(300ms).p99_ms, 15);  // A full frame occupies a flow for 4 ms.
  ASSERT_GT(find_busiest_path().make_status(get_now()).flow_count(), 1);
  EXPECT_GT(get_max_chunk_bytes(), kFullFrameBytes);
}

// 300,000 transfers/s in 20,000 frames/s, for 300 ms.
class FastLogTest : public LiveStreamTest {
 protected:
  FastLogTest() {
    start_cluster();
    scheduler_.run_for(500ms);
    for (int index = 0; index < 5250; ++index)
      scheduler_.schedule(300ms * index / 5250, [this] { append_frame(); });
    scheduler_.run_for(50ms);
  }
};

TEST_F(FastLogTest, IsBatchedSoonAfterItsStartAndNotAfterItsEnd) {
  const std::size_t old_ack_count = get_ack_count(kDr1);
  EXPECT_LT(measure_load(200ms).p99_ms, 10);
  EXPECT_LT(get_ack_count(kDr1) - old_ack_count, 1000);  // For 4,000 frames.
  scheduler_.run_for(200ms);
  EXPECT_FALSE(nodes_[0].engine.get_scheduler().is_log_fast(get_now()));
  expect_current_standbys();
}

TEST_F(FastLogTest, BypassesAKilledStandby) {
  kill_node(kDr1);
  EXPECT_LT(measure_load(200ms).max_gap_ms, 30);
}

TEST_F(FastLogTest, BypassesAPausedStandby) {
  nodes_[kDr1].is_stopped = true;
  EXPECT_LT(measure_load(200ms).max_gap_ms, 20);
}

TEST_F(LiveStreamTest, ChunksLeaveAFlowThatBecomesSlow) {
  start_cluster();
  scheduler_.run_for(500ms);
  limit_rate(
      40, [&](const Flow& flow) { return is_cross_site(flow) && flow.index % 4 == 0; }, /*is_per_flow=*/true);
  EXPECT_LT(measure_load(500ms).p99_ms, 25);
}

// Catches: send_each_frame_to_slow_site
TEST_F(LiveStreamTest, SiteBehindASlowPathAcknowledgesFramesInBatches) {
  limit_rate(20, [](const Flow& flow) { return flow.sender == 0 && flow.receiver >= kDr1; });
  start_cluster();
  repeat_action(100us, [this] { append_frame(2000); });
  scheduler_.run_for(700ms);
  const std::size_t old_ack_count = get_ack_count(kDr1);
  EXPECT_LT(measure_load(500ms).p99_ms, 10);
  EXPECT_LT(get_ack_count(kDr1) - old_ack_count, 1500);  // For 6,250 frames.
}

TEST_F(LiveStreamTest, DetourEndsAndSecondCopyReturnsWhenThePathRecovers) {
  start_cluster();
  const auto bottleneck =
      limit_rate(20, [](const Flow& flow) { return flow.sender == 0 && flow.receiver >= kDr1; });
  scheduler_.run_for(300ms);
  bandwidth_.remove_bottleneck(bottleneck);
  scheduler_.run_for(2500ms);
  EXPECT_NEAR(measure_load(200ms).copy_count, 3, 0.02);
  EXPECT_LT(count_bytes([&](const Flow& flow) { return flow.sender != 0 && is_cross_site(flow); }),
            100 * kKiB);
}

TEST_F(LiveStreamTest, StandbyThatItsSiteCannotReachGetsItsOwnCopy) {
  start_cluster();
  limit_rate(1, [](const Flow& flow) { return flow.sender != 0 && flow.receiver == 3; });
  scheduler_.run_for(600ms);
  EXPECT_NEAR(measure_load(200ms).copy_count, 4, 0.02);
  expect_current_standbys();
}

TEST_F(LiveStreamTest, FourSitesGetTwoCopiesEachAndOneWhenCapped) {
  start_cluster({4, 4, 4, 4});
  EXPECT_NEAR(measure_load(100ms).copy_count, 7, 0.05);
  limit_rate(3200, [](const Flow& flow) { return flow.sender == 0; });
  scheduler_.run_for(500ms);
  EXPECT_NEAR(measure_load(200ms).copy_count, 4, 0.05);
  expect_current_standbys();
}

}  // namespace
}  // namespace sitelog::replication
