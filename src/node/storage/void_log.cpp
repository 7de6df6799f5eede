#include "node/storage/void_log.h"

#include <spdlog/spdlog.h>

#include "log/segment_file.h"

namespace sitelog::node {
namespace {

// The log before `cut_lsn` stays in the segment, so only that part may have unreadable blocks.
Result<std::string> read_segment(env::FileSystem& file_system, const log::SegmentInfo& segment, Lsn cut_lsn) {
  const auto file = file_system.open_file(segment.path, env::OpenMode::kRead, env::Caching::kDirect);
  SITELOG_RETURN_IF_ERROR(file);
  const Lsn void_lsn = std::max(cut_lsn, segment.start_lsn);
  const SharedBytes kept_bytes = log::read_around_bad_blocks(**file, 0, void_lsn - segment.start_lsn);
  return (*file)->read(void_lsn - segment.start_lsn, segment.end_lsn - void_lsn).map([&](const auto& bytes) {
    return std::string(kept_bytes.get_view()).append(bytes.get_view());
  });
}

}  // namespace

Result<> save_void_log(env::FileSystem& file_system, const log::Log& log, Lsn cut_lsn,
                       const std::filesystem::path& output_directory) {
  spdlog::warn("a forced promotion voided the log from lsn={} to lsn={}; copying it to {}", cut_lsn,
               log.get_end_lsn(), output_directory.string());
  SITELOG_RETURN_IF_ERROR(file_system.create_directory(output_directory));
  const std::filesystem::path partial_path = output_directory / "partial";
  for (const log::SegmentInfo& segment : log.list_segments()) {
    if (segment.end_lsn <= cut_lsn) continue;
    const std::filesystem::path output_path = output_directory / segment.path.filename();
    const Result<bool> is_saved = file_system.has_file(output_path);
    SITELOG_RETURN_IF_ERROR(is_saved);
    if (*is_saved) continue;
    const Result<std::string> bytes = read_segment(file_system, segment, cut_lsn);
    SITELOG_RETURN_IF_ERROR(bytes);
    const auto file = file_system.open_file(partial_path, env::OpenMode::kCreate, env::Caching::kBuffered);
    SITELOG_RETURN_IF_ERROR(file);
    SITELOG_RETURN_IF_ERROR((*file)->write(0, *bytes));
    (*file)->sync();
    SITELOG_RETURN_IF_ERROR(file_system.rename_file(partial_path, output_path));
  }
  return file_system.sync_directory(output_directory);
}

}  // namespace sitelog::node
