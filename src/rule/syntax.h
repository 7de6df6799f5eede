// The syntax tree of a rule, with its parser and printer. docs/commit-rules.md gives the grammar.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "rule/rule.h"

namespace sitelog::rule {

inline constexpr std::size_t kMaxRuleLength = 4096;
inline constexpr std::size_t kMaxNestingDepth = 8;
inline constexpr std::size_t kMaxClauseCount = 32;

enum class Quantifier : std::uint8_t { kAny, kAnySites, kAll, kMajority };
enum class GroupKind : std::uint8_t { kStandbys, kLocal, kRemote, kSite, kNodeList };

struct Clause {
  Quantifier quantifier = Quantifier::kAny;
  std::size_t count = 0;  // For kAny and kAnySites; at least 1.
  GroupKind group_kind = GroupKind::kStandbys;
  NodeSet named_nodes = 0;  // For kSite and kNodeList; not empty.
  std::optional<AckLevel> level;
  std::size_t text_offset = 0;
  std::size_t text_length = 0;
};

struct Expression {
  enum class Kind : std::uint8_t { kClause, kAnd, kOr };

  Kind kind = Kind::kClause;
  std::size_t clause_index = 0;      // For kClause.
  std::vector<Expression> operands;  // For kAnd and kOr: at least two, none of the same kind as this.
};

struct SyntaxTree {
  std::vector<Clause> clauses;
  Expression root;
};

Result<SyntaxTree> parse_syntax_tree(std::string_view text, std::span<const Member> members);

// Returns `message`, then `text`, then a line of carets under the `length` bytes at `offset`.
Error make_error_at(std::string_view text, std::size_t offset, std::size_t length, std::string_view message);

std::string format_clause(const Clause& clause, std::span<const Member> members);
std::string format_syntax_tree(const SyntaxTree& tree, std::span<const Member> members);

}  // namespace sitelog::rule
