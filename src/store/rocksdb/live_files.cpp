#include "store/rocksdb/live_files.h"

namespace sitelog::store {
namespace {

Result<> check_file_size(const LiveFile& file) {
  std::error_code error;
  const std::uint64_t byte_count = std::filesystem::file_size(file.path, error);
  if (error) {
    return make_error(error == std::errc::no_such_file_or_directory ? ErrorCode::kCorruption : ErrorCode::kIo,
                      "cannot stat {}: {}", file.path.native(), error.message());
  }
  if (byte_count == file.byte_count) return {};
  return make_error(ErrorCode::kCorruption, "{} has {} bytes, expected {}", file.path.native(), byte_count,
                    file.byte_count);
}

}  // namespace

bool has_unreferenced_blob_files(const rocksdb::ColumnFamilyMetaData& family) {
  for (const rocksdb::LevelMetaData& level : family.levels) {
    for (const rocksdb::SstFileMetaData& file : level.files) {
      if (file.oldest_blob_file_number != 0) return false;
    }
  }
  return !family.blob_files.empty();
}

std::map<std::uint64_t, LiveFile> list_live_files(rocksdb::DB& database,
                                                  const std::filesystem::path& directory) {
  std::vector<rocksdb::ColumnFamilyMetaData> families;
  database.GetAllColumnFamilyMetaData(&families);
  std::map<std::uint64_t, LiveFile> files;
  for (const rocksdb::ColumnFamilyMetaData& family : families) {
    for (const rocksdb::LevelMetaData& level : family.levels) {
      for (const rocksdb::SstFileMetaData& file : level.files)
        files[file.file_number] = {directory / file.relative_filename, file.size};
    }
    if (has_unreferenced_blob_files(family)) continue;
    for (const rocksdb::BlobMetaData& file : family.blob_files) {
      files[file.blob_file_number] = {directory / std::filesystem::path(file.blob_file_name).filename(),
                                      file.blob_file_size};
    }
  }
  return files;
}

Result<> check_live_files(rocksdb::DB& database, const std::filesystem::path& directory) {
  for (const auto& [number, file] : list_live_files(database, directory)) {
    Result<> result = check_file_size(file);
    // A compaction may have removed the file since it was listed.
    if (!result && list_live_files(database, directory).contains(number)) return result;
  }
  return {};
}

}  // namespace sitelog::store
