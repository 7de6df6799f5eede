#include "transport_fixture.h"

namespace sitelog::net {
namespace {

using enum PeerState;
using testing::ElementsAre;

class TransportTest : public DualTransportFixture {
 protected:
  // Sends seeded bulks of mixed size, part count and compressibility, and expects them back in order on each
  // flow.
  void check_bulk_delivery(TestProcess& sender, TestProcess& receiver) {
    std::mt19937_64 random(1);
    std::vector<std::string> expected_bulks;
    for (std::uint64_t index = 0; index < 300; ++index) {
      std::vector<SharedBytes> parts;
      const std::size_t part_count = index % 50 == 7 ? 200 : random() % 4;
      for (std::size_t part_index = 0; part_index < part_count; ++part_index) {
        const std::size_t size = random() % (std::size_t{1} << (random() % (part_count > 4 ? 12 : 19)));
        parts.emplace_back(index % 20 < 15 ? std::string(size, 'x') : make_random_bytes(random, size));
      }
      if (index == 100) parts = {SharedBytes(make_random_bytes(random, kMaxBulkBytes - 3))};
      std::string& expected = expected_bulks.emplace_back(std::to_string(index));
      for (const SharedBytes& part : parts) expected += part.get_view();
      sender.transport->send_bulk(receiver.process.name, index % kFlowCount, std::to_string(index), parts);
    }
    ASSERT_TRUE(run_until([&] { return receiver.bulks.size() == expected_bulks.size(); }));
    std::array<std::size_t, kFlowCount> counts{};
    for (const auto& [flow_index, bytes] : receiver.bulks) {
      const std::size_t index = counts.at(flow_index)++ * kFlowCount + flow_index;
      ASSERT_TRUE(bytes.get_view() == expected_bulks.at(index)) << "index=" << index;
    }
  }
};
INSTANTIATE_TEST_SUITE_P(PlainAndTls, TransportTest, testing::Bool());

TEST_P(TransportTest, DeliversMessagesInOrderInBothDirections) {
  connect_processes();
  std::mt19937_64 random(1);
  std::vector<std::string> expected{"", make_random_bytes(random, kMaxMessageBytes)};
  for (int index = 0; index < 2000; ++index) expected.push_back(make_random_bytes(random, random() % 300));
  for (const std::string& message : expected) {
    dialer_.transport->send_message("b", message);
    acceptor_.transport->send_message("a", message);
  }
  ASSERT_TRUE(
      run_until([&] { return dialer_.messages.size() + acceptor_.messages.size() == 2 * expected.size(); }));
  EXPECT_TRUE(dialer_.messages == expected);
  EXPECT_TRUE(acceptor_.messages == expected);
}

TEST_P(TransportTest, DeliversBulksInOrder) {
  connect_processes();
  check_bulk_delivery(dialer_, acceptor_);
}

TEST_P(TransportTest, DeliversCompressedBulks) {
  config_.replication.compression = true;
  config_.replication.congestion_control = "reno";
  connect_processes();
  check_bulk_delivery(acceptor_, dialer_);
}

TEST_P(TransportTest, MessageOvertakesQueuedBulks) {
  connect_processes();
  const SharedBytes bulk(std::string(kMaxBulkBytes, 'x'));
  dialer_.transport->send_bulk("b", 1, {}, {&bulk, 1});
  dialer_.transport->send_message("b", "heartbeat");
  ASSERT_TRUE(run_until([&] { return !acceptor_.messages.empty(); }));
  EXPECT_TRUE(acceptor_.bulks.empty());
}

TEST_P(TransportTest, EitherSideReportsStoppedPeerAsRefusedAndReconnects) {
  connect_processes();
  for (const auto& [stopped, survivor] : {std::pair{&dialer_, &acceptor_}, std::pair{&acceptor_, &dialer_}}) {
    survivor->states.clear();
    stopped->transport.reset();
    ASSERT_TRUE(run_until([&] { return survivor->states.size() == 2; }));
    EXPECT_THAT(survivor->states, ElementsAre(kDisconnected, kRefused));
    survivor->transport->send_message(stopped->process.name, "dropped");
    stopped->states.clear();
    stopped->start(config_, *survivor);
    ASSERT_TRUE(run_until_connected());
    EXPECT_TRUE(stopped->messages.empty());
  }
}

TEST_P(TransportTest, ReportsSilentPeerAsDisconnectedAndNeverAsRefused) {
  connect_processes();
  acceptor_.is_paused = true;
  ASSERT_TRUE(run_until([&] { return dialer_.get_state() == kDisconnected; }));
  run_for(std::chrono::seconds(1));  // A dial attempt times out meanwhile.
  acceptor_.is_paused = false;
  ASSERT_TRUE(run_until([&] { return dialer_.states.size() >= 3 && acceptor_.states.size() >= 3; }));
  EXPECT_THAT(dialer_.states, ElementsAre(kConnected, kDisconnected, kConnected));
  EXPECT_THAT(acceptor_.states, ElementsAre(kConnected, kDisconnected, kConnected));
}

TEST_F(TransportFixture, OpensOneConnectionAtATimeToProxyWithoutPeer) {
  enable_tls();
  asio::io_context proxy_context;
  asio::ip::tcp::acceptor proxy(proxy_context, {asio::ip::address_v4::loopback(), 0});
  proxy.non_blocking(true);
  acceptor_.process.peer_address = fmt::format("127.0.0.1:{}", proxy.local_endpoint().port());
  dialer_.start(config_, acceptor_);

  std::vector<asio::ip::tcp::socket> sockets;
  ASSERT_TRUE(run_until([&] {
    asio::error_code error;
    if (auto socket = proxy.accept(error); !error) sockets.push_back(std::move(socket));
    return sockets.size() == 2;
  }));
  // The second connection belongs to the next attempt, so the dialer has closed the first.
  sockets.front().non_blocking(true);
  std::array<char, 4 * kKiB> buffer{};
  asio::error_code error;
  while (!error) sockets.front().read_some(asio::buffer(buffer), error);
  EXPECT_EQ(error, asio::error::eof);
}

TEST_F(TransportFixture, IdleSessionSurvivesAndOwnPauseIsNotSilence) {
  connect_processes();
  std::this_thread::sleep_for(std::chrono::seconds(2));
  run_for(std::chrono::seconds(2));
  EXPECT_THAT(dialer_.states, ElementsAre(kConnected));
  EXPECT_THAT(acceptor_.states, ElementsAre(kConnected));
}

TEST_F(TransportFixture, QueueOverflowDisconnectsBothSidesWithoutReentry) {
  connect_processes();
  const SharedBytes bulk(std::string(kMaxBulkBytes, 'x'));
  // The write pool drains the queue meanwhile, so no socket may have room for a whole bulk.
  constexpr int kSendBufferBytes = 4096;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    if (const int descriptor = std::stoi(entry.path().filename()); descriptor > STDERR_FILENO)
      setsockopt(descriptor, SOL_SOCKET, SO_SNDBUF, &kSendBufferBytes, sizeof kSendBufferBytes);
  }
  // A flow queues at most 16 such bulks.
  for (unsigned index = 0; index < 18; ++index) dialer_.transport->send_bulk("b", 1, {}, {&bulk, 1});
  EXPECT_THAT(dialer_.states, ElementsAre(kConnected));
  ASSERT_TRUE(run_until([&] { return dialer_.states.size() >= 3 && acceptor_.states.size() >= 3; }));
  EXPECT_THAT(dialer_.states, ElementsAre(kConnected, kDisconnected, kConnected));
  EXPECT_THAT(acceptor_.states, ElementsAre(kConnected, kDisconnected, kConnected));
  EXPECT_TRUE(acceptor_.bulks.empty());
}

TEST_F(TransportFixture, CallbackMayRemoveItsPeer) {
  connect_processes();
  acceptor_.message_hook = [&] { acceptor_.transport->set_peers({}); };
  dialer_.transport->send_message("b", "first");
  dialer_.transport->send_message("b", "second");
  ASSERT_TRUE(run_until([&] { return dialer_.states.size() == 2 && acceptor_.states.size() == 2; }));
  run_for(std::chrono::milliseconds(300));
  EXPECT_THAT(acceptor_.messages, ElementsAre("first"));
  EXPECT_THAT(dialer_.states, ElementsAre(kConnected, kDisconnected)) << "a rejection is not a refusal";
  acceptor_.transport->set_peers({dialer_.make_peer_config()});
  EXPECT_TRUE(run_until_connected());
}

TEST_F(TransportFixture, UnchangedPeerKeepsItsSession) {
  connect_processes();
  dialer_.transport->set_peers({dialer_.make_peer_config(), acceptor_.make_peer_config()});
  dialer_.transport->send_message("b", "message");
  ASSERT_TRUE(run_until([&] { return !acceptor_.messages.empty(); }));
  EXPECT_THAT(dialer_.states, ElementsAre(kConnected));
}

TEST_F(TransportFixture, DialsThroughRoutes) {
  const test_support::ReservedAddress advertised;
  dialer_.process.routes[advertised.get_text()] = acceptor_.process.peer_address;
  dialer_.start(config_, acceptor_);
  dialer_.transport->set_peers({{.name = "b", .peer_address = advertised.get_text(), .needs_bulk = true}});
  acceptor_.start(config_, dialer_);
  EXPECT_TRUE(run_until_connected());
}

TEST_F(TransportFixture, RejectsUnknownCongestionControl) {
  config_.replication.congestion_control = "absent";
  const auto transport = Transport::create(dialer_.io_context, config_, dialer_.process, dialer_);
  ASSERT_FALSE(transport);
  EXPECT_THAT(transport.error().message, testing::HasSubstr("congestion_control \"absent\""));
}

}  // namespace
}  // namespace sitelog::net
