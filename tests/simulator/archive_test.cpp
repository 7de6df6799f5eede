// The archive under the faults of its locations. ArchiveSites checks every trim.
#include "archive/state/coordinator.h"
#include "simulator/archive_scenario.h"
#include "simulator/final_checks.h"
#include "simulator/standard_cluster.h"

namespace sitelog::simulator {
namespace {

using Fault = ArchiveSites::Fault;
using testing::Contains;
using testing::HasSubstr;

constexpr std::size_t kMain = 0;
constexpr std::size_t kDr = 1;

class ArchiveTest : public StandardClusterTest {
 protected:
  ArchiveTest() {
    world_.scenario.storage.database.keep_payloads_in_log = true;
    world_.scenario.payload_retention_bytes = 0;
  }

  void start_archiving() {
    start_cluster();
    ASSERT_TRUE(wait_for_trim("main1"));
  }

  consensus::ArchiveStatus get_status() { return get_archive_status(world_, get_cluster()); }
  Lsn get_start_lsn(const std::string& name) { return get_node(name).get_storage().get_start_lsn(); }

  // Waits until the node has trimmed all the log that it has now.
  bool wait_for_trim(const std::string& name, Duration timeout = 40s) {
    const Lsn end_lsn = get_node(name).get_storage().get_end_lsn();
    return wait_until(timeout, [&] { return get_start_lsn(name) > end_lsn; });
  }

  void set_only_site(const std::string& site) {
    consensus::ArchiveCommand command;
    command.set_only_site(site);
    submit_archive_command(world_, get_cluster(), command);
  }
  void set_stopped(bool is_stopped) {
    consensus::ArchiveCommand command;
    command.set_is_stopped(is_stopped);
    submit_archive_command(world_, get_cluster(), command);
  }

  void store_objects(std::size_t index, const std::map<std::string, std::string>& objects) {
    for (const auto& [name, bytes] : objects) get_or_throw(sites_.get_store(index).replace(name, bytes));
  }

  void skip_log(const std::vector<std::string>& destroyed_nodes = {}) {
    consensus::ArchiveCommand command;
    command.set_skips_unreadable_log(true);
    command.mutable_destroyed_nodes()->Add(destroyed_nodes.begin(), destroyed_nodes.end());
    submit_archive_command(world_, get_cluster(), command);
    run_for(200ms);
  }
  bool wait_for_problem(const std::string& text, Duration timeout = 30s) {
    return wait_until(timeout,
                      [&] { return testing::Value(get_status().problems(), Contains(HasSubstr(text))); });
  }
  void set_outage(bool has_outage) {
    for (const std::size_t index : {kMain, kDr})
      sites_.set_fault(index, has_outage ? Fault::kOutage : Fault::kNone);
  }

  // Returns the names of the log objects, in LSN order.
  std::vector<std::string> list_object_names(std::size_t index) {
    const std::string prefix = archive::format_log_prefix(archive::get_last_branch_id(get_status().state()));
    return get_or_throw(sites_.get_store(index).list_after(prefix, "", SIZE_MAX));
  }
  bool has_object(std::size_t index, const std::string& name) {
    return sites_.get_store(index).read_range(name, 0, 1).has_value();
  }
  void wait_for_trim_of_all_nodes() {
    for (const auto& node : get_cluster().get_nodes()) ASSERT_TRUE(wait_for_trim(node->get_name()));
  }

  // Afterwards both nodes of dr are voters, and need over 20 s more for the old log.
  void return_empty_site() {
    run_for(3s);  // The stores apply the log, so that little of it accompanies a checkpoint.
    for (SimulatedNode* node : find_nodes("dr"))
      node->replace_disk(std::make_unique<SimulatedDisk>(world_.random));
    set_copy_interval(400ms);
    start_processes("dr");
    ASSERT_TRUE(wait_until(30s, [&] { return world_.statistics.rebuild_count == 2; }));
    run_for(3s);
    for (SimulatedNode* node : find_nodes("dr"))
      ASSERT_FALSE(node->get_storage().get_log().get_missing_ranges().empty());
  }
  void set_copy_interval(Duration interval) {
    for (SimulatedNode* node : find_nodes("main")) node->get_copies().set_chunk_interval(interval);
  }
  void configure_backfill() {
    config_.replication.window_bytes = config_.replication.max_uncommitted_bytes = 16 * kKiB;
    config_.site_loss_rule = "ANY 1 OF standbys";
    world_.scenario.retained_log_bytes = 16 * kKiB;
    world_.scenario.checkpoint_bytes = 8 * kKiB;
  }
  // No member has the old log afterwards.
  void lose_old_log() {
    run_for(30s);
    get_cluster().stop_load();
    ASSERT_NO_FATAL_FAILURE(return_empty_site());
    for (SimulatedNode* node : find_nodes("main"))
      node->replace_disk(std::make_unique<SimulatedDisk>(world_.random));
    get_cluster().start_load();
    ASSERT_TRUE(wait_for_confirmation(60s));
    set_copy_interval(1ms);
    start_processes("main");
    run_for(10s);
  }

  // Ends the load, and checks both locations.
  void check_locations() {
    get_cluster().stop_load();
    run_for(6s);
    ASSERT_TRUE(wait_until(60s, [&] { return have_archives_caught_up(world_, get_cluster()); }))
        << get_status().DebugString();
    sites_.check_locations(get_status().state());
  }
  // Also checks every node's payloads.
  void check_archives() {
    ASSERT_NO_FATAL_FAILURE(check_locations());
    ASSERT_TRUE(wait_until(30s, [&] { return have_replicas_converged(world_, get_cluster()); }));
    check_replicas(world_, get_cluster());
  }

  ArchiveSites& sites_ = world_.archives.emplace(std::array<std::string, 2>{"main", "dr"}, world_.log_oracle);
};

TEST_P(ArchiveTest, StandbysUploadWithinFiveSecondsAndAnIdleClusterLogsNothing) {
  ASSERT_NO_FATAL_FAILURE(start_archiving());
  const consensus::ArchiveStatus status = get_status();
  for (const consensus::ArchiveEntry& entry : status.state().archives()) {
    EXPECT_THAT(entry.uploader(), testing::StartsWith(entry.site()));
    EXPECT_NE(entry.uploader(), "main1");
  }
  EXPECT_FALSE(wait_until(10s, [&] { return get_status().lag_ms() > 5000; }));
  ASSERT_NO_FATAL_FAILURE(check_archives());
  run_for(2s);
  const Lsn end_lsn = get_node("main1").get_storage().get_end_lsn();
  run_for(20s);
  EXPECT_EQ(get_node("main1").get_storage().get_end_lsn(), end_lsn);
}

// Catches: trim_after_one_archive, trim_unarchived_log
TEST_P(ArchiveTest, OutageStopsTrimmingButNoCommit) {
  world_.scenario.storage.database.keep_payloads_in_log = GetParam() % 2 == 0;
  ASSERT_NO_FATAL_FAILURE(start_archiving());
  sites_.set_fault(kDr, Fault::kOutage);
  EXPECT_FALSE(wait_for_trim("main1", 15s));
  EXPECT_TRUE(wait_for_confirmation(1s));
  EXPECT_THAT(get_status().problems(), Contains(HasSubstr("site dr fails")));
  EXPECT_GT(get_status().lag_ms(), 10'000);
  EXPECT_TRUE(get_status().has_seconds_until_full());
  sites_.set_fault(kDr, Fault::kNone);
  EXPECT_TRUE(wait_for_trim("main1"));
  check_archives();
}

TEST_P(ArchiveTest, LagOfASmallWriteContinuesInANewEpoch) {
  ASSERT_NO_FATAL_FAILURE(start_archiving());
  ASSERT_NO_FATAL_FAILURE(check_locations());
  sites_.set_fault(kDr, Fault::kOutage);
  get_cluster().start_load();
  ASSERT_TRUE(wait_for_confirmation(5s));
  get_cluster().stop_load();
  run_for(20s);
  kill_processes("main1");
  ASSERT_TRUE(wait_for_new_epoch(10s));
  ASSERT_TRUE(wait_until(10s, [&] { return !get_status().archives().empty(); }));
  const auto& storage = get_node(get_record().primary()).get_storage();
  const Lsn start_lsn = consensus::History(get_record()).get_last_start_lsn();
  // Only a frame of the new epoch advances log time.
  ASSERT_TRUE(wait_until(5s, [&] { return storage.get_commit_lsn() > start_lsn; }));
  run_for(300ms);
  const consensus::ArchiveStatus status = get_status();
  ASSERT_LT(status.archives(kDr).lag_bytes(), 64 * kKiB);
  EXPECT_GT(status.archives(kDr).lag_ms(), 15'000);
  EXPECT_LT(status.archives(kMain).lag_ms(), 5000);
}

TEST_P(ArchiveTest, LocationWithoutLogIsAProblem) {
  start_cluster();
  auto& storage = get_node("main1").get_storage();
  const archive::Coordinator coordinator(
      std::nullopt, get_record(), {"main", "dr"}, storage.get_log(), storage.get_commit_lsn(),
      [](const auto& /*key*/, const auto& /*value*/) {}, TimePoint{});
  EXPECT_THAT(coordinator.make_status().problems(), Contains(HasSubstr("site dr holds no log yet")));
}

// Catches: count_object_without_read_back
TEST_P(ArchiveTest, LostOrTruncatedWriteDoesNotCount) {
  ASSERT_NO_FATAL_FAILURE(start_archiving());
  for (const Fault fault : {Fault::kLostWrite, Fault::kTruncatedWrite}) {
    sites_.set_fault(kDr, fault);
    EXPECT_FALSE(wait_for_trim("main1", 6s));
    sites_.set_fault(kDr, Fault::kNone);
    EXPECT_TRUE(wait_for_trim("main1"));
  }
  check_archives();
}

// Catches: archive_uncommitted_log
TEST_P(ArchiveTest, UploadsOnlyCommittedLog) {
  ASSERT_NO_FATAL_FAILURE(start_archiving());
  for (SimulatedNode* node : find_nodes("dr")) node->add_flush_delay(400ms);
  const archive::BranchId branch = archive::get_last_branch_id(get_status().state());
  EXPECT_FALSE(wait_until(10s, [&] {
    return get_or_throw(archive::find_last_log_object(sites_.get_store(kMain), branch)) >
           get_node("main1").get_storage().get_commit_lsn();
  }));
}

TEST_P(ArchiveTest, EmptiedLocationIsFilledFromTheOther) {
  ASSERT_NO_FATAL_FAILURE(start_archiving());
  sites_.empty_location(kDr);
  run_for(3s);
  check_archives();
}

// Catches: trust_emptied_archive
TEST_P(ArchiveTest, LocationWithAnotherIdIsFilledAlthoughItHasTheLastObject) {
  ASSERT_NO_FATAL_FAILURE(start_archiving());
  run_for(4s);
  const archive::BranchId branch = archive::get_last_branch_id(get_status().state());
  const Lsn first_lsn = get_or_throw(archive::list_log_objects(sites_.get_store(kDr), branch, {}, 1)).at(0);
  std::map<std::string, std::string> objects = sites_.get_store(kDr).copy_objects();
  objects.erase(std::string(archive::kLocationIdName));
  objects.erase(archive::format_log_object_name(branch, first_lsn));
  sites_.empty_location(kDr);
  store_objects(kDr, objects);
  check_archives();
}

// Catches: trust_stale_archive
TEST_P(ArchiveTest, StaleCopyOfAnIdleLocationIsFilled) {
  ASSERT_NO_FATAL_FAILURE(start_archiving());
  const std::map<std::string, std::string> objects = sites_.get_store(kDr).copy_objects();
  ASSERT_NO_FATAL_FAILURE(check_archives());
  sites_.empty_location(kDr);
  store_objects(kDr, objects);
  check_archives();
}

TEST_P(ArchiveTest, StaleCopyIsNotExtendedUnderLoad) {
  ASSERT_NO_FATAL_FAILURE(start_archiving());
  for (int count = 0; count < 3; ++count) {
    const std::map<std::string, std::string> objects = sites_.get_store(kDr).copy_objects();
    run_for(6s);
    sites_.empty_location(kDr);
    store_objects(kDr, objects);
    run_for(7s);
  }
  check_archives();
}

TEST_P(ArchiveTest, ObjectsInAnEmptyMountPointDoNotCountForTheVolume) {
  ASSERT_NO_FATAL_FAILURE(start_archiving());
  for (int count = 0; count < 3; ++count) {
    const std::map<std::string, std::string> objects = sites_.get_store(kDr).copy_objects();
    sites_.empty_location(kDr);
    run_for(2500ms);
    sites_.empty_location(kDr);
    store_objects(kDr, objects);
    run_for(7s);
  }
  check_archives();
}

// Catches: fill_across_missing_object
TEST_P(ArchiveTest, ReplacementDoesNotCountWhileItsSourceLacksAnObject) {
  ASSERT_NO_FATAL_FAILURE(start_archiving());
  run_for(4s);
  for (const auto& node : get_cluster().get_nodes()) ASSERT_TRUE(wait_for_trim(node->get_name()));
  const archive::BranchId branch = archive::get_last_branch_id(get_status().state());
  const std::vector<Lsn> end_lsns =
      get_or_throw(archive::list_log_objects(sites_.get_store(kMain), branch, {}, 2));
  const std::map<std::string, std::string> objects = sites_.get_store(kMain).copy_objects();
  sites_.allow_unarchived_trims();
  sites_.get_store(kMain).remove_object(archive::format_log_object_name(branch, end_lsns.back()));
  sites_.empty_location(kDr);
  run_for(15s);
  EXPECT_LE(Lsn{get_status().hold_lsn()}, end_lsns.front());
  EXPECT_THAT(get_status().problems(), Contains(HasSubstr("archive verify")));
  store_objects(kMain, objects);
  check_archives();
}

TEST_P(ArchiveTest, OneArchiveRuleTrimsByTheNamedSiteOnly) {
  ASSERT_NO_FATAL_FAILURE(start_archiving());
  sites_.allow_unarchived_trims();
  sites_.set_fault(kMain, Fault::kOutage);
  set_only_site("main");
  EXPECT_FALSE(wait_for_trim("main1", 10s));
  set_only_site("dr");
  EXPECT_TRUE(wait_for_trim("main1"));
  sites_.set_fault(kMain, Fault::kNone);
  set_only_site("");
  check_archives();
}

// Catches: archive_without_branches
TEST_P(ArchiveTest, ForcedPromotionStartsABranchAndLeavesTheDiscardedLog) {
  ASSERT_NO_FATAL_FAILURE(start_archiving());
  const archive::BranchId parent = archive::get_last_branch_id(get_status().state());
  kill_processes("dr2");
  run_for(8s);
  consensus::Operation operation;
  operation.set_primary("dr2");
  operation.set_accept_data_loss(true);
  for (const char* name : {"main1", "main2", "main3", "main4", "dr1"}) {
    kill_processes(name);
    operation.add_destroyed_nodes(name);
  }
  start_processes("dr2");
  run_for(12s);
  get_cluster().submit_operation(operation);
  ASSERT_TRUE(wait_for_new_epoch(30s));
  const Lsn fork_lsn{get_record().history().rbegin()->start_lsn()};
  start_processes("all");
  ASSERT_TRUE(wait_for_confirmation(60s));
  run_for(5s);
  ASSERT_NO_FATAL_FAILURE(check_archives());
  const archive::Branch branch =
      archive::make_branch(get_status().state(), get_status().state().branches_size() - 1);
  EXPECT_EQ(branch.parent, parent);
  EXPECT_EQ(branch.fork_lsn, fork_lsn);
  EXPECT_GT(get_or_throw(archive::find_last_log_object(sites_.get_store(kDr), parent)), fork_lsn);
}

// Catches: accept_report_of_other_branch
TEST_P(ArchiveTest, PrimaryIgnoresAReportOfAnotherBranch) {
  ASSERT_NO_FATAL_FAILURE(start_archiving());
  const consensus::ArchiveState state = get_status().state();
  node::NodeStorage& storage = get_node("main1").get_storage();
  archive::Coordinator coordinator(state, get_record(), {}, storage.get_log(), storage.get_commit_lsn(),
                                   [](const auto&, const auto&) {}, {});
  const consensus::ArchiveEntry& entry = state.archives(0);
  archive::NodeReport node;
  consensus::LocationReport& location = *node.report.add_locations();
  location.set_site(entry.site());
  location.set_location_id(entry.location_id());
  location.set_is_uploader(true);
  location.set_generation(state.generation());
  location.mutable_end()->set_lsn(state.head().lsn() + 1);
  for (const std::uint64_t branch_epoch : {1, 0}) {
    node.report.set_branch_epoch(branch_epoch);
    coordinator.handle_report(entry.uploader(), node);
    EXPECT_EQ(coordinator.get_state().head().lsn() > state.head().lsn(), branch_epoch == 0);
  }
}

TEST_P(ArchiveTest, OperatorSkipsAFrameThatIsDamagedOnEveryNode) {
  ASSERT_NO_FATAL_FAILURE(start_archiving());
  for (const std::size_t index : {kMain, kDr}) sites_.set_fault(index, Fault::kOutage);
  run_for(3s);
  const Lsn lsn = get_node("main1").get_storage().get_end_lsn();
  run_for(10s);
  for (const auto& node : get_cluster().get_nodes())
    node->get_disk().flip_log_bit(node->get_storage().get_log(), lsn);
  for (const std::size_t index : {kMain, kDr}) sites_.set_fault(index, Fault::kNone);
  run_for(5s);
  EXPECT_THAT(get_status().problems(), Contains(HasSubstr("sitelog archive skip")));
  consensus::ArchiveCommand command;
  command.set_skips_unreadable_log(true);
  submit_archive_command(world_, get_cluster(), command);
  EXPECT_TRUE(wait_for_trim("main1"));
  ASSERT_EQ(get_status().state().gaps_size(), 1);
  EXPECT_LE(Lsn{get_status().state().gaps(0).begin_lsn()}, lsn);
  check_archives();
}

TEST_P(ArchiveTest, StopLeavesAGapOnlyIfLogWasTrimmedMeanwhile) {
  const bool keeps_payloads = GetParam() % 2 == 0;
  world_.scenario.storage.database.keep_payloads_in_log = keeps_payloads;
  world_.scenario.retained_log_bytes = keeps_payloads ? kGiB : 16 * kKiB;
  ASSERT_NO_FATAL_FAILURE(start_archiving());
  sites_.allow_unarchived_trims();
  set_stopped(true);
  run_for(1s);
  const std::size_t object_count = sites_.get_store(kMain).copy_objects().size();
  EXPECT_EQ(wait_for_trim("main1", 15s), !keeps_payloads);
  EXPECT_EQ(sites_.get_store(kMain).copy_objects().size(), object_count);
  set_stopped(false);
  EXPECT_TRUE(wait_for_trim("main1"));
  EXPECT_EQ(get_status().state().gaps_size(), keeps_payloads ? 0 : 1);
  check_archives();
}

// Catches: trim_without_checking_objects
TEST_P(ArchiveTest, OlderObjectThatALocationLacksIsUploadedAgainBeforeItsLogIsTrimmed) {
  world_.scenario.storage.database.keep_payloads_in_log = GetParam() % 2 == 0;
  ASSERT_NO_FATAL_FAILURE(start_archiving());
  kill_processes("main4");  // The others retain the log for it.
  run_for(25s);
  const std::vector<std::string> names = list_object_names(kDr);
  const std::string& name = names.at(names.size() - 6);
  sites_.get_store(kDr).remove_object(name);
  start_processes("main4");
  EXPECT_TRUE(wait_for_trim("main1"));
  EXPECT_TRUE(has_object(kDr, name));
  check_archives();
}

TEST_P(ArchiveTest, UploaderNoticesTheLossOfAnObjectBeforeItsLastOne) {
  ASSERT_NO_FATAL_FAILURE(start_archiving());
  kill_processes("main4");  // No trim checks the object.
  run_for(10s);
  const std::vector<std::string> names = list_object_names(kDr);
  ASSERT_TRUE(wait_until(10s, [&] { return list_object_names(kDr).size() > names.size(); }));
  sites_.get_store(kDr).remove_object(names.back());
  EXPECT_TRUE(wait_until(20s, [&] { return has_object(kDr, names.back()); }));
}

TEST_P(ArchiveTest, StopDuringAFillKeepsTheLogThatOneLocationHolds) {
  ASSERT_NO_FATAL_FAILURE(start_archiving());
  kill_processes("main4");
  const Lsn lsn = get_node("main1").get_storage().get_end_lsn();
  run_for(15s);
  const std::string old_id = get_status().state().archives(kDr).location_id();
  sites_.allow_unarchived_trims();
  sites_.empty_location(kDr);
  ASSERT_TRUE(wait_until(10s, [&] { return get_status().state().archives(kDr).location_id() != old_id; }));
  sites_.set_fault(kDr, Fault::kLostWrite);
  set_stopped(true);
  world_.scenario.retained_log_bytes = 16 * kKiB;
  run_for(20s);
  const LsnRanges stored_log = archive::list_stored_ranges(get_node("main1").get_storage().get_log());
  EXPECT_TRUE(contains_range(stored_log, {lsn, Lsn{get_status().state().archived_lsn()}}));
}

// Catches: skip_log_that_a_member_has
TEST_P(ArchiveTest, SkipIsRefusedWhileAnUnreachableMemberMayHaveTheLog) {
  const bool is_destroyed = GetParam() % 2 == 0;
  ASSERT_NO_FATAL_FAILURE(start_archiving());
  set_outage(true);
  run_for(3s);
  const Lsn lsn = get_node("main1").get_storage().get_end_lsn();
  run_for(10s);
  kill_processes("main4");
  for (const auto& node : get_cluster().get_nodes()) {
    if (node->is_open()) node->get_disk().flip_log_bit(node->get_storage().get_log(), lsn);
  }
  set_outage(false);
  ASSERT_TRUE(wait_for_problem("only the unreachable main4 may have"));
  EXPECT_THAT(get_status().problems(), testing::Not(Contains(HasSubstr("archive skip"))));
  skip_log();
  skip_log({"main3", "main4"});
  EXPECT_EQ(get_status().state().gaps_size(), 0);
  if (is_destroyed) skip_log({"main4"});
  start_processes("main4");
  ASSERT_NO_FATAL_FAILURE(check_locations());
  EXPECT_EQ(get_status().state().gaps_size(), is_destroyed ? 1 : 0);
}

TEST_P(ArchiveTest, NoGapIsMadeOfLogThatThePrimaryIsStillCopying) {
  configure_backfill();
  ASSERT_NO_FATAL_FAILURE(start_archiving());
  sites_.allow_unarchived_trims();
  world_.scenario.retained_log_bytes = kGiB;
  set_stopped(true);
  run_for(30s);
  get_cluster().stop_load();
  ASSERT_NO_FATAL_FAILURE(return_empty_site());
  consensus::Operation switchover;
  switchover.set_primary("dr1");
  get_cluster().submit_operation(switchover);
  ASSERT_TRUE(wait_until(10s, [&] { return get_record().primary() == "dr1" && get_status().has_state(); }));
  ASSERT_TRUE(overlaps_range(get_node("dr1").get_storage().get_log().get_missing_ranges(),
                             {Lsn{get_status().state().head().lsn()}, Lsn::max()}));
  set_stopped(false);
  for (int count = 0; count < 25; ++count) skip_log();
  set_copy_interval(1ms);
  ASSERT_NO_FATAL_FAILURE(check_archives());
  EXPECT_EQ(get_status().state().gaps_size(), 0);
}

TEST_P(ArchiveTest, ArchiveStartsAfterTheLossOfOldPayloads) {
  configure_backfill();
  world_.archives.reset();
  start_cluster();
  ASSERT_NO_FATAL_FAILURE(lose_old_log());
  kill_processes("all");
  world_.archives.emplace(std::array<std::string, 2>{"main", "dr"}, world_.log_oracle);
  start_processes("all");
  ASSERT_TRUE(wait_for_confirmation(60s));
  ASSERT_NO_FATAL_FAILURE(check_locations());
  EXPECT_NE(get_status().state().gaps_size(), 0);
}

TEST_P(ArchiveTest, OperatorSkipsUnarchivedLogThatNoMemberCanCopy) {
  configure_backfill();
  ASSERT_NO_FATAL_FAILURE(start_archiving());
  set_outage(true);
  ASSERT_NO_FATAL_FAILURE(lose_old_log());
  set_outage(false);
  ASSERT_TRUE(wait_for_problem("sitelog archive skip"));
  EXPECT_EQ(get_status().state().gaps_size(), 0);
  // The segments that dr has copied can divide the lost log.
  for (int count = 0; count < 10 && wait_for_problem("sitelog archive skip", 10s); ++count) skip_log();
  ASSERT_NO_FATAL_FAILURE(check_locations());
  EXPECT_NE(get_status().state().gaps_size(), 0);
}

TEST_P(ArchiveTest, OperatorSkipsAnOldObjectThatIsLostEverywhere) {
  ASSERT_NO_FATAL_FAILURE(start_archiving());
  run_for(6s);
  const std::vector<std::string> names = list_object_names(kMain);
  ASSERT_NO_FATAL_FAILURE(wait_for_trim_of_all_nodes());
  get_cluster().stop_load();
  run_for(15s);
  sites_.get_store(kMain).remove_object(names.at(1));
  sites_.empty_location(kDr);
  sites_.set_fault(kMain, Fault::kOutage);
  ASSERT_TRUE(wait_for_problem("which an unreachable location may have"));
  skip_log();
  ASSERT_EQ(get_status().state().gaps_size(), 0) << "the location that did not answer has most of that log";
  sites_.set_fault(kMain, Fault::kNone);
  run_for(15s);
  ASSERT_TRUE(wait_for_problem("sitelog archive skip"));
  skip_log();
  get_cluster().start_load();
  EXPECT_TRUE(wait_for_trim("main1"));
  ASSERT_NO_FATAL_FAILURE(check_locations());
  const consensus::ArchiveState state = get_status().state();
  ASSERT_EQ(state.gaps_size(), 1);
  const archive::BranchId branch = archive::get_last_branch_id(state);
  EXPECT_EQ(archive::format_log_object_name(branch, Lsn{state.gaps(0).begin_lsn()}), names.at(0));
  EXPECT_EQ(archive::format_log_object_name(branch, Lsn{state.gaps(0).end_lsn()}), names.at(1));
}

TEST_P(ArchiveTest, SkipAfterARollbackOfBothLocationsArchivesTheLogThatMembersStillHave) {
  ASSERT_NO_FATAL_FAILURE(start_archiving());
  const std::map<std::string, std::string> objects = sites_.get_store(kMain).copy_objects();
  const std::string dr_id = sites_.get_store(kDr).copy_objects().at(archive::kLocationIdName);
  run_for(6s);
  ASSERT_NO_FATAL_FAILURE(wait_for_trim_of_all_nodes());
  kill_processes("main4");
  const Lsn retained_lsn = get_node("main1").get_storage().get_end_lsn();
  run_for(15s);
  for (const std::size_t index : {kMain, kDr}) {
    sites_.empty_location(index);
    store_objects(index, objects);
  }
  store_objects(kDr, {{archive::kLocationIdName, dr_id}});
  run_for(10s);
  start_processes("main4");
  run_for(5s);
  ASSERT_TRUE(wait_for_problem("sitelog archive skip"));
  skip_log();
  EXPECT_TRUE(wait_for_trim("main1"));
  ASSERT_NO_FATAL_FAILURE(check_locations());
  EXPECT_LE(Lsn{get_status().state().gaps(0).end_lsn()}, retained_lsn);
}

TEST_P(ArchiveTest, StatusShowsTheLastCheckpointReportOfTheCurrentLocation) {
  ASSERT_NO_FATAL_FAILURE(start_archiving());
  const consensus::ArchiveState state = get_status().state();
  node::NodeStorage& storage = get_node("main1").get_storage();
  archive::Coordinator coordinator(state, get_record(), {}, storage.get_log(), storage.get_commit_lsn(),
                                   [](const auto&, const auto&) {}, {});
  const consensus::ArchiveEntry& entry = state.archives(0);
  archive::NodeReport node;
  consensus::LocationReport& location = *node.report.add_locations();
  location.set_site(entry.site());
  location.set_location_id(entry.location_id());
  location.set_is_uploader(true);
  location.mutable_checkpoints()->set_generation(state.generation());
  for (const std::int64_t time_ms : {2000, 1000}) {
    location.mutable_checkpoints()->set_time_ms(time_ms);
    coordinator.handle_report(entry.uploader(), node);
    EXPECT_EQ(coordinator.make_status().archives(0).checkpoint_time_ms(), time_ms);
  }
  EXPECT_THAT(coordinator.make_status().problems(), Contains(HasSubstr("cannot restore the newest writes")));
  location.set_location_id("another");
  location.clear_checkpoints();
  coordinator.handle_report(entry.uploader(), node);
  EXPECT_EQ(coordinator.make_status().archives(0).checkpoint_time_ms(), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ArchiveTest, testing::Range<std::uint64_t>(0, 2));

}  // namespace
}  // namespace sitelog::simulator
