#pragma once

#include <cstdint>
#include <deque>
#include <filesystem>

#include "base/types.h"
#include "log/file_system.h"

namespace sitelog::node {

// Maps times to LSNs for payload expiry, in a small file: the log's own times may have been trimmed.
// A missing or damaged file only delays expiry, by at most one retention period.
class PayloadClock {
 public:
  // Forgets samples beyond `applied_lsn`, which describe a store that has since been replaced.
  PayloadClock(log::FileSystem& file_system, std::filesystem::path path, Duration retention, Lsn applied_lsn);

  // Records that the log below `applied_lsn` was written before `unix_time_ms`. Returns an LSN below which
  // all log is older than the retention period.
  Lsn advance(std::int64_t unix_time_ms, Lsn applied_lsn);

 private:
  struct Sample {
    std::int64_t unix_time_ms = 0;
    Lsn lsn;
  };

  void save_samples() const;

  log::FileSystem& file_system_;
  std::filesystem::path path_;
  std::int64_t retention_ms_;
  std::deque<Sample> samples_;  // Ascending.
};

}  // namespace sitelog::node
