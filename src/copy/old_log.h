// What a rebuild takes over from the log that it replaces.
#pragma once

#include "copy/copy_directory.h"

namespace sitelog::replication {

// Of a segment of the old log in which no frame boundary is known. Only the operator removes it.
inline constexpr std::string_view kUnverifiedExtension = ".unverified";

// Blocks. Invariant: afterwards the complete `copy`, which ends at `end_lsn`, durably holds every byte of
// `old_log` that store::list_undeletable_log does not release, those of its faulty range included. The
// verified part of `old_log` must be on the history of the copy's checkpoint. `is_on_history` selects the
// valid frames of the faulty range.
Result<> keep_old_log(const CopyDisk& disk, const CopyDirectory& copy, Lsn end_lsn, log::Log& old_log,
                      const std::filesystem::path& old_directory,
                      const log::Log::FramePredicate& is_on_history);

}  // namespace sitelog::replication
