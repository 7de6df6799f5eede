#include "admin/reports/explain.h"

#include <gmock/gmock.h>

#include "config/config.h"

namespace sitelog::admin {
namespace {

using testing::HasSubstr;

Report explain_text(std::string_view text) {
  return get_or_throw(
      explain_rule(get_or_throw(rule::Rule::parse(text, make_default_members())), std::nullopt));
}

TEST(ExplainTest, ListsTheMinimalFailuresOfTheDefaultRule) {
  const Report report = explain_text(config::kDefaultRule);
  EXPECT_THAT(report.text,
              HasSubstr("Primary main1 in site main (likewise main2, main3, main4)\n"
                        "  A write is confirmed once the primary and all nodes on one line hold it:\n"
                        "    dr1 + dr2\n"
                        "    any 2 of (main2, main3, main4) + any 1 of (dr1, dr2)\n"
                        "  Writes stop if all nodes on one line fail:\n"
                        "    dr1 + dr2\n"
                        "    main2 + main3 + main4 + any 1 of (dr1, dr2)\n"
                        "  Writes wait for a monitor and etcd if all nodes on one line fail at once:\n"
                        "    any 2 of (main2, main3, main4) + any 1 of (dr1, dr2)\n"
                        "  Failover waits if the primary and all nodes on one line fail:\n"
                        "    dr1 + dr2\n"
                        "    any 2 of (main2, main3, main4) + any 1 of (dr1, dr2)\n"));
  EXPECT_TRUE(report.json["primaries"][0]["uncovered_takeover_sets"].empty());
  EXPECT_EQ(report.json["primaries"][0]["tolerated_standby_failures"], 1);
  EXPECT_EQ(report.json["primaries"][0]["site_loss"]["main"], "writes_stop");
  EXPECT_EQ(report.json["primaries"][1]["tolerated_standby_failures"], 3);
}

TEST(ExplainTest, ListsTheNodesThatARecoveryAwaitsAfterAPowerLoss) {
  const auto explain_members = [](std::string_view text, std::vector<rule::Member> members) {
    return get_or_throw(
        explain_rule(get_or_throw(rule::Rule::parse(text, std::move(members))), std::nullopt));
  };
  EXPECT_THAT(explain_text(config::kDefaultRule).text,
              HasSubstr("stay down:\n"
                        "    main1 + dr1 + dr2\n"
                        "    main1 + any 2 of (main2, main3, main4) + any 1 of (dr1, dr2)\n  If"));
  EXPECT_THAT(explain_members("ANY 1 OF remote", {{"a1", "a"}, {"b1", "b"}, {"c1", "c"}}).text,
              HasSubstr("stay down:\n    a1 + b1\n    a1 + c1\n  If"));
  std::vector<rule::Member> members = make_default_members();
  members[4].ack_level = members[5].ack_level = AckLevel::kReceived;
  EXPECT_THAT(explain_members(config::kDefaultRule, members).text,
              HasSubstr("stay down:\n    main1 + any 1 of (main2, main3, main4)\n  If"));
}

TEST(ExplainTest, ListsTheTakeoverSetsThatNoCommitWaitsFor) {
  EXPECT_EQ(explain_text("ANY 1 OF standbys").json["primaries"][0]["uncovered_takeover_sets"],
            Json::parse(R"([[{"count": 2, "of": ["dr1", "dr2"]}]])"));
}

TEST(ExplainTest, WarnsAboutAPrimaryThatCannotCommitAndAboutASingleSiteCommit) {
  const Report report = explain_text("ANY 2 OF site(dr) OR ANY 3 OF local");
  EXPECT_EQ(report.json["primaries"][0]["site_loss"]["main"], "confirmed_writes_at_risk");
  EXPECT_EQ(report.json["primaries"][1]["satisfiable"], false);
  EXPECT_THAT(report.text, HasSubstr("No write can be confirmed: 'ANY 2 OF site(dr)' has 1 of 2"));
}

}  // namespace
}  // namespace sitelog::admin
