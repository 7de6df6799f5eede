#pragma once

#include <rocksdb/db.h>
#include <rocksdb/sst_file_manager.h>

#include <atomic>
#include <filesystem>
#include <functional>
#include <memory>
#include <thread>

namespace sitelog::store {

// Defers each compaction whose inputs exceed the free disk space. Otherwise it would fill the disk, stop the
// node's writes, and start again. RocksDB retries a deferred one every second. See
// journal/decisions/large-databases.md. While space is plentiful, it also spreads out the deletion of a
// compaction's inputs, which otherwise stalls the log's flushes (journal/decisions/commit-latency.md).
class CompactionBudget {
 public:
  // `spare_bytes` is the free space beyond `reserved_bytes`.
  using SpaceCallback = std::function<void(std::uint64_t spare_bytes)>;

  // Compactions leave `reserved_bytes` of the file system of `directory` free.
  CompactionBudget(std::filesystem::path directory, std::uint64_t reserved_bytes);

  // For DBOptions::sst_file_manager.
  const std::shared_ptr<rocksdb::SstFileManager>& get_file_manager() const { return file_manager_; }

  // Keeps the budget current until the result is destroyed, which must be before `database` is. It needs its
  // own thread, because a write may be waiting for a deferred compaction.
  [[nodiscard]] std::jthread start_updates(rocksdb::DB& database) const;
  // Calls `callback` every second until the result is destroyed. It runs on another thread than the updates,
  // so it may wait for a stalled write, as DB::SetOptions does.
  [[nodiscard]] std::jthread watch_spare_space(SpaceCallback callback) const;

 private:
  void update_budget(std::uint64_t live_bytes) const;

  const std::filesystem::path directory_;
  const std::uint64_t reserved_bytes_;
  const std::shared_ptr<rocksdb::SstFileManager> file_manager_;
  mutable std::atomic<std::uint64_t> spare_bytes_ = 0;  // At the last update.
};

}  // namespace sitelog::store
