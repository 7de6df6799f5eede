#include "store/rocksdb/store_inspection.h"

#include "store/model/stored_format.h"
#include "store/rocksdb/live_files.h"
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
  SITELOG_RETURN_IF_ERROR(check_live_files(*database, directory));

  std::string bytes;
  const rocksdb::Status status = database->Get({}, kStateKey, &bytes);
  if (status.IsNotFound()) return StorageState{};
  return convert_inspection_status(status, directory).and_then([&] { return decode_state(bytes); });
}

Result<> verify_store_manifest(const std::filesystem::path& directory) {
  std::vector<std::string> family_names;
  rocksdb::Status status = rocksdb::DB::ListColumnFamilies({}, directory, &family_names);
  // The store may have replaced the file since CURRENT was read.
  if (status.IsPathNotFound()) status = rocksdb::DB::ListColumnFamilies({}, directory, &family_names);
  return convert_status(status, "verification of MANIFEST");
}

}  // namespace sitelog::store
