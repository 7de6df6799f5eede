// Releases the funds of reservations whose deadline has passed.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "ledger/command.h"
#include "log/frame.h"
#include "store/database.h"
#include "store/transaction.h"

namespace sitelog::execution {

// Finds due reservations in passes over the applied deadline rows, so that neither memory nor a failover
// depends on how many are open. No answer depends on it: a late SETTLE finds the deadline passed by itself.
// One object serves one epoch. Performs no I/O except in Batch::load_reservations, and is not thread-safe.
//
// Invariant: every reservation with a deadline below `first_deadline_ms_` has ended in this primary's log.
class ReservationExpirer {
 public:
  struct Batch {
    // Blocks. Any thread.
    void load_reservations(const store::Database& database);

    std::string start_name;
    std::string end_name;
    // The members below are the result.
    Result<> status;  // After an error, `commands` is empty.
    Lsn applied_lsn;  // Of the scanned rows.
    std::optional<std::string> next_name;
    std::vector<std::string> ids;
    std::vector<ledger::Command> commands;  // They point into `ids`.
    store::ReadSet keys;
  };

  // Returns the first batch of a pass, or null while one is running. `next_frame` has the log's time and end.
  std::shared_ptr<Batch> start_pass(const log::FrameHeader& next_frame);

  // Runs a loaded batch at `log_time_us`, and calls `commit_transaction` for each expiry. Returns the next
  // batch, or null at the end of the pass.
  std::shared_ptr<Batch> execute_batch(Batch& batch, store::Transaction& transaction,
                                       std::int64_t log_time_us,
                                       const std::function<void()>& commit_transaction);
  void abandon_pass() { pass_.reset(); }

 private:
  // Every reservation with a deadline of at most `time_ms` is logged below `lsn`, as log time never
  // decreases.
  struct LogMark {
    std::int64_t time_ms = 0;
    Lsn lsn;
  };
  struct Pass {
    LogMark start_mark;
    bool covers_mark = true;  // It has ended every reservation that `pending_mark_` describes, so far.
    bool has_failed = false;
  };

  // The next pass repeats the failed work, and this one continues.
  void record_failure(const std::string& message);

  std::int64_t first_deadline_ms_ = 0;
  std::optional<LogMark> pending_mark_;
  std::optional<Pass> pass_;
  bool is_failure_logged_ = false;  // Since the last pass without a failure.
};

}  // namespace sitelog::execution
