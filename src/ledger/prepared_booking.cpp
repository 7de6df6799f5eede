#include "ledger/prepared_booking.h"

#include "base/mutation.h"
#include "ledger/booking.h"
#include "ledger/value_coding.h"

namespace sitelog::ledger {
namespace {

std::size_t get_time_offset(CommandKind kind) {
  return kind == CommandKind::kTransferSettle ? kReservationEndTimeOffset : kTransferTimeOffset;
}

// With a log time of 0, which takes one byte.
TransferBuffer encode_deciding_row(const Command& command) {
  if (command.kind != CommandKind::kTransferSettle) return encode_transfer(make_transfer(command, 0));
  return encode_reservation_end({ReservationEnd::Cause::kSettled, 0, command.reservation_deadline_ms,
                                 command.get_leg(0), command.payload_hash});
}

Outcome book_leg(CommandKind kind, const Booking::IndexedLeg& leg, Booking& booking) {
  if (kind != CommandKind::kTransferSettle)
    return booking.book_leg(leg, 0, /*is_reservation=*/kind == CommandKind::kTransferReserve);
  if (!booking.has_accounts(leg)) return Outcome::kUnknownDebitAccount;
  booking.release_money(leg);
  return booking.move_money(leg, 0);
}

}  // namespace

std::optional<PreparedBooking> prepare_booking(const Command& command, std::vector<char>& values) {
  const bool has_reservation =
      command.kind == CommandKind::kTransferReserve || command.kind == CommandKind::kTransferSettle;
  if (command.kind != CommandKind::kTransfer && !has_reservation) return std::nullopt;
  // A settlement has no accounts until it has adopted them. If its id reserved nothing, its deadline is 0.
  if (command.get_key_count() != command.get_first_account_index() + 2) return std::nullopt;

  const TransferBuffer value = encode_deciding_row(command);
  const char* const time = value.data() + get_time_offset(command.kind);
  const auto value_offset = static_cast<std::uint32_t>(values.size());
  values.insert(values.end(), value.data(), time);
  values.insert(values.end(), time + 1, value.data() + value.size());
  return PreparedBooking{
      .kind = command.kind,
      .is_forced = command.is_forced,
      .value_size = static_cast<std::uint16_t>(value.size() - 1),
      .value_offset = value_offset,
      .amount = command.legs.front().amount,
      .deadline_us = std::min(command.deadline_us,
                              has_reservation ? command.reservation_deadline_ms * 1000 : kNoDeadline),
      .reservation_deadline_ms = command.reservation_deadline_ms,
      .payload = command.payload};
}

// Flattened for the same reason as execute_transfer.
[[gnu::flatten]] bool execute_prepared_booking(const PreparedBooking& prepared, const char* values,
                                               const store::ReadSet& keys, store::ReadSet::Index first_index,
                                               store::Transaction& transaction, std::int64_t log_time_us) {
  Execution execution(keys, first_index, &transaction, log_time_us);
  // Otherwise: a write waits in the queue until its deadline has passed, and is then booked.
  if (execution.has_passed(prepared.deadline_us) && !is_mutated("book_prepared_after_deadline")) return false;
  const std::uint32_t row_index = prepared.kind == CommandKind::kTransferSettle ? kEndIndex : kIdIndex;
  // Otherwise: a retry moves the money again.
  if (execution.get_version(row_index).value && !is_mutated("book_prepared_retry")) return false;

  const Booking::IndexedLeg leg{row_index + 1, row_index + 2, prepared.amount};
  Booking booking(execution, leg.debit_key_index, leg.credit_key_index + 1, prepared.is_forced);
  if (!booking.load_accounts() || execution.is_stale()) return false;
  if (book_leg(prepared.kind, leg, booking) != Outcome::kCommitted) return false;

  const std::string_view value(values + prepared.value_offset, prepared.value_size);
  const std::size_t time_offset = get_time_offset(prepared.kind);
  char* const start = execution.allocate_value(value.size() + kMaxVarintBytes);
  char* end = write_signed(store::write_bytes(start, value.substr(0, time_offset)), log_time_us);
  end = store::write_bytes(end, value.substr(time_offset));
  execution.put_allocated_value(row_index, {start, end}, prepared.payload);
  if (prepared.kind == CommandKind::kTransferReserve) {
    booking.store_reservation(leg, prepared.reservation_deadline_ms);
    return true;
  }
  booking.store_accounts();
  if (prepared.kind == CommandKind::kTransferSettle)
    execution.remove_deadline_row(prepared.reservation_deadline_ms);
  return true;
}

}  // namespace sitelog::ledger
