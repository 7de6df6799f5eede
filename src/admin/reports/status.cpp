#include "admin/reports/status.h"

#include <algorithm>
#include <regex>
#include <tuple>

#include "admin/reports/commit_progress.h"
#include "admin/reports/explain.h"
#include "admin/reports/log_copies.h"
#include "admin/reports/process_tables.h"
#include "admin/reports/setting_differences.h"
#include "admin/reports/topology.h"
#include "base/text.h"
#include "consensus/record/cluster_settings.h"
#include "consensus/record/record.h"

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
std::string choose_next_command(const ClusterState& state) {
  const consensus::ClusterView& view = state.view;
  if (!view.next_command().empty() || !view.is_writable() || !state.membership ||
      state.get_node(view.serving_primary()).status().log_health().store_corruption().empty())
    return view.next_command();
  const consensus::Membership& membership = *state.membership;
  const rule::NodeSet intact_nodes = membership.select_nodes([&](std::size_t index) {
    const consensus::NodeStatus& status = state.get_node(membership[index].name).status();
    return status.log_health().store_corruption().empty() && find_health_problem(status).empty();
  }) & state.get_healthy_voters();
  const rule::NodeSet replacements = membership.select_nodes([&](std::size_t index) {
    return membership.get_rule().is_satisfied(index, intact_nodes);
  }) & intact_nodes;
  if (intact_nodes == 0 || replacements != 0) return "";
  // A switchover to a node whose replay is blocked is refused, so it is named only if no other is intact.
  const auto get_rank = [&](const std::string& name) {
    const consensus::NodeStatus& status = state.get_node(name).status();
    const consensus::Member& member = membership.get_member(membership.find_index(name).value());
    return std::tuple(!status.is_replay_paused() && !status.is_replay_stalled(),
                      member.site() == membership.get_configuration().preferred_site(), member.priority());
  };
  const auto names = membership.get_names(intact_nodes);
  return "sitelog switchover --to " + *std::ranges::max_element(names, {}, get_rank);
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
  const std::string risk = find_current_site_loss_risk(state);
  json["survives_site_loss"] = risk.empty();
  json["site_loss_risk"] = risk;
  rows.push_back({"Site loss:", risk.empty() ? "loses no confirmed write" : "AT RISK: " + risk});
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

void add_margins(const ClusterState& state, Json& json, std::vector<TableRow>& rows) {
  const auto primary_index = state.membership->find_index(state.view.serving_primary());
  const auto forecast = state.make_ack_forecast();
  if (!state.view.is_writable() || !primary_index || !forecast) return;
  const rule::Rule rule = forecast->make_ready_rule();
  // If writes already depend on a corrupt standby, its failure is the one that stops them.
  const rule::NodeSet corrupt_nodes = state.find_corrupt_standbys();
  const rule::NodeSet counted_nodes =
      forecast->can_commit(state.get_healthy_voters() & ~corrupt_nodes) ? ~corrupt_nodes : ~rule::NodeSet{0};
  const auto blockers =
      rule::find_write_blockers(rule, *primary_index, state.get_healthy_voters() & counted_nodes);
  // The count is 0 in the first heartbeat of an epoch, which can precede the standbys' acknowledgements.
  json["failures_until_writes_stop"] = nullptr;
  if (const std::size_t count = blockers ? rule::count_nodes(blockers->front()) : 0; count > 0) {
    json["failures_until_writes_stop"] = count;
    rows.push_back({"Writes stop after:",
                    fmt::format("{} more standby failure{}, such as {}", count, count == 1 ? "" : "s",
                                format_pattern(blockers->front(), rule.get_members()))});
  }
  Duration stall{};
  rule::NodeSet irreplaceable_nodes = 0;
  for (std::size_t index = 0; index < state.membership->size(); ++index) {
    if (index == *primary_index) continue;
    const auto delay =
        forecast->estimate_stall(state.get_reachable_nodes() & counted_nodes & ~rule::make_node_set(index));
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
    rows.push_back({"Flow control:", "limiting writes to guaranteed_rate until the standbys catch up"});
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
                         {"failover_blocker", view.failover_blocker()},
                         {"rule", config.rule},
                         {"failures_until_writes_stop", 0},
                         {"expected_stall_ms", nullptr},
                         {"flow_controlled", state.get_primary_status().is_flow_controlled()},
                         {"granted_catch_up_rate", state.get_primary_status().catch_up_rate()},
                         {"clauses", report_clauses(state)},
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
  add_latency_rows(state, rows);
  add_warnings(state, config, report.json, rows);
  report.text = format_table(rows);
  add_node_table(state, config, report);
  add_topology_tables(state, report);
  add_monitor_table(state, config, report);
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
  const auto forecast = state.make_ack_forecast();
  std::string reason;
  if (primary_index && !rule::contains(state.get_reachable_nodes(), *primary_index)) {
    reason = fmt::format("the primary {} does not answer", state.view.serving_primary());
  } else if (!state.view.is_writable() || !primary_index || !forecast) {
    reason = "writes are already stopped: " + state.view.reason();
  } else if (rule::contains(stopped_nodes, *primary_index)) {
    reason = state.view.serving_primary() + " is the primary; run `sitelog switchover` first";
  } else {
    const rule::NodeSet standbys = state.get_healthy_voters() & ~stopped_nodes;
    const rule::NodeSet corrupt_nodes = standbys & state.find_corrupt_standbys();
    reason = forecast->describe_unmet_clauses(standbys);
    if (!reason.empty()) {
      reason = "writes would stop: " + reason;
    } else if (!forecast->describe_unmet_clauses(standbys & ~corrupt_nodes).empty()) {
      reason = "writes would depend on the corrupt store of " +
               rule::format_node_set(corrupt_nodes, state.membership->get_rule().get_members());
    }
  }
  return Report{{{"nodes", names}, {"can_stop", reason.empty()}, {"reason", reason}},
                reason.empty() ? fmt::format("Yes: writes continue without {}.\n", fmt::join(names, ", "))
                               : fmt::format("No: {}.\n", reason),
                reason.empty()};
}

}  // namespace sitelog::admin
