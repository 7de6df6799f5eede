#include "fake_node.h"

namespace sitelog::node {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::StartsWith;

class ClientKillTest : public testing::Test {
 protected:
  FakeNode node_;
  TestClient old_client_ = node_.connect();
  TestClient client_ = node_.connect();
  const std::string old_id_ = old_client_.call("CLIENT ID");
};

TEST_F(ClientKillTest, ClosesOnlyTheOtherConnectionsThatItNames) {
  TestClient other_client = node_.connect();
  const std::string own_id = client_.call("CLIENT ID");
  EXPECT_EQ(client_.call(fmt::format("CLIENT KILL ID 1 {0} {1} {0}", old_id_, own_id)), "1");
  EXPECT_EQ(old_client_.receive_reply(), TestClient::kClosed);
  EXPECT_EQ(client_.call("CLIENT KILL ID " + old_id_), "0");
  EXPECT_EQ(other_client.call("PING"), "PONG");
}

TEST_F(ClientKillTest, DiscardsAWriteInTheQueueOfTheExecutor) {
  node_.set_write_budget(0);
  old_client_.send_lines({"SET old 1"});
  node_.wait_for_commands(2);
  EXPECT_EQ(client_.call("CLIENT KILL ID " + old_id_), "1");
  node_.set_write_budget(kMiB);
  EXPECT_THAT(client_.call_pipeline({"SET new 1", "GET old"}), ElementsAre("OK", "nil"));
}

TEST_F(ClientKillTest, DiscardsAWriteBehindARead) {
  node_.hold_barriers();
  old_client_.send_lines({"GET key", "SET old 1"});
  node_.wait_for_commands(3);
  EXPECT_EQ(client_.call("CLIENT KILL ID " + old_id_), "1");
  node_.complete_barriers();
  wait_until([&] { return node_.get_metrics().open_connection_count == 1; });
  EXPECT_EQ(node_.get_record_count(), 0);
}

TEST_F(ClientKillTest, InvalidArgumentsCloseNothing) {
  EXPECT_THAT(client_.call_pipeline({"CLIENT KILL", "CLIENT KILL ID", "CLIENT KILL USER default",
                                     "CLIENT KILL ID -1", fmt::format("CLIENT KILL ID {} x", old_id_)}),
              Each(StartsWith("-ERR")));
  EXPECT_EQ(old_client_.call("PING"), "PONG");
}

TEST_F(ClientKillTest, RestartedNodeReusesNoId) {
  FakeNode restarted_node;
  EXPECT_GT(std::stoull(restarted_node.connect().call("CLIENT ID")), std::stoull(old_id_));
}

}  // namespace
}  // namespace sitelog::node
