// Resolves a rule's groups once for each possible primary, and evaluates it.
#include "rule/rule.h"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "base/check.h"
#include "rule/syntax.h"

namespace sitelog::rule {
namespace {

// A clause under one primary. It holds at an LSN if `required_count` of its units do, and a unit holds if
// any of its nodes does. A unit is one node, or one site's nodes for ANY n SITES.
struct ResolvedClause {
  NodeSet group = 0;
  std::vector<NodeSet> units;
  std::size_t required_count = 0;  // At least 1, so that a clause over an empty group is false.
  AckLevel min_level = AckLevel::kReceived;
  NodeSet limited_nodes = 0;   // Members that cannot reach the level that this clause requires of them.
  bool has_node_units = true;  // Each unit is one node.

  std::size_t count_units(NodeSet standbys) const {
    if (has_node_units) return std::popcount(group & standbys & ~limited_nodes);
    return std::ranges::count_if(units,
                                 [&](NodeSet unit) { return (unit & standbys & ~limited_nodes) != 0; });
  }
};

NodeSet resolve_group(const Clause& clause, std::span<const Member> members, std::size_t primary_index) {
  const NodeSet standbys = make_full_node_set(members.size()) & ~make_node_set(primary_index);
  switch (clause.group_kind) {
    case GroupKind::kStandbys:
      return standbys;
    case GroupKind::kLocal:
      return standbys & get_site_nodes(members[primary_index].site, members);
    case GroupKind::kRemote:
      return standbys & ~get_site_nodes(members[primary_index].site, members);
    case GroupKind::kSite:
    case GroupKind::kNodeList:
      break;
  }
  return standbys & clause.named_nodes;
}

ResolvedClause resolve_clause(const Clause& clause, std::span<const Member> members,
                              std::size_t primary_index) {
  ResolvedClause resolved{.group = resolve_group(clause, members, primary_index),
                          .required_count = clause.count,
                          .min_level = clause.level.value_or(AckLevel::kReceived)};
  for (NodeSet remaining = resolved.group; remaining != 0; remaining &= ~resolved.units.back()) {
    const std::size_t index = std::countr_zero(remaining);
    const bool is_per_site = clause.quantifier == Quantifier::kAnySites;
    resolved.units.push_back(is_per_site ? remaining & get_site_nodes(members[index].site, members)
                                         : make_node_set(index));
  }
  resolved.has_node_units = std::cmp_equal(resolved.units.size(), std::popcount(resolved.group));
  if (clause.quantifier == Quantifier::kAll)
    resolved.required_count = std::max<std::size_t>(resolved.units.size(), 1);
  if (clause.quantifier == Quantifier::kMajority) resolved.required_count = resolved.units.size() / 2 + 1;
  return resolved;
}

// `replayed` includes `flushed`, though a standby may apply a frame before its flush completes.
Lsn get_lsn_at_level(const AckedLsns& lsns, AckLevel level) {
  if (level == AckLevel::kReceived) return lsns.received_lsn;
  return level == AckLevel::kFlushed ? lsns.flushed_lsn : std::min(lsns.flushed_lsn, lsns.replayed_lsn);
}

// Returns the highest LSN at which an expression holds.
class Evaluator {
 public:
  Evaluator(std::span<const Member> members, std::span<const ResolvedClause> clauses, NodeSet voters,
            std::span<const AckedLsns> acked_lsns)
      : members_(members), clauses_(clauses), voters_(voters), acked_lsns_(acked_lsns) {}

  Lsn evaluate_expression(const Expression& expression) const {
    if (expression.kind == Expression::Kind::kClause)
      return evaluate_clause(clauses_[expression.clause_index]);
    const bool is_and = expression.kind == Expression::Kind::kAnd;
    Lsn result = is_and ? Lsn::max() : Lsn{};
    for (const Expression& operand : expression.operands) {
      const Lsn lsn = evaluate_expression(operand);
      result = is_and ? std::min(result, lsn) : std::max(result, lsn);
    }
    return result;
  }

  // Whether it would hold if the voters had acknowledged everything. The guard asks this for many sets.
  bool can_hold(const Expression& expression) const {
    if (expression.kind == Expression::Kind::kClause) {
      const ResolvedClause& clause = clauses_[expression.clause_index];
      return clause.count_units(voters_) >= clause.required_count;
    }
    const auto can_operand_hold = [&](const Expression& operand) { return can_hold(operand); };
    return expression.kind == Expression::Kind::kAnd
               ? std::ranges::all_of(expression.operands, can_operand_hold)
               : std::ranges::any_of(expression.operands, can_operand_hold);
  }

  // Appends the clauses that keep `expression` from holding above `lsn`.
  void collect_limiting_clauses(const Expression& expression, Lsn lsn,
                                std::vector<std::size_t>& clause_indexes) const {
    if (evaluate_expression(expression) > lsn) return;
    if (expression.kind == Expression::Kind::kClause) clause_indexes.push_back(expression.clause_index);
    for (const Expression& operand : expression.operands)
      collect_limiting_clauses(operand, lsn, clause_indexes);
  }

  Lsn evaluate_clause(const ResolvedClause& clause) const {
    if (clause.units.size() < clause.required_count) return Lsn{};
    std::array<std::uint64_t, kMaxMemberCount> offsets;  // The first `count` are set, in descending order.
    std::size_t count = 0;
    for (const NodeSet unit : clause.units) {
      const std::uint64_t offset = evaluate_unit(unit & ~clause.limited_nodes, clause.min_level).get_offset();
      std::size_t index = count++;
      for (; index > 0 && offsets[index - 1] < offset; --index) offsets[index] = offsets[index - 1];
      offsets[index] = offset;
    }
    return Lsn{offsets[clause.required_count - 1]};
  }

 private:
  Lsn evaluate_unit(NodeSet unit, AckLevel min_level) const {
    Lsn result;
    for (NodeSet nodes = unit & voters_; nodes != 0; nodes &= nodes - 1) {
      const std::size_t index = std::countr_zero(nodes);
      result = std::max(result,
                        get_lsn_at_level(acked_lsns_[index], std::max(members_[index].ack_level, min_level)));
    }
    return result;
  }

  std::span<const Member> members_;
  std::span<const ResolvedClause> clauses_;
  NodeSet voters_;
  std::span<const AckedLsns> acked_lsns_;
};

// With these acknowledgements, the evaluator's result is nonzero exactly if the voters satisfy the rule.
constexpr auto kCompleteAcks = [] {
  std::array<AckedLsns, kMaxMemberCount> acks;
  acks.fill({Lsn::max(), Lsn::max(), Lsn::max()});
  return acks;
}();

}  // namespace

struct Rule::Formula {
  Evaluator make_evaluator(std::size_t primary_index, NodeSet voters,
                           std::span<const AckedLsns> acked_lsns = kCompleteAcks) const {
    SITELOG_CHECK(primary_index < members.size() && acked_lsns.size() >= members.size(),
                  "primary_index={} acked_lsns.size={} member_count={}", primary_index, acked_lsns.size(),
                  members.size());
    return {members, clauses_by_primary[primary_index], voters, acked_lsns};
  }

  std::vector<std::size_t> find_unmet_clauses(std::size_t primary_index, NodeSet standbys) const {
    std::vector<std::size_t> clause_indexes;
    make_evaluator(primary_index, standbys).collect_limiting_clauses(tree.root, Lsn{}, clause_indexes);
    return clause_indexes;
  }

  std::vector<Member> members;
  SyntaxTree tree;
  std::vector<std::vector<ResolvedClause>> clauses_by_primary;
};

Result<Rule> Rule::parse(std::string_view text, std::vector<Member> members) {
  if (members.empty() || members.size() > kMaxMemberCount) {
    return make_error("the cluster has {} members; expected 1 to {}", members.size(), kMaxMemberCount);
  }
  Result<SyntaxTree> tree = parse_syntax_tree(text, members);
  if (!tree) return tl::unexpected(tree.error());

  const auto formula = std::make_shared<Formula>(Formula{std::move(members), std::move(*tree)});
  Rule rule(formula);
  bool is_satisfiable = false;
  for (std::size_t primary_index = 0; primary_index < formula->members.size(); ++primary_index) {
    auto& clauses = formula->clauses_by_primary.emplace_back();
    for (const Clause& clause : formula->tree.clauses)
      clauses.push_back(resolve_clause(clause, formula->members, primary_index));
    is_satisfiable = is_satisfiable || rule.is_satisfied(primary_index, ~NodeSet{0});
  }
  if (is_satisfiable) return rule;

  const Clause& clause = formula->tree.clauses[formula->find_unmet_clauses(0, ~NodeSet{0}).front()];
  return tl::unexpected(
      make_error_at(text, clause.text_offset, clause.text_length,
                    fmt::format("the members cannot satisfy the rule under any primary; with primary {}, {}",
                                formula->members.front().name, rule.describe_unmet_clauses(0, ~NodeSet{0}))));
}

Lsn Rule::compute_quorum_lsn(std::size_t primary_index, NodeSet voters,
                             std::span<const AckedLsns> acked_lsns) const {
  return formula_->make_evaluator(primary_index, voters, acked_lsns).evaluate_expression(formula_->tree.root);
}

Rule Rule::limit_levels(std::span<const std::optional<AckLevel>> max_levels) const {
  const auto formula = std::make_shared<Formula>(*formula_);
  for (std::vector<ResolvedClause>& clauses : formula->clauses_by_primary) {
    for (ResolvedClause& clause : clauses) {
      for (std::size_t index = 0; index < formula->members.size(); ++index) {
        if (max_levels[index] < std::max(formula->members[index].ack_level, clause.min_level))
          clause.limited_nodes |= make_node_set(index);
      }
    }
  }
  return Rule(formula);
}

bool Rule::is_satisfied(std::size_t primary_index, NodeSet standbys) const {
  return formula_->make_evaluator(primary_index, standbys).can_hold(formula_->tree.root);
}

std::string Rule::describe_unmet_clauses(std::size_t primary_index, NodeSet standbys) const {
  std::vector<std::string> descriptions;
  for (const std::size_t clause_index : formula_->find_unmet_clauses(primary_index, standbys)) {
    const ResolvedClause& clause = formula_->clauses_by_primary[primary_index][clause_index];
    const NodeSet missing_nodes = clause.group & (~standbys | clause.limited_nodes);
    descriptions.push_back(fmt::format(
        "'{}' has {} of {} ({})", format_clause(formula_->tree.clauses[clause_index], formula_->members),
        clause.count_units(standbys), clause.required_count,
        missing_nodes == 0 ? "the group is too small"
                           : "missing " + format_node_set(missing_nodes, formula_->members)));
  }
  return fmt::to_string(fmt::join(descriptions, "; "));
}

std::vector<ClauseProgress> Rule::explain_quorum_lsn(std::size_t primary_index, NodeSet voters,
                                                     std::span<const AckedLsns> acked_lsns) const {
  const Evaluator evaluator = formula_->make_evaluator(primary_index, voters, acked_lsns);
  const SyntaxTree& tree = formula_->tree;
  std::vector<ClauseProgress> clauses;
  for (const ResolvedClause& clause : formula_->clauses_by_primary[primary_index]) {
    clauses.push_back({.text = format_clause(tree.clauses[clauses.size()], formula_->members),
                       .group = clause.group,
                       .required_count = clause.required_count,
                       .available_count = clause.count_units(voters),
                       .lsn = evaluator.evaluate_clause(clause)});
  }
  std::vector<std::size_t> limiting_indexes = formula_->find_unmet_clauses(primary_index, voters);
  if (limiting_indexes.empty())
    evaluator.collect_limiting_clauses(tree.root, evaluator.evaluate_expression(tree.root), limiting_indexes);
  for (const std::size_t index : limiting_indexes) clauses[index].is_limiting = true;
  return clauses;
}

bool Rule::has_clause_at(AckLevel level) const {
  return std::ranges::any_of(formula_->tree.clauses,
                             [&](const Clause& clause) { return clause.level == level; });
}

AckLevel Rule::get_max_level(std::size_t primary_index, std::size_t member_index) const {
  AckLevel level = formula_->members[member_index].ack_level;
  for (const ResolvedClause& clause : formula_->clauses_by_primary[primary_index]) {
    if (contains(clause.group, member_index)) level = std::max(level, clause.min_level);
  }
  return level;
}

bool Rule::are_interchangeable(std::size_t left_index, std::size_t right_index) const {
  const auto is_symmetric = [&](NodeSet nodes) {
    return contains(nodes, left_index) == contains(nodes, right_index);
  };
  return formula_->members[left_index].site == formula_->members[right_index].site &&
         std::ranges::all_of(formula_->tree.clauses, is_symmetric, &Clause::named_nodes) &&
         std::ranges::all_of(formula_->clauses_by_primary.front(), is_symmetric,
                             &ResolvedClause::limited_nodes);
}

const std::vector<Member>& Rule::get_members() const { return formula_->members; }

std::string Rule::format() const { return format_syntax_tree(formula_->tree, formula_->members); }

}  // namespace sitelog::rule
