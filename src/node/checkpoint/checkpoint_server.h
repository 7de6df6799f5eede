#pragma once

#include <asio/steady_timer.hpp>
#include <asio/thread_pool.hpp>
#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "node/admin/digest_worker.h"
#include "node/checkpoint/checkpoint.h"

namespace sitelog::node {

// Serves checkpoints and committed log to nodes that rebuild and to `sitelog backup`. Thread-safe; it works
// on its own threads.
class CheckpointServer {
 public:
  // Both arguments must outlive the server.
  CheckpointServer(const config::StorageConfig& config, DataDirectory& directory);
  ~CheckpointServer();

  void open_checkpoint(const std::string& caller, const OpenCheckpointRequest& request,
                       const Responder& respond);
  void renew_checkpoint(const RenewCheckpointRequest& request, const Responder& respond);
  void close_checkpoint(const CloseCheckpointRequest& request, const Responder& respond);
  void read_checkpoint(const ReadCheckpointRequest& request, const Responder& respond);
  void send_store_id(const Responder& respond);
  // The log is committed and flushed below `committed_lsn`.
  void list_log(const ListLogRequest& request, Lsn committed_lsn, const Responder& respond);
  void read_log_chunk(const ReadLogChunkRequest& request, Lsn committed_lsn, const Responder& respond);

  // Returns the LSN from which rebuilds need this node's log, or Lsn::max(). Every member has flushed the log
  // below `retain_lsn`.
  Lsn get_pinned_lsn(Lsn retain_lsn) const;

 private:
  using CheckpointMap = std::map<std::string, std::shared_ptr<Checkpoint>>;  // By caller.

  Result<NodeResponse> create_checkpoint(const std::string& caller, const OpenCheckpointRequest& request);
  Result<> wait_until_applied(Lsn lsn) const;
  bool is_space_low() const;
  // Returns null if it has expired or has no such file.
  std::shared_ptr<Checkpoint> find_checkpoint(std::uint64_t checkpoint_id, std::uint32_t file_index) const;
  // The files are removed when the caller's reference ends, outside the lock.
  void remove_checkpoint(const std::shared_ptr<Checkpoint>& checkpoint);
  Result<NodeResponse> read_chunk(const ReadCheckpointRequest& request);
  void remove_expired_checkpoints();
  void schedule_expiry();

  const config::StorageConfig& config_;
  DataDirectory& directory_;
  std::atomic<bool> is_stopping_ = false;
  mutable std::mutex mutex_;
  CheckpointMap checkpoints_;  // Guarded by mutex_.
  asio::thread_pool pool_;
  asio::steady_timer expiry_timer_;
};

}  // namespace sitelog::node
