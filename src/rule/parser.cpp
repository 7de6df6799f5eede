// Recursive-descent parser for rules.
#include <algorithm>
#include <cctype>
#include <charconv>

#include "base/text.h"
#include "rule/syntax.h"

namespace sitelog::rule {
namespace {

// Unwinds the recursion; never leaves this file.
struct ParseFailure : std::exception {
  explicit ParseFailure(Error parse_error) : error(std::move(parse_error)) {}
  Error error;
};

class Parser {
 public:
  Parser(std::string_view text, std::span<const Member> members) : text_(text), members_(members) {
    advance_token();
  }

  SyntaxTree parse_rule() {
    Expression root = parse_operation(Expression::Kind::kOr, 0);
    if (!token_.empty()) throw_unexpected("AND, OR or the end of the rule");
    return {std::move(clauses_), std::move(root)};
  }

 private:
  // AND binds more tightly than OR.
  Expression parse_operation(Expression::Kind kind, std::size_t depth) {
    const bool is_or = kind == Expression::Kind::kOr;
    Expression operation{.kind = kind};
    do {
      Expression operand = is_or ? parse_operation(Expression::Kind::kAnd, depth) : parse_operand(depth);
      if (operand.kind == kind) {
        std::ranges::move(operand.operands, std::back_inserter(operation.operands));
      } else {
        operation.operands.push_back(std::move(operand));
      }
    } while (accept_token(is_or ? "OR" : "AND"));
    if (operation.operands.size() == 1) return std::move(operation.operands.front());
    return operation;
  }

  Expression parse_operand(std::size_t depth) {
    if (token_ != "(") {
      if (clauses_.size() == kMaxClauseCount)
        throw_error(fmt::format("more than {} clauses", kMaxClauseCount));
      clauses_.push_back(parse_clause());
      return {.clause_index = clauses_.size() - 1};
    }
    if (depth == kMaxNestingDepth)
      throw_error(fmt::format("more than {} nested parentheses", kMaxNestingDepth));
    advance_token();
    Expression expression = parse_operation(Expression::Kind::kOr, depth + 1);
    if (!accept_token(")")) throw_unexpected(R"x(AND, OR or ")")x");
    return expression;
  }

  Clause parse_clause() {
    Clause clause{.text_offset = token_offset_};
    parse_quantifier(clause);
    if (!accept_token("OF")) throw_unexpected("OF");
    parse_group(clause);
    if (accept_token("AT")) {
      clause.level = parse_ack_level(token_);
      if (!clause.level) throw_unexpected("received, flushed or replayed");
      advance_token();
    }
    clause.text_length = previous_token_end_ - clause.text_offset;
    return clause;
  }

  void parse_quantifier(Clause& clause) {
    if (accept_token("ALL")) {
      clause.quantifier = Quantifier::kAll;
    } else if (accept_token("MAJORITY")) {
      clause.quantifier = Quantifier::kMajority;
    } else if (accept_token("ANY")) {
      clause.count = parse_count();
      clause.quantifier =
          accept_token("SITES") || accept_token("SITE") ? Quantifier::kAnySites : Quantifier::kAny;
    } else {
      throw_unexpected(R"(ANY, ALL, MAJORITY or "(")");
    }
  }

  std::size_t parse_count() {
    std::size_t count = 0;
    const char* const end = token_.data() + token_.size();
    if (std::from_chars(token_.data(), end, count).ptr != end || count == 0 || count >= kMaxMemberCount) {
      throw_unexpected(fmt::format("a count from 1 to {}", kMaxMemberCount - 1));
    }
    advance_token();
    return count;
  }

  void parse_group(Clause& clause) {
    if (accept_token("standbys")) {
      clause.group_kind = GroupKind::kStandbys;
    } else if (accept_token("local")) {
      clause.group_kind = GroupKind::kLocal;
    } else if (accept_token("remote")) {
      clause.group_kind = GroupKind::kRemote;
    } else if (accept_token("site")) {
      clause.group_kind = GroupKind::kSite;
      if (!accept_token("(")) throw_unexpected(R"("(")");
      clause.named_nodes = find_members(&Member::site, "site");
      advance_token();
      if (!accept_token(")")) throw_unexpected(R"x(")")x");
    } else if (accept_token("(")) {
      clause.group_kind = GroupKind::kNodeList;
      clause.named_nodes = parse_node_list();
    } else {
      throw_unexpected("standbys, local, remote, site(NAME) or (NODE, ...)");
    }
  }

  NodeSet parse_node_list() {
    NodeSet nodes = 0;
    do {
      const NodeSet node = find_members(&Member::name, "node");
      if ((nodes & node) != 0) throw_error(fmt::format(R"(node "{}" is listed twice)", token_));
      nodes |= node;
      advance_token();
    } while (accept_token(","));
    if (!accept_token(")")) throw_unexpected(R"x("," or ")")x");
    return nodes;
  }

  // Returns the members whose `field` equals the current token.
  NodeSet find_members(std::string Member::*field, std::string_view noun) const {
    if (!is_valid_name(token_)) throw_unexpected(fmt::format("a {} name", noun));
    NodeSet nodes = 0;
    std::vector<std::string> valid_names;
    for (std::size_t index = 0; index < members_.size(); ++index) {
      const std::string& name = members_[index].*field;
      if (name == token_) nodes |= make_node_set(index);
      if (std::ranges::count(valid_names, name) == 0) valid_names.push_back(name);
    }
    if (nodes == 0)
      throw_error(fmt::format(R"(unknown {} "{}"{})", noun, token_, format_suggestion(token_, valid_names)));
    return nodes;
  }

  // A token is a run of name characters or any other single byte. It is empty at the end of the text.
  void advance_token() {
    previous_token_end_ = token_offset_ + token_.size();
    token_offset_ = std::min(text_.find_first_not_of(" \t\r\n", previous_token_end_), text_.size());
    const std::string_view rest = text_.substr(token_offset_);
    const std::size_t word_length = std::ranges::find_if_not(rest, is_name_character) - rest.begin();
    token_ = rest.substr(0, std::max<std::size_t>(word_length, 1));
  }

  bool accept_token(std::string_view expected_token) {
    if (!equals_ignoring_case(token_, expected_token)) return false;
    advance_token();
    return true;
  }

  [[noreturn]] void throw_unexpected(std::string_view expectation) const {
    if (token_.empty()) throw_error(fmt::format("expected {}, but the rule ends", expectation));
    const auto first_byte = static_cast<unsigned char>(token_.front());
    if (std::isprint(first_byte) == 0) {
      throw_error(fmt::format("expected {}, got byte {:#04x}, which is not printable ASCII", expectation,
                              first_byte));
    }
    throw_error(fmt::format(R"(expected {}, got "{}")", expectation, token_));
  }

  [[noreturn]] void throw_error(std::string_view message) const {
    throw ParseFailure(make_error_at(text_, token_offset_, token_.size(), message));
  }

  std::string_view text_;
  std::span<const Member> members_;
  std::string_view token_;
  std::size_t token_offset_ = 0;
  std::size_t previous_token_end_ = 0;
  std::vector<Clause> clauses_;
};

}  // namespace

Result<SyntaxTree> parse_syntax_tree(std::string_view text, std::span<const Member> members) {
  if (text.size() > kMaxRuleLength) {
    return make_error("the rule has {} bytes; the limit is {}", text.size(), kMaxRuleLength);
  }
  try {
    return Parser(text, members).parse_rule();
  } catch (const ParseFailure& failure) {
    return tl::unexpected(failure.error);
  }
}

Error make_error_at(std::string_view text, std::size_t offset, std::size_t length, std::string_view message) {
  return Error{fmt::format("{}\n  {}\n  {}{}", message, make_printable(text), std::string(offset, ' '),
                           std::string(std::max<std::size_t>(length, 1), '^'))};
}

}  // namespace sitelog::rule
