#include "ledger_fixture.h"

namespace sitelog::ledger {
namespace {

using testing::EndsWith;
using testing::StartsWith;

class HistoryTest : public LedgerFixture {
 protected:
  void SetUp() override {
    early_position_ = run_line("ACCOUNT.CREATE b BALANCE 50");
    run_line("ACCOUNT.CREATE a BALANCE 100 HISTORY");
  }

  std::string early_position_;
};

TEST_F(HistoryTest, ListsEachSideOfEachCommittedLeg) {
  ledger_.set_log_time_us(7);
  run_line("TRANSFER.BATCH declined a b 1 a b 999");
  const std::string position = run_line("TRANSFER.BATCH t b a 5 a a 2");
  const auto format_entry = [&](int sequence, int leg, const char* counterparty, int amount, int balance) {
    return fmt::format("[sequence {} position {} time 7 id t leg {} counterparty {} amount {} balance {}]",
                       sequence, position, leg, counterparty, amount, balance);
  };
  EXPECT_EQ(run_line("ACCOUNT.HISTORY a"),
            fmt::format("[100 [{} {} {}] nil]", format_entry(1, 1, "b", 5, 105),
                        format_entry(2, 2, "a", -2, 103), format_entry(3, 2, "a", 2, 105)));
  EXPECT_EQ(run_line("ACCOUNT.HISTORY a FROM 2 COUNT 1"),
            fmt::format("[105 [{}] 3]", format_entry(2, 2, "a", -2, 103)));
  EXPECT_EQ(run_line("ACCOUNT.HISTORY a FROM 9223372036854775807"), "[105 [] nil]");
}

TEST_F(HistoryTest, CreationDoesNotChangeAnEarlierStatement) {
  const std::string position = get_last_position();
  const std::string command = "ACCOUNT.HISTORY c UNTIL " + position;
  EXPECT_EQ(run_line(command), "-ERR unknown account 'c'");
  const std::string creation_position = run_line("ACCOUNT.CREATE c BALANCE 100 HISTORY");
  EXPECT_EQ(run_line(command), "-ERR unknown account 'c'");
  EXPECT_EQ(run_line(command + " AFTER " + early_position_), "-ERR unknown account 'c'");
  EXPECT_EQ(run_line(fmt::format("ACCOUNT.HISTORY c AFTER {} UNTIL {}", position, creation_position)),
            "[100 [] nil]");
}

TEST_F(HistoryTest, LegToTheSameAccountListsItsCreditFirstIfItsDebitWouldUnderflow) {
  run_line("ACCOUNT.CREATE c OVERDRAFT 5 HISTORY");
  run_line("TRANSFER t c b 5");
  run_line("TRANSFER u c c 9223372036854775807");
  EXPECT_THAT(
      run_line("ACCOUNT.HISTORY c FROM 2"),
      testing::ContainsRegex(
          "amount 9223372036854775807 balance 9223372036854775802.*amount -9223372036854775807 balance -5"));
}

TEST_F(HistoryTest, EveryRangeSpansAppliedAndRecentRows) {
  std::vector<std::string> positions{get_last_position()};
  for (int index = 1; index <= 9; ++index) {
    positions.push_back(run_line(fmt::format("TRANSFER t{} a b 1", index)));
    if (index == 5) ledger_.apply_log();
  }
  for (std::size_t after = 0; after < positions.size(); ++after) {
    for (std::size_t until = after; until < positions.size(); ++until) {
      std::vector<std::string> entries;
      for (std::size_t index = after + 1; index <= until; ++index) {
        entries.push_back(fmt::format(
            "[sequence {0} position {1} time 0 id t{0} leg 1 counterparty b amount -1 balance {2}]", index,
            positions[index], 100 - index));
      }
      EXPECT_EQ(
          run_line(fmt::format("ACCOUNT.HISTORY a AFTER {} UNTIL {}", positions[after], positions[until])),
          fmt::format("[{} [{}] nil]", 100 - after, fmt::join(entries, " ")));
    }
  }
}

TEST_F(HistoryTest, PastAccountEqualsWhatWasReadThen) {
  std::map<std::string, std::string> expected_accounts{{early_position_, "nil"}};
  for (const auto& lines :
       std::vector<std::vector<std::string>>{{"SET k v"},
                                             {"TRANSFER t a b 1"},
                                             {"TRANSFER.RESERVE r a b 9 DEADLINE 5"},
                                             {"TRANSFER.RESERVE s a b 8 DEADLINE 5"},
                                             {"TRANSFER.SETTLE r"},
                                             {"SET k w"},
                                             {"TRANSFER.RELEASE s", "TRANSFER u b a 3"},
                                             {"TRANSFER v a b 2", "ACCOUNT.UPDATE a DEBITS BLOCKED"}}) {
    run_transaction(lines);
    expected_accounts[get_last_position()] = run_line("ACCOUNT.GET a");
  }
  for (const auto& [position, account] : expected_accounts)
    EXPECT_EQ(run_line("ACCOUNT.GET a AT " + position), account) << position;
}

TEST_F(HistoryTest, HistoryThatStartedLaterRefusesEarlierPositions) {
  EXPECT_THAT(run_line("ACCOUNT.HISTORY b"), StartsWith("-ERR account has no history"));
  EXPECT_THAT(run_line("ACCOUNT.HISTORY c"), StartsWith("-ERR unknown account"));
  run_line("TRANSFER t a b 1");
  const std::string start_position = run_line("ACCOUNT.UPDATE b HISTORY");
  run_line("TRANSFER u a b 2");
  EXPECT_THAT(run_line("ACCOUNT.HISTORY b AFTER " + start_position),
              AllOf(StartsWith("[51 [[sequence 1 "), EndsWith("balance 53]] nil]")));
  for (const std::string query :
       {"ACCOUNT.HISTORY b AFTER ", "ACCOUNT.HISTORY b UNTIL ", "ACCOUNT.GET b AT "}) {
    EXPECT_THAT(run_line(query + early_position_),
                StartsWith("-ERR the history of account 'b' starts at position " + start_position));
  }
}

TEST_F(HistoryTest, RefusesBadOptions) {
  EXPECT_THAT(run_line("ACCOUNT.HISTORY a AFTER x"), StartsWith("-BADPOSITION "));
  for (const std::string options : {"COUNT 0", "FROM 0", "COUNT", "AFTER 1-9 UNTIL 1-8", "COUNT 1 COUNT 1"})
    EXPECT_THAT(run_line("ACCOUNT.HISTORY a " + options), StartsWith("-ERR ")) << options;
}

}  // namespace
}  // namespace sitelog::ledger
