// The one rule for deleting log, or leaving it out of a copy. Trimming, rebuilds, the replacement of a store,
// backups and restores all use it. See journal/decisions/deletion-needs-evidence.md.
#pragma once

#include "store/model/storage.h"

namespace sitelog::store {

// The copies that the caller has verified itself, just now. A trim record is no evidence: it only states that
// log was archived once. A check that failed with an error adds no range.
struct CopyEvidence {
  // The required archive locations hold the objects of this log, under their current ids.
  LsnRanges archived_log;
  // The directory that replaces this one holds this log in durable, verified files.
  LsnRanges copied_log;
};

// Invariant: no byte of log that a store at `state` depends on is deleted or left out without evidence of
// another copy. Returns those bytes, which are:
// - the log from the store's position on, which it has not applied;
// - the log with unexpired payloads that the store does not hold itself;
// - the log that waits for the archive;
// - the log that a trim record calls archived, unless `evidence` confirms that.
// `state` is that of the store that remains, and must be durable before anything is deleted.
LsnRanges list_undeletable_log(const StorageState& state, const CopyEvidence& evidence);

}  // namespace sitelog::store
