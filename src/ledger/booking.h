// Internal to the ledger: the one place that checks and changes balances and reserved amounts.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>

#include "ledger/execution.h"

namespace sitelog::ledger {

// Working copies of a command's accounts. Nothing is written before `store_accounts`, so a caller abandons a
// declined booking.
class Booking {
 public:
  using IndexedLeg = Command::IndexedLeg;

  // The accounts are the keys from `first_index` to `end_index`.
  Booking(Execution& execution, std::uint32_t first_index, std::uint32_t end_index, bool is_forced)
      : execution_(execution), first_index_(first_index), end_index_(end_index), is_forced_(is_forced) {}
  Booking(const Command& command, Execution& execution)
      : Booking(execution, command.get_first_account_index(), command.get_key_count(), command.is_forced) {}

  Result<> load_accounts();

  // Checks the accounts' existence, currencies, blocks and funds, and then moves or reserves the amount.
  Outcome book_leg(const IndexedLeg& leg, std::uint32_t leg_index, bool is_reservation);
  std::array<Currency, 2> get_currencies(const IndexedLeg& leg) const {
    return {get_account(leg.debit_key_index)->currency, get_account(leg.credit_key_index)->currency};
  }
  bool has_accounts(const IndexedLeg& leg) const {
    return get_account(leg.debit_key_index) && get_account(leg.credit_key_index);
  }

  // These require has_accounts. One that does not return kCommitted has changed nothing.
  Outcome move_money(const IndexedLeg& leg, std::uint32_t leg_index);
  void release_money(const IndexedLeg& leg) { get_account(leg.debit_key_index)->reserved -= leg.amount; }

  // After move_money: writes every account and its history entries.
  void store_accounts();
  // After a change of only the leg's reserved amount.
  void store_debit_account(const IndexedLeg& leg) {
    store_account_state(execution_, leg.debit_key_index, *get_account(leg.debit_key_index));
  }
  // After the reservation of the leg's amount.
  void store_reservation(const IndexedLeg& leg, std::int64_t deadline_ms) {
    store_debit_account(leg);
    execution_.put_deadline_row(deadline_ms);
  }

 private:
  struct PendingEntry {
    std::uint32_t key_index = 0;
    std::uint64_t sequence = 0;
    HistoryEntry entry;
  };

  std::optional<Account>& get_account(std::uint32_t key_index) { return accounts_[key_index - first_index_]; }
  const std::optional<Account>& get_account(std::uint32_t key_index) const {
    return accounts_[key_index - first_index_];
  }
  Outcome check_leg(const IndexedLeg& leg, bool is_reservation) const;
  Outcome reserve_money(const IndexedLeg& leg);
  void add_amount(std::uint32_t key_index, std::uint32_t counterparty_index, std::int64_t amount,
                  std::uint32_t leg_index);

  Execution& execution_;
  const std::uint32_t first_index_;
  const std::uint32_t end_index_;
  const bool is_forced_;
  absl::InlinedVector<std::optional<Account>, 2> accounts_;
  absl::InlinedVector<PendingEntry, 2> entries_;
};

}  // namespace sitelog::ledger
