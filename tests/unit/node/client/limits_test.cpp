// What a request or a connection holds counts towards the documented limits.
#include "node/client/limits.h"

#include "execution/error_lines.h"
#include "fake_node.h"
#include "frontend/connection.h"
#include "node/client/execution_names.h"

namespace sitelog::node {
namespace {

using testing::_;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

std::string repeat_text(std::string_view text, std::size_t count) {
  std::string result;
  for (; count > 0; --count) result += text;
  return result;
}

std::string make_batch(const std::string& id) {
  return "TRANSFER.BATCH " + id + repeat_text(" a b 1", ledger::kMaxLegCount);
}

class LimitsTest : public testing::Test {
 protected:
  LimitsTest() { store_large_value(); }

  void store_large_value() { EXPECT_EQ(client_.call("SET large " + large_value_), "OK"); }

  // Returns the start of EXEC's reply.
  std::string run_exec(std::vector<std::string> lines, const std::string& line, std::size_t count) {
    lines.insert(lines.begin(), "MULTI");
    lines.insert(lines.end(), count, line);
    lines.emplace_back("EXEC");
    return client_.call_pipeline(lines).back().substr(0, 200);
  }

  std::string make_blocking_read() {
    return fmt::format("LOG.READ {} BLOCK 0", format_position({Epoch{1}, node_.get_log().get_end_lsn()}));
  }

  // The node stops reading the connection after the last of these.
  std::vector<std::string> make_blocked_replies() {
    std::vector<std::string> lines(1 + kMaxConnectionRequestBytes / kMiB, "ECHO " + large_value_);
    lines.front() = make_blocking_read();
    return lines;
  }

  const std::string large_value_ = std::string(kMiB, 'v');
  FakeNode node_;
  TestClient client_ = node_.connect();
};

TEST_F(LimitsTest, ReplyLimitCountsTheBytesThatAreSent) {
  const auto is_refused = StartsWith("-ERR the reply exceeds");
  ASSERT_THAT(client_.call(make_batch("batch")), StartsWith("-DECLINED"));  // Its legs are stored.
  EXPECT_THAT(run_exec({"INCR counter"}, "TRANSFER.GET batch", 160), is_refused);
  EXPECT_THAT(run_exec({}, "TRANSFER.GET batch", 160), is_refused);
  const std::vector<std::string> echoes(20, "ECHO " + large_value_);
  EXPECT_THAT(run_exec(echoes, "GET large", 50), is_refused);
  EXPECT_THAT(run_exec({"INCR counter"}, "MGET" + repeat_text(" large", 129), 1), is_refused);
  EXPECT_EQ(client_.call("GET counter"), "nil");
}

TEST_F(LimitsTest, MultiGetMayReturnValuesOfExactlyTheLimit) {
  const std::string request = "MGET" + repeat_text(" large", kMaxReplyBytes / kMiB);
  EXPECT_GT(client_.call(request).size(), kMaxReplyBytes);
  EXPECT_THAT(client_.call(request + " large").substr(0, 100), StartsWith("-ERR the reply exceeds"));
}

// Otherwise the transaction's entry in LOG.READ would exceed the reply limit.
TEST_F(LimitsTest, QueueLimitCountsTheLegsOfBatches) {
  std::vector<std::string> lines;
  for (int index = 0; index < 160; ++index) lines.push_back(make_batch(fmt::format("batch{}", index)));
  EXPECT_THAT(run_exec(lines, "PING", 1), StartsWith("-EXECABORT"));
}

TEST_F(LimitsTest, CommandsThatIgnoreOldValuesHaveNoLimitOnThem) {
  constexpr std::size_t kKeyCount = store::ReadSet::kMaxValueByteCount / kMiB + 1;
  const std::string keys = repeat_text(" large", kKeyCount);
  const std::vector<std::pair<std::vector<std::string>, std::string>> cases{
      {{"EXISTS" + keys}, std::to_string(kKeyCount)},
      {{"MSET" + repeat_text(" large 1", kKeyCount)}, "OK"},
      {{"DEL" + keys}, "1"},
      {{"WATCH" + keys, "MULTI", "SET large 1 XX", "EXEC"}, "[OK]"}};
  for (const auto& [lines, expected_reply] : cases) {
    store_large_value();
    node_.apply_log();
    EXPECT_EQ(client_.call_pipeline(lines).back(), expected_reply);
  }
}

TEST_F(LimitsTest, TransactionLoadsLargeStoredValues) {
  node_.apply_log();
  node_.get_storage().set_cache_cold(true);
  EXPECT_THAT(run_exec({"INCR counter"}, "GET large", 10), StartsWith("[1 vvv"));
}

TEST_F(LimitsTest, BufferLimitClosesConnectionsWithRepliesBehindABlockedRead) {
  constexpr std::size_t kClientCount = kMaxTotalBufferBytes / kMaxConnectionRequestBytes + 2;
  const std::vector<std::string> lines = make_blocked_replies();
  std::vector<TestClient> clients;
  while (clients.size() < kClientCount) {
    clients.emplace_back(node_.connect()).send_lines(lines);
    ASSERT_THAT(client_.call("SCAN 0"), HasSubstr("large")) << "with " << clients.size() << " clients";
  }
  wait_until([&] { return node_.get_metrics().open_connection_count <= kClientCount; });
}

TEST_F(LimitsTest, ThrottledConnectionEndsWithItsClient) {
  const std::vector<std::string> lines = make_blocked_replies();
  {
    TestClient client = node_.connect();
    client.send_lines(lines);
    node_.wait_for_commands(1 + lines.size());
  }
  wait_until([&] { return node_.get_metrics().open_connection_count == 1; });
}

TEST_F(LimitsTest, WritesBehindABlockedReadHoldNoValues) {
  node_.apply_log();
  node_.get_storage().set_cache_cold(true);
  const std::uint64_t old_prefetch_count = node_.get_metrics().cold_prefetch_count;
  client_.send_lines({make_blocking_read(), "INCR large"});
  node_.wait_for_commands(3);
  EXPECT_FALSE(client_.has_reply());
  EXPECT_EQ(node_.get_metrics().cold_prefetch_count, old_prefetch_count);
  node_.connect().call("SET large 1");
  EXPECT_THAT(client_.receive_replies(2), ElementsAre(_, "2"));
}

TEST(ConnectionMemoryTest, SentOutputIsFreedAndCapacityIsCharged) {
  asio::io_context context;
  asio::ip::tcp::acceptor acceptor(context, {asio::ip::address_v4::loopback(), 0});
  asio::ip::tcp::socket peer(context);
  peer.open(asio::ip::tcp::v4());
  peer.set_option(asio::socket_base::receive_buffer_size(64 * kKiB));
  peer.connect(acceptor.local_endpoint());
  asio::ip::tcp::socket socket = acceptor.accept();
  socket.set_option(asio::socket_base::send_buffer_size(64 * kKiB));
  frontend::Connection connection(net::Stream(std::move(socket), nullptr, net::Stream::Side::kServer));

  connection.get_output().assign(32 * kMiB, 'v');
  std::string buffer(kMiB, ' ');
  for (connection.send_output(); connection.get_unsent_bytes() > 2 * kMiB; connection.send_output())
    peer.read_some(asio::buffer(buffer));
  EXPECT_LT(connection.get_output().capacity(), 8 * kMiB);
  connection.get_output().reserve(16 * kMiB);
  EXPECT_GE(connection.get_buffered_bytes(), 16 * kMiB);
}

}  // namespace
}  // namespace sitelog::node
