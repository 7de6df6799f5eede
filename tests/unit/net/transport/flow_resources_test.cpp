#include "net/transport/flow_resources.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <latch>
#include <random>

#include "base/shared_bytes.h"
#include "base/timing.h"

namespace sitelog::net {
namespace {

TEST(ReceiveArenaTest, LaterReadsChangeNoEarlierFrame) {
  ReceiveArena arena(16 * kKiB);
  std::mt19937_64 random(1);
  std::vector<SharedBytes> frames;
  while (frames.size() < 2000) {
    const std::span<char> space = arena.get_free_space();
    std::ranges::fill(space, '\xff');
    for (std::span<char> bytes = space.first(1 + random() % space.size()); !bytes.empty();) {
      const std::size_t frame_bytes = 1 + random() % (random() % 8 == 0 ? 20 * kKiB : kKiB);
      const std::span<char> received = bytes.first(std::min(bytes.size(), frame_bytes));
      bytes = bytes.subspan(received.size());
      const auto value = static_cast<char>(frames.size() % 100);
      std::ranges::fill(received, value);
      const std::shared_ptr<char> memory = arena.allocate_frame(received, frame_bytes);
      std::fill(memory.get() + received.size(), memory.get() + frame_bytes, value);
      frames.emplace_back(memory, std::string_view(memory.get(), frame_bytes));
    }
  }
  for (std::size_t index = 0; index < frames.size(); ++index)
    ASSERT_EQ(frames[index].get_view(), std::string(frames[index].size(), static_cast<char>(index % 100)));
}

TEST(ReceiveArenaTest, SmallFramesUseNoSpace) {
  ReceiveArena arena(16 * kKiB);
  const auto frame = arena.allocate_frame(arena.get_free_space().first(64), 64);
  EXPECT_EQ(arena.get_free_space().size(), 16 * kKiB);
}

TEST(ReceiveArenaTest, SparseFramesRetainBoundedMemory) {
  ReceiveArena arena(16 * kKiB);
  std::vector<std::shared_ptr<char>> retained_frames;
  const auto receive_frame = [&](bool is_retained) {
    const std::span<char> received = arena.get_free_space().first(kKiB);
    const std::shared_ptr<char> frame = arena.allocate_frame(received, kKiB);
    if (is_retained) retained_frames.push_back(frame);
    return frame.get() == received.data();
  };
  std::size_t shared_frame_count = 0;
  for (int index = 0; index < 16'000; ++index) shared_frame_count += receive_frame(index % 16 == 0) ? 1 : 0;
  EXPECT_EQ(shared_frame_count, 16 * ReceiveArena::kMaxRetainedBufferCount);
  retained_frames.clear();
  EXPECT_TRUE(receive_frame(/*is_retained=*/false));
}

TEST(ReceiveArenaTest, LargeFramesMoveToTheirPageOffsetAndChangeNoEarlierFrame) {
  ReceiveArena arena(1 * kMiB);
  arena.set_page_offset_function(
      [](std::string_view first_bytes) { return 40 * static_cast<std::size_t>(first_bytes[0]); });
  std::mt19937_64 random(1);
  std::vector<SharedBytes> frames;
  for (char value = 0; value < 60; ++value) {
    const std::size_t frame_bytes = ReceiveArena::kMinMovedFrameBytes + random() % (400 * kKiB);
    // Small frames of the same read precede it.
    const std::span<char> received = arena.get_free_space().subspan(random() % 512, 1 + random() % 512);
    std::ranges::fill(received, value);
    const std::shared_ptr<char> memory = arena.allocate_frame(received, frame_bytes);
    ASSERT_EQ(reinterpret_cast<std::uintptr_t>(memory.get()) % 4096, 40 * value);
    std::fill(memory.get() + received.size(), memory.get() + frame_bytes, value);
    frames.emplace_back(memory, std::string_view(memory.get(), frame_bytes));
  }
  for (std::size_t index = 0; index < frames.size(); ++index)
    ASSERT_EQ(frames[index].get_view().find_first_not_of(static_cast<char>(index)), std::string_view::npos);
}

TEST(WritePoolTest, JobsOfOneBurstRunConcurrently) {
  WritePool pool;
  for (int index = 0; index < 100; ++index) {
    const auto started = std::make_shared<std::latch>(3);
    for (int count = 0; count < 3; ++count) pool.submit_job([started] { started->arrive_and_wait(); });
    started->wait();
    ASSERT_TRUE(started->try_wait());
  }
}

TEST(BufferPoolTest, PrefaultedBuffersAreDistinctAndOutliveThePool) {
  auto pool = std::make_shared<env::BufferPool>(2 * kMiB);
  std::vector<std::shared_ptr<char>> buffers;
  for (char value = 0; value < 12; ++value) {
    pool->acquire_buffer();
    std::fill_n(buffers.emplace_back(pool->acquire_buffer()).get(), 2 * kMiB, value);
  }
  pool.reset();
  for (std::size_t index = 0; index < buffers.size(); ++index)
    EXPECT_EQ(std::ranges::count(std::span(buffers[index].get(), 2 * kMiB), static_cast<char>(index)),
              2 * kMiB);
}

TEST(WriteOffloadPolicyTest, OffloadsLargeWritesOnlyAtHighRateOrIfEncrypted) {
  WriteOffloadPolicy policy;
  TimePoint now;
  const auto count_offloaded_writes = [&](std::size_t byte_count, bool is_encrypted, Duration interval) {
    int count = 0;
    for (int index = 0; index < 1000; ++index)
      count += policy.should_offload(byte_count, is_encrypted, now += interval) ? 1 : 0;
    return count;
  };
  constexpr Duration kShortInterval = std::chrono::microseconds(100);
  EXPECT_EQ(count_offloaded_writes(80'000, false, 1ms), 0);
  EXPECT_EQ(count_offloaded_writes(80'000, true, 1ms), 1000);
  EXPECT_GT(count_offloaded_writes(80'000, false, kShortInterval), 970);
  EXPECT_EQ(count_offloaded_writes(8'000, false, kShortInterval), 0);  // The high rate ends meanwhile.
  EXPECT_EQ(count_offloaded_writes(8'000, true, kShortInterval), 0);
  EXPECT_EQ(count_offloaded_writes(80'000, false, 1ms), 0);
  constexpr Duration kShortestInterval = std::chrono::microseconds(10);
  EXPECT_EQ(count_offloaded_writes(8'000, false, kShortestInterval), 0);
  EXPECT_EQ(count_offloaded_writes(100, true, Duration{}), 0);
  EXPECT_GT(count_offloaded_writes(8'000, true, kShortestInterval), 750);
}

}  // namespace
}  // namespace sitelog::net
