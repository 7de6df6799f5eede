#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "config/config.h"
#include "execution/primary_port.h"
#include "execution/published_state.h"
#include "execution/reply_gate.h"
#include "execution/reservation_expirer.h"
#include "execution/sliced_write.h"
#include "execution/stale_writes.h"
#include "execution/transaction_runner.h"
#include "execution/write_hinter.h"
#include "store/database.h"

namespace sitelog::execution {

// The Executor's actions. No call may call back into the Executor before it returns.
class ExecutorHost {
 public:
  virtual ~ExecutorHost() = default;

  virtual void schedule_run() = 0;      // Calls Executor::run soon.
  virtual void await_tail_space() = 0;  // Schedules a run once the tail may have shrunk.
  // Calls `job`, which may block, on another thread, and then `on_done` and Executor::run on this one.
  // A large job must not delay the loads of small requests.
  virtual void start_job(std::function<void()> job, std::function<void()> on_done, bool is_large) = 0;
  // Takes the answered requests with that Request::thread_index out of the vector. Each needs
  // Request::adopt_result.
  virtual void return_requests(std::size_t thread_index, std::vector<Request*>& requests) = 0;
  virtual void notify_barrier_completed() = 0;
};

// Runs write requests in order, packs their records into frames, and returns each request when its reply may
// be sent. Performs no I/O, reads no clock and is not thread-safe.
//
// Invariant: a frame is open only inside one call of execute_batch, which the PrimaryPort cannot interrupt
// with a new ServingState.
class Executor {
 public:
  struct Dependencies {
    ExecutorHost& host;
    store::Database& database;
    PrimaryPort& port;
    PublishedState& published_state;
    const config::Config& config;
  };

  static constexpr Duration kTimeoutCheckInterval = std::chrono::milliseconds(50);
  static constexpr Duration kTickInterval = std::chrono::milliseconds(200);

  explicit Executor(Dependencies dependencies, std::size_t frame_buffer_bytes = 2 * kMiB);

  // These take effect in the next run, which the caller schedules.
  void add_writes(std::span<const QueuedWrite> writes) {
    queue_.insert(queue_.end(), writes.begin(), writes.end());
  }
  void add_requests(std::span<Request* const> requests);  // Calls prepare_writes on this thread.
  // Asks for a barrier for `ticket`, as soon as this node is the primary, unless one has started.
  void request_barrier(std::uint64_t ticket) { requested_ticket_ = std::max(requested_ticket_, ticket); }

  // Seals at most one frame. No other method appends to the log or writes to the tail.
  void run(TimePoint now);
  TimePoint get_next_frame_time() const { return next_frame_time_; }  // The host delays a run until then.

  // While this is true, the host calls expire_replies and run every kTimeoutCheckInterval.
  bool has_waiting_requests() const { return !queue_.empty() || !reply_gate_.is_empty(); }
  void expire_replies(TimePoint now);

  // Schedules a run for the work that time alone causes. Call it more often than kTickInterval.
  void handle_tick(TimePoint now);

  // See node::ClientService.
  void set_serving_state(std::shared_ptr<const consensus::ServingState> state);
  void set_confirmed_lsn(std::optional<Lsn> confirmed_lsn);
  void complete_barrier(std::uint64_t sequence);
  void expire_payloads(Lsn lsn);
  void log_meta_key(store::Key key, std::string value);
  // For a primary that is stopping without a successor. Its own records are still logged.
  void stop_client_writes() { are_client_writes_stopped_ = true; }

 private:
  using PrefetchHandler = StaleWrites::PrefetchHandler;

  struct StartedBarrier {
    std::uint64_t sequence = 0;
    std::uint64_t ticket = 0;
  };
  struct PayloadExpiry {
    std::shared_ptr<const store::ReadSet> keys;
    Lsn lsn;
  };
  struct Refusal {
    Request::Outcome outcome;
    std::string_view error_line;
  };
  // By the time of its release, the request has left this core's cache.
  struct HeldReply {
    Request* request = nullptr;
    std::uint32_t thread_index = 0;
    std::uint32_t byte_count = 0;
  };

  void start_prefetch(const std::shared_ptr<store::ReadSet>& keys, PrefetchHandler on_loaded);
  void load_due_reservations(const std::shared_ptr<ReservationExpirer::Batch>& batch);
  void start_requested_barrier();
  std::uint64_t get_batch_budget();
  bool can_resume_write() const;
  void resume_write();
  void execute_batch();
  bool has_own_work() const {
    return payload_expiry_ || !meta_values_.empty() || due_reservations_ || is_tick_due_;
  }
  void execute_own_work();
  void execute_tick();
  void execute_payload_expiry();
  void execute_meta_writes();
  void execute_write(const QueuedWrite& write);
  // Returns false, and changes nothing, unless the write succeeds. execute_request finds every other outcome.
  bool execute_prepared_write(Request* request, PreparedWrite& write);
  std::optional<Refusal> find_refusal(const std::atomic<bool>* is_session_killed,
                                      const WriteOrder& order) const;
  void execute_request(Request& request);
  std::size_t get_max_reply_bytes(const Request& request) const;
  void record_work(const Request& request, const RunSummary& summary);
  void finish_request(Request& request, const RunSummary& summary, store::Transaction& transaction);
  void finish_without_record(Request& request, const RunSummary& summary,
                             const store::Transaction& transaction);
  // Covers every record that precedes the next write, whether or not it has committed.
  Position get_log_end_position() const;
  // Returns false if a worker has to do it.
  bool repeat_prefetch(Request& request);
  // Returns the log time of the open frame, which it opens, if `request` may be logged and needs it.
  // Otherwise returns -1, which precedes every deadline.
  std::int64_t find_log_time(const Request& request);
  void open_frame();
  Result<Position> commit_transaction(store::Transaction& transaction,
                                      const store::PayloadSource& payload_source = {});
  void seal_frame();

  void hold_reply(Request& request, ReleaseCondition condition, std::size_t reply_bytes);
  void add_held_reply(const HeldReply& reply, ReleaseCondition condition);
  void release_replies();
  void refuse_request(Request& request, Request::Outcome outcome, std::string_view error_line);
  void refuse_queued_requests(TimePoint max_queue_time, Request::Outcome outcome,
                              std::string_view error_line);
  void refuse_held_reply(const HeldReply& reply, std::string_view error_line);
  void return_request(Request* request, std::uint32_t thread_index);
  void flush_returned_requests();

  const Dependencies dependencies_;
  std::uint64_t requested_ticket_ = 0;
  std::shared_ptr<const consensus::ServingState> state_ = std::make_shared<consensus::ServingState>();
  TimePoint now_;  // When the current run started.
  WriteQueue queue_;
  WriteHinter hinter_;
  std::optional<PayloadExpiry> payload_expiry_;
  std::map<store::Key, std::string> meta_values_;  // Not logged yet.
  TimePoint next_tick_time_;
  ReservationExpirer expirer_;
  std::shared_ptr<ReservationExpirer::Batch> loading_reservations_;
  std::shared_ptr<ReservationExpirer::Batch> due_reservations_;
  bool is_tick_due_ = false;
  bool are_client_writes_stopped_ = false;
  Position last_write_position_;  // Of the last record that this epoch has logged.
  Lsn expiry_lsn_;                // Inside the frame that the last EXPIRED of this epoch waits for.
  store::Transaction transaction_;
  SlicedWrite sliced_write_{dependencies_.database};
  StaleWrites stale_writes_;
  log::FrameBuilder frame_builder_;
  log::FrameHeader frame_header_;  // Of the open frame.
  bool is_frame_awaited_ =
      false;  // A reply waits for the open frame, so it is appended even without a record.
  ReplyGate<HeldReply> reply_gate_;
  std::size_t held_reply_bytes_ = 0;
  std::size_t batch_work_bytes_ = 0;  // The requests and replies of the current batch.
  ClientHandle heavy_client_{};       // Of the batch's last request, if that was large.
  TimePoint large_reply_end_time_;    // When the large replies so far are due at kLargeReplyBytesPerSecond.
  std::deque<StartedBarrier> started_barriers_;
  std::uint64_t completed_sequence_ = 0;
  std::uint64_t started_ticket_ = 0;  // The newest in this epoch, or one that completed in an earlier epoch.
  std::vector<std::vector<Request*>> returned_requests_;  // By I/O thread.
  TimePoint next_frame_time_;                             // See config::ClientConfig::frame_interval.
};

}  // namespace sitelog::execution
