#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <future>
#include <random>
#include <thread>

#include "net/tls/certificates.h"
#include "net/transport/rpc_client.h"
#include "net/transport/transport.h"
#include "support/reserved_address.h"
#include "support/temporary_directory.h"

namespace sitelog::net {

inline constexpr std::chrono::seconds kTestTimeout{30};

inline std::string make_random_bytes(std::mt19937_64& random, std::size_t byte_count) {
  std::string bytes(byte_count, '\0');
  for (char& byte : bytes) byte = static_cast<char>(random());
  return bytes;
}

// One transport with its own event loop, which records every callback.
struct TestProcess final : TransportHandler {
  explicit TestProcess(std::string name) {
    process.name = std::move(name);
    process.peer_address = address.get_text();
  }

  void start(const config::Config& config, const TestProcess& peer) {
    transport = get_or_throw(Transport::create(io_context, config, process, *this));
    transport->set_peers({peer.make_peer_config()});
  }
  PeerConfig make_peer_config() const {
    return {process.name, process.peer_address, /*is_cross_site=*/true, /*needs_bulk=*/true};
  }
  PeerState get_state() const { return states.empty() ? PeerState::kDisconnected : states.back(); }

  void on_message(const std::string&, std::string_view bytes) override {
    EXPECT_EQ(get_state(), PeerState::kConnected);
    messages.emplace_back(bytes);
    if (message_hook) message_hook();
  }
  void on_bulk(const std::string&, std::size_t flow_index, SharedBytes bytes) override {
    EXPECT_EQ(get_state(), PeerState::kConnected);
    bulks.emplace_back(flow_index, std::move(bytes));
  }
  void on_peer_state(const std::string&, PeerState state) override { states.push_back(state); }
  void on_rpc(const std::string& caller, SharedBytes request, RpcResponder respond) override {
    rpc_hook(caller, std::move(request), std::move(respond));
  }

  test_support::ReservedAddress address;
  config::ProcessConfig process;
  asio::io_context io_context;
  std::unique_ptr<Transport> transport;
  bool is_paused = false;
  std::vector<PeerState> states;
  std::vector<std::string> messages;
  std::vector<std::pair<std::size_t, SharedBytes>> bulks;
  std::function<void()> message_hook;
  std::function<void(const std::string&, SharedBytes, RpcResponder)> rpc_hook =
      [](const std::string& caller, const SharedBytes&, const RpcResponder& respond) {
        respond(SharedBytes(caller));
      };
};

class TransportFixture : public testing::Test {
 protected:
  void enable_tls() {
    config_.tls = config::TlsConfig{directory_.get_path() / "tls"};
    get_or_throw(issue_certificates(*config_.tls, {{"a"}, {"b"}, {"c"}, {"admin"}}));
  }

  // Runs the processes that are not paused.
  [[nodiscard]] bool run_until(const std::function<bool()>& is_done) {
    const TimePoint deadline = std::chrono::steady_clock::now() + kTestTimeout;
    while (!is_done()) {
      if (std::chrono::steady_clock::now() > deadline) return false;
      std::size_t handler_count = 0;
      for (TestProcess* process : {&dialer_, &acceptor_}) {
        process->io_context.restart();
        if (!process->is_paused) handler_count += process->io_context.poll_one();
      }
      if (handler_count == 0) std::this_thread::sleep_for(std::chrono::microseconds(200));
    }
    return true;
  }

  void run_for(Duration duration) {
    const TimePoint end_time = std::chrono::steady_clock::now() + duration;
    ASSERT_TRUE(run_until([&] { return std::chrono::steady_clock::now() > end_time; }));
  }

  // Runs the processes while `function` blocks on another thread.
  template <class Function>
  auto run_with(Function function) {
    auto future = std::async(std::launch::async, function);
    EXPECT_TRUE(run_until([&] { return future.wait_for(Duration{}) == std::future_status::ready; }));
    return future.get();
  }

  [[nodiscard]] bool run_until_connected() {
    return run_until([&] {
      return dialer_.get_state() == PeerState::kConnected && acceptor_.get_state() == PeerState::kConnected;
    });
  }

  void connect_processes() {
    dialer_.start(config_, acceptor_);
    acceptor_.start(config_, dialer_);
    ASSERT_TRUE(run_until_connected());
    dialer_.states = acceptor_.states = {PeerState::kConnected};
  }

  RpcTarget make_rpc_target() {
    return {.name = "b",
            .address = acceptor_.process.peer_address,
            .tls = get_or_throw(TlsContext::create(config_.tls, TlsMode::kMutual, kAdminName))};
  }

  // Returns the response, or the error message.
  std::string call_once(const RpcTarget& target, std::string_view request = {}) {
    const auto response = run_with([&] {
      return RpcClient::connect(target, kTestTimeout).and_then([&](const auto& client) {
        return client->call(request, kTestTimeout);
      });
    });
    return response ? *response : response.error().message;
  }

  test_support::TemporaryDirectory directory_;
  config::Config config_;
  TestProcess dialer_{"a"};
  TestProcess acceptor_{"b"};
};

// Runs each test with and without TLS.
class DualTransportFixture : public TransportFixture, public testing::WithParamInterface<bool> {
 protected:
  DualTransportFixture() {
    if (GetParam()) enable_tls();
  }
};

}  // namespace sitelog::net
