#pragma once

#include <deque>
#include <memory>
#include <queue>
#include <string>
#include <vector>

#include "tools/bench/connection.h"

namespace sitelog::bench {

// One thread's connections to one or more nodes. Sends requests round-robin, reconnects, and retries each
// request, the oldest first, until its reply is final. Not thread-safe.
//
// After a retryable error the pool is probing: it keeps one request in flight until one succeeds. So a node
// that refuses writes does not receive the whole backlog again and again. With a timeout, the connections
// model independent clients instead: BUSY delays only the connection that received it.
class ConnectionPool {
 public:
  class Handler {
   public:
    virtual ~Handler() = default;
    // Appends the request's commands to `output` and returns their count.
    virtual unsigned encode_request(const Request& request, std::string& output) = 0;
    // `reply` is the first error among the request's replies, or else the last reply.
    virtual void handle_final_reply(const Request& request, Reply reply, TimePoint arrival_time,
                                    Position& connection_position) = 0;
    // Returns whether to retry. `code` is an error code, "DISCONNECTED" or "TIMEOUT".
    virtual bool handle_failed_attempt(const Request& request, std::string_view code,
                                       bool is_outcome_unknown) = 0;
  };

  // All references must outlive the pool.
  ConnectionPool(asio::io_context& io_context, const Credentials& credentials, Handler& handler,
                 std::size_t connection_count);
  ~ConnectionPool();

  void set_max_in_flight(std::size_t max_in_flight);  // Per connection.
  // Moves to the next connection only after this many requests.
  void set_pipeline_depth(std::size_t pipeline_depth) { pipeline_depth_ = pipeline_depth; }
  // Opens no further connection while this many are open.
  void set_max_open_count(std::size_t max_open_count) { max_open_count_ = max_open_count; }
  std::size_t get_max_open_count() const { return std::min(slots_.size(), max_open_count_); }
  // Closes a connection whose oldest request is this old, and retries its requests. Zero is never.
  void set_timeout(Duration timeout) { timeout_ = timeout; }
  // Spreads the connections over the nonempty `addresses`. One whose address is no longer listed closes at
  // once, and its requests are retried. Any other first awaits its replies.
  void set_addresses(const std::vector<std::string>& addresses);

  // Reconnects and sends retries. Call it at least every millisecond, and before new requests.
  void resume_requests(TimePoint now);
  bool can_send_request() { return retries_.empty() && find_available_slot(); }
  void send_request(const Request& request);  // Requires can_send_request().
  void flush_requests();

  // Removes and returns every request that has no final reply yet.
  std::vector<Request> take_pending_requests();

  std::size_t get_pending_count() const { return in_flight_count_ + retries_.size(); }
  std::size_t get_accepted_count() const { return accepted_count_; }
  bool is_fully_connected() const { return accepted_count_ == slots_.size(); }
  bool has_failure() const { return is_probing_ || count_open_slots() < get_max_open_count(); }
  const std::string& get_last_error() const { return last_error_; }

 private:
  struct Slot;
  struct IsScheduledLater {
    bool operator()(const Request& left, const Request& right) const {
      return left.scheduled_time > right.scheduled_time;
    }
  };

  void close_slot(Slot& slot, std::string_view code = "DISCONNECTED");
  void open_slots();
  void close_expired_slots();
  void close_drained_slots();
  std::size_t count_open_slots() const { return slots_.size() - closed_slots_.size(); }
  bool find_available_slot();  // Moves it to the front of available_slots_.
  void offer_slot(Slot& slot);
  std::size_t get_current_max_in_flight() const;
  bool has_capacity(const Slot& slot) const;
  void complete_attempt(Slot& slot, Reply reply, TimePoint arrival_time);
  void retry_request(Request request, std::string_view code, bool is_outcome_unknown);

  asio::io_context& io_context_;
  const Credentials& credentials_;
  Handler& handler_;
  std::size_t max_in_flight_ = 1;
  std::size_t pipeline_depth_ = 1;
  std::size_t max_open_count_ = SIZE_MAX;
  Duration timeout_{};
  std::size_t sent_count_ = 0;
  std::vector<std::unique_ptr<Slot>> slots_;
  std::deque<Slot*> available_slots_;  // Includes every slot that has capacity.
  std::deque<Slot*> closed_slots_;
  std::deque<std::pair<TimePoint, Slot*>> backoffs_;  // By their end.
  std::vector<Slot*> unflushed_slots_;
  std::priority_queue<Request, std::vector<Request>, IsScheduledLater> retries_;
  std::size_t accepted_count_ = 0;
  std::size_t in_flight_count_ = 0;
  bool is_probing_ = false;
  bool has_moving_slots_ = false;
  TimePoint next_probe_time_;
  TimePoint next_connect_time_;
  TimePoint next_expiry_check_time_;
  TimePoint now_;  // At the last resume_requests.
  std::string last_error_ = "none";
};

}  // namespace sitelog::bench
