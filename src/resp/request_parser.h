// Incremental, zero-copy parser for client requests: RESP arrays of bulk strings, and inline commands.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/types.h"

namespace sitelog::resp {

using Arguments = std::span<const std::string_view>;  // The first argument is the command name.

struct RequestLimits {
  std::size_t max_argument_bytes = 1 * kMiB;
  std::size_t max_request_bytes = 16 * kMiB;  // Includes the RESP framing.
  std::size_t max_argument_count = 256 * kKiB;
  std::size_t max_inline_bytes = 64 * kKiB;
};

enum class ParseStatus : std::uint8_t {
  kRequest,     // get_arguments() holds a request with at least one argument.
  kIncomplete,  // Call again when more input has arrived.
  kRefused,     // A request exceeds a limit. Reply with get_error() and continue: the parser skips the rest.
  kMalformed,   // Reply with get_error() and close the connection.
};

struct ParseResult {
  ParseStatus status = ParseStatus::kIncomplete;
  // Bytes to remove from the front of the input before the next call. May be nonzero for every status.
  std::size_t consumed_bytes = 0;
  // For kIncomplete: a lower bound on the input that must still arrive and be buffered (a sizing hint).
  std::size_t missing_bytes = 0;
};

// Parses one connection's requests. Not thread-safe.
//
// Each call receives all input that has not been consumed. The caller may move that input between calls,
// because the parser stores offsets. Total work is linear in the input, however it is fragmented.
class RequestParser {
 public:
  explicit RequestParser(RequestLimits limits = {}) : limits_(limits) {}

  // `input` is mutable because the quoted arguments of an inline command are unescaped in place.
  [[nodiscard]] ParseResult parse_request(std::span<char> input);

  // The span is valid until the next parse_request; its elements point into that call's `input`. After
  // kRefused it holds only the command name, or nothing if the name has not arrived.
  Arguments get_arguments() const { return arguments_; }
  // The error line, which starts with "ERR".
  const std::string& get_error() const { return error_; }
  // Call between requests, for example after AUTH.
  void set_limits(RequestLimits limits) { limits_ = limits; }
  // Call between requests. Frees the memory of the longest argument list, and invalidates get_arguments().
  void release_memory() { *this = RequestParser(limits_); }
  std::size_t get_memory_bytes() const {
    return ranges_.capacity() * sizeof(ArgumentRange) + arguments_.capacity() * sizeof(std::string_view);
  }

 private:
  struct ArgumentRange {
    std::size_t offset = 0;
    std::size_t size = 0;
  };

  // These return std::nullopt after consuming `offset_` bytes that need no reply.
  std::optional<ParseResult> parse_array(std::string_view input);
  std::optional<ParseResult> parse_inline(std::span<char> input);
  std::optional<ParseResult> skip_refused_request(std::string_view input);

  // Parses "<marker><length>\r\n" at `offset` and advances it. Returns a result only if that fails.
  std::optional<ParseResult> parse_header(std::string_view input, char marker, std::size_t& offset,
                                          std::size_t& length);
  ParseResult refuse_request(std::string_view input, std::string_view reason);
  ParseResult report_malformed(std::string_view reason);

  RequestLimits limits_;
  std::size_t offset_ = 0;                    // Parsed bytes of the current request.
  std::size_t remaining_argument_count_ = 0;  // Of the current array; 0 before its header.
  bool is_skipping_ = false;
  std::size_t skip_byte_count_ = 0;  // Of the refused request's current bulk string, including its CRLF.
  std::vector<ArgumentRange> ranges_;
  std::vector<std::string_view> arguments_;
  std::string error_;
};

}  // namespace sitelog::resp
