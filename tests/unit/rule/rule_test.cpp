// Examples of the rule language on the default six-node layout.
#include "rule/rule.h"

#include <gmock/gmock.h>

#include "rule/syntax.h"

namespace sitelog::rule {
namespace {

using testing::HasSubstr;

constexpr NodeSet kMain2 = 2, kMain3 = 4, kMain4 = 8, kDr1 = 16, kDr2 = 32, kAllNodes = 63;
constexpr std::size_t kMain1Index = 0, kDr1Index = 4;
constexpr std::string_view kDefaultRule = "ANY 2 OF standbys AND ANY 1 OF remote";

std::vector<Member> make_members() {
  return {{"main1", "main"}, {"main2", "main"}, {"main3", "main"},
          {"main4", "main"}, {"dr1", "dr"},     {"dr2", "dr"}};
}

Rule parse_rule(std::string_view text) { return get_or_throw(Rule::parse(text, make_members())); }

std::string get_parse_error(std::string_view text) {
  const Result<Rule> rule = Rule::parse(text, make_members());
  return rule ? "no error" : rule.error().message;
}

TEST(RuleTest, DefaultRuleNeedsTwoStandbysOfWhichOneIsRemote) {
  const Rule rule = parse_rule(kDefaultRule);
  EXPECT_FALSE(rule.is_satisfied(kMain1Index, kMain2 | kMain3 | kMain4));
  EXPECT_FALSE(rule.is_satisfied(kMain1Index, kDr1 | make_node_set(kMain1Index)));
  EXPECT_TRUE(rule.is_satisfied(kMain1Index, kMain2 | kDr1));
  EXPECT_TRUE(rule.is_satisfied(kMain1Index, kDr1 | kDr2));
  EXPECT_TRUE(rule.is_satisfied(kDr1Index, kMain2 | kMain3));
}

TEST(RuleTest, AndBindsMoreTightlyThanOr) {
  EXPECT_TRUE(parse_rule("ALL OF (dr1) OR ALL OF (dr2) AND ALL OF (main2)").is_satisfied(kMain1Index, kDr1));
  EXPECT_FALSE(
      parse_rule("(ALL OF (dr1) OR ALL OF (dr2)) AND ALL OF (main2)").is_satisfied(kMain1Index, kDr1));
}

TEST(RuleTest, ClauseLevelRaisesButNeverLowersTheConfiguredLevel) {
  const std::vector<AckedLsns> acks(6, {Lsn{30}, Lsn{20}, Lsn{10}});
  EXPECT_EQ(parse_rule("ANY 1 OF remote AT received").compute_quorum_lsn(kMain1Index, kAllNodes, acks),
            Lsn{20});
  EXPECT_EQ(parse_rule("ANY 1 OF remote AT replayed").compute_quorum_lsn(kMain1Index, kAllNodes, acks),
            Lsn{10});
}

TEST(RuleTest, ReplayedLevelAlsoWaitsForTheFlush) {
  const std::vector<AckedLsns> acks(6, {Lsn{30}, Lsn{10}, Lsn{20}});
  EXPECT_EQ(parse_rule("ANY 1 OF remote AT replayed").compute_quorum_lsn(kMain1Index, kAllNodes, acks),
            Lsn{10});
}

TEST(RuleTest, AllAndMajorityAreFalseForAnEmptyGroup) {
  EXPECT_FALSE(parse_rule("ALL OF (main1)").is_satisfied(kMain1Index, kAllNodes));
  EXPECT_FALSE(parse_rule("MAJORITY OF (main1)").is_satisfied(kMain1Index, kAllNodes));
}

TEST(RuleTest, FormatsCanonically) {
  EXPECT_EQ(
      parse_rule(" any 1 site of REMOTE\r\nand((all of Site( dr ) or majority of(main3,main2)at REPLAYED))")
          .format(),
      "ANY 1 SITES OF remote AND (ALL OF site(dr) OR MAJORITY OF (main2, main3) AT replayed)");
}

TEST(RuleTest, DescribesOnlyTheClausesThatBlockTheRule) {
  const Rule rule = parse_rule("(ANY 3 OF local OR ANY 1 OF local) AND ANY 1 OF remote");
  EXPECT_EQ(rule.describe_unmet_clauses(kMain1Index, kMain2),
            "'ANY 1 OF remote' has 0 of 1 (missing dr1, dr2)");
  EXPECT_EQ(rule.describe_unmet_clauses(kMain1Index, kMain2 | kDr2), "");
}

TEST(RuleTest, EvaluatesTheMaximumMemberCount) {
  std::vector<Member> members;
  for (std::size_t index = 0; index < kMaxMemberCount; ++index)
    members.push_back({fmt::format("n{}", index), "a"});
  const Rule rule = get_or_throw(Rule::parse("ALL OF standbys", members));
  EXPECT_TRUE(rule.is_satisfied(0, ~NodeSet{0}));
  EXPECT_FALSE(rule.is_satisfied(0, ~make_node_set(kMaxMemberCount - 1)));
  members.push_back({"extra", "a"});
  EXPECT_FALSE(Rule::parse("ALL OF standbys", members));
}

TEST(RuleParserTest, PointsAtTheToken) {
  EXPECT_EQ(get_parse_error("ANY 1 OF (main2, dr11)"),
            "unknown node \"dr11\"; did you mean \"dr1\"?\n"
            "  ANY 1 OF (main2, dr11)\n"
            "                   ^^^^");
}

TEST(RuleParserTest, NamesTheCause) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"", "but the rule ends"},
      {"ANY 0 OF remote", "expected a count from 1 to 63"},
      {"ANY -1 OF remote", "expected a count"},
      {"ANY 99999999999999999999999 OF remote", "expected a count"},
      {"ANY 1 remote", "expected OF"},
      {"ANY 1 OF dr", "site(NAME)"},
      {"ANY 1 OF site(DR)", "did you mean \"dr\""},
      {"ANY 1 OF ()", "expected a node name"},
      {"ANY 2 OF (dr1, dr1)", "listed twice"},
      {"ANY 1 OF remote AT synced", "expected received, flushed or replayed"},
      {"ANY 1 OF remote ANY 1 OF local", "expected AND, OR or the end"},
      {"(ANY 1 OF remote", "but the rule ends"},
      {"ANY\u00a01 OF remote", "byte 0xc2"},
      {"ANY 6 OF standbys", "cannot satisfy the rule under any primary"},
      {"ANY 2 SITES OF remote", "has 1 of 2"},
      {std::string(kMaxNestingDepth + 1, '('), "nested parentheses"},
      {std::string(kMaxRuleLength + 1, ' '), "the limit is 4096"},
      {fmt::to_string(fmt::join(std::vector<std::string>(kMaxClauseCount + 1, "ALL OF local"), " OR ")),
       "more than 32 clauses"},
  };
  for (const auto& [text, expected_message] : cases)
    EXPECT_THAT(get_parse_error(text), HasSubstr(expected_message)) << text;
}

}  // namespace
}  // namespace sitelog::rule
