#include "consensus/recovery/peer_table.h"

#include <gtest/gtest.h>

namespace sitelog::consensus {
namespace {

TEST(PeerTableTest, RestartedNodeIsUnreachableUntilItsFirstStatus) {
  const config::TimeoutConfig timeouts;
  PeerTable peers(timeouts, TimePoint{std::chrono::hours(1)});
  NodeStatus status;
  status.set_incarnation(1);
  peers.update_node("a", status);
  peers.update_connection("a", PeerState::kRefused);
  peers.update_connection("a", PeerState::kConnected);
  EXPECT_EQ(peers.find_node("a"), nullptr);

  status.set_incarnation(2);
  peers.update_node("a", status);
  EXPECT_NE(peers.find_node("a"), nullptr);
}

}  // namespace
}  // namespace sitelog::consensus
