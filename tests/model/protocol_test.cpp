#include <gtest/gtest.h>

#include "model/protocol_model.h"

namespace sitelog::model {
namespace {

TEST(ProtocolModelTest, DesignHasNoViolationAndReachesEachKindOfRecovery) {
  EventCounts event_counts;
  for (std::uint64_t seed = 0; seed < 20'000; ++seed)
    ASSERT_EQ(ProtocolModel(seed, Mutation::kNone, event_counts).run_schedule(), "") << "seed=" << seed;
  for (const char* event :
       {"activations by attestation", "activations after a freeze", "activations by all reports",
        "activations from a fallback view", "activations with another rule or other members",
        "activations beside a faulty range", "read barriers of deposed primaries", "repairs"})
    EXPECT_GT(event_counts[event], 100U) << event;
}

TEST(ProtocolModelTest, EachMutationViolatesAnInvariant) {
  EventCounts event_counts;
  for (const NamedMutation& mutation : kMutations) {
    EXPECT_NE(ProtocolModel(mutation.seed, mutation.mutation, event_counts).run_schedule(), "")
        << mutation.name;
    EXPECT_EQ(ProtocolModel(mutation.seed, Mutation::kNone, event_counts).run_schedule(), "")
        << mutation.name;
  }
}

}  // namespace
}  // namespace sitelog::model
