#include "log/scan/spare_recovery.h"

#include "base/mutation.h"
#include "log/segment_file.h"
#include "log/segments/spare_segments.h"

namespace sitelog::log {
namespace {

using std::filesystem::path;

constexpr std::size_t kReadBytes = 1 * kMiB;

bool is_zero(const SharedBytes& bytes) {
  return bytes.get_view().find_first_not_of('\0') == std::string_view::npos;
}

Result<bool> is_unwritten(const LogDirectory& directory, const path& spare_path) {
  env::FileSystem& file_system = directory.get_file_system();
  const auto file = file_system.open_file(spare_path, env::OpenMode::kRead, env::Caching::kDirect);
  SITELOG_RETURN_IF_ERROR(file);
  const Result<std::uint64_t> written_bytes = (*file)->get_written_size();
  SITELOG_RETURN_IF_ERROR(written_bytes);
  if (*written_bytes == 0) return true;
  if ((*file)->get_size() != *written_bytes) return false;
  for (std::uint64_t offset = 0; offset < *written_bytes; offset += kReadBytes) {
    // An unreadable block may hold frames.
    if (const auto bytes = (*file)->read(offset, kReadBytes); !bytes || !is_zero(*bytes)) return false;
  }
  return true;
}

// Returns the spare's path if it stays unidentified.
Result<std::optional<path>> recover_spare(const LogDirectory& directory, const std::string& name) {
  env::FileSystem& file_system = directory.get_file_system();
  const path spare_path = directory.get_path() / name;
  const auto make_none = [] { return std::optional<path>(); };
  const Result<bool> is_unused = is_unwritten(directory, spare_path);
  SITELOG_RETURN_IF_ERROR(is_unused);
  if (*is_unused) return file_system.remove_file(spare_path).map(make_none);
  if (const auto extent = read_first_frame_extent(file_system, spare_path)) {
    return file_system.rename_file(spare_path, directory.get_path() / format_segment_name({extent->lsn}))
        .map(make_none);
  }
  // In a directory of an earlier release, flushed frames can follow a first block that was zeroed or is
  // unreadable.
  const bool is_upgraded = name.starts_with(SpareSegments::kNamePrefix) && is_usable(directory.load_salt());
  if (is_upgraded || is_mutated("remove_damaged_spare"))
    return file_system.remove_file(spare_path).map(make_none);
  if (name.starts_with(LogDirectory::kUnidentifiedPrefix)) return spare_path;
  const Result<path> new_path = directory.find_unused_path(LogDirectory::kUnidentifiedPrefix);
  SITELOG_RETURN_IF_ERROR(new_path);
  return file_system.rename_file(spare_path, *new_path).map([&] { return std::optional(*new_path); });
}

}  // namespace

Result<std::vector<path>> recover_spares(const LogDirectory& directory) {
  env::FileSystem& file_system = directory.get_file_system();
  // The previous process may have left unsynced renames, which must not be undone after the ones below.
  SITELOG_RETURN_IF_ERROR(file_system.sync_directory_or_abort(directory.get_path()));
  const auto names = file_system.list_directory(directory.get_path());
  SITELOG_RETURN_IF_ERROR(names);
  std::vector<path> unidentified_paths;
  for (const std::string& name : *names) {
    if (!name.starts_with(SpareSegments::kNamePrefix) && !name.starts_with(LogDirectory::kUnidentifiedPrefix))
      continue;
    const Result<std::optional<path>> spare_path = recover_spare(directory, name);
    SITELOG_RETURN_IF_ERROR(spare_path);
    if (*spare_path) unidentified_paths.push_back(**spare_path);
  }
  return file_system.sync_directory_or_abort(directory.get_path()).map([&] { return unidentified_paths; });
}

}  // namespace sitelog::log
