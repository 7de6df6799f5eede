#include "store/rocksdb/blob_collection.h"

#include <algorithm>

#include "store/rocksdb/rocksdb_schema.h"

namespace sitelog::store {
namespace {

// Each change of the share rewrites RocksDB's options file, so it moves in steps.
constexpr std::uint64_t kStepCount = 10;

}  // namespace

double choose_collected_share(BlobUsage usage, std::uint64_t min_garbage_bytes, std::uint64_t spare_bytes) {
  const std::uint64_t live_bytes = usage.total_bytes - std::min(usage.total_bytes, usage.garbage_bytes);
  if (usage.garbage_bytes <= std::max(live_bytes, min_garbage_bytes)) return 0;
  if (spare_bytes >= live_bytes) return 1;
  // The oldest files may be the ones without garbage.
  const std::uint64_t step_count = spare_bytes * kStepCount / usage.total_bytes;
  return static_cast<double>(step_count) / kStepCount;
}

Result<> update_blob_collection(rocksdb::DB& database, rocksdb::ColumnFamilyHandle* family,
                                std::uint64_t spare_bytes) {
  BlobUsage usage;
  database.GetIntProperty(family, rocksdb::DB::Properties::kLiveBlobFileSize, &usage.total_bytes);
  database.GetIntProperty(family, rocksdb::DB::Properties::kLiveBlobFileGarbageSize, &usage.garbage_bytes);
  const rocksdb::Options options = database.GetOptions(family);
  const double share =
      std::max(choose_collected_share(usage, options.write_buffer_size, spare_bytes), kIdleAgeCutoff);
  if (share == options.blob_garbage_collection_age_cutoff) return {};
  return convert_status(
      database.SetOptions(family, {{"blob_garbage_collection_age_cutoff", fmt::to_string(share)}}),
      "change of the blob collection");
}

}  // namespace sitelog::store
