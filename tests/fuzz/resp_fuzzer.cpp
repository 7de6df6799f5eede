// The request parser gives the same result for every fragmentation, with a bounded buffer, and its errors
// are single replies. The reply parser stays within its input.
#include "fuzz_target.h"
#include "resp/reply_parser.h"
#include "resp/text.h"
#include "resp/writer.h"
#include "support/parsed_stream.h"

namespace sitelog::fuzz {

void run_input(std::string_view input) {
  constexpr resp::RequestLimits kLimits{
      .max_argument_bytes = 24, .max_request_bytes = 96, .max_argument_count = 6, .max_inline_bytes = 48};
  constexpr std::size_t kMaxHeaderBytes = 24;
  const auto events = test_support::parse_stream(input, kLimits).events;
  for (const std::size_t chunk_bytes : {1, 7}) {
    const test_support::ParsedStream parsed = test_support::parse_stream(input, kLimits, chunk_bytes);
    SITELOG_CHECK(parsed.events == events, "chunk_bytes={}", chunk_bytes);
    SITELOG_CHECK(parsed.max_buffered_bytes <= kLimits.max_request_bytes + kMaxHeaderBytes,
                  "max_buffered_bytes={}", parsed.max_buffered_bytes);
  }

  std::vector<resp::ReplyToken> tokens;
  for (const auto& event : events) {
    std::string reply;
    resp::Writer(reply).write_error(event.back());
    SITELOG_CHECK(resp::parse_reply(reply, tokens) == reply.size(), "reply={}", resp::quote_text(reply));
    SITELOG_CHECK(resp::matches_glob("*", event.back()), "text={}", resp::quote_text(event.back()));
    resp::matches_glob(event.front(), event.back());
  }
  SITELOG_CHECK(resp::parse_reply(input, tokens).value_or(0) <= input.size(), "the reply exceeds its input");
}

std::vector<std::string> make_seed_inputs() {
  return {"*2\r\n$3\r\nGET\r\n$1\r\nk\r\n*0\r\nPING\r\n", "SET \"a\\x41\\n\" 'b\\''\n[^a-c]*?\\* text\n",
          "*2\r\n$25\r\n0123456789012345678901234\r\n$1\r\nk\r\n*7\r\n$0\r\n\r\n",
          "*3\r\n:1\r\n$-1\r\n-ERR x\r\n"};
}

}  // namespace sitelog::fuzz
