#include "node/storage/backup_time.h"

#include "node/storage/hint_file.h"

namespace sitelog::node {
namespace {

constexpr std::uint32_t kFormatVersion = 1;

}  // namespace

BackupTime::BackupTime(const std::filesystem::path& data_directory) : path_(data_directory / "backup-time") {
  const std::string text = read_hint_file(env::get_posix_file_system(), path_, kFormatVersion);
  unix_time_ms_ = std::strtoll(text.c_str(), nullptr, 10);
}

Result<> BackupTime::save_time(std::int64_t unix_time_ms) {
  unix_time_ms_ = unix_time_ms;
  return env::write_checksummed_file(env::get_posix_file_system(), path_, kFormatVersion,
                                     std::to_string(unix_time_ms));
}

}  // namespace sitelog::node
