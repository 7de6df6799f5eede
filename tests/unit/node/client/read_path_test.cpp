#include "fake_node.h"
#include "node/client/execution_names.h"

namespace sitelog::node {
namespace {

using namespace std::chrono_literals;
using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

const std::string kRedirect = fmt::format("-REDIRECT {}", FakeNode::kOtherPrimary);

// Logs `line` without committing it, and returns its position.
std::string log_uncommitted_write(FakeNode& node, const std::string& line) {
  node.hold_commits();
  const std::size_t record_count = node.get_record_count();
  node.connect().send_lines({line});
  node.wait_for_records(record_count + 1);
  return format_position({Epoch{1}, node.get_log().get_end_lsn()});
}

std::string get_cursor(const std::string& page) { return page.substr(1, page.find(' ') - 1); }

std::string format_set_record(const std::string& position, const std::string& key) {
  return fmt::format("[position {} time 1234 changes [[type set key {} value 1]]]", position, key);
}

class ReadPathTest : public testing::Test {
 protected:
  std::string write_key(const std::string& key) {
    return client_.call_pipeline({fmt::format("SET {} 1", key), "POSITION"}).back();
  }

  FakeNode node_;
  TestClient client_ = node_.connect();
};

TEST_F(ReadPathTest, ReadsCommittedStateAfterItsOwnBarrier) {
  node_.hold_barriers();
  client_.send_lines({"GET key"});
  node_.wait_for_barriers(1);
  node_.connect().call("SET key committed");
  log_uncommitted_write(node_, "SET key uncommitted");
  EXPECT_FALSE(client_.has_reply());
  node_.complete_barriers();
  EXPECT_EQ(client_.receive_reply(), "committed");

  client_.send_lines({"GET key"});
  EXPECT_FALSE(client_.has_reply()) << "a barrier that started before the read proves nothing";
}

TEST_F(ReadPathTest, PipelinedReadsShareOneBarrier) {
  EXPECT_THAT(client_.call_pipeline(std::vector<std::string>(64, "GET key")), Each("nil"));
  EXPECT_EQ(node_.get_barrier_count(), 1U);
}

TEST_F(ReadPathTest, ReadsThatMoveToAnotherThreadStillWaitForTheirBarrier) {
  client_.call("SET key old");
  node_.hold_barriers();
  client_.send_lines(std::vector<std::string>(100, "GET key"));
  node_.wait_for_commands(101);
  wait_until([&] { return node_.get_metrics().connection_move_count >= 2; });
  node_.connect().call("SET key committed");
  EXPECT_FALSE(client_.has_reply());
  node_.complete_barriers();
  EXPECT_THAT(client_.receive_replies(100), Each("committed"));
  node_.become_standby();
  EXPECT_EQ(client_.receive_reply(), TestClient::kClosed);
}

TEST_F(ReadPathTest, ConnectionThatAlternatesBetweenThreadsKeepsItsOrder) {
  constexpr std::size_t kRoundCount = 50;
  constexpr std::size_t kReadCount = 100;
  std::vector<std::string> round{"INCR key"};
  round.resize(1 + kReadCount, "GET key");
  for (std::size_t number = 1; number <= kRoundCount; ++number) {
    if (number % 5 == 0) node_.apply_log();
    node_.get_storage().set_cache_cold(number % 2 == 0);
    EXPECT_EQ(client_.call("INCR other"), std::to_string(number));
    client_.send_lines(round);
    client_.send_lines({"GET absent"});
    ASSERT_THAT(client_.receive_replies(round.size()), Each(std::to_string(number)));
    ASSERT_EQ(client_.receive_reply(), "nil");
  }
  wait_until([&] { return node_.get_metrics().connection_move_count >= 2 * kRoundCount; });
}

TEST_F(ReadPathTest, OnlyAbsentTransferNeedsBarrier) {
  client_.call("TRANSFER t1 a b 1");
  node_.hold_barriers();
  EXPECT_THAT(client_.call("TRANSFER.GET t1"), HasSubstr("status declined"));
  client_.send_lines({"TRANSFER.GET t2"});
  node_.wait_for_barriers(1);
  EXPECT_FALSE(client_.has_reply());
  node_.complete_barriers();
  EXPECT_EQ(client_.receive_reply(), "nil");
}

TEST_F(ReadPathTest, StandbyRedirectsUnlessReadIsImmutableOrReadOnly) {
  client_.call_pipeline({"SET key 1", "TRANSFER t1 a b 1"});
  log_uncommitted_write(node_, "TRANSFER t2 a b 1");
  node_.become_standby();
  EXPECT_THAT(
      node_.connect().call_pipeline({"GET key", "SCAN 0", "TRANSFER.GET t1", "TRANSFER.GET t2", "READONLY",
                                     "GET key", "TRANSFER.GET t2", "READWRITE", "GET key"}),
      ElementsAre(kRedirect, kRedirect, HasSubstr("status"), kRedirect, "OK", "1", "nil", "OK", kRedirect));
}

TEST_F(ReadPathTest, UnreadableNodeServesNothing) {
  client_.call("TRANSFER t1 a b 1");
  node_.become_standby();
  node_.update_state([](auto& state) { state.is_readable = false; });
  TestClient client = node_.connect();
  client.call("READONLY");
  EXPECT_THAT(
      client.call_pipeline({"GET key", "TRANSFER.GET t1", "AFTER 0-0 GET key", "LOG.READ 0-0", "SCAN 0"}),
      Each(kRedirect));
  node_.update_state([](auto& state) { state.primary_client_address.clear(); });
  EXPECT_THAT(client.call("GET key"), StartsWith("-TRYAGAIN"));
}

TEST_F(ReadPathTest, AfterWaitsForItsPosition) {
  const std::string position = log_uncommitted_write(node_, "SET key 1");
  node_.become_standby();
  TestClient client = node_.connect();
  client.send_lines({fmt::format("AFTER {} GET key", position), "READONLY", "POSITION"});
  EXPECT_FALSE(client.has_reply());
  node_.commit_log();
  EXPECT_THAT(client.receive_replies(3), ElementsAre("1", "OK", position));
}

TEST_F(ReadPathTest, AfterIsCheckedAgainWhenHistoryChanges) {
  const Lsn start_lsn = parse_position(write_key("key"))->lsn;
  const std::string void_position = log_uncommitted_write(node_, "SET key 2");
  node_.become_standby();
  TestClient void_client = node_.connect();
  TestClient future_client = node_.connect();
  void_client.send_lines({fmt::format("AFTER {} GET key", void_position)});
  future_client.send_lines({fmt::format("AFTER 2-{} GET key", start_lsn)});
  EXPECT_FALSE(void_client.has_reply());
  EXPECT_FALSE(future_client.has_reply());
  node_.start_epoch(start_lsn, /*is_primary=*/false);
  EXPECT_THAT(void_client.receive_reply(), StartsWith("-BADPOSITION"));
  EXPECT_EQ(future_client.receive_reply(), "1");
}

TEST_F(ReadPathTest, PrimaryRefusesALaterEpochOnceItHasConfirmedItsOwn) {
  for (const std::string line : {"LOG.READ 41-0", "LOG.READ 0-0 UNTIL 41-0", "ACCOUNT.GET a AT 41-0"})
    EXPECT_THAT(client_.call(line), StartsWith("-BADPOSITION"));
  node_.hold_barriers();
  const std::uint64_t barrier_count = node_.get_barrier_count();
  client_.send_lines({"AFTER 41-0 GET key"});
  node_.wait_for_barriers(barrier_count + 1);
  EXPECT_FALSE(client_.has_reply());
  node_.complete_barriers();
  EXPECT_THAT(client_.receive_reply(), StartsWith("-BADPOSITION"));
}

TEST_F(ReadPathTest, ScanContinuesWhileItsNodeAwaitsANewEpoch) {
  client_.call("MSET a 1 b 2");
  const std::string cursor = get_cursor(client_.call("SCAN 0 COUNT 1"));
  node_.update_state([](auto& state) { state.is_readable = false; });
  EXPECT_THAT(client_.call(fmt::format("SCAN {} COUNT 1", cursor)), HasSubstr("[b]"));
}

TEST_F(ReadPathTest, RejectsBadAfterArguments) {
  EXPECT_THAT(client_.call_pipeline({"AFTER x GET key", "AFTER 1-999999 GET key", "LOG.READ 1"}),
              Each(StartsWith("-BADPOSITION")));
  EXPECT_THAT(client_.call_pipeline({"AFTER 0-0 SET key 1", "AFTER 0-0 PING", "AFTER 0-0 AFTER 0-0 GET key",
                                     "AFTER 0-0 GET", "LOG.READ 0-0 COUNT 0", "LOG.READ 0-0 BLOCK"}),
              Each(StartsWith("-ERR")));
}

TEST_F(ReadPathTest, ReplayedStandbyWaitsForOutcomeOfReplayedWrite) {
  for (const bool is_committed : {true, false}) {
    FakeNode node;
    log_uncommitted_write(node, "SET key 1");
    node.become_standby();
    node.update_state([](auto& state) { state.ack_level = AckLevel::kReplayed; });
    TestClient client = node.connect();
    EXPECT_THAT(client.call_pipeline({"READONLY", "GET other"}), ElementsAre("OK", "nil"));
    client.send_lines({"GET key"});
    EXPECT_FALSE(client.has_reply());
    is_committed ? node.commit_log() : node.start_epoch(Lsn{}, /*is_primary=*/false);
    EXPECT_EQ(client.receive_reply(), is_committed ? "1" : "nil");
  }
}

TEST(ReadTimeoutTest, WaitingReadsEndWithAnError) {
  config::Config config = FakeNode::make_config();
  config.timeouts.read_timeout = 100ms;
  FakeNode node(config);
  node.hold_barriers();
  // One timeout for each would exceed the client's.
  EXPECT_THAT(node.connect().call_pipeline(std::vector<std::string>(2000, "GET key")),
              Each(StartsWith("-TRYAGAIN")));
  node.become_standby();
  EXPECT_THAT(node.connect().call_pipeline({"AFTER 1-500 GET key", "AFTER 9-0 GET key", "LOG.READ 1-500"}),
              Each(kRedirect));
}

TEST_F(ReadPathTest, ScanKeepsOneSnapshotAcrossPagesAndConnections) {
  client_.call("MSET a 1 b 1 c 1");
  const std::string first_page = client_.call("SCAN 0 COUNT 1");
  EXPECT_THAT(first_page, testing::EndsWith(" [a]]"));
  client_.call_pipeline({"DEL c", "SET bb 1"});
  node_.apply_log();

  TestClient other_client = node_.connect();
  const std::string second_request = fmt::format("SCAN {} COUNT 1", get_cursor(first_page));
  EXPECT_THAT(other_client.call(second_request), testing::EndsWith(" [b]]"));
  const std::string repeated_page = other_client.call(second_request);
  EXPECT_THAT(repeated_page, testing::EndsWith(" [b]]"));
  EXPECT_THAT(client_.call("ACCOUNT.SCAN " + get_cursor(repeated_page)), StartsWith("-ERR cursor"));
  EXPECT_EQ(client_.call("SCAN " + get_cursor(repeated_page)), "[0 [c]]");
  EXPECT_EQ(client_.call("SCAN " + get_cursor(repeated_page)), "[0 [c]]");
}

TEST_F(ReadPathTest, ScanOfADamagedStoreCanBeRepeatedOnAnotherNode) {
  client_.call("MSET a 1 b 1 c 1");
  node_.apply_log();
  const std::string cursor = get_cursor(client_.call("SCAN 0 COUNT 1"));
  node_.get_storage().set_scan_failure(true);
  EXPECT_EQ(client_.call("SCAN 0"), "-TRYAGAIN a block is damaged");
  EXPECT_THAT(client_.call("SCAN " + cursor), StartsWith("-ERR cursor " + cursor + " has expired"));
  node_.become_standby();
  EXPECT_THAT(node_.connect().call("AFTER 0-0 SCAN 0"), StartsWith("-REDIRECT"));
}

TEST(ScanCursorsTest, BoundsScanCountAndExpiresIdleScans) {
  test_support::MemoryStorage storage;
  ScanCursors cursors;
  const auto add_scan = [&](TimePoint now) {
    auto snapshot =
        std::make_shared<store::Snapshot>(Position{}, storage.create_snapshot(), std::vector<store::Row>{});
    return cursors.add_cursor(0, {store::KeySpace::kAccount, snapshot, "next"}, now);
  };
  const TimePoint start;
  const std::uint64_t oldest_cursor = add_scan(start).value();
  for (std::size_t count = 1; count < ScanCursors::kMaxScanCount; ++count) ASSERT_TRUE(add_scan(start + 1ms));
  EXPECT_FALSE(add_scan(start + 1ms));

  const TimePoint later = start + ScanCursors::kEvictionTimeout;
  const std::uint64_t newest_cursor = add_scan(later).value();
  EXPECT_FALSE(cursors.find_cursor(oldest_cursor, later));
  cursors.expire_scans(later + ScanCursors::kIdleTimeout - 1ms);
  EXPECT_TRUE(cursors.find_cursor(newest_cursor, later));
  cursors.expire_scans(later + ScanCursors::kIdleTimeout);
  EXPECT_FALSE(cursors.find_cursor(newest_cursor, later));
}

TEST_F(ReadPathTest, LogReadReturnsOnlyCommittedTransactionsAndResumesInsideFrame) {
  const auto replies = client_.call_pipeline({"SET a 1", "POSITION", "SET b 1", "POSITION"});
  const std::string first = format_set_record(replies[1], "a");
  const std::string second = format_set_record(replies[3], "b");
  log_uncommitted_write(node_, "SET c 1");
  EXPECT_EQ(client_.call("LOG.READ 0-0"), fmt::format("[{} {}]", first, second));
  EXPECT_EQ(client_.call("LOG.READ 0-0 COUNT 1"), fmt::format("[{}]", first));
  EXPECT_EQ(client_.call("LOG.READ " + replies[1]), fmt::format("[{}]", second));
  EXPECT_EQ(client_.call("LOG.READ " + replies[3]), "[]");
  EXPECT_EQ(client_.call(fmt::format("LOG.READ {} BLOCK 10", replies[3])), "[]");
  EXPECT_THAT(client_.call("LOG.READ 1-7"), StartsWith("-BADPOSITION"));
}

TEST_F(ReadPathTest, LogReadBlocksUntilCommitOrDisconnect) {
  client_.send_lines({"LOG.READ 0-0 BLOCK 0"});
  node_.connect().send_lines({"LOG.READ 0-0 BLOCK 0"});
  node_.wait_for_commands(2);
  wait_until([&] { return node_.get_metrics().open_connection_count == 1; });
  const std::string position = log_uncommitted_write(node_, "SET a 1");
  EXPECT_FALSE(client_.has_reply());
  node_.commit_log();
  EXPECT_EQ(client_.receive_reply(), fmt::format("[{}]", format_set_record(position, "a")));
}

TEST_F(ReadPathTest, LogReadWithoutATimeoutIsRedirectedByADemotion) {
  client_.send_lines({"LOG.READ 0-0 BLOCK 0"});
  node_.wait_for_commands(1);
  node_.become_standby();
  EXPECT_EQ(client_.receive_reply(), kRedirect);
}

TEST_F(ReadPathTest, LogReadOfDamagedLogFailsOrRedirects) {
  client_.call("SET key " + std::string(64 * kKiB, 'v'));
  write_key("a");
  node_.apply_log();
  node_.get_file_system().flip_bit(node_.get_log().list_segments().front().path, 32 * kKiB);
  EXPECT_THAT(client_.call("LOG.READ 0-0"), StartsWith("-TRYAGAIN cannot read the log"));
  node_.become_standby();
  EXPECT_EQ(node_.connect().call("LOG.READ 0-0"), kRedirect);
}

TEST_F(ReadPathTest, LogReadBoundsItsReplyAndReportsTrimmedLog) {
  for (int index = 0; index < 8; ++index) {
    client_.send_command({"SET", "large", std::string(kMiB, 'v')});
    ASSERT_EQ(client_.receive_reply(), "OK");
  }
  const std::string position = write_key("a");
  EXPECT_EQ(client_.call("LOG.READ 0-0").size() / kMiB, 4U);
  node_.apply_log();
  // On a slow machine, applying 8 MiB blocks the core thread for longer than kStallTimeout.
  wait_until(
      [&] { return !node_.connect().call("LOG.READ " + position).ends_with("core thread is blocked"); });
  get_or_throw(node_.get_log().trim(Lsn{4 * kMiB}));
  EXPECT_THAT(client_.call("LOG.READ 0-0"), StartsWith("-TRIMMED"));
  EXPECT_EQ(client_.call("LOG.READ " + position), "[]");
}

// Catches: report_missing_log_as_trimmed
TEST_F(ReadPathTest, LogThatIsNotCopiedYetIsNotReportedAsTrimmed) {
  for (int index = 0; index < 3; ++index) {
    client_.send_command({"SET", "large", std::string(kMiB, 'v')});
    ASSERT_EQ(client_.receive_reply(), "OK");
    node_.apply_log();
  }
  const std::string position = write_key("recent");
  wait_until(
      [&] { return !node_.connect().call("LOG.READ " + position).ends_with("core thread is blocked"); });
  get_or_throw(node_.get_log().trim(Lsn::max()));
  node_.get_log().set_missing_ranges({{Lsn{}, Lsn::max()}});
  for (const char* command : {"LOG.READ 0-0", "LOG.POSITION 1"}) {
    EXPECT_THAT(node_.connect().call(command),
                testing::AllOf(StartsWith("-TRYAGAIN"), testing::HasSubstr("has not copied the old log")));
  }
}

TEST_F(ReadPathTest, LogReadServesKeptSegmentsAndNamesTheEndOfAGap) {
  const std::string kept_position = write_key("kept");
  for (int index = 0; index < 3; ++index) {
    node_.apply_log();  // Each value gets its own segment.
    client_.send_command({"SET", "large", std::string(kMiB, 'v')});
    ASSERT_EQ(client_.receive_reply(), "OK");
  }
  node_.apply_log();
  const std::string position = write_key("recent");
  node_.apply_log();
  wait_until(
      [&] { return !node_.connect().call("LOG.READ " + position).ends_with("core thread is blocked"); });
  get_or_throw(node_.get_log().trim(Lsn::max(), [](Lsn start_lsn, Lsn) { return start_lsn == Lsn{}; }));
  const Lsn start_lsn = node_.get_log().get_start_lsn();
  ASSERT_GT(start_lsn, Lsn{3 * kMiB});

  EXPECT_THAT(client_.call("LOG.READ 0-0"),
              testing::AllOf(testing::HasSubstr("kept"), testing::Not(testing::HasSubstr("recent"))));
  const std::string next_position = format_position({parse_position(position)->epoch, start_lsn});
  EXPECT_THAT(
      client_.call("LOG.READ " + kept_position),
      testing::AllOf(StartsWith("-TRIMMED"), testing::EndsWith("continues at position " + next_position)));
  EXPECT_THAT(client_.call("LOG.READ " + next_position), testing::HasSubstr("recent"));
}

// Returns one read of each kind that can show `key`.
std::vector<std::string> make_reads_of_key() {
  return {"GET key",          "AFTER 0-0 GET key", "SCAN 0",
          "AFTER 0-0 SCAN 0", "LOG.READ 0-0",      "LOG.READ 0-0 BLOCK 1"};
}

TEST(ReplayedStandbyTest, EveryKindOfReadWaitsForAReplayedWrite) {
  for (const std::string& read : make_reads_of_key()) {
    FakeNode node;
    log_uncommitted_write(node, "SET key key");
    node.become_standby();
    node.update_state([](auto& state) { state.ack_level = AckLevel::kReplayed; });
    TestClient client = node.connect();
    client.call("READONLY");
    client.send_lines({read});
    EXPECT_FALSE(client.has_reply()) << read;
    node.commit_log();
    EXPECT_THAT(client.receive_reply(), HasSubstr("key")) << read;
  }
}

TEST(ReplayedStandbyTest, FullLogPageDoesNotWait) {
  FakeNode node;
  node.connect().call("SET committed 1");
  log_uncommitted_write(node, "SET key 1");
  node.become_standby();
  node.update_state([](auto& state) { state.ack_level = AckLevel::kReplayed; });
  EXPECT_THAT(node.connect().call("LOG.READ 0-0 COUNT 1"), HasSubstr("committed"));
}

TEST(ReplayedStandbyTest, NoReadIsAnsweredBeforeTheInheritedLogIsReplayed) {
  config::Config config = FakeNode::make_config();
  config.timeouts.read_timeout = 50ms;
  FakeNode node(config);
  node.connect().call_pipeline({"SET key 1", "TRANSFER t1 a b 1"});
  node.become_standby();
  node.update_state([&](auto& state) {
    state.ack_level = AckLevel::kReplayed;
    state.inherited_lsn = node.get_log().get_end_lsn() + 100;
  });
  TestClient client = node.connect();
  client.call("READONLY");
  EXPECT_THAT(client.call_pipeline(make_reads_of_key()), Each(kRedirect));
  EXPECT_THAT(client.call_pipeline({"TRANSFER.GET t2", "TRANSFER.GET t1", "MULTI", "GET key", "EXEC"}),
              ElementsAre(kRedirect, HasSubstr("status"), "OK", "QUEUED", kRedirect));

  node.update_state([](auto& state) { state.ack_level = AckLevel::kFlushed; });
  EXPECT_EQ(client.call("GET key"), "1");
}

TEST_F(ReadPathTest, StalledStandbyReturnsNoEmptyLogPage) {
  const std::string position = write_key("key");
  node_.become_standby();
  TestClient client = node_.connect();
  client.send_lines({fmt::format("LOG.READ {} BLOCK 0", position)});
  EXPECT_FALSE(client.has_reply());
  node_.update_state([](auto& state) { state.is_stalled = true; });
  EXPECT_EQ(client.receive_reply(), kRedirect);
  EXPECT_THAT(client.call_pipeline({"LOG.READ " + position, "LOG.READ 0-0"}),
              ElementsAre(kRedirect, fmt::format("[{}]", format_set_record(position, "key"))));
}

TEST_F(ReadPathTest, PositionCoversTheExpiryThatLogReadReported) {
  TestClient consumer = node_.connect();
  const std::string start_position = consumer.call_pipeline({"SET earlier 1", "POSITION"}).back();
  const std::string key_position = write_key("key");
  client_.call("TRANSFER t1 a b 1 document");
  node_.expire_payloads();
  node_.wait_for_records(4);
  node_.commit_log();
  const std::string expiry_position = format_position({Epoch{1}, node_.get_log().get_end_lsn()});
  write_key("later");
  EXPECT_THAT(consumer.call_pipeline({fmt::format("LOG.READ {} COUNT 1", start_position), "POSITION",
                                      fmt::format("LOG.READ {} COUNT 1", key_position), "POSITION"}),
              ElementsAre(HasSubstr("key"), key_position, HasSubstr("payload_expired 1"), expiry_position));
}

TEST_F(ReadPathTest, PositionInsideMultiCoversAnExpiryThatOvertookItsReply) {
  client_.call("TRANSFER t1 a b 1 document");
  node_.hold_commits();
  client_.send_lines({"MULTI", "SET key 1", "TRANSFER.GET t1", "POSITION", "EXEC"});
  node_.wait_for_records(2);
  node_.expire_payloads();
  node_.wait_for_records(3);
  node_.commit_log();
  const std::string expiry_position = format_position({Epoch{1}, node_.get_log().get_end_lsn()});
  EXPECT_THAT(client_.receive_replies(5).back(),
              testing::AllOf(HasSubstr("payload_expired 1"), testing::EndsWith(expiry_position + "]")));
}

TEST_F(ReadPathTest, DelayedScanRequestLeavesLaterCursorsValid) {
  client_.call("MSET a 1 b 1 c 1 d 1 e 1 f 1 g 1 h 1");
  std::string request = "SCAN 0 COUNT 1";
  for (const char key : std::string_view("abcdefg")) {
    const std::string page = client_.call(request);
    ASSERT_THAT(page, testing::EndsWith(fmt::format(" [{}]]", key)));
    if (key != 'a') {
      EXPECT_EQ(node_.connect().call(request), page);
    }
    request = fmt::format("SCAN {} COUNT 1", get_cursor(page));
  }
  EXPECT_EQ(client_.call(request), "[0 [h]]");
}

TEST_F(ReadPathTest, DelayedRequestForTheLastPageLeavesCursorsValid) {
  client_.call("MSET a 1 b 1 c 1 d 1");
  const std::string cursor = get_cursor(client_.call("SCAN 0 COUNT 1"));
  const std::string delayed_request = fmt::format("SCAN {} COUNT 100", cursor);
  EXPECT_EQ(node_.connect().call(delayed_request), "[0 [b c d]]");
  const std::string page = client_.call(fmt::format("SCAN {} COUNT 1", cursor));
  ASSERT_THAT(page, testing::EndsWith(" [b]]"));
  EXPECT_EQ(node_.connect().call(delayed_request), "[0 [b c d]]");
  EXPECT_EQ(client_.call("SCAN " + get_cursor(page)), "[0 [c d]]");
}

TEST(ScanCursorsTest, OnlyAFinishedScanYieldsItsSpaceAtOnce) {
  test_support::MemoryStorage storage;
  ScanCursors cursors;
  const TimePoint now;
  const auto make_page = [&] {
    return ScanCursors::Continuation{
        store::KeySpace::kAccount,
        std::make_shared<store::Snapshot>(Position{}, storage.create_snapshot(), std::vector<store::Row>{}),
        "a"};
  };
  for (std::size_t count = 1; count < ScanCursors::kMaxScanCount; ++count)
    ASSERT_TRUE(cursors.add_cursor(0, make_page(), now));
  const ScanCursors::Continuation first_page = make_page();
  const ScanCursors::Continuation second_page{first_page.space, first_page.snapshot, "b"};
  const std::uint64_t first_cursor = cursors.add_cursor(0, first_page, now).value();
  cursors.finish_scan(first_page);
  const std::uint64_t second_cursor = cursors.add_cursor(first_cursor, second_page, now).value();
  EXPECT_FALSE(cursors.add_cursor(0, make_page(), now));
  cursors.finish_scan(first_page);
  EXPECT_FALSE(cursors.add_cursor(0, make_page(), now));

  cursors.finish_scan(second_page);
  EXPECT_TRUE(cursors.add_cursor(0, make_page(), now));
  EXPECT_FALSE(cursors.find_cursor(second_cursor, now));
}

TEST(ReplayedStandbyTest, FirstPositionWaitsForAReplayedWrite) {
  FakeNode node;
  const std::string position = log_uncommitted_write(node, "SET key 1");
  node.become_standby();
  node.update_state([](auto& state) { state.ack_level = AckLevel::kReplayed; });
  TestClient client = node.connect();
  TestClient multi_client = node.connect();
  client.call("READONLY");
  multi_client.call_pipeline({"READONLY", "MULTI", "POSITION"});
  client.send_lines({"POSITION"});
  multi_client.send_lines({"EXEC"});
  EXPECT_FALSE(client.has_reply());
  EXPECT_FALSE(multi_client.has_reply());
  node.commit_log();
  EXPECT_EQ(client.receive_reply(), position);
  EXPECT_EQ(multi_client.receive_reply(), fmt::format("[{}]", position));
}

TEST(ReplayedStandbyTest, FirstPositionWaitsForAReplayedWriteAfterAReadOfAnotherKey) {
  FakeNode node;
  ASSERT_EQ(node.connect().call("SET other 1"), "OK");
  const std::string position = log_uncommitted_write(node, "SET key 1");
  node.become_standby();
  node.update_state([](auto& state) { state.ack_level = AckLevel::kReplayed; });
  TestClient client = node.connect();
  TestClient multi_client = node.connect();
  EXPECT_THAT(client.call_pipeline({"READONLY", "GET other"}), ElementsAre("OK", "1"));
  multi_client.call_pipeline({"READONLY", "MULTI", "GET other", "POSITION"});
  client.send_lines({"POSITION"});
  multi_client.send_lines({"EXEC"});
  EXPECT_FALSE(client.has_reply());
  EXPECT_FALSE(multi_client.has_reply());
  node.commit_log();
  EXPECT_EQ(client.receive_reply(), position);
  EXPECT_EQ(multi_client.receive_reply(), fmt::format("[1 {}]", position));
}

TEST(ReplayedStandbyTest, StaleStandbyAnswersOnlyReadsThatNoCommitCanChange) {
  FakeNode node;
  node.connect().call_pipeline({"MSET key 1 other 1", "TRANSFER t1 a b 1"});
  const std::string cursor = get_cursor(node.connect().call("SCAN 0 COUNT 1"));
  node.become_standby();
  node.update_state([](auto& state) {
    state.ack_level = AckLevel::kReplayed;
    state.stale_reason = "cut off";
  });
  TestClient client = node.connect();
  client.call("READONLY");
  EXPECT_THAT(client.call_pipeline({"POSITION", "GET key", "AFTER 0-0 GET key", "SCAN 0", "TRANSFER.GET t2"}),
              Each(kRedirect));
  EXPECT_THAT(client.call_pipeline({"TRANSFER.GET t1", "SCAN " + cursor, "LOG.READ 0-0"}),
              ElementsAre(HasSubstr("status"), "[0 [other]]", HasSubstr("key")));

  node.update_state([](auto& state) { state.ack_level = AckLevel::kFlushed; });
  EXPECT_EQ(client.call("GET key"), "1");
}

TEST_F(ReadPathTest, StandbyWithABlockedCoreThreadReturnsNoEmptyLogPage) {
  const std::string request = "LOG.READ " + write_key("key");
  node_.become_standby();
  node_.update_state([](auto& state) { state.ack_level = AckLevel::kReplayed; });
  TestClient client = node_.connect();
  client.call("READONLY");
  node_.run_on_core([&] {
    EXPECT_EQ(client.call(request + " BLOCK 20000"), kRedirect);
    EXPECT_THAT(client.call_pipeline({request, "GET key", "LOG.READ 0-0"}),
                ElementsAre(kRedirect, kRedirect, HasSubstr("key")));
  });
  wait_until([&] { return client.call(request) == "[]"; });
}

}  // namespace
}  // namespace sitelog::node
