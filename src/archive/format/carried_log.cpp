#include "archive/format/carried_log.h"

#include "archive/format/log_object.h"
#include "archive/format/object_download.h"
#include "copy/file_writer.h"
#include "log/segment_file.h"

namespace sitelog::archive {
namespace {

// Each chunk of an intact segment consists of whole frames. `lsn` is the start of `file`.
Result<> append_frames(const Locations& locations, const CheckpointName& name, const CheckpointFile& file,
                       Lsn lsn, LsnRange part, replication::FileWriter& writer) {
  for (const std::string& hash : file.chunk_hashes()) {
    if (lsn >= part.end) break;
    const auto bytes =
        download_object(locations, format_chunk_name(name, hash), std::bind_front(check_chunk, hash));
    const auto frames = bytes.and_then(std::bind_front(parse_whole_frames, lsn));
    SITELOG_RETURN_IF_ERROR(frames);
    for (const log::Frame& frame : *frames) {
      if (frame.get_lsn() >= part.begin && frame.get_end_lsn() <= part.end)
        SITELOG_RETURN_IF_ERROR(writer.append_parts({&frame.get_bytes(), 1}));
    }
    lsn = lsn + bytes->size();
  }
  return {};
}

}  // namespace

Result<LsnRanges> list_absent_log(const LsnRanges& needed_log, env::FileSystem& file_system,
                                  const std::filesystem::path& log_directory) {
  return log::list_segment_names(file_system, log_directory)
      .map([&](const std::vector<log::SegmentName>& names) {
        LsnRanges segments;
        for (const log::SegmentName& name : names) segments.push_back({name.start_lsn, name.end_lsn.value()});
        return subtract_ranges(needed_log, segments);
      });
}

Result<LsnRanges> download_carried_log(const Locations& locations, const CheckpointName& name,
                                       const LsnRanges& needed_log, const replication::CopyDisk& disk,
                                       const std::filesystem::path& log_directory) {
  const Result<CheckpointManifest> manifest = read_manifest(locations, name);
  SITELOG_RETURN_IF_ERROR(manifest);
  const Result<LsnRanges> gaps = list_absent_log({{Lsn{}, Lsn::max()}}, disk.file_system, log_directory);
  SITELOG_RETURN_IF_ERROR(gaps);
  for (const CheckpointFile& file : manifest->files()) {
    const auto segment = log::parse_segment_name(std::filesystem::path(file.path()).filename().native());
    if (!segment || !segment->end_lsn) continue;
    // Two nodes can end their segments at different frames.
    for (const LsnRange part : intersect_ranges(*gaps, {{segment->start_lsn, *segment->end_lsn}})) {
      if (!overlaps_range(needed_log, part)) continue;
      replication::FileWriter writer(disk, log_directory / log::format_segment_name({part.begin}),
                                     /*offset=*/0);
      const Result<> written =
          writer.close_file(append_frames(locations, name, file, segment->start_lsn, part, writer)).status;
      if (!written && !is_missing_or_damaged(written.error())) return tl::unexpected(written.error());
    }
  }
  return list_absent_log(needed_log, disk.file_system, log_directory);
}

}  // namespace sitelog::archive
