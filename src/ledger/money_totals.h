// The conservation check of `sitelog verify`. (`sitelog audit` uses decode_transfer in values.h.)
#pragma once

#include <cstdint>

#include "store/model/storage.h"

namespace sitelog::ledger {

// fmt formats this type.
__extension__ using MoneySum = __int128;

// Money enters only as opening balances, so in every snapshot the two sums are equal.
struct MoneyTotals {
  MoneySum balance_sum = 0;
  MoneySum opening_balance_sum = 0;
  std::uint64_t account_count = 0;
  std::uint64_t transfer_count = 0;     // Of every status.
  std::uint64_t corrupt_row_count = 0;  // Accounts and transfers that do not decode.

  // Call it for every row of one snapshot. Ignores the other key spaces.
  void add_row(const store::Row& row);
  bool is_conserved() const { return balance_sum == opening_balance_sum && corrupt_row_count == 0; }
};

}  // namespace sitelog::ledger
