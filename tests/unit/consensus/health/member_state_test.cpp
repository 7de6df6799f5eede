#include "consensus/health/member_state.h"

#include <gtest/gtest.h>

namespace sitelog::consensus {
namespace {

NodeStatus make_healthy_status() {
  NodeStatus status;
  status.set_is_registered(true);
  status.set_is_token_listed(true);
  status.set_token(7);
  return status;
}

TEST(NodeConditionTest, DamageThatAwaitsItsRepairDoesNotStopTheService) {
  NodeStatus status = make_healthy_status();
  EXPECT_TRUE(NodeCondition(status).get_faults().empty());
  status.mutable_log_health()->set_damaged_segment_count(1);
  status.mutable_log_health()->set_store_corruption("a checksum mismatch");
  status.set_is_replay_paused(true);
  const NodeCondition condition(status);
  EXPECT_EQ(condition.get_faults().size(), 3);
  EXPECT_TRUE(condition.has_unusable_store());
  EXPECT_EQ(condition.find_service_fault(), nullptr);
}

TEST(NodeConditionTest, MostSevereFaultExplainsTheFailedService) {
  NodeStatus status = make_healthy_status();
  const auto describe = [&] { return NodeCondition(status).find_service_fault()->describe(); };
  status.set_disk_fault("its disk is full");
  EXPECT_EQ(describe(), "cannot flush: its disk is full");
  status.mutable_loss()->set_detail("its directory was empty");
  EXPECT_EQ(describe(), "suspect: its directory was empty");
  status.set_is_registered(false);
  EXPECT_EQ(describe(), "not registered with a monitor");
  status.set_log_conflict("epoch 3 voids its log");
  EXPECT_EQ(describe(), "LOG CONFLICT: epoch 3 voids its log");
}

TEST(MemberStateTest, RoleFollowsTheListedTokenAndTheAcknowledgements) {
  NodeStatus status = make_healthy_status();
  ClusterRecord record;
  ViewNode& entry = *record.mutable_view()->add_nodes();
  entry.set_name("b");
  entry.set_is_voter(true);
  entry.mutable_identity()->set_token(status.token());
  PrimaryStatus primary;
  const auto assess = [&](bool is_reachable) {
    return assess_member({"b", &status, is_reachable}, record, "a", primary);
  };

  EXPECT_EQ(assess(true).role, MemberRole::kLaggingVoter);
  primary.add_healthy_voters("b");
  EXPECT_EQ(assess(true).role, MemberRole::kHealthyVoter);
  EXPECT_EQ(assess(false).role, MemberRole::kUnreachable);
  EXPECT_TRUE(assess(false).is_voter);
  status.set_token(8);
  EXPECT_EQ(assess(true).role, MemberRole::kNonVoter);
}

}  // namespace
}  // namespace sitelog::consensus
