#include "archive/format/restorable_ranges.h"

#include <gmock/gmock.h>

#include "archived_log.h"

namespace sitelog::archive {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Fault = test_support::FaultyObjectStore::Fault;

// Six objects of epoch 1, from LSN 1000 on.
class RestorableRangesTest : public testing::Test {
 protected:
  RestorableRangesTest() {
    log_.start_branch({.id = {7, Epoch{1}, 0}, .base_lsn = Lsn{1000}});
    log_.add_record();
    for (int count = 0; count < 6; ++count) objects_.push_back(log_.add_object({100, 200}));
  }

  Lsn get_end(std::size_t index) const { return objects_[index].get_header().end_lsn; }
  Restorability scan(const RestorabilityQuery& query = {}) {
    return get_or_throw(RestorabilityScanner({log_.stores[0]}, log_.branch.id).find_restorable_ranges(query));
  }

  ArchivedLog log_;
  test_support::FaultyObjectStore& store_ = *log_.stores[0];
  std::vector<EncodedLogObject> objects_;
};

TEST_F(RestorableRangesTest, LogWithoutCheckpointRestoresOnlyFromLsnZero) {
  EXPECT_THAT(scan().ranges, IsEmpty());
  ArchivedLog complete;
  complete.add_record();
  const Lsn end_lsn = complete.add_object({100}).get_header().end_lsn;
  RestorabilityScanner scanner(complete.get_locations(), complete.branch.id);
  EXPECT_THAT(get_or_throw(scanner.find_restorable_ranges()).ranges,
              ElementsAre(RestorableRange{std::nullopt, Lsn{1}, end_lsn}));
}

TEST_F(RestorableRangesTest, MissingObjectEndsARange) {
  const CheckpointName first = log_.add_checkpoint(0, get_end(0));
  EXPECT_THAT(scan().ranges, ElementsAre(RestorableRange{first, get_end(0), get_end(5)}));
  store_.remove_object(objects_[2].get_name());
  EXPECT_EQ(scan().find_range(get_end(5)), nullptr);
  const CheckpointName second = log_.add_checkpoint(0, get_end(3));
  EXPECT_THAT(scan({.lists_all_ranges = true}).ranges,
              ElementsAre(RestorableRange{second, get_end(3), get_end(5)},
                          RestorableRange{first, get_end(0), get_end(1)}));
  RestorabilityScanner both(log_.get_locations(), log_.branch.id);
  EXPECT_NE(get_or_throw(both.find_restorable_ranges({get_end(2)})).find_range(get_end(2)), nullptr);
}

TEST_F(RestorableRangesTest, CheckpointNeedsItsChunksAndItsLog) {
  const CheckpointName oldest = log_.add_checkpoint(0, get_end(2));
  log_.add_checkpoint(0, get_end(3), {{get_end(0), get_end(3)}});
  store_.remove_object(objects_[1].get_name());
  store_.remove_object(ArchivedLog::format_only_chunk_name(log_.add_checkpoint(0, get_end(4))));
  const Restorability result = scan();
  EXPECT_EQ(*result.find_range(get_end(5)), (RestorableRange{oldest, get_end(2), get_end(5)}));
  EXPECT_EQ(result.rejected_checkpoints.size(), 1U);
}

TEST_F(RestorableRangesTest, OldManifestMayNeedAnyEarlierLog) {
  const CheckpointName name = log_.add_checkpoint(0, get_end(3), LsnRanges{});
  EXPECT_THAT(scan().ranges, ElementsAre(RestorableRange{name, get_end(3), get_end(5)}));
  store_.remove_object(objects_[1].get_name());
  const RestorableRange expected{name, get_end(3), get_end(5), {{get_end(0), get_end(1)}}};
  EXPECT_THAT(scan().ranges, ElementsAre(expected));
  EXPECT_THAT(scan({.verified_log = {{{Lsn{1000}, get_end(0)}, {get_end(1), get_end(5)}}}}).ranges,
              ElementsAre(expected));
}

TEST_F(RestorableRangesTest, CheckpointBeyondTheLogIsPending) {
  const CheckpointName name = log_.add_checkpoint(0, get_end(5));
  store_.remove_object(objects_[5].get_name());
  EXPECT_THAT(scan().ranges, IsEmpty());
  EXPECT_THAT(scan().pending_checkpoints, ElementsAre(name));
}

TEST_F(RestorableRangesTest, LaggingLocationEndsInTheParentBranch) {
  const CheckpointName name = log_.add_checkpoint(0, get_end(0));
  log_.start_branch({{7, Epoch{9}, 1}, log_.branch.id, get_end(5), get_end(5), log_.chain});
  log_.add_record();
  store_.remove_object(objects_[5].get_name());
  EXPECT_EQ(scan().end_lsn, get_end(4));
  EXPECT_THAT(scan().ranges, ElementsAre(RestorableRange{name, get_end(0), get_end(4)}));
}

TEST_F(RestorableRangesTest, FailedRequestIsNeverAMissingObject) {
  log_.add_checkpoint(0, get_end(0));
  int request_count = 0;
  int failing_index = 0;
  store_.set_request_hook([&](const std::string&) {
    store_.set_fault(request_count++ == failing_index ? Fault::kOutage : Fault::kNone);
  });
  for (;; ++failing_index) {
    request_count = 0;
    const Result<Restorability> result =
        RestorabilityScanner({log_.stores[0]}, log_.branch.id, {.thread_count = 1}).find_restorable_ranges();
    ASSERT_EQ(result.has_value(), request_count <= failing_index);
    if (result) break;
  }
  EXPECT_GT(failing_index, 6);
}

TEST_F(RestorableRangesTest, UnreadableCheckpointLeavesTheOtherLocations) {
  const CheckpointName readable = log_.add_checkpoint(1, get_end(0));
  const CheckpointName unreadable = log_.add_checkpoint(0, get_end(1));
  store_.set_request_hook([&](const std::string& name) {
    store_.set_fault(name == format_manifest_name(unreadable) ? Fault::kOutage : Fault::kNone);
  });
  RestorabilityScanner scanner(log_.get_locations(), log_.branch.id);
  EXPECT_THAT(get_or_throw(scanner.find_restorable_ranges()).ranges,
              ElementsAre(RestorableRange{readable, get_end(0), get_end(5)}));
  scanner.ignore_checkpoint(readable);
  EXPECT_FALSE(scanner.find_restorable_ranges());
}

TEST_F(RestorableRangesTest, LaterCallReadsNoHeaderAgainAndNoticesALoss) {
  log_.add_checkpoint(0, get_end(0));
  RestorabilityScanner scanner({log_.stores[0]}, log_.branch.id);
  EXPECT_NE(get_or_throw(scanner.find_restorable_ranges()).find_range(get_end(5)), nullptr);
  store_.remove_object(objects_[3].get_name());
  store_.set_request_hook(
      [&](const std::string& name) { EXPECT_FALSE(parse_log_object_name(log_.branch.id, name)) << name; });
  EXPECT_EQ(get_or_throw(scanner.find_restorable_ranges()).find_range(get_end(5)), nullptr);
}

}  // namespace
}  // namespace sitelog::archive
