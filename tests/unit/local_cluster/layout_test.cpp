#include "tools/local_cluster/layout.h"

#include <gmock/gmock.h>

#include <set>

#include "tools/local_cluster/link_table.h"

namespace sitelog::local_cluster {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

std::vector<std::string> select_names(const Layout& layout, const std::vector<std::string>& targets) {
  std::vector<std::string> names;
  for (const ProcessSpec& process : get_or_throw(layout.select_targets(targets)))
    names.push_back(process.name);
  return names;
}

std::string get_layout_error(const Topology& topology) {
  const auto layout = make_layout(topology);
  return layout ? "" : layout.error().message;
}

const Topology kFourSites{.sites = {{"a", 4}, {"b", 4}, {"c", 4}, {"d", 4}}};

TEST(LayoutTest, UsesEachPortOfOneDocumentedRangeOnce) {
  for (const auto& [topology, expected_port_count] : {std::pair{Topology{}, 88},
                                                      {Topology{.has_gateway = false}, 86},
                                                      {Topology{.has_witness = false}, 80},
                                                      {Topology{.has_intra_site_links = true}, 117},
                                                      {kFourSites, 350}}) {
    const Layout layout = get_or_throw(make_layout(topology));
    std::multiset<int> ports;
    for (const ProcessSpec& process : layout.processes)
      for (const int port : layout.list_ports(process)) ports.insert(port);
    std::multiset<int> expected_ports;
    for (int offset = 0; offset < expected_port_count; ++offset)
      expected_ports.insert(topology.base_port + offset);
    EXPECT_EQ(ports, expected_ports);
    EXPECT_EQ(layout.port_count, expected_port_count);
  }
}

TEST(LayoutTest, RoutesExactlyTheDialsBetweenSites) {
  const Layout layout = get_or_throw(make_layout({.spare_sites = {{"dr3", "dr"}}}));
  const config::Config config = make_config(layout, "/data");
  std::vector<config::ProcessConfig> processes(config.nodes.begin(), config.nodes.end());
  processes.insert(processes.end(), config.monitors.begin(), config.monitors.end());
  for (const auto& source : processes)
    for (const auto& target : processes)
      EXPECT_EQ(source.routes.contains(target.peer_address), source.site != target.site)
          << source.name << target.name;
  for (const auto& monitor : config.monitors)
    for (const ProcessSpec& member : layout.select_kind(ProcessKind::kEtcd))
      EXPECT_EQ(monitor.routes.contains(format_address(member.client_port)), monitor.site != member.site);
  EXPECT_EQ(std::ranges::max(config.nodes, {}, &config::NodeConfig::priority).name, "main1");
}

TEST(LayoutTest, SelectsProcessesSitesAndGroups) {
  const Layout layout = get_or_throw(make_layout({}));
  EXPECT_THAT(select_names(layout, {"dr", "dr1"}), ElementsAre("etcd2", "dr1", "dr2", "monitor2"));
  EXPECT_THAT(select_names(layout, {"witness"}), ElementsAre("etcd3", "monitor3"));
  EXPECT_THAT(select_names(layout, {"etcd"}), ElementsAre("etcd1", "etcd2", "etcd3"));
  EXPECT_EQ(select_names(layout, {"all"}).size(), 14);
  EXPECT_THAT(select_names(layout, {"gateway"}), ElementsAre("gateway"));
  EXPECT_FALSE(layout.select_targets({""}));
  EXPECT_THAT(layout.select_targets({"main9"}).error().message, HasSubstr("\"main9\""));
}

TEST(LayoutTest, PutsTwoMonitorsInSecondSiteWithoutWitness) {
  EXPECT_THAT(select_names(get_or_throw(make_layout({.has_witness = false})), {"dr"}),
              ElementsAre("etcd2", "etcd3", "dr1", "dr2", "monitor2", "monitor3"));
}

TEST(LayoutTest, RejectsInvalidTopologies) {
  EXPECT_THAT(get_layout_error({.base_port = 65500}), HasSubstr("--base-port 65500"));
  EXPECT_THAT(get_layout_error({.base_port = 80}), HasSubstr("--base-port 80"));
  EXPECT_THAT(get_layout_error({.sites = {{"main", 3}}}), HasSubstr("at least 2 sites"));
  EXPECT_THAT(get_layout_error({.sites = {{"main", 3}, {"dr", 0}}}), HasSubstr("dr=0"));
  EXPECT_THAT(get_layout_error({.sites = {{"main", 300}, {"dr", 1}}}), HasSubstr("301 nodes"));
  EXPECT_THAT(get_layout_error({.sites = {{"main", 3}, {"../dr", 1}}}), HasSubstr("../dr"));
  EXPECT_THAT(get_layout_error({.spare_sites = {{"dr1", "dr"}}}), HasSubstr("used twice"));
  EXPECT_THAT(get_layout_error({.spare_sites = {{"run", "dr"}}}), HasSubstr("reserved"));
}

class LinkTableTest : public testing::Test {
 protected:
  Result<> apply_change(const LinkChange& change) { return apply_link_change(layout_, change, table_); }

  Layout layout_ = get_or_throw(make_layout({}));
  LinkTable table_ = get_or_throw(make_link_table(layout_, 4));
};

TEST_F(LinkTableTest, SiteCutCoversNodesMonitorsAndEtcd) {
  ASSERT_TRUE(apply_change({.source = "main", .target = "dr", .is_cut = true}));
  EXPECT_TRUE(table_["dr2"]["main1"].is_cut);
  EXPECT_TRUE(table_["monitor1"]["etcd2"].is_cut);
  EXPECT_TRUE(table_["etcd2"]["etcd1"].is_cut);
  EXPECT_FALSE(table_["etcd3"]["etcd1"].is_cut);
  EXPECT_FALSE(table_["main1"]["main2"].is_cut);
}

TEST_F(LinkTableTest, OneWayChangeKeepsReverseDirection) {
  ASSERT_TRUE(apply_change({.source = "main1", .target = "dr", .is_cut = true, .is_one_way = true}));
  EXPECT_TRUE(table_["main1"]["dr1"].is_cut);
  EXPECT_FALSE(table_["dr1"]["main1"].is_cut);
  EXPECT_FALSE(table_["main2"]["dr1"].is_cut);
}

TEST_F(LinkTableTest, HealKeepsOnlyRoundTrip) {
  ASSERT_TRUE(apply_change({"main1", "dr1", 30, 1, 100, /*is_cut=*/true}));
  ASSERT_TRUE(apply_change({.source = "dr", .target = "main", .is_healed = true}));
  EXPECT_EQ(nlohmann::json(table_["main1"]["dr1"]), nlohmann::json(LinkConditions{.delay_ms = 15}));
}

TEST_F(LinkTableTest, RejectsInvalidChanges) {
  EXPECT_FALSE(apply_change({.source = "main1", .target = "main2", .is_cut = true}));
  EXPECT_FALSE(apply_change({.source = "main", .target = "dr", .round_trip_ms = std::nan("")}));
  EXPECT_FALSE(apply_change({.source = "main", .target = "dr", .loss_percent = 101}));
  EXPECT_FALSE(apply_change({.source = "main", .target = "dr", .bandwidth_mbit = -1}));
  EXPECT_FALSE(apply_change({.source = "main", .target = "dr", .flow_mbit = 1, .flow_period = 0}));
  EXPECT_THAT(apply_change({.source = "main1", .target = "all", .egress_mbit = 100}).error().message,
              HasSubstr("--intra-site-links"));
}

TEST_F(LinkTableTest, ChangesIntraSiteLinksOnlyWhenNamed) {
  layout_ = get_or_throw(make_layout({.has_intra_site_links = true}));
  ASSERT_TRUE(apply_change({.source = "main", .target = "all", .is_cut = true}));
  EXPECT_FALSE(table_["main1"]["main2"].is_cut);
  ASSERT_TRUE(apply_change({.source = "main1", .target = "all", .is_cut = true}));
  EXPECT_TRUE(table_["main2"]["main1"].is_cut);
  EXPECT_FALSE(table_["main2"]["main3"].is_cut);
  ASSERT_TRUE(apply_change({.source = "main", .target = "main", .round_trip_ms = 1}));
  EXPECT_EQ(table_["main2"]["main3"].delay_ms, 0.5);
  ASSERT_TRUE(apply_change({.source = "all", .target = "all", .is_healed = true}));
  EXPECT_FALSE(table_["main2"]["main1"].is_cut);
}

TEST_F(LinkTableTest, GivesEachSenderOneEgressCap) {
  layout_ = get_or_throw(make_layout({.has_intra_site_links = true}));
  ASSERT_TRUE(apply_change({.source = "main", .target = "all", .egress_mbit = 100}));
  EXPECT_EQ(table_["main1"]["main2"].egress_mbit, 100);
  EXPECT_EQ(table_["main1"]["main2"].egress_group, table_["main1"]["dr1"].egress_group);
  EXPECT_NE(table_["main1"]["dr1"].egress_group, table_["main2"]["dr1"].egress_group);
  EXPECT_EQ(table_["dr1"]["main1"].egress_mbit, 0);
}

}  // namespace
}  // namespace sitelog::local_cluster
