// The inputs of a running merge must not stop writes, but runs that no merge has taken must.
#include "store/rocksdb/merge_backlog.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <atomic>
#include <thread>

#include "store/model/stored_format.h"
#include "store/rocksdb/rocksdb_environment.h"
#include "store/rocksdb/rocksdb_schema.h"
#include "support/temporary_directory.h"

namespace sitelog::store {
namespace {

using Priority = rocksdb::Env::Priority;

constexpr unsigned kHangTimeoutSeconds = 120;
constexpr int kStopRunCount = kResidentAccountMerges.trigger_run_count + kWriteStopRunCount;
// Leaves room for fewer new runs than a merge needs.
constexpr int kInputRunCount = kStopRunCount - 12;

template <class Predicate>
void wait_until(const Predicate& is_done) {
  while (!is_done()) std::this_thread::sleep_for(std::chrono::milliseconds(1));
}

// Occupies every thread of one of RocksDB's pools, so that its jobs stay queued.
class PoolBlocker {
 public:
  explicit PoolBlocker(Priority priority)
      : priority_(priority),
        original_thread_count_(get_rocksdb_environment()->GetBackgroundThreads(priority)) {
    const int thread_count = std::max(1, original_thread_count_);
    get_rocksdb_environment()->SetBackgroundThreads(thread_count, priority);
    for (int index = 0; index < thread_count; ++index)
      get_rocksdb_environment()->Schedule(block_thread, this, priority);
    wait_until([&] { return blocked_count_ == thread_count; });
  }

  ~PoolBlocker() {
    get_rocksdb_environment()->SetBackgroundThreads(blocked_count_, priority_);
    is_released_ = true;
    wait_until([&] { return blocked_count_ == 0 && !has_queued_job(); });
    get_rocksdb_environment()->SetBackgroundThreads(original_thread_count_, priority_);
  }

  bool has_queued_job() const { return get_rocksdb_environment()->GetThreadPoolQueueLen(priority_) > 0; }

 private:
  static void block_thread(void* argument) {
    auto& blocker = *static_cast<PoolBlocker*>(argument);
    ++blocker.blocked_count_;
    wait_until([&] { return blocker.is_released_.load(); });
    --blocker.blocked_count_;
  }

  const Priority priority_;
  const int original_thread_count_;
  std::atomic<int> blocked_count_ = 0;
  std::atomic<bool> is_released_ = false;
};

// Leaves kInputRunCount runs of accounts, as a shutdown during a full merge does.
void create_unmerged_store(const RocksDbOptions& options) {
  Schema schema = make_schema(options);
  schema.families[kAccountFamilyIndex].options.disable_auto_compactions = true;
  std::vector<rocksdb::ColumnFamilyHandle*> families;
  rocksdb::DB* pointer = nullptr;
  ASSERT_TRUE(
      rocksdb::DB::Open(schema.database, options.directory, schema.families, &families, &pointer).ok());
  const std::unique_ptr<rocksdb::DB> database(pointer);
  std::string buffer;
  for (int index = 0; index < kInputRunCount; ++index) {
    EXPECT_TRUE(
        database->Put({}, families[kAccountFamilyIndex], "a", encode_version({"value"}, buffer)).ok());
    EXPECT_TRUE(database->Flush({}, families[kAccountFamilyIndex]).ok());
  }
  for (rocksdb::ColumnFamilyHandle* family : families) database->DestroyColumnFamilyHandle(family);
}

class MergeBacklogTest : public testing::Test {
 protected:
  MergeBacklogTest() { alarm(kHangTimeoutSeconds); }
  ~MergeBacklogTest() override { alarm(0); }

  const test_support::TemporaryDirectory directory_;
  const RocksDbOptions options_{
      .directory = directory_.get_path(), .max_replay_bytes = 0, .min_ingested_row_count = 1};
  std::unique_ptr<Storage> storage_;  // Outlives the blockers, because it waits for its queued jobs.
};

// RocksDB chooses a merge's inputs in the low-priority pool, and moves a full merge to the bottom pool.
TEST_F(MergeBacklogTest, WritesContinueDuringAFullMergeOfManyRuns) {
  create_unmerged_store(options_);
  const PoolBlocker full_merge_blocker(Priority::BOTTOM);
  storage_ = get_or_throw(open_rocksdb_storage(options_));
  wait_until([&] { return full_merge_blocker.has_queued_job(); });
  get_rocksdb_environment()->SetBackgroundThreads(0, Priority::BOTTOM);  // Later merges are not moved.

  for (std::uint64_t number = 1; number <= kStopRunCount; ++number) {
    const std::string name = fmt::format("b{:04}", number);
    const std::vector<Row> rows{{{KeySpace::kAccount, "a"}, {name}}, {{KeySpace::kAccount, name}, {name}}};
    get_or_throw(storage_->write({.rows = rows, .state = {{Epoch{1}, Lsn{number}}}}));
  }

  std::uint64_t row_count = 0;
  get_or_throw(storage_->create_snapshot()->scan({KeySpace::kAccount, "b"},
                                                 [&](const Row&) { return ++row_count != 0; }));
  EXPECT_EQ(row_count, kStopRunCount);
}

TEST_F(MergeBacklogTest, RunsThatNoMergeHasTakenStopWritesButNotFlushes) {
  storage_ = get_or_throw(open_rocksdb_storage(options_));
  std::atomic<std::uint64_t> written_count = 0;
  const auto write_run = [&] {
    const Row row{{KeySpace::kAccount, "a"}, {"value"}};
    get_or_throw(storage_->write({.rows = {&row, 1}, .state = {{Epoch{1}, Lsn{written_count + 1}}}}));
    ++written_count;
  };
  const PoolBlocker full_merge_blocker(Priority::BOTTOM);
  std::jthread writer;
  {
    const PoolBlocker merge_blocker(Priority::LOW);
    while (written_count < kStopRunCount) {
      write_run();
      get_or_throw(storage_->flush());
    }
    writer = std::jthread(write_run);
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
    EXPECT_TRUE(storage_->flush());
    EXPECT_EQ(written_count, kStopRunCount);
  }
  // The merge has taken the runs, but cannot start.
  wait_until([&] { return written_count == kStopRunCount + 1; });
  wait_until([&] { return full_merge_blocker.has_queued_job(); });
}

}  // namespace
}  // namespace sitelog::store
