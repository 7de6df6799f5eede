// Answers the administrative calls of node/admin/node_rpc.proto.
#pragma once

#include <asio/thread_pool.hpp>
#include <atomic>
#include <functional>
#include <map>
#include <string>

#include "execution/committed_log.h"
#include "log/log.h"
#include "net/transport/transport.h"
#include "node/admin/digest_worker.h"
#include "node/admin/node_rpc.pb.h"
#include "store/database.h"

namespace sitelog::node {

// Use it on the core thread, which it never blocks: calls that read data run on its own threads.
class AdminService {
 public:
  // Called from within handle_rpc.
  struct Callbacks {
    std::function<GetStateResponse()> get_state;
    std::function<void(bool is_paused)> set_replay_paused;
    std::function<Lsn(Duration retention)> find_expiry_lsn;
    std::function<std::uint64_t()> start_barrier;  // As PrimaryPort::start_barrier.
    StoreCheck verify_store;                       // Unlike the others, called on the verification's thread.
    std::function<LsnRanges()> get_unrepairable_log;
    std::function<Result<>()> attest;
    std::function<ListGatewaysResponse()> list_gateways;
    std::function<void(const consensus::ArchiveCommand&, std::function<void(const Result<>&)>)>
        apply_archive_command;
    std::function<Result<>(const ProbePeerRequest&)> probe_peer;  // Blocks, so it runs on the read thread.
    std::function<Result<>(std::int64_t unix_time_ms)> save_backup_time;  // Likewise.
  };

  // The references must outlive the service, whose destructor cancels and joins its threads.
  AdminService(store::Database& database, log::Log& log, const execution::ArchivedLog& archived_log,
               Callbacks callbacks);

  // Refuses every `caller` but net::kAdminName.
  void handle_rpc(const std::string& caller, std::string_view request_bytes, net::RpcResponder respond);
  void start_read(std::function<Result<NodeResponse>()> read, Responder respond);
  // As ClientService::complete_barrier.
  void complete_barrier(std::uint64_t sequence);

 private:
  void confirm_epoch(std::uint64_t epoch, Responder respond);
  void start_audit(const std::string& transfer_id, Responder respond);

  const store::Database& database_;
  const log::Log& log_;
  const execution::ArchivedLog& archived_log_;
  Callbacks callbacks_;
  DigestWorker digest_worker_;
  std::multimap<std::uint64_t, Responder> barrier_responders_;  // By barrier sequence.
  std::atomic<unsigned> pending_read_count_ = 0;
  asio::thread_pool read_pool_{1};
};

}  // namespace sitelog::node
