#include "admin/reports/explain.h"

#include <algorithm>
#include <bit>

#include "consensus/quorum/failure_analysis.h"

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

// Indexed by consensus::SiteLossOutcome.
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

struct PatternList {
  const char* key;
  std::string_view heading;
  Result<consensus::NodePatterns> patterns;
};

Result<Report> explain_primary(const consensus::QuorumRules& rules, NodeSet primaries) {
  const Rule& rule = rules.get_rule();
  const std::vector<rule::Member>& members = rule.get_members();
  const std::size_t index = std::countr_zero(primaries);
  const NodeSet all_nodes = rules.get_all_nodes();
  const consensus::ViewQuorum quorum(rules, consensus::make_full_roles(members.size(), index));
  const bool is_satisfiable = !quorum.is_freeze();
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

  const auto write_blockers = consensus::find_write_blockers(quorum, all_nodes);
  SITELOG_RETURN_IF_ERROR(write_blockers);
  report.json["tolerated_standby_failures"] = rule::count_nodes(write_blockers->front()) - 1;
  report.text += '\n';
  const auto lists = std::to_array<PatternList>({
      {"commit_sets", "A write is confirmed once the primary and all nodes on one line hold it",
       consensus::find_commit_sets(quorum)},
      {"write_blockers", "Writes stop if all nodes on one line fail", write_blockers},
      {"guard_blockers", "Writes wait for a monitor and etcd if all nodes on one line fail at once",
       consensus::find_guard_blockers(quorum, all_nodes)},
      {"failover_blockers", "Failover waits if the primary and all nodes on one line fail",
       consensus::find_failover_blockers(quorum, all_nodes)},
      {"uncovered_takeover_sets",
       "The nodes on one line could meet a rule alone, but may lack confirmed writes, so they do not take "
       "over",
       consensus::find_uncovered_takeover_sets(quorum)},
      {"restart_blockers",
       "After a power loss on every machine, recovery waits for every node or for `sitelog attest`.\n"
       "  Attesting does not help if all nodes on one line stay down",
       consensus::find_restart_blockers(quorum)},
  });
  for (const PatternList& list : lists) {
    if (!list.patterns || !list.patterns->empty()) report.text += fmt::format("  {}:\n", list.heading);
    if (list.patterns) {
      report.json[list.key] = report_patterns(*list.patterns, members, report.text);
    } else {
      report.text += fmt::format("    not listed: {}\n", list.patterns.error().message);
    }
  }

  for (const std::string& site : rule::get_site_names(members)) {
    const OutcomeText& outcome =
        kOutcomeTexts.at(static_cast<std::size_t>(consensus::predict_site_loss(quorum, site)));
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

  const consensus::QuorumRules rules(rule, site_loss_rule);
  for (const NodeSet primaries : rules.get_node_classes()) {
    const Result<Report> section = explain_primary(rules, primaries);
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
