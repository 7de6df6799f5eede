#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "resp/request_parser.h"

namespace sitelog::test_support {

struct ParsedStream {
  std::vector<std::vector<std::string>> events;  // An error is {"refused" or "malformed", message}.
  std::size_t max_buffered_bytes = 0;
};

// Feeds `stream` to a RequestParser in chunks, and moves the unconsumed input between the calls.
inline ParsedStream parse_stream(std::string_view stream, resp::RequestLimits limits = {},
                                 std::size_t chunk_bytes = std::string_view::npos) {
  resp::RequestParser parser(limits);
  ParsedStream parsed;
  std::string buffer;
  while (true) {
    const resp::ParseResult result = parser.parse_request(buffer);
    if (result.status == resp::ParseStatus::kRequest) {
      parsed.events.emplace_back(parser.get_arguments().begin(), parser.get_arguments().end());
    } else if (result.status == resp::ParseStatus::kRefused) {
      parsed.events.push_back({"refused", parser.get_error()});
    } else if (result.status == resp::ParseStatus::kMalformed) {
      parsed.events.push_back({"malformed", parser.get_error()});
      return parsed;
    }
    buffer = buffer.substr(result.consumed_bytes);
    if (result.status != resp::ParseStatus::kIncomplete) continue;
    parsed.max_buffered_bytes = std::max(parsed.max_buffered_bytes, buffer.size());
    if (stream.empty()) return parsed;
    buffer += stream.substr(0, chunk_bytes);
    stream.remove_prefix(std::min(chunk_bytes, stream.size()));
  }
}

}  // namespace sitelog::test_support
