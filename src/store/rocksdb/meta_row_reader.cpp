#include "store/rocksdb/meta_row_reader.h"

#include "store/model/stored_format.h"
#include "store/rocksdb/rocksdb_schema.h"

namespace sitelog::store {

Result<std::optional<std::string>> read_meta_row(const std::filesystem::path& directory,
                                                 std::string_view name) {
  Schema schema = make_schema({.directory = directory, .memory_bytes = 24 * kMiB});
  schema.database.create_if_missing = false;
  // RocksDB requires the default family, which is that of the state.
  const std::vector descriptors{schema.families.at(static_cast<std::size_t>(KeySpace::kMeta)),
                                schema.families.at(kStateFamilyIndex)};
  std::vector<rocksdb::ColumnFamilyHandle*> families;
  rocksdb::DB* opened = nullptr;
  SITELOG_RETURN_IF_ERROR(convert_status(
      rocksdb::DB::OpenForReadOnly(schema.database, directory, descriptors, &families, &opened), "open"));
  const std::unique_ptr<rocksdb::DB> database(opened);
  std::string bytes;
  const rocksdb::Status status = database->Get({}, families.front(), name, &bytes);
  for (rocksdb::ColumnFamilyHandle* family : families) database->DestroyColumnFamilyHandle(family);
  if (status.IsNotFound()) return std::nullopt;
  SITELOG_RETURN_IF_ERROR(convert_status(status, "read"));
  return decode_version(bytes).map(
      [](const Version& version) { return std::optional<std::string>(version.value); });
}

}  // namespace sitelog::store
