#pragma once

#include <optional>

#include "node/client/connection.h"
#include "node/client/interpreter.h"
#include "node/client/pipeline.h"
#include "node/client/thread_group.h"

namespace sitelog::node {

// One client, from accept to close: joins its Connection, Interpreter and Pipeline, and applies the
// per-connection limits. Belongs to one IoThread at a time. It outlives its socket until no other thread
// refers to one of its requests.
class Session {
 public:
  struct Usage {
    std::size_t request_bytes = 0;
    std::size_t buffer_bytes = 0;
    bool is_deep = false;  // See WriteAdmission.
  };

  // What the IoThread has recorded about this session.
  struct Bookkeeping {
    std::uint32_t number = 0;  // In its ThreadGroup.
    bool is_scheduled = false;
    bool is_waiting = false;
    bool has_deadline = false;
    std::uint32_t awaited_events = 0;
    Usage usage;
  };

  Session(IoThread& thread, net::Stream stream, ConnectionInfo info, std::uint64_t demotion_count);

  // Reads once, unless a limit forbids it, and parses one turn's worth of the input.
  void process_input();
  void dispatch_writes() {
    if (!is_closed()) pipeline_.dispatch_writes();
  }
  void charge_reply(Request& request) { pipeline_.charge_reply(request); }
  // Advances the pipeline and sends replies.
  void process_output();
  // True if the session has work that no event will announce.
  bool has_pending_work() const;

  // On another thread than its role and number select, the session starts no new request until it has moved.
  ThreadRole get_role() const { return role_; }
  bool can_change_thread() const {
    return needs_other_thread() && !is_closed() && !pipeline_.has_referenced_request();
  }
  void set_thread(IoThread& thread);  // Requires can_change_thread().

  // Parses no more input, and closes after the last reply.
  void start_closing();
  void close() { connection_.close(); }
  // The client has ended its input, of which some may be unread.
  void handle_input_end() { pipeline_.stop_blocking(); }

  bool is_closed() const { return connection_.is_broken(); }
  bool is_finished() const { return is_closed() && pipeline_.is_empty(); }
  std::uint32_t get_awaited_events() const;
  int get_descriptor() { return connection_.get_descriptor(); }
  std::uint64_t get_demotion_count() const { return demotion_count_; }
  // When the connection is closed for not authenticating or for staying open after its last reply.
  std::optional<TimePoint> get_deadline() const { return is_closed() ? std::nullopt : deadline_; }
  // Closes the connection, or extends the deadline if the client has not received its last replies.
  void handle_deadline();
  const ReadState* get_waiting_read() const {
    return has_paused_reads_ ? nullptr : pipeline_.get_waiting_read();
  }
  const ConnectionInfo& get_info() const { return interpreter_.get_settings().info; }
  Usage get_usage() const;

  Bookkeeping bookkeeping;

 private:
  enum class Phase : std::uint8_t {
    kOpen,
    kDraining,   // Finishes its requests and sends their replies.
    kLingering,  // Waits for the client to close.
  };

  // A move between threads costs about as much as two reads.
  static constexpr std::uint64_t kMinReadOnlyCommandCount = 64;

  void update_role();
  bool needs_other_thread() const;
  bool can_read() const;
  std::size_t get_read_bytes() const;
  bool is_throttled() const;
  std::size_t get_max_output_bytes() const;
  // No read starts while more output than this is unsent.
  std::size_t get_read_ahead_bytes() const;
  // Returns the unconsumed input.
  std::span<char> parse_requests(std::span<char> input);
  void handle_command(resp::Arguments arguments, std::string& reply);
  void apply_authentication_state();
  void continue_closing();

  IoThread* thread_;
  Connection connection_;
  resp::RequestParser parser_;
  Interpreter interpreter_;
  Pipeline pipeline_;
  const std::uint64_t demotion_count_;  // When the connection was accepted.
  Phase phase_ = Phase::kOpen;
  ThreadRole role_;
  std::uint64_t command_count_since_write_ = kMinReadOnlyCommandCount;
  TimePoint bulk_end_time_;
  bool is_paging_ = false;  // The last request was a scan or a log read, so the next probably is one too.
  bool has_large_input_ = false;
  bool is_authenticated_ = true;
  bool has_unparsed_requests_ = false;  // Parsing stopped at a limit.
  bool has_paused_reads_ = false;       // The pipeline stopped at a limit.
  std::optional<TimePoint> deadline_;
};

}  // namespace sitelog::node
