#pragma once

#include <rocksdb/db.h>
#include <rocksdb/sst_file_writer.h>

#include <filesystem>
#include <functional>

namespace sitelog::store {

// Table files that enter a database together, bypassing the memtables. They are staged in its directory.
class Ingestion {
 public:
  using FileFiller = std::function<rocksdb::Status(rocksdb::SstFileWriter&)>;

  Ingestion(rocksdb::DB& database, std::filesystem::path directory)
      : database_(database), directory_(std::move(directory)) {}
  Ingestion(const Ingestion&) = delete;
  Ingestion& operator=(const Ingestion&) = delete;
  ~Ingestion();

  // The files of one family must be consecutive, and must not overlap. `fill` adds at least one row.
  rocksdb::Status write_file(rocksdb::ColumnFamilyHandle* family, const FileFiller& fill);

  // Atomic and durable. Requires empty memtables.
  rocksdb::Status commit();

 private:
  rocksdb::DB& database_;
  const std::filesystem::path directory_;
  std::vector<rocksdb::IngestExternalFileArg> families_;
};

// Removes the files that a crash left from an Ingestion.
void remove_staged_files(const std::filesystem::path& directory);

}  // namespace sitelog::store
