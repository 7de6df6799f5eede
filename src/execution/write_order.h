#pragma once

#include <cstdint>

#include "base/types.h"

namespace sitelog::execution {

// The conditions of a write that a gateway forwards. Only the executor checks them, because only its order is
// the log's.
//
// Invariant: of the writes that a client has in flight, a prefix executes, and all in one epoch. Otherwise:
// the first write gets BUSY, the second runs and is declined for lack of the first's money, and the gateway
// resends the first.
struct WriteOrder {
  Epoch epoch{};
  std::uint64_t number = 0;
  std::uint64_t previous_number = 0;  // 0 if the client has no earlier write in flight.
  // The client's last executed number, which only the executor uses. Null for a direct connection.
  std::uint64_t* executed_number = nullptr;
  // The gateway resends this transaction if its link ends, so it may be logged only if it decides every id.
  bool must_decide = false;
  // Set by run_request: the write has left one of its ids undecided. The writes in flight behind it are then
  // refused, so the gateway resends them once it has this write's reply.
  bool is_undecided = false;

  bool is_forwarded() const { return executed_number != nullptr; }
  bool allows_epoch(Epoch current_epoch) const { return !is_forwarded() || epoch == current_epoch; }
  bool is_next() const { return previous_number == 0 || *executed_number == previous_number; }
  void record_execution() const {
    if (is_forwarded()) *executed_number = is_undecided ? 0 : number;
  }
};

}  // namespace sitelog::execution
