#pragma once

#include "frontend/bookkeeping.h"
#include "frontend/session.h"
#include "gateway/node_links.h"

namespace sitelog::gateway {

// What the sessions of one thread share.
struct ThreadContext {
  const frontend::ServerContext& server;
  NodeLinks& links;
  std::span<char, frontend::Connection::kScratchBytes> scratch;
  const TimePoint& now;
  const std::size_t& request_bytes;  // Of all the sessions.
  std::size_t max_request_bytes = 0;
  bool is_bulk = false;  // The thread serves the sessions with large requests or replies.
};

// A gateway's client: forwards its requests through a ClientQueue. It outlives its socket until none of its
// writes can execute.
class Session final : public frontend::Session {
 public:
  struct Usage {
    std::size_t request_bytes = 0;
    std::size_t buffer_bytes = 0;

    void replace_part(const Usage& old_part, const Usage& part) {
      request_bytes += part.request_bytes - old_part.request_bytes;
      buffer_bytes += part.buffer_bytes - old_part.buffer_bytes;
    }
  };

  Session(const ThreadContext& context, net::Stream stream, frontend::ConnectionInfo info);

  // A session with a large request or reply belongs on the bulk thread, where its copies delay no payment.
  // Until it has moved, it starts no request.
  bool can_change_thread() const { return needs_other_thread() && queue_.get_route() == nullptr; }
  // Call it when the session leaves a thread, and again when it has its index on the next one.
  void set_thread(const ThreadContext& context);

  // Reads once, unless a limit forbids it, and parses one turn's worth of the input.
  void process_input();
  // The client has ended its input, of which some may be unread.
  void handle_input_end() { queue_.stop_holding(); }
  // Invariant: a session parses commands only while the primary accepts its password for its role. Otherwise
  // it gets NOAUTH after its outstanding replies, and closes. Returns true if this call started the close.
  bool close_if_login_withdrawn();
  void send_requests();
  void process_output();

  ClientQueue& get_queue() { return queue_; }
  // True if the session has work that no event will announce.
  bool has_pending_work() const;
  // Returns when to call send_requests again, if the session waits for a route, a login or a killed
  // connection.
  std::optional<TimePoint> get_retry_time() const;
  bool is_deferring() const { return deferral_ != nullptr; }
  std::uint32_t get_awaited_events() const;
  std::size_t get_request_bytes() const override {
    return queue_.get_request_bytes() + (deferral_ ? deferral_->byte_count : 0);
  }
  Usage get_usage() const;
  bool has_sent_last_reply() const { return is_closed() || get_phase() == Phase::kLingering; }
  bool is_finished() const;

  frontend::Bookkeeping<Usage> bookkeeping;

 private:
  // A command that must wait, and before which no other is parsed.
  struct Deferral {
    std::vector<std::string> arguments;  // AUTH or HELLO, until a node has checked the password.
    std::uint64_t credential_index = 0;
    std::vector<std::uint64_t> killed_ids;  // CLIENT KILL, whose `reply` waits for those connections' writes.
    std::string reply;
    std::size_t byte_count = 0;
    TimePoint start_time;
  };

  bool defer_command(resp::Arguments arguments) override;
  void handle_command(resp::Arguments arguments, std::string& reply) override;
  void queue_reply(std::string_view reply) override { queue_.add_reply(reply); }
  bool is_throttled() const override;
  void stop_blocking() override { queue_.stop_blocking(); }

  void record_queued_command(resp::Arguments arguments, std::size_t old_step_count);
  void end_failed_pipeline();
  void update_thread_kind();
  bool needs_other_thread() const;
  void continue_deferral();
  bool can_start_read() const;

  const ThreadContext* context_;
  ClientQueue queue_;
  std::string transaction_commands_;  // The RESP text of what MULTI has queued.
  std::unique_ptr<Deferral> deferral_;
  TimePoint bulk_end_time_;
  bool needs_bulk_thread_ = false;
  bool has_failed_write_ =
      false;  // The gateway itself has refused a request or given up a write. No input is parsed meanwhile.
  bool has_paused_reads_ = false;
};

}  // namespace sitelog::gateway
