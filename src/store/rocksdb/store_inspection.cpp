#include "store/rocksdb/store_inspection.h"

#include "store/model/stored_format.h"
#include "store/rocksdb/rocksdb_schema.h"

namespace sitelog::store {
namespace {

constexpr std::uint64_t kMemoryBytes = 24 * kMiB;

// RocksDB takes some damage for the end of MANIFEST, and then reports a column family that it has not seen as
// an invalid argument.
Result<> convert_inspection_status(const rocksdb::Status& status, const std::filesystem::path& directory) {
  if (status.ok()) return {};
  const bool is_damage = status.IsCorruption() || status.IsPathNotFound() || status.IsInvalidArgument();
  return make_error(is_damage ? ErrorCode::kCorruption : ErrorCode::kIo, "cannot open the store in {}: {}",
                    directory.native(), status.ToString());
}

Result<> check_file_size(const std::filesystem::path& path, std::uint64_t expected_bytes) {
  std::error_code error;
  const std::uint64_t byte_count = std::filesystem::file_size(path, error);
  if (error) {
    return make_error(error == std::errc::no_such_file_or_directory ? ErrorCode::kCorruption : ErrorCode::kIo,
                      "cannot stat {}: {}", path.native(), error.message());
  }
  if (byte_count == expected_bytes) return {};
  return make_error(ErrorCode::kCorruption, "{} has {} bytes, expected {}", path.native(), byte_count,
                    expected_bytes);
}

Result<> check_data_files(rocksdb::DB& database, const std::filesystem::path& directory) {
  std::vector<rocksdb::ColumnFamilyMetaData> families;
  database.GetAllColumnFamilyMetaData(&families);
  for (const rocksdb::ColumnFamilyMetaData& family : families) {
    for (const rocksdb::LevelMetaData& level : family.levels) {
      for (const rocksdb::SstFileMetaData& file : level.files)
        SITELOG_RETURN_IF_ERROR(check_file_size(directory / file.relative_filename, file.size));
    }
    for (const rocksdb::BlobMetaData& file : family.blob_files) {
      SITELOG_RETURN_IF_ERROR(check_file_size(
          directory / std::filesystem::path(file.blob_file_name).filename(), file.blob_file_size));
    }
  }
  return {};
}

}  // namespace

Result<StorageState> inspect_store(const std::filesystem::path& directory) {
  Schema schema = make_schema({.directory = directory, .memory_bytes = kMemoryBytes});
  schema.database.create_if_missing = false;
  std::vector<rocksdb::ColumnFamilyHandle*> families;
  rocksdb::DB* opened = nullptr;
  SITELOG_RETURN_IF_ERROR(convert_inspection_status(
      rocksdb::DB::OpenForReadOnly(schema.database, directory, schema.families, &families, &opened),
      directory));
  const std::unique_ptr<rocksdb::DB> database(opened);
  for (rocksdb::ColumnFamilyHandle* family : families) database->DestroyColumnFamilyHandle(family);
  SITELOG_RETURN_IF_ERROR(check_data_files(*database, directory));

  std::string bytes;
  const rocksdb::Status status = database->Get({}, kStateKey, &bytes);
  if (status.IsNotFound()) return StorageState{};
  return convert_inspection_status(status, directory).and_then([&] { return decode_state(bytes); });
}

Result<> verify_store_manifest(const std::filesystem::path& directory) {
  std::vector<std::string> family_names;
  const rocksdb::Status status = rocksdb::DB::ListColumnFamilies({}, directory, &family_names);
  // The store may have replaced the file since CURRENT was read.
  return status.IsCorruption() ? convert_inspection_status(status, directory) : Result<>{};
}

}  // namespace sitelog::store
