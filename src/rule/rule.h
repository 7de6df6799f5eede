// The commit rule: a monotone formula over sets of standbys. Pure and immutable.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/types.h"

namespace sitelog::rule {

inline constexpr std::size_t kMaxMemberCount = 64;

// Bit i stands for the member with index i.
using NodeSet = std::uint64_t;
constexpr NodeSet make_node_set(std::size_t member_index) { return NodeSet{1} << member_index; }
constexpr bool contains(NodeSet nodes, std::size_t member_index) { return (nodes >> member_index & 1U) != 0; }
constexpr NodeSet make_full_node_set(std::size_t member_count) {
  return member_count == kMaxMemberCount ? ~NodeSet{0} : make_node_set(member_count) - 1;
}

struct Member {
  std::string name;
  std::string site;
  AckLevel ack_level = AckLevel::kFlushed;
};

inline constexpr std::size_t kMaxNameLength = 63;

// Node and site names appear in rules, file names, certificates and metric labels. A valid one starts with an
// ASCII letter or digit, continues with those, '-', '_' or '.', and has at most kMaxNameLength bytes.
bool is_valid_name(std::string_view name);
bool is_name_character(char character);

NodeSet get_site_nodes(std::string_view site, std::span<const Member> members);
std::vector<std::string> get_site_names(std::span<const Member> members);  // In order of first appearance.
std::vector<std::string> get_node_names(NodeSet nodes, std::span<const Member> members);
std::string format_node_set(NodeSet nodes, std::span<const Member> members);  // Such as "dr1, dr2".

// The log prefixes that one standby has acknowledged.
struct AckedLsns {
  Lsn received_lsn;
  Lsn flushed_lsn;
  Lsn replayed_lsn;
};

// One clause under one primary and one set of voters.
struct ClauseProgress {
  std::string text;
  NodeSet group = 0;
  std::size_t required_count = 0;   // Of standbys, or of sites for ANY n SITES.
  std::size_t available_count = 0;  // Of those, among the voters.
  Lsn lsn;                          // The highest at which the clause holds.
  bool is_limiting = false;         // It keeps the rule from holding, or from holding at a higher LSN.
};

// A rule whose groups are resolved against a member list. Groups never include the primary.
class Rule {
 public:
  // Fails with a message that points at the token if `text` is malformed, names an unknown node or site,
  // or cannot be satisfied under any choice of primary.
  static Result<Rule> parse(std::string_view text, std::vector<Member> members);

  // Returns the highest LSN at which the rule holds over `voters`, or 0 if they cannot satisfy it.
  // `acked_lsns` is indexed by member. Does not allocate.
  Lsn compute_quorum_lsn(std::size_t primary_index, NodeSet voters,
                         std::span<const AckedLsns> acked_lsns) const;

  // Returns this rule with each member left out of the clauses that require more of it than its entry of
  // `max_levels`, which is unset for a member that acknowledges nothing.
  Rule limit_levels(std::span<const std::optional<AckLevel>> max_levels) const;

  // Whether the rule holds when exactly `standbys` have acknowledged at every level.
  bool is_satisfied(std::size_t primary_index, NodeSet standbys) const;

  // Names the clauses that `standbys` leave unmet and the nodes that they lack. Empty if the rule holds.
  std::string describe_unmet_clauses(std::size_t primary_index, NodeSet standbys) const;

  // Explains compute_quorum_lsn for the same arguments. Clauses are in the order of the rule's text.
  std::vector<ClauseProgress> explain_quorum_lsn(std::size_t primary_index, NodeSet voters,
                                                 std::span<const AckedLsns> acked_lsns) const;

  // Whether any clause has `AT level`.
  bool has_clause_at(AckLevel level) const;

  // The highest of the member's own level and the levels of the clauses whose groups contain it.
  AckLevel get_max_level(std::size_t primary_index, std::size_t member_index) const;

  // Whether exchanging the two members, as standbys, never changes whether the rule holds. May return false
  // for members that are interchangeable only because a clause is redundant.
  bool are_interchangeable(std::size_t left_index, std::size_t right_index) const;

  const std::vector<Member>& get_members() const;
  std::string format() const;  // Canonical text.

 private:
  struct Formula;
  explicit Rule(std::shared_ptr<const Formula> formula) : formula_(std::move(formula)) {}
  std::shared_ptr<const Formula> formula_;
};

}  // namespace sitelog::rule
