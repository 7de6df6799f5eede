// The commands that decide a transfer id: payments, reservations and returns.
#include "ledger/booking.h"
#include "resp/text.h"

namespace sitelog::ledger {
namespace {

// Returns what distinguishes the arguments of two transfers, apart from the payload, or an empty string.
std::string_view describe_difference(const Transfer& first, const Transfer& retry) {
  if (first.type != retry.type) return "a different command";
  if (first.type == TransferType::kReturn) {
    const bool is_equal =
        first.original_id == retry.original_id && first.legs[0].amount == retry.legs[0].amount;
    return is_equal ? "" : "a different original or amount";
  }
  if (first.legs != retry.legs) return kDifferentLegs;
  return first.deadline_ms == retry.deadline_ms ? "" : "a different deadline";
}

// Takes time in proportion to `retry`, however many legs the stored transfer has.
[[gnu::noinline]] Reply answer_retry(const Command& command, const Transfer& retry,
                                     const store::Version& version) {
  if (version.value->size() > compute_max_encoded_bytes(retry))
    return make_conflict_reply(command, kDifferentLegs, version.position);
  const std::optional<Transfer> first = decode_transfer(*version.value);
  if (!first) return {make_corruption_error(command.get_key(kIdIndex))};
  if (first->outcome != Outcome::kVoided) {
    if (const std::string_view difference = describe_difference(*first, retry); !difference.empty())
      return make_conflict_reply(command, difference, version.position);
    if (!has_equal_payload(first->payload_hash, command))
      return make_conflict_reply(command, kDifferentPayload, version.position);
  }
  return make_outcome_reply(*first, Effect::kImmutable, version.position);
}

// Applies the legs in order, and stops at the first decline. Writes all but the transfer's own row.
Result<> book_legs(const Command& command, Execution& execution, Transfer& transfer) {
  Booking booking(command, execution);
  SITELOG_RETURN_IF_ERROR(booking.load_accounts());
  const bool is_reservation = transfer.type == TransferType::kReservation;
  for (std::uint32_t index = 0; index < command.legs.size(); ++index) {
    const Command::IndexedLeg& leg = command.legs[index];
    transfer.outcome = booking.book_leg(leg, index, is_reservation);
    if (transfer.outcome == Outcome::kCommitted) continue;
    transfer.declined_leg_index = index;
    if (transfer.outcome == Outcome::kCurrencyMismatch) transfer.currencies = booking.get_currencies(leg);
    break;
  }
  // The feed lists a transfer before its accounts.
  store_transfer(execution, transfer, command.payload);
  if (transfer.outcome != Outcome::kCommitted) return {};
  if (is_reservation) {
    booking.store_reservation(command.legs.front(), transfer.deadline_ms);
  } else {
    booking.store_accounts();
  }
  return {};
}

// Returns whether `original` has moved money in one leg, and is no return itself.
Result<bool> is_returnable(const Transfer& original, Execution& execution) {
  if (!original.is_reservation()) {
    return original.type == TransferType::kPayment && original.outcome == Outcome::kCommitted &&
           original.legs.size() == 1;
  }
  const auto end = execution.load_value(kOriginalEndIndex, decode_reservation_end);
  SITELOG_RETURN_IF_ERROR(end);
  return *end && (*end)->cause == ReservationEnd::Cause::kSettled;
}

[[gnu::noinline]] Result<> book_return(const Command& command, Execution& execution, Transfer& transfer) {
  const auto original = execution.load_value(kOriginalIndex, decode_transfer_start);
  SITELOG_RETURN_IF_ERROR(original);
  if (!*original) return make_error("ERR unknown transfer {}", resp::quote_text(transfer.original_id));
  const Result<bool> is_allowed = is_returnable(**original, execution);
  SITELOG_RETURN_IF_ERROR(is_allowed);
  if (!*is_allowed) {
    transfer.outcome = Outcome::kNotReturnable;
    store_transfer(execution, transfer, command.payload);
    return {};
  }

  const auto returned = execution.load_value(kReturnedAmountIndex, decode_returned_amount);
  SITELOG_RETURN_IF_ERROR(returned);
  transfer.legs = {command.get_leg(0)};
  const std::int64_t returned_amount = returned->value_or(0);
  const std::int64_t returnable_amount = (*original)->legs[0].amount - returned_amount;
  if (command.amount > returnable_amount) {
    transfer.outcome = Outcome::kExceedsOriginal;
    transfer.returnable_amount = returnable_amount;
    store_transfer(execution, transfer, command.payload);
    return {};
  }
  SITELOG_RETURN_IF_ERROR(book_legs(command, execution, transfer));
  if (transfer.outcome == Outcome::kCommitted)
    execution.put_value(kReturnedAmountIndex, encode_returned_amount(returned_amount + command.amount));
  return {};
}

}  // namespace

Transfer make_transfer(const Command& command, std::int64_t log_time_us) {
  Transfer transfer{
      .payload_hash = command.payload_hash, .is_forced = command.is_forced, .time_us = log_time_us};
  if (command.kind == CommandKind::kTransferReturn) {
    transfer.type = TransferType::kReturn;
    transfer.original_id = command.keys[kOriginalIndex];
    transfer.legs.push_back({.amount = command.amount});
    return transfer;
  }
  if (command.kind == CommandKind::kTransferReserve) {
    transfer.type = TransferType::kReservation;
    transfer.deadline_ms = command.reservation_deadline_ms;
  }
  transfer.legs.reserve(command.legs.size());
  for (std::size_t index = 0; index < command.legs.size(); ++index)
    transfer.legs.push_back(command.get_leg(index));
  return transfer;
}

void store_transfer(Execution& execution, const Transfer& transfer, store::Payload payload) {
  const TransferBuffer value = encode_transfer(transfer);
  execution.put_value(kIdIndex, {value.data(), value.size()}, payload);
}

Reply make_outcome_reply(const Transfer& transfer, Effect effect, Position position) {
  if (transfer.outcome == Outcome::kCommitted) return {PositionReply{}, effect, position};
  return {Error{"DECLINED " + format_decline_reason(transfer)}, effect, position};
}

Reply make_conflict_reply(const Command& command, std::string_view difference, Position position) {
  return {Error{fmt::format("CONFLICT id {} was used with {}", resp::quote_text(command.keys[kIdIndex]),
                            difference)},
          Effect::kImmutable, position};
}

bool has_equal_payload(const std::optional<PayloadHash>& first_hash, const Command& retry) {
  if (!first_hash || !retry.payload_hash) return first_hash == retry.payload_hash;
  if (!first_hash->is_old()) return first_hash->has_digest_of(*retry.payload_hash);
  const PayloadHash::OldHash old_hash = retry.payload_hash->is_compressed()
                                            ? retry.old_payload_hash
                                            : PayloadHash::compute_old_hash(retry.payload.bytes);
  return first_hash->get_bytes() == std::string_view(old_hash.data(), old_hash.size());
}

// Inlining everything keeps the versions and accounts in registers
// (journal/decisions/executor-throughput.md).
[[gnu::flatten]] Reply execute_transfer(const Command& command, Execution& execution) {
  Transfer transfer = make_transfer(command, execution.get_log_time_us());
  if (const store::Version version = execution.get_version(kIdIndex); version.value) {
    return answer_retry(command, transfer, version);
  }
  Result<> booked;
  if (execution.has_passed(command.deadline_us) ||
      (transfer.type == TransferType::kReservation && execution.has_passed(transfer.deadline_ms * 1000))) {
    transfer.outcome = Outcome::kExpired;
    store_transfer(execution, transfer, command.payload);
  } else if (transfer.type == TransferType::kReturn) {
    booked = book_return(command, execution, transfer);
  } else {
    booked = book_legs(command, execution, transfer);
  }
  if (!booked) return {booked.error()};
  return make_outcome_reply(transfer, Effect::kLogged, store::kPendingPosition);
}

Reply get_transfer(Execution& execution) {
  const auto transfer = execution.load_value(kIdIndex, decode_transfer);
  if (!transfer) return {transfer.error()};
  if (!*transfer) return {NullReply{}};
  return execution.make_row_reply(kIdIndex, RowReply::Kind::kTransfer, compute_max_field_bytes(**transfer),
                                  Effect::kImmutable, (*transfer)->payload_hash);
}

Reply resolve_transfer(Execution& execution) {
  const bool is_absent = !execution.get_version(kIdIndex).value;
  if (is_absent)
    store_transfer(execution, {.outcome = Outcome::kVoided, .time_us = execution.get_log_time_us()}, {});
  Reply reply = get_transfer(execution);
  if (is_absent) reply.effect = Effect::kLogged;
  return reply;
}

}  // namespace sitelog::ledger
