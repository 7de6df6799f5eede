#include "ledger_fixture.h"

namespace sitelog::ledger {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

const std::string kMaxAmount = "9223372036854775807";

class ReservationTest : public LedgerFixture {
 protected:
  void SetUp() override {
    run_line("ACCOUNT.CREATE a BALANCE 100");
    run_line("ACCOUNT.CREATE b");
    ledger_.set_log_time_us(1000);
    reserve_position_ = run_line("TRANSFER.RESERVE r a b 60 DEADLINE 5 PAYLOAD request");
  }

  std::string get_state() { return split_request(run_line("RESERVATION.GET r")).at(1); }
  void expect_accounts(const std::string& debit_balance, const std::string& reserved,
                       const std::string& credit_balance) {
    EXPECT_EQ(get_balance("a"), debit_balance);
    EXPECT_THAT(run_line("ACCOUNT.GET a"), HasSubstr(" reserved " + reserved + "]"));
    EXPECT_EQ(get_balance("b"), credit_balance);
  }

  std::string reserve_position_;
};

TEST_F(ReservationTest, ReservedFundsCannotBeSpent) {
  expect_accounts("100", "60", "0");
  EXPECT_EQ(run_line("TRANSFER t a b 41"), "-DECLINED insufficient funds: debit account 'a'");
  EXPECT_EQ(run_line("TRANSFER.RESERVE s a b 41 DEADLINE 5"),
            "-DECLINED insufficient funds: debit account 'a'");
  EXPECT_THAT(run_line("TRANSFER u a b 40"), StartsWith("1-"));
  EXPECT_EQ(run_line("RESERVATION.GET r"),
            "[state open deadline 5 debit a credit b amount 60 payload nil time 1000 position " +
                reserve_position_ + "]");
  EXPECT_EQ(last_effect_, Effect::kReadOnly);
  EXPECT_EQ(run_line("RESERVATION.GET s"), "nil");
  EXPECT_EQ(run_line("RESERVATION.GET u"), "nil");
}

TEST_F(ReservationTest, SettlesOnceAndKeepsBothPayloads) {
  ledger_.set_log_time_us(4999);
  const std::string position = run_line("TRANSFER.SETTLE r PAYLOAD answer");
  EXPECT_EQ(position, get_last_position());
  ledger_.set_log_time_us(9000);
  ledger_.apply_log();
  EXPECT_EQ(run_line("TRANSFER.SETTLE r PAYLOAD answer"), position);
  EXPECT_EQ(last_effect_, Effect::kImmutable);
  EXPECT_EQ(run_line("BEFORE 1 TRANSFER.SETTLE r PAYLOAD answer"), position);
  EXPECT_EQ(run_line("TRANSFER.SETTLE r"), "-CONFLICT id 'r' was used with a different payload");
  EXPECT_EQ(run_line("TRANSFER.RELEASE r"), "-DECLINED already settled");
  expect_accounts("40", "0", "60");
  EXPECT_EQ(run_line("RESERVATION.GET r"),
            "[state settled deadline 5 debit a credit b amount 60 payload answer time 4999 position " +
                position + "]");
  EXPECT_EQ(run_line("TRANSFER.GET r"),
            "[status reserved debit a credit b amount 60 payload request time 1000 deadline 5 position " +
                reserve_position_ + "]");
}

// Catches: settle_after_deadline
TEST_F(ReservationTest, SettlementAtTheDeadlineExpiresIt) {
  ledger_.set_log_time_us(5000);
  EXPECT_EQ(run_line("TRANSFER.SETTLE r PAYLOAD answer"), "-DECLINED expired");
  EXPECT_EQ(last_effect_, Effect::kLogged);
  EXPECT_EQ(get_state(), "expired");
  expect_accounts("100", "0", "0");
  const std::string position = get_last_position();
  EXPECT_EQ(run_line("TRANSFER.SETTLE r"), "-DECLINED expired");
  EXPECT_EQ(run_line("TRANSFER.RELEASE r PAYLOAD other"), position);
  EXPECT_EQ(run_line("TRANSFER.RESERVE s a b 1 DEADLINE 5"), "-DECLINED expired");
  EXPECT_EQ(run_line("TRANSFER.SETTLE s"), "-DECLINED expired");
}

TEST_F(ReservationTest, ReleaseReturnsTheFundsOnce) {
  const std::string position = run_line("TRANSFER.RELEASE r");
  EXPECT_EQ(run_line("TRANSFER.RELEASE r"), position);
  EXPECT_EQ(run_line("TRANSFER.SETTLE r"), "-DECLINED released");
  EXPECT_EQ(get_state(), "released");
  expect_accounts("100", "0", "0");
}

TEST_F(ReservationTest, RetryMustRepeatEveryArgument) {
  ledger_.set_log_time_us(9000);
  EXPECT_EQ(run_line("transfer.reserve r a b 60 payload request deadline 5"), reserve_position_);
  EXPECT_EQ(run_line("TRANSFER.RESERVE r a b 60 DEADLINE 6 PAYLOAD request"),
            "-CONFLICT id 'r' was used with a different deadline");
  EXPECT_EQ(run_line("TRANSFER r a b 60 request"), "-CONFLICT id 'r' was used with a different command");
}

TEST_F(ReservationTest, AnIdWithoutAReservationTakesNoOtherFunds) {
  EXPECT_EQ(run_line("TRANSFER.SETTLE absent"), "-ERR unknown reservation 'absent'");
  EXPECT_EQ(last_effect_, Effect::kReadOnly);
  const std::string decline = run_line("TRANSFER.RESERVE declined a b 50 DEADLINE 5");
  EXPECT_EQ(run_line("TRANSFER.SETTLE declined"), decline);
  EXPECT_EQ(run_line("TRANSFER.RELEASE declined"), decline);
  run_line("TRANSFER.BATCH payment a b 1 a b 1 a b 1");
  EXPECT_THAT(run_line("TRANSFER.SETTLE payment"), StartsWith("-CONFLICT "));
  expect_accounts("97", "60", "3");
}

TEST_F(ReservationTest, ReleaseVoidsAnAbsentId) {
  const std::string position = run_line("TRANSFER.RELEASE s");
  EXPECT_EQ(run_line("TRANSFER.RELEASE s"), position);
  const std::string decline = "-DECLINED voided: TRANSFER.RELEASE voided this id";
  EXPECT_EQ(run_line("TRANSFER.RESERVE s a b 1 DEADLINE 5"), decline);
  EXPECT_EQ(run_line("TRANSFER.SETTLE s"), decline);
}

TEST_F(ReservationTest, SettlesDespiteBlocks) {
  run_line("ACCOUNT.UPDATE a DEBITS BLOCKED");
  run_line("ACCOUNT.UPDATE b CREDITS BLOCKED");
  EXPECT_THAT(run_line("TRANSFER.SETTLE r"), StartsWith("1-"));
  EXPECT_EQ(get_balance("b"), "60");
}

TEST_F(ReservationTest, OverflowOfTheCreditReleasesIt) {
  run_line("ACCOUNT.CREATE source BALANCE " + kMaxAmount);
  run_line("TRANSFER t source b " + kMaxAmount);
  for (int count = 0; count < 2; ++count)
    EXPECT_EQ(run_line("TRANSFER.SETTLE r"), "-DECLINED overflow: credit account 'b'");
  EXPECT_EQ(get_state(), "released");
  expect_accounts("100", "0", kMaxAmount);
}

TEST_F(ReservationTest, ReservedAmountCannotOverflow) {
  run_line("ACCOUNT.UPDATE a OVERDRAFT " + kMaxAmount);
  EXPECT_EQ(run_line("TRANSFER.RESERVE s a b " + kMaxAmount + " DEADLINE 5"),
            "-DECLINED overflow: debit account 'a'");
}

TEST_F(ReservationTest, LateBeforeLeavesItOpen) {
  EXPECT_THAT(run_line("BEFORE 1 TRANSFER.SETTLE r"), StartsWith("-EXPIRED "));
  EXPECT_THAT(run_line("BEFORE 1 TRANSFER.RELEASE absent"), StartsWith("-EXPIRED "));
  EXPECT_EQ(get_state(), "open");
}

TEST_F(ReservationTest, StartsAndEndsInOneTransaction) {
  const auto replies = run_transaction(
      {"TRANSFER.RESERVE s a a 40 DEADLINE 5", "TRANSFER.SETTLE s PAYLOAD answer", "RESERVATION.GET s"});
  EXPECT_THAT(replies, ElementsAre(get_last_position(), get_last_position(), HasSubstr("payload answer")));
  expect_accounts("100", "60", "0");
}

TEST_F(ReservationTest, BadInputUsesUpNoId) {
  for (const std::string& options :
       std::vector<std::string>{"DEADLINE -1", "DEADLINE x", "DEADLINE " + kMaxAmount, "PAYLOAD p",
                                "DEADLINE 5 DEADLINE 5", "DEADLINE 5 PAYLOAD", "DEADLINE"}) {
    EXPECT_THAT(run_line("TRANSFER.RESERVE s a b 1 " + options), StartsWith("-ERR ")) << options;
  }
  EXPECT_THAT(run_line("TRANSFER.RELEASE s now"), StartsWith("-ERR syntax error at 'now'"));
  EXPECT_EQ(run_line("TRANSFER.GET s"), "nil");
}

}  // namespace
}  // namespace sitelog::ledger
