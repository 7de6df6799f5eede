#include "ledger/ledger_check.h"

#include <xxhash.h>

#include "ledger/reservation_rows.h"
#include "resp/text.h"

namespace sitelog::ledger {
namespace {

std::uint64_t hash_name(std::string_view name, std::uint64_t seed = 0) {
  return XXH3_64bits_withSeed(name.data(), name.size(), seed);
}

// Linear in `amount`. The factor is odd, so one wrong amount always changes a sum.
std::uint64_t hash_amount(std::string_view name, std::int64_t amount) {
  return (hash_name(name) | 1) * static_cast<std::uint64_t>(amount);
}

}  // namespace

std::uint64_t LedgerCheck::Series::compute_hash() const {
  if (row_count == 0) return 0;
  const std::uint64_t name_hash = hash_name(account, 2 * row_count + static_cast<std::uint8_t>(series));
  return series == HistorySeries::kEntry ? name_hash + hash_amount(account, balance) : name_hash;
}

void LedgerCheck::add_row(const store::Row& row) {
  using enum store::KeySpace;
  const auto [space, name] = row.key;
  const std::string_view value = row.version.value.value_or("");
  if (space == kDeadline) deadline_difference_ -= hash_name(name);
  const bool is_corrupt = (space == kAccount && !add_account(name, value)) ||
                          (space == kTransfer && !add_transfer(name, value)) ||
                          (space == kReservationEnd && !add_reservation_end(name, value)) ||
                          (space == kReturnedAmount && !add_returned_amount(name, value)) ||
                          (space == kHistory && !add_history_row(name, value));
  if (is_corrupt) ++corrupt_row_count_;
}

bool LedgerCheck::add_account(std::string_view id, std::string_view value) {
  const std::optional<Account> account = decode_account(value);
  if (!account) return false;
  ++account_count_;
  balance_sum_ += account->balance;
  opening_balance_sum_ += account->opening_balance;
  currency_surpluses_[account->currency] += MoneySum{account->balance} - account->opening_balance;
  reserved_difference_ -= hash_amount(id, account->reserved);
  if (!account->has_history) return true;
  history_difference_ +=
      Series{std::string(id), HistorySeries::kEntry, account->entry_count, account->balance}.compute_hash() +
      Series{std::string(id), HistorySeries::kState, account->state_count}.compute_hash();
  return true;
}

bool LedgerCheck::add_transfer(std::string_view id, std::string_view value) {
  const std::optional<Transfer> transfer = decode_transfer(value);
  if (!transfer) return false;
  ++transfer_count_;
  if (transfer->is_reservation()) {
    reserved_difference_ += hash_amount(transfer->legs[0].debit_account, transfer->legs[0].amount);
    deadline_difference_ += hash_name(make_deadline_name(transfer->deadline_ms, id));
  } else if (transfer->type == TransferType::kReturn && transfer->outcome == Outcome::kCommitted) {
    returned_difference_ += hash_amount(transfer->original_id, transfer->legs[0].amount);
  }
  return true;
}

bool LedgerCheck::add_reservation_end(std::string_view id, std::string_view value) {
  const std::optional<ReservationEnd> end = decode_reservation_end(value);
  if (!end) return false;
  reserved_difference_ -= hash_amount(end->leg.debit_account, end->leg.amount);
  deadline_difference_ -= hash_name(make_deadline_name(end->deadline_ms, id));
  return true;
}

bool LedgerCheck::add_returned_amount(std::string_view id, std::string_view value) {
  const std::optional<std::int64_t> amount = decode_returned_amount(value);
  returned_difference_ -= hash_amount(id, amount.value_or(0));
  return amount.has_value();
}

bool LedgerCheck::add_history_row(std::string_view name, std::string_view value) {
  const std::optional<HistoryKey> key = decode_history_key(name);
  if (!key) return false;
  if (key->account != series_.account || key->series != series_.series) {
    history_difference_ -= series_.compute_hash();
    series_ = {std::string(key->account), key->series};
  }
  bool is_continuous = key->sequence == ++series_.row_count;
  if (key->series == HistorySeries::kEntry) {
    const std::optional<HistoryEntry> entry = decode_history_entry(value);
    if (!entry) return false;
    is_continuous &= key->sequence == 1 || MoneySum{series_.balance} + entry->amount == entry->balance;
    series_.balance = entry->balance;
  } else if (!decode_account(value)) {
    return false;
  }
  if (!is_continuous && discontinuous_account_.empty()) discontinuous_account_ = key->account;
  return true;
}

Result<> LedgerCheck::check_invariants() const {
  if (corrupt_row_count_ > 0) return make_error("{} rows of the ledger are corrupt", corrupt_row_count_);
  for (const auto& [currency, surplus] : currency_surpluses_) {
    if (surplus == 0) continue;
    return make_error("the balances {} differ from their opening balances by {}",
                      currency == Currency::kNone ? "without a currency" : "in " + format_currency(currency),
                      surplus);
  }
  if (reserved_difference_ != 0) return make_error("the reserved amounts differ from the open reservations");
  if (deadline_difference_ != 0) return make_error("the deadline rows differ from the open reservations");
  if (returned_difference_ != 0) return make_error("the returned amounts differ from the committed returns");
  if (!discontinuous_account_.empty()) {
    return make_error("the history of account {} has a gap or a wrong balance",
                      resp::quote_text(discontinuous_account_));
  }
  if (history_difference_ != series_.compute_hash())
    return make_error("the accounts' histories do not end at their balances");
  return {};
}

}  // namespace sitelog::ledger
