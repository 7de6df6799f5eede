#include "node/storage/void_log.h"

#include <spdlog/spdlog.h>

#include "log/bad_block_reader.h"

namespace sitelog::node {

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
    const Result<SharedBytes> bytes =
        log::BadBlockReader(file_system, segment.path.parent_path() / "owner").read_whole_file(segment.path);
    SITELOG_RETURN_IF_ERROR(bytes);
    const auto file = file_system.open_file(partial_path, env::OpenMode::kCreate, env::Caching::kBuffered);
    SITELOG_RETURN_IF_ERROR(file);
    SITELOG_RETURN_IF_ERROR((*file)->write(0, bytes->get_view()));
    (*file)->sync();
    SITELOG_RETURN_IF_ERROR(file_system.rename_file(partial_path, output_path));
  }
  return file_system.sync_directory(output_directory);
}

}  // namespace sitelog::node
