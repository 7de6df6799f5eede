// One empty file for each log segment that may be damaged, so that a restart does not forget it. An empty
// file needs no free block and has no content that could be damaged too. The functions block.
#pragma once

#include <set>
#include <span>

#include "base/types.h"
#include "env/file_system.h"
#include "log/log.h"

namespace sitelog::replication {

// Reserves an inode for save_damage_markers, if one is free. Each successful save does so again.
void create_spare_damage_marker(env::FileSystem& file_system, const std::filesystem::path& directory);

// Returns the start LSNs of the segments that have a marker in `directory`. After a save that could not
// create one, those include all of `segments`.
Result<std::set<Lsn>> list_damage_markers(env::FileSystem& file_system,
                                          const std::filesystem::path& directory,
                                          std::span<const log::SegmentInfo> segments);

// Durably creates the markers of `start_lsns`, and then removes all others.
Result<> save_damage_markers(env::FileSystem& file_system, const std::filesystem::path& directory,
                             const std::set<Lsn>& start_lsns);

}  // namespace sitelog::replication
