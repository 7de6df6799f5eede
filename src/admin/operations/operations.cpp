#include "admin/operations/operations.h"

#include <thread>

#include "admin/commit_outlook.h"
#include "admin/operations/address_change.h"
#include "admin/operations/address_checks.h"
#include "admin/operations/archive_operations.h"
#include "admin/operations/forced_promotion.h"
#include "admin/reports/log_copies.h"
#include "admin/sites.h"
#include "base/text.h"
#include "consensus/record/cluster_settings.h"
#include "consensus/record/epoch_list.h"

namespace sitelog::admin {
namespace {

using consensus::Configuration;
using consensus::Membership;
using consensus::Operation;

// The standbys acknowledge a new epoch within a few heartbeats.
constexpr Duration kEpochReportTimeout = 1s;
constexpr Duration kEpochPollInterval = 20ms;

// The replacements for a lost site can be added after its old members were removed.
bool has_had_site(const consensus::ClusterRecord& record, const std::string& site) {
  return std::ranges::any_of(consensus::list_epochs(record), [&](const consensus::EpochView& epoch) {
    return epoch.configuration != nullptr &&
           std::ranges::count(epoch.configuration->members(), site, &consensus::Member::site) > 0;
  });
}

Result<std::string> format_canonical_rule(const ClusterState& state, const std::string& text) {
  return rule::Rule::parse(text, state.membership->get_rule().get_members()).map(&rule::Rule::format);
}

std::vector<std::string> list_rule_warnings(const ClusterState& state, const Operation& operation,
                                            const consensus::OperationResult& result) {
  const Result<Membership> membership = Membership::parse(operation.configuration());
  const auto primary_index = membership ? membership->find_index(result.primary()) : std::nullopt;
  if (!primary_index) return {};
  std::string risk = find_site_loss_risk(membership->get_rule(), rule::make_node_set(*primary_index));
  if (risk.empty()) risk = find_missing_site_copy(state, membership->get_rule().get_members()).describe();
  if (risk.empty()) return {};
  return {risk};
}

// Returns the state once the primary of `epoch` counts every reachable voter, or else the last one seen.
Result<ClusterState> wait_for_epoch(const ClusterClient& client, std::uint64_t epoch) {
  const TimePoint deadline = std::chrono::steady_clock::now() + kEpochReportTimeout;
  while (true) {
    // A fetch that waits for a silent monitor returns a view that is as old as its start.
    const bool is_last_fetch = std::chrono::steady_clock::now() >= deadline;
    Result<ClusterState> state = fetch_initialized_state(client);
    if (!state || is_last_fetch) return state;
    if (state->view.record().epoch() >= epoch && !state->view.serving_primary().empty() &&
        state->select_members(consensus::MemberRole::kLaggingVoter) == 0) {
      return state;
    }
    std::this_thread::sleep_for(kEpochPollInterval);
  }
}

void add_state_warnings(const ClusterClient& client, const ClusterState& old_state, const ClusterState& state,
                        std::vector<std::string>& warnings) {
  for (const consensus::Member& member : state.view.record().configuration().members()) {
    if (old_state.membership->find_index(member.name())) continue;
    if (const auto answer = client.fetch_node_state(member); !answer)
      warnings.push_back(fmt::format("the new member is not running: {}", answer.error().message));
  }
  const auto outlook = CommitOutlook::create(state);
  if (!outlook) return;
  const std::string unmet_clauses =
      outlook->get_forecast().describe_unmet_clauses(state.get_healthy_voters());
  if (unmet_clauses.empty() || state.view.is_writable()) return;
  warnings.push_back("no write can be confirmed yet: " + unmet_clauses);
  if (state.view.record().configuration().is_site_loss_rule_suspended()) {
    warnings.emplace_back(
        "site_loss_rule is suspended until this rule can be met, or until `rule set --site-loss-rule`");
  }
}

Report report_operation(const Operation& operation, const consensus::OperationResult& result,
                        const std::vector<std::string>& warnings) {
  Report report{{{"operation", operation.cause()},
                 {"dry_run", operation.is_dry_run()},
                 {"epoch", result.epoch()},
                 {"primary", result.primary()},
                 {"start_lsn", result.start_lsn()},
                 {"warnings", warnings}},
                operation.is_dry_run()
                    ? fmt::format("Dry run of {}: the primary would be {}. Nothing was changed.\n",
                                  operation.cause(), result.primary())
                    : fmt::format("Completed {}: the primary is {}, in epoch {}.\n", operation.cause(),
                                  result.primary(), result.epoch())};
  if (operation.accept_data_loss()) add_data_loss(result, report);
  for (const std::string& warning : warnings) report.text += fmt::format("Warning: {}.\n", warning);
  return report;
}

}  // namespace

Result<Operation> make_reconfiguration(const ClusterState& state, const Configuration& configuration,
                                       const std::string& cause) {
  if (const auto membership = Membership::parse(configuration); !membership) {
    return make_error("{}: the resulting configuration is invalid: {}", cause, membership.error().message);
  }
  Operation operation;
  operation.set_cause(cause);
  operation.set_base_epoch(state.view.record().epoch());
  *operation.mutable_configuration() = configuration;
  return operation;
}

Result<Operation> make_rule_change(const ClusterState& state, const RuleChange& change) {
  Configuration configuration = state.membership->get_configuration();
  std::string cause = "rule set";  // The history shows the rule itself.
  bool may_stop_writes = change.may_stop_writes;
  if (change.rule) {
    const Result<std::string> text = format_canonical_rule(state, *change.rule);
    if (!text) return tl::unexpected(text.error());
    may_stop_writes |=
        configuration.is_site_loss_rule_active() && *text == state.membership->get_normal_rule().format();
    configuration.set_rule(*text);
    configuration.set_is_site_loss_rule_suspended(true);  // The monitor clears it if the rule can be met.
  }
  if (change.site_loss_rule) {
    const Result<std::string> text =
        change.site_loss_rule->empty() ? "" : format_canonical_rule(state, *change.site_loss_rule);
    if (!text) return make_error("--site-loss-rule: {}", text.error().message);
    configuration.set_site_loss_rule(*text);
    configuration.set_is_site_loss_rule_suspended(false);
    cause += fmt::format(" --site-loss-rule '{}'", *text);
  }
  if (change.rule || configuration.site_loss_rule().empty())
    configuration.set_is_site_loss_rule_active(false);
  if (change.preferred_site) {
    if (state.membership->get_site_nodes(*change.preferred_site) == 0) {
      return make_error(R"(--preferred-site: no member is in site "{}")",
                        make_printable(*change.preferred_site));
    }
    configuration.set_preferred_site(*change.preferred_site);
    cause += " --preferred-site " + *change.preferred_site;
  }
  Result<Operation> operation = make_reconfiguration(state, configuration, cause);
  if (operation) operation->set_may_stop_writes(may_stop_writes);
  return operation;
}

Result<Operation> make_member_addition(const ClusterState& state, const config::NodeConfig& node,
                                       const std::string& stated_site) {
  Configuration configuration = state.membership->get_configuration();
  for (const consensus::Member& member : configuration.members()) {
    if (member.name() == node.name) return make_error("node {} is already a member", node.name);
    if (member.peer_address() == node.peer_address) {
      return make_error("member {} already has peer_address {}; remove it first", member.name(),
                        node.peer_address);
    }
  }
  if (!stated_site.empty() && stated_site != node.site) {
    return make_error(R"(--site is "{}", but the file has site = "{}" for node {})",
                      make_printable(stated_site), node.site, node.name);
  }
  if (stated_site.empty() && !has_had_site(state.view.record(), node.site)) {
    return make_error(
        R"(node {0} would be the first member in site "{1}", which needs --site {1}{2})", node.name,
        node.site,
        format_suggestion(node.site, rule::get_site_names(state.membership->get_rule().get_members())));
  }
  *configuration.add_members() = consensus::make_member(node);
  return make_reconfiguration(state, configuration, "member add " + node.name);
}

Result<Operation> make_member_removal(const ClusterState& state, const std::string& name) {
  return state.find_member_index(name).and_then([&](std::size_t index) -> Result<Operation> {
    if (name == state.view.serving_primary())
      return make_error("{} is the primary; run `sitelog switchover` first", name);
    Configuration configuration = state.membership->get_configuration();
    configuration.mutable_members()->DeleteSubrange(static_cast<int>(index), 1);
    return make_reconfiguration(state, configuration, "member remove " + name);
  });
}

Result<Operation> make_member_change(const ClusterState& state, const std::string& name,
                                     const MemberChange& change) {
  return state.find_member_index(name).and_then([&](std::size_t index) -> Result<Operation> {
    Configuration configuration = state.membership->get_configuration();
    consensus::Member& member = *configuration.mutable_members(static_cast<int>(index));
    if (change.ack_level) member.set_ack_level(std::string(format_ack_level(*change.ack_level)));
    if (change.priority) member.set_priority(*change.priority);
    if (change.site) {
      const consensus::NodeView& node = state.get_node(name);
      if (!node.is_reachable() || node.status().file_settings().member().site() != *change.site) {
        return make_error(R"(--site: first start {} with site = "{}" in its own file)", name,
                          make_printable(*change.site));
      }
      member.set_site(*change.site);
    }
    if (change.addresses != nullptr) {
      member.set_peer_address(change.addresses->peer_address);
      member.set_client_address(change.addresses->client_address);
    }
    return make_reconfiguration(state, configuration,
                                fmt::format("member set {} (site={}, ack={}, priority={})", name,
                                            member.site(), member.ack_level(), member.priority()));
  });
}

Result<Operation> make_switchover(const ClusterState& state, const std::string& name) {
  SITELOG_RETURN_IF_ERROR(state.find_member_index(name));
  Operation operation;
  operation.set_cause("switchover to " + name);
  operation.set_primary(name);
  return operation;
}

Result<Report> run_operation(const ClusterClient& client, const ClusterState& state, Operation operation) {
  std::vector<NodeObservation> observations;
  if (operation.accept_data_loss()) {
    config::Config config = client.get_config();
    consensus::apply_cluster_settings(state.view.record().configuration(), config);
    observations = observe_nodes(client, state);
    SITELOG_RETURN_IF_ERROR(check_observations(observations, operation, config.timeouts.failure_timeout));
  } else if (state.view.is_writable()) {
    *operation.mutable_healthy_voters() = state.get_primary_status().healthy_voters();
  }
  const auto address_warnings = check_new_addresses(client, state, operation);
  SITELOG_RETURN_IF_ERROR(address_warnings);
  if (address_warnings->empty() && needs_direct_address_change(state, operation))
    return change_addresses_directly(client, state, operation);
  Result<consensus::OperationResult> result = client.submit_operation(operation);
  if (!result && !address_warnings->empty())
    return make_error("{}\n  {}", result.error().message, fmt::join(*address_warnings, "\n  "));
  if (const auto hidden_names = list_hidden_nodes(observations, state); !result && !hidden_names.empty()) {
    return make_error("{}\n  this host reaches {}, but {} does not; reconnect or stop them first",
                      result.error().message, fmt::join(hidden_names, ", "), state.monitor_name);
  }
  SITELOG_RETURN_IF_ERROR(result);
  result->set_known_commit_lsn(std::max(
      result->known_commit_lsn(), find_observed_commit_lsn(observations, state.view.record()).get_offset()));
  std::vector<std::string> warnings = list_rule_warnings(state, operation, *result);
  warnings.insert(warnings.end(), address_warnings->begin(), address_warnings->end());
  if (operation.accept_data_loss() &&
      state.view.recovery_wait().remedy() == consensus::RecoveryWait::ATTESTATION && operation.is_dry_run())
    warnings.emplace_back(
        "if no disk was restored from a snapshot, `sitelog attest` ends this wait without a loss");
  if (!result->write_blocker().empty())
    warnings.push_back("no write could be confirmed afterwards: " + result->write_blocker());
  if (!operation.is_dry_run()) {
    if (const auto new_state = wait_for_epoch(client, result->epoch()))
      add_state_warnings(client, state, *new_state, warnings);
  }
  Report report = report_operation(operation, *result, warnings);
  if (operation.accept_data_loss())
    add_discarded_archive_commits(client.get_config(), state.view.record(), Lsn{result->start_lsn()}, report);
  return report;
}

}  // namespace sitelog::admin
