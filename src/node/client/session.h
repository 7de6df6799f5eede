#pragma once

#include <optional>

#include "frontend/session.h"
#include "node/client/pipeline.h"
#include "node/client/thread_group.h"

namespace sitelog::node {

// A node's client: executes its requests through a Pipeline, and selects the kind of thread that they need.
// Belongs to one IoThread at a time. It outlives its socket until no other thread refers to one of its
// requests.
class Session final : public frontend::Session {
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

  Session(IoThread& thread, net::Stream stream, frontend::ConnectionInfo info, std::uint64_t demotion_count);

  // Reads once, unless a limit forbids it, and parses one turn's worth of the input.
  void process_input();
  void dispatch_writes() {
    if (!is_closed()) pipeline_.dispatch_writes();
  }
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

  // The client has ended its input, of which some may be unread.
  void handle_input_end() { pipeline_.stop_blocking(); }

  bool is_finished() const { return is_closed() && pipeline_.is_empty(); }
  std::uint32_t get_awaited_events() const;
  std::uint64_t get_demotion_count() const { return demotion_count_; }
  const ReadState* get_waiting_read() const {
    return has_paused_reads_ ? nullptr : pipeline_.get_waiting_read();
  }
  Usage get_usage() const;

  Bookkeeping bookkeeping;

 private:
  // A move between threads costs about as much as two reads.
  static constexpr std::uint64_t kMinReadOnlyCommandCount = 64;

  void handle_command(resp::Arguments arguments, std::string& reply) override;
  std::size_t get_request_bytes() const override { return pipeline_.get_byte_count(); }
  void queue_reply(std::string_view reply) override { pipeline_.add_reply(reply); }
  bool is_throttled() const override;
  void stop_blocking() override { pipeline_.stop_blocking(); }

  void update_role();
  bool needs_other_thread() const;
  std::size_t get_read_bytes() const;
  // No read starts while more output than this is unsent.
  std::size_t get_read_ahead_bytes() const;

  IoThread* thread_;
  Pipeline pipeline_;
  const std::uint64_t demotion_count_;  // When the connection was accepted.
  ThreadRole role_;
  std::uint64_t command_count_since_write_ = kMinReadOnlyCommandCount;
  TimePoint bulk_end_time_;
  bool is_paging_ = false;  // The last request was a scan or a log read, so the next probably is one too.
  bool has_paused_reads_ = false;  // The pipeline stopped at a limit.
};

}  // namespace sitelog::node
