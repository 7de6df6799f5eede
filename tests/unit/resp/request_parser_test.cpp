#include "resp/request_parser.h"

#include <gmock/gmock.h>
#include <rapidcheck.h>

#include "resp/writer.h"
#include "support/parsed_stream.h"

namespace sitelog::resp {
namespace {

using test_support::parse_stream;
using test_support::ParsedStream;
using testing::ElementsAre;
using testing::HasSubstr;
using Request = std::vector<std::string>;

constexpr RequestLimits kSmallLimits{
    .max_argument_bytes = 16, .max_request_bytes = 64, .max_argument_count = 6, .max_inline_bytes = 32};

std::string encode_request(const Request& request) {
  std::string bytes;
  Writer writer(bytes);
  writer.write_array_header(request.size());
  for (const std::string& argument : request) writer.write_bulk_string(argument);
  return bytes;
}

TEST(RequestParserTest, ArgumentsPointIntoTheInput) {
  std::string input = "*2\r\n$3\r\nGET\r\n$1\r\nk\r\n*1";
  RequestParser parser;
  const ParseResult result = parser.parse_request(input);
  EXPECT_EQ(result.consumed_bytes, input.size() - 2);
  ASSERT_THAT(parser.get_arguments(), ElementsAre("GET", "k"));
  EXPECT_EQ(parser.get_arguments()[0].data(), input.data() + 8);
}

TEST(RequestParserTest, ReportsMissingBytesOfABulkString) {
  std::string input = "*1\r\n$1000\r\nabc";
  EXPECT_EQ(RequestParser().parse_request(input).missing_bytes, 999U);
}

TEST(RequestParserTest, ParsesInlineCommandsAndIgnoresEmptyRequests) {
  const std::string stream = "PING\r\n\r\n*0\r\n  SET \"a b\\x41\\n\"\t'it\\'s\\n' \"\"\n";
  for (const std::size_t chunk_bytes : {1, 1000}) {
    EXPECT_THAT(parse_stream(stream, {}, chunk_bytes).events,
                ElementsAre(Request{"PING"}, Request{"SET", "a bA\n", "it's\\n", ""}));
  }
}

TEST(RequestParserTest, RefusesOversizedInputFromItsHeader) {
  EXPECT_THAT(parse_stream("*2\r\n$1\r\nx\r\n$1048577\r\n").events,
              ElementsAre(ElementsAre("refused", HasSubstr("argument 1 has 1048577 bytes"))));
  EXPECT_THAT(parse_stream("*9999999999\r\n").events,
              ElementsAre(ElementsAre("refused", HasSubstr("9999999999 arguments"))));
  EXPECT_TRUE(parse_stream("*2\r\n$1\r\nx\r\n$1048576\r\n").events.empty());
}

TEST(RequestParserTest, SkipsARefusedRequestWithoutBufferingIt) {
  const std::string stream = encode_request({"SET", std::string(2 * kMiB, '\n'), "DEL k\r\n"}) + "PING\r\n";
  const ParsedStream parsed = parse_stream(stream, {}, 4096);
  EXPECT_THAT(parsed.events, ElementsAre(testing::Contains("refused"), Request{"PING"}));
  EXPECT_LT(parsed.max_buffered_bytes, 32U);
}

TEST(RequestParserTest, RejectsMalformedInput) {
  const std::pair<std::string, std::string> cases[] = {
      {"*x\r\n", "invalid multibulk length 'x'"},
      {"*-1\r\n", "invalid multibulk length '-'"},
      {"*\r\n", "invalid multibulk length"},
      {"*1\n", "invalid multibulk length"},
      {"*1\r\n:1\r\n", "expected '$', got ':'"},
      {"*1\r\n$99999999999999999999\r\n", "invalid bulk length"},
      {"*1\r\n$1\r\nabc\r\n", "expected CRLF"},
      {"*1\r\n$17\r\n01234567890123456DEL k\r\n", "expected CRLF"},
      {"GET \"k\r\n", "unbalanced quotes"},
      {"GET 'k'x\r\n", "unbalanced quotes"},
      {"POST / HTTP/1.1\r\n", "not HTTP"},
      {std::string(32, 'a'), "inline request exceeds the limit of 32 bytes"},
  };
  for (const auto& [stream, expected_error] : cases) {
    const auto events = parse_stream(stream, kSmallLimits).events;
    ASSERT_FALSE(events.empty()) << stream;
    EXPECT_THAT(events.back(), ElementsAre("malformed", HasSubstr(expected_error))) << stream;
  }
}

TEST(RequestParserTest, ReturnsEachRequestOrItsRefusalForEveryFragmentation) {
  EXPECT_TRUE(rc::check([] {
    const auto argument = rc::gen::resize(20, rc::gen::arbitrary<std::string>());
    const auto request = rc::gen::nonEmpty(rc::gen::resize(8, rc::gen::container<Request>(argument)));
    const auto requests = *rc::gen::container<std::vector<Request>>(request);
    std::string stream;
    for (const Request& sent : requests) stream += encode_request(sent);

    const auto events = parse_stream(stream, kSmallLimits, *rc::gen::inRange<std::size_t>(1, 80)).events;
    RC_ASSERT(events.size() == requests.size());
    for (std::size_t index = 0; index < requests.size(); ++index) {
      const Request& sent = requests[index];
      const bool exceeds_limit =
          sent.size() > kSmallLimits.max_argument_count ||
          encode_request(sent).size() > kSmallLimits.max_request_bytes ||
          std::ranges::max(sent, {}, &std::string::size).size() > kSmallLimits.max_argument_bytes;
      RC_ASSERT((exceeds_limit ? events[index][0] == "refused" : events[index] == sent));
    }
  }));
}

}  // namespace
}  // namespace sitelog::resp
