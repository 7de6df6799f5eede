// The life cycle of a rebuild's copy inside a data directory. The old data stays in place, and remains valid
// evidence for a recovery, until the copy is complete.
#pragma once

#include "copy/copy_host.h"

namespace sitelog::replication {

inline constexpr std::string_view kRebuildName = "rebuild";  // The copy in progress.
// The old log and store, from the installation of a copy until the node has opened that.
inline constexpr std::string_view kReplacedName = "replaced";

// Durably marks a complete copy for install_rebuilt_data. Returns false if it must be repeated. Otherwise the
// node must restart before it appends to its log.
bool commit_rebuild(env::FileSystem& file_system, const std::filesystem::path& data_directory);

// Renames a copy that no Copier uses, which is quick. Returns false if it must be repeated.
bool discard_rebuild(env::FileSystem& file_system, const std::filesystem::path& data_directory);
// Deletes what discard_rebuild and install_rebuilt_data renamed, or moves an old store that can have the last
// copy of payloads to `aside-<time>/`. Blocks. Call it once the node's data is
// open.
void remove_discarded_data(env::FileSystem& file_system, const std::filesystem::path& data_directory);

// Moves a committed rebuild into place, unless it fails check_copy. One that keeps the log adds its segments.
// Call it before opening the storage; it resumes after a crash. Returns a frame boundary below which the
// installed log was verified on arrival, or 0.
Result<Lsn> install_rebuilt_data(const CopyDisk& disk, const std::filesystem::path& data_directory);

}  // namespace sitelog::replication
