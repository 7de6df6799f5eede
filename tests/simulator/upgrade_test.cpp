// Feature levels with processes of two releases, and the handover of a primary that is told to stop.
#include "consensus/record/feature_level.h"
#include "simulator/standard_cluster.h"

namespace sitelog::simulator {
namespace {

using testing::HasSubstr;

constexpr FeatureLevel kOldLevel = kMaxFeatureLevel;
constexpr FeatureLevel kNewLevel{get_number(kOldLevel) + 1};
const Release kOldRelease{"old", kOldLevel, kOldLevel};
const Release kNewRelease{"new", kOldLevel, kNewLevel};

class UpgradeTest : public StandardClusterTest {
 protected:
  void restart_processes(const std::string& target, const Release& release) {
    for (Process* process : find_processes(target)) {
      process->kill();
      process->install_release(release);
      process->start();
    }
  }

  void start_with_new_release() {
    start_cluster();
    restart_processes("all", kNewRelease);
    run_for(10s);
    ASSERT_TRUE(wait_for_confirmation(1s));
  }

  void submit_level(FeatureLevel level) {
    consensus::Operation operation;
    operation.set_base_epoch(get_record().epoch());
    *operation.mutable_configuration() = get_record().configuration();
    operation.mutable_configuration()->set_feature_level(get_number(level));
    monitor_ = &dynamic_cast<SimulatedMonitor&>(*find_processes(get_lease_holder()).at(0));
    monitor_->submit_operation(operation);
  }

  // Returns the error, which is empty on success.
  std::string wait_for_result() {
    run_for(5ms);
    if (!wait_until(30s, [&] { return monitor_->get_operation_result().has_value(); })) return "no result";
    return monitor_->get_operation_result().value().error();
  }

  std::string change_level(FeatureLevel level) {
    submit_level(level);
    return wait_for_result();
  }

  FeatureLevel get_level() const { return consensus::get_feature_level(get_record()); }

 private:
  SimulatedMonitor* monitor_ = nullptr;
};

// Catches: finalize_beside_older_release
TEST_P(UpgradeTest, FinalizationNeedsEveryMemberAndMonitor) {
  start_with_new_release();
  for (const std::string name : {"dr2", "monitor1", "monitor2", "monitor3"}) {
    kill_processes(name);
    run_for(10s);
    EXPECT_THAT(change_level(kNewLevel), HasSubstr(name + " is not running"));
    restart_processes(name, kOldRelease);
    run_for(10s);
    EXPECT_THAT(change_level(kNewLevel), HasSubstr(name + " runs release old"));
    ASSERT_EQ(get_level(), kOldLevel);
    restart_processes(name, kNewRelease);
  }
  run_for(10s);
  EXPECT_EQ(change_level(kNewLevel), "");
  EXPECT_EQ(get_level(), kNewLevel);
  EXPECT_TRUE(wait_for_confirmation(1s));
}

// Catches: lower_feature_level
TEST_P(UpgradeTest, LevelSurvivesAFailoverAndCannotBeLowered) {
  start_with_new_release();
  ASSERT_EQ(change_level(kNewLevel), "");
  EXPECT_THAT(change_level(kOldLevel), HasSubstr("cannot decrease"));
  kill_processes(get_record().primary());
  ASSERT_TRUE(wait_for_new_epoch(10s));
  EXPECT_EQ(get_level(), kNewLevel);
}

TEST_P(UpgradeTest, RollbackDuringTheRecoveryEndsTheFinalization) {
  start_with_new_release();
  add_cut("main", "dr");  // The recovery waits, because the log cannot be copied to a commit set.
  run_for(30ms);
  submit_level(kNewLevel);
  ASSERT_TRUE(wait_until(1s, [&] { return get_record().fence_epoch() > get_record().epoch(); }));
  restart_processes("main4", kOldRelease);
  EXPECT_THAT(wait_for_result(), HasSubstr("needs the support of every member"));
  add_cut("main", "dr", -1);
  EXPECT_TRUE(wait_for_confirmation(10s));
  EXPECT_EQ(get_level(), kOldLevel);
}

// Catches: adopt_unsupported_level
TEST_P(UpgradeTest, NodeThatIsRolledBackAfterItsLastStatusTakesNoPart) {
  start_with_new_release();
  add_isolation("main4");
  restart_processes("main4", kOldRelease);
  ASSERT_EQ(change_level(kNewLevel), "");
  const std::uint64_t epoch = get_record().epoch();
  add_isolation("main4", -1);
  SimulatedNode& node = get_node("main4");
  EXPECT_FALSE(
      wait_until(5s, [&] { return node.is_open() && node.get_replica().get_record().epoch() >= epoch; }));
  EXPECT_TRUE(wait_for_confirmation(1s));

  restart_processes("main4", kNewRelease);
  EXPECT_TRUE(wait_until(10s, [&] { return get_voter_count() == 5; }));
}

TEST_P(UpgradeTest, StoppingPrimaryExitsAfterItsSuccessorIsActivated) {
  start_cluster();
  get_node("main1").terminate();
  ASSERT_TRUE(wait_until(500ms, [&] { return !get_node("main1").is_running(); }));
  EXPECT_EQ(get_last_cause(), "primary main1 was stopping");
  EXPECT_THAT(get_record().primary(), testing::AnyOf("main2", "main3", "main4"));
  EXPECT_TRUE(wait_for_confirmation(100ms));
}

TEST_P(UpgradeTest, HandoverSurvivesTheLossOfTheActiveMonitor) {
  start_cluster();
  kill_processes(get_lease_holder());
  get_node("main1").terminate();
  ASSERT_TRUE(wait_until(5s, [&] { return !get_node("main1").is_running(); }));
  EXPECT_EQ(get_last_cause(), "primary main1 was stopping");
}

TEST_P(UpgradeTest, StoppingPrimaryKeepsServingIfNoSuccessorCouldCommit) {
  config_.rule = "ANY 5 OF standbys";
  start_cluster();
  get_node("main1").terminate();
  EXPECT_FALSE(wait_for_new_epoch(3s));
  EXPECT_TRUE(wait_for_confirmation(100ms));

  kill_processes("monitors");  // Nothing can replace it now, so it does not wait.
  EXPECT_TRUE(wait_until(200ms, [&] { return !get_node("main1").is_running(); }));
}

INSTANTIATE_TEST_SUITE_P(Seeds, UpgradeTest, testing::Values(1, 2));

}  // namespace
}  // namespace sitelog::simulator
