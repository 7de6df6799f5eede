// The checkpoint of a rebuild, a backup or the archive can carry the frames that its source cannot repair.
// They travel unverified as store files, because each intact payload in them is still readable. The receiver
// makes them segments, and so has the source's damage, which it repairs like any other. The functions block.
#pragma once

#include <set>

#include "copy/copy_directory.h"
#include "log/log.h"

namespace sitelog::replication {

// Returns the damaged frames of one segment, from `first_lsn` to at most `end_lsn`.
LsnRanges find_damaged_frames(const log::Log& log, Lsn first_lsn, Lsn end_lsn);
// Writes those frames to files in `output_directory`, and returns their ranges. Unreadable blocks become
// zeros.
Result<LsnRanges> export_damaged_frames(env::FileSystem& file_system, const log::Log& log, Lsn first_lsn,
                                        Lsn end_lsn, const std::filesystem::path& output_directory);

// Writes `range`, which lies within one segment, to `output_path` in the same way.
Result<> copy_stored_range(env::FileSystem& file_system, const log::Log& log, LsnRange range,
                           const std::filesystem::path& output_path);

// Returns the ranges of the files of that kind in `manifest`.
LsnRanges list_damaged_frames(const CheckpointManifest& manifest);
// The same for the files in `store_directory`.
Result<LsnRanges> list_damaged_frames(env::FileSystem& file_system,
                                      const std::filesystem::path& store_directory);
// Returns the name of the file for `range`.
std::string format_damaged_file_name(LsnRange range);

// Makes segments of them, unless `copy` already has that log. Where the receiver's `old_log`, which can be
// null, has bytes of its own, it keeps those, so that no copy of a payload is lost. Returns the files of
// `old_log` in which such bytes are unreadable.
Result<std::set<std::filesystem::path>> import_damaged_frames(env::FileSystem& file_system,
                                                              const CopyDirectory& copy,
                                                              const log::Log* old_log);

// The files stay in the receiver's `store_directory`, as its record of the damage. Reports each of their
// ranges to `log`, and removes the file of one that has been repaired or trimmed.
Result<> report_damaged_frames(env::FileSystem& file_system, const log::Log& log,
                               const std::filesystem::path& store_directory);

}  // namespace sitelog::replication
