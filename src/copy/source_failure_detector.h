#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/result.h"
#include "base/types.h"

namespace sitelog::replication {

struct CopyFailure {
  std::string source;  // Empty if the receiver's own disk is the cause.
  std::string reason;
  bool is_log_damaged = false;
};

// Decides that the source of a rebuild or a backup cannot deliver. Bytes that arrive do not refute that: the
// same ones can arrive again and again, and new log can arrive while an old frame never does.
class SourceFailureDetector {
 public:
  struct CopyState {
    std::string source;                // The holder that supplies the checkpoint, or is asked for one.
    std::uint64_t progress_bytes = 0;  // Only a new maximum for the current checkpoint is progress.
    bool is_waiting = false;           // For `source`, rather than for the receiver's disk or rate limit.
    std::optional<Lsn> awaited_checkpoint_lsn;  // Set while a checkpoint that includes it is required.
    Duration extra_timeout{};
  };

  void record_new_checkpoint();
  // `source` no longer has the checkpoint, or the copy of it does not open.
  void record_lost_checkpoint(const std::string& source, TimePoint now);
  void record_error(const Error& error, bool is_local);
  // No holder has supplied a valid frame at `lsn`.
  void record_log_failure(Lsn lsn, const Error& error, TimePoint now);

  // Whether that has been true of one LSN for as long as a repair may take, and still is.
  bool has_log_failure(TimePoint now) const;

  // Call it every kTickInterval. Starts anew after it has returned a failure.
  std::optional<CopyFailure> detect_failure(const CopyState& state, TimePoint now);

 private:
  struct LogFailure {
    TimePoint last_time;
    Duration duration{};
    std::string reason;
  };

  // The wait for one source since the last progress of the copy.
  struct IdleState {
    Duration duration{};
    std::string source_error;  // All are the last ones.
    std::string local_error;
    std::string log_failure_reason;
  };

  std::optional<CopyFailure> find_failure(const CopyState& state);

  std::string source_;
  std::uint64_t max_progress_bytes_ = 0;
  TimePoint progress_time_;
  // By source. A stalled rebuild is reassigned sooner than a source can fail, so the times of its turns add
  // up.
  std::map<std::string, IdleState> idle_states_;
  std::map<Lsn, LogFailure> log_failures_;
  std::map<std::string, int> lost_checkpoint_counts_;  // By source.
};

}  // namespace sitelog::replication
