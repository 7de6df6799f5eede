#include "store/compaction_budget.h"

#include <gtest/gtest.h>

#include "store/rocksdb_schema.h"
#include "support/temporary_directory.h"

namespace sitelog::store {
namespace {

// Flushes two overlapping files, which must succeed, and returns the status of their compaction.
rocksdb::Status flush_and_compact(std::uint64_t reserved_bytes) {
  const test_support::TemporaryDirectory directory;
  const CompactionBudget budget(directory.get_path(), reserved_bytes);
  const Schema schema = make_schema({});
  rocksdb::Options options(schema.database, schema.families.front().options);
  options.sst_file_manager = budget.get_file_manager();
  rocksdb::DB* pointer = nullptr;
  get_or_throw(convert_status(rocksdb::DB::Open(options, directory.get_path(), &pointer), "open"));
  const std::unique_ptr<rocksdb::DB> database(pointer);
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

}  // namespace
}  // namespace sitelog::store
