#pragma once

#include <asio/io_context.hpp>
#include <cstdint>
#include <map>
#include <memory>
#include <string>

#include "config/config.h"
#include "consensus/replica/serving_state.h"
#include "node/client/client_metrics.h"

namespace sitelog::log {
class Log;
}

namespace sitelog::store {
class Database;
struct Key;
}  // namespace sitelog::store

namespace sitelog::execution {
class ArchivedLog;
class PrimaryPort;
}  // namespace sitelog::execution

namespace sitelog::node {

// Everything between a client socket and the log: I/O threads that parse, read and reply, a worker pool for
// reads that block, and the executor, which runs on the core thread.
//
// Unless its comment says otherwise, a method must be called on the core thread. No method calls the
// PrimaryPort or writes to the tail before it returns, so each may be called from the protocol state machine.
class ClientService {
 public:
  // Listens on `node.client_address` and starts the threads; throws if that fails. Until the first
  // set_serving_state, reads and writes are refused. All arguments must outlive this object.
  ClientService(const config::Config& config, const config::NodeConfig& node, asio::io_context& core_context,
                store::Database& database, log::Log& log, execution::PrimaryPort& primary_port,
                const execution::ArchivedLog* archived_log = nullptr);

  // Closes the listener and every connection, and joins the threads. Call it on the core thread or while
  // `core_context` is not running. Handlers that remain queued in `core_context` do nothing.
  ~ClientService();

  // When `state` ends a primacy (is_primary is false, or the epoch differs), the executor never again touches
  // the tail or the port for that epoch, and the commit progress is reset.
  void set_serving_state(std::shared_ptr<const consensus::ServingState> state);

  // Call it after Database::set_commit_lsn, on a standby too. `progress` belongs to the last ServingState, so
  // in a new epoch call set_serving_state first.
  void set_commit_progress(consensus::CommitProgress progress);

  // Completes every read barrier whose number is at most `sequence`.
  void complete_barrier(std::uint64_t sequence);

  // Retries the writes that wait for write budget or for space in the tail.
  void resume_writes();

  // Any thread. Call it when the database's visible LSN advanced or the applier freed space in the tail.
  // It costs a few atomic loads unless a request waits.
  void notify_visible_lsn();

  // Logs that the payloads below `lsn` have expired. Best effort: nothing is logged unless this node is the
  // primary and accepts writes when the transaction's turn comes, so call it periodically.
  void expire_payloads(Lsn lsn);
  // Logs `key`, whose name must be static, once writes are accepted, unless the epoch ends first. The keys of
  // one event on the core thread share a transaction.
  void log_meta_key(const store::Key& key, std::string value);
  void stop_client_writes();        // See Executor::stop_client_writes.
  void handle_tick(TimePoint now);  // See Executor::handle_tick.

  // Any thread.
  ClientMetrics get_metrics() const;
  std::map<std::string, Release> list_gateways() const;  // As in ConnectionRegistry.

 private:
  struct Components;
  std::unique_ptr<Components> components_;
};

}  // namespace sitelog::node
