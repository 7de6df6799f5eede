#include "archive/format/carried_log.h"

#include <gmock/gmock.h>

#include <fstream>

#include "archived_log.h"
#include "log/segment_file.h"
#include "support/temporary_directory.h"

namespace sitelog::archive {
namespace {

TEST(CarriedLogTest, FillsOnlyTheGapsBetweenSegmentsWithOtherBoundaries) {
  ArchivedLog log;
  const std::vector<log::Frame> frames = log.make_frames({100, 200, 300, 400}, false);
  const CheckpointName name{frames.back().get_end_lsn(), 1, log.branch.id};
  CheckpointManifest manifest;
  manifest.set_name(format_manifest_name(name));
  manifest.set_lsn(name.lsn.get_offset());
  CheckpointFile& file = *manifest.add_files();
  file.set_path("log/" + log::format_segment_name({Lsn{}, name.lsn}));
  file.add_chunk_hashes(std::string(view_bytes(compute_sha256(log.bytes))));
  get_or_throw(upload_object(*log.stores[0], format_chunk_name(name, file.chunk_hashes(0)), log.bytes));
  get_or_throw(upload_object(*log.stores[0], manifest.name(), encode_manifest(manifest)));

  const test_support::TemporaryDirectory directory;
  const auto get_path = [&](std::size_t first, std::size_t last) {
    return directory.get_path() /
           log::format_segment_name({frames[first].get_lsn(), frames[last].get_end_lsn()});
  };
  std::ofstream(get_path(1, 1)) << frames[1].get_bytes().get_view();
  const LsnRanges rest{{name.lsn, name.lsn + 10}};
  EXPECT_EQ(
      get_or_throw(download_carried_log(log.get_locations(), name, {{frames[2].get_lsn(), name.lsn + 10}},
                                        replication::get_posix_copy_disk(), directory.get_path())),
      rest);
  EXPECT_EQ(file_size(get_path(2, 3)), name.lsn - frames[2].get_lsn());
  EXPECT_FALSE(exists(get_path(0, 0)));
}

}  // namespace
}  // namespace sitelog::archive
