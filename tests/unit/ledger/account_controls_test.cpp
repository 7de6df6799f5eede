#include "ledger_fixture.h"

namespace sitelog::ledger {
namespace {

using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

class AccountControlsTest : public LedgerFixture {
 protected:
  void SetUp() override {
    run_transaction({"ACCOUNT.CREATE a BALANCE 100 CURRENCY EUR OVERDRAFT 7", "ACCOUNT.CREATE b CURRENCY EUR",
                     "ACCOUNT.CREATE yen CURRENCY JPY", "ACCOUNT.CREATE plain"});
  }
};

TEST_F(AccountControlsTest, CurrenciesMustMatchBeforeFundsAreChecked) {
  for (int count = 0; count < 2; ++count) {
    EXPECT_EQ(run_line("TRANSFER.BATCH t a b 1 a yen 999"),
              "-DECLINED currency mismatch: leg 2, 'EUR' and 'JPY'");
  }
  EXPECT_EQ(run_line("TRANSFER.RESERVE u plain a 1 DEADLINE 5"),
            "-DECLINED currency mismatch: none and 'EUR'");
  EXPECT_EQ(get_balance("a"), "100");
}

TEST_F(AccountControlsTest, CreationIsRetriedWithItsCurrencyAndHistory) {
  const std::string position = get_last_position();
  run_line("ACCOUNT.UPDATE b HISTORY");
  EXPECT_EQ(run_line("ACCOUNT.CREATE b CURRENCY EUR"), position);
  for (const std::string options : {"", " CURRENCY JPY", " CURRENCY EUR HISTORY"}) {
    EXPECT_EQ(run_line("ACCOUNT.CREATE b" + options),
              "-CONFLICT account 'b' was created with BALANCE 0 OVERDRAFT 0 CURRENCY EUR");
  }
  for (const std::string code : {"eur", "ABCDEFGHI", "", "E-1"})
    EXPECT_THAT(run_line("ACCOUNT.CREATE c CURRENCY " + code), StartsWith("-ERR CURRENCY must be")) << code;
  run_line("ACCOUNT.CREATE c CURRENCY ABCDEFG8");
  EXPECT_THAT(run_line("ACCOUNT.GET c"), EndsWith("currency ABCDEFG8]"));
}

TEST_F(AccountControlsTest, BlocksDeclineOnlyNewTransfersInTheirDirection) {
  const std::string position = run_line("TRANSFER earlier a b 10");
  run_line("ACCOUNT.UPDATE a DEBITS BLOCKED");
  EXPECT_EQ(run_line("TRANSFER earlier a b 10"), position);
  EXPECT_EQ(run_line("TRANSFER t a b 999"), "-DECLINED blocked: debit account 'a'");
  EXPECT_THAT(run_line("TRANSFER u b a 1"), StartsWith("1-"));
  run_line("ACCOUNT.UPDATE a credits blocked");
  EXPECT_EQ(run_line("TRANSFER.RETURN v earlier 1"), "-DECLINED blocked: credit account 'a'");
  EXPECT_THAT(run_line("ACCOUNT.GET a"),
              AllOf(HasSubstr("overdraft 7"), EndsWith("debits_blocked 1 credits_blocked 1]")));
  EXPECT_THAT(run_line("ACCOUNT.UPDATE a DEBITS ALLOWED IFVERSION 1"), StartsWith("-CONFLICT "));
  run_line("ACCOUNT.UPDATE a DEBITS ALLOWED IFVERSION 2");
  EXPECT_THAT(run_line("TRANSFER w a b 1"), StartsWith("1-"));
}

TEST_F(AccountControlsTest, ForceIgnoresOnlyBlocks) {
  run_line("ACCOUNT.UPDATE a DEBITS BLOCKED CREDITS BLOCKED");
  EXPECT_THAT(run_line("TRANSFER.BATCH t a b 5 b a 1 FORCE"), StartsWith("1-"));
  EXPECT_THAT(run_line("TRANSFER.BATCH u a b 5 PAYLOAD memo FORCE"), StartsWith("1-"));
  EXPECT_THAT(run_line("TRANSFER.GET u"), HasSubstr("payload memo forced 1"));
  EXPECT_THAT(run_line("TRANSFER.BATCH v a b 5 PAYLOAD FORCE"), StartsWith("-DECLINED blocked"));
  EXPECT_THAT(run_line("TRANSFER.BATCH w a b 999 FORCE"), StartsWith("-DECLINED insufficient funds"));
  EXPECT_THAT(run_line("TRANSFER.BATCH x a yen 1 FORCE"), StartsWith("-DECLINED currency mismatch"));
}

}  // namespace
}  // namespace sitelog::ledger
