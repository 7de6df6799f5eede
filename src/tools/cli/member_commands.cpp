// sitelog switchover, promote, attest, member and replay: changes to the roles of nodes.
#include "admin/doctor/host_stop.h"
#include "admin/operations/attestation.h"
#include "admin/operations/forced_promotion.h"
#include "admin/operations/operations.h"
#include "admin/reports/status.h"
#include "tools/cli/report_options.h"

namespace sitelog::cli {
namespace {

using admin::ClusterClient;
using admin::ClusterState;
using config::Config;

void add_promotion_commands(CLI::App& application) {
  const auto name = std::make_shared<std::string>();
  const auto is_accepted = std::make_shared<bool>(false);
  const auto destroyed_nodes = std::make_shared<std::set<std::string>>();
  CLI::App& switchover = add_operation_command(
      application, "switchover", "Make another node the primary, losing nothing",
      [name](const Config&, const ClusterState& state) { return admin::make_switchover(state, *name); });
  CLI::App& promote = add_operation_command(
      application, "promote", "Promote a node without a recovery quorum, which can lose confirmed writes",
      [name, is_accepted, destroyed_nodes, &application](
          const Config&, const ClusterState& state) -> Result<consensus::Operation> {
        const bool is_dry_run = application.get_subcommand("promote")->get_option("--dry-run")->as<bool>();
        if (!*is_accepted && !is_dry_run)
          return make_error("expected --accept-data-loss, or --dry-run to see what may be lost");
        return admin::make_forced_promotion(state, *name, *destroyed_nodes);
      });
  for (CLI::App* command : {&switchover, &promote})
    command->add_option("--to", *name, "The new primary")->required()->type_name("NODE");
  promote.add_flag("--accept-data-loss", *is_accepted,
                   "Confirm that writes which only the destroyed nodes hold may be lost");
  add_destroyed_option(promote, *destroyed_nodes);
  add_cluster_report_command(
      application, "attest",
      "State that no running node's disk was restored from a snapshot or cloned, to end a recovery's wait",
      admin::attest_members);
}

void add_member_set_command(CLI::App& parent) {
  struct Options {
    std::string name;
    admin::MemberChange change;
    bool should_update_addresses = false;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& command = add_operation_command(
      parent, "set", "Change a member's acknowledgement level, priority, site or addresses",
      [options](const Config& config, const ClusterState& state) -> Result<consensus::Operation> {
        admin::MemberChange change = options->change;
        if (options->should_update_addresses)
          change.addresses = get_or_throw(config.find_node(options->name));
        if (!change.ack_level && !change.priority && !change.site && change.addresses == nullptr)
          return make_error("expected --ack, --priority, --site or --update-addresses");
        return admin::make_member_change(state, options->name, change);
      });
  command.add_option("NODE", options->name, "The member")->required();
  command
      .add_option_function<std::string>(
          "--ack", [options](const std::string& text) { options->change.ack_level = parse_ack_level(text); },
          "The level at which it acknowledges")
      ->check(CLI::IsMember({"received", "flushed", "replayed"}, CLI::ignore_case));
  command
      .add_option("--priority", options->change.priority,
                  "Among equal candidates, the highest becomes primary")
      ->check(CLI::Range(-config::kMaxPriority, config::kMaxPriority));
  command.add_option("--site", options->change.site, "The site that it has moved to")->type_name("SITE");
  command.add_flag("--update-addresses", options->should_update_addresses,
                   "Copy its addresses from the configuration file");
}

// A monitor's view shows a node that has just failed as healthy, so the nodes must confirm an approval.
Result<admin::Report> check_can_stop(const ClusterClient& client, const ClusterState& state,
                                     const std::vector<std::string>& names) {
  Result<admin::Report> report = admin::report_can_stop(state, names);
  if (!report || !report->is_success) return report;
  return admin::update_state(state, admin::fetch_node_states(client))
      .and_then([&](const ClusterState& node_state) { return admin::report_can_stop(node_state, names); });
}

void add_can_stop_command(CLI::App& parent) {
  const auto names = std::make_shared<std::vector<std::string>>();
  const auto hosts = std::make_shared<std::vector<std::string>>();
  CLI::App& command = add_cluster_report_command(
      parent, "can-stop", "Exit with 0 if writes would continue without these nodes or hosts",
      [names, hosts](const ClusterClient& client, const ClusterState& state) -> Result<admin::Report> {
        if (hosts->empty()) return check_can_stop(client, state, *names);
        const auto processes = get_or_throw(admin::find_hosted_processes(state, client.get_config(), *hosts));
        names->insert(names->end(), processes.nodes.begin(), processes.nodes.end());
        const admin::Findings etcd_findings = admin::check_etcd(client.get_config());
        return admin::report_can_stop_hosts(get_or_throw(check_can_stop(client, state, *names)), state,
                                            processes, etcd_findings);
      });
  CLI::App& targets = *command.add_option_group("Targets")->require_option();
  targets.add_option("NODE", *names, "The members to stop together");
  targets.add_option("--host", *hosts, "Covers the host's nodes, monitors and etcd members; repeatable")
      ->allow_extra_args(false)
      ->type_name("HOST");
}

void add_membership_commands(CLI::App& application) {
  CLI::App& parent =
      *application.add_subcommand("member", "Add, remove or change nodes online")->require_subcommand(1);
  const auto name = std::make_shared<std::string>();
  const auto site = std::make_shared<std::string>();
  CLI::App& addition = add_operation_command(
      parent, "add", "Add a node of the configuration file to the cluster",
      [name, site](const Config& config, const ClusterState& state) {
        return admin::make_member_addition(state, *get_or_throw(config.find_node(*name)), *site);
      });
  addition.add_option("NODE", *name, "The node")->required();
  addition.add_option("--site", *site, "Its site; required for the first member of a site")
      ->type_name("SITE");
  add_operation_command(
      parent, "remove", "Remove a standby from the cluster",
      [name](const Config&, const ClusterState& state) { return admin::make_member_removal(state, *name); })
      .add_option("NODE", *name, "The member")
      ->required();
  add_member_set_command(parent);
  add_can_stop_command(parent);
}

void add_replay_command(CLI::App& parent, const std::string& verb, const std::string& description,
                        bool is_paused) {
  const auto name = std::make_shared<std::string>();
  add_cluster_report_command(
      parent, verb, description,
      [name, is_paused](const ClusterClient& client, const admin::ClusterState& /*state*/) {
        node::NodeRequest request;
        request.mutable_set_replay_paused()->set_is_paused(is_paused);
        get_or_throw(
            client.call_member(consensus::make_member(*get_or_throw(client.get_config().find_node(*name))),
                               request, std::chrono::seconds{10}));
        return admin::Report{{{"node", *name}, {"replay_paused", is_paused}},
                             fmt::format("Replay on {} is {}.\n", *name, is_paused ? "paused" : "running")};
      })
      .add_option("--node", *name, "The standby")
      ->required()
      ->type_name("NODE");
}

}  // namespace

void add_member_commands(CLI::App& application) {
  add_promotion_commands(application);
  add_membership_commands(application);
  CLI::App& replay =
      *application.add_subcommand("replay", "Pause or resume a standby's replay")->require_subcommand(1);
  add_replay_command(replay, "pause", "Stop applying the log; the standby still receives and flushes it",
                     true);
  add_replay_command(replay, "resume", "Resume applying the log", false);
}

}  // namespace sitelog::cli
