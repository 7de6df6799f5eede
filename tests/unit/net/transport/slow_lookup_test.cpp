#include <atomic>

#include "net/resolver_service.h"
#include "transport_fixture.h"

namespace sitelog::net {
namespace {

// Lookups of lost.test block until the test releases them. Every other host is the loopback address.
class SlowLookupTest : public TransportFixture {
 protected:
  SlowLookupTest() {
    const auto run_lookup = [release = release_.get_future().share(),
                             count = lookup_count_](std::string_view address) -> ResolverService::Endpoints {
      if (!address.starts_with("lost.test"))
        return resolve_address(fmt::format("127.0.0.1{}", address.substr(address.rfind(':'))));
      ++*count;
      release.wait();
      return make_error("the lookup timed out");
    };
    for (TestProcess* process : {&dialer_, &acceptor_})
      asio::add_service(process->io_context, new ResolverService(process->io_context, run_lookup));
  }

  void start_with_lost_peer(TestProcess& process, const TestProcess& peer) {
    process.transport =
        get_or_throw(Transport::create(process.io_context, config_, process.process, process));
    const int expected_count = *lookup_count_ + 1;
    const PeerConfig lost_peer{.name = "c", .peer_address = "lost.test:1"};
    process.transport->set_peers({lost_peer});
    ASSERT_TRUE(run_until([&] { return *lookup_count_ == expected_count; }));
    process.transport->set_peers({lost_peer, peer.make_peer_config()});
  }

  void expect_session_and_refusal() {
    start_with_lost_peer(dialer_, acceptor_);
    start_with_lost_peer(acceptor_, dialer_);
    ASSERT_TRUE(run_until_connected());
    acceptor_.transport.reset();
    EXPECT_TRUE(run_until([&] { return dialer_.get_state() == PeerState::kRefused; }));
  }

  std::shared_ptr<std::atomic<int>> lookup_count_ = std::make_shared<std::atomic<int>>();
  std::promise<void> release_;  // Its destructor releases the lookups too.
};

TEST_F(SlowLookupTest, DoesNotDelayPeerWithIpAddress) { expect_session_and_refusal(); }

TEST_F(SlowLookupTest, DoesNotDelayPeerWithAnotherHostName) {
  for (const std::string& address : {dialer_.process.peer_address, acceptor_.process.peer_address}) {
    dialer_.process.routes[address] = acceptor_.process.routes[address] =
        "healthy.test" + address.substr(address.rfind(':'));
  }
  expect_session_and_refusal();
}

TEST_F(SlowLookupTest, SkipsLookupAndHandlerOfExpiredOwner) {
  auto& service = asio::use_service<ResolverService>(dialer_.io_context);
  auto removed_owner = std::make_shared<int>();
  const auto owner = std::make_shared<int>();
  for (int index = 0; index < 2; ++index)
    service.start_lookup("lost.test:1", removed_owner, [](const auto&) { ADD_FAILURE(); });
  std::string message;
  service.start_lookup("lost.test:1", owner, [&](const auto& result) { message = result.error().message; });
  ASSERT_TRUE(run_until([&] { return *lookup_count_ == 1; }));
  removed_owner.reset();
  release_.set_value();
  ASSERT_TRUE(run_until([&] { return !message.empty(); }));
  EXPECT_EQ(message, "the lookup timed out");
  EXPECT_EQ(*lookup_count_, 2);
}

}  // namespace
}  // namespace sitelog::net
