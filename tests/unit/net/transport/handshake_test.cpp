#include <fstream>

#include "transport_fixture.h"

namespace sitelog::net {
namespace {

using testing::HasSubstr;

class HandshakeTest : public TransportFixture {
 protected:
  // Returns why the acceptor refuses the dialer.
  std::string run_until_mismatch() {
    EXPECT_TRUE(run_until([&] {
      return !dialer_.transport->get_identity_mismatch("b").empty() &&
             acceptor_.get_state() != PeerState::kConnected;
    }));
    EXPECT_NE(dialer_.get_state(), PeerState::kConnected);
    return dialer_.transport->get_identity_mismatch("b");
  }

  // The acceptor expects its peer at another address than the dialer's.
  void start_with_moved_dialer(std::uint64_t dialer_cluster_id) {
    dialer_.start(config_, acceptor_);
    dialer_.transport->set_cluster_id(dialer_cluster_id);
    acceptor_.start(config_, dialer_);
    acceptor_.transport->set_cluster_id(1);
    PeerConfig peer = dialer_.make_peer_config();
    peer.peer_address = other_address_.get_text();
    acceptor_.transport->set_peers({peer});
  }

  config::Config make_config_with_user(config::Role role, const std::string& password) {
    const std::filesystem::path path = directory_.get_path() / password;
    std::ofstream(path) << password;
    config::Config config = config_;
    config.users.push_back({"operator", role, path});
    return config;
  }

  test_support::ReservedAddress other_address_;
};

TEST_F(HandshakeTest, EndsSessionOnceBothSidesKnowDifferentClusters) {
  connect_processes();
  dialer_.transport->set_cluster_id(0xa);
  acceptor_.transport->set_cluster_id(0xb);
  EXPECT_THAT(run_until_mismatch(),
              HasSubstr(R"(b belongs to cluster 000000000000000b, but "a" to cluster 000000000000000a)"));
}

TEST_F(HandshakeTest, RefusesCallForAnotherCluster) {
  acceptor_.start(config_, dialer_);
  acceptor_.transport->set_cluster_id(1);
  RpcTarget target = make_rpc_target();
  target.cluster_id = 2;
  EXPECT_THAT(call_once(target), HasSubstr("b belongs to cluster 0000000000000001"));
  target.cluster_id = 1;
  EXPECT_EQ(call_once(target), "admin");
}

TEST_F(HandshakeTest, RefusesEmptyNodeAtAnotherAddress) {
  start_with_moved_dialer(/*dialer_cluster_id=*/0);
  EXPECT_THAT(run_until_mismatch(),
              testing::AllOf(HasSubstr(other_address_.get_text()), HasSubstr(dialer_.process.peer_address)));
}

TEST_F(HandshakeTest, RefusesProcessOfSameClusterAtAnotherAddress) {
  start_with_moved_dialer(/*dialer_cluster_id=*/1);
  EXPECT_THAT(run_until_mismatch(), HasSubstr(other_address_.get_text()));
}

TEST_F(HandshakeTest, AcceptsMovedNodeOnceItsAddressIsUpdated) {
  start_with_moved_dialer(/*dialer_cluster_id=*/1);
  run_until_mismatch();
  acceptor_.transport->set_peers({dialer_.make_peer_config()});
  EXPECT_TRUE(run_until_connected());
}

TEST_F(HandshakeTest, UsersWithoutTlsRequireAdminPasswordForCalls) {
  acceptor_.start(make_config_with_user(config::Role::kAdmin, "correct"), dialer_);
  RpcTarget target = make_rpc_target();
  EXPECT_THAT(call_once(target), HasSubstr("sent none"));
  target.passwords = {"wrong"};
  EXPECT_THAT(call_once(target), HasSubstr("sent a wrong one"));
  target.passwords = {"wrong", "correct"};
  EXPECT_EQ(call_once(target), "admin");
}

TEST_F(HandshakeTest, UsersWithoutTlsRequireAdminPasswordForSessions) {
  acceptor_.start(make_config_with_user(config::Role::kAdmin, "correct"), dialer_);
  dialer_.start(config_, acceptor_);
  run_for(std::chrono::milliseconds(300));
  EXPECT_THAT(acceptor_.states, testing::Not(testing::Contains(PeerState::kConnected)));
  dialer_.transport.reset();
  dialer_.start(make_config_with_user(config::Role::kAdmin, "correct"), acceptor_);
  EXPECT_TRUE(run_until_connected());
}

TEST_F(HandshakeTest, PasswordOfAnotherRoleIsNoCredential) {
  const auto credentials =
      load_rpc_credentials(make_config_with_user(config::Role::kWrite, "known"), "admin");
  ASSERT_FALSE(credentials);
  EXPECT_THAT(credentials.error().message, HasSubstr(R"(role = "admin")"));
}

}  // namespace
}  // namespace sitelog::net
