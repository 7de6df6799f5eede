#include "replication/copy/damage_markers.h"

#include "log/segment_file.h"

namespace sitelog::replication {
namespace {

constexpr const char* kMarkerExtension = ".needs-repair";

std::string format_marker_name(Lsn start_lsn) {
  return log::format_segment_name({start_lsn}) + kMarkerExtension;
}

}  // namespace

Result<std::set<Lsn>> list_damage_markers(env::FileSystem& file_system,
                                          const std::filesystem::path& directory) {
  const auto names = file_system.list_directory(directory);
  SITELOG_RETURN_IF_ERROR(names);
  std::set<Lsn> start_lsns;
  for (const std::string& name : *names) {
    const auto segment_name = log::parse_segment_name(std::filesystem::path(name).stem().native());
    if (segment_name && name == format_marker_name(segment_name->start_lsn))
      start_lsns.insert(segment_name->start_lsn);
  }
  return start_lsns;
}

Result<> save_damage_markers(env::FileSystem& file_system, const std::filesystem::path& directory,
                             const std::set<Lsn>& start_lsns) {
  auto obsolete_lsns = list_damage_markers(file_system, directory);
  SITELOG_RETURN_IF_ERROR(obsolete_lsns);
  for (const Lsn lsn : start_lsns) {
    if (obsolete_lsns->erase(lsn) != 0) continue;
    SITELOG_RETURN_IF_ERROR(file_system.open_file(directory / format_marker_name(lsn), env::OpenMode::kCreate,
                                                  env::Caching::kBuffered));
  }
  SITELOG_RETURN_IF_ERROR(file_system.sync_directory(directory));
  // A marker that a power loss restores only causes another verification.
  for (const Lsn lsn : *obsolete_lsns)
    SITELOG_RETURN_IF_ERROR(file_system.remove_file(directory / format_marker_name(lsn)));
  return {};
}

}  // namespace sitelog::replication
