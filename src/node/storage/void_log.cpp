#include "node/storage/void_log.h"

#include <spdlog/spdlog.h>

#include "log/segment_file.h"

namespace sitelog::node {
namespace {

// Returns the segment up to the log's maximum end. Only the void frames that are verified must be readable:
// the log before them stays in place, and a repair has already been tried for the faulty range after them.
Result<std::string> read_segment(env::FileSystem& file_system, const std::filesystem::path& path,
                                 Lsn start_lsn, const log::Log& log, Lsn cut_lsn) {
  const auto file = file_system.open_file(path, env::OpenMode::kRead, env::Caching::kDirect);
  SITELOG_RETURN_IF_ERROR(file);
  const auto status = file_system.get_file_status(path);
  SITELOG_RETURN_IF_ERROR(status);
  const std::uint64_t byte_count = std::min(status->byte_count, log.get_max_end_lsn() - start_lsn);
  const std::uint64_t void_offset = std::min(byte_count, cut_lsn - start_lsn);
  const std::uint64_t faulty_offset = std::clamp(log.get_end_lsn() - start_lsn, void_offset, byte_count);
  return (*file)->read(void_offset, faulty_offset - void_offset).map([&](const SharedBytes& void_bytes) {
    return std::string(log::read_around_bad_blocks(**file, 0, void_offset).get_view())
        .append(void_bytes.get_view())
        .append(log::read_around_bad_blocks(**file, faulty_offset, byte_count - faulty_offset).get_view());
  });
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
    const Result<std::string> bytes =
        read_segment(file_system, log_directory / output_path.filename(), name->start_lsn, log, cut_lsn);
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
