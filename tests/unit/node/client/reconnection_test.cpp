// What a client gets on a connection that replaces a lost one.
#include "fake_node.h"

namespace sitelog::node {
namespace {

using testing::Each;
using testing::ElementsAre;

const std::string kRedirect = fmt::format("-REDIRECT {}", FakeNode::kOtherPrimary);

class ReconnectionTest : public testing::Test {
 protected:
  std::string write_key() { return node_.connect().call_pipeline({"SET key 1", "POSITION"}).back(); }

  FakeNode node_;
};

TEST_F(ReconnectionTest, PositionCoversAWriteOfAnEarlierConnection) {
  const std::string position = write_key();
  node_.hold_barriers();
  TestClient client = node_.connect();
  client.send_lines({"POSITION"});
  EXPECT_FALSE(client.has_reply()) << "a deposed primary lacks the write";
  wait_until([&] {
    node_.complete_barriers();
    return client.has_reply();
  });
  EXPECT_EQ(client.receive_reply(), position);
}

TEST_F(ReconnectionTest, PositionAfterARetryCoversLaterWrites) {
  const std::string first_position = node_.connect().call("ACCOUNT.CREATE a");
  const std::string position = write_key();
  EXPECT_THAT(node_.connect().call_pipeline({"ACCOUNT.CREATE a", "POSITION", "SET key 2"}),
              ElementsAre(first_position, position, "OK"));
}

TEST_F(ReconnectionTest, PositionAfterAReadOfAnOlderStateCoversLaterWrites) {
  node_.connect().call_pipeline({"MSET a 1 b 1", "TRANSFER t1 a b 1"});
  const std::string page = node_.connect().call("SCAN 0 COUNT 1");
  const std::vector<std::string> reads{"LOG.READ 0-0 COUNT 1", "SCAN " + page.substr(1, page.find(' ') - 1),
                                       "AFTER 0-0 GET a", "TRANSFER.GET t1"};
  const std::string position = write_key();
  for (const std::string& read : reads)
    EXPECT_EQ(node_.connect().call_pipeline({read, "POSITION"}).back(), position) << read;
  node_.become_standby();
  for (const std::string& read : reads)
    EXPECT_EQ(node_.connect().call_pipeline({read, "POSITION"}).back(), kRedirect) << read;
}

TEST_F(ReconnectionTest, StandbyAnswersAFirstPositionOnlyAfterReadOnly) {
  const std::string position = write_key();
  node_.become_standby();
  EXPECT_THAT(node_.connect().call_pipeline({"POSITION", "READONLY", "POSITION"}),
              ElementsAre(kRedirect, "OK", position));
}

TEST_F(ReconnectionTest, PositionAfterALoggedWriteDelaysNoWrite) {
  node_.hold_commits();
  TestClient client = node_.connect();
  client.send_lines({"SET a 1", "POSITION", "SET b 1", "POSITION", "SET c 1", "POSITION"});
  node_.wait_for_records(1);
  node_.commit_log();
  node_.wait_for_records(3);
  EXPECT_EQ(node_.get_barrier_count(), 0U);
}

TEST_F(ReconnectionTest, StandbyClosesAConnectionThatGetsOnlyRedirects) {
  write_key();
  node_.become_standby();
  TestClient standby_client = node_.connect();
  const auto read_on_standby = [&] {
    EXPECT_THAT(standby_client.call_pipeline({"GET key", "AFTER 0-0 GET key"}), ElementsAre(kRedirect, "1"));
  };
  read_on_standby();
  TestClient primary_client = node_.connect();
  EXPECT_THAT(primary_client.call_pipeline(std::vector<std::string>(10, "GET key")), Each(kRedirect));
  std::string reply;
  wait_until([&] { return (reply = primary_client.call("GET key")) != kRedirect; });
  EXPECT_EQ(reply, TestClient::kClosed);
  read_on_standby();
}

TEST_F(ReconnectionTest, NodeWithABlockedCoreThreadClosesAConnectionAfterTryAgain) {
  const std::string log_read = "LOG.READ " + write_key() + " BLOCK 0";
  node_.become_standby();
  node_.update_state([](auto& state) { state.primary_client_address.clear(); });
  TestClient reader = node_.connect();
  TestClient consumer = node_.connect();
  EXPECT_THAT(reader.call("GET key"), testing::StartsWith("-TRYAGAIN"));
  node_.run_on_core([&] {
    EXPECT_THAT(consumer.call(log_read), testing::HasSubstr("its core thread is blocked"));
    EXPECT_EQ(consumer.call("PING"), TestClient::kClosed);
    EXPECT_EQ(reader.call("AFTER 0-0 GET key"), "1");
    wait_until([&] { return reader.call("GET key") == TestClient::kClosed; });
  });
}

}  // namespace
}  // namespace sitelog::node
