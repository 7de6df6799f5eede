#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tools/backup/backup_set.h"

namespace sitelog::admin {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

// `epoch_start_lsns` are those of epochs 1, 2 and so on; the backup is in the last.
Backup make_backup(std::uint64_t log_start_lsn, std::uint64_t lsn,
                   const std::vector<std::uint64_t>& epoch_start_lsns = {0}) {
  Backup backup;
  for (const std::uint64_t start_lsn : epoch_start_lsns) {
    backup.manifest.set_epoch(backup.manifest.epoch() + 1);
    consensus::EpochEntry& entry = *backup.manifest.mutable_record()->add_history();
    entry.set_epoch(backup.manifest.epoch());
    entry.set_start_lsn(start_lsn);
  }
  backup.manifest.mutable_record()->set_epoch(backup.manifest.epoch());
  backup.manifest.set_log_start_lsn(log_start_lsn);
  backup.manifest.set_lsn(lsn);
  return backup;
}

std::string describe_plan(const std::vector<Backup>& backups, std::string_view position) {
  const Result<RestorePlan> plan = plan_restore(backups, parse_position(position).value());
  if (!plan) return "refused";
  return fmt::format("store={} log={}",
                     plan->base == nullptr ? "empty" : format_position(plan->base->get_position()),
                     format_position(plan->log_source->get_position()));
}

TEST(RestorePlanTest, StartsFromTheNewestStoreThatTheLogContinues) {
  const std::vector backups{make_backup(0, 100), make_backup(50, 200), make_backup(250, 300)};
  EXPECT_EQ(describe_plan(backups, "1-60"), "store=empty log=1-100");
  EXPECT_EQ(describe_plan(backups, "1-150"), "store=1-100 log=1-200");
  EXPECT_EQ(describe_plan(backups, "1-300"), "store=1-300 log=1-300");
  for (const char* position : {"1-280", "1-301", "2-150", "0-0"})
    EXPECT_EQ(describe_plan(backups, position), "refused") << position;
  EXPECT_THAT(list_restorable_ranges(backups), ElementsAre("0-0 to 1-200", "1-300"));
}

TEST(RestorePlanTest, NeverMixesTheSidesOfAForcedPromotion) {
  const std::vector backups{make_backup(0, 100), make_backup(0, 200), make_backup(80, 400, {0, 150})};
  EXPECT_EQ(describe_plan(backups, "2-300"), "store=1-100 log=2-400");
  EXPECT_EQ(describe_plan(backups, "1-180"), "store=1-100 log=1-200");
  EXPECT_EQ(describe_plan(backups, "1-300"), "refused");
  EXPECT_THAT(list_restorable_ranges(backups), ElementsAre("0-0 to 1-200", "1-100 to 2-400"));
}

// `backups` are in the order in which they were taken.
std::string find_newest_position(std::vector<Backup> backups) {
  for (std::int64_t time_ms = 0; Backup & backup : backups) backup.manifest.set_unix_time_ms(++time_ms);
  sort_backups(backups);
  return format_position(find_newest_backup(backups)->get_position());
}

TEST(NewestBackupTest, PositionThatAPromotionVoidedIsNeverTheNewest) {
  Backup promoted = make_backup(0, 100, {0, 100});
  promoted.manifest.set_epoch(1);  // Epoch 2 has no frame yet.
  EXPECT_EQ(find_newest_position({make_backup(0, 200), promoted}), "1-100");
  EXPECT_EQ(find_newest_position({promoted, make_backup(0, 200)}), "1-100");  // From the deposed primary.
}

TEST(NewestBackupTest, LaterBackupOfALaggingNodeDoesNotHideConfirmedWrites) {
  Backup stale = make_backup(0, 100, {0, 300});
  stale.manifest.set_epoch(1);
  EXPECT_EQ(find_newest_position({make_backup(0, 200), stale}), "1-200");
}

TEST(NewestBackupTest, ConfirmedEpochOutranksAHigherOneOfADiscardedHistory) {
  Backup current = make_backup(0, 150, {0, 100});
  current.manifest.set_has_confirmed_epoch(true);
  EXPECT_EQ(find_newest_position({make_backup(0, 400, {0, 200, 300}), current}), "2-150");
}

TEST(NewestBackupTest, TwoHistoriesWithOneEpochNumberAreNotMixed) {
  Backup discarded = make_backup(120, 150, {0, 100});
  discarded.manifest.mutable_record()->mutable_history(1)->set_claim_id(7);
  EXPECT_EQ(find_newest_position({discarded, make_backup(0, 130, {0, 100})}), "2-130");
  EXPECT_EQ(describe_plan({discarded, make_backup(0, 300, {0, 100})}, "2-200"), "store=empty log=2-300");
}

// A backup of a history whose epoch 2 starts at LSN 100 with `claim_id`.
Backup make_branch_backup(std::uint64_t claim_id, std::int64_t time_ms, std::uint64_t lsn,
                          const std::vector<std::uint64_t>& epoch_start_lsns = {0, 100}) {
  Backup backup = make_backup(0, lsn, epoch_start_lsns);
  backup.manifest.mutable_record()->mutable_history(1)->set_claim_id(claim_id);
  backup.path = fmt::format("backup-{}", time_ms);
  return backup;
}

std::string describe_selection(std::vector<Backup> backups, std::string_view position) {
  sort_backups(backups);
  const Result<std::vector<Backup>> selected = select_history(backups, parse_position(position).value());
  return selected ? describe_plan(*selected, position) : selected.error().message;
}

TEST(HistorySelectionTest, PositionOfAReusedEpochIsTakenFromTheConfirmedHistory) {
  Backup kept = make_branch_backup(8, 2, 300);
  kept.manifest.set_has_confirmed_epoch(true);
  const std::vector backups{make_branch_backup(7, 1, 200), kept};
  EXPECT_TRUE(check_single_history(backups));
  EXPECT_EQ(describe_selection(backups, "2-150"), "store=empty log=2-300");
  EXPECT_EQ(describe_selection(backups, "2-200"), "store=empty log=2-300");
  EXPECT_EQ(describe_selection({make_branch_backup(7, 1, 400), kept}, "2-350"), "refused");
  EXPECT_THAT(list_restorable_ranges(backups), ElementsAre("0-0 to 2-200", "0-0 to 2-300"));
}

TEST(HistorySelectionTest, PositionThatOnlyADiscardedHistoryHasStaysRestorable) {
  Backup kept = make_branch_backup(8, 2, 300, {0, 100, 120});
  kept.manifest.set_has_confirmed_epoch(true);
  EXPECT_EQ(describe_selection({make_branch_backup(7, 1, 200), kept}, "2-150"), "store=empty log=2-200");
}

TEST(HistorySelectionTest, DivergedHistoriesWithoutAConfirmedEpochAreRefused) {
  const std::vector backups{make_branch_backup(8, 2, 300), make_branch_backup(7, 1, 250, {0, 100, 200})};
  const auto names_choices =
      testing::AllOf(HasSubstr("position 3-250: backup-1"), HasSubstr("position 2-300: backup-2"));
  const Result<> checked = check_single_history(backups);
  ASSERT_FALSE(checked);
  EXPECT_THAT(checked.error().message, names_choices);
  EXPECT_THAT(describe_selection(backups, "2-150"), names_choices);
  EXPECT_EQ(describe_selection(backups, "2-280"), "store=empty log=2-300");
  EXPECT_EQ(describe_selection(backups, "3-220"), "store=empty log=3-250");
  EXPECT_EQ(describe_selection(backups, "1-50"), "store=empty log=2-300");
}

TEST(HistorySelectionTest, BackupOfADeposedPrimaryIsNoSecondHistory) {
  EXPECT_TRUE(
      check_single_history({make_branch_backup(7, 2, 300), make_branch_backup(7, 1, 250, {0, 100, 200})}));
}

}  // namespace
}  // namespace sitelog::admin
