#include "store/model/log_deletion.h"

namespace sitelog::store {

LsnRanges list_undeletable_log(const StorageState& state, const CopyEvidence& evidence) {
  LsnRanges unconfirmed_log = subtract_ranges(state.archive.ranges, evidence.archived_log);
  // While archiving is off, the old archive matters only for its payloads.
  if (!state.archive.hold_lsn)
    unconfirmed_log = intersect_ranges(unconfirmed_log, {{state.payload_expiry_lsn, Lsn::max()}});
  const LsnRanges required_log =
      unite_ranges(list_required_ranges(state), {{state.position.lsn, Lsn::max()}});
  return subtract_ranges(unite_ranges(required_log, unconfirmed_log), evidence.copied_log);
}

}  // namespace sitelog::store
