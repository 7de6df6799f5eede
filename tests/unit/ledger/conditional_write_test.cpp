#include "ledger_fixture.h"

namespace sitelog::ledger {
namespace {

using testing::ElementsAre;
using testing::EndsWith;
using testing::StartsWith;

class ConditionalWriteTest : public LedgerFixture {
 protected:
  ConditionalWriteTest() {
    ledger_.set_log_time_us(5'000'000);
    creation_position_ = run_line("ACCOUNT.CREATE a BALANCE 100");
    run_line("ACCOUNT.CREATE b");
    run_line("SET k 1");
  }

  std::string creation_position_;
};

TEST_F(ConditionalWriteTest, SetsOnlyAnEqualValue) {
  EXPECT_EQ(run_line("SET k 2 IFEQ 10"), "nil");
  EXPECT_EQ(last_effect_, Effect::kReadOnly);
  EXPECT_EQ(run_line("SET absent 2 IFEQ "), "nil");
  ledger_.apply_log();
  EXPECT_EQ(run_line("set k  ifeq 1"), "OK");
  EXPECT_EQ(run_line("SET k NX IFEQ "), "OK");
  EXPECT_EQ(run_line("SET k 3 IFEQ NX"), "OK");
  EXPECT_EQ(run_line("MGET k absent"), "[3 nil]");
}

TEST_F(ConditionalWriteTest, VersionCountsUpdatesButNotTransfers) {
  run_line("TRANSFER t a b 1");
  EXPECT_THAT(run_line("ACCOUNT.GET a"), EndsWith(" version 0 reserved 0]"));
  run_line("ACCOUNT.UPDATE a OVERDRAFT 5");
  run_line("TRANSFER u a b 1");
  ledger_.apply_log();
  EXPECT_EQ(run_line("ACCOUNT.UPDATE a OVERDRAFT 9 IFVERSION 0"),
            "-CONFLICT account 'a' has version 1; IFVERSION expected 0");
  EXPECT_EQ(last_effect_, Effect::kReadOnly);
  const std::string position = run_line("ACCOUNT.UPDATE a ifversion 1 OVERDRAFT 7");
  EXPECT_EQ(run_line("ACCOUNT.GET a"),
            "[balance 98 overdraft 7 position " + position + " version 2 reserved 0]");
  EXPECT_EQ(run_line("ACCOUNT.CREATE a BALANCE 100"), creation_position_);
}

TEST_F(ConditionalWriteTest, DeadlineIsExclusive) {
  EXPECT_EQ(run_line("BEFORE 5001 INCR k"), "2");
  EXPECT_EQ(run_line("BEFORE 5000 INCR k"), "-EXPIRED the deadline 5000 has passed: log time is 5000");
}

TEST_F(ConditionalWriteTest, LateWriteWithoutADecidedIdChangesNothing) {
  const std::string position = get_last_position();
  for (const std::string write :
       {"SET k 2", "SET k 2 IFEQ 1", "SET k 2 NX", "MSET k 2 l 2", "DEL k", "DECR k", "ACCOUNT.CREATE c",
        "ACCOUNT.UPDATE a OVERDRAFT 1", "TRANSFER.RESOLVE t"}) {
    EXPECT_THAT(run_line("BEFORE 0 " + write), StartsWith("-EXPIRED ")) << write;
    EXPECT_EQ(last_effect_, Effect::kExpired) << write;
  }
  EXPECT_EQ(get_last_position(), position);
}

TEST_F(ConditionalWriteTest, LateTransferIsDeclinedForGood) {
  EXPECT_EQ(run_line("BEFORE 4999 TRANSFER t a b 1 memo"), "-DECLINED expired");
  EXPECT_EQ(last_effect_, Effect::kLogged);
  EXPECT_EQ(run_line("BEFORE 4999 TRANSFER.BATCH u a b 1 b a 1"), "-DECLINED expired");
  ledger_.apply_log();
  EXPECT_EQ(run_line("BEFORE 9000 TRANSFER t a b 1 memo"), "-DECLINED expired");
  EXPECT_EQ(run_line("TRANSFER t a b 1 memo"), "-DECLINED expired");
  EXPECT_THAT(run_line("TRANSFER t a b 2 memo"), StartsWith("-CONFLICT "));
  EXPECT_THAT(run_line("TRANSFER.GET t"),
              StartsWith("[status declined reason expired debit a credit b amount 1 payload memo "));
  EXPECT_EQ(get_balance("a"), "100");
}

TEST_F(ConditionalWriteTest, LateRetryGetsTheFirstOutcome) {
  const std::string position = run_line("BEFORE 6000 TRANSFER t a b 1");
  ASSERT_EQ(position, get_last_position());
  ledger_.set_log_time_us(7'000'000);
  EXPECT_EQ(run_line("BEFORE 6000 TRANSFER t a b 1"), position);
  EXPECT_THAT(run_line("BEFORE 6000 TRANSFER.RESOLVE t"), StartsWith("[status committed "));
  EXPECT_EQ(run_line("BEFORE 0 ACCOUNT.CREATE a BALANCE 100"), creation_position_);
  EXPECT_EQ(get_balance("a"), "99");
}

TEST_F(ConditionalWriteTest, EachCommandOfATransactionHasItsOwnDeadline) {
  EXPECT_THAT(run_transaction({"BEFORE 1 INCR k", "BEFORE 6000 INCR k"}),
              ElementsAre(StartsWith("-EXPIRED "), "2"));
}

TEST_F(ConditionalWriteTest, RefusesMalformedConditions) {
  const std::string position = get_last_position();
  for (const char* line :
       {"SET k 2 IFEQ", "SET k 2 IFEQ 1 NX", "SET k 2 XX IFEQ 1", "SET k 2 IFEQ 1 IFEQ 1",
        "ACCOUNT.UPDATE a IFVERSION 0", "ACCOUNT.UPDATE a OVERDRAFT 1 IFVERSION",
        "ACCOUNT.UPDATE a OVERDRAFT 1 IFVERSION -1", "ACCOUNT.CREATE c IFVERSION 0", "CHECK k 1 2",
        "BEFORE 1", "BEFORE -1 DEL k", "BEFORE 1.5 DEL k", "BEFORE 9223372036854776 DEL k",
        "BEFORE 6000 GET k", "BEFORE 6000 CHECK k", "BEFORE 6000 EXEC", "BEFORE 6000 BEFORE 6000 DEL k",
        "BEFORE 6000 DEL", "BEFORE 1 TRANSFER t a b 0"}) {
    EXPECT_THAT(run_line(line), StartsWith("-ERR ")) << line;
  }
  EXPECT_EQ(get_last_position(), position);
}

}  // namespace
}  // namespace sitelog::ledger
