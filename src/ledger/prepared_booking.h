// A booking of one leg, with everything that needs no order computed in advance.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "ledger/command.h"
#include "store/transaction.h"

namespace sitelog::ledger {

// Describes only the successful first execution of a TRANSFER, a TRANSFER.RESERVE or a TRANSFER.SETTLE.
//
// Invariant: if execute_prepared_booking succeeds, execute_command would have made the same writes in the
// same order, and answered with the position of their record.
struct PreparedBooking {
  CommandKind kind = CommandKind::kTransfer;
  bool is_forced = false;
  // The value of the row that decides the command, without its log time, as a range of the batch's bytes.
  std::uint16_t value_size = 0;
  std::uint32_t value_offset = 0;
  std::int64_t amount = 0;
  std::int64_t deadline_us = kNoDeadline;  // It can succeed only while log time is lower.
  std::int64_t reservation_deadline_ms = 0;
  store::Payload payload;
};

// Appends the booking's value to `values`. Returns nullopt for any other command. Any thread.
std::optional<PreparedBooking> prepare_booking(const Command& command, std::vector<char>& values);

// `values` is the data of prepare_booking's vector; the other arguments are those of execute_command. Returns
// false, and writes nothing, for any outcome but success: a retry, a decline, an expiry or a stale prefetch.
// The caller then aborts the transaction and calls execute_command.
[[nodiscard]] bool execute_prepared_booking(const PreparedBooking& prepared, const char* values,
                                            const store::ReadSet& keys, store::ReadSet::Index first_index,
                                            store::Transaction& transaction, std::int64_t log_time_us);

}  // namespace sitelog::ledger
