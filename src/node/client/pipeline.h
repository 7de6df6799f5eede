#pragma once

#include <bit>
#include <deque>
#include <memory>
#include <optional>

#include "node/client/execution_names.h"
#include "node/client/wait_summary.h"

namespace sitelog::node {

class IoThread;
class Session;

// One connection's requests that have no reply yet. It makes them take effect in order:
//  - A write goes to the executor once every earlier write has gone there and every earlier read is done.
//  - A read runs once every earlier request is done.
// A write is not prefetched behind a read that is not done, which may wait without limit.
//
// A client may have reconnected between a write and its POSITION. So POSITION is a read, unless the
// connection has logged a write or has read something. Not thread-safe.
class Pipeline {
 public:
  struct Usage {
    std::size_t request_bytes = 0;  // What BUSY can limit.
    std::size_t buffer_bytes = 0;   // The other requests, and the finished replies.
    int deep_count = 0;             // See WriteAdmission.

    void replace_part(const Usage& old_part, const Usage& part) {
      request_bytes += part.request_bytes - old_part.request_bytes;
      buffer_bytes += part.buffer_bytes - old_part.buffer_bytes;
      deep_count += part.deep_count - old_part.deep_count;
    }
  };

  // With `client_index`, the connection is a gateway's client, `session` is a link, and the replies are its
  // frames.
  Pipeline(IoThread& thread, Session& session, std::optional<std::uint32_t> client_index = {},
           FeatureLevel link_level = {})
      : thread_(&thread), session_(session), client_index_(client_index), link_level_(link_level) {}
  Pipeline(const Pipeline&) = delete;  // Its address is the handle in its requests.
  Pipeline& operator=(const Pipeline&) = delete;

  // Returns the pipeline that `request` was added to.
  static Pipeline& get_owner(const Request& request) { return *std::bit_cast<Pipeline*>(request.client); }
  Session& get_session() const { return session_; }

  std::optional<std::uint32_t> get_client_index() const { return client_index_; }

  // Requires that has_referenced_request() is false.
  void set_thread(IoThread& thread) { thread_ = &thread; }

  // A write does not start before start_new_write, which may be called on another thread.
  void add_request(std::unique_ptr<Request> request);
  void start_new_write();
  // Queues a serialized reply behind the requests.
  void add_reply(std::string_view reply);
  // Call it when the executor or a worker returns `request`.
  void charge_reply(Request& request);

  // Starts the requests whose turn has come, and appends the replies that are due to `output`. Starts no read
  // and writes no large reply while `output` is longer than `max_output_size`, and leaves large requests to a
  // bulk thread. Returns true if it stopped at that size or at the end of its turn.
  bool advance_requests(std::string& output, std::size_t max_output_size);

  // The part of advance_requests that hands writes to the executor.
  void dispatch_writes();

  // Makes LOG.READ BLOCK return at once, from now on.
  void stop_blocking() { can_block_ = false; }
  bool can_block() const { return can_block_; }
  // For a gateway's client: replaces the finished large replies by errors. Returns false if there is none.
  bool drop_large_replies();
  // Drops the requests that no other stage refers to. Call it, instead of advance_requests, until is_empty.
  void discard_requests();

  bool is_empty() const { return requests_.empty() && abandoned_reads_.empty(); }
  // True if the prefetcher, the executor or a worker refers to a request.
  bool has_referenced_request() const;
  bool has_large_request() const { return large_end_index_ > 0; }
  execution::ConnectionWindow& get_window() { return window_; }
  const execution::ConnectionWindow& get_window() const { return window_; }
  std::size_t get_byte_count() const { return byte_count_; }
  Usage get_usage() const;
  std::uint32_t get_window_bytes() const;  // See frontend::link::Reply.
  // Returns what the first request waits for, if it is a read that waits or has a deadline on a worker.
  std::optional<WaitSummary> get_waits() const;

 private:
  // The first request is a gateway's read on a worker, which has exclusive use of it.
  struct WorkerRead {
    TimePoint start_time;
    bool is_blocking = false;  // A LOG.READ BLOCK of this node's own log.
    bool is_write = false;     // It has executed, and loads the payloads of its reply.
    WaitSummary waits;
  };

  // Returns the state of the first request if it is a read that waits, else nullptr.
  const ReadState* get_waiting_read() const;
  void check_worker_deadline();
  void drop_returned_reads();
  // Returns true, and records it, if the first request is too large for this thread.
  bool defer_large_request();
  // A link cannot move to a bulk thread, so its gateway must resend a large read.
  void refuse_large_read(Request& request) const;
  // Marks a POSITION as done if it needs no read, and otherwise as queued.
  void complete_position(Request& request) const;
  // Returns true if the connection keeps sending reads that only another node can answer.
  bool track_redirects(const Request& request);
  void set_buffer_bytes(Request& request, std::size_t byte_count);
  void finish_request(Request& request, std::string& output);
  // Call it before each attempt of a read.
  void prepare_read(Request& request) const;
  // Returns true if the first request is done afterwards.
  bool run_first_read();
  TimePoint compute_deadline(const Request& request) const;
  void start_worker_reads();
  void release_bytes(const Request& request);
  void pop_request();

  IoThread* thread_;
  Session& session_;
  const std::optional<std::uint32_t> client_index_;
  const FeatureLevel link_level_;
  std::deque<std::unique_ptr<Request>> requests_;
  std::optional<WorkerRead> worker_read_;
  std::vector<std::unique_ptr<Request>> abandoned_reads_;  // Refused, and kept until their worker returns.
  std::size_t dispatched_count_ = 0;  // That many first requests no longer hold back a later write.
  std::size_t started_count_ = 0;     // That many first requests need no prefetch any more.
  std::size_t byte_count_ = 0;
  std::size_t refusable_bytes_ = 0;
  std::size_t buffer_bytes_ = 0;
  std::size_t large_end_index_ = 0;  // No request from this index on is known to be large.
  execution::ConnectionWindow window_;
  Position position_;            // The newest that the connection wrote or read.
  Position undecided_position_;  // Of the last write of a direct connection that got UNKNOWN.
  TimePoint last_timeout_time_;  // Of a read.
  std::optional<TimePoint> first_redirect_time_;
  // position_ covers the writes of the client's earlier connections. A retry or a read of an older state does
  // not.
  bool has_own_position_ = false;
  bool can_block_ = true;
};

}  // namespace sitelog::node
