#pragma once

#include <optional>

#include "frontend/connection.h"
#include "frontend/interpreter.h"
#include "frontend/session_metrics.h"

namespace sitelog::frontend {

// One client, from accept to close: parses its input, keeps immediate replies in request order, and applies
// the limits of authentication and closing. A subclass executes the requests. Not thread-safe.
class Session {
 public:
  virtual ~Session() = default;

  // Parses no more input, and closes after the last reply.
  void start_closing();
  void close() { connection_.close(); }
  bool is_closed() const { return connection_.is_broken(); }
  int get_descriptor() { return connection_.get_descriptor(); }
  const ConnectionInfo& get_info() const { return interpreter_.get_settings().info; }

  // When the connection is closed for not authenticating or for staying open after its last reply.
  std::optional<TimePoint> get_deadline() const { return is_closed() ? std::nullopt : deadline_; }
  // Closes the connection, or extends the deadline if the client has not received its last replies.
  void handle_deadline(TimePoint now);
  // Frees memory without closing the connection. Returns false if that is not possible.
  virtual bool drop_largest_replies() { return false; }

 protected:
  enum class Phase : std::uint8_t {
    kOpen,
    kDraining,   // Finishes its requests and sends their replies.
    kLingering,  // Waits for the client to close.
  };

  Session(const ServerContext& context, net::Stream stream, ConnectionInfo info, TimePoint now);

  // Returns true if the subclass keeps a copy of `arguments`, and is throttled until it calls run_command
  // with it.
  virtual bool defer_command(resp::Arguments /*arguments*/) { return false; }
  // Passes `arguments` to interpreter_, and takes the request, if there is one. Otherwise `reply` is
  // extended.
  virtual void handle_command(resp::Arguments arguments, std::string& reply) = 0;
  // Returns the memory of the requests that have no reply yet, which is 0 only if there is none.
  virtual std::size_t get_request_bytes() const = 0;
  // Queues a serialized reply behind those requests.
  virtual void queue_reply(std::string_view reply) = 0;
  // While this is true, no input is read or parsed. An override must include this one.
  virtual bool is_throttled() const;
  // Makes LOG.READ BLOCK return at once, from now on.
  virtual void stop_blocking() = 0;

  // Parses one turn's worth of `input`, which is from Connection::receive_input. Returns the rest.
  std::span<char> parse_requests(std::span<char> input, TimePoint now, SessionMetrics& metrics);
  void run_command(resp::Arguments arguments, TimePoint now, SessionMetrics& metrics);
  // Must follow each Connection::receive_input.
  void keep_input(std::span<char> rest);
  // Call it after each Connection::send_output.
  void continue_closing(TimePoint now);
  void restart_authentication_timeout(TimePoint now);

  Phase get_phase() const { return phase_; }
  bool can_read() const;
  // True if there is input to process that no socket event will announce.
  bool has_pending_input() const;
  bool has_unparsed_requests() const { return has_unparsed_requests_; }
  bool has_large_input() const { return has_large_input_; }
  std::size_t get_buffered_bytes() const {
    return connection_.get_buffered_bytes() + parser_.get_memory_bytes() + interpreter_.get_buffered_bytes();
  }

  Connection connection_;
  Interpreter interpreter_;

 private:
  void add_reply(std::string_view reply);
  void apply_authentication_state(TimePoint now);

  resp::RequestParser parser_;
  Phase phase_ = Phase::kOpen;
  bool has_large_input_ = false;
  bool is_authenticated_ = true;
  bool has_unparsed_requests_ = false;  // Parsing stopped at a limit.
  std::optional<TimePoint> deadline_;
};

}  // namespace sitelog::frontend
