// The ledger's invariants, as `sitelog verify` and `sitelog restore` check them.
#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "base/result.h"
#include "ledger/history_rows.h"
#include "store/model/storage.h"

namespace sitelog::ledger {

// fmt formats this type.
__extension__ using MoneySum = __int128;

// Its memory grows only with the number of currencies: rows that must agree add and subtract equal hashes.
class LedgerCheck {
 public:
  // Call it for every row of one snapshot, in ascending order of the keys.
  void add_row(const store::Row& row);

  // After the last row. The error names the first invariant that does not hold.
  Result<> check_invariants() const;
  bool has_corrupt_row() const { return corrupt_row_count_ > 0; }

  // Money enters only as opening balances, so these two are equal.
  MoneySum get_balance_sum() const { return balance_sum_; }
  MoneySum get_opening_balance_sum() const { return opening_balance_sum_; }
  std::uint64_t get_account_count() const { return account_count_; }
  std::uint64_t get_transfer_count() const { return transfer_count_; }  // Of every status.

 private:
  // The series of history rows that add_row is in.
  struct Series {
    std::string account;
    HistorySeries series = HistorySeries::kEntry;
    std::uint64_t row_count = 0;
    std::int64_t balance = 0;  // Of the last entry.

    std::uint64_t compute_hash() const;
  };

  // Each returns false if the row does not decode.
  bool add_account(std::string_view id, std::string_view value);
  bool add_transfer(std::string_view id, std::string_view value);
  bool add_reservation_end(std::string_view id, std::string_view value);
  bool add_returned_amount(std::string_view id, std::string_view value);
  bool add_history_row(std::string_view name, std::string_view value);

  MoneySum balance_sum_ = 0;
  MoneySum opening_balance_sum_ = 0;
  std::uint64_t account_count_ = 0;
  std::uint64_t transfer_count_ = 0;
  std::uint64_t corrupt_row_count_ = 0;
  std::map<Currency, MoneySum> currency_surpluses_;  // Balances less opening balances.
  // Each of these ends at 0, modulo 2^64.
  std::uint64_t reserved_difference_ = 0;
  std::uint64_t deadline_difference_ = 0;
  std::uint64_t returned_difference_ = 0;
  std::uint64_t history_difference_ = 0;  // Until `series_` is subtracted.
  Series series_;
  std::string discontinuous_account_;  // The first whose history has a gap or a wrong running balance.
};

}  // namespace sitelog::ledger
