#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <functional>
#include <memory>
#include <thread>
#include <vector>

#include "frontend/mailbox.h"
#include "frontend/poller.h"
#include "node/client/client_metrics.h"
#include "node/client/prefetcher.h"
#include "node/client/session.h"

namespace sitelog::node {

class ExecutorDriver;

// One event loop and its sessions. A pass gives every ready session one bounded turn, prefetches the writes
// as a batch, hands them to the executor as a batch, and writes each session's replies with one system call.
class IoThread {
 public:
  IoThread(std::uint32_t index, ThreadRole role, ThreadGroups& groups, const ClientContext& context,
           ExecutorDriver& executor);

  // Joins the thread. The object must then stay until no worker or executor refers to its requests.
  void stop();

  // ---- Any thread ----

  // `session_number` is from ThreadGroup::add_session.
  void add_connection(net::Stream stream, frontend::ConnectionInfo info, std::uint32_t session_number);
  // Takes back requests from the executor. Empties `requests`.
  void return_requests(std::vector<Request*>& requests);
  void notify_state_changed() { poller_.wake(); }
  // These two wake the thread only if a read waits for that event. They must follow a sequentially consistent
  // fence or store.
  void notify_barrier_completed();
  void notify_visible_lsn(Lsn visible_lsn);
  void add_metrics(ClientMetrics& total) const;

  // ---- For this thread's sessions ----

  const ClientContext& get_context() const { return context_; }
  TimePoint get_time() const { return now_; }  // When the pass started.
  const StateSnapshot& get_state() const { return state_; }
  void refresh_state() { context_.published_state.refresh_snapshot(state_); }
  std::span<char, frontend::Connection::kScratchBytes> get_scratch_buffer() { return scratch_buffer_; }
  ThreadRole get_role() const { return role_; }
  bool is_assigned(std::uint32_t session_number) const {
    return role_ == ThreadRole::kHandshake ||
           &groups_[role_].get_thread(session_number, used_thread_count_) == this;
  }
  // The ThreadGroup's limits, as of the last pass or large request.
  bool is_overloaded() const { return is_overloaded_; }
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
  void run_pass();
  void post_task(std::function<void()> task);
  void receive_messages();
  void handle_socket_event(Session& session, std::uint32_t events);
  void adopt_session(std::unique_ptr<Session> owner, std::uint32_t session_number);
  void move_session(Session& session);
  void start_worker_jobs();
  void close_demoted_sessions();
  void close_killed_sessions();
  void schedule_session(Session& session);
  void schedule_ready_reads();
  void close_expired_sessions();
  void dispatch_scheduled_writes();
  void process_scheduled_sessions();
  void update_bookkeeping(Session& session);
  void update_memory_usage(Session& session);
  void record_usage(Session& session, Session::Usage usage);
  void publish_usage();
  void close_largest_sessions();
  void submit_batch();
  // Returns when the next pass must start at the latest.
  TimePoint publish_waits();

  const std::uint32_t index_;
  const ThreadRole role_;
  ThreadGroups& groups_;
  const ClientContext& context_;
  ExecutorDriver& executor_;
  frontend::Poller poller_;

  // Shared with other threads.
  frontend::Mailbox<Request*> returned_requests_;
  frontend::Mailbox<std::function<void()>> tasks_;
  std::atomic<std::uint64_t> awaited_offset_ = Lsn::max().get_offset();  // The lowest LSN that a read awaits.
  std::atomic<bool> is_awaiting_barrier_ = false;
  mutable std::mutex metrics_mutex_;
  ClientMetrics published_counters_;  // Guarded by metrics_mutex_.

  // The lowest of what the waiting reads wait for. It may be lower than necessary.
  struct WaitSummary {
    TimePoint deadline = TimePoint::max();
    Lsn visible_lsn = Lsn::max();
    std::uint64_t barrier_ticket = std::numeric_limits<std::uint64_t>::max();
    std::uint64_t state_version = std::numeric_limits<std::uint64_t>::max();

    void add_read(const ReadState& read);
  };
  bool is_any_wait_over() const;

  TimePoint now_;
  StateSnapshot state_;
  std::uint64_t handled_demotion_count_ = 0;
  std::uint64_t handled_kill_count_ = 0;
  Prefetcher prefetcher_;
  absl::flat_hash_map<Session*, std::unique_ptr<Session>> sessions_;
  absl::flat_hash_set<Session*> waiting_sessions_;
  absl::flat_hash_set<Session*> sessions_with_deadline_;
  WaitSummary wait_summary_;
  TimePoint next_expiry_check_time_;
  std::vector<Session*> scheduled_sessions_;
  std::vector<Session*> current_sessions_;
  std::vector<Request*> received_requests_;
  std::vector<std::function<void()>> received_tasks_;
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
  std::size_t max_connection_request_bytes_ = 0;
  std::size_t buffer_bytes_ = 0;
  ClientMetrics counters_;
  std::array<char, frontend::Connection::kScratchBytes> scratch_buffer_;
  std::jthread thread_;
};

}  // namespace sitelog::node
