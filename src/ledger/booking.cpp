#include "ledger/booking.h"

namespace sitelog::ledger {

Result<> Booking::load_accounts() {
  accounts_.reserve(end_index_ - first_index_);
  for (std::uint32_t index = first_index_; index < end_index_; ++index) {
    if (!read_account_version(execution_.get_version(index), accounts_.emplace_back()))
      return tl::unexpected(make_corruption_error(execution_.get_key(index)));
  }
  return {};
}

Outcome Booking::book_leg(const IndexedLeg& leg, std::uint32_t leg_index, bool is_reservation) {
  const Outcome outcome = check_leg(leg, is_reservation);
  if (outcome != Outcome::kCommitted) return outcome;
  return is_reservation ? reserve_money(leg) : move_money(leg, leg_index);
}

Outcome Booking::check_leg(const IndexedLeg& leg, bool is_reservation) const {
  const std::optional<Account>& debit = get_account(leg.debit_key_index);
  const std::optional<Account>& credit = get_account(leg.credit_key_index);
  if (!debit) return Outcome::kUnknownDebitAccount;
  if (!credit) return Outcome::kUnknownCreditAccount;
  if (debit->currency != credit->currency) return Outcome::kCurrencyMismatch;
  if (debit->is_debit_blocked && !is_forced_) return Outcome::kDebitBlocked;
  if (credit->is_credit_blocked && !is_forced_) return Outcome::kCreditBlocked;
  // A leg from an account to itself needs no funds, unless it holds them until a settlement.
  if (leg.debit_key_index == leg.credit_key_index && !is_reservation) return Outcome::kCommitted;
  std::int64_t remaining_funds = 0;
  if (__builtin_sub_overflow(debit->balance - debit->reserved, leg.amount, &remaining_funds) ||
      remaining_funds < -debit->overdraft) {
    return Outcome::kInsufficientFunds;
  }
  return Outcome::kCommitted;
}

Outcome Booking::move_money(const IndexedLeg& leg, std::uint32_t leg_index) {
  if (leg.credit_key_index != leg.debit_key_index &&
      get_account(leg.credit_key_index)->balance > INT64_MAX - leg.amount) {
    return Outcome::kOverflow;
  }
  // Only a leg from an account to itself can underflow between its entries. Its credit then comes first.
  const bool is_credit_first = leg.credit_key_index == leg.debit_key_index &&
                               get_account(leg.debit_key_index)->balance < leg.amount - INT64_MAX;
  const std::int64_t amount = is_credit_first ? -leg.amount : leg.amount;
  add_amount(leg.debit_key_index, leg.credit_key_index, -amount, leg_index);
  add_amount(leg.credit_key_index, leg.debit_key_index, amount, leg_index);
  return Outcome::kCommitted;
}

Outcome Booking::reserve_money(const IndexedLeg& leg) {
  Account& debit = *get_account(leg.debit_key_index);
  if (debit.reserved > INT64_MAX - leg.amount) return Outcome::kReservedOverflow;
  debit.reserved += leg.amount;
  return Outcome::kCommitted;
}

void Booking::add_amount(std::uint32_t key_index, std::uint32_t counterparty_index, std::int64_t amount,
                         std::uint32_t leg_index) {
  Account& account = *get_account(key_index);
  account.balance += amount;
  if (!account.has_history) return;
  entries_.push_back({key_index,
                      ++account.entry_count,
                      {.time_us = execution_.get_log_time_us(),
                       .id = execution_.get_key(kIdIndex).name,
                       .leg_number = leg_index + 1,
                       .counterparty = execution_.get_key(counterparty_index).name,
                       .amount = amount,
                       .balance = account.balance,
                       .reserved = account.reserved}});
}

void Booking::store_accounts() {
  for (std::uint32_t index = first_index_; index < end_index_; ++index)
    store_account(execution_, index, *get_account(index));
  for (const auto& [key_index, sequence, entry] : entries_) {
    HistoryBuffer buffer;
    execution_.put_history_row({execution_.get_key(key_index).name, HistorySeries::kEntry, sequence},
                               encode_history_entry(entry, buffer));
  }
}

}  // namespace sitelog::ledger
