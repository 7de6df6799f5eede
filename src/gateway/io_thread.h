#pragma once

#include <absl/container/flat_hash_map.h>

#include "frontend/session_loop.h"
#include "gateway/link_sockets.h"
#include "gateway/session.h"

namespace sitelog::gateway {

// One event loop, with its own sessions and its own links, so that a small request never changes threads. A
// pass reads every ready socket, sends each link's requests with one system call, and then sends the replies.
class IoThread final : public frontend::SessionLoop<Session> {
 public:
  // As of the thread's last timer tick.
  struct Report {
    GatewayMetrics metrics;
    std::optional<link::Status> primary_status;
    std::optional<TimePoint> last_primary_time;
    std::size_t standby_count = 0;
    bool is_drained = false;  // After start_drain: every session has sent its last reply.
  };

  // Runs on the I/O thread, with the passwords that a node has just accepted.
  using LoginHandler = std::function<void(const CredentialCache::Credentials&)>;

  // `server` lacks its two functions. The bulk thread itself has no `bulk_thread`, and logs what all threads
  // see.
  IoThread(frontend::ServerContext server, const config::GatewayConfig& config, Dialer& dialer,
           std::atomic<std::uint64_t>& cluster_id, IoThread* bulk_thread, LoginHandler on_logins);
  ~IoThread() override { shut_down(); }

  // ---- Any thread ----

  void add_connection(net::Stream stream, frontend::ConnectionInfo info);
  void set_members(std::vector<std::string> addresses);
  void adopt_credentials(CredentialCache::Credentials credentials);
  void close_revoked_links();
  // Every session answers the requests that it has parsed, and closes.
  void start_drain();
  Report get_report() const;

 private:
  // SessionLoop.
  void run_pass() override;
  void dispatch_requests(std::span<Session* const> sessions) override;
  bool record_waits(Session& session) override;
  void release_session(std::unique_ptr<Session> session) override;

  void start_session(std::unique_ptr<Session> owner);
  bool handle_reply(std::uint32_t node_index, const link::Reply& reply, std::string_view body);
  void handle_node_loss(std::uint32_t node_index);
  void schedule_waiting_sessions();
  void sort_scheduled_sessions();
  void run_timers();
  void check_session(Session& session);
  void publish_report();

  IoThread* const bulk_thread_;
  const LoginHandler on_logins_;
  mutable std::mutex report_mutex_;
  Report report_;  // Guarded by report_mutex_.

  GatewayMetrics counters_;
  LinkSockets sockets_;
  NodeLinks links_;
  frontend::ServerContext server_;
  const ThreadContext context_;
  TimePoint next_retry_time_ = TimePoint::max();  // At most the earliest among the waiting sessions.
  std::uint64_t handled_route_version_ = 0;
  std::uint64_t handled_login_result_count_ = 0;
  TimePoint next_tick_time_;
  std::size_t next_checked_index_ = 0;
  bool is_draining_ = false;
  // On the bulk thread: where each session came from.
  absl::flat_hash_map<Session*, IoThread*> home_threads_;
};

}  // namespace sitelog::gateway
