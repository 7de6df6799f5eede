#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <thread>

#include "frontend/mailbox.h"
#include "gateway/session.h"

namespace sitelog::gateway {

// One event loop, with its own sessions and its own links, so that a small request never changes threads. A
// pass reads every ready socket, sends each link's requests with one system call, and then sends the replies.
class IoThread {
 public:
  // As of the thread's last timer tick.
  struct Report {
    GatewayMetrics metrics;
    std::optional<link::Status> primary_status;
    std::optional<TimePoint> last_primary_time;
    std::size_t standby_count = 0;
    bool is_drained = false;  // After start_drain: every session has sent its last reply.
  };

  // `server` lacks its two functions. The bulk thread itself has no `bulk_thread`, and logs what all threads
  // see.
  IoThread(frontend::ServerContext server, const config::GatewayConfig& config, Dialer& dialer,
           std::atomic<std::uint64_t>& cluster_id, IoThread* bulk_thread);

  // ---- Any thread ----

  void add_connection(net::Stream stream, frontend::ConnectionInfo info);
  void set_members(std::vector<std::string> addresses);
  void notify_kill() { poller_.wake(); }
  // Every session answers the requests that it has parsed, and closes.
  void start_drain();
  void stop();  // Joins the thread.
  Report get_report() const;

 private:
  void post_task(std::function<void()> task);
  void run_pass();
  std::uint32_t allocate_index();
  void start_session(std::unique_ptr<Session> owner);
  void move_session(Session& session);
  void handle_client_event(Session& session, std::uint32_t events);
  bool handle_reply(std::uint32_t node_index, const link::Reply& reply, std::string_view body);
  void handle_node_loss(std::uint32_t node_index);
  void schedule_session(Session& session);
  void schedule_waiting_sessions();
  void process_scheduled_sessions();
  void update_bookkeeping(Session& session);
  void record_memory(Session& session);
  void close_killed_sessions();
  void close_largest_sessions();
  void run_timers();
  void check_deadlines(Session& session);
  void publish_report();

  frontend::Poller poller_;
  IoThread* const bulk_thread_;
  mutable std::mutex report_mutex_;
  Report report_;  // Guarded by report_mutex_.

  TimePoint now_;
  GatewayMetrics counters_;
  std::size_t request_bytes_ = 0;
  std::size_t buffer_bytes_ = 0;
  std::array<char, frontend::Connection::kScratchBytes> scratch_;
  NodeLinks links_;
  frontend::ServerContext server_;
  const ThreadContext context_;
  std::vector<std::unique_ptr<Session>> sessions_;  // By client index; null where that is free.
  std::vector<std::uint32_t> free_indexes_;
  std::vector<Session*> scheduled_sessions_;
  std::vector<Session*> current_sessions_;
  absl::flat_hash_set<Session*> waiting_sessions_;  // Those with a retry time.
  TimePoint next_retry_time_ = TimePoint::max();    // At most the earliest of those.
  std::uint64_t handled_route_version_ = 0;
  std::uint64_t handled_login_result_count_ = 0;
  std::uint64_t handled_kill_count_ = 0;
  TimePoint next_tick_time_;
  std::size_t next_checked_index_ = 0;
  bool is_draining_ = false;
  absl::flat_hash_map<Session*, IoThread*>
      home_threads_;                                // On the bulk thread: where each session came from.
  frontend::Mailbox<std::function<void()>> tasks_;  // Any thread.
  std::vector<std::function<void()>> received_tasks_;
  std::jthread thread_;
};

}  // namespace sitelog::gateway
