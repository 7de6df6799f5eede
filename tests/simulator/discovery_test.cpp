// What nodes and monitors tell clients while parts of the cluster are cut off or down.
#include <set>

#include "simulator/standard_cluster.h"

namespace sitelog::simulator {
namespace {

using Names = std::set<std::string>;

constexpr std::uint64_t kSeedCount = 5;
constexpr Duration kStep = 20ms;
const Names kMainNodes{"main1", "main2", "main3", "main4"};
const Names kMainSite{"main1", "main2", "main3", "main4", "monitor1"};
const Names kDrSite{"dr1", "dr2", "monitor2"};

class DiscoveryTest : public StandardClusterTest {
 protected:
  void SetUp() override {
    config_.site_loss_rule = "ANY 1 OF standbys";
    start_cluster();
  }

  void cut_off_main(int count = 1) {
    add_partition(kMainSite, count);
    get_cluster().get_monitors().front()->add_etcd_cut(count);
  }

  // Cuts the processes `names` from all others, or heals that if `count` is -1.
  void add_partition(const Names& names, int count = 1) {
    for (const Process* sender : get_cluster().get_processes()) {
      for (const Process* receiver : get_cluster().get_processes()) {
        if (names.contains(sender->get_name()) != names.contains(receiver->get_name()))
          world_.network.add_cut(*sender, *receiver, count);
      }
    }
  }

  struct Verdicts {
    Names stale_nodes;
    Names isolated_nodes;
    Names refusing_monitors;
    Names advertised_primaries;
  };

  // Returns every verdict that held at some time during the next `duration`.
  Verdicts collect_verdicts(Duration duration) {
    Verdicts verdicts;
    for (Duration elapsed{}; elapsed < duration; elapsed += kStep) {
      run_for(kStep);
      for (const auto& node : get_cluster().get_nodes()) {
        if (!node->is_open()) continue;
        const consensus::ServingState& state = node->get_clients().get_serving_state();
        if (!state.stale_reason.empty()) verdicts.stale_nodes.insert(node->get_name());
        if (state.is_isolated) verdicts.isolated_nodes.insert(node->get_name());
      }
      for (const auto& monitor : get_cluster().get_monitors()) {
        if (!monitor->is_running()) continue;
        const consensus::ClusterView view = monitor->get_view();
        if (!view.discovery_refusal().empty()) verdicts.refusing_monitors.insert(monitor->get_name());
        if (!view.serving_primary().empty()) verdicts.advertised_primaries.insert(view.serving_primary());
      }
    }
    return verdicts;
  }

  void expect_undisturbed_clients(Duration duration) {
    const Verdicts verdicts = collect_verdicts(duration);
    EXPECT_EQ(verdicts.stale_nodes, Names{});
    EXPECT_EQ(verdicts.refusing_monitors, Names{});
  }
};

TEST_P(DiscoveryTest, CutOffSiteReleasesItsClientsByTheTimeItIsReplaced) {
  cut_off_main();
  run_for(5200ms);
  const Verdicts verdicts = collect_verdicts(10s);
  EXPECT_EQ(verdicts.isolated_nodes, kMainNodes);
  EXPECT_EQ(verdicts.refusing_monitors, Names{"monitor1"});
  EXPECT_THAT(verdicts.advertised_primaries, testing::ElementsAre(testing::StartsWith("dr")));

  cut_off_main(-1);
  run_for(3s);
  expect_undisturbed_clients(6s);
}

TEST_P(DiscoveryTest, SiteThatResumesBehindACutIsNotAdvertised) {
  cut_off_main();
  run_for(kStep);
  pause_processes("main");
  run_for(12s);
  resume_processes("main");
  run_for(200ms);
  const Verdicts verdicts = collect_verdicts(1s);
  EXPECT_EQ(verdicts.isolated_nodes, kMainNodes);
  EXPECT_FALSE(verdicts.advertised_primaries.contains("main1"));
}

TEST_P(DiscoveryTest, CutBetweenDataSitesKeepsThePrimarysClients) {
  add_cut("main", "dr");
  const Verdicts verdicts = collect_verdicts(15s);
  EXPECT_EQ(verdicts.isolated_nodes, Names{});
  EXPECT_EQ(verdicts.stale_nodes, (Names{"dr1", "dr2"}));
  EXPECT_EQ(verdicts.refusing_monitors, Names{"monitor2"});
  EXPECT_EQ(get_view("monitor1").serving_primary(), "main1");
}

TEST_P(DiscoveryTest, MonitorThatReachesOnlyEtcdSendsClientsAway) {
  add_partition({"monitor3"});
  const Verdicts verdicts = collect_verdicts(2s);
  EXPECT_EQ(verdicts.refusing_monitors, Names{"monitor3"});
  EXPECT_EQ(verdicts.stale_nodes, Names{});
}

TEST_P(DiscoveryTest, CommittingPrimaryNeedsNeitherEtcdNorMonitors) {
  ++world_.etcd.outage_count;
  add_partition({"monitor1", "monitor2", "monitor3"});
  EXPECT_EQ(collect_verdicts(8s).stale_nodes, Names{});
  kill_processes("monitors");
  add_partition({"monitor1", "monitor2", "monitor3"}, -1);
  get_cluster().stop_load();
  start_processes("monitor2");
  expect_undisturbed_clients(8s);
  EXPECT_EQ(get_view("monitor2").serving_primary(), "main1");
}

TEST_P(DiscoveryTest, ClientsStayConnectedWhileNoMonitorCouldDirectThem) {
  ++world_.etcd.outage_count;
  kill_processes("monitors");
  add_partition({"dr1", "dr2"});
  const Verdicts verdicts = collect_verdicts(8s);
  EXPECT_TRUE(verdicts.stale_nodes.contains("main1"));
  EXPECT_THAT(verdicts.isolated_nodes, testing::IsSubsetOf(kDrSite));
}

TEST_P(DiscoveryTest, StandbysStayDiscoverableWithoutEtcdAndPrimary) {
  ++world_.etcd.outage_count;
  get_node("main1").kill();
  const Verdicts verdicts = collect_verdicts(8s);
  EXPECT_EQ(verdicts.isolated_nodes, Names{});
  EXPECT_EQ(verdicts.refusing_monitors, Names{});
}

TEST_P(DiscoveryTest, FailoverFromSilentPrimaryDisturbsNoOtherClient) {
  get_node("main1").pause();
  expect_undisturbed_clients(8s);
  EXPECT_THAT(get_view("monitor1").serving_primary(), testing::AnyOf("main2", "main3", "main4"));
}

TEST_P(DiscoveryTest, LeaseIsTakenEarlyOnlyFromAMonitorThatIsLostWithThePrimary) {
  const auto may_take_lease = [&] {
    return get_cluster().get_monitors()[1]->may_take_lease_from("monitor1");
  };
  for (const auto& [first, second] : {std::pair{"main", "dr"}, {"monitor2", "all"}, {"monitor1", "all"}}) {
    add_cut(first, second);
    EXPECT_FALSE(wait_until(3s, may_take_lease)) << first << " is cut from " << second;
    add_cut(first, second, -1);
    run_for(3s);
  }
  pause_processes("main");
  EXPECT_TRUE(wait_until(1500ms, may_take_lease));
}

INSTANTIATE_TEST_SUITE_P(Seeds, DiscoveryTest, testing::Range<std::uint64_t>(1, kSeedCount + 1));

}  // namespace
}  // namespace sitelog::simulator
