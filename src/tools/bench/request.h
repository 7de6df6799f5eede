#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "base/types.h"
#include "resp/reply_parser.h"

namespace sitelog::bench {

enum class RequestKind : std::uint8_t {
  // Request::number is an account's index.
  kCreateAccounts,  // That account and the following ones.
  kReadInitialBalance,
  kCheckBalance,
  // Request::number is a write's number.
  kWrite,       // Request::position was confirmed before this write was sent.
  kSettlement,  // Request::position is that of its reservation.
  kResolve,
  // Request::number and Request::position identify a confirmed write.
  kDuplicate,
  kAfterRead,
  kLinearizableRead,
  kTransferRead,
  kReadBack,
  kDebitEntryRead,  // Reads the write's entry in the history of that account.
  kCreditEntryRead,
  // Samples the end of the log in workloads whose replies have no position.
  kReadPosition,
};

struct Request {
  RequestKind kind = RequestKind::kWrite;
  std::uint64_t number = 0;
  Position position;
  TimePoint scheduled_time;
  bool is_retry = false;
};

using Reply = std::span<const resp::ReplyToken>;  // Never empty.

// Returns the code of an error reply, such as "BUSY", and otherwise an empty string.
inline std::string_view get_error_code(Reply reply) {
  if (reply[0].type != resp::ReplyType::kError) return {};
  return reply[0].text.substr(0, reply[0].text.find(' '));
}

// Removes the first value, with its elements, from the nonempty `tokens` and returns it.
inline Reply take_value(Reply& tokens) {
  std::size_t size = 1;
  for (std::size_t index = 0; index < size; ++index) {
    if (tokens[index].type == resp::ReplyType::kArray) size += static_cast<std::size_t>(tokens[index].number);
  }
  const Reply value = tokens.first(size);
  tokens = tokens.subspan(size);
  return value;
}

// Returns the value of the field `name` in a flat name-value array, or a null value.
inline Reply find_field(Reply map, std::string_view name) {
  static constexpr resp::ReplyToken kNull;
  for (Reply fields = map.subspan(1); !fields.empty();) {
    const bool is_match = take_value(fields)[0].text == name;
    if (fields.empty()) break;
    const Reply value = take_value(fields);
    if (is_match) return value;
  }
  return {&kNull, 1};
}

}  // namespace sitelog::bench
