// sitelog rule explain and rule set.
#include "admin/operations/operations.h"
#include "admin/reports/explain.h"
#include "tools/cli/report_options.h"

namespace sitelog::cli {
namespace {

using admin::RuleChange;

struct RuleContext {
  std::vector<rule::Member> members = admin::make_default_members();
  std::string rule{config::kDefaultRule};
  std::string site_loss_rule;
  std::string source = "the default layout";
};

// A running cluster's record supersedes the file.
RuleContext load_rule_context(const ReportOptions& options) {
  if (options.config_path.empty()) return {};
  const config::Config config = get_or_throw(config::load_config(options.config_path));
  const auto state = admin::ClusterClient::create(config).and_then(admin::fetch_current_state);
  if (!state)
    return {config.get_rule_members(), config.rule, config.site_loss_rule, "the configuration file"};
  const consensus::Configuration& configuration = state->membership->get_configuration();
  return {state->membership->get_rule().get_members(), configuration.rule(), configuration.site_loss_rule(),
          "the running cluster"};
}

admin::Report explain_rules(const RuleContext& context, const RuleChange& change) {
  const rule::Rule rule =
      get_or_throw(rule::Rule::parse(change.rule.value_or(context.rule), context.members));
  std::optional<rule::Rule> site_loss_rule;
  if (const std::string text = change.site_loss_rule.value_or(context.site_loss_rule); !text.empty()) {
    site_loss_rule = get_or_throw(rule::Rule::parse(text, context.members));
  }
  admin::Report report = get_or_throw(admin::explain_rule(rule, site_loss_rule));
  report.json["source"] = context.source;
  report.text = fmt::format("The members are those of {}.\n{}", context.source, report.text);
  return report;
}

// An option bound to a std::optional would turn an empty argument into an absent one.
void add_text_option(CLI::App& command, const std::string& name, std::optional<std::string>& text,
                     const std::string& description) {
  command.add_option_function<std::string>(
      name, [&text](const std::string& value) { text = value; }, description);
}

// The words of a rule that is not quoted arrive as several arguments.
void add_rule_argument(CLI::App& command, std::optional<std::string>& text, const std::string& description) {
  command.add_option_function<std::vector<std::string>>(
      "RULE",
      [&text](const std::vector<std::string>& words) { text = fmt::to_string(fmt::join(words, " ")); },
      description);
}

void add_explain_command(CLI::App& parent) {
  const auto change = std::make_shared<RuleChange>();
  CLI::App& command = add_report_command(
      parent, "explain", "List the commit sets, and the failures that stop writes or block a failover",
      [change](const ReportOptions& options) { return explain_rules(load_rule_context(options), *change); });
  command.get_option("--config")
      ->required(false)
      ->description("The cluster's TOML file (default: main1 to main4, dr1 and dr2)");
  add_rule_argument(command, change->rule, "The rule (default: the cluster's)");
  add_text_option(command, "--site-loss-rule", change->site_loss_rule, "The rule while a whole site is lost");
}

void add_set_command(CLI::App& parent) {
  const auto change = std::make_shared<RuleChange>();
  CLI::App& command = add_operation_command(
      parent, "set", "Change the commit rule online",
      [change](const config::Config&, const admin::ClusterState& state) -> Result<consensus::Operation> {
        if (!change->rule && !change->site_loss_rule && !change->preferred_site)
          return make_error("expected RULE, --site-loss-rule or --preferred-site");
        return admin::make_rule_change(state, *change);
      });
  add_rule_argument(command, change->rule, "The new rule");
  add_text_option(command, "--site-loss-rule", change->site_loss_rule,
                  "The rule while a whole site is lost; '' removes it");
  add_text_option(command, "--preferred-site", change->preferred_site, "The site that failovers prefer");
  command.add_flag("--stop-writes", change->may_stop_writes,
                   "Make the change even if the running nodes cannot meet the resulting rule");
}

}  // namespace

void add_rule_commands(CLI::App& application) {
  CLI::App& command =
      *application.add_subcommand("rule", "Explain or change the commit rule")->require_subcommand(1);
  add_explain_command(command);
  add_set_command(command);
}

}  // namespace sitelog::cli
