#include <fstream>
#include <random>

#include "base/system.h"
#include "fake_node.h"
#include "net/tls/certificates.h"
#include "node/client/limits.h"
#include "support/temporary_directory.h"

namespace sitelog::node {
namespace {

using testing::_;
using testing::AllOf;
using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

class ConnectionTest : public testing::Test {
 protected:
  FakeNode node_;
  TestClient client_ = node_.connect();
};

TEST_F(ConnectionTest, AnswersHandshakesOfStockClients) {
  EXPECT_THAT(
      client_.call_pipeline({"client setinfo lib-name redis-py", "CLIENT SETNAME app", "CLIENT GETNAME",
                             "CLIENT LIST", "SELECT 0", "SELECT 1", "ping hello", "HELLO 4", "ROLE", "INFO",
                             "INFO cluster", "COMMAND INFO mget nosuch", "COMMAND"}),
      ElementsAre("OK", "OK", "app", AllOf(HasSubstr("name=app "), HasSubstr("lib-name=redis-py")), "OK",
                  StartsWith("-ERR"), "hello", StartsWith("-NOPROTO"), "[master 0 []]",
                  AllOf(HasSubstr("role:master\r\n"), HasSubstr("loading:0\r\n")),
                  "# Cluster\r\ncluster_enabled:0\r\n", "[[mget -2 [readonly] 1 -1 1 [] [] [] []] nil]",
                  HasSubstr("[log.read -2 [readonly]")));
  node_.become_standby();
  EXPECT_EQ(node_.connect().call("ROLE"), "[slave 10.0.0.9 7000 connected 0]");
}

TEST_F(ConnectionTest, ProtocolVersionAppliesFromItsPositionInThePipeline) {
  client_.send_lines({"GET key", "HELLO 3", "GET key", "RESET", "GET key", "ECHO end"});
  EXPECT_THAT(
      client_.receive_until("end\r\n"),
      AllOf(StartsWith("$-1\r\n%7\r\n"), testing::EndsWith("*0\r\n_\r\n+RESET\r\n$-1\r\n$3\r\nend\r\n")));
}

TEST_F(ConnectionTest, ParsesInputThatArrivesByteByByte) {
  for (const char byte : std::string_view("*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$2\r\nvv\r\nGET k\r\n")) {
    client_.send_bytes({&byte, 1});
    std::this_thread::yield();
  }
  EXPECT_THAT(client_.receive_replies(2), ElementsAre("OK", "vv"));
}

TEST_F(ConnectionTest, MalformedInputClosesOnlyItsConnectionAfterEarlierReplies) {
  TestClient other_client = node_.connect();
  client_.send_bytes("SET key 1\r\n*1\r\n:oops\r\nSET key 2\r\n" + std::string(kMiB, 'x'));
  EXPECT_THAT(client_.receive_replies(3),
              ElementsAre("OK", StartsWith("-ERR Protocol error"), TestClient::kClosed));
  EXPECT_EQ(other_client.call("GET key"), "1");
}

TEST_F(ConnectionTest, OversizedValueIsRefusedAndConnectionContinues) {
  client_.send_command({"SET", "key", std::string(kMiB + 1, 'v')});
  EXPECT_THAT(client_.receive_reply(), StartsWith("-ERR"));
  EXPECT_EQ(client_.call("GET key"), "nil");
}

TEST_F(ConnectionTest, QuitAndHalfCloseDeliverPendingReplies) {
  EXPECT_THAT(client_.call_pipeline({"INCR key", "QUIT", "INCR key"}),
              ElementsAre("1", "OK", TestClient::kClosed));
  TestClient client = node_.connect();
  client.send_lines({"INCR key", "GET key"});
  client.shut_down_output();
  EXPECT_THAT(client.receive_replies(3), ElementsAre("2", "2", TestClient::kClosed));
}

TEST_F(ConnectionTest, LongPipelineIsThrottledAndLosesNothing) {
  constexpr std::size_t kCommandCount = 30'000;
  node_.hold_barriers();
  std::jthread sender([&] { client_.send_lines(std::vector<std::string>(kCommandCount, "EXISTS key")); });
  node_.wait_for_barriers(1);
  EXPECT_FALSE(client_.has_reply());
  EXPECT_LT(node_.get_metrics().command_count, kCommandCount / 2);
  wait_until([&] {
    node_.complete_barriers();
    return node_.get_metrics().read_count == kCommandCount;
  });
  sender.join();
  EXPECT_THAT(client_.receive_replies(kCommandCount), Each("0"));
}

TEST_F(ConnectionTest, PipelinesKeepTheirOrderWhileTheThreadCountChanges) {
  raise_descriptor_limit();
  std::vector<std::jthread> writers;
  for (int index = 0; index < 4; ++index) {
    writers.emplace_back([this, index](const std::stop_token& stop_token) {
      TestClient client = node_.connect();
      const std::vector<std::string> lines(20, fmt::format("INCR counter{}", index));
      for (int count = 0; !stop_token.stop_requested();) {
        for (const std::string& reply : client.call_pipeline(lines))
          ASSERT_EQ(reply, std::to_string(++count));
        std::this_thread::sleep_for(std::chrono::milliseconds(1));
      }
    });
  }
  for (int count = 0; count < 2200;) {
    std::vector<TestClient> clients;
    while (clients.size() < 1100) {
      ASSERT_EQ(clients.emplace_back(node_.connect()).call("INCR total"), std::to_string(++count));
    }
  }
}

class LargeValueTest : public ConnectionTest {
 protected:
  static constexpr std::size_t kOutputLimitMiB = kMaxConnectionOutputBytes / kMiB;

  LargeValueTest() {
    client_.send_command({"SET", "large", std::string(kMiB, 'v')});
    EXPECT_EQ(client_.receive_reply(), "OK");
  }

  static std::vector<std::string> make_reads_and_write(std::size_t read_count) {
    std::vector<std::string> lines(read_count, "GET large");
    lines.emplace_back("INCR counter");
    return lines;
  }
};

TEST_F(LargeValueTest, UnreadRepliesAreNotProducedUntilClientCatchesUp) {
  client_.send_lines(std::vector<std::string>(kOutputLimitMiB, "GET large"));
  wait_until([&] { return node_.get_metrics().read_count > 0; });
  EXPECT_FALSE(node_.connect().has_reply());
  EXPECT_LT(node_.get_metrics().read_count, 8U);
  for (std::size_t count = 0; count < kOutputLimitMiB; ++count)
    ASSERT_EQ(client_.receive_reply().size(), kMiB);
}

TEST_F(LargeValueTest, WriteBehindUnreadRepliesRunsUnlessTheyExceedTheLimit) {
  TestClient first_client = node_.connect();
  first_client.send_lines(make_reads_and_write(kOutputLimitMiB / 2));
  wait_until([&] { return client_.call("GET counter") == "1"; });

  const std::uint64_t old_read_count = node_.get_metrics().read_count;
  client_.send_lines(make_reads_and_write(2 * kOutputLimitMiB));
  wait_until([&] { return node_.get_metrics().read_count >= old_read_count + kOutputLimitMiB; });
  EXPECT_FALSE(node_.connect().has_reply());
  EXPECT_EQ(node_.connect().call("GET counter"), "1");
  for (std::size_t count = 0; count < 2 * kOutputLimitMiB; ++count)
    ASSERT_EQ(client_.receive_reply().size(), kMiB);
  EXPECT_EQ(client_.receive_reply(), "2");
}

TEST_F(LargeValueTest, TotalBufferLimitClosesClientsThatDoNotRead) {
  constexpr std::size_t kSlowClientCount = kMaxTotalBufferBytes / kMaxConnectionOutputBytes + 2;
  std::vector<TestClient> slow_clients;
  for (std::size_t count = 0; count < kSlowClientCount; ++count) {
    slow_clients.emplace_back(node_.connect()).send_lines(make_reads_and_write(100));
  }
  node_.wait_for_commands(1 + 101 * kSlowClientCount);
  wait_until([&] { return node_.get_metrics().open_connection_count <= kSlowClientCount; });
  EXPECT_EQ(client_.call("EXISTS large"), "1");
}

TEST_F(LargeValueTest, PipelineKeepsItsOrderAcrossAllThreadRoles) {
  std::string many_keys;
  for (int index = 0; index < 3000; ++index) many_keys += fmt::format(" key{}", index);
  std::mt19937 random(1);
  int counter = 0;
  for (int round = 0; round < 100; ++round) {
    std::vector<std::string> lines;
    std::vector<std::string> expected_replies;
    const auto add_command = [&](const std::string& line, const std::string& reply, std::size_t count = 1) {
      lines.insert(lines.end(), count, line);
      expected_replies.insert(expected_replies.end(), count, reply);
    };
    for (int index = 0; index < 4; ++index) {
      const auto choice = counter == 0 ? 0 : random() % 8;
      if (choice <= 2) add_command("INCR counter", std::to_string(++counter));
      if (choice == 3) add_command("GET counter", std::to_string(counter), 300);
      if (choice == 4) add_command("GET large", std::string(kMiB, 'v'));
      if (choice == 5) add_command("DEL" + many_keys, "0");
      if (choice == 6) add_command("EXISTS counter" + many_keys, "1");
      if (choice == 7) add_command("PING", "PONG", 70);
    }
    if (round % 10 == 0) node_.apply_log();
    node_.get_storage().set_cache_cold(round % 3 == 0);
    ASSERT_TRUE(client_.call_pipeline(lines) == expected_replies) << "round " << round;
  }
  EXPECT_GT(node_.get_metrics().connection_move_count, 100U);
}

TEST(ConnectionLimitTest, RefusesConnectionsBeyondTheLimit) {
  config::Config config = FakeNode::make_config();
  config.clients.max_connection_count = 1;
  FakeNode node(config);
  {
    TestClient client = node.connect();
    EXPECT_EQ(node.connect().receive_reply(), "-ERR max number of clients reached");
    EXPECT_EQ(client.call("PING"), "PONG");
  }
  wait_until([&] { return node.get_metrics().open_connection_count == 0; });
  EXPECT_EQ(node.connect().call("PING"), "PONG");
}

class SecureConnectionTest : public testing::Test {
 protected:
  config::Config make_config() {
    config::Config config = FakeNode::make_config();
    config.tls = {directory_.get_path() / "tls"};
    get_or_throw(net::issue_certificates(*config.tls, {{"main1", {"127.0.0.1"}}}));
    for (const auto& [name, role] :
         {std::pair{"default", config::Role::kRead}, {"app", config::Role::kWrite}}) {
      config.users.push_back({name, role, directory_.get_path() / name});
      std::ofstream(config.users.back().password_file) << name << "_password\n";
    }
    return config;
  }

  test_support::TemporaryDirectory directory_;
  config::Config config_ = make_config();
  FakeNode node_{config_};
  std::shared_ptr<net::TlsContext> tls_ =
      get_or_throw(net::TlsContext::create(config_.tls, net::TlsMode::kClient));
  TestClient client_ = node_.connect(tls_.get());
};

TEST_F(SecureConnectionTest, EnforcesRoles) {
  EXPECT_THAT(
      client_.call_pipeline({"GET key", "PING", "HELLO 2", "MULTI", "AFTER 0-0 GET key", "LOG.READ 0-0"}),
      Each(StartsWith("-NOAUTH")));
  EXPECT_THAT(client_.call_pipeline({"AUTH app default_password", "AUTH default_password", "GET key",
                                     "SET key 1", "TRANSFER.RESOLVE t1", "MULTI", "DEL key", "EXEC"}),
              ElementsAre(StartsWith("-WRONGPASS"), "OK", "nil", StartsWith("-NOPERM"), StartsWith("-NOPERM"),
                          _, StartsWith("-NOPERM"), StartsWith("-EXECABORT")));
  EXPECT_THAT(
      client_.call_pipeline(
          {"HELLO 2 AUTH app app_password", "SET key 1", "CLIENT LIST", "RESET", "GET key"}),
      ElementsAre(HasSubstr("server sitelog"), "OK", StartsWith("-NOPERM"), "RESET", StartsWith("-NOAUTH")));
}

TEST_F(SecureConnectionTest, ClientKillClosesOnlyConnectionsOfTheSameUser) {
  const std::string kill =
      "CLIENT KILL ID " + client_.call_pipeline({"AUTH app app_password", "CLIENT ID"}).back();
  TestClient other_client = node_.connect(tls_.get());
  EXPECT_THAT(other_client.call_pipeline({kill, "AUTH default_password", kill}),
              ElementsAre(StartsWith("-NOAUTH"), "OK", "0"));
  EXPECT_EQ(client_.call("SET key 1"), "OK");
  EXPECT_EQ(other_client.call_pipeline({"AUTH app app_password", kill}).back(), "1");
  EXPECT_EQ(client_.receive_reply(), TestClient::kClosed);
}

TEST_F(SecureConnectionTest, ClientKillDiscardsAWriteThatAChangeOfUserFollows) {
  EXPECT_EQ(client_.call("AUTH app app_password"), "OK");
  std::uint64_t command_count = 1;
  for (const std::string command : {"RESET", "AUTH default_password"}) {
    TestClient old_client = node_.connect(tls_.get());
    const std::string id = old_client.call_pipeline({"AUTH app app_password", "CLIENT ID"}).back();
    node_.set_write_budget(0);
    old_client.send_lines({"SET old 1", command});
    node_.wait_for_commands(command_count += 4);
    EXPECT_EQ(client_.call("CLIENT KILL ID " + id), "1") << command;
    node_.set_write_budget(kMiB);
    EXPECT_THAT(client_.call_pipeline({"SET new 1", "GET old"}), ElementsAre("OK", "nil")) << command;
    command_count += 3;
  }
  TestClient reused_client = node_.connect(tls_.get());
  const std::string id =
      reused_client
          .call_pipeline({"AUTH app app_password", "SET key 1", "AUTH default_password", "CLIENT ID"})
          .back();
  EXPECT_EQ(client_.call("CLIENT KILL ID " + id), "0");
}

TEST_F(SecureConnectionTest, CarriesLargePipelinesAfterAuthentication) {
  const std::string value(kMiB, 'v');
  client_.send_lines({"AUTH app app_password", "SET key " + value, "GET key", "GET key", "PING"});
  EXPECT_TRUE(client_.receive_replies(5) == (std::vector<std::string>{"OK", "OK", value, value, "PONG"}));
}

TEST_F(SecureConnectionTest, KeepsItsSessionWhenItMovesBetweenThreads) {
  client_.call_pipeline({"AUTH app app_password", "SET key 1"});
  EXPECT_THAT(client_.call_pipeline(std::vector<std::string>(20'000, "GET key")), Each("1"));
  EXPECT_EQ(client_.call("INCR key"), "2");
  wait_until([&] { return node_.get_metrics().connection_move_count >= 3; });
}

TEST_F(SecureConnectionTest, ClosesAfterLargeRequestOrRepeatedFailures) {
  client_.send_command({"AUTH", std::string(frontend::kUnauthenticatedLimits.max_request_bytes, 'p')});
  EXPECT_THAT(client_.receive_replies(2), ElementsAre(StartsWith("-ERR"), TestClient::kClosed));
  std::vector<std::string> lines(frontend::kMaxAuthenticationFailureCount, "AUTH wrong");
  lines.push_back("AUTH default_password");
  EXPECT_EQ(node_.connect(tls_.get()).call_pipeline(lines).back(), TestClient::kClosed);
}

TEST_F(SecureConnectionTest, LongInlineCommandDoesNotLiftTheUnauthenticatedLimits) {
  std::string line = "PING";
  for (int count = 0; count < 64; ++count) line += " x";
  client_.send_bytes(line + "\r\n");
  client_.send_command({"PING", std::string(frontend::kUnauthenticatedLimits.max_request_bytes, 'p')});
  EXPECT_THAT(client_.receive_reply(), HasSubstr("65 arguments, which exceeds the limit of 16"));
  EXPECT_EQ(client_.receive_reply(), TestClient::kClosed);
}

TEST_F(SecureConnectionTest, ClosesOnlyUnauthenticatedConnectionsAfterTimeout) {
  ASSERT_EQ(client_.call("AUTH default_password"), "OK");
  TestClient without_handshake = node_.connect();
  EXPECT_EQ(node_.connect(tls_.get()).receive_reply(), TestClient::kClosed);
  EXPECT_EQ(without_handshake.receive_reply(), TestClient::kClosed);
  EXPECT_EQ(client_.call("PING"), "PONG");
}

}  // namespace
}  // namespace sitelog::node
