// A rebuild's checkpoint carries the frames that its source cannot repair, if no other source can deliver.
// They travel unverified as store files, because each intact payload in them is still readable. The receiver
// makes them segments, and so has the source's damage, which it repairs like any other. The functions block.
#pragma once

#include "copy/copy_directory.h"
#include "log/log.h"

namespace sitelog::replication {

// Writes the damaged frames of one segment, from `first_lsn` to at most `end_lsn`, to files in
// `output_directory`, and returns their ranges. Unreadable blocks become zeros.
Result<LsnRanges> export_damaged_frames(env::FileSystem& file_system, const log::Log& log, Lsn first_lsn,
                                        Lsn end_lsn, const std::filesystem::path& output_directory);

// Returns the checksum of such a file for its manifest, or 0 for a file of another kind.
Result<std::uint64_t> compute_damaged_file_checksum(env::FileSystem& file_system,
                                                    const std::filesystem::path& file_path);

// The receiver's `old_log`, which ends below `min_lsn`, may have the last intact copy of a frame or of a
// payload. Fails with ErrorCode::kCorruption unless it has the same bytes as each damaged range of `manifest`
// that starts below its end. `old_log` can be null.
Result<> check_damaged_frames(const CheckpointManifest& manifest, const log::Log* old_log, Lsn min_lsn);

// Returns the ranges of the files of that kind in `manifest`.
LsnRanges list_damaged_frames(const CheckpointManifest& manifest);

// Makes segments of them, unless `copy` already has that log.
Result<> import_damaged_frames(env::FileSystem& file_system, const CopyDirectory& copy);

// The files stay in the receiver's `store_directory`, as its record of the damage. Reports each of their
// ranges to `log`, and removes the file of one that has been repaired or trimmed.
Result<> report_damaged_frames(env::FileSystem& file_system, const log::Log& log,
                               const std::filesystem::path& store_directory);

}  // namespace sitelog::replication
