#include "fake_node.h"

namespace sitelog::node {
namespace {

using testing::_;
using testing::ElementsAre;
using testing::StartsWith;

class TransactionTest : public testing::Test {
 protected:
  std::string run_guarded_write() { return client_.call_pipeline({"MULTI", "SET result 1", "EXEC"}).back(); }

  FakeNode node_;
  TestClient client_ = node_.connect();
  TestClient other_client_ = node_.connect();
};

TEST_F(TransactionTest, ExecIsOneRecordAndFailedCommandUndoesNothing) {
  const auto replies = client_.call_pipeline({"MULTI", "POSITION", "SET key text", "INCR key", "GET key",
                                              "PING", "ACCOUNT.CREATE a", "EXEC", "POSITION"});
  const std::string position = format_position({Epoch{1}, node_.get_log().get_end_lsn()});
  EXPECT_THAT(replies,
              ElementsAre("OK", "QUEUED", "QUEUED", "QUEUED", "QUEUED", "QUEUED", "QUEUED",
                          fmt::format("[{0} OK -ERR value is not an integer or out of range text PONG {0}]",
                                      position),
                          position));
  EXPECT_EQ(node_.get_record_count(), 1U);
}

TEST_F(TransactionTest, RejectedCommandAbortsExec) {
  for (const std::string line : {"NOSUCH", "SET key", "SCAN 0", "ECHO", "HELLO 3", "WATCH key"}) {
    EXPECT_THAT(client_.call_pipeline({"MULTI", "SET key 1", line, "SET key 2", "EXEC", "GET key"}),
                ElementsAre("OK", "QUEUED", StartsWith("-ERR"), "QUEUED", StartsWith("-EXECABORT"), "nil"));
  }
  client_.send_lines({"MULTI", "SET key 1"});
  client_.send_command({"SET", "large", std::string(kMiB + 1, 'v')});
  client_.send_lines({"EXEC"});
  EXPECT_THAT(client_.receive_replies(4), ElementsAre(_, _, StartsWith("-ERR"), StartsWith("-EXECABORT")));
}

TEST_F(TransactionTest, ReportsMisplacedCommands) {
  EXPECT_THAT(client_.call_pipeline(
                  {"EXEC", "DISCARD", "MULTI", "MULTI", "EXEC", "MULTI", "SET key 1", "DISCARD", "GET key"}),
              ElementsAre("-ERR EXEC without MULTI", "-ERR DISCARD without MULTI", "OK", StartsWith("-ERR"),
                          "[]", "OK", "QUEUED", "OK", "nil"));
}

TEST_F(TransactionTest, OversizedTransactionLogsNothing) {
  client_.send_lines({"MULTI"});
  for (int index = 0; index < 17; ++index) {
    client_.send_command({"SET", fmt::format("key{}", index), std::string(kMiB, 'v')});
  }
  client_.send_lines({"EXEC"});
  EXPECT_THAT(client_.receive_replies(19).back(), StartsWith("-ERR transaction of"));
  EXPECT_THAT(client_.call_pipeline({"EXISTS key0", "SET key 1"}), ElementsAre("0", "OK"));
  EXPECT_EQ(node_.get_record_count(), 1U);
}

TEST_F(TransactionTest, OptionsCountTowardsTheLimitWithTheirFraming) {
  TestClient::Command command{"SET", "key", "value"};
  command.resize(260'000, "NX");
  client_.call("MULTI");
  for (int count = 0; count < 25; ++count) client_.send_command(command);
  EXPECT_THAT(client_.receive_replies(25), testing::Contains(StartsWith("-ERR the transaction exceeds")));
  EXPECT_THAT(client_.call("EXEC"), StartsWith("-EXECABORT"));
}

TEST_F(TransactionTest, OversizedReplyLogsNothing) {
  client_.send_command({"SET", "large", std::string(kMiB, 'v')});
  ASSERT_EQ(client_.receive_reply(), "OK");
  std::vector<std::string> lines{"MULTI", "SET key 1"};
  lines.insert(lines.end(), 70, "GET large");
  lines.push_back("EXEC");
  EXPECT_THAT(client_.call_pipeline(lines).back(), StartsWith("-ERR the reply exceeds"));
  EXPECT_EQ(client_.call("GET key"), "nil");
}

TEST_F(TransactionTest, WatchAbortsOnlyAfterChange) {
  other_client_.call("SET key 1");
  for (const std::string change : {"SET key 1", "DEL key", "SET key 2"}) {
    client_.call("WATCH unrelated key");
    other_client_.call(change);
    EXPECT_EQ(run_guarded_write(), "nil") << change;
  }
  EXPECT_EQ(client_.call("GET result"), "nil");

  client_.call_pipeline({"SET key 3", "WATCH key"});
  other_client_.call("SET unrelated 1");
  EXPECT_EQ(run_guarded_write(), "[OK]");
  client_.call_pipeline({"WATCH key", "SET key 4", "UNWATCH"});
  EXPECT_EQ(run_guarded_write(), "[OK]");
}

TEST_F(TransactionTest, WatchCatchesWriteThatWasUncommittedWhenKeyWasRead) {
  node_.hold_commits();
  other_client_.send_lines({"SET key 1"});
  node_.wait_for_records(1);
  EXPECT_THAT(client_.call_pipeline({"WATCH key", "GET key", "MULTI", "SET key 2"}),
              ElementsAre("OK", "nil", "OK", "QUEUED"));
  client_.send_lines({"EXEC"});
  EXPECT_FALSE(client_.has_reply());
  node_.commit_log();
  EXPECT_EQ(client_.receive_reply(), "nil");
}

TEST_F(TransactionTest, RefusedWatchAbortsTheNextExec) {
  const std::string watch = "WATCH " + std::string(60'000, 'k');
  while (client_.call(watch) == "OK") continue;
  EXPECT_THAT(run_guarded_write(), StartsWith("-EXECABORT"));
  EXPECT_EQ(client_.call("GET result"), "nil");
  EXPECT_EQ(run_guarded_write(), "[OK]");
}

TEST_F(TransactionTest, InvalidOrOversizedWatchAbortsTheNextExec) {
  const std::string oversized_key(kMiB + 1, 'k');
  for (const TestClient::Command& watch : {TestClient::Command{"WATCH"},
                                           {"watch", "key", oversized_key},
                                           TestClient::Command(300'000, "WATCH")}) {
    client_.send_command(watch);
    EXPECT_THAT(client_.receive_reply(), StartsWith("-ERR"));
    EXPECT_THAT(run_guarded_write(), StartsWith("-EXECABORT")) << watch.size() << " arguments";
  }
  client_.send_command({"GET", oversized_key});
  EXPECT_THAT(client_.receive_reply(), StartsWith("-ERR"));
  EXPECT_EQ(run_guarded_write(), "[OK]");
}

TEST_F(TransactionTest, RequestRefusedBeforeItsNameArrivesAbortsTheNextExec) {
  client_.send_bytes("*300000\r\n");
  EXPECT_THAT(client_.receive_reply(), StartsWith("-ERR"));
  std::string arguments;
  for (int count = 0; count < 300'000; ++count) arguments += "$5\r\nWATCH\r\n";
  client_.send_bytes(arguments);
  EXPECT_THAT(run_guarded_write(), StartsWith("-EXECABORT"));
}

TEST_F(TransactionTest, ReadOnlyExecRunsOnStandby) {
  client_.call("MSET a 1 b 2");
  node_.become_standby();
  EXPECT_THAT(node_.connect().call_pipeline(
                  {"READONLY", "MULTI", "GET a", "GET b", "EXEC", "MULTI", "DEL a", "EXEC"}),
              ElementsAre(_, _, _, _, "[1 2]", _, _, StartsWith("-READONLY")));
}

}  // namespace
}  // namespace sitelog::node
