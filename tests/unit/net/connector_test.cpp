#include "net/connector.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <netinet/tcp.h>

#include <thread>

#include "support/fake_name_server.h"
#include "support/reserved_address.h"

namespace sitelog::net {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr Duration kTestTimeout = 30s;

class ConnectorTest : public testing::Test {
 protected:
  void start_listener(const std::string& ip_address) {
    listeners_.push_back(std::move(
        get_or_throw(open_listener(listener_context_, fmt::format("{}:{}", ip_address, port_)))[0]));
  }
  void start_silent_listener(const std::string& ip_address) {
    listeners_.push_back(test_support::open_silent_listener(listener_context_, ip_address, port_));
  }

  // Returns the IP address that accepted the connection, or the error message.
  std::string connect_to_host(Duration timeout = kTestTimeout) {
    const auto connected = connect_blocking(io_context_, address_, timeout);
    return connected ? connected->socket.remote_endpoint().address().to_string() : connected.error().message;
  }

  std::optional<ConnectFailure> wait_for_failure(Duration timeout) {
    std::optional<ConnectFailure> failure;
    const auto connector = Connector::start(
        io_context_, address_, [&](const Connector::Outcome& outcome) { failure = outcome.error(); });
    io_context_.restart();
    io_context_.run_for(timeout);
    connector->cancel();
    return failure;
  }

  // On a busy machine a lookup can miss kMaxRefreshWait, and then only a later connect uses its result.
  void expect_connect_result(const std::string& expected_text) {
    const TimePoint deadline = std::chrono::steady_clock::now() + kTestTimeout;
    std::string text = connect_to_host();
    while (!text.starts_with(expected_text) && std::chrono::steady_clock::now() < deadline)
      text = connect_to_host();
    EXPECT_THAT(text, testing::StartsWith(expected_text));
  }

  test_support::FakeNameServer name_server_;
  const test_support::ReservedAddress reserved_address_;
  const std::uint16_t port_ = reserved_address_.get_port();
  const std::string address_ = fmt::format("host.test:{}", port_);
  asio::io_context io_context_;
  asio::io_context listener_context_;
  Acceptors listeners_;
};

TEST_F(ConnectorTest, ReachesLastAddressAfterSilentAndRefusingOnes) {
  name_server_.set_addresses("host.test", {"127.0.0.2", "127.0.0.3", "127.0.0.4", "127.0.0.1"});
  start_silent_listener("127.0.0.2");
  start_silent_listener("127.0.0.4");
  start_listener("127.0.0.1");
  EXPECT_EQ(connect_to_host(), "127.0.0.1");
}

TEST_F(ConnectorTest, ReportsRefusalOnlyIfEveryAddressRefuses) {
  name_server_.set_addresses("host.test", {"127.0.0.2", "127.0.0.1"});
  EXPECT_TRUE(wait_for_failure(kTestTimeout).value().is_refused);
  start_silent_listener("127.0.0.2");
  EXPECT_FALSE(wait_for_failure(Connector::kMaxStartDelay));
  EXPECT_EQ(connect_to_host(10ms), "Connection timed out");
}

TEST_F(ConnectorTest, UnreachableAddressBeforeRefusingOneIsNoRefusal) {
  name_server_.set_addresses("host.test", {"fe80::1", "127.0.0.1"});  // Without a scope, no packet is sent.
  EXPECT_FALSE(wait_for_failure(kTestTimeout).value().is_refused);
}

TEST_F(ConnectorTest, TimeoutStartsAfterFirstLookup) {
  name_server_.set_addresses("host.test", {"127.0.0.1"});
  name_server_.block_lookups("host.test");
  start_listener("127.0.0.1");
  TimePoint release_time;
  std::jthread thread([&] {
    std::this_thread::sleep_for(100ms);
    release_time = std::chrono::steady_clock::now();
    name_server_.release_lookups();
  });
  const auto connected = connect_blocking(io_context_, address_, kTestTimeout);
  thread.join();
  EXPECT_GE(connected.value().deadline, release_time + kTestTimeout);
}

TEST_F(ConnectorTest, UsesLastAddressesWhileNameServersAreSilentOrFail) {
  name_server_.set_addresses("host.test", {"127.0.0.1"});
  start_listener("127.0.0.1");
  ASSERT_EQ(connect_to_host(), "127.0.0.1");

  name_server_.block_lookups("host.test");
  for (int index = 0; index < 5; ++index) EXPECT_EQ(connect_to_host(), "127.0.0.1");
  EXPECT_EQ(get_or_throw(resolve_address(address_)).size(), 1U);
  EXPECT_LE(name_server_.get_lookup_count("host.test"), 2) << "all connects must share one lookup";

  name_server_.set_error(asio::error::host_not_found_try_again);
  name_server_.release_lookups();
  while (name_server_.get_lookup_count("host.test") < 4) ASSERT_EQ(connect_to_host(), "127.0.0.1");
}

TEST_F(ConnectorTest, FollowsChangedAndDeletedName) {
  start_listener("127.0.0.1");
  start_listener("127.0.0.2");
  for (const std::string ip_address : {"127.0.0.1", "127.0.0.2"}) {
    name_server_.set_addresses("host.test", {ip_address});
    expect_connect_result(ip_address);
  }
  name_server_.set_addresses("host.test", {});
  expect_connect_result(R"(cannot resolve "host.test")");
}

TEST_F(ConnectorTest, StopRequestInterruptsLookupThatOutlivesEventLoop) {
  name_server_.block_lookups("host.test");
  {
    asio::io_context io_context;
    std::stop_source stop_source;
    const std::jthread thread([&] {
      while (name_server_.get_lookup_count("host.test") == 0) std::this_thread::yield();
      stop_source.request_stop();
    });
    EXPECT_FALSE(connect_blocking(io_context, address_, kTestTimeout, stop_source.get_token()));
  }
  name_server_.release_lookups();
  EXPECT_FALSE(resolve_address(address_));
}

TEST_F(ConnectorTest, ListenerBindsEveryLocalAddressAndRejectsOneInUse) {
  name_server_.set_addresses("host.test", {"192.0.2.1", "127.0.0.2", "127.0.0.1"});  // The first is foreign.
  listeners_ = get_or_throw(open_listener(listener_context_, address_));
  for (const char* ip_address : {"127.0.0.1", "127.0.0.2"})
    EXPECT_TRUE(connect_blocking(io_context_, fmt::format("{}:{}", ip_address, port_), kTestTimeout));

  listeners_.erase(listeners_.begin());
  EXPECT_THAT(open_listener(listener_context_, address_).error().message, HasSubstr("already in use"));
  EXPECT_THAT(open_listener(listener_context_, "192.0.2.1:1").error().message, HasSubstr("cannot listen"));
}

TEST_F(ConnectorTest, BothEndsSendKeepaliveProbes) {
  start_listener("127.0.0.1");
  auto dialed = get_or_throw(connect_blocking(io_context_, reserved_address_.get_text(), kTestTimeout));
  auto accepted_socket = listeners_.front().accept();
  for (const int descriptor : {dialed.socket.native_handle(), accepted_socket.native_handle()}) {
    const auto get_option = [&](int level, int name) {
      int value = 0;
      socklen_t size = sizeof(value);
      getsockopt(descriptor, level, name, &value, &size);
      return value;
    };
    EXPECT_EQ(get_option(SOL_SOCKET, SO_KEEPALIVE), 1);
    EXPECT_EQ(get_option(IPPROTO_TCP, TCP_KEEPIDLE), 30);
    EXPECT_EQ(get_option(IPPROTO_TCP, TCP_KEEPINTVL) * get_option(IPPROTO_TCP, TCP_KEEPCNT), 15 * 60);
  }
}

}  // namespace
}  // namespace sitelog::net
