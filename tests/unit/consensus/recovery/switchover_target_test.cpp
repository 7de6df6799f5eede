#include <gmock/gmock.h>

#include "consensus/record/record.h"
#include "consensus/recovery/operation_check.h"

namespace sitelog::consensus {
namespace {

TEST(SwitchoverTargetTest, RefusesOnlyTheStandbyWithACorruptStore) {
  config::Config config;
  config.rule = "ANY 1 OF standbys";
  config.preferred_site = "main";
  config.nodes = {
      {{"main1", "main", "main1:1"}}, {{"main2", "main", "main2:1"}}, {{"main3", "main", "main3:1"}}};
  ClusterRecord record = get_or_throw(make_initial_record(config, 1));
  record.set_primary("main1");
  for (const char* name : {"main2", "main3"}) record.add_voters(name);
  PeerTable peers(config.timeouts, TimePoint{1000s});
  for (const config::NodeConfig& node : config.nodes) {
    NodeStatus status;
    status.set_is_registered(true);
    status.set_cluster_id(record.cluster_id());
    for (const config::NodeConfig& peer : config.nodes) status.add_connected_peers(peer.name);
    if (node.name == "main1") {
      status.mutable_primary()->set_is_serving(true);
      *status.mutable_primary()->mutable_healthy_voters() = record.voters();
    }
    if (node.name == "main3") status.mutable_log_health()->set_store_corruption("checksum mismatch");
    peers.update_node(node.name, status);
  }
  const auto check_switchover = [&](const std::string& name) {
    Operation operation;
    operation.set_primary(name);
    const auto result = check_operation({config, record, Membership::load(record), peers, Lsn{}}, operation);
    return result ? "accepted" : result.error().message;
  };
  EXPECT_EQ(check_switchover("main2"), "accepted");
  EXPECT_THAT(check_switchover("main3"), testing::HasSubstr("store of node main3 is corrupt"));
}

}  // namespace
}  // namespace sitelog::consensus
