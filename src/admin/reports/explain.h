#pragma once

#include <optional>
#include <string>
#include <vector>

#include "admin/report.h"
#include "rule/analysis.h"

namespace sitelog::admin {

// main1 to main4 in site "main", dr1 and dr2 in site "dr".
std::vector<rule::Member> make_default_members();

// For each class of primary, while every standby is healthy: the commit sets, the minimal failures that stop
// writes or block a recovery, and the outcome of losing each site. Both rules must have the same members.
Result<Report> explain_rule(const rule::Rule& rule, const std::optional<rule::Rule>& site_loss_rule);

// Such as "main2 + any 1 of (dr1, dr2)".
std::string format_pattern(const rule::NodePattern& pattern, std::span<const rule::Member> members);

}  // namespace sitelog::admin
