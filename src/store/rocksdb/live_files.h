// The table and blob files that an open database needs.
#pragma once

#include <rocksdb/db.h>

#include <filesystem>
#include <map>

#include "base/result.h"

namespace sitelog::store {

struct LiveFile {
  std::filesystem::path path;
  std::uint64_t byte_count = 0;
};

// MANIFEST records no removal of a blob file: RocksDB drops those that are older than the oldest one that a
// table refers to. If no table of a family refers to any, RocksDB 7.8 opens it with every blob file that
// MANIFEST ever added, including the deleted ones. Returns whether `family` lists only unreferenced ones.
bool has_unreferenced_blob_files(const rocksdb::ColumnFamilyMetaData& family);

// By file number, without unreferenced blob files.
std::map<std::uint64_t, LiveFile> list_live_files(rocksdb::DB& database,
                                                  const std::filesystem::path& directory);

// Fails with ErrorCode::kCorruption if a live file is missing or has another size than MANIFEST records.
Result<> check_live_files(rocksdb::DB& database, const std::filesystem::path& directory);

}  // namespace sitelog::store
