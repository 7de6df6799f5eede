#include "tools/backup/log_replay.h"

#include "copy/checkpoint_set.h"
#include "store/model/log_deletion.h"

namespace sitelog::admin {
namespace {

constexpr std::uint64_t kSegmentsPerTrim = 8;

void apply_log(log::Log& log, store::Database& database, bool should_apply_all) {
  const Lsn end_lsn = get_or_throw(log.flush()).flushed_lsn;
  database.set_flushed_lsn(end_lsn);
  database.set_commit_lsn(end_lsn);
  while (get_or_throw(database.replay_step()) || get_or_throw(database.apply_step(should_apply_all))) {
  }
}

void trim_archived_log(const ArchivedLogLister& list_archived_log, log::Log& log, store::Storage& store) {
  if (!store.get_applied_state().archive.hold_lsn) return;
  get_or_throw(store.flush());
  const store::StorageState state = store.get_durable_state();
  store::CopyEvidence evidence;
  if (list_archived_log) {
    const LsnRanges segments = merge_ranges(replication::list_segments(log, state.position.lsn));
    // After an error the log stays, and a later call checks it again.
    if (Result<LsnRanges> archived_log = list_archived_log(intersect_ranges(segments, state.archive.ranges)))
      evidence.archived_log = std::move(*archived_log);
  }
  // Otherwise: a restore from a backup deletes payloads that only a lost archive once held.
  const LsnRanges required_ranges = store::list_undeletable_log(state, evidence);
  get_or_throw(log.trim(state.position.lsn, [&](Lsn start_lsn, Lsn end_lsn) {
    return overlaps_range(required_ranges, {start_lsn, end_lsn});
  }));
}

}  // namespace

log::Frame cut_last_frame(const log::Frame& frame, Position target) {
  log::Frame result = log::cut_frame(frame, target.lsn);
  const bool has_lost_all_records = result.get_record_count() == 0 && frame.get_record_count() != 0;
  if (Position{result.get_epoch(), result.get_end_lsn()} != target || has_lost_all_records)
    throw std::runtime_error(fmt::format("no transaction ends at position {}", format_position(target)));
  return result;
}

void replay_log(const FrameSource& read_frames, const ArchivedLogLister& list_archived_log, Position target,
                log::Log& log, store::Storage& store, store::Database& database) {
  Lsn trimmed_lsn = log.get_end_lsn();
  while (log.get_end_lsn() < target.lsn) {
    for (const log::Frame& frame : read_frames(log.get_end_lsn()))
      log.append(frame.get_end_lsn() < target.lsn ? frame : cut_last_frame(frame, target));
    const bool should_trim = log.get_end_lsn() == target.lsn ||
                             log.get_end_lsn() - trimmed_lsn >= kSegmentsPerTrim * log.get_segment_bytes();
    apply_log(log, database, should_trim);
    if (!should_trim) continue;
    trim_archived_log(list_archived_log, log, store);
    trimmed_lsn = log.get_end_lsn();
  }
  get_or_throw(store.flush());
}

}  // namespace sitelog::admin
