#include "store/rocksdb/compaction_budget.h"

#include <gtest/gtest.h>

#include <utility>

#include "store/rocksdb/rocksdb_schema.h"
#include "support/temporary_directory.h"

namespace sitelog::store {
namespace {

std::unique_ptr<rocksdb::DB> open_database(const std::filesystem::path& path,
                                           const CompactionBudget& budget) {
  const Schema schema = make_schema({});
  rocksdb::Options options(schema.database, schema.families.front().options);
  options.sst_file_manager = budget.get_file_manager();
  rocksdb::DB* pointer = nullptr;
  get_or_throw(convert_status(rocksdb::DB::Open(options, path, &pointer), "open"));
  return std::unique_ptr<rocksdb::DB>(pointer);
}

// Flushes two overlapping files, which must succeed, and returns the status of their compaction.
rocksdb::Status flush_and_compact(std::uint64_t reserved_bytes) {
  const test_support::TemporaryDirectory directory;
  const CompactionBudget budget(directory.get_path(), reserved_bytes);
  const std::unique_ptr<rocksdb::DB> database = open_database(directory.get_path(), budget);
  const std::jthread update_thread = budget.start_updates(*database);
  for (const char* value : {"old", "new"}) {
    EXPECT_TRUE(database->Put({}, "key", value).ok());
    EXPECT_TRUE(database->Flush({}).ok());
  }
  return database->CompactRange({}, nullptr, nullptr);
}

TEST(CompactionBudgetTest, CompactionThatFitsRuns) { EXPECT_TRUE(flush_and_compact(0).ok()); }

TEST(CompactionBudgetTest, CompactionThatDoesNotFitIsRefusedWhileFlushesSucceed) {
  constexpr std::uint64_t kMoreThanAnyDiskBytes = 1ULL << 59;
  EXPECT_TRUE(flush_and_compact(kMoreThanAnyDiskBytes).IsCompactionTooLarge());
}

TEST(CompactionBudgetTest, UpdatesContinueWhileASpaceCallbackIsBlocked) {
  const test_support::TemporaryDirectory directory;
  const CompactionBudget budget(directory.get_path(), /*reserved_bytes=*/0);
  const std::unique_ptr<rocksdb::DB> database = open_database(directory.get_path(), budget);
  const std::jthread update_thread = budget.start_updates(*database);
  std::atomic<bool> is_blocked = false;
  const std::jthread watch_thread = budget.watch_spare_space([&, is_first = true](std::uint64_t) mutable {
    if (!std::exchange(is_first, false)) return;
    is_blocked = true;
    is_blocked.notify_all();
    is_blocked.wait(true);
  });
  is_blocked.wait(false);

  rocksdb::SstFileManager& file_manager = *budget.get_file_manager();
  constexpr std::int64_t kStaleRate = 1;  // Every update replaces it.
  file_manager.SetDeleteRateBytesPerSecond(kStaleRate);
  const TimePoint deadline = std::chrono::steady_clock::now() + std::chrono::seconds(60);
  while (file_manager.GetDeleteRateBytesPerSecond() == kStaleRate &&
         std::chrono::steady_clock::now() < deadline)
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  EXPECT_NE(file_manager.GetDeleteRateBytesPerSecond(), kStaleRate);
  is_blocked = false;
  is_blocked.notify_all();
}

}  // namespace
}  // namespace sitelog::store
