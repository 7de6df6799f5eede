// The transitions of the trim record. Only the primary makes them.
#pragma once

#include <span>
#include <string>

#include "archive/state/archive_state.h"

namespace sitelog::archive {

// Returns the first state of a log of which the primary has the `segments`.
ArchiveState make_initial_state(const consensus::ClusterRecord& record, const LsnRanges& segments);

// Starts the branch of `record` at the head, after a forced promotion or a restore.
void start_branch(ArchiveState& state, const consensus::ClusterRecord& record, const LsnRanges& segments);

// Leaves one entry for each of `sites`.
void set_sites(ArchiveState& state, std::span<const std::string> sites);

// Makes `entry` describe the location `location_id`, which counts only with what is known to be in it.
void set_location_id(ArchiveState& state, ArchiveEntry& entry, const std::string& location_id);

// Raises the end of `entry` to `end`. Fails if that contradicts another archive.
Result<> advance_entry(ArchiveState& state, ArchiveEntry& entry, const ArchivePoint& end);
// For a location that has lost the objects after `end`.
void rewind_entry(ArchiveState& state, ArchiveEntry& entry, const ArchivePoint& end);

// Leaves the log from the head to `end_lsn`, a frame boundary, out of the archives.
void skip_log(ArchiveState& state, Lsn end_lsn);

}  // namespace sitelog::archive
