// Prints a syntax tree as canonical rule text.
#include <bit>

#include "rule/syntax.h"

namespace sitelog::rule {
namespace {

std::string format_quantifier(const Clause& clause) {
  switch (clause.quantifier) {
    case Quantifier::kAny:
      return fmt::format("ANY {}", clause.count);
    case Quantifier::kAnySites:
      return fmt::format("ANY {} SITES", clause.count);
    case Quantifier::kAll:
      return "ALL";
    case Quantifier::kMajority:
      break;
  }
  return "MAJORITY";
}

std::string format_group(const Clause& clause, std::span<const Member> members) {
  switch (clause.group_kind) {
    case GroupKind::kStandbys:
      return "standbys";
    case GroupKind::kLocal:
      return "local";
    case GroupKind::kRemote:
      return "remote";
    case GroupKind::kSite:
      return fmt::format("site({})", members[std::countr_zero(clause.named_nodes)].site);
    case GroupKind::kNodeList:
      break;
  }
  return fmt::format("({})", format_node_set(clause.named_nodes, members));
}

std::string format_expression(const Expression& expression, const SyntaxTree& tree,
                              std::span<const Member> members) {
  if (expression.kind == Expression::Kind::kClause)
    return format_clause(tree.clauses[expression.clause_index], members);
  std::vector<std::string> operand_texts;
  for (const Expression& operand : expression.operands) {
    const std::string text = format_expression(operand, tree, members);
    operand_texts.push_back(operand.kind == Expression::Kind::kOr ? fmt::format("({})", text) : text);
  }
  return fmt::to_string(
      fmt::join(operand_texts, expression.kind == Expression::Kind::kAnd ? " AND " : " OR "));
}

}  // namespace

std::string format_clause(const Clause& clause, std::span<const Member> members) {
  std::string text = fmt::format("{} OF {}", format_quantifier(clause), format_group(clause, members));
  if (clause.level) text += fmt::format(" AT {}", format_ack_level(*clause.level));
  return text;
}

std::string format_syntax_tree(const SyntaxTree& tree, std::span<const Member> members) {
  return format_expression(tree.root, tree, members);
}

}  // namespace sitelog::rule
