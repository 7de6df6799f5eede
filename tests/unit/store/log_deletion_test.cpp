#include "store/model/log_deletion.h"

#include <gtest/gtest.h>

namespace sitelog::store {
namespace {

LsnRange make_range(std::uint64_t begin, std::uint64_t end) { return {Lsn{begin}, Lsn{end}}; }

const LsnRange kUnappliedLog{Lsn{1000}, Lsn::max()};

StorageState make_archived_state(std::optional<Lsn> hold_lsn) {
  return {.position = {Epoch{1}, kUnappliedLog.begin},
          .log_payload_ranges = {make_range(10, 20)},
          .archive = {.ranges = {make_range(100, 500)}, .hold_lsn = hold_lsn}};
}

TEST(LogDeletionTest, TrimRecordIsNoEvidence) {
  EXPECT_EQ(list_undeletable_log(make_archived_state(Lsn{600}), {}),
            (LsnRanges{make_range(10, 20), make_range(100, 500), {Lsn{600}, Lsn::max()}}));
}

TEST(LogDeletionTest, ArchiveEvidenceReleasesOnlyLogThatTheTrimRecordCallsArchived) {
  EXPECT_EQ(list_undeletable_log(make_archived_state(Lsn{400}),
                                 {.archived_log = {make_range(0, 200), make_range(300, 2000)}}),
            (LsnRanges{make_range(10, 20), make_range(200, 300), {Lsn{400}, Lsn::max()}}));
}

TEST(LogDeletionTest, ExpiryReleasesArchivedLogOnlyWhileArchivingIsOff) {
  StorageState state = make_archived_state(std::nullopt);
  state.log_payload_ranges.clear();
  state.payload_expiry_lsn = Lsn{300};
  EXPECT_EQ(list_undeletable_log(state, {}), (LsnRanges{make_range(300, 500), kUnappliedLog}));
  state.archive.hold_lsn = kUnappliedLog.begin;
  EXPECT_EQ(list_undeletable_log(state, {}), (LsnRanges{make_range(100, 500), kUnappliedLog}));
}

TEST(LogDeletionTest, VerifiedCopyReleasesAnyLog) {
  EXPECT_EQ(list_undeletable_log(make_archived_state(Lsn{600}), {.copied_log = {make_range(15, 1200)}}),
            (LsnRanges{make_range(10, 15), {Lsn{1200}, Lsn::max()}}));
}

}  // namespace
}  // namespace sitelog::store
