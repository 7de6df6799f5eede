// What the faults of standbys cost with the default timeouts, alone and together with the primary's. All
// times are simulated.
#include <array>
#include <functional>

#include "simulator/standard_cluster.h"

namespace sitelog::simulator {
namespace {

constexpr std::array kStandbys{"main2", "main3", "main4", "dr1", "dr2"};

class DefaultTimeoutsTest : public StandardClusterTest {
 protected:
  DefaultTimeoutsTest() {
    config_.timeouts = {};
    world_.scenario.max_disk_jitter = 4ms;
  }

  // Returns the milliseconds until an epoch after the first has confirmed a write.
  std::uint64_t measure_failover_ms() {
    const TimePoint start_time = world_.scheduler.get_time();
    EXPECT_TRUE(
        wait_until(10s, [&] { return world_.ledger_oracle.get_answered_position().epoch > Epoch{1}; }));
    return to_milliseconds(world_.scheduler.get_time() - start_time);
  }
};

// The parameter is the seed, and the index of the standby that fails.
class StandbyFaultTest : public DefaultTimeoutsTest {
 protected:
  using Fault = std::function<void(int count)>;  // A `count` of -1 ends it.

  std::vector<std::pair<std::string, Fault>> list_faults() {
    SimulatedNode* node = &get_node(name_);
    const auto cut_from_own_site = [=, this](int count) {
      for (const SimulatedNode* other : find_nodes(node->get_site())) {
        if (other->get_name() != "main1") add_one_way_cut(name_, other->get_name(), count);
      }
    };
    const auto cut_node_power = [=, this](int count) {
      if (count > 0) return cut_power_silently(name_);
      add_isolation(name_, -1);
      node->start();
    };
    return {{"crash", [=](int count) { count > 0 ? node->kill() : node->start(); }},
            {"pause", [=](int count) { count > 0 ? node->pause() : node->resume(); }},
            {"isolation", [this](int count) { add_isolation(name_, count); }},
            {"cannot send", [this](int count) { add_one_way_cut(name_, "all", count); }},
            {"cannot receive", [this](int count) { add_one_way_cut("all", name_, count); }},
            {"cannot forward", cut_from_own_site},
            {"hung disk", [=](int count) { node->add_flush_stall(count); }},
            {"slow disk", [=](int count) { node->add_flush_delay(count * 200ms); }},
            {"full disk", [=](int count) { node->add_full_disk(count); }},
            {"silent power loss", cut_node_power}};
  }

  // Calls `prepare` before each fault.
  void expect_short_gaps(Duration fault_duration, const std::function<void()>& prepare) {
    for (const auto& [fault_name, add_fault] : list_faults()) {
      prepare();
      add_fault(1);
      EXPECT_LE(measure_max_commit_gap(fault_duration) / 1ms, 50) << name_ << ": " << fault_name;
      add_fault(-1);
      EXPECT_LE(measure_max_commit_gap(1s) / 1ms, 50) << name_ << ": the end of " << fault_name;
      ASSERT_TRUE(wait_until(20s, [&] {
        return std::ranges::count_if(get_record().view().nodes(), &consensus::ViewNode::is_successor) == 5;
      }));
    }
    EXPECT_EQ(get_record().fence_epoch(), 1U);
  }

  const std::string name_ = kStandbys.at(GetParam());
};

TEST_P(StandbyFaultTest, StopsCommitsForAtMost50Ms) {
  start_cluster();
  expect_short_gaps(3s, [] {});
}

// BacklogFaultTest covers a backlog that fills the link.
TEST_P(StandbyFaultTest, StopsCommitsForAtMost50MsWhileABacklogDrains) {
  config_.replication.max_uncommitted_bytes = 2 * kKiB;
  start_cluster();
  expect_short_gaps(1s, [&] {
    world_.scenario.mean_request_interval = 50us;
    run_for(40ms);
    world_.scenario.mean_request_interval = 10ms;
    EXPECT_GT(get_cluster().get_write_count(), world_.ledger_oracle.get_answers().size() + 300);
  });
}

TEST_P(StandbyFaultTest, SlowDiskDoesNotDelayTheFailoverOfASilentPrimary) {
  config_.nodes.front().priority = 2;
  config_.nodes.at(GetParam() + 1).priority = 1;
  start_cluster();
  get_node(name_).add_flush_delay(1500ms);
  cut_power_silently("main1");
  EXPECT_LE(measure_failover_ms(), 500);
  EXPECT_NE(get_record().primary(), name_);
}

INSTANTIATE_TEST_SUITE_P(Standbys, StandbyFaultTest, testing::Range<std::uint64_t>(0, kStandbys.size()));

// The parameter is the seed, and the bit mask of the kStandbys that fail.
class SilentTripleTest : public DefaultTimeoutsTest {};

// Catches: await_silent_nodes
TEST_P(SilentTripleTest, FailoverWaitsForNoSilentNode) {
  config_.nodes.front().priority = 2;
  std::vector<std::string> names{"main1"};
  for (std::size_t index = 0; index < kStandbys.size(); ++index) {
    if (!rule::contains(GetParam(), index)) continue;
    names.emplace_back(kStandbys.at(index));
    config_.nodes.at(index + 1).priority = 1;
  }
  start_cluster();
  for (const std::string& name : names) cut_power_silently(name);
  const TimePoint start_time = world_.scheduler.get_time();
  ASSERT_TRUE(wait_until(1s, [&] { return get_record().fence_epoch() == 2; }));
  EXPECT_TRUE(wait_for_new_epoch(45ms));
  for (const consensus::ViewNode& node : get_record().view().nodes())
    EXPECT_FALSE(node.is_voter() && std::ranges::count(names, node.name()) != 0) << node.name();
  measure_failover_ms();
  EXPECT_LE(to_milliseconds(world_.scheduler.get_time() - start_time), 500);
  EXPECT_LE(measure_max_commit_gap(3s, get_record().primary()) / 1ms, 50);
  EXPECT_EQ(get_record().fence_epoch(), 2U);
}

// Every pair but the two remote standbys, without which the rule cannot be met.
INSTANTIATE_TEST_SUITE_P(Pairs, SilentTripleTest,
                         testing::Values(0b00011, 0b00101, 0b00110, 0b01001, 0b01010, 0b01100, 0b10001,
                                         0b10010, 0b10100));

}  // namespace
}  // namespace sitelog::simulator
