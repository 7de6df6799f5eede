#pragma once

#include <asio/steady_timer.hpp>
#include <asio/thread_pool.hpp>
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
  // `directory` must outlive the server.
  explicit CheckpointServer(DataDirectory& directory);
  ~CheckpointServer();

  void open_checkpoint(const std::string& caller, const Responder& respond);
  void read_checkpoint(const ReadCheckpointRequest& request, const Responder& respond);

 private:
  struct Checkpoint;

  Result<std::shared_ptr<Checkpoint>> create_checkpoint();
  Result<NodeResponse> read_chunk(const ReadCheckpointRequest& request);
  void schedule_expiry();

  DataDirectory& directory_;
  std::filesystem::path root_path_;
  std::mutex mutex_;
  std::map<std::string, std::shared_ptr<Checkpoint>> checkpoints_;  // By caller. Guarded by mutex_.
  asio::thread_pool pool_;
  asio::steady_timer expiry_timer_;
};

}  // namespace sitelog::node
