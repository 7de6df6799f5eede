#include "ledger_fixture.h"

namespace sitelog::ledger {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

const std::string kMaxAmount = "9223372036854775807";

class TransferTest : public LedgerFixture {
 protected:
  void SetUp() override {
    creation_position_ = run_line("ACCOUNT.CREATE a BALANCE 100 OVERDRAFT 10");
    run_line("ACCOUNT.CREATE b");
  }
  std::string creation_position_;
};

TEST_F(TransferTest, MovesMoneyAndIsReadable) {
  const std::string position = run_line("TRANSFER t a b 30 memo");
  EXPECT_EQ(last_effect_, Effect::kLogged);
  EXPECT_EQ(position, get_last_position());
  EXPECT_EQ(run_line("ACCOUNT.GET a"),
            "[balance 70 overdraft 10 position " + position + " version 0 reserved 0]");
  EXPECT_EQ(last_effect_, Effect::kReadOnly);
  EXPECT_EQ(get_balance("b"), "30");
  EXPECT_EQ(run_line("TRANSFER.GET t"),
            "[status committed debit a credit b amount 30 payload memo position " + position + "]");
  EXPECT_EQ(last_effect_, Effect::kImmutable);
}

TEST_F(TransferTest, BatchOfOneLegIsDeclinedLikeTheEqualTransfer) {
  const std::string decline = run_line("TRANSFER.BATCH t b a 1");
  EXPECT_EQ(decline, "-DECLINED insufficient funds: debit account 'b'");
  EXPECT_EQ(run_line("TRANSFER t b a 1"), decline);
}

TEST_F(TransferTest, AbsentIdNeedsABarrier) {
  EXPECT_EQ(run_line("TRANSFER.GET t"), "nil");
  EXPECT_EQ(last_effect_, Effect::kReadOnly);
}

TEST_F(TransferTest, RetryReturnsTheFirstPositionAndLogsNothing) {
  const std::string position = run_line("TRANSFER t a b 30 memo");
  const std::string later_position = run_line("TRANSFER u a b 80");
  EXPECT_EQ(run_line("TRANSFER t a b 30 memo"), position);
  EXPECT_EQ(last_effect_, Effect::kImmutable);
  EXPECT_EQ(run_line("TRANSFER.BATCH t a b 30 PAYLOAD memo"), position);
  EXPECT_EQ(get_last_position(), later_position);
}

TEST_F(TransferTest, DifferentArgumentsConflict) {
  run_line("TRANSFER t a b 30 memo");
  for (const std::string line :
       {"TRANSFER t b a 30 memo", "TRANSFER t a c 30 memo", "TRANSFER t a b 31 memo",
        "TRANSFER t a b 30 meme", "TRANSFER t a b 30", "TRANSFER.BATCH t a b 30 a b 30 PAYLOAD memo"}) {
    EXPECT_THAT(run_line(line), StartsWith("-CONFLICT id 't'")) << line;
    EXPECT_EQ(last_effect_, Effect::kImmutable);
  }
  EXPECT_EQ(get_balance("a"), "70");
}

TEST_F(TransferTest, PayloadIsComparedAfterItExpires) {
  const std::string position = run_line("TRANSFER t a b 30 memo");
  ledger_.expire_payloads();
  ledger_.apply_log();
  EXPECT_THAT(run_line("TRANSFER.GET t"), HasSubstr("amount 30 payload nil payload_expired 1"));
  EXPECT_EQ(run_line("TRANSFER t a b 30 memo"), position);
  EXPECT_EQ(run_line("TRANSFER t a b 30 meme"), "-CONFLICT id 't' was used with a different payload");
}

TEST_F(TransferTest, DeclineIsDurable) {
  const std::string decline = "-DECLINED insufficient funds: debit account 'a'";
  EXPECT_EQ(run_line("TRANSFER t a b 111 memo"), decline);
  EXPECT_EQ(last_effect_, Effect::kLogged);
  const std::string position = get_last_position();
  run_line("ACCOUNT.UPDATE a OVERDRAFT 11");
  EXPECT_EQ(run_line("TRANSFER t a b 111 memo"), decline);
  EXPECT_EQ(run_line("TRANSFER.RESOLVE t"),
            "[status declined reason insufficient funds: debit account 'a' debit a credit b amount 111 "
            "payload memo position " +
                position + "]");
  run_line("TRANSFER u a b 111");
  EXPECT_EQ(get_balance("a"), "-11");
}

TEST_F(TransferTest, DeclinesUnknownAccountsAndOverflow) {
  EXPECT_EQ(run_line("TRANSFER t1 x y 1"), "-DECLINED unknown account: debit account 'x'");
  EXPECT_EQ(run_line("TRANSFER t2 a y 1000"), "-DECLINED unknown account: credit account 'y'");
  run_line("ACCOUNT.CREATE full BALANCE " + kMaxAmount);
  EXPECT_EQ(run_line("TRANSFER t3 a full 1"), "-DECLINED overflow: credit account 'full'");
  run_line("ACCOUNT.CREATE issuer OVERDRAFT " + kMaxAmount);
  run_line("TRANSFER t4 issuer b " + kMaxAmount);
  EXPECT_THAT(run_line("TRANSFER t5 issuer a " + kMaxAmount), StartsWith("-DECLINED insufficient funds"));
  EXPECT_EQ(get_balance("issuer"), "-" + kMaxAmount);
  EXPECT_EQ(get_balance("a"), "100");
}

TEST_F(TransferTest, SameAccountNeedsFundsOnlyForAReservation) {
  EXPECT_THAT(run_line("TRANSFER t a a 111"), StartsWith("1-"));
  EXPECT_THAT(run_line("TRANSFER.RETURN back t 111"), StartsWith("1-"));
  EXPECT_THAT(run_line("TRANSFER.RESERVE r a a 111 DEADLINE 9"), StartsWith("-DECLINED insufficient funds"));
  EXPECT_THAT(run_line("TRANSFER.RESERVE s a a 110 DEADLINE 9"), StartsWith("1-"));
  EXPECT_THAT(run_line("TRANSFER.SETTLE s"), StartsWith("1-"));
  EXPECT_EQ(get_balance("a"), "100");
  EXPECT_THAT(run_line("TRANSFER.BATCH u a b 110 a a " + kMaxAmount), StartsWith("1-"));
  EXPECT_EQ(get_balance("a"), "-10");
}

TEST_F(TransferTest, ResolveVoidsAnAbsentId) {
  const std::string voided = run_line("TRANSFER.RESOLVE t");
  EXPECT_EQ(last_effect_, Effect::kLogged);
  EXPECT_EQ(voided, "[status voided debit nil credit nil amount nil payload nil position " +
                        get_last_position() + "]");
  EXPECT_THAT(run_line("TRANSFER t a b 1"), StartsWith("-DECLINED voided"));
  EXPECT_EQ(run_line("TRANSFER.RESOLVE t"), voided);
  EXPECT_EQ(last_effect_, Effect::kImmutable);
  EXPECT_EQ(get_balance("a"), "100");
}

TEST_F(TransferTest, BatchAppliesLegsInOrderOrNotAtAll) {
  EXPECT_EQ(run_line("TRANSFER.BATCH t a b 50 b a 51"),
            "-DECLINED insufficient funds: leg 2, debit account 'b'");
  EXPECT_EQ(get_balance("a"), "100");
  const std::string position = run_line("TRANSFER.BATCH u a b 50 b a 20 payload memo");
  EXPECT_EQ(get_balance("a"), "70");
  EXPECT_EQ(run_line("TRANSFER.GET u"),
            "[status committed debit nil credit nil amount nil legs [[debit a credit b amount 50] [debit b "
            "credit a amount 20]] payload memo position " +
                position + "]");
}

TEST_F(TransferTest, LargestBatchFitsInOneRecord) {
  const std::string account(kMaxIdBytes, 'x');
  run_line("ACCOUNT.CREATE " + account + " BALANCE " + kMaxAmount);
  std::string line = "TRANSFER.BATCH t";
  for (std::size_t index = 0; index < kMaxLegCount; ++index)
    line += fmt::format(" {0} {0} {1}", account, kMaxAmount);
  EXPECT_THAT(run_line(line + " a b 1"), StartsWith("-ERR batch has 7501 legs"));
  EXPECT_THAT(run_line(line + " PAYLOAD " + std::string(kMiB, 'p')), StartsWith("1-"));
}

TEST_F(TransferTest, CreationIsIdempotentAfterTheAccountChanges) {
  run_line("TRANSFER t a b 1");
  run_line("ACCOUNT.UPDATE a OVERDRAFT 0");
  EXPECT_EQ(run_line("account.create a overdraft 10 balance 100"), creation_position_);
  EXPECT_EQ(last_effect_, Effect::kImmutable);
  EXPECT_EQ(run_line("ACCOUNT.CREATE a BALANCE 99"),
            "-CONFLICT account 'a' was created with BALANCE 100 OVERDRAFT 10");
  EXPECT_EQ(run_line("ACCOUNT.UPDATE x OVERDRAFT 1"), "-ERR unknown account 'x'");
}

TEST_F(TransferTest, CommandsInOneTransactionShareItsPosition) {
  const auto replies =
      run_transaction({"ACCOUNT.CREATE c BALANCE 5", "TRANSFER t c b 5 memo", "TRANSFER u c b 1",
                       "TRANSFER t c b 5 memo", "TRANSFER.GET t", "ACCOUNT.GET c"});
  const std::string position = get_last_position();
  EXPECT_THAT(replies, ElementsAre(position, position, StartsWith("-DECLINED"), position,
                                   HasSubstr("payload memo position " + position),
                                   "[balance 0 overdraft 0 position " + position + " version 0 reserved 0]"));
  run_line("TRANSFER v b c 1");
  EXPECT_EQ(run_line("ACCOUNT.CREATE c BALANCE 5"), position);
}

TEST_F(TransferTest, KeyThatWasNotPrefetchedYieldsNoReply) {
  const std::vector<std::string_view> arguments{"TRANSFER", "t", "x", "y", "1"};
  auto command = parse_command(*find_command_spec("TRANSFER"), arguments);
  store::ReadSet keys;
  store::Transaction transaction(ledger_.get_database());
  EXPECT_FALSE(execute_command(*command, keys, command->add_keys(keys), transaction));
}

TEST_F(TransferTest, InvalidArgumentsLogNothing) {
  const std::string position = get_last_position();
  const std::pair<std::string, std::string> cases[] = {
      {"TRANSFER t a b", "wrong number of arguments for 'transfer'"},
      {"TRANSFER t a b 1 p q", "wrong number of arguments"},
      {"TRANSFER t a b 0", "amount must be an integer from 1 to"},
      {"TRANSFER t a b -1", "got '-1'"},
      {"TRANSFER t a b 9223372036854775808", "amount must be"},
      {"TRANSFER  a b 1", "id must have 1 to 128 bytes, got 0"},
      {"TRANSFER t a " + std::string(129, 'x') + " 1", "credit_account must have 1 to 128 bytes, got 129"},
      {"TRANSFER t a b 1 " + std::string(kMiB + 1, 'x'), "payload has 1048577 bytes"},
      {"TRANSFER.BATCH t a b 1 a b", "syntax error at 'a'"},
      {"TRANSFER.BATCH t a b 1 PAYLOAD", "syntax error at 'PAYLOAD'"},
      {"TRANSFER.BATCH t a b 1 a b x", "got 'x' (leg 2)"},
      {"ACCOUNT.CREATE c BALANCE", "syntax error at 'BALANCE'"},
      {"ACCOUNT.CREATE c BALANCE 1 BALANCE 1", "syntax error"},
      {"ACCOUNT.CREATE c OVERDRAFT -1", "OVERDRAFT must be an integer from 0"},
      {"ACCOUNT.UPDATE a BALANCE 1", "expected OVERDRAFT n"},
  };
  for (const auto& [line, expected_error] : cases) {
    EXPECT_THAT(run_line(line), testing::AllOf(StartsWith("-ERR "), HasSubstr(expected_error)));
  }
  EXPECT_EQ(get_last_position(), position);
}

}  // namespace
}  // namespace sitelog::ledger
