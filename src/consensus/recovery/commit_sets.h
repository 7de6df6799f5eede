// Compares the commit sets of two configurations.
#pragma once

#include <functional>

#include "consensus/record/membership.h"

namespace sitelog::consensus {

// Whether the monotone `predicate` holds for every commit set of `old_rule` under `old_primary_index`. It
// receives the set, with its primary, as members of `new_membership`. Returns false if there are too many
// sets to check.
bool holds_for_every_commit_set(const rule::Rule& old_rule, std::size_t old_primary_index,
                                const Membership& new_membership,
                                const std::function<bool(rule::NodeSet)>& predicate);

}  // namespace sitelog::consensus
