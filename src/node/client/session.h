#pragma once

#include <optional>

#include "frontend/bookkeeping.h"
#include "frontend/session.h"
#include "node/client/gateway_link.h"
#include "node/client/pipeline.h"
#include "node/client/thread_group.h"

namespace sitelog::node {

// A node's client: executes its requests through a Pipeline, and selects the kind of thread that they need.
// Belongs to one IoThread at a time. It outlives its socket until no other thread refers to one of its
// requests.
class Session final : public frontend::Session {
 public:
  using Usage = Pipeline::Usage;

  Session(IoThread& thread, net::Stream stream, frontend::ConnectionInfo info, std::uint64_t demotion_count);

  // Reads once, unless a limit forbids it, and parses one turn's worth of the input.
  void process_input();
  void dispatch_writes();
  // Call it when the stage of a request of `pipeline` has changed.
  void mark_changed(const Pipeline& pipeline) {
    if (pipeline.get_client_index()) link_->schedule_client(*pipeline.get_client_index());
  }
  // Advances the pipeline and sends replies.
  void process_output();
  // True if the session has work that no event will announce.
  bool has_pending_work() const;

  // While it needs another thread, the session starts no new request until it has moved.
  ThreadRole get_role() const { return role_; }
  bool can_change_thread() const {
    return needs_other_thread() && !is_closed() && !pipeline_.has_referenced_request();
  }
  void set_thread(IoThread& thread);  // Requires can_change_thread().
  // The thread that the SessionBalancer of the current thread's group counts the session for.
  unsigned get_assigned_index() const { return assigned_index_; }
  void set_assigned_index(unsigned index) { assigned_index_ = index; }

  // The client has ended its input, of which some may be unread.
  void handle_input_end() { pipeline_.stop_blocking(); }

  bool is_finished() const { return is_closed() && pipeline_.is_empty() && (!link_ || link_->is_empty()); }
  std::uint32_t get_awaited_events() const;
  std::uint64_t get_demotion_count() const { return demotion_count_; }
  std::optional<WaitSummary> get_waits() const;
  // A link stays open through a demotion, and on one thread.
  bool is_link() const { return link_ != nullptr; }
  // Closing a link would cost all its clients their writes in flight, so this comes first. Returns false if
  // it frees nothing.
  bool drop_largest_replies() override { return link_ && link_->drop_largest_replies(); }
  Usage get_usage() const;

  frontend::Bookkeeping<Usage> bookkeeping;

 private:
  // A move between threads costs about as much as two reads.
  static constexpr std::uint64_t kMinReadOnlyCommandCount = 64;

  void handle_command(resp::Arguments arguments, std::string& reply) override;
  std::size_t get_request_bytes() const override { return pipeline_.get_byte_count(); }
  void queue_reply(std::string_view reply) override { pipeline_.add_reply(reply); }
  bool is_throttled() const override;
  void stop_blocking() override { pipeline_.stop_blocking(); }

  void open_link(resp::Arguments arguments, std::string& reply);
  void process_link_input();
  void update_role();
  bool needs_other_thread() const;
  std::size_t get_read_bytes() const;
  // No read starts while more output than this is unsent.
  std::size_t get_read_ahead_bytes() const;

  IoThread* thread_;
  Pipeline pipeline_;
  std::unique_ptr<GatewayLink> link_;   // Once it is set, it takes all input, and pipeline_ is empty.
  const std::uint64_t demotion_count_;  // When the connection was accepted.
  ThreadRole role_;
  unsigned assigned_index_ = 0;
  std::uint64_t command_count_since_write_ = kMinReadOnlyCommandCount;
  TimePoint bulk_end_time_;
  bool is_paging_ = false;    // The last request was a scan or a log read, so the next probably is one too.
  bool is_new_link_ = false;  // It has not moved since it became a link.
  bool has_paused_reads_ = false;  // The pipeline stopped at a limit.
};

}  // namespace sitelog::node
