// The upgrade of the state files of releases 0.1.0 to 0.3.0.
#include "node/storage/state_file.h"

#include <gmock/gmock.h>

#include "consensus/quorum/view.h"
#include "consensus/record/record.h"
#include "support/temporary_directory.h"

namespace sitelog::node {
namespace {

using consensus::DataLoss;
using consensus::DurableState;
using consensus::kUpgradeDirectoryId;

constexpr std::uint32_t kLegacyFormatVersion = 1;

class StateFileTest : public testing::Test {
 protected:
  StateFileTest() {
    config::Config config;
    for (const char* name : {"main1", "dr1"}) {
      config::NodeConfig& node = config.nodes.emplace_back();
      node.name = node.site = name;
    }
    config.rule = "ANY 1 OF remote";
    consensus::ClusterRecord& record = *state_.mutable_record();
    record = get_or_throw(consensus::make_initial_record(config, 1));
    record.set_format_version(1);
    record.set_primary("main1");
    record.set_epoch(7);
    state_.mutable_owner()->set_node_name("dr1");
  }

  DurableState upgrade_state() {
    get_or_throw(env::write_checksummed_file(file_system_, directory_.get_path() / "state",
                                             kLegacyFormatVersion,
                                             state_.SerializeAsString() + legacy_.SerializeAsString()));
    return get_or_throw(read_state_file(file_system_, directory_.get_path())).value();
  }

  env::FileSystem& file_system_ = env::get_posix_file_system();
  test_support::TemporaryDirectory directory_;
  DurableState state_;
  consensus::LegacyState legacy_;
};

TEST_F(StateFileTest, IntactDirectoryTakesTheIdThatTheFallbackViewLists) {
  state_.set_may_ack_unflushed(true);
  const DurableState state = upgrade_state();
  EXPECT_TRUE(lists_directory_id(state.record().view(), "dr1", state.directory_id()));
  EXPECT_FALSE(state.has_loss() || state.is_unnamed());
  EXPECT_TRUE(state.may_ack_unflushed());
}

TEST_F(StateFileTest, SuspectDirectoryTakesThatIdOnlyIfItIsIntactInItsEpoch) {
  legacy_.set_suspect_reason("its log was damaged");
  for (const std::uint64_t first_intact_epoch : {0, 8}) {
    legacy_.set_first_intact_epoch(first_intact_epoch);
    EXPECT_EQ(upgrade_state().directory_id(), 0U);
    EXPECT_EQ(upgrade_state().loss().cause(), DataLoss::EARLIER_RELEASE);
    EXPECT_EQ(upgrade_state().loss().detail(), "its log was damaged");
  }
  legacy_.set_first_intact_epoch(7);
  EXPECT_EQ(upgrade_state().directory_id(), kUpgradeDirectoryId);
}

TEST_F(StateFileTest, DirectoryOfTheFirstReleaseStaysUnnamed) {
  legacy_.set_suspect_reason("its data directory is from an earlier release, and had no node name");
  legacy_.set_is_only_unnamed(true);
  EXPECT_TRUE(upgrade_state().is_unnamed());
  EXPECT_EQ(upgrade_state().directory_id(), kUpgradeDirectoryId);

  legacy_.Clear();
  state_.clear_owner();
  EXPECT_TRUE(upgrade_state().is_unnamed());
  EXPECT_EQ(upgrade_state().directory_id(), kUpgradeDirectoryId);
}

TEST_F(StateFileTest, EarlierReleasesRefuseASavedState) {
  const DurableState state = upgrade_state();
  get_or_throw(write_state_file(file_system_, directory_.get_path(), state));
  EXPECT_EQ(get_or_throw(read_state_file(file_system_, directory_.get_path())).value().SerializeAsString(),
            state.SerializeAsString());
  const auto legacy_read =
      env::read_checksummed_file(file_system_, directory_.get_path() / "state", kLegacyFormatVersion);
  ASSERT_FALSE(legacy_read);
  EXPECT_EQ(legacy_read.error().code, ErrorCode::kUnsupportedVersion);
}

}  // namespace
}  // namespace sitelog::node
