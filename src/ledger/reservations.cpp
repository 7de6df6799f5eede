// The commands that end or read a reservation.
#include "base/mutation.h"
#include "ledger/booking.h"
#include "resp/text.h"

namespace sitelog::ledger {
namespace {

using Cause = ReservationEnd::Cause;

// Returns the reply to a SETTLE, a RELEASE or an expiry of a reservation that has this end.
Reply make_end_reply(const Command& command, const ReservationEnd& end, Effect effect, Position position) {
  const bool is_settlement = command.kind == CommandKind::kTransferSettle;
  const bool repeats_end = is_settlement ? end.cause == Cause::kSettled || end.cause == Cause::kOverflow
                                         : end.cause == Cause::kReleased;
  if (repeats_end && !has_equal_payload(end.payload_hash, command))
    return make_conflict_reply(command, kDifferentPayload, position);
  if (is_settlement == (end.cause == Cause::kSettled)) return {PositionReply{}, effect, position};
  if (end.cause == Cause::kOverflow)
    return make_outcome_reply({.outcome = Outcome::kOverflow, .legs = {end.leg}}, effect, position);
  return {Error{fmt::format("DECLINED {}", is_settlement ? format_state(end.cause) : "already settled")},
          effect, position};
}

// For an id that is decided, and has reserved nothing.
Reply answer_without_reservation(const Command& command, const Transfer& transfer, Position position) {
  if (transfer.outcome == Outcome::kVoided && command.kind == CommandKind::kTransferRelease)
    return {PositionReply{}, Effect::kImmutable, position};
  if (transfer.outcome == Outcome::kVoided || transfer.type == TransferType::kReservation)
    return make_outcome_reply(transfer, Effect::kImmutable, position);
  return make_conflict_reply(command, "a command other than TRANSFER.RESERVE", position);
}

Reply end_absent_reservation(const Command& command, Execution& execution) {
  if (command.kind != CommandKind::kTransferRelease)
    return {Error{fmt::format("ERR unknown reservation {}", resp::quote_text(command.keys[kIdIndex]))}};
  // Otherwise: a delayed RESERVE arrives after its RELEASE, and holds the funds until its deadline.
  store_transfer(execution,
                 {.outcome = Outcome::kVoided,
                  .type = TransferType::kReservation,
                  .time_us = execution.get_log_time_us()},
                 {});
  return make_logged_reply(PositionReply{});
}

Reply end_open_reservation(const Command& command, Execution& execution, std::int64_t deadline_ms) {
  Booking booking(command, execution);
  if (const Result<> loaded = booking.load_accounts(); !loaded) return {loaded.error()};
  const Command::IndexedLeg& leg = command.legs.front();
  if (!booking.has_accounts(leg)) return {make_corruption_error(command.get_key(kIdIndex))};

  ReservationEnd end{Cause::kReleased, execution.get_log_time_us(), deadline_ms, command.get_leg(0)};
  booking.release_money(leg);
  // Otherwise: the expiry job is behind, for example after a failover, and a payment settles late.
  if (execution.has_passed(deadline_ms * 1000) && !is_mutated("settle_after_deadline")) {
    end.cause = Cause::kExpired;
  } else if (command.kind == CommandKind::kTransferSettle) {
    end.cause = booking.move_money(leg, 0) == Outcome::kCommitted ? Cause::kSettled : Cause::kOverflow;
  }
  // An expiry is the same record, whichever command finds it due.
  const bool keeps_payload = end.cause != Cause::kExpired;
  if (keeps_payload) end.payload_hash = command.payload_hash;
  const TransferBuffer value = encode_reservation_end(end);
  execution.put_value(kEndIndex, {value.data(), value.size()},
                      keeps_payload ? command.payload : store::Payload{});
  if (end.cause == Cause::kSettled) {
    booking.store_accounts();
  } else {
    booking.store_debit_account(leg);
  }
  execution.remove_deadline_row(deadline_ms);
  return make_end_reply(command, end, Effect::kLogged, store::kPendingPosition);
}

}  // namespace

Reply end_reservation(const Command& command, Execution& execution) {
  const auto end = execution.load_value(kEndIndex, decode_reservation_end);
  if (!end) return {end.error()};
  if (*end)
    return make_end_reply(command, **end, Effect::kImmutable, execution.get_version(kEndIndex).position);

  const auto loaded = execution.load_value(kIdIndex, decode_transfer_start);
  if (!loaded) return {loaded.error()};
  const std::optional<Transfer>& transfer = *loaded;
  if (transfer && !transfer->is_reservation())
    return answer_without_reservation(command, *transfer, execution.get_version(kIdIndex).position);
  if (execution.has_passed(command.deadline_us)) return make_expired_reply(command, execution);
  if (!transfer) return end_absent_reservation(command, execution);
  return end_open_reservation(command, execution, transfer->deadline_ms);
}

Reply get_reservation(Execution& execution) {
  const auto end = execution.load_value(kEndIndex, decode_reservation_end);
  if (!end) return {end.error()};
  if (*end) {
    return execution.make_row_reply(kEndIndex, RowReply::Kind::kEndedReservation,
                                    compute_max_field_bytes((*end)->leg), Effect::kReadOnly,
                                    (*end)->payload_hash);
  }
  const auto transfer = execution.load_value(kIdIndex, decode_transfer_start);
  if (!transfer) return {transfer.error()};
  if (!*transfer || !(*transfer)->is_reservation()) return {NullReply{}};
  return execution.make_row_reply(kIdIndex, RowReply::Kind::kOpenReservation,
                                  compute_max_field_bytes((*transfer)->legs.front()), Effect::kReadOnly);
}

}  // namespace sitelog::ledger
