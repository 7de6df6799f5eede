#include "admin/sites.h"

#include <algorithm>

#include "consensus/quorum/failure_analysis.h"

namespace sitelog::admin {

Result<> check_stated_sites(const std::vector<rule::Member>& members,
                            const std::set<std::string>& stated_sites,
                            const std::set<std::string>& known_sites) {
  const std::vector<std::string> sites = rule::get_site_names(members);
  const bool are_known =
      std::ranges::all_of(sites, [&](const std::string& site) { return known_sites.contains(site); });
  if (stated_sites.empty() ? sites.size() <= 2 || are_known
                           : std::ranges::is_permutation(sites, stated_sites))
    return {};
  return make_error(
      "the file puts the nodes in {} sites: {}. A node in a misspelled site would count as remote, so "
      "correct "
      "the file, or state exactly these sites with --sites",
      sites.size(), format_sites(members));
}

std::string format_sites(const std::vector<rule::Member>& members) {
  std::vector<std::string> parts;
  for (const std::string& site : rule::get_site_names(members))
    parts.push_back(
        fmt::format("{} ({})", site, rule::format_node_set(rule::get_site_nodes(site, members), members)));
  return fmt::to_string(fmt::join(parts, ", "));
}

std::string find_site_loss_risk(const rule::Rule& rule, rule::NodeSet primaries) {
  const consensus::QuorumRules rules(rule);
  for (std::size_t index = 0; index < rule.get_members().size(); ++index) {
    if (!rule::contains(primaries, index)) continue;
    const rule::Member& primary = rule.get_members()[index];
    const consensus::ViewQuorum quorum(rules, consensus::make_full_roles(rule.get_members().size(), index));
    if (consensus::predict_site_loss(quorum, primary.site) ==
        consensus::SiteLossOutcome::kConfirmedWritesAtRisk) {
      return fmt::format(
          "with primary {}, the rule can be met inside site {}, so losing that site can lose confirmed "
          "writes",
          primary.name, primary.site);
    }
  }
  return "";
}

}  // namespace sitelog::admin
