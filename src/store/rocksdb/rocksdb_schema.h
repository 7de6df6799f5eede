// The column families of the store and their tuning. journal/decisions/rocksdb-tuning.md has the
// measurements.
#pragma once

#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>

#include <limits>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "store/checkpoint/generation.h"
#include "store/model/key_spaces.h"
#include "store/rocksdb/rocksdb_storage.h"

namespace sitelog::store {

// Indexes in Schema::families. Key space N has index N.
inline constexpr auto kAccountFamilyIndex = static_cast<std::size_t>(KeySpace::kAccount);
inline constexpr auto kTransferFamilyIndex = static_cast<std::size_t>(KeySpace::kTransfer);
inline constexpr auto kKeyValueFamilyIndex = static_cast<std::size_t>(KeySpace::kKeyValue);
inline constexpr std::size_t kPayloadFamilyIndex = kKeySpaceCount;
inline constexpr std::size_t kStateFamilyIndex = kKeySpaceCount + 1;
inline constexpr std::size_t kPartitionFamilyIndex = kKeySpaceCount + 2;
// RocksDB numbers the families in the order of their creation, and writes the number into each blob file.
// These are the numbers in the stores of every release.
inline constexpr std::uint32_t kKeyValueFamilyId = 4;
inline constexpr std::uint32_t kPayloadFamilyId = 5;
inline constexpr std::string_view kStateKey = "state";
inline constexpr std::string_view kCheckpointIdKey = "flush_id";  // See FilterPosition.
inline constexpr rocksdb::CompressionType kValueBlobCompression = rocksdb::kLZ4Compression;

struct MergePolicy {
  int trigger_run_count = 0;
  unsigned min_merged_run_count = 0;
  // Without a limit, each new run joins a merge that CompactionBudget has deferred, until writes stop.
  unsigned max_merged_run_count = 0;
  // All runs are merged when the newer ones reach this share of the oldest's size.
  unsigned max_new_run_percent = 0;
  bool operator==(const MergePolicy&) const = default;
};

// RocksDB cannot disable the merge of all runs, and prefers it to any other. This is 43 million times the
// oldest run. From an oldest run of 4 GiB, RocksDB's 64-bit product wraps around, which selects the merge for
// 5 in a million sizes of that run for each TB of newer runs.
inline constexpr unsigned kUnlimitedNewRunPercent = std::numeric_limits<unsigned>::max();
// A transfer is written once, so merging all its runs frees no space.
inline constexpr MergePolicy kTransferMerges{24, 10, 12, kUnlimitedNewRunPercent};
// The filters of the newer runs stay cached, so that a cold account costs one read.
inline constexpr MergePolicy kColdAccountMerges{12, 6, 12, 25};
// Only a start reads accounts that fit in the account table, so fewer merges are enough.
inline constexpr MergePolicy kResidentAccountMerges{24, 14, 16, 50};

struct Schema {
  rocksdb::DBOptions database;
  std::vector<rocksdb::ColumnFamilyDescriptor> families;
  std::shared_ptr<rocksdb::Cache> block_cache;
};

Schema make_schema(const RocksDbOptions& options);
// Opens a store for writing, and creates the families that it lacks. `families` gets the order of `schema`.
rocksdb::Status open_database(Schema schema, const std::filesystem::path& directory,
                              std::vector<rocksdb::ColumnFamilyHandle*>& families, rocksdb::DB*& database);
std::shared_ptr<const rocksdb::FilterPolicy> make_filter_policy();

// Every iterator must use these. The store has no range deletions, and unless it ignores them, RocksDB before
// 8.7 silently skips the rest of a level after a file whose first block it cannot read.
inline rocksdb::ReadOptions make_scan_options(const rocksdb::Snapshot* snapshot = nullptr) {
  rocksdb::ReadOptions options;
  options.snapshot = snapshot;
  options.fill_cache = false;
  options.ignore_range_deletions = true;
  return options;
}

inline ErrorCode classify_status(const rocksdb::Status& status) {
  if (status.IsNoSpace()) return ErrorCode::kNoSpace;
  // A file that the manifest lists is part of the data, so its absence is damage.
  if (status.IsCorruption() || status.IsPathNotFound()) return ErrorCode::kCorruption;
  return status.IsIOError() ? ErrorCode::kIo : ErrorCode::kOther;
}

inline Result<> convert_status(const rocksdb::Status& status, std::string_view operation) {
  if (status.ok()) return {};
  return make_error(classify_status(status), "RocksDB {} failed: {}", operation, status.ToString());
}

// The same, for an operation that reads the store's files.
inline Result<> convert_read_status(const rocksdb::Status& status, std::string_view operation,
                                    const CorruptionHandler& on_corruption) {
  Result<> result = convert_status(status, operation);
  if (!result && result.error().code == ErrorCode::kCorruption && on_corruption)
    on_corruption(result.error().message);
  return result;
}

}  // namespace sitelog::store
