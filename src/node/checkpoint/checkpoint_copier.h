#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <mutex>
#include <stop_token>
#include <vector>

#include "net/rpc_client.h"
#include "node/node_rpc.pb.h"

namespace sitelog::node {

// Copies a running node's checkpoint into `<directory>/store` and `<directory>/log`, over several
// connections. Files that an earlier copy from the same store completed are kept, so a copy resumes after a
// crash of either side, and a repeated one transfers only what is new.
class CheckpointCopier {
 public:
  struct Copy {
    Position position;
    std::uint64_t transferred_bytes = 0;
  };

  explicit CheckpointCopier(std::filesystem::path directory) : directory_(std::move(directory)) {}

  // Blocks. On success the directory durably holds exactly one checkpoint.
  Result<Copy> copy_checkpoint(const net::RpcTarget& source, const std::stop_token& stop_token);

  // Any thread. 0 means no limit.
  void set_rate_limit(std::uint64_t bytes_per_second) { rate_limit_ = bytes_per_second; }
  std::uint64_t get_remaining_bytes() const { return remaining_bytes_; }

 private:
  // Removes what does not belong to `manifest`, and returns the indexes of the files that are missing.
  std::vector<int> prepare_directory(const CheckpointManifest& manifest);
  Result<> copy_files(const net::RpcTarget& source, const CheckpointManifest& manifest,
                      const std::vector<int>& file_indexes, const std::stop_token& stop_token);
  Result<> copy_file(net::RpcClient& client, const CheckpointManifest& manifest, int file_index);
  void wait_for_rate_limit(std::uint64_t byte_count);

  std::filesystem::path directory_;
  std::atomic<std::uint64_t> rate_limit_ = 0;
  std::atomic<std::uint64_t> remaining_bytes_ = 0;
  std::mutex pacing_mutex_;
  TimePoint next_chunk_time_;  // Guarded by pacing_mutex_.
};

}  // namespace sitelog::node
