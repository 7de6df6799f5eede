#include "copy/file_verifier.h"

#include <gtest/gtest.h>

#include "log/segment_file.h"

namespace sitelog::replication {
namespace {

constexpr Lsn kStartLsn{1000};

std::string make_segment() {
  std::string segment;
  log::FrameBuilder builder(4 * kKiB);
  for (const std::size_t record_bytes : {1, 300, 20}) {
    const Lsn lsn = kStartLsn + segment.size();
    builder.start_frame(lsn, 0);
    builder.append_record(std::string(record_bytes, 'x'));
    segment += builder.seal({.epoch = Epoch{1}, .lsn = lsn}).get_bytes().get_view();
  }
  return segment;
}

bool is_valid_segment(std::string_view segment, std::size_t chunk_bytes, Lsn start_lsn = kStartLsn) {
  FileVerifier verifier("log/" + log::format_segment_name({start_lsn}));
  for (std::size_t offset = 0; offset < segment.size(); offset += chunk_bytes) {
    if (!verifier.add_chunk(SharedBytes(std::string(segment.substr(offset, chunk_bytes))))) return false;
  }
  return verifier.verify_file(get_posix_copy_disk(), {}).has_value();
}

TEST(FileVerifierTest, AcceptsSegmentInChunksOfAnySize) {
  const std::string segment = make_segment();
  for (std::size_t chunk_bytes = 1; chunk_bytes <= segment.size(); ++chunk_bytes)
    EXPECT_TRUE(is_valid_segment(segment, chunk_bytes)) << "chunk_bytes=" << chunk_bytes;
  EXPECT_TRUE(is_valid_segment("", 1));
}

TEST(FileVerifierTest, RejectsEveryDamagedByte) {
  for (std::size_t offset = 0; offset < make_segment().size(); ++offset) {
    std::string segment = make_segment();
    segment[offset] ^= 1;
    EXPECT_FALSE(is_valid_segment(segment, 100)) << "offset=" << offset;
  }
}

TEST(FileVerifierTest, RejectsIncompleteFrameAndWrongLsn) {
  const std::string segment = make_segment();
  EXPECT_FALSE(is_valid_segment(segment.substr(0, segment.size() - 1), 100));
  EXPECT_FALSE(is_valid_segment(segment, 100, kStartLsn + 1));
}

}  // namespace
}  // namespace sitelog::replication
