#include "admin/reports/explain.h"

#include <algorithm>
#include <bit>

namespace sitelog::admin {
namespace {

using rule::NodePattern;
using rule::NodeSet;
using rule::Rule;

constexpr std::size_t kMaxPrintedPatternCount = 12;

struct OutcomeText {
  std::string_view name;
  std::string_view description;
};

// Indexed by rule::SiteLossOutcome.
constexpr auto kOutcomeTexts = std::to_array<OutcomeText>({
    {"writes_continue", "writes continue"},
    {"fails_over", "no confirmed write is lost; writes resume on a new primary"},
    {"needs_site_loss_rule", "no confirmed write is lost; writes resume under site_loss_rule"},
    {"writes_stop", "no confirmed write is lost; writes stop until the rule changes or standbys are added"},
    {"confirmed_writes_at_risk", "CONFIRMED WRITES MAY BE LOST; no node is promoted automatically"},
});

// Appends the patterns to `text` and returns them as JSON.
Json report_patterns(const std::vector<NodePattern>& patterns, std::span<const rule::Member> members,
                     std::string& text) {
  Json json = Json::array();
  for (const NodePattern& pattern : patterns) {
    if (json.size() < kMaxPrintedPatternCount)
      text += fmt::format("    {}\n", format_pattern(pattern, members));
    Json& choices = json.emplace_back(Json::array());
    for (const rule::NodeChoice& choice : pattern) {
      choices.push_back({{"count", choice.count}, {"of", rule::get_node_names(choice.nodes, members)}});
    }
  }
  if (json.size() > kMaxPrintedPatternCount) {
    text += fmt::format("    and {} more, which --json lists\n", json.size() - kMaxPrintedPatternCount);
  }
  return json;
}

Result<Report> explain_primary(const Rule& rule, const std::optional<Rule>& site_loss_rule,
                               NodeSet primaries) {
  const std::vector<rule::Member>& members = rule.get_members();
  const std::size_t index = std::countr_zero(primaries);
  const NodeSet all_nodes = rule::make_full_node_set(members.size());
  const bool is_satisfiable = rule.is_satisfied(index, all_nodes);
  Report report{{{"primary", members[index].name},
                 {"site", members[index].site},
                 {"equivalent_primaries", rule::get_node_names(primaries, members)},
                 {"satisfiable", is_satisfiable}},
                fmt::format("\nPrimary {} in site {}", members[index].name, members[index].site)};
  if (const NodeSet others = primaries & ~rule::make_node_set(index); others != 0) {
    report.text += fmt::format(" (likewise {})", rule::format_node_set(others, members));
  }
  if (!is_satisfiable) {
    report.text +=
        fmt::format("\n  No write can be confirmed: {}\n", rule.describe_unmet_clauses(index, all_nodes));
    return report;
  }

  const auto write_blockers = rule::find_write_blockers(rule, index, all_nodes);
  const auto failover_blockers = rule::find_failover_blockers(rule, index, all_nodes);
  if (!write_blockers || !failover_blockers)
    return tl::unexpected((write_blockers ? failover_blockers : write_blockers).error());
  report.json["tolerated_standby_failures"] = rule::count_nodes(write_blockers->front()) - 1;
  report.text += "\n  Writes stop if all nodes on one line fail:\n";
  report.json["write_blockers"] = report_patterns(*write_blockers, members, report.text);
  report.text += "  Failover waits if the primary and all nodes on one line fail:\n";
  report.json["failover_blockers"] = report_patterns(*failover_blockers, members, report.text);
  // It distinguishes more nodes than the other lists, so it can exceed the limit that they meet.
  const auto restart_blockers = rule::find_restart_blockers(rule, index);
  report.text +=
      "  After a power loss on every machine, recovery waits if all nodes on one line stay down:\n";
  if (restart_blockers) {
    report.json["restart_blockers"] = report_patterns(*restart_blockers, members, report.text);
  } else {
    report.text += fmt::format("    not listed: {}\n", restart_blockers.error().message);
  }

  for (const std::string& site : rule::get_site_names(members)) {
    const OutcomeText& outcome = kOutcomeTexts.at(
        static_cast<std::size_t>(rule::predict_site_loss(rule, site_loss_rule, index, site)));
    report.json["site_loss"][site] = outcome.name;
    report.text += fmt::format("  If site {} is lost: {}\n", site, outcome.description);
  }
  return report;
}

}  // namespace

std::vector<rule::Member> make_default_members() {
  return {{"main1", "main"}, {"main2", "main"}, {"main3", "main"},
          {"main4", "main"}, {"dr1", "dr"},     {"dr2", "dr"}};
}

Result<Report> explain_rule(const Rule& rule, const std::optional<Rule>& site_loss_rule) {
  const std::vector<rule::Member>& members = rule.get_members();
  const std::string site_loss_text = site_loss_rule ? site_loss_rule->format() : "";
  Report report{{{"rule", rule.format()}, {"site_loss_rule", make_optional_string(site_loss_text)}}};
  std::vector<TableRow> rows{{"Rule:", rule.format()},
                             {"Site loss rule:", site_loss_rule ? site_loss_text : "none"}};
  for (const std::string& site : rule::get_site_names(members)) {
    const NodeSet nodes = rule::get_site_nodes(site, members);
    report.json["sites"][site] = rule::get_node_names(nodes, members);
    rows.push_back({fmt::format("Site {}:", site), rule::format_node_set(nodes, members)});
  }
  report.text = format_table(rows);

  for (const NodeSet primaries : rule::find_node_classes(rule, rule::make_full_node_set(members.size()))) {
    const Result<Report> section = explain_primary(rule, site_loss_rule, primaries);
    if (!section) return section;
    report.json["primaries"].push_back(section->json);
    report.text += section->text;
  }
  if (std::ranges::count(members, AckLevel::kReceived, &rule::Member::ack_level) > 0) {
    report.text +=
        "\nA standby that acknowledges at received and loses power counts as failed for failover.\n";
  }
  return report;
}

std::string format_pattern(const NodePattern& pattern, std::span<const rule::Member> members) {
  std::vector<std::string> terms;
  for (const rule::NodeChoice& choice : pattern) {
    const std::vector<std::string> names = rule::get_node_names(choice.nodes, members);
    terms.push_back(choice.count == names.size()
                        ? fmt::to_string(fmt::join(names, " + "))
                        : fmt::format("any {} of ({})", choice.count, fmt::join(names, ", ")));
  }
  return fmt::to_string(fmt::join(terms, " + "));
}

}  // namespace sitelog::admin
