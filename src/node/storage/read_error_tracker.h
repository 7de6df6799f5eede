#pragma once

#include <mutex>

#include "env/file_system.h"
#include "store/rocksdb/rocksdb_storage.h"

namespace sitelog::node {

// Tells a bad sector in the store, which needs its replacement, from an outage of the whole disk, which may
// end and may affect all replicas at once. Thread-safe.
class ReadErrorTracker {
 public:
  static constexpr std::int64_t kConfirmationDelayMs = 10'000;

  // The first error is kept in `record_path`, because an error in a compaction makes the node restart.
  // `probe_path` is a file on the same disk that always exists.
  ReadErrorTracker(env::FileSystem& file_system, std::filesystem::path record_path,
                   std::filesystem::path probe_path)
      : file_system_(file_system), record_path_(std::move(record_path)), probe_path_(std::move(probe_path)) {}

  // Returns a description of a range that has been unreadable for kConfirmationDelayMs, if the probe file was
  // readable both then and now.
  std::optional<std::string> add_error(const store::FileRange& range, std::int64_t unix_time_ms);

 private:
  // An error means that the file cannot be opened.
  Result<bool> can_read(const store::FileRange& range) const;

  env::FileSystem& file_system_;
  const std::filesystem::path record_path_;
  const std::filesystem::path probe_path_;
  std::mutex mutex_;
};

}  // namespace sitelog::node
