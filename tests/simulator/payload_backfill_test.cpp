// An empty site becomes a voter on a copy of the store, and fetches the old payloads afterwards.
#include "admin/reports/status.h"
#include "simulator/final_checks.h"
#include "simulator/standard_cluster.h"

namespace sitelog::simulator {
namespace {

using testing::HasSubstr;

constexpr std::uint64_t kOldLogBytes = 256 * kKiB;

class PayloadBackfillTest : public StandardClusterTest {
 protected:
  PayloadBackfillTest() {
    config_.replication.window_bytes = config_.replication.max_uncommitted_bytes = 16 * kKiB;
    world_.scenario.retained_log_bytes = 16 * kKiB;
    world_.scenario.payload_retention_bytes = 0;
    world_.scenario.storage.database.keep_payloads_in_log = true;
    world_.scenario.checkpoint_bytes = 8 * kKiB;
  }

  void write_log(std::uint64_t byte_count) {
    const auto get_commit_lsn = [&] {
      return get_node(get_record().primary()).get_storage().get_commit_lsn();
    };
    const Lsn lsn = get_commit_lsn() + byte_count;
    get_cluster().start_load();
    ASSERT_TRUE(wait_until(300s, [&] { return get_commit_lsn() >= lsn; }));
    get_cluster().stop_load();
    run_for(1s);
  }

  // Each block that leaves a node of `target` then takes `interval`.
  void set_copy_interval(const std::string& target, Duration interval) {
    for (SimulatedNode* node : find_nodes(target)) node->get_copies().set_chunk_interval(interval);
  }

  void wipe_nodes(const std::string& target) {
    for (SimulatedNode* node : find_nodes(target))
      node->replace_disk(std::make_unique<SimulatedDisk>(world_.random));
  }

  std::uint64_t get_missing_bytes(const std::string& name) {
    if (!get_node(name).is_open()) return UINT64_MAX;
    return get_node(name).get_replica().make_status().log_health().backfill().missing_payload_bytes();
  }

  // Afterwards both nodes of dr are voters, and need over 20 s more for the old payloads.
  void return_empty_site() {
    wipe_nodes("dr");
    set_copy_interval("main", 400ms);
    set_copy_interval("dr", 1ms);
    start_processes("dr");
    ASSERT_TRUE(wait_until(10s, [&] {
      const admin::Json nodes = get_status().at("nodes");
      return world_.statistics.rebuild_count == 2 && std::ranges::all_of(nodes, [](const admin::Json& node) {
               return node.at("site") != "dr" || (node.at("healthy_voter") && !node.at("backfill").is_null());
             });
    }));
    ASSERT_GT(std::min(get_missing_bytes("dr1"), get_missing_bytes("dr2")), kOldLogBytes / 2);
  }

  // The nodes of main start again once dr has taken over.
  void destroy_main_except_main4() {
    for (const char* name : {"main1", "main2", "main3"}) kill_processes(name);
    for (const char* name : {"main1", "main2", "main3"}) wipe_nodes(name);
    get_cluster().start_load();
    ASSERT_TRUE(wait_for_confirmation(60s));
    get_cluster().stop_load();
    start_processes("main");
  }

  void start_backfill() {
    start_cluster();
    ASSERT_NO_FATAL_FAILURE(write_log(kOldLogBytes));
    return_empty_site();
  }

  void expect_complete_replicas() {
    get_cluster().stop_load();
    set_copy_interval("all", 1ms);
    ASSERT_TRUE(wait_until(60s, [&] { return have_replicas_converged(world_, get_cluster()); }));
    EXPECT_FALSE(has_lost_payloads(world_, get_cluster()));
    check_replicas(world_, get_cluster());
  }

  admin::ClusterState get_state() {
    return get_or_throw(admin::make_cluster_state(get_view("monitor3"), "monitor3"));
  }
  admin::Json get_status() { return admin::report_status(get_state(), config_, "f").json; }

  // Returns the error, which is empty on success.
  std::string run_operation(const consensus::Operation& operation) {
    auto& monitor = dynamic_cast<SimulatedMonitor&>(*find_processes(get_lease_holder()).at(0));
    monitor.submit_operation(operation);
    run_for(5ms);
    EXPECT_TRUE(wait_until(30s, [&] { return monitor.get_operation_result().has_value(); }));
    return monitor.get_operation_result().value().error();
  }

  // Afterwards main1 is the only node of main, and a standby.
  void leave_one_complete_node() {
    config_.nodes.erase(config_.nodes.begin() + 1, config_.nodes.begin() + 4);
    world_.scenario.initial_member_count = config_.nodes.size();
    config_.rule = "ANY 1 OF standbys";
    ASSERT_NO_FATAL_FAILURE(start_backfill());
    consensus::Operation switchover;
    switchover.set_primary("dr1");
    ASSERT_EQ(run_operation(switchover), "");
    run_for(1s);
  }

  std::string remove_member(const std::string& name) {
    consensus::Operation operation;
    operation.set_base_epoch(get_record().epoch());
    *operation.mutable_configuration() = get_record().configuration();
    operation.mutable_configuration()->clear_preferred_site();
    auto& members = *operation.mutable_configuration()->mutable_members();
    members.erase(std::ranges::find(members, name, &consensus::Member::name));
    return run_operation(operation);
  }
};

// Catches: backfill_across_link
TEST_P(PayloadBackfillTest, WritesResumeFirstAndThePayloadsCrossTheLinkOnce) {
  ASSERT_NO_FATAL_FAILURE(start_backfill());
  const std::uint64_t old_log_bytes = get_node("main1").get_storage().get_end_lsn().get_offset();
  get_cluster().start_load();
  EXPECT_TRUE(wait_for_confirmation(1s));
  get_cluster().stop_load();
  run_for(1s);
  EXPECT_EQ(get_status().at("survives_site_loss"), false);
  EXPECT_THAT(get_status().at("site_loss_risk"), HasSubstr("only site main holds"));

  ASSERT_TRUE(wait_until(60s, [&] { return get_status().at("survives_site_loss") == true; }));
  EXPECT_EQ(std::min(get_missing_bytes("dr1"), get_missing_bytes("dr2")), 0);
  expect_complete_replicas();
  EXPECT_LT(world_.statistics.cross_site_copy_bytes, old_log_bytes * 5 / 4);
}

// Catches: forget_missing_log
TEST_P(PayloadBackfillTest, PowerLossesTurnNoMissingPayloadIntoDamage) {
  ASSERT_NO_FATAL_FAILURE(start_backfill());
  get_cluster().start_load();
  for (int count = 0; count < 8; ++count) {
    const std::string name = world_.random.draw_percent(50) ? "dr1" : "dr2";
    const std::uint64_t missing_bytes = get_missing_bytes(name);
    world_.random.draw_percent(50) ? cut_power(name) : kill_processes(name);
    start_processes(name);
    run_for(world_.random.draw_duration(500ms, 3s));
    const consensus::LogHealth health = get_node(name).get_replica().make_status().log_health();
    ASSERT_EQ(health.damaged_segment_count() + health.repaired_segment_count(), 0);
    ASSERT_EQ(health.store_corruption(), "");
    ASSERT_LE(get_missing_bytes(name), missing_bytes);
  }
  expect_complete_replicas();
  EXPECT_EQ(world_.statistics.rebuild_count, 2);
}

TEST_P(PayloadBackfillTest, NodeWhoseRelayCannotCopyFetchesAcrossTheLink) {
  ASSERT_NO_FATAL_FAILURE(start_backfill());
  add_cut("dr1", "main");
  set_copy_interval("main", 1ms);
  EXPECT_TRUE(wait_until(20s, [&] { return get_missing_bytes("dr2") == 0; }));
}

TEST_P(PayloadBackfillTest, LossOfTheCompleteSiteLosesOnlyOldPayloads) {
  config_.site_loss_rule = "ANY 1 OF standbys";
  ASSERT_NO_FATAL_FAILURE(start_backfill());
  const std::uint64_t missing_bytes = get_missing_bytes("dr1");
  ASSERT_NO_FATAL_FAILURE(write_log(16 * kKiB));
  kill_processes("main");
  wipe_nodes("main");
  get_cluster().start_load();
  ASSERT_TRUE(wait_for_confirmation(60s));
  start_processes("main");
  set_copy_interval("all", 1ms);
  get_cluster().stop_load();
  ASSERT_TRUE(wait_until(120s, [&] { return have_replicas_converged(world_, get_cluster()); }));
  check_replicas(world_, get_cluster());
  EXPECT_TRUE(has_lost_payloads(world_, get_cluster()));
  EXPECT_LE(get_missing_bytes("main1"), missing_bytes);
  run_for(2s);
  EXPECT_THAT(get_status().at("site_loss_risk"), HasSubstr("no current node holds"));
}

// Catches: discard_old_segments
TEST_P(PayloadBackfillTest, RebuildOfTheLastCompleteNodeKeepsItsPayloads) {
  config_.site_loss_rule = "ANY 1 OF standbys";
  start_cluster();
  ASSERT_NO_FATAL_FAILURE(write_log(kOldLogBytes));
  const Lsn old_end_lsn = get_node("main4").get_storage().get_end_lsn();
  kill_processes("main4");
  ASSERT_NO_FATAL_FAILURE(write_log(kOldLogBytes));
  ASSERT_NO_FATAL_FAILURE(return_empty_site());
  ASSERT_NO_FATAL_FAILURE(destroy_main_except_main4());
  ASSERT_TRUE(wait_until(60s, [&] { return world_.statistics.rebuild_count == 6; }));
  set_copy_interval("all", 1ms);
  ASSERT_TRUE(wait_until(120s, [&] { return have_replicas_converged(world_, get_cluster()); }));
  EXPECT_GE(get_node("dr1").get_storage().get_log().get_missing_ranges().at(0).begin, old_end_lsn);
  check_replicas(world_, get_cluster());
}

// Catches: discard_stored_payloads
TEST_P(PayloadBackfillTest, NodeThatOnceUsedBlobFilesTakesNoIncompleteStore) {
  config_.site_loss_rule = "ANY 1 OF standbys";
  start_cluster();
  bool& keeps_payloads_in_log = world_.scenario.storage.database.keep_payloads_in_log;
  keeps_payloads_in_log = false;
  kill_processes("main4");
  start_processes("main4");
  ASSERT_TRUE(wait_until(5s, [&] { return get_node("main4").is_open(); }));
  keeps_payloads_in_log = true;
  ASSERT_NO_FATAL_FAILURE(write_log(kOldLogBytes));
  kill_processes("main4");
  const auto count_stored_payloads = [&] {
    std::size_t count = 0;
    get_or_throw(
        get_node("main4").get_disk().store.scan_payloads(Lsn{}, [&](const auto&) { return ++count != 0; }));
    return count;
  };
  const std::size_t payload_count = count_stored_payloads();
  ASSERT_GT(payload_count, 0);
  ASSERT_NO_FATAL_FAILURE(write_log(kOldLogBytes));
  wipe_nodes("dr");
  set_copy_interval("main", 400ms);
  start_processes("dr");
  ASSERT_TRUE(
      wait_until(60s, [&] { return world_.statistics.rebuild_count == 2 && get_voter_count() == 4; }));
  ASSERT_GT(get_missing_bytes("dr1"), kOldLogBytes);
  ASSERT_NO_FATAL_FAILURE(destroy_main_except_main4());
  set_copy_interval("all", 1ms);
  ASSERT_TRUE(wait_until(60s, [&] { return world_.statistics.rebuild_count >= 5; }));
  run_for(30s);
  EXPECT_GE(count_stored_payloads(), payload_count);
}

// Catches: fetch_before_first_heartbeat
TEST_P(PayloadBackfillTest, EmptySiteIsRebuiltAlthoughTheEpochBeganInAShortLog) {
  config_.replication.window_bytes = kOldLogBytes / 2;
  start_cluster();
  ASSERT_NO_FATAL_FAILURE(write_log(1 * kKiB));
  ASSERT_LT(get_node("main1").get_storage().get_end_lsn(), Lsn{config_.replication.window_bytes});
  consensus::Operation switchover;
  switchover.set_primary("main2");
  ASSERT_EQ(run_operation(switchover), "");
  ASSERT_NO_FATAL_FAILURE(write_log(kOldLogBytes));
  ASSERT_NO_FATAL_FAILURE(return_empty_site());
  expect_complete_replicas();
}

// The case of a random run whose final check came before the repair, and reported a lost payload.
TEST_P(PayloadBackfillTest, CopiedDamageIsRepairedOnceAnIntactHolderReturns) {
  start_cluster();
  ASSERT_NO_FATAL_FAILURE(write_log(kOldLogBytes));
  const Lsn lsn = get_node("main1").get_storage().get_database().get_log_payload_ranges().at(0).begin;
  kill_processes("main4");
  kill_processes("dr");
  for (const char* name : {"main1", "main2", "main3"}) {
    log::Log& log = get_node(name).get_storage().get_log();
    get_node(name).get_disk().flip_log_bit(log, lsn);
    log.report_damage(lsn);
  }
  wipe_nodes("dr");
  start_processes("dr");
  ASSERT_TRUE(wait_until(60s, [&] {
    return get_missing_bytes("dr1") == 0 && get_missing_bytes("dr2") == 0 &&
           world_.statistics.rebuild_count == 2;
  }));
  ASSERT_TRUE(find_damaged_frame(get_node("dr1").get_storage().get_log(), lsn));
  start_processes("main4");
  expect_complete_replicas();
  for (SimulatedNode* node : find_nodes("all"))
    EXPECT_EQ(find_damaged_frame(node->get_storage().get_log(), lsn), std::nullopt) << node->get_name();
}

// Catches: remove_last_payload_copy
TEST_P(PayloadBackfillTest, LastCompleteNodeIsNeitherRemovedNorStopped) {
  ASSERT_NO_FATAL_FAILURE(leave_one_complete_node());
  const auto find_stop_refusal = [&] {
    return get_or_throw(admin::report_can_stop(get_state(), {"main1"})).json.at("reason").get<std::string>();
  };
  EXPECT_THAT(find_stop_refusal(), HasSubstr("main1 holds the last reachable copy"));
  ASSERT_THAT(remove_member("main1"), HasSubstr("may hold the last copy"));
  expect_complete_replicas();
  run_for(1s);
  EXPECT_EQ(find_stop_refusal(), "");
}

TEST_P(PayloadBackfillTest, FailoverPrefersACompleteNode) {
  config_.preferred_site = "dr";
  config_.rule = "ANY 2 OF standbys";
  for (config::NodeConfig& node : config_.nodes) node.site = node.name == "main1" ? "dr" : node.site;
  start_cluster();
  ASSERT_NO_FATAL_FAILURE(write_log(kOldLogBytes));
  set_copy_interval("all", 400ms);
  for (const char* name : {"dr1", "dr2"}) {
    wipe_nodes(name);
    start_processes(name);
  }
  ASSERT_TRUE(
      wait_until(20s, [&] { return world_.statistics.rebuild_count == 2 && get_voter_count() == 5; }));
  run_for(1s);
  kill_processes("main1");
  ASSERT_TRUE(wait_for_new_epoch(5s));
  EXPECT_THAT(get_record().primary(), testing::StartsWith("main"));
}

TEST_P(PayloadBackfillTest, EmptyNodeFetchesTheLogIfNoMemberSuppliesACheckpoint) {
  start_cluster();
  ASSERT_NO_FATAL_FAILURE(write_log(64 * kKiB));
  for (SimulatedNode* node : find_nodes("all")) node->get_copies().fail_checkpoints();
  wipe_nodes("dr1");
  start_processes("dr1");
  run_for(60s);
  expect_complete_replicas();
  EXPECT_EQ(world_.statistics.rebuild_count, 0);
}

TEST_P(PayloadBackfillTest, NewStoreBringsPayloadsThatTheMembersHaveMovedToBlobFiles) {
  ASSERT_NO_FATAL_FAILURE(start_backfill());
  set_copy_interval("main", 2s);
  world_.scenario.storage.database.keep_payloads_in_log = false;
  kill_processes("main");
  start_processes("main");
  get_cluster().start_load();
  ASSERT_TRUE(wait_until(120s, [&] {
    return std::ranges::all_of(find_nodes("main"), [](SimulatedNode* node) {
      return node->is_open() && node->get_storage().get_start_lsn() > Lsn{kOldLogBytes};
    });
  }));
  expect_complete_replicas();
  EXPECT_EQ(world_.statistics.rebuild_count, 4);
}

// Catches: forget_log_before_store_flush
TEST_P(PayloadBackfillTest, ExpiredPayloadsAreNotFetched) {
  ASSERT_NO_FATAL_FAILURE(start_backfill());
  set_copy_interval("main", 10s);
  world_.scenario.payload_retention_bytes = 1;
  get_cluster().start_load();
  SimulatedNode& node = get_node("dr2");
  ASSERT_TRUE(wait_until(60s, [&] {
    // Whatever the durable store requires must be in the log, or listed as missing.
    const LsnRanges segments = replication::list_segments(node.get_storage().get_log(), Lsn::max());
    const LsnRanges missing_log = node.get_storage().get_log().get_missing_ranges();
    EXPECT_THAT(subtract_ranges(node.get_storage().get_database().get_log_payload_ranges(),
                                unite_ranges(segments, missing_log)),
                testing::IsEmpty());
    return missing_log.empty() || HasFailure();
  }));
  expect_complete_replicas();
  EXPECT_EQ(world_.statistics.rebuild_count, 2);
  EXPECT_LT(world_.statistics.cross_site_copy_bytes, kOldLogBytes / 2);
}

INSTANTIATE_TEST_SUITE_P(Seeds, PayloadBackfillTest, testing::Range<std::uint64_t>(0, 4));

}  // namespace
}  // namespace sitelog::simulator
