#include <gmock/gmock.h>

#include "archived_log.h"

namespace sitelog::archive {
namespace {

using Fault = test_support::FaultyObjectStore::Fault;

TEST(LogObjectTest, CompressesOnlyWhatShrinks) {
  ArchivedLog log;
  EXPECT_LT(log.add_object({kMiB}, /*is_compressible=*/true).get_bytes().size(), 2 * kKiB);
  EXPECT_LT(log.add_object({kMiB}).get_bytes().size(), kMiB + kKiB);
}

TEST(LogObjectTest, RefusesEveryFlippedBitAndEveryOtherLength) {
  ArchivedLog log;
  const std::string bytes(log.add_object({100, 30}).get_bytes());
  EXPECT_EQ(get_or_throw(decode_log_object(bytes)).frames.size(), 2);
  for (std::size_t bit = 0; bit < bytes.size() * 8; ++bit) {
    std::string altered = bytes;
    altered[bit / 8] = static_cast<char>(altered[bit / 8] ^ (1 << bit % 8));
    ASSERT_EQ(decode_log_object(altered).error().code, ErrorCode::kCorruption) << "bit=" << bit;
    ASSERT_FALSE(decode_log_object(bytes.substr(0, bit / 8)));
  }
  EXPECT_FALSE(decode_log_object(bytes + 'x'));
}

TEST(ObjectUploadTest, CountsOnlyWhatItReadsBack) {
  ArchivedLog log;
  const std::vector<log::Frame> frames = log.make_frames({100, 100}, false);
  EncodedLogObject object(log.branch.id, frames);
  const auto upload_with = [&](Fault fault) {
    test_support::FaultyObjectStore store;
    store.set_fault(fault);
    return upload_log_object(store, object);
  };
  EXPECT_EQ(upload_with(Fault::kLostWrite).error().code, ErrorCode::kNotFound);
  EXPECT_EQ(upload_with(Fault::kTruncatedWrite).error().code, ErrorCode::kCorruption);
  EXPECT_EQ(upload_with(Fault::kLostReply).error().code, ErrorCode::kIo);

  EXPECT_TRUE(upload_log_object(*log.stores[0], object));
  EXPECT_TRUE(upload_log_object(*log.stores[0], object));
  object.set_previous_chain(compute_sha256("another history"));
  EXPECT_EQ(upload_log_object(*log.stores[0], object).error().code, ErrorCode::kCorruption);
}

TEST(ArchiveReaderTest, ReadsAnyRangeAndTheFrameAtAnyLsn) {
  ArchivedLog log;
  log.add_object({10, 600 * kKiB, 20, 200 * kKiB, 100 * kKiB, 5});
  log.add_object({kLogBlockBytes - 68, 1, kLogBlockBytes, 7}, /*is_compressible=*/true);
  log.add_object({1});
  ArchiveReader reader(log.get_locations(), log.branch.id);
  for (Lsn lsn; lsn < Lsn{log.bytes.size()};) {
    const std::vector<log::Frame> frames = get_or_throw(reader.read_frames(lsn, 1));
    ASSERT_EQ(frames.size(), 1);
    ASSERT_EQ(frames[0].get_lsn(), lsn);
    lsn = frames[0].get_end_lsn();
    ASSERT_EQ(get_or_throw(reader.read_frames(Lsn{lsn.get_offset() - 1}, 1)).at(0).get_end_lsn(), lsn);
  }
  EXPECT_EQ(get_or_throw(reader.read_frames(Lsn{5}, SIZE_MAX)).size(), 6);
  for (int count = 0; count < 200; ++count) {
    const std::size_t offset = log.random() % log.bytes.size();
    const std::size_t size = log.random() % (log.bytes.size() - offset);
    ASSERT_TRUE(get_or_throw(reader.read_bytes(Lsn{offset}, size)).get_view() ==
                log.bytes.substr(offset, size));
  }
  EXPECT_EQ(reader.read_bytes(Lsn{log.bytes.size()}, 1).error().code, ErrorCode::kNotFound);
  EXPECT_EQ(get_or_throw(find_last_log_object(*log.stores[0], log.branch.id)), Lsn{log.bytes.size()});
}

TEST(ArchiveReaderTest, UsesTheOtherLocationOrFails) {
  ArchivedLog log;
  const EncodedLogObject lost = log.add_object({1000});
  const EncodedLogObject altered = log.add_object({1000});
  log.stores[0]->remove_object(lost.get_name());
  log.stores[0]->flip_bit(altered.get_name(), 500);
  ArchiveReader reader(log.get_locations(), log.branch.id);
  EXPECT_EQ(get_or_throw(reader.read_bytes(Lsn{}, log.bytes.size())).get_view(), log.bytes);
  log.stores[1]->set_fault(Fault::kOutage);
  EXPECT_EQ(reader.read_bytes(Lsn{}, 1).error().code, ErrorCode::kIo);
  // The unreadable copy may be intact, so the object counts as damaged only once that copy is known to be
  // gone.
  EXPECT_EQ(reader.read_object(altered.get_header().start_lsn).error().code, ErrorCode::kIo);
  log.stores[1]->set_fault(Fault::kNone);
  log.stores[1]->remove_object(altered.get_name());
  EXPECT_EQ(reader.read_object(altered.get_header().start_lsn).error().code, ErrorCode::kCorruption);
}

TEST(ArchiveReaderTest, ReadsTheParentOnlyBelowTheBase) {
  ArchivedLog log;
  const LogObjectHeader kept = log.add_object({100}).get_header();
  log.add_object({50});
  log.start_branch({{8, Epoch{9}, 1}, log.branch.id, kept.end_lsn, kept.end_lsn, kept.compute_chain()});
  log.add_object({200});
  ArchiveReader reader(log.get_locations(), log.branch.id);
  EXPECT_EQ(get_or_throw(reader.read_bytes(Lsn{}, log.bytes.size())).get_view(), log.bytes);
  EXPECT_THAT(get_or_throw(list_branches(log.get_locations())),
              testing::ElementsAre(kept.branch, log.branch.id));
}

}  // namespace
}  // namespace sitelog::archive
