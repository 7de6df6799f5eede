#include "resp/request_parser.h"

#include <algorithm>
#include <utility>

#include "resp/inline_command.h"
#include "resp/text.h"

namespace sitelog::resp {
namespace {

constexpr std::string_view kCrlf = "\r\n";
constexpr std::size_t kMaxLengthDigits = 18;  // Keeps sums of lengths far from overflow.
constexpr std::size_t kMaxRetainedArgumentCount = 1024;

template <class Element>
void clear_and_shrink(std::vector<Element>& elements) {
  elements.clear();
  if (elements.capacity() > kMaxRetainedArgumentCount) elements.shrink_to_fit();
}

// A web page can make a browser send an HTTP request, whose body lines would otherwise run as commands.
bool is_http_line(Arguments arguments) {
  return matches_keyword(arguments[0], "POST") || matches_keyword(arguments[0], "HOST:");
}

std::string format_argument_count_error(std::size_t argument_count, const RequestLimits& limits) {
  return fmt::format("request has {} arguments, which exceeds the limit of {}", argument_count,
                     limits.max_argument_count);
}

}  // namespace

ParseResult RequestParser::parse_request(std::span<char> input) {
  clear_and_shrink(arguments_);
  std::size_t discarded_bytes = 0;
  while (discarded_bytes < input.size()) {
    const std::span<char> rest = input.subspan(discarded_bytes);
    const std::string_view text(rest.data(), rest.size());
    std::optional<ParseResult> result;
    if (is_skipping_) {
      result = skip_refused_request(text);
    } else {
      result = text.front() == '*' ? parse_array(text) : parse_inline(rest);
    }
    if (result) {
      result->consumed_bytes += discarded_bytes;
      return *result;
    }
    discarded_bytes += std::exchange(offset_, 0);
  }
  return {ParseStatus::kIncomplete, discarded_bytes, 1};
}

std::optional<ParseResult> RequestParser::parse_header(std::string_view input, char marker,
                                                       std::size_t& offset, std::size_t& length) {
  constexpr ParseResult kIncomplete{ParseStatus::kIncomplete, 0, 1};
  if (offset == input.size()) return kIncomplete;
  if (input[offset] != marker) {
    return report_malformed(
        fmt::format("expected '{}', got {}", marker, quote_text(input.substr(offset, 1))));
  }
  const std::size_t start = offset + 1;
  const std::size_t max_end = std::min(input.size(), start + kMaxLengthDigits);
  std::size_t end = start;
  for (length = 0; end < max_end && input[end] >= '0' && input[end] <= '9'; ++end) {
    length = length * 10 + static_cast<std::size_t>(input[end] - '0');
  }
  const std::string_view terminator = input.substr(end, kCrlf.size());
  if (end > start && terminator == kCrlf) {
    offset = end + kCrlf.size();
    return std::nullopt;
  }
  if (terminator.empty() || terminator == "\r") return kIncomplete;
  return report_malformed(fmt::format("invalid {} length {}", marker == '*' ? "multibulk" : "bulk",
                                      quote_text(input.substr(start, end + 1 - start))));
}

std::optional<ParseResult> RequestParser::parse_array(std::string_view input) {
  if (remaining_argument_count_ == 0) {
    std::size_t argument_count = 0;
    if (auto failure = parse_header(input, '*', offset_, argument_count)) return failure;
    if (argument_count == 0) return std::nullopt;
    remaining_argument_count_ = argument_count;
    if (argument_count > limits_.max_argument_count) {
      return refuse_request(input, format_argument_count_error(argument_count, limits_));
    }
  }
  for (; remaining_argument_count_ > 0; --remaining_argument_count_) {
    std::size_t start = offset_;
    std::size_t length = 0;
    if (auto failure = parse_header(input, '$', start, length)) return failure;
    const std::size_t end = start + length + kCrlf.size();
    if (length > limits_.max_argument_bytes) {
      return refuse_request(
          input, fmt::format("argument {} has {} bytes, which exceeds the limit of {} bytes", ranges_.size(),
                             length, limits_.max_argument_bytes));
    }
    if (end > limits_.max_request_bytes) {
      return refuse_request(
          input, fmt::format("request has at least {} bytes, which exceeds the limit of {} bytes", end,
                             limits_.max_request_bytes));
    }
    if (end > input.size()) return ParseResult{ParseStatus::kIncomplete, 0, end - input.size()};
    if (input.substr(start + length, kCrlf.size()) != kCrlf) {
      return report_malformed(fmt::format("expected CRLF after a bulk string of {} bytes", length));
    }
    ranges_.push_back({start, length});
    offset_ = end;
  }
  for (const ArgumentRange& range : ranges_) arguments_.emplace_back(input.data() + range.offset, range.size);
  clear_and_shrink(ranges_);
  return ParseResult{ParseStatus::kRequest, std::exchange(offset_, 0)};
}

std::optional<ParseResult> RequestParser::parse_inline(std::span<char> input) {
  const std::string_view text(input.data(), std::min(input.size(), limits_.max_inline_bytes));
  const std::size_t line_size = text.find('\n', offset_);
  if (line_size == std::string_view::npos) {
    if (text.size() == limits_.max_inline_bytes) {
      return report_malformed(
          fmt::format("inline request exceeds the limit of {} bytes", limits_.max_inline_bytes));
    }
    offset_ = text.size();
    return ParseResult{ParseStatus::kIncomplete, 0, 1};
  }
  if (!split_inline_command(input.first(line_size), arguments_)) {
    return report_malformed("unbalanced quotes in inline request");
  }
  offset_ = line_size + 1;
  if (arguments_.empty()) return std::nullopt;
  if (is_http_line(arguments_)) return report_malformed("this port serves RESP, not HTTP");
  if (arguments_.size() > limits_.max_argument_count) {
    error_ = "ERR " + format_argument_count_error(arguments_.size(), limits_);
    arguments_.resize(1);
    return ParseResult{ParseStatus::kRefused, std::exchange(offset_, 0)};
  }
  return ParseResult{ParseStatus::kRequest, std::exchange(offset_, 0)};
}

std::optional<ParseResult> RequestParser::skip_refused_request(std::string_view input) {
  if (skip_byte_count_ == 0) {
    std::size_t length = 0;
    if (auto failure = parse_header(input, '$', offset_, length)) return failure;
    skip_byte_count_ = length + kCrlf.size();
    --remaining_argument_count_;
  } else if (skip_byte_count_ > kCrlf.size()) {
    offset_ = std::min(input.size(), skip_byte_count_ - kCrlf.size());
    skip_byte_count_ -= offset_;
  } else {
    // After a wrong length, the rest of a payload must not run as commands.
    if (input.front() != kCrlf[kCrlf.size() - skip_byte_count_]) {
      return report_malformed("expected CRLF after a bulk string");
    }
    offset_ = 1;
    --skip_byte_count_;
  }
  is_skipping_ = skip_byte_count_ > 0 || remaining_argument_count_ > 0;
  return std::nullopt;
}

ParseResult RequestParser::refuse_request(std::string_view input, std::string_view reason) {
  std::size_t name_offset = input.find(kCrlf) + kCrlf.size();
  std::size_t name_size = 0;
  if (!parse_header(input, '$', name_offset, name_size) && name_offset + name_size <= input.size()) {
    arguments_.push_back(input.substr(name_offset, name_size));
  }
  error_ = fmt::format("ERR {}", reason);
  is_skipping_ = true;
  clear_and_shrink(ranges_);
  return {ParseStatus::kRefused, std::exchange(offset_, 0)};
}

ParseResult RequestParser::report_malformed(std::string_view reason) {
  error_ = fmt::format("ERR Protocol error: {}", reason);
  return {ParseStatus::kMalformed};
}

}  // namespace sitelog::resp
