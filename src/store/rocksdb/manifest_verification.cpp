#include "store/rocksdb/manifest_verification.h"

#include "env/file_system.h"
#include "store/rocksdb/masked_checksum.h"
#include "store/rocksdb/rocksdb_schema.h"

namespace sitelog::store {
namespace {

using std::filesystem::path;

// RocksDB's db/log_format.h defines the layout. No record crosses a block, whose last bytes are padding if no
// header fits. A header is a checksum of the type and the content, the content's size, and the type.
constexpr std::size_t kManifestBlockBytes = 32 * kKiB;
constexpr std::size_t kSizeOffset = 4;
constexpr std::size_t kTypeOffset = 6;
constexpr std::size_t kHeaderBytes = 7;
constexpr std::size_t kReadBytes = 8 * kManifestBlockBytes;
constexpr std::string_view kNamePrefix = "MANIFEST-";

// Returns at most `max_bytes` from the start of the file.
Result<std::string> read_file(const path& file_path, std::uint64_t max_bytes,
                              const ReadErrorHandler& on_read_error) {
  const auto file =
      env::get_posix_file_system().open_file(file_path, env::OpenMode::kRead, env::Caching::kDirect);
  if (!file && file.error().code == ErrorCode::kNotFound)
    return make_error(ErrorCode::kCorruption, "{}", file.error().message);
  SITELOG_RETURN_IF_ERROR(file);
  std::string content;
  while (true) {
    const Result<SharedBytes> bytes = (*file)->read(content.size(), kReadBytes);
    if (!bytes && on_read_error) on_read_error({file_path, content.size(), kReadBytes});
    SITELOG_RETURN_IF_ERROR(bytes);
    content += bytes->get_view().substr(0, max_bytes - content.size());
    if (bytes->size() < kReadBytes || content.size() == max_bytes) return content;
  }
}

Result<path> find_current_manifest(const path& directory, const ReadErrorHandler& on_read_error) {
  const Result<std::string> text = read_file(directory / "CURRENT", env::kBlockBytes, on_read_error);
  SITELOG_RETURN_IF_ERROR(text);
  if (!text->starts_with(kNamePrefix) || !text->ends_with('\n') ||
      text->find_first_not_of("0123456789", kNamePrefix.size()) != text->size() - 1)
    return make_error(ErrorCode::kCorruption, "{} names no MANIFEST", (directory / "CURRENT").native());
  return directory / text->substr(0, text->size() - 1);
}

struct ValidPrefix {
  std::size_t byte_count = 0;
  bool is_rest_incomplete = false;  // The bytes after it are zeros, or the start of a record.
};

ValidPrefix find_valid_prefix(std::string_view content) {
  std::size_t offset = 0;
  while (offset < content.size()) {
    const std::size_t block_rest_bytes = kManifestBlockBytes - offset % kManifestBlockBytes;
    if (block_rest_bytes < kHeaderBytes) {
      offset += block_rest_bytes;
      continue;
    }
    const std::string_view rest = content.substr(offset);
    if (rest.size() < kHeaderBytes || rest.find_first_not_of('\0') == std::string_view::npos)
      return {offset, true};
    const std::size_t record_bytes = kHeaderBytes + load_value<std::uint16_t>(&rest[kSizeOffset]);
    if (record_bytes > block_rest_bytes) return {offset, false};
    if (record_bytes > rest.size()) return {offset, true};
    if (compute_masked_checksum(rest.substr(kTypeOffset, record_bytes - kTypeOffset)) !=
        load_value<std::uint32_t>(rest.data()))
      return {offset, false};
    offset += record_bytes;
  }
  return {content.size(), true};
}

tl::unexpected<Error> make_damage_error(const path& manifest_path, std::size_t offset) {
  return make_error(ErrorCode::kCorruption, "{} has no valid record at offset {}", manifest_path.native(),
                    offset);
}

Result<> verify_synced_records(rocksdb::DB& database, const path& directory,
                               const ReadErrorHandler& on_read_error) {
  std::vector<std::string> names;
  std::uint64_t synced_bytes = 0;
  SITELOG_RETURN_IF_ERROR(convert_status(
      database.GetLiveFiles(names, &synced_bytes, /*flush_memtable=*/false), "listing of files"));
  const Result<path> manifest_path = find_current_manifest(directory, on_read_error);
  SITELOG_RETURN_IF_ERROR(manifest_path);
  // Otherwise the store has just begun a new file, which then only has to exist.
  const bool is_listed = std::ranges::count(names, "/" + manifest_path->filename().native()) != 0;
  const std::uint64_t expected_bytes = is_listed ? synced_bytes : 0;
  const Result<std::string> content = read_file(*manifest_path, expected_bytes, on_read_error);
  SITELOG_RETURN_IF_ERROR(content);
  const std::size_t valid_bytes = find_valid_prefix(*content).byte_count;
  if (valid_bytes != expected_bytes) return make_damage_error(*manifest_path, valid_bytes);
  return {};
}

}  // namespace

Result<> verify_closed_manifest(const path& directory, const ReadErrorHandler& on_read_error) {
  const Result<path> manifest_path = find_current_manifest(directory, on_read_error);
  SITELOG_RETURN_IF_ERROR(manifest_path);
  const Result<std::string> content = read_file(*manifest_path, UINT64_MAX, on_read_error);
  SITELOG_RETURN_IF_ERROR(content);
  const ValidPrefix prefix = find_valid_prefix(*content);
  if (!prefix.is_rest_incomplete) return make_damage_error(*manifest_path, prefix.byte_count);
  return {};
}

Result<> verify_open_manifest(rocksdb::DB& database, const path& directory,
                              const ReadErrorHandler& on_read_error) {
  // The store may have replaced the file since CURRENT was read.
  if (verify_synced_records(database, directory, on_read_error)) return {};
  return verify_synced_records(database, directory, on_read_error);
}

}  // namespace sitelog::store
