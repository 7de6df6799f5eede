#include "resp/reply_parser.h"

#include <limits>

#include "resp/text.h"

namespace sitelog::resp {
namespace {

constexpr std::string_view kCrlf = "\r\n";

// Decodes a value's first line. For a bulk string, `number` is its length and `text` is still empty.
std::optional<ReplyToken> parse_line(std::string_view line) {
  if (line.empty()) return std::nullopt;
  const char marker = line.front();
  line.remove_prefix(1);
  if (marker == '+') return ReplyToken{ReplyType::kString, line};
  if (marker == '-') return ReplyToken{ReplyType::kError, line};
  const auto number = parse_integer(line);
  if (!number) return std::nullopt;
  if (marker == ':') return ReplyToken{ReplyType::kInteger, {}, *number};
  if (marker != '$' && marker != '*') return std::nullopt;
  if (*number == -1) return ReplyToken{};
  if (*number < 0 || *number > std::numeric_limits<std::int32_t>::max()) return std::nullopt;
  return ReplyToken{marker == '$' ? ReplyType::kString : ReplyType::kArray, {}, *number};
}

}  // namespace

Result<std::size_t> parse_reply(std::string_view input, std::vector<ReplyToken>& tokens) {
  tokens.clear();
  std::string_view rest = input;
  for (std::int64_t remaining_count = 1; remaining_count > 0; --remaining_count) {
    const std::string_view line = rest.substr(0, rest.find(kCrlf));
    if (line.size() == rest.size()) return 0;
    auto token = parse_line(line);
    if (!token) return make_error("invalid RESP2 reply line {}", quote_text(line));
    rest.remove_prefix(line.size() + kCrlf.size());
    if (token->type == ReplyType::kArray) remaining_count += token->number;
    if (token->type == ReplyType::kString && line.front() == '$') {
      const auto length = static_cast<std::size_t>(token->number);
      if (rest.size() < length + kCrlf.size()) return 0;
      if (!rest.substr(length).starts_with(kCrlf)) {
        return make_error("expected CRLF after a bulk string of {} bytes", length);
      }
      *token = {ReplyType::kString, rest.substr(0, length)};
      rest.remove_prefix(length + kCrlf.size());
    }
    tokens.push_back(*token);
  }
  return input.size() - rest.size();
}

}  // namespace sitelog::resp
