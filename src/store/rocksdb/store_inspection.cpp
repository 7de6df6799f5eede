#include "store/rocksdb/store_inspection.h"

#include "env/file_system.h"
#include "store/model/stored_format.h"
#include "store/rocksdb/live_files.h"
#include "store/rocksdb/manifest_verification.h"
#include "store/rocksdb/read_error_listener.h"
#include "store/rocksdb/rocksdb_schema.h"

namespace sitelog::store {
namespace {

constexpr std::uint64_t kMemoryBytes = 24 * kMiB;
constexpr std::array<std::string_view, 6> kOriginalFamilyNames{"meta",      "account", "transfer",
                                                               "key_value", "payload", "default"};

// RocksDB takes some damage for the end of MANIFEST, and then reports a column family that it has not seen as
// an invalid argument.
Result<> convert_inspection_status(const rocksdb::Status& status, const std::filesystem::path& directory) {
  if (status.ok()) return {};
  const bool is_damage = status.IsCorruption() || status.IsPathNotFound() || status.IsInvalidArgument();
  return make_error(is_damage ? ErrorCode::kCorruption : ErrorCode::kIo, "cannot open the store in {}: {}",
                    directory.native(), status.ToString());
}

Result<std::unique_ptr<rocksdb::DB>> open_for_reading(const std::filesystem::path& directory,
                                                      const ReadErrorHandler& on_read_error) {
  SITELOG_RETURN_IF_ERROR(verify_closed_manifest(directory, on_read_error));
  Schema schema = make_schema({.directory = directory, .memory_bytes = kMemoryBytes});
  schema.database.create_if_missing = false;
  schema.database.listeners.push_back(make_read_error_listener(on_read_error));
  // A store of an earlier release lacks the newer column families until it is opened for writing.
  std::vector<std::string> stored_names;
  SITELOG_RETURN_IF_ERROR(convert_inspection_status(
      rocksdb::DB::ListColumnFamilies(schema.database, directory, &stored_names), directory));
  std::erase_if(schema.families, [&](const rocksdb::ColumnFamilyDescriptor& family) {
    return std::ranges::count(stored_names, family.name) == 0 &&
           std::ranges::count(kOriginalFamilyNames, family.name) == 0;
  });
  std::vector<rocksdb::ColumnFamilyHandle*> families;
  rocksdb::DB* opened = nullptr;
  SITELOG_RETURN_IF_ERROR(convert_inspection_status(
      rocksdb::DB::OpenForReadOnly(schema.database, directory, schema.families, &families, &opened),
      directory));
  std::unique_ptr<rocksdb::DB> database(opened);
  for (rocksdb::ColumnFamilyHandle* family : families) database->DestroyColumnFamilyHandle(family);
  return database;
}

// RocksDB tells no listener if it cannot read this file.
Result<> check_identity_file(const RocksDbOptions& options) {
  const std::filesystem::path path = options.directory / "IDENTITY";
  const auto bytes = env::read_whole_file(env::get_posix_file_system(), path, env::Caching::kDirect);
  if (bytes || bytes.error().code == ErrorCode::kNotFound) return {};
  if (options.on_read_error) options.on_read_error({path, 0, env::kBlockBytes});
  return tl::unexpected(bytes.error());
}

Result<StorageState> read_state(rocksdb::DB& database, const std::filesystem::path& directory) {
  std::string bytes;
  const rocksdb::Status status = database.Get({}, kStateKey, &bytes);
  if (status.IsNotFound()) return StorageState{};
  return convert_inspection_status(status, directory).and_then([&] { return decode_state(bytes); });
}

}  // namespace

Result<StorageState> inspect_store(const std::filesystem::path& directory) {
  const auto database = open_for_reading(directory, {});
  SITELOG_RETURN_IF_ERROR(database);
  SITELOG_RETURN_IF_ERROR(check_live_files(**database, directory));
  return read_state(**database, directory);
}

Result<> check_before_opening(const RocksDbOptions& options) {
  const auto names = env::get_posix_file_system().list_directory(options.directory);
  SITELOG_RETURN_IF_ERROR(names);
  SITELOG_RETURN_IF_ERROR(check_identity_file(options));
  std::set<std::filesystem::path> paths;
  for (const std::string& name : *names) {
    if (name.ends_with(".sst") || name.ends_with(".blob")) paths.insert(options.directory / name);
  }
  // A crash during the first open can leave a store without CURRENT or a column family, but with no data
  // file.
  if (paths.empty() && std::ranges::count(*names, "CURRENT") == 0) return {};
  if (paths.empty()) return verify_closed_manifest(options.directory, options.on_read_error);

  const auto database = open_for_reading(options.directory, options.on_read_error);
  SITELOG_RETURN_IF_ERROR(database);
  // RocksDB opens a blob file only for a read. Otherwise: a node that lacks one can become the primary. The
  // store still opens, because it can be the last one.
  if (const Result<> checked = check_live_files(**database, options.directory); !checked) {
    if (checked.error().code != ErrorCode::kCorruption || !options.on_corruption) return checked;
    options.on_corruption(checked.error().message);
  }
  for (const auto& [number, file] : list_live_files(**database, options.directory)) paths.erase(file.path);
  if (paths.empty() || !options.check_deletion) return {};
  return read_state(**database, options.directory).and_then([&](const StorageState& state) {
    return options.check_deletion(state, paths);
  });
}

}  // namespace sitelog::store
