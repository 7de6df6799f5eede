// Rebuilds and backups whose first source answers, but cannot deliver. All times are simulated.
#include <gmock/gmock.h>

#include "copy_fixture.h"

namespace sitelog::replication {
namespace {

using testing::HasSubstr;

class FailedSourceTest : public CopyFixture {
 protected:
  FailedSourceTest() {
    repeat_action(kTickInterval, [this] {
      if (!copier_) return;
      copier_->handle_tick();
      if (const auto failure = copier_->take_failure()) failures_.push_back(*failure);
    });
  }

  void start_copy(bool is_for_backup, const std::vector<std::size_t>& source_indexes = {1, 2},
                  std::uint64_t final_log_bytes = 8 * kMiB) {
    if (copier_) {
      copier_->request_stop();
      scheduler_.run_for(1s);
      ASSERT_TRUE(copier_->is_stopped());
    }
    copier_.emplace(hosts_[0].client, nodes_[0].engine, hosts_[0].disk,
                    Copier::Options{.directory = "/copy",
                                    .min_lsn = Lsn{kLogBytes},
                                    .is_for_backup = is_for_backup,
                                    .final_log_bytes = final_log_bytes},
                    make_sources(source_indexes));
  }

  void expect_copy_from(const std::string& name, Duration timeout) {
    Copier& copier = copier_.value();
    for (Duration elapsed{}; elapsed < timeout && !copier.is_complete(); elapsed += 1s)
      scheduler_.run_for(1s);
    EXPECT_TRUE(copier.is_complete()) << copier.get_remaining_bytes() << " " << copier.get_last_error();
    EXPECT_EQ(copier.get_source_name(), name);
  }

  void expect_only_failure(const std::string& source, const std::string& reason) {
    ASSERT_EQ(failures_.size(), 1);
    EXPECT_EQ(failures_[0].source, source);
    EXPECT_THAT(failures_[0].reason, HasSubstr(reason));
  }

  // The receiver rejects the store files of node1.
  void damage_store() {
    hosts_[0].disk.verify_store_file = [this](const auto& /*path*/, const auto& /*extension*/) -> Result<> {
      if (!is_store_damaged_ || copier_.value().get_source_name() != "node1") return {};
      return make_error(ErrorCode::kCorruption, "checksum mismatch");
    };
  }

  bool is_store_damaged_ = true;
  std::optional<Copier> copier_;
  std::vector<CopyFailure> failures_;
};

TEST_F(FailedSourceTest, RebuildLeavesASourceWhoseReplayIsStalled) {
  hosts_[1].store_state.position.lsn = Lsn{kFrameBytes};
  start_copy(/*is_for_backup=*/false);
  expect_copy_from("node2", 45s);
  expect_only_failure("node1", "it has sent no checkpoint");
}

TEST_F(FailedSourceTest, RebuildLeavesASourceThatRefusesCheckpoints) {
  hosts_[1].state.is_space_low = true;
  start_copy(/*is_for_backup=*/false);
  expect_copy_from("node2", 20s);
  expect_only_failure("node1", "free disk space");
}

TEST_F(FailedSourceTest, RefusalsAddUpWhileTheStalledRebuildIsReassigned) {
  hosts_[1].state.is_space_low = hosts_[2].state.is_space_low = true;
  start_copy(/*is_for_backup=*/false);
  for (std::size_t turn = 0; turn < 4; ++turn) {
    copier_.value().set_sources(make_sources({1 + turn % 2}));
    scheduler_.run_for(kLinkStallTimeout - 1s);
  }
  EXPECT_THAT(failures_, testing::ElementsAre(testing::Field(&CopyFailure::source, "node1"),
                                              testing::Field(&CopyFailure::source, "node2")));
}

TEST_F(FailedSourceTest, RebuildLeavesASourceWhoseStoreFileNeverArrives) {
  damage_store();
  start_copy(/*is_for_backup=*/false);
  expect_copy_from("node2", 20s);
  expect_only_failure("node1", "checkpoints were lost or damaged");
}

TEST_F(FailedSourceTest, RebuildKeepsTryingItsOnlySource) {
  damage_store();
  start_copy(/*is_for_backup=*/false, {1});
  scheduler_.run_for(10s);
  ASSERT_FALSE(failures_.empty());
  is_store_damaged_ = false;
  expect_copy_from("node1", 10s);
}

TEST_F(FailedSourceTest, RebuildTakesACheckpointThatDoesNotNeedTheDamagedLog) {
  hosts_[1].file_system.flip_bit(hosts_[1].log->find_segment(Lsn{}).value().path, 5000);
  hosts_[0].store_state.log_payload_ranges = hosts_[2].store_state.log_payload_ranges = {};
  get_or_throw(hosts_[2].log->trim(Lsn{kLogBytes / 2}));
  start_copy(/*is_for_backup=*/false);
  expect_copy_from("node2", 30s);
  expect_only_failure("node1", "no member supplies its log at lsn=0");
}

TEST_F(FailedSourceTest, RebuildCopiesALastSegmentThatExceedsItsFinalLog) {
  start_copy(/*is_for_backup=*/false, {1, 2}, /*final_log_bytes=*/kFrameBytes);
  expect_copy_from("node1", 5s);
}

TEST_F(FailedSourceTest, FullDiskIsNotBlamedOnTheSource) {
  limit_rate(80, [](const Flow& flow) { return flow.sender == 1; });
  start_copy(/*is_for_backup=*/false);
  scheduler_.run_for(1s);
  hosts_[0].file_system.set_disk_full(true);
  scheduler_.run_for(60s);
  ASSERT_FALSE(failures_.empty());
  EXPECT_THAT(failures_, testing::Each(testing::Field(&CopyFailure::source, "")));
  hosts_[0].file_system.set_disk_full(false);
  expect_copy_from("node1", 10s);
}

TEST_F(FailedSourceTest, BackupStartsWithItsFirstSourceRatherThanTheMirrorsOne) {
  start_copy(/*is_for_backup=*/true);
  expect_copy_from("node1", 5s);
  hosts_[1].store_state.position.lsn = Lsn{kFrameBytes};
  start_copy(/*is_for_backup=*/true, {2, 1});
  expect_copy_from("node2", 5s);
  EXPECT_TRUE(failures_.empty());
}

TEST_F(FailedSourceTest, BackupNamesTheSourceThatItAsked) {
  start_copy(/*is_for_backup=*/true);
  expect_copy_from("node1", 5s);
  hosts_[2].state.is_space_low = true;
  start_copy(/*is_for_backup=*/true, {2, 1});
  scheduler_.run_for(6s);
  expect_only_failure("node2", "free disk space");
}

}  // namespace
}  // namespace sitelog::replication
