#include "net/transport/congestion_control.h"

#include <gtest/gtest.h>
#include <linux/inet_diag.h>
#include <netinet/tcp.h>

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/read.hpp>
#include <asio/write.hpp>

namespace sitelog::net {
namespace {

using asio::ip::tcp;

class CongestionControlTest : public testing::Test {
 protected:
  CongestionControlTest() {
    tcp::acceptor acceptor(io_context_, {asio::ip::address_v4::loopback(), 0});
    sender_.connect(acceptor.local_endpoint());
    acceptor.accept(receiver_);
  }

  std::string get_algorithm() {
    std::array<char, 32> name{};
    socklen_t size = name.size() - 1;
    getsockopt(sender_.native_handle(), IPPROTO_TCP, TCP_CONGESTION, name.data(), &size);
    return name.data();
  }

  // BBR's estimate is 0 from its initialization until the next acknowledgement of data.
  bool has_bandwidth_estimate() {
    tcp_bbr_info info{};
    socklen_t size = sizeof(info);
    getsockopt(sender_.native_handle(), IPPROTO_TCP, TCP_CC_INFO, &info, &size);
    return info.bbr_bw_lo != 0 || info.bbr_bw_hi != 0;
  }

  // The reply acknowledges the request, so nothing is in flight afterwards.
  void exchange_bytes() {
    std::string bytes(1000, 'x');
    asio::write(sender_, asio::buffer(bytes));
    asio::read(receiver_, asio::buffer(bytes));
    asio::write(receiver_, asio::buffer(bytes));
    asio::read(sender_, asio::buffer(bytes));
  }

  asio::io_context io_context_;
  tcp::socket sender_{io_context_};
  tcp::socket receiver_{io_context_};
};

class BbrTest : public CongestionControlTest {
 protected:
  void SetUp() override {
    if (!select_congestion_control("bbr")) GTEST_SKIP() << "this kernel does not permit BBR";
    configure_peer_socket(sender_.native_handle(), "reno");
    configure_peer_socket(sender_.native_handle(), get_or_throw(select_congestion_control("")));
    ASSERT_EQ(get_algorithm(), "bbr");
    for (int count = 0; count < 10; ++count) exchange_bytes();
    ASSERT_TRUE(has_bandwidth_estimate());
  }
};

TEST_F(CongestionControlTest, KeepsAnotherConfiguredAlgorithm) {
  configure_peer_socket(sender_.native_handle(), get_or_throw(select_congestion_control("reno")));
  EXPECT_TRUE(postpone_bbr_probe(sender_.native_handle()));
  EXPECT_EQ(get_algorithm(), "reno");
}

TEST_F(BbrTest, ReinitializesSocketWithoutBacklog) {
  EXPECT_TRUE(postpone_bbr_probe(sender_.native_handle()));
  EXPECT_EQ(get_algorithm(), "bbr");
  EXPECT_FALSE(has_bandwidth_estimate());
}

TEST_F(BbrTest, LeavesSocketWithBacklogUnchanged) {
  sender_.non_blocking(true);
  asio::error_code error;
  asio::write(sender_, asio::buffer(std::string(64 << 20, 'x')), error);
  ASSERT_EQ(error, asio::error::would_block);
  EXPECT_FALSE(postpone_bbr_probe(sender_.native_handle(), /*max_unsent_bytes=*/0));
  EXPECT_TRUE(has_bandwidth_estimate());
}

}  // namespace
}  // namespace sitelog::net
