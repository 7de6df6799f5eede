// Compares what status, can-stop and the dry runs predict with what the cluster then does.
#include <algorithm>
#include <array>

#include "admin/reports/status.h"
#include "simulator/standard_cluster.h"

namespace sitelog::simulator {
namespace {

using testing::HasSubstr;

enum class Fault : std::uint8_t {
  kNone,
  kKill,
  kLag,
  kHungDisk,
  kFullDisk,
  kPausedReplay,
  kStalledReplay,
  kEmptyNode
};
constexpr std::size_t kFaultCount = 8;
constexpr auto kRules = std::to_array<const char*>({
    "ANY 2 OF standbys AND ANY 1 OF remote",
    "ANY 2 OF standbys AND ANY 1 OF remote AT replayed",
    "ANY 2 OF local AT replayed AND ANY 1 OF remote",
});
// A prediction that writes continue allows for the detection of a failure, and for a slow link.
constexpr Duration kMaxPause = 3s;
// A prediction that writes stop is wrong if one is confirmed this soon.
constexpr Duration kMinPause = 700ms;

class PredictionTest : public StandardClusterTest {
 protected:
  PredictionTest() {
    config_.replication.window_bytes = config_.replication.max_uncommitted_bytes = 4 * kKiB;
  }

  // One window for each round trip is far below the rate of the load.
  void slow_down_fetch(const SimulatedNode& node) {
    for (const auto& source : get_cluster().get_nodes()) world_.network.set_extra_delay(*source, node, 400ms);
  }

  admin::ClusterState get_state() {
    return get_or_throw(admin::make_cluster_state(get_view("monitor3"), "monitor3"));
  }
  admin::Json get_status() { return admin::report_status(get_state(), config_, "f").json; }
  bool can_stop(const std::string& name) {
    return get_or_throw(admin::report_can_stop(get_state(), {name})).is_success;
  }

  // Returns the error, which is empty on success.
  std::string run_dry_run(const consensus::Configuration& configuration) {
    consensus::Operation operation;
    operation.set_is_dry_run(true);
    operation.set_base_epoch(get_record().epoch());
    *operation.mutable_configuration() = configuration;
    auto& monitor = dynamic_cast<SimulatedMonitor&>(*find_processes("monitor3").at(0));
    monitor.submit_operation(operation);
    run_for(5ms);
    return monitor.get_operation_result().value().error();
  }
  bool can_remove(const std::string& name) {
    consensus::Configuration configuration = get_record().configuration();
    auto& members = *configuration.mutable_members();
    members.erase(std::ranges::find(members, name, &consensus::Member::name));
    return run_dry_run(configuration).empty();
  }

  void inject_fault(const std::string& name, Fault fault) {
    SimulatedNode& node = get_node(name);
    if (fault == Fault::kKill) node.kill();
    if (fault == Fault::kHungDisk) node.add_flush_stall(1);
    if (fault == Fault::kFullDisk) node.add_full_disk(1);
    if (fault == Fault::kPausedReplay) node.set_replay_paused(true);
    if (fault == Fault::kStalledReplay) node.add_replay_stall(1);
    if (fault == Fault::kLag || fault == Fault::kEmptyNode) slow_down_fetch(node);
    if (fault == Fault::kEmptyNode) {
      node.replace_disk(std::make_unique<SimulatedDisk>(world_.random));
      node.start();
    }
  }

  // Also works after stop_load.
  bool wait_for_new_write(Duration timeout) {
    const std::size_t first_id = get_cluster().get_write_count();
    const auto& answers = world_.ledger_oracle.get_answers();
    TimePoint next_send_time = world_.scheduler.get_time();
    return wait_until(timeout, [&] {
      if (answers.lower_bound(first_id) != answers.end()) return true;
      if (world_.scheduler.get_time() >= next_send_time) {
        get_cluster().send_requests();
        next_send_time += 100ms;
      }
      return false;
    });
  }

  bool does_dr_hold_confirmed_log() {
    const Lsn commit_lsn{get_node("main1").get_replica().make_status().commit_lsn()};
    return std::ranges::any_of(std::array{"dr1", "dr2"}, [&](const char* name) {
      return get_node(name).is_open() && get_node(name).get_storage().get_flushed_lsn() >= commit_lsn;
    });
  }
};

// The seed selects one combination of a fault, a rule and a load; the rest is random.
TEST_P(PredictionTest, PredictionsMatchTheOutcomeOfStoppingAStandby) {
  Random& random = world_.random;
  config_.rule = kRules.at(GetParam() / kFaultCount % kRules.size());
  const bool is_idle = GetParam() / kFaultCount / kRules.size() % 2 == 1;
  const bool is_local = config_.rule == kRules.back();
  start_cluster();
  run_for(3s);
  inject_fault(is_local ? "main3" : "dr2", static_cast<Fault>(GetParam() % kFaultCount));
  inject_fault("main4", static_cast<Fault>(random.draw_index(kFaultCount)));
  run_for(5s);
  if (is_idle) get_cluster().stop_load();
  run_for(3s);

  const std::string name = is_local ? "main2" : "dr1";
  const admin::Json status = get_status();
  SCOPED_TRACE(admin::report_status(get_state(), config_, "f").text);
  EXPECT_EQ(status.at("survives_site_loss"), does_dr_hold_confirmed_log());
  const bool is_stop_approved = can_stop(name);
  const bool is_removal_approved = can_remove(name);
  const bool is_writable = status.at("writable");
  ASSERT_EQ(wait_for_new_write(is_writable ? kMaxPause : kMinPause), is_writable);
  if (!is_writable) {
    EXPECT_FALSE(is_stop_approved);
    return;
  }

  kill_processes(name);
  run_for(50ms);
  const bool do_writes_continue = wait_for_new_write(is_stop_approved ? kMaxPause : kMinPause);
  EXPECT_EQ(is_stop_approved, do_writes_continue);
  const admin::Json& stall_ms = status.at("expected_stall_ms");
  // Only a pause between kMinPause and kMaxPause makes both verdicts right, and status must predict it.
  if (is_removal_approved && !is_stop_approved && !do_writes_continue) {
    EXPECT_TRUE(stall_ms.is_number() && stall_ms < to_milliseconds(kMaxPause));
    EXPECT_TRUE(wait_for_new_write(kMaxPause - kMinPause));
  } else {
    EXPECT_EQ(is_removal_approved, do_writes_continue);
  }
  if (!do_writes_continue) {
    EXPECT_EQ(status.at("failures_until_writes_stop"), 1);
    EXPECT_TRUE(stall_ms.is_null() || stall_ms > to_milliseconds(kMinPause));
  }
  if (stall_ms.is_null()) return;
  ASSERT_LT(stall_ms, to_milliseconds(300s));
  EXPECT_TRUE(wait_for_new_write(kMaxPause + 2 * std::chrono::milliseconds(stall_ms.get<int>())));
}

INSTANTIATE_TEST_SUITE_P(Seeds, PredictionTest,
                         testing::Range<std::uint64_t>(0, 2 * kFaultCount * kRules.size()));

class DirectedPredictionTest : public PredictionTest {};

TEST_P(DirectedPredictionTest, IdlePrimaryRefusesWritesThatItsRemoteVotersCouldNotAcknowledge) {
  config_.rule = kRules.at(1);
  start_cluster();
  run_for(3s);
  get_cluster().stop_load();
  run_for(1s);
  for (const char* name : {"dr1", "dr2"}) inject_fault(name, Fault::kEmptyNode);
  for (const char* name : {"dr1", "dr2"}) get_node(name).allow_log_from_start();
  run_for(4s);
  EXPECT_EQ(get_status().at("writable"), false);
  EXPECT_THAT(get_status().at("next_command").get<std::string>(), HasSubstr("wait for the standbys"));
  EXPECT_EQ(get_status().at("survives_site_loss"), false);
  EXPECT_THAT(get_node("main1").get_clients().get_serving_state().write_refusal,
              testing::ContainsRegex("dr1 is .* behind, about [0-9]+ s left"));

  ASSERT_TRUE(wait_until(300s, [&] { return get_status().at("writable") == true; }));
  EXPECT_TRUE(wait_for_new_write(kMaxPause));
  run_for(3s);
  EXPECT_EQ(get_status().at("survives_site_loss"), true);

  for (const char* name : {"dr1", "dr2"}) inject_fault(name, Fault::kPausedReplay);
  run_for(3s);
  EXPECT_THAT(get_status().at("reason").get<std::string>(), HasSubstr("dr1 is not replaying"));
  get_node("dr2").set_replay_paused(false);
  run_for(500ms);
  EXPECT_TRUE(wait_for_new_write(kMaxPause));
}

TEST_P(DirectedPredictionTest, IdlePrimaryRefusesWritesWhileItsRemoteVotersCopyACheckpoint) {
  config_.rule = kRules.at(1);
  world_.scenario.checkpoint_bytes = 64 * kKiB;
  world_.scenario.chunk_interval = 500ms;
  start_cluster();
  get_cluster().stop_load();
  run_for(1s);
  for (const char* name : {"dr1", "dr2"}) inject_fault(name, Fault::kEmptyNode);
  run_for(4s);
  ASSERT_TRUE(get_node("dr1").get_replica().make_status().catch_up().is_rebuilding());
  EXPECT_EQ(get_status().at("writable"), false);
  EXPECT_THAT(get_status().at("next_command").get<std::string>(), HasSubstr("wait for the standbys"));
  EXPECT_EQ(get_status().at("survives_site_loss"), false);
  EXPECT_THAT(get_node("main1").get_clients().get_serving_state().write_refusal, HasSubstr("dr1"));

  ASSERT_TRUE(wait_until(300s, [&] { return get_status().at("writable") == true; }));
  EXPECT_TRUE(wait_for_new_write(kMaxPause));
}

TEST_P(DirectedPredictionTest, WritesOfTheSiteLossRuleAreAtRiskUntilAnotherSiteHoldsThem) {
  config_.site_loss_rule = "ANY 1 OF standbys";
  start_cluster();
  for (const char* name : {"dr1", "dr2"}) kill_processes(name);
  ASSERT_TRUE(wait_until(15s, [&] { return is_rule_weakened(); }));
  run_for(3s);
  get_cluster().restore_normal_rule();
  ASSERT_TRUE(wait_until(3s, [&] { return !is_rule_weakened(); }));
  run_for(1s);
  EXPECT_THAT(get_status().at("site_loss_risk").get<std::string>(), HasSubstr("outside site main"));

  slow_down_fetch(get_node("dr1"));
  start_processes("dr1");
  ASSERT_TRUE(wait_until(120s, [&] { return get_status().at("survives_site_loss") == true; }));
  EXPECT_TRUE(does_dr_hold_confirmed_log());
}

TEST_P(DirectedPredictionTest, HealthyClusterUnderLoadIsNeverReportedAtRisk) {
  start_cluster();
  EXPECT_FALSE(
      wait_until(2s, [&] { return get_status().at("survives_site_loss") == false || !can_stop("dr1"); }));
}

TEST_P(DirectedPredictionTest, ChangeThatNeedsAPausedReplayIsRefused) {
  start_cluster();
  consensus::Configuration new_rule = get_record().configuration();
  new_rule.set_rule("ALL OF remote AT replayed");
  consensus::Configuration new_level = get_record().configuration();
  new_level.set_rule("ALL OF remote");
  new_level.mutable_members(5)->set_ack_level("replayed");
  EXPECT_EQ(run_dry_run(new_rule), "");
  EXPECT_EQ(run_dry_run(new_level), "");
  get_cluster().stop_load();
  inject_fault("dr2", Fault::kPausedReplay);
  run_for(300ms);
  EXPECT_THAT(run_dry_run(new_rule), HasSubstr("dr2 is not replaying"));
  EXPECT_THAT(run_dry_run(new_level), HasSubstr("dr2 is not replaying"));
}

INSTANTIATE_TEST_SUITE_P(Seeds, DirectedPredictionTest, testing::Range<std::uint64_t>(1, 3));

}  // namespace
}  // namespace sitelog::simulator
