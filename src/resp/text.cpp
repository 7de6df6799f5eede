#include "resp/text.h"

#include <absl/strings/escaping.h>

#include <algorithm>

namespace sitelog::resp {
namespace {

constexpr std::size_t kMaxQuotedBytes = 128;

// Consumes one literal byte, which may be escaped, from the nonempty `pattern`.
unsigned char consume_literal(std::string_view& pattern) {
  if (pattern.size() > 1 && pattern.front() == '\\') pattern.remove_prefix(1);
  const auto literal = static_cast<unsigned char>(pattern.front());
  pattern.remove_prefix(1);
  return literal;
}

// Consumes one single-byte element from the nonempty `pattern` and returns whether it matches `byte`.
bool consume_element(std::string_view& pattern, unsigned char byte) {
  const char first = pattern.front();
  if (first != '?' && first != '[') return consume_literal(pattern) == byte;
  pattern.remove_prefix(1);
  if (first == '?') return true;

  const bool is_negated = pattern.starts_with('^');
  if (is_negated) pattern.remove_prefix(1);
  bool is_member = false;
  while (!pattern.empty() && pattern.front() != ']') {
    const unsigned char low = consume_literal(pattern);
    unsigned char high = low;
    if (pattern.size() > 1 && pattern[0] == '-' && pattern[1] != ']') {
      pattern.remove_prefix(1);
      high = consume_literal(pattern);
    }
    is_member |= byte >= std::min(low, high) && byte <= std::max(low, high);
  }
  if (!pattern.empty()) pattern.remove_prefix(1);
  return is_member != is_negated;
}

}  // namespace

std::string quote_text(std::string_view text) {
  const std::string escaped = absl::CHexEscape({text.data(), std::min(text.size(), kMaxQuotedBytes)});
  return "'" + escaped + (text.size() > kMaxQuotedBytes ? "'..." : "'");
}

bool matches_glob(std::string_view pattern, std::string_view text) {
  // A mismatch backtracks only to the last `*`, which then absorbs one more byte.
  bool has_star = false;
  std::string_view pattern_after_star;
  std::string_view text_after_star;
  while (!text.empty()) {
    if (pattern.starts_with('*')) {
      pattern.remove_prefix(1);
      has_star = true;
      pattern_after_star = pattern;
      text_after_star = text;
    } else if (!pattern.empty() && consume_element(pattern, static_cast<unsigned char>(text.front()))) {
      text.remove_prefix(1);
    } else if (has_star) {
      text_after_star.remove_prefix(1);
      pattern = pattern_after_star;
      text = text_after_star;
    } else {
      return false;
    }
  }
  return pattern.find_first_not_of('*') == std::string_view::npos;
}

}  // namespace sitelog::resp
