#include "ledger_fixture.h"

namespace sitelog::ledger {
namespace {

using testing::ElementsAre;
using testing::StartsWith;
using KeyValueTest = LedgerFixture;

TEST_F(KeyValueTest, SetsReadsAndDeletes) {
  EXPECT_EQ(run_line("MSET a 1 b  a 2"), "OK");
  EXPECT_EQ(run_line("MGET a b c"), "[2  nil]");
  EXPECT_EQ(run_line("EXISTS a a c"), "2");
  EXPECT_EQ(run_line("DEL a a c"), "1");
  EXPECT_EQ(last_effect_, Effect::kLogged);
  EXPECT_EQ(run_line("GET a"), "nil");
  EXPECT_EQ(run_line("ACCOUNT.GET b"), "nil");
}

TEST_F(KeyValueTest, WriteThatChangesNothingNeedsABarrier) {
  EXPECT_EQ(run_line("SET k text NX"), "OK");
  const std::string position = get_last_position();
  const std::pair<std::string, std::string> cases[] = {
      {"SET k v NX", "nil"},
      {"SET absent v XX", "nil"},
      {"DEL absent", "0"},
      {"INCR k", "-ERR value is not an integer or out of range"}};
  for (const auto& [line, expected_reply] : cases) {
    EXPECT_EQ(run_line(line), expected_reply);
    EXPECT_EQ(last_effect_, Effect::kReadOnly) << line;
  }
  EXPECT_EQ(get_last_position(), position);
}

TEST_F(KeyValueTest, IncrementsWithoutOverflow) {
  EXPECT_THAT(run_transaction({"INCR n", "INCRBY n 9", "DECR n", "DECRBY n 10",
                               "INCRBY n -9223372036854775807", "DECR n", "GET n"}),
              ElementsAre("1", "10", "9", "-1", "-9223372036854775808",
                          "-ERR increment or decrement would overflow", "-9223372036854775808"));
}

TEST_F(KeyValueTest, RejectsInvalidArguments) {
  for (const std::string line : {"SET k v NX XX", "SET k v EX 1", "MSET a 1 b", "INCRBY k 1.5",
                                 "DECRBY k -9223372036854775808", "GET"}) {
    EXPECT_THAT(run_line(line), StartsWith("-ERR ")) << line;
  }
  EXPECT_THAT(run_line("GET " + std::string(64 * kKiB, 'k')), StartsWith("-ERR key has 65536 bytes"));
}

TEST_F(KeyValueTest, BoundsTheReplyOfMget) {
  run_line("SET k " + std::string(kMiB, 'v'));
  std::string line = "MGET";
  for (int index = 0; index < 129; ++index) line += " k";
  EXPECT_THAT(run_transaction({line}), ElementsAre(StartsWith("-ERR the values exceed")));
}

}  // namespace
}  // namespace sitelog::ledger
