// The transitions of the trim record. Only the primary makes them.
#pragma once

#include <span>
#include <string>

#include "archive/state/archive_state.h"

namespace sitelog::archive {

// Returns the first state of a log of which the primary has, or is copying, the `segments`.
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

// For the loss of every object after `end`, which no entry exceeds. The next object continues there.
void rewind_head(ArchiveState& state, const ArchivePoint& end);

// Leaves `gaps` out of the archives. They are at frame boundaries, and not below the head.
void add_gaps(ArchiveState& state, const LsnRanges& gaps);
// Leaves out the lost objects from `start_lsn` to `next_start`, from which the chain continues.
void skip_lost_objects(ArchiveState& state, Lsn start_lsn, const ArchivePoint& next_start);

}  // namespace sitelog::archive
