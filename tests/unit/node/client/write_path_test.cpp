#include "fake_node.h"
#include "node/client/limits.h"

namespace sitelog::node {
namespace {

using namespace std::chrono_literals;
using testing::_;
using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

class WritePathTest : public testing::Test {
 protected:
  static constexpr std::size_t kAccountCount = 2;

  WritePathTest() { client_.call_pipeline({"ACCOUNT.CREATE a BALANCE 100", "ACCOUNT.CREATE b"}); }
  void refuse_writes() {
    node_.update_state([](auto& state) { state.write_refusal = "no remote standby"; });
  }

  FakeNode node_;
  TestClient client_ = node_.connect();
  TestClient other_client_ = node_.connect();
};

TEST_F(WritePathTest, ReleasesEachReplyOnlyWhenItsRecordIsConfirmed) {
  node_.hold_commits();
  client_.send_lines({"TRANSFER t1 a b 1"});
  node_.wait_for_records(kAccountCount + 1);
  const Lsn first_lsn = node_.get_log().get_end_lsn();
  client_.send_lines({"TRANSFER t2 a b 1000"});
  node_.wait_for_records(kAccountCount + 2);
  EXPECT_FALSE(client_.has_reply());

  node_.commit_log(first_lsn);
  EXPECT_EQ(client_.receive_reply(), format_position({Epoch{1}, first_lsn}));
  EXPECT_FALSE(client_.has_reply());
  node_.commit_log();
  EXPECT_THAT(client_.receive_reply(), StartsWith("-DECLINED"));
  wait_until([&] { return node_.get_metrics().confirmed_write_count == kAccountCount + 2; });
}

TEST_F(WritePathTest, HoldsDuplicateAndConflictUntilTheOriginalIsConfirmed) {
  node_.hold_commits();
  node_.hold_barriers();
  client_.send_lines({"TRANSFER t1 a b 1"});
  node_.wait_for_records(kAccountCount + 1);
  TestClient third_client = node_.connect();
  other_client_.send_lines({"TRANSFER t1 a b 1"});
  third_client.send_lines({"TRANSFER t1 a b 2"});
  EXPECT_FALSE(other_client_.has_reply());
  EXPECT_FALSE(third_client.has_reply());

  node_.commit_log();
  EXPECT_EQ(other_client_.receive_reply(), client_.receive_reply());
  EXPECT_THAT(third_client.receive_reply(), StartsWith("-CONFLICT"));
  EXPECT_EQ(node_.get_record_count(), kAccountCount + 1);
}

TEST_F(WritePathTest, WriteThatLogsNothingNeedsBarrierAndItsDependency) {
  node_.hold_commits();
  node_.hold_barriers();
  client_.send_lines({"DEL missing"});
  node_.wait_for_barriers(1);
  EXPECT_FALSE(client_.has_reply());
  node_.complete_barriers();
  EXPECT_EQ(client_.receive_reply(), "0");

  other_client_.send_lines({"SET key 1"});
  node_.wait_for_records(kAccountCount + 1);
  client_.send_lines({"SET key 2 NX"});
  node_.wait_for_barriers(2);
  node_.complete_barriers();
  EXPECT_FALSE(client_.has_reply());
  node_.commit_log();
  EXPECT_EQ(client_.receive_reply(), "nil");
}

TEST_F(WritePathTest, RefusalLogsNothingAndNeverSaysNoQuorumToRetry) {
  const std::string position = client_.call("TRANSFER confirmed a b 1");
  node_.hold_commits();
  other_client_.send_lines({"TRANSFER pending a b 1"});
  node_.wait_for_records(kAccountCount + 2);
  refuse_writes();
  node_.set_write_budget(0);

  EXPECT_THAT(client_.call_pipeline({"TRANSFER new a b 1", "DEL missing", "TRANSFER confirmed a b 1",
                                     "TRANSFER pending a b 1", "TRANSFER.RESOLVE pending", "MULTI",
                                     "TRANSFER pending a b 1", "INCR counter", "EXEC"}),
              ElementsAre("-NOQUORUM no remote standby", StartsWith("-NOQUORUM"), position,
                          StartsWith("-UNKNOWN"), StartsWith("-UNKNOWN"), _, _, _, StartsWith("-UNKNOWN")));
  EXPECT_EQ(node_.get_record_count(), kAccountCount + 2);
  node_.commit_log();
  EXPECT_THAT(other_client_.receive_reply(), match_position());
}

TEST_F(WritePathTest, RefusedExecIsUnknownOnlyIfItRetriesAnUnconfirmedId) {
  client_.call("TRANSFER confirmed a b 1");
  node_.hold_commits();
  other_client_.send_lines({"TRANSFER pending a b 1"});
  node_.wait_for_records(kAccountCount + 2);
  refuse_writes();
  const auto run_exec = [&](const std::string& line) {
    return client_.call_pipeline({"MULTI", line, "TRANSFER confirmed a b 1", "EXEC"}).back();
  };
  EXPECT_THAT(run_exec("TRANSFER new a b 1"), StartsWith("-NOQUORUM"));
  EXPECT_THAT(run_exec("TRANSFER pending a b 1"), StartsWith("-UNKNOWN"));
}

TEST_F(WritePathTest, NewEpochConfirmsNoRetryUntilItMeetsTheRule) {
  const std::string position = client_.call("TRANSFER t1 a b 1");
  node_.start_epoch(node_.get_log().get_end_lsn(), /*is_primary=*/true);
  TestClient client = node_.connect();
  client.send_lines({"TRANSFER t1 a b 1"});
  EXPECT_FALSE(client.has_reply());
  refuse_writes();
  EXPECT_THAT(node_.connect().call("TRANSFER t1 a b 1"), StartsWith("-UNKNOWN"));
  EXPECT_THAT(node_.connect().call("TRANSFER.GET t1"), HasSubstr("status committed"));
}

TEST_F(WritePathTest, DemotionAnswersLoggedAndUnexecutedWritesAndCloses) {
  node_.hold_commits();
  client_.send_lines({"TRANSFER logged a b 1"});
  node_.wait_for_records(kAccountCount + 1);
  node_.set_write_budget(0);
  client_.send_lines({"TRANSFER queued a b 1", "GET key"});
  node_.wait_for_commands(kAccountCount + 3);
  ASSERT_EQ(other_client_.call("PING"), "PONG");  // Only an accepted connection is closed.
  node_.become_standby();

  // On a slow machine the queued write times out first, which has no effect either.
  EXPECT_THAT(
      client_.receive_replies(4),
      ElementsAre(StartsWith("-UNKNOWN"), testing::AnyOf(StartsWith("-READONLY"), StartsWith("-BUSY")),
                  StartsWith("-REDIRECT"), TestClient::kClosed));
  EXPECT_EQ(other_client_.receive_reply(), TestClient::kClosed);
  node_.set_write_budget(kMiB);
  EXPECT_THAT(node_.connect().call("SET key 1"), StartsWith("-READONLY"));
  EXPECT_EQ(node_.get_record_count(), kAccountCount + 1);
}

TEST_F(WritePathTest, IsolationAnswersHeldWritesAndClosesEachRefusedConnection) {
  ASSERT_EQ(other_client_.call("PING"), "PONG");  // Only an accepted connection is closed.
  node_.hold_commits();
  client_.send_lines({"TRANSFER logged a b 1"});
  node_.wait_for_records(kAccountCount + 1);
  node_.update_state([](consensus::ServingState& state) {
    state.write_refusal = state.stale_reason = "cut off";
    state.is_isolated = true;
  });
  EXPECT_THAT(client_.receive_replies(2), ElementsAre(StartsWith("-UNKNOWN"), TestClient::kClosed));
  EXPECT_EQ(other_client_.receive_reply(), TestClient::kClosed);
  TestClient late_client = node_.connect();
  late_client.send_lines({"SET key 1"});
  EXPECT_THAT(late_client.receive_replies(2), ElementsAre(StartsWith("-NOQUORUM"), TestClient::kClosed));

  node_.update_state([](consensus::ServingState& state) {
    state.write_refusal = state.stale_reason = "";
    state.is_isolated = false;
  });
  node_.commit_log();
  EXPECT_THAT(node_.connect().call("TRANSFER logged a b 1"), match_position());
  EXPECT_EQ(node_.get_record_count(), kAccountCount + 1);
}

TEST_F(WritePathTest, ReusedLsnOfNewEpochConfirmsNoVoidWrite) {
  const Lsn start_lsn = node_.get_log().get_end_lsn();
  node_.hold_commits();
  client_.send_lines({"SET key void"});
  node_.wait_for_records(kAccountCount + 1);
  node_.start_epoch(start_lsn, /*is_primary=*/true);
  TestClient client = node_.connect();
  client.send_lines({"SET other_key longer_value", "GET key"});
  node_.wait_for_records(kAccountCount + 2);
  node_.commit_log();
  EXPECT_THAT(client.receive_replies(2), ElementsAre("OK", "nil"));
  EXPECT_THAT(client_.receive_reply(), StartsWith("-UNKNOWN"));
}

config::Config make_config_with_default_queue_delay() {
  config::Config config = FakeNode::make_config();
  config.timeouts.max_queue_delay = config::TimeoutConfig().max_queue_delay;
  return config;
}

TEST(WriteBudgetTest, WriteWithoutBudgetGetsBusyAndHasNoEffect) {
  FakeNode node(make_config_with_default_queue_delay());
  TestClient client = node.connect();
  node.set_write_budget(0);
  EXPECT_THAT(client.call("INCR counter"), StartsWith("-BUSY"));
  node.set_write_budget(1);
  EXPECT_THAT(client.call_pipeline({"INCR counter", "INCR counter"}), ElementsAre("1", "2"));
}

TEST(PrefetchDelayTest, WriteThatNoWorkerLoadsWithinTheQueueDelayGetsBusyAndHasNoEffect) {
  config::Config config = make_config_with_default_queue_delay();
  config.clients.prefetch_thread_count = 0;  // As if every worker waited for the disk.
  FakeNode node(config);
  node.get_storage().set_cache_cold(true);
  TestClient client = node.connect();
  // The prefetcher checks its queue when another request arrives.
  std::size_t request_count = 0;
  wait_until([&] {
    client.send_lines({"INCR counter"});
    ++request_count;
    return client.has_reply();
  });
  EXPECT_GT(request_count, 1U);
  EXPECT_EQ(client.receive_reply(), "-BUSY the write waited too long to be executed");
  EXPECT_EQ(node.get_record_count(), 0U);
}

TEST_F(WritePathTest, RefusesRequestsBeyondTheTotalByteLimit) {
  node_.hold_commits();
  const std::string value(kMiB, 'v');
  std::vector<TestClient> clients;
  while (node_.get_metrics().busy_count == 0) {
    ASSERT_LT(clients.size(), kMaxTotalRequestBytes / kMiB + 8);
    clients.push_back(node_.connect());
    clients.back().send_command({"SET", fmt::format("key{}", clients.size()), value});
    node_.wait_for_commands(kAccountCount + clients.size());
  }
  EXPECT_THAT(clients.back().receive_reply(), StartsWith("-BUSY"));
  EXPECT_EQ(client_.call("PING"), "PONG");
  node_.commit_log();
  EXPECT_EQ(clients.front().receive_reply(), "OK");
}

TEST_F(WritePathTest, TransactionsThatReadLargeValuesCauseNoBusyForTransfers) {
  client_.send_command({"SET", "large", std::string(kMiB, 'v')});
  ASSERT_EQ(client_.receive_reply(), "OK");
  node_.hold_commits();
  std::vector<std::string> lines{"MULTI", "INCR counter"};
  lines.insert(lines.end(), 50, "GET large");
  lines.emplace_back("EXEC");
  // One at a time, because a queued EXEC gets BUSY if those before it take longer than max_queue_delay.
  for (std::size_t count = 1; count <= 3; ++count) {
    other_client_.send_lines(lines);
    node_.wait_for_records(kAccountCount + 1 + count);
  }
  client_.send_lines({"TRANSFER t1 a b 1"});
  ASSERT_FALSE(client_.has_reply());
  node_.wait_for_records(kAccountCount + 5);
  node_.commit_log();
  EXPECT_THAT(client_.receive_reply(), match_position());
}

TEST_F(WritePathTest, WriteOfDisconnectedClientStillCommits) {
  node_.hold_commits();
  node_.connect().send_lines({"SET key 1"});
  node_.wait_for_records(kAccountCount + 1);
  node_.commit_log();
  EXPECT_EQ(client_.call("GET key"), "1");
  wait_until([&] { return node_.get_metrics().open_connection_count == 2; });
}

TEST_F(WritePathTest, ResolveAndLookupReturnStoredPayloadUntilItExpires) {
  client_.call("TRANSFER t1 a b 1 document");
  node_.apply_log();
  EXPECT_THAT(client_.call_pipeline({"TRANSFER.RESOLVE t1", "TRANSFER.GET t1"}),
              Each(HasSubstr("payload document")));
  node_.expire_payloads();
  node_.wait_for_records(kAccountCount + 2);
  node_.apply_log();
  EXPECT_THAT(client_.call("TRANSFER.GET t1"), HasSubstr("payload nil"));
}

TEST_F(WritePathTest, PositionCoversTheExpiryThatAReplyReported) {
  const Position transfer_position =
      parse_position(client_.call_pipeline({"TRANSFER t1 a b 1 document", "POSITION"}).back()).value();
  node_.expire_payloads();
  node_.wait_for_records(kAccountCount + 2);
  node_.apply_log();
  for (const char* command : {"TRANSFER.RESOLVE t1", "TRANSFER.GET t1"}) {
    const auto replies = node_.connect().call_pipeline({command, "POSITION"});
    EXPECT_THAT(replies.front(), HasSubstr("payload_expired 1"));
    EXPECT_GT(parse_position(replies.back()).value(), transfer_position) << command;
  }
}

TEST_F(WritePathTest, LogReadOmitsOnlyExpiredPayloads) {
  client_.call("TRANSFER t1 a b 1 old-document");
  node_.expire_payloads();
  node_.wait_for_records(kAccountCount + 2);
  client_.call("TRANSFER t2 a b 1 new-document");
  const std::string reply = client_.call("LOG.READ 0-0");
  EXPECT_THAT(reply, testing::Not(HasSubstr("old-document")));
  EXPECT_THAT(reply, HasSubstr("payload nil payload_expired 1"));
  EXPECT_THAT(reply, HasSubstr("payload new-document"));
  node_.apply_log();
  EXPECT_EQ(client_.call("LOG.READ 0-0"), reply);
}

TEST(WritePositionTest, WriteWithoutRecordCoversDeletionThatLeftTheTail) {
  FakeNode node(FakeNode::make_config(), {.tail_bytes = 1 * kMiB});
  TestClient client = node.connect();
  const Position deletion_position =
      parse_position(client.call_pipeline({"SET key 1", "DEL key", "POSITION"}).back()).value();
  for (int index = 0; index < 32; ++index) {
    client.send_command({"SET", fmt::format("filler{}", index), std::string(128 * kKiB, 'v')});
    ASSERT_EQ(client.receive_reply(), "OK");
    node.apply_log();
  }
  const std::vector<std::vector<std::string>> pipelines{
      {"DEL key", "POSITION"},
      {"SET key 2 XX", "POSITION"},
      {"WATCH other", "MULTI", "GET key", "EXEC", "POSITION"}};
  for (const auto& pipeline : pipelines) {
    EXPECT_GE(parse_position(node.connect().call_pipeline(pipeline).back()).value(), deletion_position)
        << pipeline.front();
  }
}

TEST(WriteTimeoutTest, UnconfirmedWriteGetsUnknownAndMayStillCommit) {
  config::Config config = FakeNode::make_config();
  config.timeouts.commit_timeout = 20ms;
  FakeNode node(config);
  node.hold_commits();
  TestClient client = node.connect();
  EXPECT_THAT(client.call("SET key 1"), StartsWith("-UNKNOWN"));
  EXPECT_EQ(node.connect().call("GET key"), "nil");
  client.send_lines({"GET key"});
  EXPECT_FALSE(client.has_reply()) << "the connection's own read must wait until the write is decided";
  node.commit_log();
  EXPECT_EQ(client.receive_reply(), "1");
}

TEST(WriteFrameTest, FrameIntervalSeparatesFramesAndLosesNoWrite) {
  constexpr int kWriteCount = 10;
  config::Config config = FakeNode::make_config();
  config.clients.frame_interval = 10ms;
  FakeNode node(config);
  TestClient client = node.connect();
  const TimePoint start_time = std::chrono::steady_clock::now();
  for (int count = 1; count <= kWriteCount; ++count)
    EXPECT_EQ(client.call("INCR counter"), std::to_string(count));
  EXPECT_GE(std::chrono::steady_clock::now() - start_time, (kWriteCount - 1) * config.clients.frame_interval);
}

TEST(WriteTailTest, FullTailStopsExecutionUntilItIsApplied) {
  FakeNode node(make_config_with_default_queue_delay(), {.tail_bytes = 1 * kMiB});
  TestClient client = node.connect();
  client.send_command({"SET", "large", std::string(kMiB, 'v')});
  ASSERT_EQ(client.receive_reply(), "OK");
  EXPECT_THAT(client.call("INCR counter"), StartsWith("-BUSY"));
  node.apply_log();
  EXPECT_EQ(client.call("INCR counter"), "1");
}

TEST(WriteOrderTest, PipelineTakesEffectInOrderWhenSomeKeysAreCold) {
  FakeNode node;
  node.get_storage().set_cache_cold(true);
  TestClient client = node.connect();
  client.call("SET warm 0");
  std::vector<std::string> lines;
  std::vector<std::string> expected_replies;
  for (int index = 1; index <= 100; ++index) {
    lines.insert(lines.end(), {fmt::format("DEL cold{} warm", index), fmt::format("INCRBY warm {}01", index),
                               fmt::format("MGET warm absent{}", index), "INCR warm", "PING"});
    expected_replies.insert(expected_replies.end(),
                            {"1", fmt::format("{}01", index), fmt::format("[{}01 nil]", index),
                             fmt::format("{}02", index), "PONG"});
  }
  EXPECT_EQ(client.call_pipeline(lines), expected_replies);
  EXPECT_GT(node.get_metrics().cold_prefetch_count, 0U);
}

// The INCRs wait behind the read while their key changes and leaves the tail.
TEST(WriteOrderTest, WritesBehindAWaitingReadSeeLaterChanges) {
  for (const bool is_cold : {false, true}) {
    FakeNode node(FakeNode::make_config(), {.tail_bytes = 1 * kMiB});
    node.hold_barriers();
    TestClient client = node.connect();
    client.send_lines({"GET other", "INCR counter", "INCR counter"});
    node.wait_for_commands(3);

    TestClient writer = node.connect();
    ASSERT_EQ(writer.call("SET counter 40"), "OK");
    for (int index = 0; index < 16; ++index) {
      writer.send_command({"SET", fmt::format("filler{}", index), std::string(256 * kKiB, 'v')});
      ASSERT_EQ(writer.receive_reply(), "OK");
      node.apply_log();
    }
    node.get_storage().set_cache_cold(is_cold);
    node.complete_barriers();
    EXPECT_THAT(client.receive_replies(3), ElementsAre("nil", "41", "42")) << "is_cold=" << is_cold;
  }
}

}  // namespace
}  // namespace sitelog::node
