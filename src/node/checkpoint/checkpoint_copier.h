#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <mutex>
#include <set>
#include <stop_token>
#include <vector>

#include "node/checkpoint/copy_pacer.h"
#include "node/checkpoint/download.h"

namespace sitelog::node {

// Asks `source` for a new checkpoint, and validates its manifest.
Result<CheckpointManifest> request_checkpoint(const net::RpcTarget& source,
                                              const OpenCheckpointRequest& options,
                                              const std::stop_token& stop_token);

// Copies the files of a running node's checkpoint into `<directory>/store` and `<directory>/log`. Files that
// an earlier copy from the same store completed are kept, so a repeated copy transfers only what is new.
class CheckpointCopier {
 public:
  struct Copy {
    Position position;
    std::uint64_t transferred_bytes = 0;
  };

  // `pacer` must outlive the copier.
  CheckpointCopier(std::filesystem::path directory, CopyPacer& pacer)
      : directory_(std::move(directory)), pacer_(pacer) {}

  // For a backup. Blocks. On success the directory durably holds exactly one checkpoint, with its log, at or
  // beyond `min_lsn`.
  Result<Copy> copy_checkpoint(const net::RpcTarget& source, Lsn min_lsn);

  // Removes the files that do not belong to `manifest`, and makes it the subject of the next functions.
  // `is_resumed` states that no file of another checkpoint was copied since the last call for this one.
  Result<> prepare_directory(const CheckpointManifest& manifest, bool is_resumed);
  // Blocks. On success every file is durable. Repeat it after an error.
  Result<> copy_missing_files(const CopySource& source, const std::stop_token& stop_token);
  // Any thread. Makes the complete files durable, and returns the indexes of the others.
  Result<std::vector<int>> sync_complete_files();

  const std::string& get_store_id() const { return manifest_.store_id(); }
  std::uint64_t get_remaining_bytes() const { return remaining_bytes_; }                // Any thread.
  std::uint64_t get_complete_bytes() const { return total_bytes_ - remaining_bytes_; }  // With kept files.

 private:
  Result<> copy_file(net::RpcClient& client, int file_index, const std::stop_token& stop_token);
  // A rebuild's checkpoint has no log files, and `log` then belongs to LogCopier.
  std::vector<std::filesystem::path> list_subdirectories() const;

  std::filesystem::path directory_;
  CopyPacer& pacer_;
  CheckpointManifest manifest_;
  std::atomic<std::uint64_t> remaining_bytes_ = 0;
  std::uint64_t total_bytes_ = 0;
  std::mutex mutex_;
  std::set<int> missing_file_indexes_;  // Guarded by mutex_.
};

}  // namespace sitelog::node
