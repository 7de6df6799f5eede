// Reports and operations, on constructed cluster states.
#include <gmock/gmock.h>

#include <set>

#include "admin/doctor/host_stop.h"
#include "admin/operations/forced_promotion.h"
#include "admin/operations/operations.h"
#include "admin/operations/record_setup.h"
#include "admin/reports/audit.h"
#include "admin/reports/explain.h"
#include "admin/reports/history.h"
#include "admin/reports/recovery_wait.h"
#include "admin/reports/status.h"
#include "admin/reports/verify.h"
#include "admin/reports/view_check.h"
#include "consensus/health/ack_forecast.h"
#include "consensus/health/payload_copies.h"
#include "consensus/quorum/view.h"
#include "consensus/record/cluster_settings.h"

namespace sitelog::admin {
namespace {

using testing::HasSubstr;

constexpr std::uint64_t kEndLsn = 1000 * kMiB;

// A healthy default cluster in epoch 1, with primary main1.
class ReportTest : public testing::Test {
 protected:
  ReportTest() {
    config.preferred_site = "main";
    config.site_loss_rule = "ANY 1 OF standbys";
    config.monitors.push_back({"monitor1", "main"});
    for (const rule::Member& member : make_default_members())
      config.nodes.push_back({{member.name, member.site, member.name + ":1"}});
    record = get_or_throw(consensus::make_initial_record(config, 1));
    add_epoch();
    for (const config::NodeConfig& node : config.nodes) {
      consensus::NodeStatus& status = nodes.emplace_back(consensus::NodeState{node.name}).status;
      status.set_is_registered(true);
      status.set_cluster_id(record.cluster_id());
      status.set_epoch(1);
      status.set_received_lsn(kEndLsn);
      status.set_flushed_lsn(kEndLsn);
      status.set_token(nodes.size());
      status.set_is_token_listed(true);
      if (node.name != "main1") get_primary_status().add_healthy_voters(node.name);
    }
    open_view(consensus::make_full_roles(nodes.size(), 0));
    get_primary_status().set_is_serving(true);
    set_acked_lsns(std::vector(nodes.size(), kEndLsn));
  }

  void add_epoch() {
    record.set_epoch(record.epoch() + 1);
    record.set_fence_epoch(record.epoch());
    consensus::EpochEntry& entry = *record.add_history();
    entry.set_epoch(record.epoch());
    entry.set_primary("main1");
    *entry.mutable_configuration() = record.configuration();
  }

  // Lists each node with its current token.
  void open_view(const consensus::ViewRoles& roles) {
    std::vector<consensus::NodeIdentity> identities(nodes.size());
    for (std::size_t index = 0; index < nodes.size(); ++index)
      identities[index].set_token(nodes[index].status.token());
    const consensus::View view =
        consensus::make_view(make_default_members(), Epoch{1}, get_primary_status().open_views_size() + 1,
                             Lsn{}, roles, identities);
    *get_primary_status().add_open_views() = view;
  }

  consensus::PrimaryStatus& get_primary_status() { return *nodes.front().status.mutable_primary(); }

  void set_acked_lsns(const std::vector<std::uint64_t>& lsns) {
    get_primary_status().clear_acked_logs();
    for (std::size_t index = 0; index < lsns.size(); ++index) {
      consensus::AckedLog& log = *get_primary_status().add_acked_logs();
      log.set_node(config.nodes[index].name);
      log.set_flushed_lsn(lsns[index]);
      log.set_token(nodes[index].status.token());
      consensus::write_ack_delays(consensus::kZeroAckDelays, log);
    }
  }

  ClusterState make_state() {
    nodes.back().record = record;
    return get_or_throw(make_cluster_state(make_view_from_nodes(nodes), ""));
  }

  Report make_audit_report(const std::vector<std::uint64_t>& acked_lsns) {
    node::AuditResponse audit;
    audit.set_is_found(true);
    audit.set_epoch(1);
    audit.set_lsn(100);
    audit.mutable_acked_lsns()->Add(acked_lsns.begin(), acked_lsns.end());
    return get_or_throw(report_audit(make_state(), "t1", audit));
  }

  config::Config config;
  consensus::ClusterRecord record;
  std::vector<consensus::NodeState> nodes;
};

TEST_F(ReportTest, HostCanStopOnlyIfAMonitorAndAMajorityOfEtcdRemain) {
  ClusterState state = make_state();
  for (const char* name : {"monitor1", "monitor2"}) {
    consensus::MonitorView& monitor = *state.view.add_monitors();
    monitor.set_name(name);
    monitor.set_is_reachable(true);
    monitor.mutable_status()->set_is_etcd_reachable(true);
  }
  Findings etcd_findings{{Severity::kOk, "a:1"}, {Severity::kOk, "b:1"}, {Severity::kOk, "c:1"}};
  const auto check_host = [&] {
    return report_can_stop_hosts(get_or_throw(report_can_stop(state, {"dr1"})), state,
                                 {{"dr1"}, {"monitor2"}, {"b:1"}}, etcd_findings)
        .text;
  };
  EXPECT_THAT(check_host(), testing::AllOf(HasSubstr("Yes"), HasSubstr("dr1, monitor2, etcd at b:1")));
  state.view.mutable_monitors(0)->mutable_status()->set_is_etcd_reachable(false);
  EXPECT_THAT(check_host(), HasSubstr("No: no other monitor"));
  etcd_findings[2].severity = Severity::kFailure;
  EXPECT_THAT(check_host(), HasSubstr("b:1 would stop, c:1 is unusable"));
  etcd_findings.clear();
  EXPECT_THAT(check_host(), HasSubstr("No: a node's certificate cannot check etcd"));
}

TEST_F(ReportTest, StatusCountsTheFailuresThatStopWrites) {
  EXPECT_EQ(report_status(make_state(), config, "f").json["failures_until_writes_stop"], 2);
  nodes.pop_back();
  const Report report = report_status(make_state(), config, "f");
  EXPECT_TRUE(report.is_success);
  EXPECT_EQ(report.json["nodes"][5]["role"], "unreachable");
  EXPECT_THAT(report.text, HasSubstr("1 more standby failure, such as dr1\n"));
  EXPECT_THAT(report.text, HasSubstr("there is no spare for dr1\n"));
  EXPECT_TRUE(report.json["expected_stall_ms"].is_null());
}

TEST_F(ReportTest, StandbyWithACorruptStoreIsNotReady) {
  nodes.back().status.mutable_log_health()->set_store_corruption("a checksum mismatch");
  const Json status = report_status(make_state(), config, "f").json;
  EXPECT_EQ(status["nodes"][4]["ready"], true);
  EXPECT_EQ(status["nodes"][5]["ready"], false);
  EXPECT_EQ(status["clauses"][0]["available_count"], 4);
  EXPECT_EQ(status["clauses"][1]["available_count"], 1);
}

TEST_F(ReportTest, CanStopCountsNoCorruptStoreAsASpare) {
  EXPECT_TRUE(get_or_throw(report_can_stop(make_state(), {"dr1"})).is_success);
  nodes.back().status.mutable_log_health()->set_store_corruption("a checksum mismatch");
  const Report report = get_or_throw(report_can_stop(make_state(), {"dr1"}));
  EXPECT_FALSE(report.is_success);
  EXPECT_THAT(report.text, HasSubstr("the corrupt store of dr2"));
}

TEST_F(ReportTest, DamagedLogIsNoCopyForASiteLoss) {
  record.set_primary("main1");
  const auto survives_site_loss = [&] {
    return report_status(make_state(), config, "f").json["survives_site_loss"];
  };
  nodes.front().status.set_commit_lsn(kEndLsn);
  nodes[5].status.mutable_log_health()->set_damaged_segment_count(1);
  EXPECT_EQ(survives_site_loss(), true);
  nodes[4].status.mutable_log_health()->set_damaged_segment_count(1);
  EXPECT_EQ(survives_site_loss(), false);
}

TEST_F(ReportTest, UnreachableMemberMayHaveTheOnlyIntactLog) {
  record.set_primary("main1");
  nodes.front().status.set_commit_lsn(kEndLsn);
  for (consensus::NodeState& node : nodes) {
    node.status.mutable_log_health()->set_damaged_segment_count(1);
    node.status.mutable_log_health()->set_repair_error("no peer has a copy");
  }
  EXPECT_EQ(report_status(make_state(), config, "f").json["survives_site_loss"], true);
  nodes.erase(nodes.begin() + 4);
  EXPECT_EQ(report_status(make_state(), config, "f").json["survives_site_loss"], false);
}

TEST_F(ReportTest, SiteLossIsUnknownWhileTheConfirmedLsnIs) {
  record.set_primary("main1");
  nodes.front().status.clear_primary();
  EXPECT_THAT(report_status(make_state(), config, "f").text, HasSubstr("UNKNOWN: the nodes that answer"));
  for (consensus::NodeState& node : nodes) node.status.set_commit_lsn(100);
  EXPECT_EQ(report_status(make_state(), config, "f").json["survives_site_loss"], true);
  nodes.erase(nodes.begin() + 1, nodes.begin() + 5);
  EXPECT_EQ(report_status(make_state(), config, "f").json["survives_site_loss"], false);
}

TEST_F(ReportTest, CanStopKeepsOldPayloadsInTwoSites) {
  consensus::set_missing_payloads({{Lsn{}, Lsn{kMiB}}},
                                  *nodes.back().status.mutable_log_health()->mutable_backfill());
  EXPECT_THAT(report_can_stop(make_state(), {"dr1"})->text, HasSubstr("last reachable copy in site dr"));
  EXPECT_TRUE(report_can_stop(make_state(), {"dr2", "main2"})->is_success);
}

TEST_F(ReportTest, HostHasEveryAddressOfItsProcesses) {
  config.nodes = {{{"main1", "main", "127.0.1.1:1", "127.0.2.1:2"}},
                  {{"dr1", "dr", "127.0.1.2:1", "127.0.2.2:2"}}};
  config.monitors = {{"monitor1", "dr", "127.0.1.2:3", "127.0.1.2:4"}};
  config.etcd.endpoints = {"127.0.2.1:5", "127.0.2.2:5"};
  for (const char* host : {"127.0.1.2", "127.0.2.2"}) {
    const HostedProcesses processes = get_or_throw(find_hosted_processes({}, config, {host}));
    EXPECT_THAT(processes.nodes, testing::ElementsAre("dr1"));
    EXPECT_THAT(processes.monitors, testing::ElementsAre("monitor1"));
    EXPECT_THAT(processes.etcd_endpoints, testing::ElementsAre("127.0.2.2:5"));
  }
}

TEST_F(ReportTest, EmptyNodesAreRestoredAndNotPromoted) {
  for (consensus::NodeState& node : nodes) node.status.Clear();
  EXPECT_THAT(advise_forced_promotion(make_state().view), HasSubstr("sitelog restore"));
  nodes[4].status.set_verified_lsn(100);
  EXPECT_THAT(advise_forced_promotion(make_state().view), HasSubstr("sitelog promote --to dr1"));
}

// Every node has trimmed the first half of the log, which both locations hold.
class ArchiveReportTest : public ReportTest {
 protected:
  ArchiveReportTest() {
    record.set_primary("main1");
    config.archives = {{"main", "file:///main"}, {"dr", "file:///dr"}};
    for (consensus::NodeState& node : nodes) {
      node.status.set_commit_lsn(kEndLsn);
      node.status.set_log_start_lsn(kEndLsn / 2);
      node.status.mutable_release()->set_max_level(2);
      set_archive_tables(config.archives, node.status);
    }
    consensus::ArchiveState& state = *get_archive().mutable_state();
    state.add_branches();
    state.set_archived_lsn(kEndLsn);
    for (const char* site : {"main", "dr"}) {
      consensus::ArchiveEntry& entry = *state.add_archives();
      entry.set_site(site);
      entry.set_location_id(site);
      entry.set_uploader(std::string(site) + "2");
      entry.mutable_end()->set_lsn(kEndLsn);
      get_archive().add_archives()->set_site(site);
    }
  }

  static void set_archive_tables(const std::vector<config::ArchiveConfig>& tables,
                                 consensus::NodeStatus& status) {
    config::Config node_config;
    node_config.archives = tables;
    *status.mutable_file_settings() = consensus::make_file_settings(node_config, "");
  }

  consensus::ArchiveStatus& get_archive() { return *nodes.front().status.mutable_archive(); }
  Json get_status() { return report_status(make_state(), config, "f").json; }
  std::string get_risk() { return get_status().at("site_loss_risk"); }

  // Only main2 has the log's first 100 MiB, which the operator has given up.
  void expect_protection_only_during_backfill() {
    nodes[1].status.set_log_start_lsn(0);
    nodes.back().status.mutable_log_health()->mutable_backfill();
    EXPECT_THAT(get_risk(), HasSubstr("only site main holds"));
    EXPECT_THAT(report_can_stop(make_state(), {"main2"})->text, HasSubstr("the last reachable copy"));
    EXPECT_TRUE(report_can_stop(make_state(), {"dr2"})->is_success);

    nodes.back().status.mutable_log_health()->clear_backfill();
    EXPECT_EQ(get_risk(), "");
    EXPECT_TRUE(report_can_stop(make_state(), {"main2"})->is_success);

    // The backfill has no source.
    nodes.back().status.mutable_log_health()->mutable_backfill();
    nodes[1].status.set_log_start_lsn(kEndLsn / 2);
    EXPECT_EQ(get_risk(), "");
    EXPECT_TRUE(report_can_stop(make_state(), {"main2"})->is_success);
  }
};

TEST_F(ArchiveReportTest, TrimmedLogNeedsWorkingLocationsInTwoSites) {
  EXPECT_EQ(get_risk(), "");
  get_archive().mutable_archives(1)->set_error("no such bucket");
  EXPECT_THAT(get_risk(), HasSubstr("only site main holds 500"));
  get_archive().mutable_archives(1)->clear_error();
  get_archive().mutable_state()->mutable_archives(1)->mutable_end()->set_lsn(400 * kMiB);
  EXPECT_THAT(get_risk(), HasSubstr("only site main holds 100"));
  nodes.back().status.set_log_start_lsn(400 * kMiB);
  EXPECT_EQ(get_risk(), "");
  get_archive().mutable_archives(0)->set_error("no such bucket");
  get_archive().mutable_archives(1)->set_error("no such bucket");
  EXPECT_THAT(get_risk(), HasSubstr("no current node or working archive location holds 400"));
}

TEST_F(ArchiveReportTest, TrimmedLogIsUnknownWithoutTheArchiveStatus) {
  nodes.front().status.clear_archive();
  EXPECT_THAT(get_risk(), HasSubstr("unknown"));
  EXPECT_EQ(get_status().at("survives_site_loss"), false);
}

TEST_F(ArchiveReportTest, StoppedArchiveMattersUntilItsTablesAreRemoved) {
  get_archive().mutable_state()->set_is_stopped(true);
  get_archive().clear_archives();
  EXPECT_NE(get_risk(), "");
  for (consensus::NodeState& node : nodes) set_archive_tables({}, node.status);
  EXPECT_EQ(get_risk(), "");
}

TEST_F(ArchiveReportTest, LogOfARetiredArchiveIsProtectedDuringABackfill) {
  get_archive().mutable_state()->set_is_stopped(true);
  for (consensus::NodeState& node : nodes) set_archive_tables({}, node.status);
  expect_protection_only_during_backfill();
}

TEST_F(ArchiveReportTest, SkippedObjectsAreReportedAsLost) {
  consensus::ArchiveGap& gap = *get_archive().mutable_state()->add_gaps();
  gap.set_end_lsn(100 * kMiB);
  const auto count_unheld_bytes = [&] {
    const consensus::PayloadCopies copies({&get_archive(), /*is_configured=*/true});
    return count_bytes(copies.select_unheld_log(copies.list_trimmed_log(nodes.back().status)));
  };
  // The nodes keep the payloads of an ordinary gap.
  EXPECT_EQ(count_unheld_bytes(), 0U);
  EXPECT_THAT(report_status(make_state(), config, "f").text, testing::Not(HasSubstr("Lost payloads:")));

  gap.set_end_chain(std::string(32, 'c'));
  EXPECT_EQ(count_unheld_bytes(), 100 * kMiB);
  EXPECT_THAT(report_status(make_state(), config, "f").text, HasSubstr("`archive skip` gave up 100"));
  expect_protection_only_during_backfill();
}

TEST_F(ArchiveReportTest, OnlyNodeWithTheLogOfALostArchiveCannotStop) {
  nodes[1].status.set_log_start_lsn(0);
  EXPECT_TRUE(report_can_stop(make_state(), {"main2"})->is_success);
  for (consensus::ArchiveHealth& health : *get_archive().mutable_archives())
    health.set_error("no such bucket");
  EXPECT_THAT(report_can_stop(make_state(), {"main2"})->text, HasSubstr("the last reachable copy of 500"));
  EXPECT_TRUE(report_can_stop(make_state(), {"main3"})->is_success);
}

TEST_F(ArchiveReportTest, UrlThatTheUploaderDoesNotUseIsAProblem) {
  EXPECT_EQ(get_status().at("archive").at("healthy"), true);
  config.archives[1].url = "file:///new";
  const Json archive = get_status().at("archive");
  EXPECT_EQ(archive.at("healthy"), false);
  EXPECT_TRUE(archive.at("archives").at(1).at("url").is_null());
  EXPECT_THAT(archive.at("problems").dump(),
              HasSubstr("dr2, which has other tables than this file: [dr file:///dr"));
}

TEST_F(ArchiveReportTest, DifferingTablesAreReportedUnlessTheReleaseOmitsThem) {
  EXPECT_THAT(get_status().at("setting_differences"), testing::IsEmpty());
  set_archive_tables({}, nodes[2].status);
  EXPECT_THAT(get_status().at("setting_differences").dump(), HasSubstr(R"("[]":["main3"])"));
  nodes[2].status.mutable_release()->set_max_level(1);
  EXPECT_THAT(get_status().at("setting_differences"), testing::IsEmpty());
}

TEST_F(ReportTest, StatusDoesNotShowAnOlderHeartbeatAsLag) {
  nodes.front().status.set_received_lsn(kEndLsn + 8 * kMiB);
  set_acked_lsns({0, 0, 0, 0, 0, kEndLsn + 8 * kMiB - 100});
  EXPECT_EQ(report_status(make_state(), config, "f").json["nodes"][5]["lag_bytes"], 100);
}

TEST_F(ReportTest, StatusNamesTheClauseThatHoldsCommits) {
  const auto get_clauses = [&] { return report_status(make_state(), config, "f").json["clauses"]; };
  set_acked_lsns({0, kEndLsn, kEndLsn - 10, kEndLsn - 20, kEndLsn - 500, kEndLsn - 300});
  EXPECT_EQ(get_clauses(), Json::parse(R"([
    {"text": "ANY 2 OF standbys", "nodes": ["main2", "main3", "main4", "dr1", "dr2"], "required_count": 2,
     "available_count": 5, "pending_bytes": 10, "holding_commits": false},
    {"text": "ANY 1 OF remote", "nodes": ["dr1", "dr2"], "required_count": 1,
     "available_count": 2, "pending_bytes": 300, "holding_commits": true}])"));

  set_acked_lsns({0, kEndLsn, kEndLsn, kEndLsn, kEndLsn, kEndLsn});
  EXPECT_EQ(get_clauses()[0]["holding_commits"], false);
  EXPECT_EQ(get_clauses()[1]["holding_commits"], false);

  get_primary_status().mutable_healthy_voters()->DeleteSubrange(3, 2);
  EXPECT_EQ(get_clauses()[0]["holding_commits"], false);
  EXPECT_EQ(get_clauses()[1]["holding_commits"], true);
  EXPECT_TRUE(get_clauses()[1]["pending_bytes"].is_null());
}

TEST_F(ReportTest, StatusBlamesNoClauseWhileThePrimaryFlushesLast) {
  set_acked_lsns({0, kEndLsn, kEndLsn, kEndLsn, kEndLsn - 300, kEndLsn - 300});
  nodes.front().status.set_flushed_lsn(kEndLsn - 400);
  EXPECT_EQ(report_status(make_state(), config, "f").json["clauses"][1]["holding_commits"], false);
}

TEST_F(ReportTest, StatusEstimatesTheCatchUpTime) {
  get_primary_status().mutable_healthy_voters()->RemoveLast();
  nodes.back().status.set_flushed_lsn(200 * kMiB);
  consensus::CatchUpStatus& catch_up = *nodes.back().status.mutable_catch_up();
  catch_up.set_log_source("dr1");
  catch_up.set_remaining_bytes(800 * kMiB);
  EXPECT_TRUE(
      report_status(make_state(), config, "f").json["nodes"][5]["catch_up"]["remaining_ms"].is_null());
  catch_up.set_bytes_per_second(400 * kMiB);
  const Report report = report_status(make_state(), config, "f");
  EXPECT_EQ(report.json["nodes"][5]["lag_bytes"], 800 * kMiB);
  EXPECT_THAT(report.text, HasSubstr("catching up from dr1: 800.0 MiB to go, 400.0 MiB/s, 2.0 s left"));
}

TEST_F(ReportTest, StatusIgnoresAPrimaryThatAnotherNodeKnowsToBeFenced) {
  record.set_fence_epoch(2);
  const Report report = report_status(make_state(), config, "a $1 'b'.toml");
  EXPECT_FALSE(report.is_success);
  EXPECT_TRUE(report.json["primary"].is_null());
  EXPECT_EQ(report.json["next_command"], R"(sitelog monitor --config 'a $1 '\''b'\''.toml' --name MONITOR)");
}

TEST_F(ReportTest, StatusAdvisesASwitchoverIfTooFewStandbysOfACorruptPrimaryAreIntact) {
  const auto get_next_command = [&](const std::set<std::string>& intact_names) {
    for (consensus::NodeState& node : nodes)
      node.status.mutable_log_health()->set_store_corruption(intact_names.contains(node.name) ? ""
                                                                                              : "a flip");
    ClusterState state = make_state();
    state.view.clear_next_command();  // A view from the nodes advises starting a monitor.
    return report_status(state, config, "f").json["next_command"].get<std::string>();
  };
  EXPECT_EQ(get_next_command({"main3"}), "sitelog switchover --config f --to main3");
  EXPECT_EQ(get_next_command({}), "");
  EXPECT_EQ(get_next_command({"main1", "main3"}), "");
  EXPECT_EQ(get_next_command({"main2", "main3", "main4", "dr1", "dr2"}), "");
  EXPECT_EQ(get_next_command({"main2", "main3"}), "sitelog switchover --config f --to main2");
  nodes.at(1).status.set_is_replay_paused(true);
  EXPECT_EQ(get_next_command({"main2", "main3"}), "sitelog switchover --config f --to main3");
  EXPECT_EQ(get_next_command({"main2"}), "sitelog switchover --config f --to main2");
  nodes.at(1).status.set_is_replay_paused(false);
  nodes.at(1).status.set_is_replay_stalled(true);
  EXPECT_EQ(get_next_command({"main2", "main3"}), "sitelog switchover --config f --to main3");
  nodes.at(2).status.mutable_loss()->set_detail("its log was lost");
  EXPECT_EQ(get_next_command({"main3"}), "");
}

TEST_F(ReportTest, StatusAndHistoryShowAWeakenedRule) {
  record.mutable_configuration()->set_is_site_loss_rule_active(true);
  add_epoch();
  const Report status = report_status(make_state(), config, "f");
  EXPECT_EQ(status.json["rule"], config.site_loss_rule);
  EXPECT_EQ(status.json["configured_rule"], config.rule);
  EXPECT_THAT(status.text, HasSubstr("WEAKENED"));
  const Json epochs = report_history(make_state())->json["epochs"];
  EXPECT_EQ(epochs[0]["rule"], config.rule);
  EXPECT_EQ(epochs[1]["rule"], config.site_loss_rule);
}

TEST_F(ReportTest, CanStopCountsOnlyHealthyVoters) {
  EXPECT_TRUE(report_can_stop(make_state(), {"dr1", "main2"})->is_success);
  EXPECT_FALSE(report_can_stop(make_state(), {"dr1", "dr2"})->is_success);
  EXPECT_FALSE(report_can_stop(make_state(), {"main1"})->is_success);
  EXPECT_FALSE(report_can_stop(make_state(), {"dr3"}));
  get_primary_status().mutable_healthy_voters()->RemoveLast();
  EXPECT_FALSE(report_can_stop(make_state(), {"dr1"})->is_success);
}

TEST_F(ReportTest, CanStopRefusesATakeoverSetOfSuccessors) {
  EXPECT_FALSE(report_can_stop(make_state(), {"main2", "main3"})->is_success);  // They meet site_loss_rule.
  record.mutable_configuration()->clear_site_loss_rule();
  EXPECT_TRUE(report_can_stop(make_state(), {"main2", "main3", "main4"})->is_success);
  EXPECT_THAT(
      report_can_stop(make_state(), {"dr1", "main2", "main3"})->text,
      HasSubstr("No: writes would wait for a monitor and etcd, because main2, main3, dr1 could take over"));
  EXPECT_EQ(report_status(make_state(), config, "f").json["failures_until_writes_need_monitor"], 3);
}

TEST_F(ReportTest, CanStopNeedsACommitSetOfEveryOpenView) {
  nodes[5].status.set_token(100);  // dr2 has rebooted, and only the second view lists its new token.
  set_acked_lsns(std::vector(nodes.size(), kEndLsn));
  open_view(consensus::make_full_roles(nodes.size(), 0));
  EXPECT_FALSE(report_can_stop(make_state(), {"dr1"})->is_success);
  EXPECT_EQ(report_status(make_state(), config, "f").json["nodes"][5]["voter"], false);
  get_primary_status().mutable_open_views()->DeleteSubrange(0, 1);
  EXPECT_TRUE(report_can_stop(make_state(), {"dr1"})->is_success);
  EXPECT_EQ(report_status(make_state(), config, "f").json["nodes"][5]["voter"], true);

  consensus::ViewRoles roles = consensus::make_full_roles(nodes.size(), 0);
  roles.voters = roles.successors &= ~rule::make_node_set(5);
  open_view(roles);
  EXPECT_THAT(report_can_stop(make_state(), {"dr1"})->text,
              HasSubstr("a change of the voters is in progress"));
}

TEST_F(ReportTest, StatusSaysWhenTheGuardHoldsCommits) {
  const auto is_holding = [&] {
    return report_status(make_state(), config, "f").json["guard_holding_commits"];
  };
  set_acked_lsns({0, kEndLsn, kEndLsn - 1, kEndLsn - 1, kEndLsn, kEndLsn - 1});
  EXPECT_EQ(is_holding(), true);
  set_acked_lsns({0, kEndLsn, kEndLsn, kEndLsn - 1, kEndLsn, kEndLsn - 1});
  EXPECT_EQ(is_holding(), false);
}

TEST_F(ReportTest, RebootedNodeIsSuspectUntilAViewListsItsToken) {
  nodes[4].status.set_token(100);
  nodes[4].status.set_is_token_listed(false);
  const Json node = report_status(make_state(), config, "f").json["nodes"][4];
  EXPECT_EQ(node["faults"], Json::array({"unlisted_token"}));
  for (const char* key : {"voter", "healthy_voter", "successor", "ready"}) EXPECT_EQ(node[key], false) << key;
  for (const char* key : {"suspect", "eligible"}) EXPECT_EQ(node[key], true) << key;
}

TEST_F(ReportTest, ForcedPromotionRefusesANamedNodeThatAnythingHears) {
  EXPECT_THAT(make_forced_promotion(make_state(), "dr1", {"dr9"}).error().message,
              HasSubstr("--destroyed: "));
  EXPECT_FALSE(make_forced_promotion(make_state(), "dr1", {"dr1"}));
  const consensus::Operation operation = get_or_throw(make_forced_promotion(make_state(), "dr1", {"main2"}));
  consensus::NodeView node;
  const auto is_allowed = [&] { return check_observations({{"monitor1", node}}, operation, 2s).has_value(); };
  node.set_name("main2");
  EXPECT_TRUE(is_allowed());
  node.mutable_status();
  node.set_silence_ms(1999);
  EXPECT_FALSE(is_allowed());
  node.set_is_refusing(true);
  EXPECT_TRUE(is_allowed());
  node.set_is_reachable(true);
  EXPECT_FALSE(is_allowed());

  node.set_name("main3");
  EXPECT_TRUE(is_allowed());
  consensus::Silence& silence = *node.mutable_status()->add_member_silences();
  silence.set_node("main2");
  node.mutable_status()->add_connected_peers("main2");
  EXPECT_FALSE(is_allowed());
  silence.set_duration_ms(2000);
  EXPECT_TRUE(is_allowed());
  node.mutable_status()->mutable_primary()->set_is_serving(true);
  EXPECT_FALSE(is_allowed());
}

TEST_F(ReportTest, StatusAndCanStopJudgeEachStandbyAtTheLevelOfItsClauses) {
  nodes.back().status.set_is_replay_paused(true);
  EXPECT_TRUE(report_can_stop(make_state(), {"dr1"})->is_success);
  record.mutable_configuration()->set_rule("ANY 4 OF standbys AND ANY 1 OF remote AT replayed");
  EXPECT_THAT(report_can_stop(make_state(), {"dr1"})->text, HasSubstr("dr2 is not replaying"));
  EXPECT_TRUE(report_can_stop(make_state(), {"main2"})->is_success);
  const Report report = report_status(make_state(), config, "f");
  EXPECT_THAT(report.text, HasSubstr("1 more standby failure, such as dr1\n"));
  EXPECT_THAT(report.text, HasSubstr("replay is paused"));
  EXPECT_TRUE(report.json["expected_stall_ms"].is_null());
  EXPECT_EQ(report.json["clauses"][0]["available_count"], 5);
  EXPECT_EQ(report.json["clauses"][1]["available_count"], 1);
  EXPECT_EQ(report.json["nodes"][4]["ready"], true);
  EXPECT_EQ(report.json["nodes"][5]["ready"], false);
}

TEST_F(ReportTest, SiteLossNeedsTheConfirmedLogInTwoSites) {
  const auto get_risk = [&] {
    return report_status(make_state(), config, "f").json["site_loss_risk"].get<std::string>();
  };
  record.set_primary("main1");
  nodes.front().status.set_commit_lsn(kEndLsn);
  for (const std::size_t index : {4, 5}) nodes[index].status.set_flushed_lsn(kEndLsn - 1);
  EXPECT_EQ(get_risk(), "");  // Their heartbeats are older than their acknowledgements.
  for (const std::size_t index : {4, 5}) nodes[index].status.set_token(100 + index);
  EXPECT_THAT(get_risk(), HasSubstr("outside site main"));

  nodes[4].status.set_flushed_lsn(kEndLsn);
  nodes[4].status.set_commit_lsn(kEndLsn);
  EXPECT_EQ(get_risk(), "");
  nodes.erase(nodes.begin(), nodes.begin() + 4);
  EXPECT_THAT(get_risk(), HasSubstr("outside site dr"));
}

TEST_F(ReportTest, AuditChecksTheAcknowledgementsAgainstTheRuleOfTheTransfersEpoch) {
  record.mutable_configuration()->set_rule("ANY 1 OF local");
  add_epoch();
  const Report report = make_audit_report({100, 100, 99, 0, 0, 200});
  EXPECT_TRUE(report.is_success);
  EXPECT_THAT(report.text, HasSubstr("main2 (main, flushed), dr2 (dr, flushed)\n"));
  EXPECT_FALSE(make_audit_report({100, 100, 100, 100, 99, 99}).is_success);
}

TEST_F(ReportTest, AuditNamesTheRecoveryIfNoFrameRecordsTheAcknowledgements) {
  EXPECT_EQ(make_audit_report({}).json["evidence"], "current_state");
  add_epoch();
  EXPECT_EQ(make_audit_report({}).json["recovery_epoch"], 2);
}

TEST_F(ReportTest, OnlyANewRuleOrItsRemovalEndsAnActiveSiteLossRule) {
  record.mutable_configuration()->set_is_site_loss_rule_active(true);
  const auto is_active_after = [&](const RuleChange& change) {
    return get_or_throw(make_rule_change(make_state(), change)).configuration().is_site_loss_rule_active();
  };
  EXPECT_FALSE(is_active_after({.rule = "all of local"}));
  EXPECT_FALSE(is_active_after({.site_loss_rule = ""}));
  EXPECT_TRUE(is_active_after({.site_loss_rule = "all of local"}));
  EXPECT_TRUE(is_active_after({.preferred_site = "dr"}));
  EXPECT_FALSE(make_rule_change(make_state(), {.rule = ""}));
}

TEST_F(ReportTest, SlowestPathOfTheAwaitedCopyLimitsCommits) {
  const auto add_path = [&](std::size_t source_index, const char* peer, std::uint64_t rate,
                            std::uint64_t delay_us) {
    replication::PathStatus& path = *nodes[source_index].status.mutable_replication()->add_paths();
    path.set_peer(peer);
    path.set_bytes_per_second(rate);
    path.set_delay_us(delay_us);
  };
  replication::ReplicationStatus& primary = *nodes.front().status.mutable_replication();
  primary.set_limiting_standby("dr2");
  replication::LiveCopy& copy = *primary.add_copies();
  for (const char* name : {"dr1", "dr2"}) copy.add_destinations(name);
  copy.add_forwarders("main2");
  add_path(0, "main2", kMiB, 100);
  add_path(0, "main3", kMiB, 90'000);
  add_path(0, "dr2", kKiB, 80'000);
  add_path(1, "dr1", kMiB, 7'000);
  add_path(1, "dr2", 0, 70'000);
  add_path(4, "dr2", kMiB, 200);

  const Report report = report_status(make_state(), config, "f");
  EXPECT_THAT(report.text, HasSubstr("dr1+dr2 via main2\n"));
  EXPECT_THAT(report.text, testing::ContainsRegex("main2 -> dr1 +1.0 MiB/s +7.0 ms[^\n]*limits commits"));
  EXPECT_EQ(report.json["paths"].size(), 5);
}

TEST_F(ReportTest, LastResortNeedsAViewThatThisHostConfirms) {
  const auto get_advice = [&](consensus::LastResort last_resort,
                              const std::vector<consensus::NodeState>& direct_nodes,
                              const Result<consensus::EtcdSnapshot>& snapshot = {}) {
    consensus::ClusterView view = make_state().view;
    view.mutable_nodes(0)->set_is_reachable(false);
    view.set_last_resort(last_resort);
    view.mutable_recovery_wait()->set_remedy(consensus::RecoveryWait::FORCED_PROMOTION);
    check_view(
        direct_nodes, [&] { return snapshot; }, view);
    return view.next_command();
  };
  const std::vector standbys(nodes.begin() + 1, nodes.end());
  for (const auto& [last_resort, command] :
       {std::pair{consensus::LAST_RESORT_FORCE_PROMOTION, "--accept-data-loss --dry-run --destroyed main1"},
        {consensus::LAST_RESORT_WEAKEN_RULE, "rule set"}}) {
    EXPECT_THAT(get_advice(last_resort, standbys), HasSubstr(command));
    EXPECT_EQ(get_advice(last_resort, nodes), "sitelog doctor");
    EXPECT_EQ(get_advice(last_resort, {}), "sitelog doctor");
  }

  const auto get_record_advice = std::bind_front(get_advice, consensus::LAST_RESORT_CREATE_RECORD, standbys);
  consensus::ClusterRecord old_record = record;
  record.set_version(record.version() + 1);
  EXPECT_EQ(get_record_advice(consensus::EtcdSnapshot{}), "sitelog store rebuild");
  EXPECT_EQ(get_record_advice(consensus::EtcdSnapshot{old_record}), "sitelog store rebuild");
  EXPECT_EQ(get_record_advice(consensus::EtcdSnapshot{record}), "sitelog doctor");
  EXPECT_EQ(get_record_advice(make_error("timeout")), "sitelog doctor");
}

TEST_F(ReportTest, AdviceToWeakenTheRuleNamesAnUnusableEtcd) {
  for (const bool is_etcd_reachable : {true, false}) {
    consensus::ClusterView view = make_state().view;
    view.set_last_resort(consensus::LAST_RESORT_WEAKEN_RULE);
    view.add_monitors()->mutable_status()->set_is_etcd_reachable(is_etcd_reachable);
    check_view(
        nodes, [] { return Result<consensus::EtcdSnapshot>(); }, view);
    EXPECT_EQ(view.next_command().find("etcd") == std::string::npos, is_etcd_reachable);
  }
}

TEST_F(ReportTest, NodesOfTwoHistoriesGetALogConflictInsteadOfARebuild) {
  const consensus::ClusterRecord common_record = record;
  add_epoch();
  record.set_version(record.version() + 1);
  consensus::ClusterRecord other_record = record;
  other_record.set_version(record.version() + 1);
  other_record.set_claim_id(record.claim_id() + 1);
  other_record.mutable_history()->rbegin()->set_primary("main2");
  nodes[0].record = record;
  nodes[1].record = other_record;
  nodes[2].record = common_record;
  const auto check_conflicts = [&](const consensus::EtcdSnapshot& snapshot,
                                   const std::vector<std::string>& expected_names,
                                   std::uint64_t expected_version) {
    consensus::ClusterView view = make_state().view;
    view.set_last_resort(consensus::LAST_RESORT_CREATE_RECORD);
    check_view(
        nodes, [&] { return snapshot; }, view);
    std::vector<std::string> names;
    for (const consensus::NodeView& node : view.nodes()) {
      if (!node.status().log_conflict().empty()) names.push_back(node.name());
    }
    EXPECT_EQ(names, expected_names);
    EXPECT_EQ(view.record().version(), expected_version);
    EXPECT_THAT(view.next_command(), HasSubstr("Log conflict"));
  };
  check_conflicts({record}, {"main2"}, record.version());
  check_conflicts({common_record}, {"main1", "dr2"}, other_record.version());
  check_conflicts({}, {"main1", "dr2"}, other_record.version());

  // The other history has the highest fence, but the primary of etcd's history is in service.
  nodes[0].status.set_epoch(record.epoch());
  nodes[1].record.set_fence_epoch(record.epoch() + 1);
  consensus::ClusterView view = make_state().view;
  ASSERT_EQ(view.serving_primary(), "");
  view.set_last_resort(consensus::LAST_RESORT_CREATE_RECORD);
  check_view(
      nodes, [&] { return consensus::EtcdSnapshot{record}; }, view);
  EXPECT_EQ(view.serving_primary(), "main1");
}

class TwoHistoriesTest : public ReportTest {
 protected:
  // main1 is writable in one history, and main2 has a newer record of another.
  TwoHistoriesTest() {
    add_epoch();
    record.set_version(record.version() + 1);
    nodes[0].record = nodes[1].record = record;
    nodes[0].status.set_epoch(record.epoch());
    consensus::ClusterRecord& other_record = nodes[1].record;
    other_record.set_version(record.version() + 1);
    other_record.set_claim_id(record.claim_id() + 1);
    other_record.set_fence_epoch(record.epoch() + 1);
    other_record.mutable_history()->rbegin()->set_primary("main2");
  }
};

TEST_F(TwoHistoriesTest, TheyAreReportedWithoutEtcd) {
  for (const auto last_resort : {consensus::LAST_RESORT_NONE, consensus::LAST_RESORT_CREATE_RECORD}) {
    consensus::ClusterView view = make_state().view;
    view.set_last_resort(last_resort);
    check_view(
        nodes, []() -> Result<consensus::EtcdSnapshot> { return make_error("timeout"); }, view);
    EXPECT_THAT(view.next_command(), testing::EndsWith("another history: main2"));
    EXPECT_EQ(view.serving_primary(), "main1");
  }
}

TEST_F(TwoHistoriesTest, ForeignNodeDoesNotHideThem) {
  consensus::ClusterRecord& foreign_record = nodes[2].record = record;
  foreign_record.set_cluster_id(record.cluster_id() + 1);
  foreign_record.set_version(record.version() + 10);
  EXPECT_TRUE(has_conflicting_histories(nodes));
  nodes[1].record = record;
  EXPECT_FALSE(has_conflicting_histories(nodes));
}

TEST_F(ReportTest, RefusesInvalidMemberChanges) {
  record.mutable_configuration()->set_rule("ANY 1 OF (dr1, dr2)");
  EXPECT_THAT(make_member_removal(make_state(), "dr1").error().message, HasSubstr("unknown node \"dr1\""));
  EXPECT_THAT(make_member_removal(make_state(), "main1").error().message, HasSubstr("switchover"));
  EXPECT_THAT(make_member_addition(make_state(), config.nodes[1]).error().message,
              HasSubstr("already a member"));
  EXPECT_THAT(make_member_addition(make_state(), {{"dr3", "dr", "dr2:1"}}).error().message,
              HasSubstr("already has peer_address"));
}

TEST_F(ReportTest, FirstPrimaryMustBeAbleToMeetTheRule) {
  config.rule = "ANY 3 OF remote";
  EXPECT_THAT(check_first_primary(config).error().message, HasSubstr("with main1 as the first primary"));
  config.preferred_site = "dr";
  EXPECT_TRUE(check_first_primary(config));
}

std::vector<ReplicaDigest> make_equal_replicas() {
  node::GetDigestResponse digest;
  digest.set_position("1-100");
  return {{"a", digest}, {"b", digest}, {"c", digest}};
}

TEST(VerifyTest, NamesTheReplicaThatDiffersInAnyField) {
  EXPECT_TRUE(compare_digests(make_equal_replicas()).is_success);
  using Digest = node::GetDigestResponse;
  for (const auto get_field :
       {&Digest::mutable_position, &Digest::mutable_log_digest, &Digest::mutable_state_digest}) {
    std::vector<ReplicaDigest> replicas = make_equal_replicas();
    *((*replicas.front().digest).*get_field)() = "other";
    const Report report = compare_digests(replicas);
    EXPECT_FALSE(report.is_success);
    EXPECT_EQ(report.json["different_nodes"], Json::array({"a"}));
  }
}

TEST(VerifyTest, FailsIfMoneyIsNotConservedOnEqualReplicas) {
  std::vector<ReplicaDigest> replicas = make_equal_replicas();
  for (ReplicaDigest& replica : replicas) replica.digest->set_balance_sum("1");
  EXPECT_FALSE(compare_digests(replicas).is_success);
}

TEST(VerifyTest, FailsIfAnyReplicaDoesNotAnswer) {
  std::vector<ReplicaDigest> replicas = make_equal_replicas();
  for (ReplicaDigest& replica : replicas) {
    replica.digest = make_error("connection refused");
    EXPECT_FALSE(compare_digests(replicas).is_success);
  }
}

}  // namespace
}  // namespace sitelog::admin
