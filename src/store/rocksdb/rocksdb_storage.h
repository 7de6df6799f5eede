#pragma once

#include <filesystem>
#include <memory>
#include <set>

#include "base/result.h"
#include "store/model/storage.h"

namespace sitelog::store {

using CorruptionHandler = std::function<void(const std::string& description)>;

struct FileRange {
  std::filesystem::path path;
  std::uint64_t offset = 0;
  std::size_t byte_count = 0;
};
using ReadErrorHandler = std::function<void(const FileRange& range)>;

struct RocksDbOptions {
  std::filesystem::path directory;  // Created if absent.
  // The account table, block cache (with indexes and filters), transfer id filter and the batches that await
  // a checkpoint together.
  std::uint64_t memory_bytes = 1536 * kMiB;
  // The applied position leads the durable one by at most this much log and two batches.
  std::uint64_t max_replay_bytes = 4 * kGiB;
  // A checkpoint with this many rows and no payloads becomes sorted files directly, without the memtables.
  // A partition of transfers needs as many.
  std::size_t min_ingested_row_count = 20000;
  // Optional. Called on any thread, also while opening, whenever RocksDB finds a damaged or missing file.
  CorruptionHandler on_corruption;
  // Optional. Called like on_corruption, when the operating system fails a read of a file.
  ReadErrorHandler on_read_error;
  // Optional. Called before the store opens at `state` and deletes `unlisted_paths`, the table and blob files
  // that its MANIFEST lacks. A crash leaves such files, but so does a MANIFEST that lost its end. An error
  // fails the open, which has then changed nothing.
  std::function<Result<>(const StorageState& state, const std::set<std::filesystem::path>& unlisted_paths)>
      check_deletion;
  // Optional. Called on any thread after a failed background write, such as a flush to a full disk. Reads
  // still work, but no checkpoint does until the store is opened again, at its durable state.
  std::function<void()> on_write_failure;
  // Optional. Called on any thread after each attempt to write a checkpoint. A failed one is repeated.
  std::function<void(bool is_written)> on_checkpoint_attempt;
  std::uint64_t min_free_bytes = 0;  // A compaction waits if it would leave less disk space.
  bool use_direct_reads = false;     // Bypasses the page cache.
  // A write that has waited this long for merges fails, so that its thread can be stopped. Unset: no limit.
  std::optional<Duration> merge_wait_timeout;
};

Result<std::unique_ptr<Storage>> open_rocksdb_storage(const RocksDbOptions& options);

}  // namespace sitelog::store
