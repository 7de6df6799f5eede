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

  Booking(const Command& command, Execution& execution)
      : command_(command), execution_(execution), first_index_(command.get_first_account_index()) {}

  Result<> load_accounts();

  // Returns whether the leg may start, by its accounts' existence, currencies, blocks and funds.
  Outcome check_leg(const IndexedLeg& leg) const;
  std::array<Currency, 2> get_currencies(const IndexedLeg& leg) const {
    return {get_account(leg.debit_key_index)->currency, get_account(leg.credit_key_index)->currency};
  }
  bool has_accounts(const IndexedLeg& leg) const {
    return get_account(leg.debit_key_index) && get_account(leg.credit_key_index);
  }

  // These require has_accounts. One that does not return kCommitted has changed nothing.
  Outcome move_money(const IndexedLeg& leg, std::uint32_t leg_index);
  Outcome reserve_money(const IndexedLeg& leg);
  void release_money(const IndexedLeg& leg) { get_account(leg.debit_key_index)->reserved -= leg.amount; }

  // After move_money: writes every account and its history entries.
  void store_accounts();
  // After a change of only the leg's reserved amount.
  void store_debit_account(const IndexedLeg& leg) {
    store_account_state(execution_, leg.debit_key_index, *get_account(leg.debit_key_index));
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
  void add_amount(std::uint32_t key_index, std::uint32_t counterparty_index, std::int64_t amount,
                  std::uint32_t leg_index);

  const Command& command_;
  Execution& execution_;
  const std::uint32_t first_index_;
  absl::InlinedVector<std::optional<Account>, 2> accounts_;
  absl::InlinedVector<PendingEntry, 2> entries_;
};

}  // namespace sitelog::ledger
