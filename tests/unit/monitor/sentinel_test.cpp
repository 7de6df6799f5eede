#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <asio/connect.hpp>
#include <asio/read_until.hpp>
#include <asio/write.hpp>
#include <fstream>

#include "monitor/sentinel_server.h"
#include "monitor/sentinel_session.h"
#include "net/address.h"
#include "support/reserved_address.h"
#include "support/temporary_directory.h"

namespace sitelog::monitor {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

class SentinelTest : public testing::Test {
 protected:
  SentinelTest() {
    for (const int number : {1, 2}) {
      config::NodeConfig& node = config_.nodes.emplace_back();
      node.name = fmt::format("node{}", number);
      node.client_address = fmt::format("host{0}:{0}", number);
      consensus::NodeView& node_view = *view_.add_nodes();
      node_view.set_name(node.name);
      node_view.set_is_reachable(true);
      node_view.mutable_status()->set_is_registered(true);
      node_view.mutable_status()->set_is_token_listed(true);
      node_view.mutable_status()->set_epoch(static_cast<std::uint64_t>(number));
      config_.monitors.push_back({.name = fmt::format("monitor{}", number), .client_address = "monitor:9"});
      view_.add_monitors()->set_name(config_.monitors.back().name);
    }
  }

  std::vector<SentinelEvent> set_serving_primary(const std::string& name) {
    view_.set_serving_primary(name);
    const Discovery previous =
        std::exchange(discovery_, make_discovery(config_, "monitor1", view_, discovery_));
    return list_events(previous, discovery_);
  }

  std::string run_command(const std::string& line) {
    session_->handle_input(line + "\r\n");
    return session_->take_output();
  }

  config::Config config_;
  consensus::ClusterView view_;
  Discovery discovery_;
  net::Authenticator authenticator_;
  std::optional<SentinelSession> session_{std::in_place, discovery_, authenticator_, 1};
};

TEST_F(SentinelTest, NamesOnlyServingPrimary) {
  const std::string query = "sentinel get-master-addr-by-name sitelog";
  set_serving_primary("");
  EXPECT_EQ(run_command(query), "*-1\r\n");
  EXPECT_EQ(run_command("SENTINEL MASTERS"), "*0\r\n");
  EXPECT_THAT(run_command("SENTINEL REPLICAS sitelog"), StartsWith("-ERR No such master"));
  set_serving_primary("node1");
  EXPECT_EQ(run_command(query), "*2\r\n$5\r\nhost1\r\n$1\r\n1\r\n");
  EXPECT_EQ(run_command(query + "2"), "*-1\r\n");
  set_serving_primary("");
  EXPECT_EQ(run_command(query), "*-1\r\n");
  EXPECT_THAT(run_command("SENTINEL MASTER sitelog"), HasSubstr("master,s_down"));
  set_serving_primary("node2");
  EXPECT_THAT(run_command("SENTINEL MASTERS"), HasSubstr("config-epoch\r\n$1\r\n2\r\n"));
}

TEST_F(SentinelTest, ListsStandbysAndOtherMonitors) {
  set_serving_primary("node1");
  EXPECT_THAT(run_command("SENTINEL SLAVES sitelog"), HasSubstr("flags\r\n$5\r\nslave\r\n"));
  view_.mutable_nodes(1)->mutable_status()->set_is_token_listed(false);
  set_serving_primary("node1");
  EXPECT_THAT(run_command("SENTINEL REPLICAS sitelog"), HasSubstr("slave,s_down"));
  EXPECT_THAT(run_command("SENTINEL SENTINELS sitelog"),
              StartsWith("*1\r\n*10\r\n$4\r\nname\r\n$8\r\nmonitor2"));
  EXPECT_THAT(run_command("HELLO 3"), StartsWith("%"));
  EXPECT_THAT(run_command("SENTINEL SENTINELS sitelog"), StartsWith("*1\r\n%5\r\n"));
}

TEST_F(SentinelTest, AnnouncesFailover) {
  EXPECT_THAT(set_serving_primary("node1"), ElementsAre());
  EXPECT_THAT(set_serving_primary("node1"), ElementsAre());
  EXPECT_THAT(set_serving_primary(""), ElementsAre(SentinelEvent{"+sdown", "master sitelog host1 1"}));
  EXPECT_THAT(set_serving_primary("node2"),
              ElementsAre(SentinelEvent{"+switch-master", "sitelog host1 1 host2 2"},
                          SentinelEvent{"-sdown", "master sitelog host2 2"},
                          SentinelEvent{"+slave", "slave host1:1 host1 1 @ sitelog host2 2"}));
}

TEST_F(SentinelTest, DeliversEventsToMatchingSubscriptions) {
  EXPECT_EQ(run_command("PSUBSCRIBE [-+]sdown"), "*3\r\n$10\r\npsubscribe\r\n$9\r\n[-+]sdown\r\n:1\r\n");
  EXPECT_THAT(run_command("SENTINEL MASTERS"), StartsWith("-ERR"));
  EXPECT_EQ(run_command("PING"), "*2\r\n$4\r\npong\r\n$0\r\n\r\n");
  session_->handle_events(std::array{SentinelEvent{"+slave", "x"}});
  session_->handle_events(std::array{SentinelEvent{"+sdown", "y"}});
  EXPECT_EQ(session_->take_output(),
            "*4\r\n$8\r\npmessage\r\n$9\r\n[-+]sdown\r\n$6\r\n+sdown\r\n$1\r\ny\r\n");
  EXPECT_THAT(run_command("PUNSUBSCRIBE"), HasSubstr(":0\r\n"));

  run_command("HELLO 3");
  run_command("SUBSCRIBE +slave");
  EXPECT_EQ(run_command("PING"), "+PONG\r\n");
  session_->handle_events(std::array{SentinelEvent{"+sdown", "y"}});
  session_->handle_events(std::array{SentinelEvent{"+slave", "x"}});
  EXPECT_EQ(session_->take_output(), ">3\r\n$7\r\nmessage\r\n$6\r\n+slave\r\n$1\r\nx\r\n");
}

TEST_F(SentinelTest, AnnouncesThePrimaryOnceToClientThatWasAnsweredNull) {
  const std::string query = "SENTINEL get-master-addr-by-name sitelog";
  const auto get_pushes = [&](const std::string& primary) {
    session_->handle_events(set_serving_primary(primary));
    return session_->take_output();
  };
  get_pushes("");
  run_command(query);
  EXPECT_THAT(run_command("SUBSCRIBE +switch-master"), testing::Not(HasSubstr("message")));
  EXPECT_THAT(get_pushes("node1"), HasSubstr("sitelog host1 1 host1 1"));
  EXPECT_EQ(get_pushes(""), "");
  EXPECT_EQ(get_pushes("node1"), "");

  // The primary changes between the query and the subscription.
  run_command("UNSUBSCRIBE");
  get_pushes("");
  run_command(query);
  EXPECT_EQ(get_pushes("node2"), "");
  EXPECT_THAT(run_command("SUBSCRIBE +switch-master"), HasSubstr("sitelog host2 2 host2 2"));
}

TEST_F(SentinelTest, RefusalEndsSubscriptionsAndHandshakes) {
  run_command("SUBSCRIBE +switch-master");
  view_.set_discovery_refusal("cut off");
  session_->handle_events(set_serving_primary(""));
  EXPECT_TRUE(session_->is_finished());
  for (const char* line : {"HELLO 3", "AUTH secret", "PING", "SENTINEL MASTERS"}) {
    session_.emplace(discovery_, authenticator_, 1);
    EXPECT_THAT(run_command(line), StartsWith("-LOADING cut off"));
    EXPECT_TRUE(session_->is_finished());
  }
}

TEST_F(SentinelTest, MarksStaleStandbyAsDown) {
  set_serving_primary("node1");
  view_.mutable_nodes(1)->mutable_status()->set_stale_reason("cut off");
  EXPECT_THAT(set_serving_primary("node1"),
              ElementsAre(SentinelEvent{"+sdown", "slave host2:2 host2 2 @ sitelog host1 1"}));
}

TEST_F(SentinelTest, RequiresPasswordWhenUsersExist) {
  const test_support::TemporaryDirectory directory;
  std::ofstream(directory.get_path() / "password") << "secret";
  authenticator_ = get_or_throw(
      net::Authenticator::load({{"default", config::Role::kRead, directory.get_path() / "password"}}));
  for (const char* login : {"AUTH secret", "AUTH default secret", "HELLO 3 SETNAME x AUTH default secret"}) {
    session_.emplace(discovery_, authenticator_, 1);
    EXPECT_THAT(run_command("AUTH wrong"), StartsWith("-WRONGPASS"));
    EXPECT_THAT(run_command("HELLO 3 AUTH default wrong"), StartsWith("-WRONGPASS"));
    for (const char* line : {"HELLO 3", "SENTINEL MASTERS", "SUBSCRIBE +sdown", "INFO"}) {
      EXPECT_THAT(run_command(line), StartsWith("-NOAUTH"));
    }
    run_command(login);
    EXPECT_EQ(run_command("SENTINEL MASTERS"), "*0\r\n");
  }
  session_.emplace(discovery_, authenticator_, 1);
  for (int index = 0; index < 5; ++index) run_command("AUTH wrong");
  EXPECT_TRUE(session_->is_finished());
}

TEST_F(SentinelTest, RefusesBadInput) {
  for (const char* line :
       {"SENTINEL", "SENTINEL MASTER", "SENTINEL FAILOVER sitelog", "GET key", "HELLO 3 AUTH x"}) {
    EXPECT_THAT(run_command(line), StartsWith("-ERR")) << line;
  }
  EXPECT_THAT(run_command("*2\r\n$4\r\nECHO\r\n$5000\r\n" + std::string(5000, 'x')), StartsWith("-ERR"));
  for (int index = 0; index < 64; ++index) run_command(fmt::format("SUBSCRIBE channel{}", index));
  EXPECT_THAT(run_command("SUBSCRIBE another"), StartsWith("-ERR more than 64"));
  EXPECT_FALSE(session_->is_finished());
  EXPECT_THAT(run_command("*x"), StartsWith("-ERR"));
  EXPECT_TRUE(session_->is_finished());
}

TEST_F(SentinelTest, ServerPushesEventsOverTcp) {
  const test_support::ReservedAddress address;
  const auto server = get_or_throw(SentinelServer::create(config_, {.client_address = address.get_text()}));
  set_serving_primary("node1");
  server->publish_discovery(discovery_);
  asio::io_context io_context;
  asio::ip::tcp::socket socket(io_context);
  asio::connect(socket, get_or_throw(net::resolve_address(address.get_text())));
  asio::write(socket, asio::buffer(std::string("SUBSCRIBE +switch-master\r\n")));
  std::string input;
  asio::read_until(socket, asio::dynamic_buffer(input), ":1\r\n");
  set_serving_primary("node2");
  server->publish_discovery(discovery_);
  asio::read_until(socket, asio::dynamic_buffer(input), "sitelog host1 1 host2 2\r\n");
  asio::write(socket, asio::buffer(std::string("QUIT\r\n")));
  asio::error_code error;
  asio::read_until(socket, asio::dynamic_buffer(input), "never sent", error);
  EXPECT_EQ(error, asio::error::eof);
  EXPECT_THAT(input, testing::EndsWith("+OK\r\n"));
}

}  // namespace
}  // namespace sitelog::monitor
