#include "ledger_fixture.h"

namespace sitelog::ledger {
namespace {

using store::KeySpace;
using testing::HasSubstr;

class LedgerCheckTest : public LedgerFixture {
 protected:
  using Rows = std::map<std::pair<KeySpace, std::string>, std::string>;

  void SetUp() override {
    run_transaction({"ACCOUNT.CREATE a BALANCE 100 CURRENCY EUR HISTORY",
                     "ACCOUNT.CREATE b CURRENCY EUR HISTORY", "ACCOUNT.CREATE yen CURRENCY JPY",
                     "ACCOUNT.CREATE plain", "TRANSFER t a b 10", "TRANSFER.RETURN u t 3",
                     "TRANSFER.RESERVE open a b 5 DEADLINE 9", "TRANSFER.RESERVE settled a b 6 DEADLINE 9",
                     "TRANSFER.SETTLE settled"});
    get_or_throw(store::compute_digest(*ledger_.get_database().create_snapshot(), [&](const store::Row& row) {
      rows_[{row.key.space, std::string(row.key.name)}] = *row.version.value;
      return true;
    }));
  }

  static std::string check_rows(const Rows& rows) {
    LedgerCheck check;
    for (const auto& [key, value] : rows) check.add_row({{key.first, key.second}, {value}});
    const Result<> result = check.check_invariants();
    return result ? "" : result.error().message;
  }

  static void add_to_account(Rows& rows, const std::string& id, std::int64_t Account::*field, int amount) {
    std::string& value = rows.at({KeySpace::kAccount, id});
    Account account = decode_account(value).value();
    account.*field += amount;
    AccountBuffer buffer;
    value = encode_account(account, buffer);
  }

  Rows rows_;
};

TEST_F(LedgerCheckTest, DetectsMoneyThatChangedItsCurrency) {
  add_to_account(rows_, "plain", &Account::balance, -1);
  add_to_account(rows_, "yen", &Account::balance, 1);
  EXPECT_EQ(check_rows(rows_), "the balances without a currency differ from their opening balances by -1");
}

TEST_F(LedgerCheckTest, DetectsAReservedAmountOnAnotherAccount) {
  add_to_account(rows_, "a", &Account::reserved, -5);
  add_to_account(rows_, "b", &Account::reserved, 5);
  EXPECT_THAT(check_rows(rows_), HasSubstr("reserved amounts"));
}

TEST_F(LedgerCheckTest, DetectsBalancesThatDifferFromTheHistory) {
  add_to_account(rows_, "a", &Account::balance, -1);
  add_to_account(rows_, "b", &Account::balance, 1);
  EXPECT_THAT(check_rows(rows_), HasSubstr("histories"));
}

TEST_F(LedgerCheckTest, DetectsEachMissingRowOfTheNewerKeySpaces) {
  ASSERT_EQ(check_rows(rows_), "");
  std::set<KeySpace> spaces;
  for (const auto& [key, value] : rows_) {
    if (key.first <= KeySpace::kKeyValue) continue;
    Rows incomplete_rows = rows_;
    incomplete_rows.erase(key);
    EXPECT_NE(check_rows(incomplete_rows), "") << testing::PrintToString(key.second);
    spaces.insert(key.first);
  }
  EXPECT_EQ(spaces.size(), 4U);
}

}  // namespace
}  // namespace sitelog::ledger
