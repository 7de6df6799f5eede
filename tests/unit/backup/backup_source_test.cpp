#include "tools/backup/backup_source.h"

#include <gtest/gtest.h>

#include "consensus/record/record.h"

namespace sitelog::admin {
namespace {

TEST(BackupSourceTest, PrefersAMemberThatRetainsTheArchivedPayloads) {
  const config::Config config{.nodes = {{{"main1", "main"}}, {{"main2", "main"}}, {{"dr1", "dr"}}},
                              .storage = {.local_log_bytes = 500}};
  consensus::ClusterView view;
  *view.mutable_record() = get_or_throw(consensus::make_initial_record(config, /*cluster_id=*/7));
  view.set_serving_primary("main1");
  view.add_nodes()->set_name("main1");
  view.mutable_nodes(0)->mutable_status()->mutable_archive()->mutable_state()->add_branches();
  const ClusterState state = get_or_throw(make_cluster_state(view, "monitor1"));
  const auto choose_source = [&](std::uint64_t previous_start_lsn) {
    std::vector<consensus::NodeState> nodes;
    for (const std::string name : {"main2", "dr1"}) {
      consensus::NodeState& node = nodes.emplace_back();
      node.name = name;
      node.status.set_cluster_id(7);
      node.status.set_epoch(view.record().epoch());
      node.status.set_is_registered(true);
      node.status.set_is_token_listed(true);
      node.status.set_commit_lsn(1000);
      node.status.set_log_start_lsn(name == "main2" ? previous_start_lsn : 400);
    }
    return rank_sources(state, nodes, /*has_primary=*/true, "main2", config.storage).at(0).name();
  };
  EXPECT_EQ(choose_source(500), "main2");
  EXPECT_EQ(choose_source(900), "dr1");
}

}  // namespace
}  // namespace sitelog::admin
