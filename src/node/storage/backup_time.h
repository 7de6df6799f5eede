#pragma once

#include <atomic>
#include <filesystem>

#include "base/result.h"

namespace sitelog::node {

// When the cluster's newest backup was taken, as `sitelog backup` tells every member. Only reports depend on
// it.
class BackupTime {
 public:
  // Blocks. A missing or damaged file counts as no backup.
  explicit BackupTime(const std::filesystem::path& data_directory);

  std::int64_t get_unix_time_ms() const { return unix_time_ms_; }  // Any thread. 0 if there was none.
  Result<> save_time(std::int64_t unix_time_ms);                   // Blocks. One thread at a time.

 private:
  const std::filesystem::path path_;
  std::atomic<std::int64_t> unix_time_ms_;
};

}  // namespace sitelog::node
