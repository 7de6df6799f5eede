// Real sockets. Only lower bounds on time are asserted, so load on the machine cannot fail a test.
#include "tools/local_cluster/link_emulator.h"

#include <gtest/gtest.h>
#include <poll.h>

#include <asio/read.hpp>
#include <asio/write.hpp>
#include <random>
#include <thread>

#include "support/reserved_address.h"

namespace sitelog::local_cluster {
namespace {

using asio::ip::tcp;
using Clock = std::chrono::steady_clock;
using namespace std::chrono_literals;

// Returns true if `descriptor` has no event for long enough that a forwarded one would have arrived.
bool is_silent(int descriptor, short events = POLLIN) {
  pollfd request{.fd = descriptor, .events = events};
  return poll(&request, 1, 300) == 0;
}

void send_text(tcp::socket& socket, std::string_view text) { asio::write(socket, asio::buffer(text)); }

std::string receive_text(tcp::socket& socket, std::size_t byte_count) {
  std::string text(byte_count, '\0');
  asio::read(socket, asio::buffer(text));
  return text;
}

asio::error_code receive_error(tcp::socket& socket) {
  asio::error_code error;
  std::array<char, 1> buffer{};
  socket.read_some(asio::buffer(buffer), error);
  return error;
}

std::string make_random_text(std::size_t byte_count) {
  std::string text(byte_count, '\0');
  std::ranges::generate(text, std::minstd_rand(byte_count));
  return text;
}

class LinkEmulatorTest : public testing::Test {
 protected:
  LinkEmulatorTest()
      : listen_port_(emulator_.add_tcp_route({"source", "target", 0, acceptor_.local_endpoint().port()})),
        thread_([this] { emulator_.run(/*may_spin=*/false); }) {}
  ~LinkEmulatorTest() override { emulator_.stop(); }

  void set_conditions(const LinkConditions& forward, const LinkConditions& reverse) {
    emulator_.set_links({{"source", {{"target", forward}}}, {"target", {{"source", reverse}}}});
  }

  tcp::socket connect_source() {
    tcp::socket socket(io_context_);
    socket.connect(make_loopback_endpoint(listen_port_));
    return socket;
  }

  void connect_sockets() {
    source_ = connect_source();
    target_ = acceptor_.accept();
  }

  asio::io_context io_context_;
  test_support::ReservedAddress target_address_;  // No other process gets the port once acceptor_ is closed.
  tcp::acceptor acceptor_{io_context_, make_loopback_endpoint(target_address_.get_port())};
  tcp::socket source_{io_context_};
  tcp::socket target_{io_context_};
  BottleneckTable bottlenecks_;
  LinkEmulator emulator_{bottlenecks_};
  int listen_port_;
  std::jthread thread_;
};

TEST_F(LinkEmulatorTest, NeverDeliversBeforeDelay) {
  set_conditions({.delay_ms = 2}, {.delay_ms = 5});
  connect_sockets();
  for (int index = 0; index < 50; ++index) {
    const TimePoint request_time = Clock::now();
    send_text(source_, "ping");
    ASSERT_EQ(receive_text(target_, 4), "ping");
    const TimePoint reply_time = Clock::now();
    send_text(target_, "pong");
    ASSERT_EQ(receive_text(source_, 4), "pong");
    ASSERT_GE(reply_time - request_time, 2ms);
    ASSERT_GE(Clock::now() - reply_time, 5ms);
  }
}

TEST_F(LinkEmulatorTest, KeepsByteOrderUnderLossAndForwardsHalfClose) {
  set_conditions({.delay_ms = 1, .loss_percent = 5}, {});
  connect_sockets();
  const std::string text = make_random_text(3 * kMaxQueuedBytes);
  const std::jthread sender([&] {
    send_text(source_, text);
    source_.shutdown(tcp::socket::shutdown_send);
  });
  EXPECT_TRUE(receive_text(target_, text.size()) == text);
  EXPECT_EQ(receive_error(target_), asio::error::eof);
  send_text(target_, "done");
  EXPECT_EQ(receive_text(source_, 4), "done");
}

TEST_F(LinkEmulatorTest, CapsBandwidth) {
  set_conditions({.bandwidth_mbit = 8}, {});
  connect_sockets();
  const TimePoint start_time = Clock::now();
  const std::jthread sender([&] { send_text(source_, make_random_text(300'000)); });
  receive_text(target_, 300'000);
  EXPECT_GE(Clock::now() - start_time, 300ms);
}

TEST_F(LinkEmulatorTest, CapsFlowAndCountsItsBytes) {
  set_conditions({}, {.flow_mbit = 8});
  connect_sockets();
  const TimePoint start_time = Clock::now();
  const std::jthread sender([&] { send_text(target_, make_random_text(100'000)); });
  receive_text(source_, 100'000);
  EXPECT_GE(Clock::now() - start_time, 100ms);
  TrafficTable traffic;
  emulator_.add_traffic_to(traffic);
  EXPECT_EQ(traffic, (TrafficTable{{"target", {{"source", 100'000}}}}));
}

TEST_F(LinkEmulatorTest, LeavesBacklogWithSenderWhenFastLinkIsCapped) {
  connect_sockets();
  const std::string text(kMaxQueuedBytes, 'x');
  {
    const std::jthread sender([&] { send_text(source_, text); });
    receive_text(target_, text.size());
  }
  set_conditions({.bandwidth_mbit = 0.01}, {});
  source_.set_option(asio::socket_base::send_buffer_size(64 * kKiB));
  source_.non_blocking(true);
  for (std::size_t sent_bytes = 0; !is_silent(source_.native_handle(), POLLOUT);) {
    sent_bytes += source_.write_some(asio::buffer(text));
    ASSERT_LE(sent_bytes, 512 * kKiB);
  }
}

TEST_F(LinkEmulatorTest, HoldsDataAndCloseDuringCut) {
  connect_sockets();
  set_conditions({.is_cut = true}, {.is_cut = true});
  send_text(source_, "held");
  source_.close();
  EXPECT_TRUE(is_silent(target_.native_handle()));
  set_conditions({}, {});
  EXPECT_EQ(receive_text(target_, 4), "held");
  EXPECT_EQ(receive_error(target_), asio::error::eof);
}

TEST_F(LinkEmulatorTest, HoldsLargeWriteAndLaterBytesUnderPacketLimit) {
  set_conditions({.bandwidth_mbit = 8, .max_packet_bytes = 1448}, {});
  connect_sockets();
  send_text(source_, "small");
  EXPECT_EQ(receive_text(target_, 5), "small");
  const std::string text = make_random_text(2000);
  send_text(source_, text);
  send_text(source_, "later");
  send_text(target_, text);
  EXPECT_EQ(receive_text(source_, text.size()), text);
  EXPECT_TRUE(is_silent(target_.native_handle()));
  set_conditions({}, {});
  EXPECT_EQ(receive_text(target_, text.size() + 5), text + "later");
}

TEST_F(LinkEmulatorTest, OneWayCutKeepsReverseDirection) {
  connect_sockets();
  set_conditions({.is_cut = true}, {});
  send_text(source_, "held");
  send_text(target_, "sent");
  EXPECT_EQ(receive_text(source_, 4), "sent");
  EXPECT_TRUE(is_silent(target_.native_handle()));
}

TEST_F(LinkEmulatorTest, CutHoldsNewConnectionsAndDropsAbandonedOnes) {
  set_conditions({}, {.is_cut = true});
  tcp::socket abandoned_socket = connect_source();
  send_text(abandoned_socket, "old");
  source_ = connect_source();
  send_text(source_, "new");
  EXPECT_TRUE(is_silent(acceptor_.native_handle()));
  abandoned_socket.close();
  set_conditions({}, {});
  target_ = acceptor_.accept();
  EXPECT_EQ(receive_text(target_, 3), "new");
  EXPECT_TRUE(is_silent(acceptor_.native_handle()));
}

TEST_F(LinkEmulatorTest, ResetsSourceOneRoundTripAfterRefusal) {
  set_conditions({.delay_ms = 20}, {.delay_ms = 20});
  acceptor_.close();
  const TimePoint start_time = Clock::now();
  source_ = connect_source();
  EXPECT_EQ(receive_error(source_), asio::error::connection_reset);
  EXPECT_GE(Clock::now() - start_time, 40ms);
}

TEST_F(LinkEmulatorTest, HidesTargetResetUntilHeal) {
  connect_sockets();
  send_text(target_, "x");
  receive_text(source_, 1);
  set_conditions({.is_cut = true}, {.is_cut = true});
  target_.set_option(asio::socket_base::linger(true, 0));
  target_.close();
  EXPECT_TRUE(is_silent(source_.native_handle()));
  set_conditions({}, {});
  EXPECT_EQ(receive_error(source_), asio::error::connection_reset);
}

TEST_F(LinkEmulatorTest, FailsWritesToClosedTarget) {
  connect_sockets();
  target_.close();
  EXPECT_EQ(receive_error(source_), asio::error::eof);
  EXPECT_THROW(for (;;) send_text(source_, "more"), std::system_error);
}

TEST_F(LinkEmulatorTest, LeaksNoBytesOfBrokenConnectionIntoNextOne) {
  set_conditions({.delay_ms = 20}, {});
  connect_sockets();
  target_.close();
  EXPECT_THROW(for (;;) send_text(source_, std::string(kMiB, 'x')), std::system_error);
  connect_sockets();
  const std::string text = make_random_text(kMaxQueuedBytes);
  const std::jthread sender([&] { send_text(source_, text); });
  EXPECT_TRUE(receive_text(target_, text.size()) == text);
}

TEST_F(LinkEmulatorTest, AppliesBackpressureWhenTargetDoesNotRead) {
  connect_sockets();
  source_.non_blocking(true);
  const std::string text(kMiB, 'x');
  constexpr std::size_t kMaxKernelBufferBytes = 128 * kMiB;
  std::size_t sent_bytes = 0;
  while (!is_silent(source_.native_handle(), POLLOUT)) {
    sent_bytes += source_.write_some(asio::buffer(text));
    ASSERT_LE(sent_bytes, kMaxQueuedBytes + kMaxKernelBufferBytes);
  }
  EXPECT_EQ(receive_text(target_, sent_bytes).size(), sent_bytes);
}

}  // namespace
}  // namespace sitelog::local_cluster
