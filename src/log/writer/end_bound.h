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
class EndBound {
 public:
  explicit EndBound(const LogDirectory& directory) : directory_(directory) {}

  // Call it first.
  void adopt_scan(const LogScan& scan, std::optional<Lsn> saved_lsn);

  Lsn get_lsn() const { return lsn_; }
  bool is_beyond(Lsn end_lsn) const { return has_room_for_frame(end_lsn, lsn_); }

  void raise(Lsn lsn);
  void lower(Lsn lsn);

  // Returns LogScan::uncertain_tail_lsn, unless a write has changed the evidence.
  std::optional<Lsn> get_uncertain_tail_lsn() const;
  // Adopts a new diagnosis of the last segment at `tail_lsn`, unless a write has changed the evidence.
  void adopt_diagnosis(const TailDiagnosis& diagnosis, Lsn tail_lsn);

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
  Result<> save(Lsn lsn);

  const LogDirectory& directory_;
  mutable std::mutex mutex_;  // Guards the next three members, and writes to lsn_.
  Lsn min_lsn_;               // As LogScan::min_max_end_lsn.
  std::optional<Lsn> uncertain_tail_lsn_;
  bool is_changed_ = false;
  std::atomic<Lsn> lsn_;
  std::optional<Lsn> saved_lsn_;
};

}  // namespace sitelog::log
