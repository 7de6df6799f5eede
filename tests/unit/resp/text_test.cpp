#include "resp/text.h"

#include <fnmatch.h>
#include <gtest/gtest.h>
#include <rapidcheck.h>

namespace sitelog::resp {
namespace {

TEST(TextTest, ParsesOnlyCanonicalIntegers) {
  EXPECT_EQ(parse_integer("0"), 0);
  EXPECT_EQ(parse_integer("-10"), -10);
  EXPECT_EQ(parse_integer("9223372036854775807"), std::numeric_limits<std::int64_t>::max());
  for (const std::string_view text : {"", "-", "-0", "01", "+1", " 1", "1 ", "1.0", "9223372036854775808"}) {
    EXPECT_FALSE(parse_integer(text)) << text;
  }
}

TEST(TextTest, QuotesAndTruncatesText) {
  EXPECT_EQ(quote_text("a'\r\n\xff"), R"('a\'\r\n\xff')");
  EXPECT_EQ(quote_text(std::string(129, 'x')), "'" + std::string(128, 'x') + "'...");
}

TEST(TextTest, GlobAgreesWithFnmatch) {
  EXPECT_TRUE(rc::check([] {
    const auto element = rc::gen::element<std::string>("a", "b", "*", "*", "?", "[a-b]", "[^a]", "\\*");
    std::string pattern;
    for (const auto& part : *rc::gen::resize(5, rc::gen::container<std::vector<std::string>>(element))) {
      pattern += part;
    }
    const auto text = rc::gen::resize(5, rc::gen::container<std::string>(rc::gen::element('a', 'b', '*')));
    for (const auto& subject : *rc::gen::container<std::vector<std::string>>(text)) {
      RC_ASSERT(matches_glob(pattern, subject) == (fnmatch(pattern.c_str(), subject.c_str(), 0) == 0));
    }
  }));
}

}  // namespace
}  // namespace sitelog::resp
