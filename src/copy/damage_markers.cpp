#include "copy/damage_markers.h"

#include <algorithm>
#include <tuple>

#include "log/segment_file.h"

namespace sitelog::replication {
namespace {

constexpr const char* kMarkerExtension = ".needs-repair";
constexpr const char* kSpareMarkerName = "spare-damage-marker";
constexpr const char* kWholeLogMarkerName = "log.needs-repair";

std::string format_marker_name(Lsn start_lsn) {
  return log::format_segment_name({start_lsn}) + kMarkerExtension;
}

Result<> create_empty_file(env::FileSystem& file_system, const std::filesystem::path& path) {
  return file_system.open_file(path, env::OpenMode::kCreate, env::Caching::kBuffered).map([](const auto&) {});
}

// A hard link needs no free inode on ext4 and XFS. A rename needs none anywhere, but consumes the spare, so
// its new name stands for every segment.
Result<> create_marker(env::FileSystem& file_system, const std::filesystem::path& path) {
  Result<> result = create_empty_file(file_system, path);
  const std::filesystem::path spare_path = path.parent_path() / kSpareMarkerName;
  if (result || file_system.link_file(spare_path, path)) return {};
  std::ignore = file_system.rename_file(spare_path, path.parent_path() / kWholeLogMarkerName);
  return result;
}

}  // namespace

void create_spare_damage_marker(env::FileSystem& file_system, const std::filesystem::path& directory) {
  std::ignore = create_empty_file(file_system, directory / kSpareMarkerName);
}

Result<std::set<Lsn>> list_damage_markers(env::FileSystem& file_system,
                                          const std::filesystem::path& directory,
                                          std::span<const log::SegmentInfo> segments) {
  const auto names = file_system.list_directory(directory);
  SITELOG_RETURN_IF_ERROR(names);
  std::set<Lsn> start_lsns;
  if (std::ranges::find(*names, kWholeLogMarkerName) != names->end()) {
    for (const log::SegmentInfo& segment : segments) start_lsns.insert(segment.start_lsn);
  }
  for (const std::string& name : *names) {
    const auto segment_name = log::parse_segment_name(std::filesystem::path(name).stem().native());
    if (segment_name && name == format_marker_name(segment_name->start_lsn))
      start_lsns.insert(segment_name->start_lsn);
  }
  return start_lsns;
}

Result<> save_damage_markers(env::FileSystem& file_system, const std::filesystem::path& directory,
                             const std::set<Lsn>& start_lsns) {
  auto obsolete_lsns = list_damage_markers(file_system, directory, /*segments=*/{});
  SITELOG_RETURN_IF_ERROR(obsolete_lsns);
  Result<> created;
  for (const Lsn lsn : start_lsns) {
    if (created && obsolete_lsns->erase(lsn) == 0)
      created = create_marker(file_system, directory / format_marker_name(lsn));
  }
  // The markers that precede a failure must be durable too.
  SITELOG_RETURN_IF_ERROR(file_system.sync_directory(directory));
  SITELOG_RETURN_IF_ERROR(created);
  // A marker that a power loss restores only causes another verification.
  for (const Lsn lsn : *obsolete_lsns)
    SITELOG_RETURN_IF_ERROR(file_system.remove_file(directory / format_marker_name(lsn)));
  std::ignore = file_system.rename_file(directory / kWholeLogMarkerName, directory / kSpareMarkerName);
  create_spare_damage_marker(file_system, directory);
  return {};
}

}  // namespace sitelog::replication
