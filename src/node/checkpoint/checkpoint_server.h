#pragma once

#include <asio/steady_timer.hpp>
#include <asio/thread_pool.hpp>
#include <atomic>
#include <cstdint>
#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "node/admin/digest_worker.h"
#include "node/data_directory.h"
#include "node/node_rpc.pb.h"

namespace sitelog::node {

inline constexpr std::uint64_t kCheckpointChunkBytes = 2 * kMiB;

// Serves checkpoints to nodes that rebuild and to `sitelog backup`. Thread-safe; it works on its own threads.
class CheckpointServer {
 public:
  // Both arguments must outlive the server.
  CheckpointServer(const config::StorageConfig& config, DataDirectory& directory);
  ~CheckpointServer();

  void open_checkpoint(const std::string& caller, const OpenCheckpointRequest& request,
                       const Responder& respond);
  void close_checkpoint(const CloseCheckpointRequest& request, const Responder& respond);
  void read_checkpoint(const ReadCheckpointRequest& request, const Responder& respond);

 private:
  struct Checkpoint;

  Result<std::shared_ptr<Checkpoint>> create_checkpoint();
  Result<> wait_until_applied(Lsn lsn) const;
  bool is_space_low() const;
  // Returns null if it has expired or has no such file.
  std::shared_ptr<Checkpoint> find_checkpoint(std::uint64_t checkpoint_id, std::uint32_t file_index);
  void verify_file(const Checkpoint& checkpoint, std::uint32_t file_index);
  Result<NodeResponse> read_chunk(const ReadCheckpointRequest& request);
  void schedule_expiry();

  const config::StorageConfig& config_;
  DataDirectory& directory_;
  std::atomic<bool> is_stopping_ = false;
  std::filesystem::path root_path_;
  std::mutex mutex_;
  std::map<std::string, std::shared_ptr<Checkpoint>> checkpoints_;  // By caller. Guarded by mutex_.
  asio::thread_pool pool_;
  asio::steady_timer expiry_timer_;
};

}  // namespace sitelog::node
