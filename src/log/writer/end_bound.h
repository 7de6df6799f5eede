#pragma once

#include <atomic>
#include <mutex>
#include <optional>

#include "log/scan/log_scan.h"

namespace sitelog::log {

// The log's maximum end LSN and its file. Thread-safe, except that the caller serializes the functions that
// return a Result, which block.
//
// Invariant: no frame beyond a saved bound is reported as flushed, so the file replaces all other evidence.
// The exception is the hidden marker that SavedBound describes.
class EndBound {
 public:
  explicit EndBound(const LogDirectory& directory) : directory_(directory) {}

  // Call it first.
  void adopt_scan(const LogScan& scan, const std::optional<SavedBound>& saved_bound, Lsn last_segment_lsn);

  Lsn get_lsn() const { return lsn_; }
  bool is_beyond(Lsn end_lsn) const { return has_room_for_frame(end_lsn, lsn_); }

  void raise(Lsn lsn);
  void lower(Lsn lsn);

  // Returns LogScan::uncertain_tail_lsn, unless a write has changed the evidence.
  std::optional<Lsn> get_uncertain_tail_lsn() const;
  // Adopts a new diagnosis of the last segment at `tail_lsn`, unless a write has changed the evidence.
  void adopt_diagnosis(const TailDiagnosis& diagnosis, Lsn tail_lsn);

  // Returns SavedBound::last_segment_lsn, if a marker could lower the bound. No repair writes one, so a
  // marker in such a file is evidence even after a repair has changed everything else.
  std::optional<Lsn> get_marked_segment_lsn() const;
  void adopt_marker(Lsn end_lsn);

  // Precedes the report that the faulty range is flushed up to `end_lsn`. The next save includes that.
  void cover_frames(Lsn end_lsn);
  // Precedes every write to a segment that has a faulty range.
  Result<> prepare_repair();
  // Saves the bound if it has changed since the open, other than by a new diagnosis of an unsaved bound.
  Result<> save_changes();
  // Precedes the erasure of the log from `end_lsn` on. With `should_save`, a crash during it needs no
  // evidence.
  Result<> prepare_erasure(Lsn end_lsn, bool should_save);
  // Follows that erasure.
  Result<> remove_file();

 private:
  void discard_evidence();
  SavedBound make_saved_bound() const;
  Result<> save(const SavedBound& bound);

  const LogDirectory& directory_;
  mutable std::mutex mutex_;  // Guards the next four members, and writes to lsn_.
  Lsn min_lsn_;               // No new evidence lowers the bound below it.
  std::optional<Lsn> uncertain_tail_lsn_;
  std::optional<Lsn> marked_segment_lsn_;
  bool is_changed_ = false;
  std::atomic<Lsn> lsn_;
  std::optional<SavedBound> saved_bound_;
};

}  // namespace sitelog::log
