#include "ledger/money_totals.h"

#include "ledger/values.h"

namespace sitelog::ledger {

void MoneyTotals::add_row(const store::Row& row) {
  const std::string_view value = row.version.value.value_or("");
  if (row.key.space == store::KeySpace::kTransfer) {
    ++(decode_transfer(value) ? transfer_count : corrupt_row_count);
  } else if (row.key.space == store::KeySpace::kAccount) {
    const auto account = decode_account(value);
    ++(account ? account_count : corrupt_row_count);
    if (!account) return;
    balance_sum += account->balance;
    opening_balance_sum += account->opening_balance;
  }
}

}  // namespace sitelog::ledger
