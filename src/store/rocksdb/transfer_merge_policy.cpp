#include "store/rocksdb/transfer_merge_policy.h"

#include "store/rocksdb/rocksdb_schema.h"

namespace sitelog::store {
namespace {

constexpr std::uint64_t kMinOldestRunBytes = 1 * kMiB;
constexpr std::uint64_t kMaxFullMergeBytes = 4 * kGiB;
constexpr unsigned kFullMergeNewRunPercent = 100;

// The oldest run is the last level that has files, or else the last file of level 0.
std::uint64_t get_oldest_run_bytes(const rocksdb::ColumnFamilyMetaData& metadata) {
  std::uint64_t byte_count = 0;
  for (const rocksdb::LevelMetaData& level : metadata.levels) {
    if (!level.files.empty()) byte_count = level.level == 0 ? level.files.back().size : level.size;
  }
  return byte_count;
}

bool should_merge_all_runs(rocksdb::DB& database, rocksdb::ColumnFamilyHandle* family,
                           std::uint64_t spare_bytes) {
  std::uint64_t transfer_bytes = 0;
  database.GetIntProperty(family, rocksdb::DB::Properties::kLiveSstFilesSize, &transfer_bytes);
  if (transfer_bytes > std::min(kMaxFullMergeBytes, spare_bytes / 2)) return false;
  rocksdb::ColumnFamilyMetaData metadata;
  database.GetColumnFamilyMetaData(family, &metadata);
  // With fewer files no merge is near, so the options need no change.
  return metadata.file_count >= kTransferMerges.min_merged_run_count &&
         get_oldest_run_bytes(metadata) < kMinOldestRunBytes;
}

}  // namespace

Result<> update_transfer_merges(rocksdb::DB& database, rocksdb::ColumnFamilyHandle* family,
                                std::uint64_t spare_bytes) {
  const unsigned percent = should_merge_all_runs(database, family, spare_bytes)
                               ? kFullMergeNewRunPercent
                               : kTransferMerges.max_new_run_percent;
  if (percent == database.GetOptions(family).compaction_options_universal.max_size_amplification_percent)
    return {};
  return convert_status(
      database.SetOptions(
          family, {{"compaction_options_universal.max_size_amplification_percent", fmt::to_string(percent)}}),
      "change of the transfer merges");
}

}  // namespace sitelog::store
