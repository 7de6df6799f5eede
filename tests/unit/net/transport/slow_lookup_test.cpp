#include "net/connector.h"
#include "support/fake_name_server.h"
#include "transport_fixture.h"

namespace sitelog::net {
namespace {

// Lookups of lost.test block until the test releases them.
class SlowLookupTest : public TransportFixture {
 protected:
  SlowLookupTest() {
    name_server_.block_lookups("lost.test");
    name_server_.set_addresses("healthy.test", {"127.0.0.1"});
  }

  void route_through_host(const std::string& host) {
    for (const std::string& address : {dialer_.process.peer_address, acceptor_.process.peer_address})
      dialer_.process.routes[address] = acceptor_.process.routes[address] =
          host + address.substr(address.rfind(':'));
  }

  void start_with_lost_peer(TestProcess& process, const TestProcess& peer) {
    process.transport =
        get_or_throw(Transport::create(process.io_context, config_, process.process, process));
    const PeerConfig lost_peer{.name = "c", .peer_address = "lost.test:1"};
    process.transport->set_peers({lost_peer});
    ASSERT_TRUE(run_until([&] { return name_server_.get_lookup_count("lost.test") == 1; }));
    process.transport->set_peers({lost_peer, peer.make_peer_config()});
  }

  void expect_session_and_refusal() {
    start_with_lost_peer(dialer_, acceptor_);
    start_with_lost_peer(acceptor_, dialer_);
    ASSERT_TRUE(run_until_connected());
    expect_refusal_after_crash();
  }

  void expect_refusal_after_crash() {
    acceptor_.transport.reset();
    EXPECT_TRUE(run_until([&] { return dialer_.get_state() == PeerState::kRefused; }));
  }

  test_support::FakeNameServer name_server_;
};

TEST_F(SlowLookupTest, DoesNotDelayPeerWithIpAddress) { expect_session_and_refusal(); }

TEST_F(SlowLookupTest, DoesNotDelayPeerWithAnotherHostName) {
  route_through_host("healthy.test");
  expect_session_and_refusal();
}

TEST_F(SlowLookupTest, SkipsHandlerOfCancelledConnector) {
  for (int index = 0; index < 2; ++index)
    Connector::start(dialer_.io_context, "lost.test:1", [](const auto&) { ADD_FAILURE(); })->cancel();
  std::string reason;
  Connector::start(dialer_.io_context, "lost.test:1",
                   [&](const auto& outcome) { reason = outcome.error().reason; });
  name_server_.release_lookups();
  ASSERT_TRUE(run_until([&] { return !reason.empty(); }));
  EXPECT_THAT(reason, testing::StartsWith(R"(cannot resolve "lost.test")"));
  EXPECT_EQ(name_server_.get_lookup_count("lost.test"), 1);
}

TEST_F(SlowLookupTest, CrashIsSeenAlthoughNameServersAreLostWithThePeer) {
  route_through_host("healthy.test");
  connect_processes();
  name_server_.block_lookups("healthy.test");
  expect_refusal_after_crash();
}

TEST_F(SlowLookupTest, RefusalCountsAfterSlowFirstLookup) {
  name_server_.set_addresses("lost.test", {"127.0.0.1"});
  route_through_host("lost.test");
  dialer_.start(config_, acceptor_);
  run_for(std::chrono::milliseconds(2100));  // Longer than the age up to which a refusal counts.
  name_server_.release_lookups();
  ASSERT_TRUE(run_until([&] { return dialer_.get_state() == PeerState::kRefused; }));
  EXPECT_EQ(name_server_.get_lookup_count("lost.test"), 1) << "the first attempt must report the refusal";
}

TEST_F(SlowLookupTest, SessionAndCallUseSecondAddressIfFirstIsSilent) {
  name_server_.set_addresses("healthy.test", {"127.0.0.2", "127.0.0.1"});
  route_through_host("healthy.test");
  Acceptors silent_listeners;
  for (const TestProcess* process : {&dialer_, &acceptor_}) {
    silent_listeners.push_back(
        test_support::open_silent_listener(dialer_.io_context, "127.0.0.2", process->address.get_port()));
  }
  connect_processes();
  RpcTarget target = make_rpc_target();
  target.address = dialer_.process.resolve_route(target.address);
  EXPECT_EQ(call_once(target), "admin");
}

}  // namespace
}  // namespace sitelog::net
