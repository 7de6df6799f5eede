// Runs data commands. `first_index` is the result of Command::add_keys on `keys`.
#pragma once

#include <optional>

#include "ledger/command.h"
#include "ledger/reply.h"
#include "store/read_set.h"
#include "store/transaction.h"

namespace sitelog::ledger {

// Runs any command in `transaction`, after Database::prefetch. A failed command writes nothing, except that a
// declined transfer records its outcome. The caller commits if the transaction has writes.
// Returns nullopt if the prefetch is stale: abort, prefetch again and repeat the whole transaction.
// An MGET whose values exceed `max_reply_bytes` returns an OversizedReply. `log_time_us` is that of the frame
// that will hold the transaction; a key-value command needs it only with a deadline.
// If `command.refers_to_transfer()`, the call may change its keys, and then returns nullopt.
[[nodiscard]] std::optional<Reply> execute_command(
    Command& command, const store::ReadSet& keys, store::ReadSet::Index first_index,
    store::Transaction& transaction, std::size_t max_reply_bytes = store::ReadSet::kMaxValueByteCount,
    std::int64_t log_time_us = 0);

// Returns whether the condition of a CHECK holds, or nullopt if the prefetch is stale. Call it before any
// command of the transaction runs.
[[nodiscard]] std::optional<bool> evaluate_check(const Command& command, const store::ReadSet& keys,
                                                 store::ReadSet::Index first_index,
                                                 store::Transaction& transaction);

// Runs a command that is not a write on committed state, after Database::read loaded its keys. Any thread.
[[nodiscard]] Reply execute_read(const Command& command, const store::ReadSet& keys,
                                 store::ReadSet::Index first_index);

}  // namespace sitelog::ledger
