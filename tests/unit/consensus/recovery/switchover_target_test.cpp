#include <gmock/gmock.h>

#include "consensus/recovery/operation_check.h"
#include "test_records.h"

namespace sitelog::consensus {
namespace {

TEST(SwitchoverTargetTest, RefusesOnlyTheStandbyWithACorruptStore) {
  config::Config config = make_test_config({"main1", "main2", "main3"});
  config.rule = "ANY 1 OF standbys";
  const ClusterRecord record = make_test_record(config);
  PeerTable peers(config.timeouts, TimePoint{1000s});
  for (const config::NodeConfig& node : config.nodes) {
    NodeStatus status = make_test_status(record, node.name);
    if (node.name == "main1") {
      status.mutable_primary()->set_is_serving(true);
      *status.mutable_primary()->mutable_healthy_voters() = get_standby_names(record);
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
