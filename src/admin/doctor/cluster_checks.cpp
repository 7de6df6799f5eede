#include <algorithm>

#include "admin/commit_outlook.h"
#include "admin/doctor/doctor.h"
#include "admin/operations/record_setup.h"
#include "admin/reports/log_copies.h"
#include "admin/reports/setting_differences.h"
#include "admin/reports/view_check.h"
#include "admin/sites.h"
#include "consensus/record/cluster_settings.h"

namespace sitelog::admin {
namespace {

// Without `missing_copy`, nothing is known of the data, and only the rule is judged.
Finding check_rule(const rule::Rule& rule, std::string_view source,
                   const std::optional<SiteLossRisk>& missing_copy = {}) {
  std::string risk = find_site_loss_risk(rule);
  if (risk.empty() && missing_copy) risk = missing_copy->describe();
  const char* const success_message =
      missing_copy ? "confirmed writes survive the loss of any one site" : "a commit needs two sites";
  return {risk.empty() ? Severity::kOk : Severity::kWarning, "rule",
          fmt::format("{} ({}): {}", rule.format(), source, risk.empty() ? success_message : risk)};
}

// What `sitelog init` would create.
Findings check_file(const config::Config& config) {
  if (const Result<> result = check_first_primary(config); !result)
    return {{Severity::kFailure, "rule", result.error().message}};
  const std::vector<rule::Member> members = config.get_rule_members();
  return {
      check_rule(get_or_throw(rule::Rule::parse(config.rule, members)), "in the file; the record is unknown"),
      {check_stated_sites(members, {}) ? Severity::kOk : Severity::kWarning, "sites", format_sites(members)}};
}

Finding make_finding(const std::string& subject, const std::string& problem,
                     const std::string& success_message) {
  return {problem.empty() ? Severity::kOk : Severity::kFailure, subject,
          problem.empty() ? success_message : problem};
}

Findings compare_with_record(const config::Config& config, const consensus::Membership& membership) {
  Findings findings;
  for (const config::NodeConfig& node : config.nodes) {
    const auto index = membership.find_index(node.name);
    if (!index) {
      findings.push_back({Severity::kWarning, node.name, "is in the file, but is not a member"});
    } else if (membership.get_member(*index).SerializeAsString() !=
               consensus::make_member(node).SerializeAsString()) {
      findings.push_back({Severity::kWarning, node.name,
                          "the file differs from the record, which decides: " +
                              membership.get_member(*index).ShortDebugString()});
    }
  }
  for (const consensus::Member& member : membership.get_configuration().members()) {
    if (!config.find_node(member.name()))
      findings.push_back({Severity::kWarning, member.name(), "is a member, but is not in the file"});
  }
  const auto compare_value = [&](const std::string& key, const std::string& file_value,
                                 const std::string& record_value) {
    if (file_value == record_value) return;
    findings.push_back({Severity::kWarning, key,
                        "the file differs from the record, which decides: " +
                            (record_value.empty() ? "not set" : record_value)});
  };
  const auto format_rule = [&](const std::string& text) {
    return rule::Rule::parse(text, membership.get_rule().get_members())
        .map(&rule::Rule::format)
        .value_or(text);
  };
  const consensus::Configuration& configuration = membership.get_configuration();
  compare_value("rule", format_rule(config.rule), format_rule(configuration.rule()));
  compare_value("site_loss_rule", format_rule(config.site_loss_rule),
                format_rule(configuration.site_loss_rule()));
  compare_value("preferred_site", config.preferred_site, configuration.preferred_site());
  const config::Settings file_settings = config::list_settings(config);
  for (const auto& [key, value] : consensus::get_cluster_settings(configuration))
    compare_value(key, file_settings.at(key), value);
  return findings;
}

}  // namespace

Findings check_cluster(const config::Config& config) {
  const Result<ClusterState> state =
      ClusterClient::create_as(config, select_caller_name(config)).and_then(fetch_checked_state);
  if (!state || !state->membership) return check_file(config);
  const consensus::ClusterView& view = state->view;
  const rule::Rule& rule = state->membership->get_rule();
  const std::string write_problem =
      state->unknown_reason.empty() ? "stopped: " + view.reason() : "unknown: " + state->unknown_reason;
  Findings findings{make_finding("writes", view.is_writable() ? "" : write_problem, "accepted"),
                    make_finding("failover", view.failover_blocker(), "available"),
                    check_rule(rule, "in force", find_missing_site_copy(*state, rule.get_members())),
                    {Severity::kOk, "sites", format_sites(rule.get_members())}};
  if (const auto outlook = CommitOutlook::create(*state)) {
    const consensus::AckForecast& forecast = outlook->get_forecast();
    const rule::NodeSet unready_voters = state->get_healthy_voters() & ~forecast.find_ready_nodes();
    for (std::size_t index = 0; index < rule.get_members().size(); ++index) {
      if (rule::contains(unready_voters, index))
        findings.push_back({Severity::kWarning, "voters", forecast.describe_standby(index)});
    }
  }
  if (!view.slow_primary().empty()) findings.push_back({Severity::kWarning, "latency", view.slow_primary()});
  if (const auto size =
          consensus::check_record_size(view.record(), config.etcd, consensus::kRecordWarningPercent);
      !size)
    findings.push_back({Severity::kWarning, "record", size.error().message});
  for (const auto& [name, member] : state->members) {
    if (member.role == consensus::MemberRole::kUnreachable) continue;
    for (const consensus::NodeCondition::Fault& fault : member.condition.get_faults()) {
      const bool is_warning = fault.kind == consensus::NodeFault::kBlockedReplay;
      findings.push_back({is_warning ? Severity::kWarning : Severity::kFailure, name, fault.describe()});
    }
  }
  for (const Json& difference : report_setting_differences(*state))
    findings.push_back({Severity::kWarning, "settings", difference.at("message")});
  std::ranges::move(check_backups(config, *state), std::back_inserter(findings));
  std::ranges::move(compare_with_record(config, *state->membership), std::back_inserter(findings));
  return findings;
}

}  // namespace sitelog::admin
