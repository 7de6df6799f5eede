// Zero-copy parser for RESP2 replies, for clients that cannot afford an allocation per reply.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace sitelog::resp {

enum class ReplyType : std::uint8_t { kString, kError, kInteger, kNull, kArray };

struct ReplyToken {
  ReplyType type = ReplyType::kNull;
  std::string_view text;    // For kString and kError; points into the input.
  std::int64_t number = 0;  // The value of a kInteger, or the element count of a kArray.
};

// Replaces `tokens` with the first reply in `input`, in preorder: an array is followed by its elements.
// Returns the reply's byte count, or 0 if it is incomplete.
Result<std::size_t> parse_reply(std::string_view input, std::vector<ReplyToken>& tokens);

}  // namespace sitelog::resp
