#include "archive/upload/upload_jobs.h"

#include <gtest/gtest.h>

#include "archive/format/object_upload.h"
#include "support/faulty_object_store.h"

namespace sitelog::archive {
namespace {

// The objects have one small frame each, and end kMaxObjectLogBytes apart.
class StoredEndTest : public testing::Test {
 protected:
  StoredEndTest() {
    state_.add_branches()->set_cluster_id(7);
    log::FrameBuilder builder;
    for (std::uint64_t index = 1; index <= 200; ++index) {
      const Lsn lsn{index * kMaxObjectLogBytes};
      builder.start_frame(lsn, 0);
      builder.append_record("record");
      EncodedLogObject object(get_last_branch_id(state_), std::vector{builder.seal({Epoch{1}, lsn, 1})});
      object.set_previous_chain(ends_.empty() ? Sha256{} : decode_chain(ends_.back().chain()));
      get_or_throw(upload_log_object(store_, object));
      ends_.push_back(make_end_point(object.get_header()));
    }
  }

  void remove_objects(std::size_t begin_index, std::size_t end_index) {
    for (std::size_t index = begin_index; index < end_index; ++index)
      store_.remove_object(format_log_object_name(make_branch(state_, 0).id, Lsn{ends_[index].lsn()}));
  }

  ArchiveState state_;
  test_support::FaultyObjectStore store_;
  std::vector<ArchivePoint> ends_;
};

TEST_F(StoredEndTest, CompleteLocationKeepsItsEndAndAnOutageIsAnError) {
  EXPECT_EQ(get_or_throw(find_stored_end(store_, state_, ends_.back())).lsn(), ends_.back().lsn());
  store_.set_fault(test_support::FaultyObjectStore::Fault::kOutage);
  EXPECT_FALSE(find_stored_end(store_, state_, ends_.back()));
}

TEST_F(StoredEndTest, StaleCopyEndsBeforeTheUploadsThatWereInProgress) {
  constexpr std::size_t kLastIndex = 177;
  constexpr std::size_t kFirstMissingIndex = kLastIndex + 1 - kMaxUploadCount;
  remove_objects(kLastIndex + 1, ends_.size());
  remove_objects(kFirstMissingIndex, kLastIndex);
  const ArchivePoint end = get_or_throw(find_stored_end(store_, state_, ends_.back()));
  const auto expected_end = std::ranges::find(ends_, end.lsn(), &ArchivePoint::lsn);
  ASSERT_LT(expected_end, ends_.begin() + kFirstMissingIndex);
  EXPECT_GT(expected_end, ends_.begin() + 100) << "the rewind is out of proportion to the loss";
  EXPECT_EQ(end.chain(), expected_end->chain());
}

// Catches: extend_emptied_archive
TEST_F(StoredEndTest, ObjectDoesNotCountInAnotherLocationOrWithoutItsPredecessor) {
  const Lsn counted_lsn{ends_.back().lsn()};
  log::FrameBuilder builder;
  builder.start_frame(counted_lsn, 0);
  builder.append_record("record");
  EncodedLogObject object(get_last_branch_id(state_), std::vector{builder.seal({Epoch{1}, counted_lsn, 1})});
  object.set_previous_chain(decode_chain(ends_.back().chain()));
  const std::string location_id = get_or_throw(load_location_id(store_, 1));
  EXPECT_TRUE(upload_counted_object(store_, location_id, state_, counted_lsn, object));
  EXPECT_FALSE(upload_counted_object(store_, "another", state_, counted_lsn, object));
  remove_objects(ends_.size() - 1, ends_.size());
  EXPECT_FALSE(upload_counted_object(store_, location_id, state_, counted_lsn, object));
}

TEST_F(StoredEndTest, SearchContinuesInTheParentOfAnEmptyBranch) {
  consensus::ArchiveBranch& branch = *state_.add_branches();
  branch.set_cluster_id(8);
  branch.set_base_lsn(ends_.back().lsn());
  ArchivePoint end;
  end.set_lsn(branch.base_lsn() + kMiB);
  EXPECT_EQ(get_or_throw(find_stored_end(store_, state_, end)).lsn(), branch.base_lsn());
  remove_objects(3, ends_.size());
  EXPECT_EQ(get_or_throw(find_stored_end(store_, state_, end)).lsn(), 0);
}

}  // namespace
}  // namespace sitelog::archive
