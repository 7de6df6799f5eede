#include "env/checksummed_file.h"

#include "base/encoding.h"

namespace sitelog::env {
namespace {

constexpr std::uint32_t kFileMagic = 0x46434c53;  // "SLCF"

struct FilePrefix {
  std::uint32_t magic;
  std::uint32_t format_version;
  std::uint64_t checksum;  // Of the content, seeded with format_version.
};

}  // namespace

Result<SharedBytes> read_whole_file(FileSystem& file_system, const std::filesystem::path& path,
                                    Caching caching) {
  return file_system.open_file(path, OpenMode::kRead, caching).and_then([](const auto& file) {
    return file->get_size().and_then([&](std::uint64_t size) { return file->read(0, size); });
  });
}

std::string encode_checksummed_file(std::uint32_t format_version, std::string_view content) {
  const FilePrefix prefix{kFileMagic, format_version, compute_checksum(content, format_version)};
  return std::string(view_bytes(prefix)).append(content);
}

Result<> write_checksummed_file(FileSystem& file_system, const std::filesystem::path& path,
                                std::uint32_t format_version, std::string_view content) {
  const std::filesystem::path temporary_path = path.native() + ".tmp";
  const auto file = file_system.open_file(temporary_path, OpenMode::kCreate, Caching::kBuffered);
  SITELOG_RETURN_IF_ERROR(file);
  SITELOG_RETURN_IF_ERROR((*file)->write(0, encode_checksummed_file(format_version, content)));
  SITELOG_RETURN_IF_ERROR((*file)->try_sync());
  SITELOG_RETURN_IF_ERROR(file_system.rename_file(temporary_path, path));
  return file_system.sync_directory(path.parent_path());
}

Result<std::optional<std::string>> read_checksummed_file(FileSystem& file_system,
                                                         const std::filesystem::path& path,
                                                         std::uint32_t format_version) {
  const auto exists = file_system.has_file(path);
  SITELOG_RETURN_IF_ERROR(exists);
  if (!*exists) return std::nullopt;
  // A process may have ended between its rename and its sync. The caller will act on what it reads, so a
  // later power loss must not undo it.
  SITELOG_RETURN_IF_ERROR(file_system.sync_directory(path.parent_path()));

  return read_whole_file(file_system, path, Caching::kBuffered)
      .and_then([&](const SharedBytes& bytes) { return parse_checksummed_file(bytes, path, format_version); })
      .map([](const SharedBytes& content) { return std::optional(std::string(content.get_view())); });
}

Result<SharedBytes> parse_checksummed_file(const SharedBytes& bytes, const std::filesystem::path& path,
                                           std::uint32_t format_version) {
  if (bytes.size() < sizeof(FilePrefix)) {
    return make_error(ErrorCode::kCorruption, "{} is damaged: it has only {} bytes", path.native(),
                      bytes.size());
  }
  const auto prefix = load_value<FilePrefix>(bytes.data());
  const std::string_view content = bytes.get_view().substr(sizeof prefix);
  if (prefix.magic != kFileMagic || prefix.checksum != compute_checksum(content, prefix.format_version)) {
    return make_error(ErrorCode::kCorruption, "{} is damaged: checksum mismatch", path.native());
  }
  if (prefix.format_version != format_version) {
    return make_error(ErrorCode::kUnsupportedVersion, "{} has format_version={}, expected {}", path.native(),
                      prefix.format_version, format_version);
  }
  return bytes.make_slice(sizeof prefix, content.size());
}

}  // namespace sitelog::env
