// The checkpoint of a rebuild, a backup or the archive can carry the frames that its source cannot repair.
// They travel unverified as store files, because each intact payload in them is still readable. The receiver
// makes them segments, and so has the source's damage, which it repairs like any other. The functions block.
#pragma once

#include <set>

#include "copy/copy_directory.h"
#include "log/log.h"

namespace sitelog::replication {

// Returns `byte_count` bytes of `segment` from `lsn`, with zeros for those that are unreadable or absent.
std::string read_unverified_bytes(const log::Log& log, const log::SegmentInfo& segment, Lsn lsn,
                                  std::size_t byte_count);
// Returns the end of the frame at `frame_lsn`, or the next valid header if its own is invalid. At most
// `end_lsn`.
Lsn find_frame_end(const log::Log& log, const log::SegmentInfo& segment, Lsn frame_lsn, Lsn end_lsn);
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

// Makes segments of them, unless `copy` already has that log. Where the receiver's `old_log` or `old_store`,
// which can be null, has bytes of its own, it keeps those, so that no copy of a payload is lost. Returns the
// files of `old_log` in which such bytes are unreadable.
Result<std::set<std::filesystem::path>> import_damaged_frames(env::FileSystem& file_system,
                                                              const CopyDirectory& copy,
                                                              const log::Log* old_log,
                                                              const store::Storage* old_store);

// Durably creates an empty file of that kind, for damage in `range` that is already in a segment.
Result<> record_damaged_frames(env::FileSystem& file_system, LsnRange range,
                               const std::filesystem::path& store_directory);

// The files stay in the receiver's `store_directory`, as its record of the damage. Reports each of their
// ranges to `log`, and removes the file of one that has been repaired or trimmed.
Result<> report_damaged_frames(env::FileSystem& file_system, const log::Log& log,
                               const std::filesystem::path& store_directory);

}  // namespace sitelog::replication
