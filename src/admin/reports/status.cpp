#include "admin/reports/status.h"

#include <algorithm>
#include <regex>
#include <tuple>

#include "admin/commit_outlook.h"
#include "admin/reports/archive_status.h"
#include "admin/reports/commit_progress.h"
#include "admin/reports/explain.h"
#include "admin/reports/log_copies.h"
#include "admin/reports/process_tables.h"
#include "admin/reports/recovery_wait.h"
#include "admin/reports/setting_differences.h"
#include "admin/reports/topology.h"
#include "admin/upgrade/upgrade_status.h"
#include "base/text.h"
#include "consensus/record/cluster_settings.h"
#include "consensus/record/record.h"
#include "consensus/recovery/silence_detector.h"

namespace sitelog::admin {
namespace {

// Adds --config to each sitelog command in `text`.
std::string add_config_option(const std::string& text, const std::filesystem::path& config_path) {
  static const std::regex command_pattern(R"(sitelog (rule \w+|member [\w-]+|store \w+|settings \w+|\w+))");
  static const std::regex plain_word_pattern(R"([\w./-]+)");
  std::string path = config_path.string();
  if (!std::regex_match(path, plain_word_pattern))
    path = "'" + std::regex_replace(path, std::regex("'"), R"('\'')") + "'";
  return std::regex_replace(text, command_pattern,
                            "$& --config " + std::regex_replace(path, std::regex(R"(\$)"), "$$$$"));
}

// The monitor replaces a corrupt primary only if the intact members can meet the rule. Otherwise the corrupt
// nodes wait for a switchover, because one intact member is a recovery quorum only as the primary.
std::string advise_switchover(const ClusterState& state) {
  const consensus::Membership& membership = *state.membership;
  const rule::NodeSet intact_nodes = membership.select_nodes([&](std::size_t index) {
    const consensus::NodeCondition& condition = state.get_member(membership[index].name).condition;
    return !condition.has_unusable_store() && condition.find_service_fault() == nullptr;
  }) & state.get_healthy_voters();
  if (intact_nodes == 0 || rule::find_writable_primaries(membership.get_rule(), intact_nodes) != 0) return "";
  // A switchover to a node whose replay is blocked is refused, so it is named only if no other is intact.
  const auto get_rank = [&](const std::string& name) {
    const consensus::Member& member = membership.get_member(membership.find_index(name).value());
    return std::tuple(!state.get_member(name).condition.has_fault(consensus::NodeFault::kBlockedReplay),
                      member.site() == membership.get_configuration().preferred_site(), member.priority());
  };
  const auto names = membership.get_names(intact_nodes);
  return "sitelog switchover --to " + *std::ranges::max_element(names, {}, get_rank);
}

std::string choose_next_command(const ClusterState& state) {
  const consensus::ClusterView& view = state.view;
  const bool is_primary_corrupt = state.get_member(view.serving_primary()).condition.has_unusable_store();
  return view.next_command().empty() && view.is_writable() && state.membership && is_primary_corrupt
             ? advise_switchover(state)
             : view.next_command();
}

void add_rules(const consensus::Membership& membership, Json& json, std::vector<TableRow>& rows) {
  const consensus::Configuration& configuration = membership.get_configuration();
  json["rule"] = membership.get_rule().format();
  json["configured_rule"] = membership.get_normal_rule().format();
  json["site_loss_rule"] = make_optional_string(configuration.site_loss_rule());
  json["site_loss_rule_active"] = configuration.is_site_loss_rule_active();
  json["site_loss_rule_suspended"] = configuration.is_site_loss_rule_suspended();
  if (configuration.is_site_loss_rule_active()) {
    rows.push_back({"Rule:", membership.get_rule().format() + "  (WEAKENED: site_loss_rule is in force)"});
    rows.push_back({"Configured rule:", membership.get_normal_rule().format()});
    return;
  }
  rows.push_back({"Rule:", membership.get_rule().format()});
  if (!configuration.site_loss_rule().empty()) {
    rows.push_back({"Site loss rule:", configuration.site_loss_rule() +
                                           (configuration.is_site_loss_rule_suspended()
                                                ? "  (SUSPENDED by `rule set` until the rule is met)"
                                                : "")});
  }
}

void add_site_loss_risk(const ClusterState& state, Json& json, std::vector<TableRow>& rows) {
  if (state.view.record().primary().empty()) return;
  const SiteLossRisk risk = find_current_site_loss_risk(state);
  json["survives_site_loss"] = risk.reason.empty();
  json["site_loss_risk"] = risk.describe();
  const std::string label = risk.is_unknown ? "UNKNOWN: " : "AT RISK: ";
  rows.push_back({"Site loss:", risk.reason.empty() ? "loses no confirmed write" : label + risk.reason});
}

void add_silence_timeout(const consensus::ClusterRecord& record, config::Config config, Json& json,
                         std::vector<TableRow>& rows) {
  consensus::apply_cluster_settings(record.configuration(), config);
  const Duration timeout = consensus::get_silence_timeout(config.timeouts, record);
  json["silence_timeout_ms"] = to_milliseconds(timeout);
  if (timeout <= config.timeouts.silence_timeout) return;
  rows.push_back({"Backoff:", fmt::format("after {} fast failovers, a silent primary is replaced after {}",
                                          record.fast_failover_count(), format_duration(timeout))});
}

void add_upgrade(const UpgradeStatus& upgrade, Json& json, std::vector<TableRow>& rows) {
  json["feature_level"] = get_number(upgrade.level);
  json["next_upgrade_step"] = make_optional_string(upgrade.next_step);
  std::ranges::move(format_upgrade_rows(upgrade), std::back_inserter(rows));
}

void add_warnings(const ClusterState& state, const config::Config& config, Json& json,
                  std::vector<TableRow>& rows) {
  const consensus::ClusterRecord& record = state.view.record();
  std::vector<std::string> warnings;
  if (!state.view.discovery_refusal().empty())
    warnings.push_back("this view may be partial or out of date: " + state.view.discovery_refusal());
  if (const auto size = consensus::check_record_size(record, config.etcd, consensus::kRecordWarningPercent);
      !size)
    warnings.push_back(size.error().message);
  if (state.membership &&
      !consensus::get_cluster_settings(record.configuration()).contains(config::kPayloadRetentionKey))
    warnings.emplace_back(
        "the record gets its settings once every member is running; until then no payload expires");
  json["setting_differences"] = report_setting_differences(state);
  for (const Json& difference : json["setting_differences"]) warnings.push_back(difference.at("message"));
  json["warnings"] = warnings;
  for (const std::string& warning : warnings) rows.push_back({"Warning:", warning});
}

// Returns the size of the first of `patterns`, or null, and adds a row that names it.
Json add_failure_count(const std::string& label, std::string_view adjective,
                       const Result<consensus::NodePatterns>& patterns, const ClusterState& state,
                       std::vector<TableRow>& rows) {
  // The count is 0 in the first heartbeat of an epoch, which can precede the standbys' acknowledgements.
  const std::size_t count = patterns && !patterns->empty() ? rule::count_nodes(patterns->front()) : 0;
  if (count == 0) return nullptr;
  rows.push_back(
      {label, fmt::format("{} {} standby failure{}, such as {}", count, adjective, count == 1 ? "" : "s",
                          format_pattern(patterns->front(), state.membership->get_rule().get_members()))});
  return count;
}

void add_margins(const ClusterState& state, Json& json, std::vector<TableRow>& rows) {
  const auto outlook = CommitOutlook::create(state);
  if (!state.view.is_writable()) return;
  json["failures_until_writes_stop"] = nullptr;
  if (!outlook) return;
  const consensus::AckForecast& forecast = outlook->get_forecast();
  const rule::Rule& rule = state.membership->get_rule();
  // If writes already depend on a corrupt standby, its failure is the one that stops them.
  const rule::NodeSet corrupt_nodes = state.find_corrupt_standbys();
  const rule::NodeSet counted_nodes =
      forecast.can_commit(state.get_healthy_voters() & ~corrupt_nodes) ? ~corrupt_nodes : ~rule::NodeSet{0};
  const rule::NodeSet voters = state.get_healthy_voters() & counted_nodes;
  json["failures_until_writes_stop"] =
      add_failure_count("Writes stop after:", "more",
                        consensus::find_write_blockers(outlook->make_ready_quorum(), voters), state, rows);
  json["failures_until_writes_need_monitor"] =
      add_failure_count("Writes need a monitor after:", "simultaneous",
                        consensus::find_guard_blockers(outlook->get_newest_quorum(), voters), state, rows);
  Duration stall{};
  rule::NodeSet irreplaceable_nodes = 0;
  for (std::size_t index = 0; index < state.membership->size(); ++index) {
    if (index == outlook->get_primary_index()) continue;
    const auto delay =
        outlook->estimate_stall(state.get_reachable_nodes() & counted_nodes & ~rule::make_node_set(index));
    stall = std::max(stall, delay.value_or(Duration{}));
    if (!delay) irreplaceable_nodes |= rule::make_node_set(index);
  }
  if (irreplaceable_nodes == 0) {
    json["expected_stall_ms"] = to_milliseconds(stall);
    rows.push_back({"Expected stall:",
                    format_rounded_duration(stall) + " if the standby that commits depend on fails now"});
  } else {
    rows.push_back({"Expected stall:", "UNBOUNDED: there is no spare for " +
                                           rule::format_node_set(irreplaceable_nodes, rule.get_members())});
  }
  if (state.get_primary_status().is_flow_controlled())
    rows.push_back({"Flow control:", "limiting writes until the standbys catch up"});
}

}  // namespace

Report report_status(const ClusterState& state, const config::Config& config,
                     const std::filesystem::path& config_path) {
  const consensus::ClusterView& view = state.view;
  const std::string next_command = add_config_option(choose_next_command(state), config_path);
  // A monitor's record is behind the primary if etcd is unreachable, or went backwards.
  const std::uint64_t epoch =
      std::max(view.record().epoch(), state.get_node(view.serving_primary()).status().epoch());
  const bool is_unknown = !state.unknown_reason.empty();
  const std::string& reason = is_unknown ? state.unknown_reason : view.reason();
  Report report{.json = {{"epoch", epoch},
                         {"primary", make_optional_string(view.serving_primary())},
                         {"writable", view.is_writable()},
                         {"state", is_unknown           ? "unknown"
                                   : view.is_writable() ? "writable"
                                                        : "stopped"},
                         {"reason", reason},
                         {"cluster_id", view.record().version() == 0
                                            ? Json()
                                            : Json(fmt::format("{:016x}", view.record().cluster_id()))},
                         {"fence_epoch", std::max(view.record().fence_epoch(), epoch)},
                         {"record_bytes", view.record().ByteSizeLong()},
                         {"max_record_bytes", consensus::get_max_record_bytes(config.etcd)},
                         {"next_command", next_command},
                         {"recovery_wait", report_recovery_wait(view)},
                         {"failover_blocker", view.failover_blocker()},
                         {"rule", config.rule},
                         {"failures_until_writes_stop", 0},
                         {"failures_until_writes_need_monitor", nullptr},
                         {"expected_stall_ms", nullptr},
                         {"flow_controlled", state.get_primary_status().is_flow_controlled()},
                         {"granted_catch_up_rate", state.get_primary_status().catch_up_rate()},
                         {"clauses", report_clauses(state)},
                         {"guard_holding_commits", is_guard_holding_commits(state)},
                         {"write_load", report_write_load(state)},
                         {"commit_breakdown", report_commit_breakdown(state)},
                         {"slow_primary", view.slow_primary()},
                         {"reported_by", make_optional_string(state.monitor_name)}},
                .is_success = view.is_writable()};
  const std::string_view label = is_unknown ? "UNKNOWN" : "STOPPED";
  std::vector<TableRow> rows{
      {"Writes:", view.is_writable() ? "accepted" : fmt::format("{}: {}", label, reason)}};
  if (!next_command.empty()) rows.push_back({"Next:", next_command});
  const std::string primary = view.serving_primary().empty() ? "none" : view.serving_primary();
  rows.push_back({"Primary:", is_unknown ? "unknown" : fmt::format("{}, epoch {}", primary, epoch)});
  if (state.membership) add_rules(*state.membership, report.json, rows);
  if (state.membership && !is_unknown) {
    add_site_loss_risk(state, report.json, rows);
    add_margins(state, report.json, rows);
  }
  if (!view.serving_primary().empty()) {
    rows.push_back({"Failover:", view.failover_blocker().empty()
                                     ? "available"
                                     : "UNAVAILABLE: " + view.failover_blocker()});
  }
  add_silence_timeout(view.record(), config, report.json, rows);
  add_archive_summary(state, config, report.json, rows);
  add_latency_rows(state, rows);
  if (state.membership) add_upgrade(assess_upgrade(state, config), report.json, rows);
  add_warnings(state, config, report.json, rows);
  report.text = format_table(rows);
  add_node_table(state, config, report);
  add_topology_tables(state, report);
  add_monitor_table(state, config, report);
  add_gateway_table(state, report);
  return report;
}

Result<Report> report_can_stop(const ClusterState& state, const std::vector<std::string>& names) {
  rule::NodeSet stopped_nodes = 0;
  for (const std::string& name : names) {
    const Result<std::size_t> index = state.find_member_index(name);
    if (!index) return tl::unexpected(index.error());
    stopped_nodes |= rule::make_node_set(*index);
  }
  const auto primary_index = state.membership->find_index(state.view.serving_primary());
  const auto outlook = CommitOutlook::create(state);
  std::string reason;
  if (primary_index && !rule::contains(state.get_reachable_nodes(), *primary_index)) {
    reason = fmt::format("the primary {} does not answer", state.view.serving_primary());
  } else if (!state.view.is_writable() || !primary_index) {
    reason = "writes are already stopped: " + state.view.reason();
  } else if (!outlook) {
    reason = "the primary is in another epoch than the record; run the command again";
  } else if (rule::contains(stopped_nodes, *primary_index)) {
    reason = state.view.serving_primary() + " is the primary; run `sitelog switchover` first";
  } else {
    const rule::NodeSet standbys = state.get_healthy_voters() & ~stopped_nodes;
    const rule::NodeSet corrupt_nodes = standbys & state.find_corrupt_standbys();
    reason = outlook->find_commit_blocker(standbys);
    if (reason.empty() && !outlook->find_commit_blocker(standbys & ~corrupt_nodes).empty()) {
      reason = "writes would depend on the corrupt store of " +
               rule::format_node_set(corrupt_nodes, state.membership->get_rule().get_members());
    }
    if (reason.empty()) reason = find_last_payload_holder(state, names);
  }
  return Report{{{"nodes", names}, {"can_stop", reason.empty()}, {"reason", reason}},
                reason.empty() ? fmt::format("Yes: writes continue without {}.\n", fmt::join(names, ", "))
                               : fmt::format("No: {}.\n", reason),
                reason.empty()};
}

}  // namespace sitelog::admin
