#include "node/storage/log_id.h"

namespace sitelog::node {
namespace {

constexpr std::string_view kPrefix = "log-id-";

}  // namespace

Result<std::vector<std::string>> list_log_ids(env::FileSystem& file_system,
                                              const std::filesystem::path& directory) {
  auto names = file_system.list_directory(directory);
  if (names) std::erase_if(*names, [](const std::string& name) { return !name.starts_with(kPrefix); });
  return names;
}

std::string format_log_id(std::uint64_t number) { return fmt::format("{}{:016x}", kPrefix, number); }

Result<> save_log_id(env::FileSystem& file_system, const std::filesystem::path& directory,
                     const std::string& log_id) {
  const auto old_ids = list_log_ids(file_system, directory);
  SITELOG_RETURN_IF_ERROR(old_ids);
  if (*old_ids != std::vector{log_id}) {
    SITELOG_RETURN_IF_ERROR(
        file_system.open_file(directory / log_id, env::OpenMode::kCreate, env::Caching::kBuffered));
    SITELOG_RETURN_IF_ERROR(file_system.sync_directory(directory));
  }
  for (const std::string& old_id : *old_ids) {
    if (old_id != log_id) SITELOG_RETURN_IF_ERROR(file_system.remove_file(directory / old_id));
  }
  return file_system.sync_directory(directory);
}

}  // namespace sitelog::node
