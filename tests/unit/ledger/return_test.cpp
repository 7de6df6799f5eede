#include "ledger_fixture.h"

namespace sitelog::ledger {
namespace {

using testing::StartsWith;

class ReturnTest : public LedgerFixture {
 protected:
  void SetUp() override {
    run_line("ACCOUNT.CREATE a BALANCE 500");
    run_line("ACCOUNT.CREATE b");
    run_line("TRANSFER payment a b 100");
  }
};

TEST_F(ReturnTest, ReturnsAreBoundedByTheOriginal) {
  run_line("TRANSFER other a b 100");
  const std::string position = run_line("TRANSFER.RETURN r payment 60 PAYLOAD reason");
  EXPECT_EQ(run_line("TRANSFER.RETURN r payment 60 PAYLOAD reason"), position);
  EXPECT_EQ(run_line("TRANSFER.RETURN r other 60 PAYLOAD reason"),
            "-CONFLICT id 'r' was used with a different original or amount");
  EXPECT_EQ(run_line("TRANSFER.RETURN s payment 60"), "-DECLINED exceeds original: 40 remain");
  EXPECT_THAT(run_line("TRANSFER.RETURN t payment 40"), StartsWith("1-"));
  EXPECT_EQ(run_line("TRANSFER.RETURN s payment 60"), "-DECLINED exceeds original: 40 remain");
  EXPECT_EQ(get_balance("a"), "400");
  EXPECT_EQ(run_line("TRANSFER.GET r"),
            "[status committed debit b credit a amount 60 payload reason original payment position " +
                position + "]");
}

TEST_F(ReturnTest, DeclineUsesUpOnlyItsOwnId) {
  run_line("TRANSFER spend b a 100");
  EXPECT_EQ(run_line("TRANSFER.RETURN r payment 100"), "-DECLINED insufficient funds: debit account 'b'");
  run_line("TRANSFER fund a b 100");
  EXPECT_THAT(run_line("TRANSFER.RETURN s payment 100"), StartsWith("1-"));
}

TEST_F(ReturnTest, AbsentOriginalMayStillArrive) {
  EXPECT_EQ(run_line("TRANSFER.RETURN r later 1"), "-ERR unknown transfer 'later'");
  EXPECT_EQ(last_effect_, Effect::kReadOnly);
  run_line("TRANSFER later a b 1");
  EXPECT_THAT(run_line("TRANSFER.RETURN r later 1"), StartsWith("1-"));
}

TEST_F(ReturnTest, OnlyMoneyThatMovedInOneLegIsReturnable) {
  run_transaction({"TRANSFER.BATCH batch a b 1 a b 1 a b 1", "TRANSFER declined a b 999",
                   "TRANSFER.RESOLVE voided", "TRANSFER.RETURN return payment 1",
                   "TRANSFER.RESERVE open a b 1 DEADLINE 5", "TRANSFER.RESERVE released a b 1 DEADLINE 5",
                   "TRANSFER.RELEASE released", "TRANSFER.RESERVE settled a b 1 DEADLINE 5",
                   "TRANSFER.SETTLE settled"});
  for (const char* original : {"batch", "declined", "voided", "return", "open", "released"}) {
    for (int count = 0; count < 2; ++count)
      EXPECT_EQ(run_line(fmt::format("TRANSFER.RETURN of-{0} {0} 1", original)), "-DECLINED not returnable");
  }
  EXPECT_THAT(run_line("TRANSFER.GET of-batch"),
              StartsWith("[status declined reason not returnable debit nil credit nil amount 1 "));
  EXPECT_THAT(run_line("TRANSFER.RETURN r settled 1"), StartsWith("1-"));
}

}  // namespace
}  // namespace sitelog::ledger
