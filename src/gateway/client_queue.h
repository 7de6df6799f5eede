#pragma once

#include <deque>

#include "execution/write_admission.h"
#include "gateway/fence_list.h"
#include "gateway/gateway_metrics.h"
#include "gateway/reply_window.h"
#include "gateway/route_table.h"

namespace sitelog::gateway {

// What the queues of one thread share. No call may call back into a ClientQueue.
class QueueHost {
 public:
  virtual ~QueueHost() = default;

  virtual const RouteTable& get_routes() const = 0;
  virtual const FenceList& get_fences() const = 0;
  virtual Duration get_hold_timeout() const = 0;
  virtual GatewayMetrics& get_counters() = 0;
  // Sets `header.number` to a new one, which it returns. Each attempt later gets handle_reply or
  // handle_link_loss.
  virtual std::uint64_t send_request(const Route& route, link::Request header,
                                     const Operation& operation) = 0;
  virtual void send_cancel(const Route& route, std::uint32_t client_index) = 0;
};

// One client's operations without a reply. Decides when each is sent, resent or failed. No I/O, no clock. Not
// thread-safe.
//
// Invariants:
//  1. The attempts in flight are on one link, which answers them in order, and no write is behind a read. So
//     a read that is resent cannot see a later write.
//  2. After an attempt that does not finish its operation, nothing is sent until every attempt in flight has
//     ended. The operations that are not done are then sent again in order.
//  3. A write that may have had an effect is executed again only if it is repeatable, and is never answered
//     with an error that means "no effect".
//  4. Every read carries the newest position of any answer. After UNKNOWN, it first waits until that write is
//     decided, and so does the end of a discarded queue.
//  5. A read fails only with a verdict that holds on every node, or when no node is left to ask.
// Of the writes in flight, a prefix executes (execution/write_order.h), and a failover keeps a prefix of
// that. So if a resent write has an effect, no later write has had one.
class ClientQueue {
 public:
  ClientQueue(QueueHost& host, std::uint32_t client_index) : host_(&host), client_index_(client_index) {}

  // Requires that no attempt is in flight, and is_fenced().
  void set_host(QueueHost& host, std::uint32_t client_index);

  void add_operation(Operation operation);
  void add_reply(std::string_view reply);

  // Sends the operations whose turn has come, and fails those that have been held for too long. Sends nothing
  // that reads values unless `can_read`. Call it after every other method that changes the queue, and while
  // is_held().
  void send_operations(TimePoint now, bool can_read);
  // Appends the replies that are due.
  void take_replies(std::string& output);

  void handle_reply(const link::Reply& reply, std::string_view body, TimePoint now);
  // The link of get_route() has ended. If it has carried a write, it is in the host's FenceList.
  void handle_link_loss(TimePoint now);

  // Makes LOG.READ BLOCK return at once, from now on.
  void stop_blocking();
  // The client has ended its input. From now on, an operation that would have to wait fails instead.
  void stop_holding();
  // The client has gone. Drops each operation once it is not in flight. Go on calling send_operations until
  // is_empty(), which then means that each of the client's writes is decided.
  void discard_operations();

  bool is_empty() const { return operations_.empty(); }
  bool has_writes() const { return write_bytes_ > 0; }
  bool has_large_operation() const { return large_count_ > 0; }
  bool can_hold() const { return can_hold_; }
  // The memory of the operations, and of the finished replies among them.
  std::size_t get_request_bytes() const { return request_bytes_; }
  std::size_t get_reply_bytes() const { return reply_bytes_; }
  // The route of the attempts in flight, or null.
  const Route* get_route() const { return sent_count_ > 0 ? &route_ : nullptr; }
  bool is_using_node(std::uint32_t node_index) const {
    return sent_count_ > 0 && route_.node_index == node_index;
  }
  // True if none of the client's writes can execute on a link that has ended.
  bool is_fenced() const { return host_->get_fences().is_fenced(fence_number_); }
  // True if the first operation waits for a change of the routes, or for get_retry_time().
  bool is_held() const { return is_held_; }
  // Since when the client has waited for a node without an answer, if it has.
  std::optional<TimePoint> get_hold_start_time() const { return hold_start_time_; }
  TimePoint get_retry_time() const { return retry_time_; }
  // True if a node has left an attempt without a reply for too long. The host then abandons its links.
  bool is_stuck(TimePoint now) const;
  // Returns true if a write has expired since the last call.
  bool take_write_expiry() { return std::exchange(has_expired_write_, false); }
  // True once the primary has rejected the client's password.
  bool is_rejected() const { return is_rejected_; }

 private:
  // Returns nullopt if `operation` must wait for the attempts in flight.
  std::optional<Route> join_route(const Operation& operation, const Route& route) const;
  bool has_valid_watches(const Operation& operation, const Route& route) const;
  void send_attempt(Operation& operation, const Route& route, TimePoint now);
  // Marks the oldest attempt in flight as ended.
  Operation& end_attempt(TimePoint now);

  void handle_write_reply(Operation& operation, const link::Reply& reply, std::string_view body);
  void handle_read_reply(Operation& operation, const link::Reply& reply, std::string_view body);
  void handle_large_reply(const Operation& operation);
  void handle_read_refusal(Operation& operation, const link::Reply& reply, std::string_view body);
  void handle_missing_log(Operation& operation, const link::Reply& reply, std::string_view body);
  // Makes a search go on with the next node. `is_lacking` excludes this one from later rounds.
  void skip_node(Operation& operation, bool is_lacking);
  void handle_void_position(Operation& operation);
  void handle_barrier_reply(Operation& operation, const link::Reply& reply, std::string_view body);
  void handle_probe_reply(Operation& operation, const link::Reply& reply);
  void handle_unknown_outcome(Operation& operation, std::string_view reason);
  void answer_operation(Operation& operation, const link::Reply& reply, std::string_view body);
  void finish_operation(Operation& operation, std::string_view reply);
  void fail_operation(Operation& operation, std::string_view error_line);
  // True if POSITION needs no read.
  bool can_answer_position() const;
  // Takes back the answers to POSITION that were given ahead of an operation that is not done.
  void reopen_positions();
  // Keeps the error of a refusal, and delays the next attempt.
  void record_refusal(Operation& operation, const link::Reply& reply, std::string_view body);

  // Runs when the last attempt in flight has ended, if any did not finish its operation.
  void restart_sending(TimePoint now);
  void resolve_unlogged_writes();
  void hold_operations(TimePoint now);
  void end_hold();
  void expire_operations();

  QueueHost* host_;
  std::uint32_t client_index_;
  std::deque<Operation> operations_;
  std::size_t next_index_ = 0;   // No earlier operation is waiting to be sent, unless is_draining_.
  std::size_t reply_index_ = 0;  // No earlier operation is in flight.
  std::size_t request_bytes_ = 0;
  std::size_t reply_bytes_ = 0;
  std::size_t large_count_ = 0;
  std::size_t write_bytes_ = 0;  // Of the writes that are not done.

  // The attempts in flight.
  Route route_;
  std::size_t sent_count_ = 0;
  std::size_t sent_read_count_ = 0;
  std::size_t sent_write_bytes_ = 0;
  std::size_t diverted_count_ = 0;  // Reads for a standby that followed other attempts to the primary.
  std::uint64_t last_write_number_ = 0;
  std::uint64_t fence_number_ = 0;  // Of the last link that ended with one of the writes.
  std::size_t window_bytes_ = execution::WriteAdmission::kMinDeepBytes;
  ReplyWindow reply_window_;
  TimePoint progress_time_;  // When an attempt last ended, or the first was sent.
  bool is_probing_ = false;
  bool is_awaiting_barrier_ = false;
  bool is_draining_ = false;   // See invariant 2.
  bool is_disrupted_ = false;  // An attempt was refused or lost, as opposed to being redirected.

  std::optional<TimePoint> hold_start_time_;  // Unset by each answer.
  TimePoint retry_time_;
  Duration retry_delay_{};
  std::uint64_t refusal_route_version_ = 0;
  bool is_held_ = false;
  bool can_hold_ = true;
  bool can_block_ = true;
  bool must_expire_ = false;
  bool is_discarding_ = false;
  bool has_expired_write_ = false;
  bool is_rejected_ = false;

  Position position_;                   // The newest in the replies that take_replies has returned.
  Position min_position_;               // The newest in any answer.
  Epoch position_epoch_{};              // The newest whose history is known to have min_position_.
  bool has_own_position_ = false;       // See node::Pipeline.
  bool needs_barrier_ = false;          // min_position_ may not cover what the client has written or read.
  bool has_undecided_record_ = false;   // A write that has left the queue may still commit.
  std::uint64_t credential_index_ = 0;  // Of the last write.
};

}  // namespace sitelog::gateway
