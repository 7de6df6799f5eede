// Catch-up from several holders. All times are simulated.
#include "engine_fixture.h"
#include "replication/frame_assembler.h"

namespace sitelog::replication {
namespace {

// node0 receives from node1 and node2 in its site, and node3 in another.
class ReceiverTest : public EngineFixture {
 protected:
  ReceiverTest() {
    create_nodes({3, 1});
    for (Node& node : nodes_) node.engine.get_sender().set_source(ObjectKind::kLog, &sources_.at(node.index));
    receiver_.emplace(nodes_[0].engine, Object{}, 0, [this] { take_bytes(); });
  }

  void start_copy(const Sources& sources, const std::array<double, 3>& megabytes_per_second) {
    for (std::size_t index = 1; index < nodes_.size(); ++index)
      limit_rate(8 * megabytes_per_second.at(index - 1),
                 [index](const Flow& flow) { return flow.sender == index; });
    receiver_->set_sources(sources);
    take_bytes();
  }

  void take_bytes() {
    for (SharedBytes bytes = receiver_->take_bytes(); !bytes.empty(); bytes = receiver_->take_bytes())
      ASSERT_TRUE(bytes.get_view() ==
                  PatternSource::make_bytes(receiver_->get_offset() - bytes.size(), bytes.size()).get_view());
    receiver_->set_limits(UINT64_MAX, receiver_->get_offset() + 32 * kMiB);
  }

  double measure_megabytes_per_second(Duration duration) {
    const std::uint64_t start_offset = receiver_->get_offset();
    scheduler_.run_for(duration);
    return static_cast<double>(receiver_->get_offset() - start_offset) / 1e6 / to_seconds(duration);
  }
  std::uint64_t count_bytes_from(std::size_t index) const {
    return count_bytes([&](const Flow& flow) { return flow.sender == index; });
  }

  std::array<PatternSource, 4> sources_;
  std::optional<Receiver> receiver_;
};

TEST_F(ReceiverTest, RatesOfHoldersAddUp) {
  start_copy({{"node1", "node2", "node3"}}, {200, 100, 50});
  scheduler_.run_for(500ms);
  EXPECT_GT(measure_megabytes_per_second(1s), 200 + 100);
}

TEST_F(ReceiverTest, VerySlowHolderDoesNotDelayTheOthers) {
  start_copy({{"node1", "node2"}}, {0.1, 100, 100});
  EXPECT_GT(measure_megabytes_per_second(3s), 90);
}

TEST_F(ReceiverTest, FallbackIsUsedOnlyBelowTheMinimumRate) {
  start_copy({{"node1"}, {"node3"}, /*min_rate=*/30'000'000}, {50, 50, 100});
  EXPECT_NEAR(measure_megabytes_per_second(2s), 50, 3);
  EXPECT_LT(count_bytes_from(3), kKiB);
  receiver_->set_sources({{"node1"}, {"node3"}, /*min_rate=*/80'000'000});
  scheduler_.run_for(1s);
  EXPECT_GT(measure_megabytes_per_second(1s), 130);
}

TEST_F(ReceiverTest, PausedAndKilledHoldersAreReplaced) {
  start_copy({{"node1", "node2"}, {"node3"}}, {20, 20, 20});
  scheduler_.run_for(1s);
  kill_node(1);
  nodes_[2].is_stopped = true;
  scheduler_.run_for(kStallTimeout + 1s);
  EXPECT_GT(measure_megabytes_per_second(1s), 18);
}

TEST_F(ReceiverTest, ThinSharedLinkCarriesFewDuplicates) {
  limit_rate(10, [](const Flow& flow) { return flow.receiver == 0; });
  start_copy({{"node1", "node2", "node3"}}, {100, 100, 100});
  EXPECT_GT(measure_megabytes_per_second(30s), 1.15);
}

TEST_F(ReceiverTest, RateLimitSpreadsTheRequestsBetweenTicks) {
  nodes_[0].engine.set_rate_limit(600'000'000);
  receiver_->set_priority(Priority::kCatchUp);
  start_copy({{"node1", "node2"}}, {5000, 5000, 5000});
  EXPECT_NEAR(measure_megabytes_per_second(1s), 600, 40);
  for (int count = 0; count < 40; ++count) EXPECT_NEAR(measure_megabytes_per_second(5ms), 600, 450);
  receiver_->set_priority(Priority::kCommit);
  EXPECT_GT(measure_megabytes_per_second(100ms), 1200);
}

TEST_F(ReceiverTest, SubscriptionWaitsForBytesThatTheHolderStillLacks) {
  sources_[1].end_offset = 1000;
  start_copy({{"node1"}}, {100, 100, 100});
  scheduler_.run_for(100ms);
  EXPECT_EQ(receiver_->get_offset(), 1000);
  sources_[1].end_offset = 3 * kMiB;
  scheduler_.run_for(200ms);
  EXPECT_EQ(receiver_->get_offset(), 3 * kMiB);
}

TEST_F(ReceiverTest, LogIsTrimmedOnlyIfNoHolderRetainsIt) {
  sources_[1].start_offset = sources_[2].start_offset = 100;
  start_copy({{"node1"}, {"node2"}}, {10, 10, 10});
  scheduler_.run_for(3s);
  EXPECT_TRUE(receiver_->is_trimmed());
  receiver_->set_sources({{"node1"}, {"node2", "node3"}});
  EXPECT_FALSE(receiver_->is_trimmed());
  EXPECT_GT(measure_megabytes_per_second(1s), 5);
}

TEST_F(ReceiverTest, LastHolderHasNotFailedWhileItServesOtherRequests) {
  constexpr std::uint64_t kOffset = kGiB;
  sources_[1].end_offset = kOffset;
  sources_[2].start_offset = 2 * kOffset;
  start_copy({{"node1"}}, {1, 1, 1});
  scheduler_.run_for(1s);
  Receiver waiting_receiver(nodes_[0].engine, Object{}, kOffset, [] {});
  waiting_receiver.set_sources({{"node1"}, {"node2"}, /*min_rate=*/80'000'000});
  waiting_receiver.set_limits(kOffset + kMiB, kOffset + kMiB);
  for (Duration elapsed{}; elapsed < 3 * kStallTimeout; elapsed += 100ms) {
    scheduler_.run_for(100ms);
    ASSERT_FALSE(waiting_receiver.have_all_holders_failed());
  }
  nodes_[1].is_stopped = true;
  scheduler_.run_for(2 * kStallTimeout);
  EXPECT_TRUE(waiting_receiver.have_all_holders_failed());
}

TEST_F(ReceiverTest, DamagedBytesAreReportedAndRequestedFromAnotherHolder) {
  start_copy({{"node1"}, {"node2"}}, {10, 10, 10});
  scheduler_.run_for(200ms);
  receiver_->report_damage(500);
  EXPECT_EQ(receiver_->get_offset(), 500);
  scheduler_.run_for(500ms);
  EXPECT_EQ(sources_[1].damaged_offset, 500);
  EXPECT_EQ(sources_[2].damaged_offset, std::nullopt);
  EXPECT_GT(count_bytes_from(2), kMiB);
}

TEST_F(ReceiverTest, MalformedChunksAreIgnored) {
  start_copy({}, {10, 10, 10});
  const ChunkHeader header{.kind = ChunkKind::kData, .end_offset = 10};
  for (const std::string& bytes : {std::string("short"), std::string(view_bytes(header)) + "123"})
    nodes_[0].engine.handle_chunk("node1", 0, SharedBytes(bytes));
  EXPECT_EQ(receiver_->get_offset(), 0);
}

TEST(FrameAssemblerTest, RestoresFramesFromShuffledOverlappingRanges) {
  simulator::Random random(1);
  log::FrameBuilder builder;
  std::string expected;
  for (int count = 0; count < 200; ++count) {
    builder.start_frame(Lsn{expected.size()}, 0);
    builder.append_record(std::string(random.draw_index(300), static_cast<char>(count)));
    expected += builder.seal({.lsn = Lsn{expected.size()}}).get_bytes().get_view();
  }

  ReorderBuffer buffer(0);
  FrameAssembler assembler(Lsn{});
  std::string actual;
  while (actual.size() < expected.size()) {
    const std::size_t offset =
        random.draw_percent(5) ? buffer.get_offset() : random.draw_index(expected.size());
    buffer.insert_bytes(offset, SharedBytes(expected.substr(offset, 1 + random.draw_index(500))));
    for (SharedBytes bytes = buffer.take_bytes(); !bytes.empty(); bytes = buffer.take_bytes())
      assembler.append_bytes(bytes);
    while (const auto frame = get_or_throw(assembler.take_frame())) actual += frame->get_bytes().get_view();
  }
  EXPECT_TRUE(actual == expected);

  for (const std::size_t index : {std::size_t{20}, log::kFramePrefixBytes + 5}) {
    std::string damaged = expected;
    damaged[index] ^= 1;
    assembler = FrameAssembler(Lsn{});
    assembler.append_bytes(SharedBytes(damaged));
    EXPECT_FALSE(assembler.take_frame()) << "index=" << index;
  }
  assembler = FrameAssembler(Lsn{1});
  assembler.append_bytes(SharedBytes(expected));
  EXPECT_FALSE(assembler.take_frame());
}

}  // namespace
}  // namespace sitelog::replication
