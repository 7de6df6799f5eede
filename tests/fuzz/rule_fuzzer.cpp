// A rule that parses has a canonical text that parses to the same formula.
#include "fuzz_target.h"
#include "rule/rule.h"

namespace sitelog::fuzz {

void run_input(std::string_view input) {
  const std::vector<rule::Member> members{
      {"main1", "main"}, {"main2", "main"}, {"main3", "main"}, {"dr1", "dr"}, {"dr2", "dr"}};
  const auto parsed = rule::Rule::parse(input, members);
  if (!parsed) return;
  const std::string text = parsed->format();
  const auto reparsed = rule::Rule::parse(text, members);
  SITELOG_CHECK(reparsed, "{}", reparsed.error().message);
  SITELOG_CHECK(reparsed->format() == text, "{} became {}", text, reparsed->format());
  for (const std::size_t primary_index : {0, 4}) {
    for (rule::NodeSet standbys = 0; standbys <= rule::make_full_node_set(members.size()); ++standbys) {
      const bool is_satisfied = parsed->is_satisfied(primary_index, standbys);
      SITELOG_CHECK(is_satisfied == reparsed->is_satisfied(primary_index, standbys) &&
                        is_satisfied == parsed->describe_unmet_clauses(primary_index, standbys).empty(),
                    "rule={} primary_index={} standbys={:#b}", text, primary_index, standbys);
    }
  }
}

std::vector<std::string> make_seed_inputs() {
  return {"ANY 2 OF standbys AND ANY 1 OF remote",
          "ANY 1 OF site(dr) AND ANY 1 OF (main2, main3) AT replayed",
          "(ANY 2 SITES OF standbys OR ALL OF site(dr) AT received) AND MAJORITY OF local"};
}

}  // namespace sitelog::fuzz
