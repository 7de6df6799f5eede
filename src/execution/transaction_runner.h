// Runs one request in a store::Transaction. No I/O, no clock.
#pragma once

#include <optional>

#include "execution/request.h"
#include "store/transaction.h"

namespace sitelog::execution {

struct RunSummary {
  // A reply depends on state that a newer epoch could have changed.
  bool has_mutable_reply = false;
  bool has_expired_reply = false;  // A reply has ledger::Effect::kExpired.
  // The end of the newest record in which a write command found its id.
  std::optional<Lsn> retried_lsn;
  std::size_t reply_bytes = 0;  // Above `max_reply_bytes`, the remaining steps did not run.
};

// Checks the watched keys and each CHECK, runs the steps and stores their replies, or sets Outcome::kAborted.
// The caller then commits or aborts `transaction`. Returns nullopt if the prefetch in `request.keys` is
// stale.
std::optional<RunSummary> run_request(Request& request, store::Transaction& transaction,
                                      std::size_t max_reply_bytes, std::int64_t log_time_us);

}  // namespace sitelog::execution
