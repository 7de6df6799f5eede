#include "resp/writer.h"

#include <gtest/gtest.h>

#include "resp/reply_parser.h"

namespace sitelog::resp {
namespace {

std::string write_sample(Version version) {
  std::string output;
  Writer writer(output, version);
  writer.write_map_header(2);
  writer.write_position({Epoch{7}, Lsn{42}});
  writer.write_null();
  writer.write_verbatim_text("a\r\n");
  writer.write_integer(std::numeric_limits<std::int64_t>::min());
  return output;
}

TEST(WriterTest, WritesEachVersion) {
  EXPECT_EQ(write_sample(Version::kResp2),
            "*4\r\n$4\r\n7-42\r\n$-1\r\n$3\r\na\r\n\r\n:-9223372036854775808\r\n");
  EXPECT_EQ(write_sample(Version::kResp3),
            "%2\r\n$4\r\n7-42\r\n_\r\n=7\r\ntxt:a\r\n\r\n:-9223372036854775808\r\n");
}

TEST(WriterTest, ErrorTextCannotEndTheLine) {
  std::string output;
  Writer(output).write_error("ERR x\r\n+OK\x1b");
  EXPECT_EQ(output, "-ERR x  +OK \r\n");
}

TEST(ReplyParserTest, ParsesOnlyCompleteReplies) {
  const std::string reply = write_sample(Version::kResp2);
  std::vector<ReplyToken> tokens;
  for (std::size_t size = 0; size < reply.size(); ++size) {
    EXPECT_EQ(parse_reply(std::string_view(reply).substr(0, size), tokens), 0U);
  }
  const std::string input = reply + "+OK\r\n";
  ASSERT_EQ(parse_reply(input, tokens), reply.size());
  ASSERT_EQ(tokens.size(), 5U);
  EXPECT_EQ(tokens[1].text, "7-42");
  EXPECT_EQ(tokens[2].type, ReplyType::kNull);
  EXPECT_EQ(tokens[3].text, "a\r\n");
  EXPECT_EQ(tokens[4].number, std::numeric_limits<std::int64_t>::min());
}

TEST(ReplyParserTest, RejectsMalformedReplies) {
  std::vector<ReplyToken> tokens;
  for (const std::string_view input : {"\r\n", "?1\r\n", ":x\r\n", "$-2\r\n", "$1\r\nabc\r\n"}) {
    EXPECT_FALSE(parse_reply(input, tokens)) << input;
  }
}

}  // namespace
}  // namespace sitelog::resp
