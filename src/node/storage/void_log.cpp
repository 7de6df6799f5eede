#include "node/storage/void_log.h"

#include <spdlog/spdlog.h>

#include "log/segment_file.h"

namespace sitelog::node {
namespace {

// Returns the segment up to `max_end_lsn`. An unreadable block must not keep the node from joining.
Result<SharedBytes> read_segment(env::FileSystem& file_system, const std::filesystem::path& path,
                                 Lsn start_lsn, Lsn max_end_lsn) {
  const auto file = file_system.open_file(path, env::OpenMode::kRead, env::Caching::kDirect);
  SITELOG_RETURN_IF_ERROR(file);
  const auto status = file_system.get_file_status(path);
  SITELOG_RETURN_IF_ERROR(status);
  return log::read_around_bad_blocks(**file, 0, std::min(status->byte_count, max_end_lsn - start_lsn));
}

}  // namespace

Result<> save_void_log(env::FileSystem& file_system, const log::Log& log,
                       const std::filesystem::path& log_directory, Lsn cut_lsn,
                       const std::filesystem::path& output_directory) {
  spdlog::warn("a forced promotion voided the log from lsn={} on; copying it to {}", cut_lsn,
               output_directory.string());
  const auto names = log::list_segment_names(file_system, log_directory);
  SITELOG_RETURN_IF_ERROR(names);
  SITELOG_RETURN_IF_ERROR(file_system.create_directory(output_directory));
  const std::filesystem::path partial_path = output_directory / "partial";
  for (auto name = names->begin(); name != names->end() && name->start_lsn < log.get_max_end_lsn(); ++name) {
    if (std::next(name) != names->end() && std::next(name)->start_lsn <= cut_lsn) continue;
    const std::filesystem::path output_path = output_directory / log::format_segment_name(*name);
    const Result<bool> is_saved = file_system.has_file(output_path);
    SITELOG_RETURN_IF_ERROR(is_saved);
    if (*is_saved) continue;
    const Result<SharedBytes> bytes = read_segment(file_system, log_directory / output_path.filename(),
                                                   name->start_lsn, log.get_max_end_lsn());
    SITELOG_RETURN_IF_ERROR(bytes);
    const auto file = file_system.open_file(partial_path, env::OpenMode::kCreate, env::Caching::kBuffered);
    SITELOG_RETURN_IF_ERROR(file);
    SITELOG_RETURN_IF_ERROR((*file)->write(0, bytes->get_view()));
    SITELOG_RETURN_IF_ERROR((*file)->try_sync());
    SITELOG_RETURN_IF_ERROR(file_system.rename_file(partial_path, output_path));
  }
  return file_system.sync_directory(output_directory);
}

}  // namespace sitelog::node
