#include <linux/filter.h>

#include <array>

#include "net/transport/peer.h"
#include "transport_fixture.h"

namespace sitelog::net {
namespace {

// The test delivers the dialer's ticks and acts as the acceptor, so no result depends on elapsed time.
class DialTimeoutTest : public DualTransportFixture, public ConnectionListener {
 protected:
  DialTimeoutTest() { listener_.non_blocking(true); }
  ~DialTimeoutTest() override { close_connections(); }

  std::shared_ptr<TlsContext> make_tls_context(const std::string& name) const {
    return get_or_throw(TlsContext::create(config_.tls, TlsMode::kMutual, name));
  }
  std::string get_address() const { return fmt::format("127.0.0.1:{}", listener_.local_endpoint().port()); }

  void start_peer(bool needs_bulk) {
    peer_ = std::make_shared<Peer>(
        local_, PeerConfig{.name = "b", .peer_address = get_address(), .needs_bulk = needs_bulk});
    peer_->start_dial();
  }

  // Returns the next connection once the dialer has sent its first bytes.
  Stream::Socket accept_socket() {
    Stream::Socket socket(acceptor_.io_context);
    EXPECT_TRUE(run_until([&] {
      asio::error_code error;
      if (!socket.is_open()) listener_.accept(socket, error);
      return socket.available(error) > 0;
    })) << "the dialer opened no further connection";
    return socket;
  }

  void answer_handshake(Stream::Socket socket) {
    connections_.push_back(std::make_shared<Connection>(
        Stream(std::move(socket), acceptor_tls_.get(), Stream::Side::kServer), *this));
    connections_.back()->start(*local_.handshake_pool);
  }

  // No handler runs meanwhile, so the ticks after a timeout do not count towards the next attempt.
  void deliver_ticks(unsigned tick_count) {
    for (unsigned index = 0; index < tick_count; ++index) peer_->handle_tick();
  }

  void expire_attempts(unsigned attempt_count, unsigned ticks_per_attempt) {
    for (unsigned index = 0; index < attempt_count; ++index) {
      silent_sockets_.push_back(accept_socket());
      deliver_ticks(ticks_per_attempt);
    }
  }

  [[nodiscard]] bool run_until_state(PeerState state) {
    return run_until([&] { return peer_->get_state() == state; });
  }

  void close_connections() {
    for (const auto& connection : connections_) connection->close();
  }

  void on_frame(Connection& connection, FrameKind kind, SharedBytes /*body*/) override {
    if (kind == FrameKind::kHello) connection.send_frame(FrameKind::kHelloReply, encode_hello_reply({}));
  }
  void on_closed(Connection& /*connection*/, const asio::error_code& /*error*/) override {}

  asio::ip::tcp::acceptor listener_{acceptor_.io_context, {asio::ip::address_v4::loopback(), 0}};
  std::shared_ptr<TlsContext> acceptor_tls_ = make_tls_context("b");
  LocalEndpoint local_{dialer_.io_context,    dialer_.process, {.congestion_control = "reno"},
                       make_tls_context("a"), dialer_,         std::make_unique<FlowResources>(),
                       {.name = "a"}};
  std::shared_ptr<Peer> peer_;
  ConnectionList connections_;
  std::vector<Stream::Socket> silent_sockets_;
};
INSTANTIATE_TEST_SUITE_P(PlainAndTls, DialTimeoutTest, testing::Bool());

constexpr unsigned kSlowHandshakeTicks = 25;

TEST_P(DialTimeoutTest, ConnectsAlthoughEveryFirstHandshakeIsSlow) {
  start_peer(/*needs_bulk=*/false);
  expire_attempts(2, kSlowHandshakeTicks);
  Stream::Socket socket = accept_socket();
  deliver_ticks(kSlowHandshakeTicks);
  answer_handshake(std::move(socket));
  EXPECT_TRUE(run_until_state(PeerState::kConnected));
}

TEST_P(DialTimeoutTest, ConnectsAlthoughEveryFlowHandshakeIsSlow) {
  start_peer(/*needs_bulk=*/true);
  std::vector<Stream::Socket> flow_sockets;
  for (unsigned attempt_index = 0; attempt_index < 3; ++attempt_index) {
    answer_handshake(accept_socket());
    flow_sockets.clear();
    while (flow_sockets.size() < kFlowCount && !HasFailure()) flow_sockets.push_back(accept_socket());
    deliver_ticks(kSlowHandshakeTicks);
  }
  for (Stream::Socket& socket : flow_sockets) answer_handshake(std::move(socket));
  EXPECT_TRUE(run_until_state(PeerState::kConnected));
}

TEST_P(DialTimeoutTest, StepTimeoutIsBoundedAndResetBySession) {
  start_peer(/*needs_bulk=*/false);
  expire_attempts(6, kMaxStepTimeoutTicks + 1);
  answer_handshake(accept_socket());
  ASSERT_TRUE(run_until_state(PeerState::kConnected));

  close_connections();
  ASSERT_TRUE(run_until_state(PeerState::kDisconnected));
  expire_attempts(1, kMinStepTimeoutTicks + 1);
  answer_handshake(accept_socket());
  EXPECT_TRUE(run_until_state(PeerState::kConnected));
}

TEST_P(DialTimeoutTest, ConnectsAlthoughHalfOfTheSourcePortsAreDropped) {
  // The filter sees the TCP header, which starts with the source port. Linux dials from even ports.
  auto program = std::to_array<sock_filter>({{BPF_LD | BPF_H | BPF_ABS, 0, 0, 0},
                                             {BPF_JMP | BPF_JSET | BPF_K, 0, 1, 2},
                                             {BPF_RET | BPF_K, 0, 0, 0},
                                             {BPF_RET | BPF_K, 0, 0, UINT32_MAX}});
  const sock_fprog filter{program.size(), program.data()};
  ASSERT_EQ(setsockopt(listener_.native_handle(), SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof(filter)), 0);
  start_peer(/*needs_bulk=*/true);
  for (int tick_count = 0; tick_count < 500 && peer_->get_state() != PeerState::kConnected; ++tick_count) {
    asio::error_code error;
    for (Stream::Socket socket(acceptor_.io_context); listener_.accept(socket, error), !error;)
      answer_handshake(std::exchange(socket, Stream::Socket(acceptor_.io_context)));
    run_for(std::chrono::milliseconds(30));
    deliver_ticks(1);
  }
  EXPECT_EQ(peer_->get_state(), PeerState::kConnected);
}

TEST_P(DialTimeoutTest, ConnectTimeoutIsIndependentOfStepTimeout) {
  std::vector<DialFailure> failures;
  Hello hello;
  hello.set_connection_count(1);
  const auto attempt = std::make_shared<DialAttempt>(
      dialer_.io_context, *local_.handshake_pool, local_.tls, hello, kMaxStepTimeoutTicks,
      [&](const DialAttempt::Outcome& outcome) { failures.push_back(outcome.error()); });
  attempt->start(get_address());
  dialer_.io_context
      .run_one();  // Only the resolver's handler runs, so the connect stays pending, as in a cut.
  for (unsigned index = 0; index <= kConnectTimeoutTicks; ++index) attempt->handle_tick();
  ASSERT_EQ(failures.size(), 1U);
  EXPECT_FALSE(failures.front().is_step_timeout);
}

}  // namespace
}  // namespace sitelog::net
