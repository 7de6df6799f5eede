#include "store/checkpoint/checkpoint_buffer.h"

#include <gtest/gtest.h>

#include <atomic>
#include <map>
#include <random>

#include "store/checkpoint/pending_snapshot.h"
#include "store/checkpoint/run_merger.h"
#include "support/memory_storage.h"

namespace sitelog::store {
namespace {

constexpr auto kAccountIndex = static_cast<std::size_t>(KeySpace::kAccount);

Result<> add_account(CheckpointBuffer& buffer, std::uint64_t end_offset, std::string_view value = "value") {
  const Row row{{KeySpace::kAccount, "a"}, {value}};
  return buffer.add_batch({.rows = {&row, 1}, .state = {{Epoch{1}, Lsn{end_offset}}}});
}

TEST(CheckpointBufferTest, WritesOnlyTheLastVersionOfAKey) {
  std::vector<std::string> written_values;
  CheckpointBuffer buffer({}, {kGiB, kGiB}, {[&](const Generation& generation, const auto&) {
                            for (const PendingRow row : merge_runs(generation.get_row_runs()[kAccountIndex]))
                              written_values.emplace_back(*row.decode_version().value);
                            return Result<>{};
                          }});
  for (std::uint64_t offset = 1; offset <= 1000; ++offset)
    ASSERT_TRUE(add_account(buffer, offset, fmt::to_string(offset)));
  EXPECT_EQ(buffer.get_durable_state().position.lsn, Lsn{});
  EXPECT_LE(buffer.get_row_runs()[kAccountIndex].size(), 32);
  ASSERT_TRUE(buffer.flush());
  EXPECT_EQ(written_values, std::vector<std::string>{"1000"});
  EXPECT_EQ(buffer.get_durable_state(), buffer.get_applied_state());
  EXPECT_TRUE(buffer.get_row_runs()[kAccountIndex].empty());
}

TEST(CheckpointBufferTest, SlowCheckpointsKeepTheReplayAndTheMemoryWithinTheirLimits) {
  const std::string value(1000, 'v');
  constexpr std::uint64_t kMaxBatchBytes = 1100;
  for (const auto [memory_bytes, log_bytes] : {CheckpointBuffer::Limits{kGiB, 20}, {20 * kKiB, kGiB}}) {
    std::atomic<std::uint64_t> used_bytes = 0;
    CheckpointBuffer buffer({}, {memory_bytes, log_bytes},
                            {[](const Generation&, const auto&) {
                               std::this_thread::sleep_for(std::chrono::milliseconds(5));
                               return Result<>{};
                             },
                             [&](std::uint64_t byte_count) { used_bytes = byte_count; }});
    for (std::uint64_t offset = 1; offset <= 200; ++offset) {
      ASSERT_TRUE(add_account(buffer, offset, value));
      ASSERT_LE(Lsn{offset} - buffer.get_durable_state().position.lsn, log_bytes + 2);
      ASSERT_LE(used_bytes, memory_bytes + 2 * kMaxBatchBytes);
    }
    EXPECT_GT(buffer.get_durable_state().position.lsn, Lsn{170});
  }
}

// Writes can wait for one whole checkpoint, so its size bounds their stall.
TEST(CheckpointBufferTest, LargeValuesEndAGenerationLongBeforeTheMemoryLimit) {
  std::uint64_t max_value_bytes = 0;
  CheckpointBuffer buffer({}, {8 * kGiB, 8 * kGiB}, {[&](const Generation& generation, const auto&) {
                            max_value_bytes =
                                std::max(max_value_bytes, generation.get_added_blob_value_bytes());
                            return Result<>{};
                          }});
  const std::string value(kMiB, 'v');
  const Row row{{KeySpace::kKeyValue, "k"}, {value}};
  for (std::uint64_t offset = 1; offset <= 200; ++offset)
    ASSERT_TRUE(buffer.add_batch({.rows = {&row, 1}, .state = {{Epoch{1}, Lsn{offset}}}}));
  ASSERT_TRUE(buffer.flush());
  EXPECT_GE(max_value_bytes, 32 * kMiB);
  EXPECT_LE(max_value_bytes, 128 * kMiB);
}

TEST(CheckpointBufferTest, QueuedGenerationIsExactlyTheNextCheckpoint) {
  std::atomic<bool> is_disk_full = true;
  std::vector<Generation> queued;
  std::vector<Generation> written;
  CheckpointBuffer buffer(
      {}, {kGiB, 100},
      {.write_checkpoint = [&](const Generation& generation, const auto&) -> Result<> {
         if (is_disk_full) return make_error(ErrorCode::kNoSpace, "the disk is full");
         written.push_back(generation);
         return {};
       },
       .on_generation_queued = [&](const Generation& generation) { queued.push_back(generation); }});
  ASSERT_TRUE(add_account(buffer, 1));
  ASSERT_FALSE(buffer.flush());
  ASSERT_TRUE(add_account(buffer, 2) && add_account(buffer, 60));
  ASSERT_FALSE(add_account(buffer, 61));
  is_disk_full = false;
  ASSERT_TRUE(buffer.flush());
  ASSERT_EQ(queued.size(), 1);
  ASSERT_EQ(written.size(), 2);
  EXPECT_FALSE(queued[0].has_same_runs(written[0]));
  EXPECT_TRUE(queued[0].has_same_runs(written[1]));
}

TEST(CheckpointBufferTest, FailedCheckpointKeepsItsRowsAndRefusesBatchesOnlyWhenTheNextIsFull) {
  std::atomic<bool> is_disk_full = true;
  CheckpointBuffer buffer({}, {kGiB, 100}, {[&](const Generation&, const auto&) -> Result<> {
                            if (is_disk_full) return make_error(ErrorCode::kNoSpace, "the disk is full");
                            return {};
                          }});
  ASSERT_TRUE(add_account(buffer, 1, "sealed"));
  EXPECT_EQ(buffer.flush().error().code, ErrorCode::kNoSpace);
  EXPECT_EQ(find_pending_row(buffer.get_row_runs()[kAccountIndex], "a")->decode_version().value, "sealed");
  ASSERT_TRUE(add_account(buffer, 60, "open"));
  EXPECT_EQ(add_account(buffer, 61).error().code, ErrorCode::kNoSpace);
  EXPECT_EQ(buffer.get_applied_state().position.lsn, Lsn{60});
  EXPECT_EQ(buffer.get_durable_state().position.lsn, Lsn{});
  EXPECT_EQ(find_pending_row(buffer.get_row_runs()[kAccountIndex], "a")->decode_version().value, "open");

  is_disk_full = false;
  ASSERT_TRUE(buffer.flush());
  EXPECT_EQ(buffer.get_durable_state().position.lsn, Lsn{60});
  EXPECT_TRUE(add_account(buffer, 61));
}

// The names share long prefixes, and some differ only in their length or in trailing zero bytes.
TEST(PendingSnapshotTest, RangeScansAgreeWithTheModel) {
  std::mt19937_64 random(1);
  const auto draw_name = [&] {
    std::string name(random() % 12, 'p');
    for (std::uint64_t count = random() % 4; count > 0; --count) name += "\0a\xff"[random() % 3];
    return name;
  };
  test_support::MemoryStorage expected;
  std::shared_ptr<const StorageSnapshot> base;
  Generation generation({});
  for (std::uint64_t offset = 1; offset <= 150; ++offset) {
    const std::string value = fmt::to_string(offset);
    std::map<std::string, Version> changes;
    for (std::uint64_t count = random() % 30; count > 0; --count)
      changes[draw_name()] = random() % 3 == 0 ? Version{} : Version{value};
    std::vector<Row> rows;
    for (const auto& [name, version] : changes) rows.push_back({{KeySpace::kKeyValue, name}, version});
    const StorageBatch batch{.rows = rows, .state = {{Epoch{1}, Lsn{offset}}}};
    ASSERT_TRUE(expected.write(batch));
    if (offset <= 20) {
      base = expected.create_snapshot();
      continue;
    }
    generation.add_batch(batch);

    const auto [start_name, end_name] =
        std::pair<std::string, std::string>(std::minmax(draw_name(), draw_name()));
    const std::size_t max_row_count = 1 + random() % 200;
    const auto scan = [&](const StorageSnapshot& snapshot) {
      std::vector<std::pair<std::string, std::string>> found;
      get_or_throw(snapshot.scan_range(KeySpace::kKeyValue, {start_name, end_name}, [&](const Row& row) {
        found.emplace_back(row.key.name, *row.version.value);
        return found.size() < max_row_count;
      }));
      return found;
    };
    const auto snapshot = std::make_shared<PendingSnapshot>(generation.get_row_runs(), base);
    ASSERT_EQ(scan(*snapshot->select_space(KeySpace::kKeyValue)), scan(*expected.create_snapshot()))
        << offset;
    ASSERT_EQ(snapshot->select_space(KeySpace::kAccount)->get_memory_bytes(), 0);
  }
}

}  // namespace
}  // namespace sitelog::store
