#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "frontend/session_loop.h"
#include "node/client/client_metrics.h"
#include "node/client/prefetcher.h"
#include "node/client/session.h"

namespace sitelog::node {

class ExecutorDriver;

// A node's event loop. A pass prefetches its sessions' writes as a batch, hands them to the executor as a
// batch, and writes each session's replies with one system call.
class IoThread final : public frontend::SessionLoop<Session> {
 public:
  IoThread(std::uint32_t index, unsigned index_in_group, ThreadRole role, ThreadGroups& groups,
           const ClientContext& context, ExecutorDriver& executor);
  // No worker or executor may refer to its requests any more.
  ~IoThread() override { shut_down(); }

  // ---- Any thread ----

  // The group's SessionBalancer must have assigned the connection to this thread.
  void add_connection(net::Stream stream, frontend::ConnectionInfo info);
  // Takes back requests from the executor. Empties `requests`.
  void return_requests(std::vector<Request*>& requests);
  void notify_state_changed() { wake(); }
  // These two wake the thread only if a read waits for that event. They must follow a sequentially consistent
  // fence or store.
  void notify_barrier_completed();
  void notify_visible_lsn(Lsn visible_lsn);
  void add_metrics(ClientMetrics& total) const;

  // ---- For this thread's sessions ----

  const ClientContext& get_context() const { return context_; }
  const StateSnapshot& get_state() const { return state_; }
  void refresh_state() { context_.published_state.refresh_snapshot(state_); }
  ThreadRole get_role() const { return role_; }
  unsigned get_index_in_group() const { return index_in_group_; }
  // True if the group's load did not need this thread at the start of this pass.
  bool is_surplus() const { return index_in_group_ >= used_thread_count_ && role_ != ThreadRole::kHandshake; }
  // The ThreadGroup's limits, as of the last pass or large request.
  bool is_overloaded() const { return is_overloaded_; }
  bool is_memory_low() const { return is_memory_low_; }
  std::size_t get_max_connection_request_bytes() const { return max_connection_request_bytes_; }
  WriteAdmission::Sample& get_write_sample() { return write_sample_; }

  // After each of these three, the request's session is scheduled when its stage changes.
  void prefetch_write(Request& request);
  void execute_write(Request& request);
  void read_on_worker(std::vector<Request*> requests);
  void request_barrier(std::uint64_t ticket) { barrier_ticket_ = std::max(barrier_ticket_, ticket); }

  ClientMetrics& get_counters() { return counters_; }
  void count_outcome(Request::Outcome outcome);
  void count_reply(const Request& request);

 private:
  // SessionLoop.
  void run_pass() override;
  void dispatch_requests(std::span<Session* const> sessions) override;
  bool record_waits(Session& session) override;
  void handle_usage_change(const Usage& old_usage, const Usage& usage) override;
  void release_session(std::unique_ptr<Session> session) override;

  void receive_requests();
  void adopt_session(std::unique_ptr<Session> owner);
  void reassign_excess_sessions();
  void start_worker_jobs();
  void start_worker_job(std::vector<Request*> requests, asio::thread_pool& pool);
  void close_demoted_sessions();
  void schedule_owner(const Request& request);
  bool is_any_wait_over() const;
  void schedule_ready_reads();
  void publish_usage();
  void close_largest_sessions();
  // Returns when the next pass must start at the latest.
  TimePoint publish_waits();

  const std::uint32_t index_;
  const unsigned index_in_group_;
  const ThreadRole role_;
  ThreadGroups& groups_;
  const ClientContext& context_;
  ExecutorDriver& executor_;

  // Shared with other threads.
  frontend::Mailbox<Request*> returned_requests_;
  std::atomic<std::uint64_t> awaited_offset_ = Lsn::max().get_offset();  // The lowest LSN that a read awaits.
  std::atomic<bool> is_awaiting_barrier_ = false;
  mutable std::mutex metrics_mutex_;
  ClientMetrics published_counters_;  // Guarded by metrics_mutex_.

  StateSnapshot state_;
  std::uint64_t handled_demotion_count_ = 0;
  Prefetcher prefetcher_;
  WaitSummary wait_summary_;
  std::vector<Request*> received_requests_;
  std::vector<Request*> write_batch_;
  std::uint64_t barrier_ticket_ = 0;
  std::deque<std::vector<Request*>> queued_worker_jobs_;
  std::size_t running_worker_job_count_ = 0;
  WriteAdmission::Sample write_sample_;
  std::ptrdiff_t unpublished_request_bytes_ = 0;
  std::ptrdiff_t unpublished_buffer_bytes_ = 0;
  std::ptrdiff_t unpublished_active_session_count_ = 0;
  PassDelayMeter delay_meter_;
  unsigned used_thread_count_ = 1;
  bool is_overloaded_ = false;
  bool is_memory_low_ = false;
  std::size_t max_connection_request_bytes_ = 0;
  ClientMetrics counters_;
};

}  // namespace sitelog::node
