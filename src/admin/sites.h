// What the members' sites mean for confirmed writes.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "base/result.h"
#include "rule/rule.h"

namespace sitelog::admin {

// A misspelled site makes a node count as remote, so a new cluster with more than two sites of nodes needs
// them in `stated_sites`, the value of --sites, unless all are `known_sites`.
Result<> check_stated_sites(const std::vector<rule::Member>& members,
                            const std::set<std::string>& stated_sites,
                            const std::set<std::string>& known_sites = {});

// Such as "main (main1, main2), dr (dr1)".
std::string format_sites(const std::vector<rule::Member>& members);

// Returns how the loss of one site can lose confirmed writes under one of `primaries`, or an empty string.
std::string find_site_loss_risk(const rule::Rule& rule, rule::NodeSet primaries = ~rule::NodeSet{0});

}  // namespace sitelog::admin
