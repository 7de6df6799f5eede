// The site `main` returns with empty disks while dr1 is the primary, so commits wait for a copy across the
// link.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "simulator/cluster.h"

namespace sitelog::simulator {
namespace {

using testing::HasSubstr;
using testing::Not;

constexpr std::uint64_t kSeedCount = 10;
constexpr Duration kRebuildDuration = 4s;
constexpr std::uint64_t kCheckpointBytes = 640 * kKiB;
constexpr Duration kStep = 20ms;
const std::vector<std::string> kMainNames{"main1", "main2", "main3", "main4"};

class SiteReturnTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  // With a short log, the nodes need checkpoints.
  void lose_main(bool has_short_log, const std::string& rule = std::string(config::kDefaultRule)) {
    spdlog::set_level(spdlog::level::off);
    Scenario& scenario = world_.scenario;
    config::Config& config = scenario.config;
    config.nodes.clear();
    for (const std::string name : {"dr1", "dr2", "main1", "main2", "main3", "main4"}) {
      config::NodeConfig& node = config.nodes.emplace_back();
      node.name = node.client_address = name;
      node.site = name.substr(0, name.size() - 1);
      node.priority = name == "dr1" ? 1 : 0;
    }
    config.rule = rule;
    config.site_loss_rule.clear();
    config.preferred_site = "dr";
    config.replication.window_bytes = config.replication.max_uncommitted_bytes = 2 * kKiB;
    config.replication.max_voter_lag_bytes = 8 * kKiB;
    scenario.initial_member_count = config.nodes.size();
    scenario.retained_log_bytes = has_short_log ? 16 * kKiB : kGiB;
    scenario.storage.database.keep_payloads_in_log = false;
    scenario.checkpoint_bytes = kCheckpointBytes;
    scenario.chunk_interval = kRebuildDuration / (kCheckpointBytes / env::kBlockBytes);
    scenario.mean_request_interval = 10ms;
    scenario.has_competing_monitors = false;
    world_.are_faults_enabled = false;
    cluster_.emplace(world_);
    world_.scheduler.run_for(20s);
    ASSERT_EQ(world_.log_oracle.get_record().primary(), "dr1");
    for (const std::string& name : kMainNames)
      get_node(name).replace_disk(std::make_unique<SimulatedDisk>(world_.random));
    world_.scheduler.run_for(3s);
    ASSERT_THAT(get_view().next_command(), HasSubstr("start the missing standbys"));
    world_.statistics = {};
  }

  void start_main() {
    for (const std::string& name : kMainNames) get_node(name).start();
  }
  void start_main_without_checkpoint() {
    start_main();
    for (const std::string& name : kMainNames) get_node(name).allow_log_from_start();
  }
  SimulatedNode& get_node(const std::string& name) { return cluster_.value().get_node(name); }
  consensus::ClusterView get_view() { return cluster_.value().get_monitors().front()->get_view(); }

  template <class Predicate>
  bool wait_until(Duration timeout, Predicate predicate) {
    for (Duration elapsed{}; elapsed < timeout && !predicate(); elapsed += kStep)
      world_.scheduler.run_for(kStep);
    return predicate();
  }
  bool wait_for_writes(Duration timeout) {
    return wait_until(timeout, [&] { return get_view().is_writable(); });
  }
  bool wait_for_all_nodes() {
    return wait_until(30s, [&] {
      return std::ranges::all_of(kMainNames, [&](const std::string& name) {
        return get_node(name).is_open() && get_node(name).get_clients().get_serving_state().is_readable;
      });
    });
  }
  std::vector<std::string> list_nodes_rebuilding_from(const std::string& site) {
    std::vector<std::string> names;
    std::ranges::copy_if(kMainNames, std::back_inserter(names), [&](const std::string& name) {
      if (!get_node(name).is_open()) return false;
      const consensus::CatchUpStatus status = get_node(name).get_replica().make_status().catch_up();
      return status.is_rebuilding() && status.log_source().starts_with(site);
    });
    return names;
  }

  World world_{GetParam()};
  std::optional<Cluster> cluster_;
};

TEST_P(SiteReturnTest, LogCrossesTheLinkOnce) {
  ASSERT_NO_FATAL_FAILURE(lose_main(/*has_short_log=*/false));
  cluster_.value().stop_load();
  const std::uint64_t log_bytes = get_node("dr1").get_storage().get_end_lsn().get_offset();
  start_main_without_checkpoint();
  ASSERT_TRUE(wait_for_all_nodes());
  EXPECT_GE(world_.statistics.cross_site_frame_bytes, log_bytes);
  EXPECT_LT(world_.statistics.cross_site_frame_bytes, log_bytes * 5 / 4);
}

TEST_P(SiteReturnTest, HoldersTrimOnlyAfterTheCatchUp) {
  world_.scenario.config.replication.catch_up_rate = 300 * kKiB;
  ASSERT_NO_FATAL_FAILURE(lose_main(/*has_short_log=*/false));
  cluster_.value().stop_load();
  const auto get_retain_offset = [&] { return get_node("dr2").get_replica().get_retain_lsn().get_offset(); };
  const std::uint64_t log_bytes = get_node("dr1").get_storage().get_commit_lsn().get_offset();
  start_main_without_checkpoint();
  ASSERT_TRUE(wait_until(30s, [&] {
    return std::ranges::all_of(kMainNames, [&](const std::string& name) {
      return get_node(name).is_open() && get_node(name).get_storage().get_flushed_lsn() > Lsn{log_bytes / 2};
    });
  }));
  EXPECT_LT(get_retain_offset(), log_bytes / 8);
  EXPECT_TRUE(wait_until(30s, [&] { return get_retain_offset() >= log_bytes; }));
}

TEST_P(SiteReturnTest, CheckpointCrossesTheLinkOnceAndStatusAdvisesWaiting) {
  ASSERT_NO_FATAL_FAILURE(lose_main(/*has_short_log=*/true));
  start_main();
  world_.scheduler.run_for(kRebuildDuration - 500ms);
  EXPECT_THAT(get_view().next_command(), HasSubstr("wait for the standbys"));
  EXPECT_THAT(get_view().reason(),
              testing::AllOf(HasSubstr("is rebuilding"), HasSubstr("copies from the relay main"),
                             Not(HasSubstr("stalled"))));
  EXPECT_THAT(list_nodes_rebuilding_from("main"), testing::SizeIs(3));
  EXPECT_TRUE(wait_for_writes(kRebuildDuration));
  ASSERT_TRUE(wait_for_all_nodes());
  EXPECT_EQ(world_.statistics.rebuild_count, kMainNames.size());
  EXPECT_LT(world_.statistics.cross_site_copy_bytes, kCheckpointBytes * 3 / 2);
}

TEST_P(SiteReturnTest, RelayForwardsTheCheckpointWhileItReceivesIt) {
  ASSERT_NO_FATAL_FAILURE(lose_main(/*has_short_log=*/true));
  for (const std::string& name : kMainNames)
    get_node(name).get_copies().set_chunk_interval({});  // The link is the limit.
  start_main();
  ASSERT_TRUE(wait_until(kRebuildDuration * 3 / 2, [&] { return world_.statistics.rebuild_count != 0; }));
  EXPECT_TRUE(
      wait_until(kRebuildDuration / 2, [&] { return world_.statistics.rebuild_count == kMainNames.size(); }));
  // Half of each follower's checkpoint, in chunks of at most four blocks.
  EXPECT_GE(world_.statistics.forwarded_chunk_count,
            (kMainNames.size() - 1) * kCheckpointBytes / 2 / (4 * env::kBlockBytes));
}

TEST_P(SiteReturnTest, SlowSourceOfTheCheckpointIsReplaced) {
  ASSERT_NO_FATAL_FAILURE(lose_main(/*has_short_log=*/true));
  get_node("dr1").get_copies().set_chunk_interval(25 * world_.scenario.chunk_interval);
  start_main();
  world_.scheduler.run_for(2s);
  ASSERT_THAT(list_nodes_rebuilding_from("dr1"), testing::SizeIs(1));
  EXPECT_TRUE(wait_for_all_nodes());
}

TEST_P(SiteReturnTest, StandbyThatTheRuleNeedsCopiesFirst) {
  ASSERT_NO_FATAL_FAILURE(lose_main(/*has_short_log=*/true, "ANY 1 OF (main3)"));
  start_main();
  world_.scheduler.run_for(2s);
  EXPECT_THAT(list_nodes_rebuilding_from("dr"), testing::ElementsAre("main3"));
}

TEST_P(SiteReturnTest, StuckRelayIsReplaced) {
  ASSERT_NO_FATAL_FAILURE(lose_main(/*has_short_log=*/true));
  start_main();
  world_.scheduler.run_for(2s);
  const std::vector<std::string> relays = list_nodes_rebuilding_from("dr");
  ASSERT_EQ(relays.size(), 1);
  get_node(relays.front()).add_copy_stall(1);  // It reports no disk fault.
  EXPECT_TRUE(wait_for_writes(2 * replication::SourceSelector::kTrialDuration + kRebuildDuration + 2s));
  get_node(relays.front()).add_copy_stall(-1);
  EXPECT_TRUE(wait_for_all_nodes());
}

TEST_P(SiteReturnTest, DeadRelayIsReplaced) {
  ASSERT_NO_FATAL_FAILURE(lose_main(/*has_short_log=*/true));
  start_main();
  world_.scheduler.run_for(2s);
  get_node(list_nodes_rebuilding_from("dr").at(0)).kill();
  EXPECT_TRUE(wait_for_writes(kRebuildDuration + 6s));
}

TEST_P(SiteReturnTest, CopiesInTheSiteContinueWhileTheirSourceIsNotCurrent) {
  ASSERT_NO_FATAL_FAILURE(lose_main(/*has_short_log=*/true));
  start_main();
  world_.scheduler.run_for(2s);
  SimulatedNode& relay = get_node(list_nodes_rebuilding_from("dr").at(0));
  relay.get_copies().set_chunk_interval(2 * world_.scenario.chunk_interval);
  ASSERT_TRUE(wait_until(30s, [&] { return relay.is_open() && relay.get_storage().get_end_lsn() != Lsn{}; }));
  relay.add_flush_stall(1);
  EXPECT_FALSE(
      wait_until(kRebuildDuration - 500ms, [&] { return list_nodes_rebuilding_from("main").size() != 3; }));
  relay.add_flush_stall(-1);
  EXPECT_TRUE(wait_for_all_nodes());
}

INSTANTIATE_TEST_SUITE_P(Seeds, SiteReturnTest, testing::Range<std::uint64_t>(0, kSeedCount));

}  // namespace
}  // namespace sitelog::simulator
