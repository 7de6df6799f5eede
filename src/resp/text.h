// Conversions for command arguments.
#pragma once

#include <charconv>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace sitelog::resp {

// Accepts only the canonical decimal form, as Redis does: no "+", spaces, leading zeros or "-0".
inline std::optional<std::int64_t> parse_integer(std::string_view text) {
  constexpr std::size_t kMaxLength = 20;
  if (text.size() > kMaxLength) return std::nullopt;  // from_chars would read all digits of a large value.
  std::int64_t value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error != std::errc{} || end != text.data() + text.size()) return std::nullopt;
  if (text.size() > 1 && text[text[0] == '-' ? 1 : 0] == '0') return std::nullopt;
  return value;
}

// Compares `text` with the uppercase `keyword`, ignoring ASCII letter case.
constexpr bool matches_keyword(std::string_view text, std::string_view keyword) {
  if (text.size() != keyword.size()) return false;
  for (std::size_t index = 0; index < text.size(); ++index) {
    const bool is_lowercase = text[index] >= 'a' && text[index] <= 'z';
    if ((is_lowercase ? text[index] - 'a' + 'A' : text[index]) != keyword[index]) return false;
  }
  return true;
}

// Returns a user's bytes for use in a message: in single quotes, C-escaped, and truncated after 128 bytes.
std::string quote_text(std::string_view text);

// Matches `text` against a Redis glob pattern (`*`, `?`, `[a-z]`, `[^a]`, `\`).
// Takes O(pattern.size() * text.size()) time in the worst case.
bool matches_glob(std::string_view pattern, std::string_view text);

}  // namespace sitelog::resp
