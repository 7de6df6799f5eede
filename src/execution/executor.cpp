#include "execution/executor.h"

#include <algorithm>

#include "base/check.h"
#include "base/mutation.h"
#include "base/text.h"
#include "execution/error_lines.h"
#include "execution/limits.h"

namespace sitelog::execution {
namespace {

using Outcome = Request::Outcome;

// One run seals at most one frame, so that acknowledgements are processed between frames.
constexpr std::uint64_t kFullFrameBytes = 256 * kKiB;
constexpr std::size_t kMaxBatchRequestCount = 2048;
// Ends a batch whose requests log little, and so never fill a frame.
constexpr std::size_t kMaxBatchWorkBytes = 4 * kMiB;
// A worker repeats a prefetch that copies more.
constexpr std::size_t kMaxInlinePrefetchBytes = 1 * kMiB;
// Further reads share the barrier that starts when one of these completes.
constexpr std::size_t kMaxStartedBarrierCount = 16;

// The payloads of an EXEC with several commands are copied at once.
store::PayloadSource get_payload_source(Request& request) {
  if (request.steps.size() != 1) return {};
  return {&request.steps.front().bytes, request.steps.front().byte_count};
}

}  // namespace

Executor::Executor(Dependencies dependencies, std::size_t frame_buffer_bytes)
    : dependencies_(dependencies),
      transaction_(dependencies_.database),
      stale_writes_(dependencies_.database, std::bind_front(&Executor::start_prefetch, this)),
      frame_builder_(frame_buffer_bytes) {}

void Executor::add_requests(std::span<Request* const> requests) {
  std::vector<QueuedWrite> writes;
  prepare_writes(requests, writes);
  add_writes(writes);
}

void Executor::set_serving_state(std::shared_ptr<const consensus::ServingState> state) {
  const bool is_demotion = state_->is_primary && (!state->is_primary || state->history.get_last_epoch() !=
                                                                            state_->history.get_last_epoch());
  const bool is_isolation = state->is_isolated && !state_->is_isolated;
  state_ = std::move(state);
  dependencies_.published_state.publish_state(state_, is_demotion || is_isolation);
  if (is_isolation) {
    reply_gate_.expire_replies(TimePoint::max(), [this](const HeldReply& reply) {
      refuse_held_reply(reply, "UNKNOWN this node was cut off before the write was confirmed");
    });
    flush_returned_requests();
  }
  if (is_demotion) {
    reply_gate_.end_epoch([this](const HeldReply& reply) {
      refuse_held_reply(reply, "UNKNOWN this node stopped being the primary before the write was confirmed");
    });
    sliced_write_.restore_requests(queue_);
    stale_writes_.restore_requests(queue_);
    refuse_queued_requests(TimePoint::max(), Outcome::kReadOnly, format_read_only_error(*state_));
    flush_returned_requests();
    payload_expiry_.reset();
    meta_values_.clear();
    expirer_ = {};
    loading_reservations_ = due_reservations_ = nullptr;
    is_tick_due_ = false;
    last_write_position_ = {};
    expiry_lsn_ = {};
    dependencies_.published_state.reset_log_clock();
    started_barriers_.clear();
    completed_sequence_ = 0;
    started_ticket_ = dependencies_.published_state.get_completed_ticket();
  }
  dependencies_.host.schedule_run();
}

void Executor::set_confirmed_lsn(std::optional<Lsn> confirmed_lsn) {
  if (!state_->is_primary) return;
  reply_gate_.set_confirmed_lsn(confirmed_lsn);
  release_replies();
}

void Executor::complete_barrier(std::uint64_t sequence) {
  if (!state_->is_primary) return;
  completed_sequence_ = std::max(completed_sequence_, sequence);
  while (!started_barriers_.empty() && started_barriers_.front().sequence <= sequence) {
    dependencies_.published_state.complete_ticket(started_barriers_.front().ticket);
    reply_gate_.complete_barrier(started_barriers_.front().ticket);
    started_barriers_.pop_front();
  }
  dependencies_.host.notify_barrier_completed();
  release_replies();
  if (requested_ticket_ > started_ticket_) dependencies_.host.schedule_run();
}

void Executor::start_prefetch(const std::shared_ptr<store::ReadSet>& keys, PrefetchHandler on_loaded) {
  const auto status = std::make_shared<Result<store::LoadStatus>>();
  dependencies_.host.start_job([&database = dependencies_.database, keys,
                                status] { *status = database.prefetch(*keys, store::IoMode::kBlocking); },
                               [handler = std::move(on_loaded), status] { handler(*status); },
                               /*is_large=*/keys->get_key_count() > kMaxSmallRequestKeyCount);
}

void Executor::handle_tick(TimePoint now) {
  if (now < next_tick_time_ || !state_->is_primary || !state_->write_refusal.empty()) return;
  next_tick_time_ = now + kTickInterval;
  // Log time may be read only with a write budget. Otherwise: a new primary's first tick precedes its
  // standbys' clock reports, and the process aborts.
  is_tick_due_ = true;
  dependencies_.host.schedule_run();
}

void Executor::execute_tick() {
  const log::FrameHeader next_frame = dependencies_.port.make_frame_header();
  dependencies_.published_state.set_log_time_us(next_frame.unix_time_us, now_);
  load_due_reservations(expirer_.start_pass(next_frame));
  if (!dependencies_.published_state.take_frame_request()) return;
  open_frame();
  is_frame_awaited_ = true;
}

void Executor::load_due_reservations(const std::shared_ptr<ReservationExpirer::Batch>& batch) {
  if (!batch) return;
  loading_reservations_ = batch;
  dependencies_.host.start_job(
      [&database = dependencies_.database, batch] { batch->load_reservations(database); },
      [this, batch] {
        if (batch == loading_reservations_) due_reservations_ = std::move(loading_reservations_);
      },
      /*is_large=*/false);
}

void Executor::expire_payloads(Lsn lsn) {
  auto keys = std::make_shared<store::ReadSet>();
  keys->add_key(store::kPayloadExpiryKey);
  start_prefetch(keys, [this, keys, lsn](const auto& status) {
    if (status && state_->is_primary) payload_expiry_ = {keys, lsn};
  });
}

void Executor::log_meta_key(store::Key key, std::string value) {
  if (!state_->is_primary) return;
  meta_values_[key] = std::move(value);
  dependencies_.host.schedule_run();
}

void Executor::run(TimePoint now) {
  now_ = now;
  if (!state_->is_primary && !queue_.empty()) {
    refuse_queued_requests(TimePoint::max(), Outcome::kReadOnly, format_read_only_error(*state_));
  }
  if (are_client_writes_stopped_)
    refuse_queued_requests(TimePoint::max(), Outcome::kBusy, "BUSY this node is stopping");
  refuse_queued_requests(now_ - dependencies_.config.timeouts.max_queue_delay, Outcome::kBusy,
                         kQueueDelayError);
  if (sliced_write_.is_running()) sliced_write_.run_slice(queue_, now_);
  if (!queue_.empty() || has_own_work() || can_resume_write()) execute_batch();
  stale_writes_.start_loads();
  if (sliced_write_.is_running()) dependencies_.host.schedule_run();
  start_requested_barrier();
  release_replies();
}

void Executor::start_requested_barrier() {
  if (!state_->is_primary || requested_ticket_ <= started_ticket_) return;
  if (started_barriers_.size() >= kMaxStartedBarrierCount) return;
  const std::uint64_t ticket = started_ticket_ = dependencies_.published_state.claim_ticket();
  const std::uint64_t sequence = dependencies_.port.start_barrier();
  // The port may have ended the epoch, which resets started_ticket_, or completed the barrier already.
  if (started_ticket_ != ticket) return;
  started_barriers_.push_back({sequence, ticket});
  if (sequence <= completed_sequence_) complete_barrier(sequence);
}

// Returns 0 if the queue must wait; whatever it waits for then schedules a run.
std::uint64_t Executor::get_batch_budget() {
  if (!state_->write_refusal.empty()) return kFullFrameBytes;  // Nothing will be logged.
  if (dependencies_.database.is_tail_full()) {
    dependencies_.host.await_tail_space();
    if (dependencies_.database.is_tail_full()) return 0;
  }
  return std::min(kFullFrameBytes, dependencies_.port.get_write_budget());
}

void Executor::execute_batch() {
  const std::uint64_t budget = get_batch_budget();
  if (budget == 0) return;
  if (has_own_work()) execute_own_work();
  batch_work_bytes_ = 0;
  for (std::size_t count = 0; count < kMaxBatchRequestCount; ++count) {
    if (frame_builder_.is_open() && frame_builder_.get_byte_count() >= budget) break;
    if (batch_work_bytes_ >= kMaxBatchWorkBytes) {
      // The other connections go first, so that a pipeline of large requests cannot make them time out.
      if (heavy_client_ != ClientHandle{})
        std::ranges::stable_partition(
            queue_, [&](const QueuedWrite& write) { return write.request->client != heavy_client_; });
      break;
    }
    if (can_resume_write()) resume_write();
    if (queue_.empty()) break;
    hinter_.hint_writes(queue_, transaction_);
    execute_write(queue_.front());
    queue_.pop_front();
  }
  if (frame_builder_.is_open()) seal_frame();
  if (!queue_.empty() || can_resume_write()) dependencies_.host.schedule_run();
}

// A resumed write must not wait, or its keys could become stale again. Nothing precedes a prepared write.
bool Executor::can_resume_write() const {
  return stale_writes_.has_loaded_write(/*requires_ledger_write=*/sliced_write_.is_running()) &&
         (queue_.empty() || queue_.front().request->slicing != Request::Slicing::kPrepared);
}

void Executor::resume_write() {
  const auto error_line = stale_writes_.resume_write(sliced_write_.is_running(), queue_, now_);
  if (!error_line) return;
  refuse_request(*queue_.front().request, Outcome::kFailed, *error_line);
  queue_.pop_front();
}

void Executor::execute_own_work() {
  if (std::exchange(is_tick_due_, false) && state_->write_refusal.empty()) execute_tick();
  if (payload_expiry_) execute_payload_expiry();
  if (!meta_values_.empty() && state_->write_refusal.empty()) execute_meta_writes();
  const auto batch = std::exchange(due_reservations_, nullptr);
  if (!batch) return;
  if (!state_->write_refusal.empty()) return expirer_.abandon_pass();
  if (!batch->commands.empty()) open_frame();
  load_due_reservations(expirer_.execute_batch(*batch, transaction_, frame_header_.unix_time_us, [this] {
    const Result<Position> position = commit_transaction(transaction_);
    SITELOG_CHECK(position.has_value(), "reservation expiry failed: {}", position.error().message);
  }));
}

void Executor::execute_payload_expiry() {
  const PayloadExpiry expiry = *std::exchange(payload_expiry_, std::nullopt);
  if (state_->write_refusal.empty() && transaction_.expire_payloads(*expiry.keys, 0, expiry.lsn) &&
      transaction_.has_writes()) {
    const Result<Position> position = commit_transaction(transaction_);
    SITELOG_CHECK(position.has_value(), "payload expiry failed: {}", position.error().message);
  }
  transaction_.abort();
}

void Executor::execute_meta_writes() {
  for (const auto& [key, value] : std::exchange(meta_values_, {})) transaction_.put(key, value);
  const Result<Position> position = commit_transaction(transaction_);
  SITELOG_CHECK(position.has_value(), "a write of meta keys failed: {}", position.error().message);
}

void Executor::execute_write(const QueuedWrite& write) {
  Request& request = *write.request;
  if (stale_writes_.take_request(request)) return;
  // A prepared write starts no sliced write, and the test for that would load its request.
  if ((write.prepared == nullptr || sliced_write_.is_running()) && sliced_write_.take_request(request))
    return;
  if (write.prepared == nullptr || !execute_prepared_write(&request, *write.prepared))
    execute_request(request);
}

bool Executor::execute_prepared_write(Request* request, PreparedWrite& write) {
  if (!state_->write_refusal.empty() || find_refusal(write.is_session_killed, write.order)) return false;
  open_frame();
  if (!ledger::execute_prepared_booking(write.booking, write.values, *write.keys, write.first_key_index,
                                        transaction_, frame_header_.unix_time_us)) {
    transaction_.abort();
    return false;
  }
  const Result<Position> position =
      transaction_.commit(frame_builder_, {&write.arguments, write.argument_bytes, /*is_movable=*/true});
  SITELOG_CHECK(position.has_value(), "a prepared write failed: {}", position.error().message);
  write.position = last_write_position_ = *position;
  write.order.record_execution();
  batch_work_bytes_ += write.byte_count;
  heavy_client_ = {};
  add_held_reply({request, write.thread_index, resp::kMaxPositionBytes}, {.lsn = position->lsn});
  return true;
}

std::optional<Executor::Refusal> Executor::find_refusal(const std::atomic<bool>* is_session_killed,
                                                        const WriteOrder& order) const {
  // Only a check on this thread orders the write before every write that follows the reply to CLIENT KILL.
  if (is_session_killed != nullptr && *is_session_killed)
    return Refusal{Outcome::kBusy, "BUSY CLIENT KILL has closed this connection"};
  // Otherwise: a gateway abandons a link to this node, resends through a successor, and this node becomes the
  // primary again before the old write leaves its socket.
  if (!order.allows_epoch(state_->history.get_last_epoch()) && !is_mutated("ignore_write_epoch"))
    return Refusal{Outcome::kReadOnly, "READONLY the write is for another epoch"};
  if (!order.is_next() && !is_mutated("ignore_write_order"))
    return Refusal{Outcome::kOutOfOrder, "BUSY an earlier write of this connection was refused"};
  return std::nullopt;
}

void Executor::execute_request(Request& request) {
  if (const std::optional<Refusal> refusal = find_refusal(request.is_session_killed, request.order))
    return refuse_request(request, refusal->outcome, refusal->error_line);
  if (request.slicing == Request::Slicing::kStale) return stale_writes_.add_write(request);
  const std::int64_t log_time_us = find_log_time(request);
  if (request.slicing == Request::Slicing::kPrepared && log_time_us < request.get_earliest_deadline_us()) {
    return finish_request(request, sliced_write_.get_summary(), sliced_write_.get_transaction());
  }
  if (held_reply_bytes_ > kMaxHeldReplyBytes && request.may_read_large_values()) {
    return refuse_request(request, Outcome::kBusy, "BUSY too many reply bytes are waiting for a commit");
  }
  const std::size_t max_reply_bytes = get_max_reply_bytes(request);
  std::optional<RunSummary> summary = run_request(request, transaction_, max_reply_bytes, log_time_us);
  while (!summary) {
    transaction_.abort();
    if (!repeat_prefetch(request)) return stale_writes_.add_write(request);
    summary = run_request(request, transaction_, max_reply_bytes, log_time_us);
  }
  record_work(request, *summary);
  if (summary->reply_bytes <= max_reply_bytes) {
    return finish_request(request, *summary, transaction_);
  }
  transaction_.abort();
  if (max_reply_bytes == request.max_reply_bytes) {
    refuse_request(request, Outcome::kTooLarge, kReplyWindowError);
  } else if (max_reply_bytes == kMaxReplyBytes) {
    refuse_request(request, Outcome::kFailed, format_reply_limit_error());
  } else {
    refuse_request(request, Outcome::kBusy, format_reply_rate_error());
  }
}

std::size_t Executor::get_max_reply_bytes(const Request& request) const {
  const bool is_paced = request.is_exec && large_reply_end_time_ > now_ + std::chrono::seconds(1);
  const std::size_t max_bytes = is_paced ? kMaxUnpacedReplyBytes : kMaxReplyBytes;
  return request.max_reply_bytes == 0 ? max_bytes : std::min<std::size_t>(max_bytes, request.max_reply_bytes);
}

void Executor::record_work(const Request& request, const RunSummary& summary) {
  const std::size_t reply_bytes = std::min(summary.reply_bytes, get_max_reply_bytes(request));
  const std::size_t work_bytes = request.byte_count + reply_bytes;
  batch_work_bytes_ += work_bytes;
  heavy_client_ = work_bytes > kMaxSmallRequestBytes ? request.client : ClientHandle{};
  if (!request.is_exec || reply_bytes <= kMaxUnpacedReplyBytes) return;
  large_reply_end_time_ = std::max(large_reply_end_time_, now_) +
                          from_seconds(static_cast<double>(reply_bytes) / kLargeReplyBytesPerSecond);
}

void Executor::finish_request(Request& request, const RunSummary& summary, store::Transaction& transaction) {
  if (!transaction.has_writes() || !state_->write_refusal.empty()) {
    finish_without_record(request, summary, transaction);
  } else if (request.order.must_decide && request.order.is_undecided &&
             !is_mutated("log_split_transaction")) {
    // Otherwise: a transaction's SETTLE is late, its TRANSFER is logged, the link ends, another client
    // settles the reservation, and the reply to the resend mixes two states.
    refuse_request(request, Outcome::kWouldSplit, "BUSY the transaction would decide only some of its ids");
  } else if (const Result<Position> position = commit_transaction(transaction, get_payload_source(request))) {
    request.position = *position;
    request.is_logged = true;
    return hold_reply(request, {.lsn = position->lsn}, summary.reply_bytes);
  } else {
    refuse_request(request, Outcome::kFailed, "ERR " + position.error().message);
  }
  transaction.abort();
}

void Executor::finish_without_record(Request& request, const RunSummary& summary,
                                     const store::Transaction& transaction) {
  request.position = transaction.get_dependency();
  ReleaseCondition condition{.lsn = is_mutated("answer_retry_early") ? Lsn{} : request.position.lsn};
  request.is_immutable = !summary.has_mutable_reply && !summary.has_expired_reply;
  if (state_->write_refusal.empty()) {
    if (summary.has_mutable_reply && !is_mutated("unlogged_write_without_barrier")) {
      // A key whose deletion has left the tail reads as absent without a position.
      request.position = std::max(request.position, dependencies_.database.get_visible_position());
      // Otherwise: a gateway's client gets UNKNOWN for an INCR that is logged, its next DEL changes nothing
      // and is answered first, and its next read lacks the INCR, which then commits after the DEL.
      if (request.order.is_forwarded() && !is_mutated("unlogged_write_overtakes_record")) {
        request.position = std::max(request.position, get_log_end_position());
        condition.lsn = std::max({condition.lsn, request.position.lsn, expiry_lsn_});
      }
      condition.barrier_sequence = dependencies_.published_state.get_next_ticket();
      request_barrier(condition.barrier_sequence);
    }
    // Otherwise: this node answers EXPIRED and fails, a successor with a slower clock logs a delayed copy of
    // the write, and that undoes what the client wrote in reliance on the error.
    if (summary.has_expired_reply) {
      condition.lsn = expiry_lsn_ = frame_header_.lsn + 1;
      is_frame_awaited_ = true;
      // Otherwise: the client reads on a standby whether an earlier attempt was in time, and misses it.
      request.position = std::max(request.position, get_log_end_position());
    }
  } else if (transaction.has_writes() || summary.has_mutable_reply || !reply_gate_.is_met(condition)) {
    // NOQUORUM would suggest that the id is unused, although its record may still be confirmed.
    if (summary.retried_lsn && !reply_gate_.is_met({.lsn = *summary.retried_lsn})) {
      request.unconfirmed_position = request.position;
      return refuse_request(
          request, Outcome::kUnknown,
          "UNKNOWN the id is in the log, but the commit rule cannot be met: " + state_->write_refusal);
    }
    return refuse_request(request, Outcome::kNoQuorum, "NOQUORUM " + state_->write_refusal);
  }
  hold_reply(request, condition, summary.reply_bytes);
}

Position Executor::get_log_end_position() const {
  const consensus::History& history = state_->history;
  return std::max(last_write_position_, history.get_position(history.get_last_start_lsn()));
}

bool Executor::repeat_prefetch(Request& request) {
  if (request.key_count > SlicedWrite::kSliceKeyCount) return false;
  auto keys = std::make_shared<store::ReadSet>();
  request.add_keys(*keys);
  request.keys = keys;
  keys->set_max_value_bytes(kMaxInlinePrefetchBytes);
  const auto status = dependencies_.database.prefetch(*keys, store::IoMode::kNonBlocking);
  batch_work_bytes_ += keys->get_byte_count() + keys->get_discarded_byte_count();
  return status == store::LoadStatus::kLoaded;
}

std::int64_t Executor::find_log_time(const Request& request) {
  if (!request.needs_log_time() || !state_->write_refusal.empty()) return -1;
  open_frame();
  return frame_header_.unix_time_us;
}

void Executor::open_frame() {
  if (frame_builder_.is_open()) return;
  frame_header_ = dependencies_.port.make_frame_header();
  frame_builder_.start_frame(frame_header_.lsn, frame_header_.acked_lsns.size());
}

Result<Position> Executor::commit_transaction(store::Transaction& transaction,
                                              const store::PayloadSource& payload_source) {
  open_frame();
  Result<Position> position = transaction.commit(frame_builder_, payload_source);
  if (position) last_write_position_ = *position;
  return position;
}

void Executor::seal_frame() {
  const bool is_needed = std::exchange(is_frame_awaited_, false) || frame_builder_.get_record_count() > 0;
  log::Frame frame = frame_builder_.seal(frame_header_);
  if (!is_needed) return;
  if (queue_.empty())
    next_frame_time_ =
        now_ + std::max(dependencies_.config.clients.frame_interval, dependencies_.port.get_frame_interval());
  dependencies_.database.finish_frame(frame);
  dependencies_.port.append_frame(std::move(frame));
}

void Executor::hold_reply(Request& request, ReleaseCondition condition, std::size_t reply_bytes) {
  request.is_executed = true;
  request.order.record_execution();
  add_held_reply({&request, request.thread_index, static_cast<std::uint32_t>(reply_bytes)}, condition);
}

[[gnu::flatten, gnu::always_inline]] inline void Executor::add_held_reply(const HeldReply& reply,
                                                                          ReleaseCondition condition) {
  held_reply_bytes_ += reply.byte_count;
  reply_gate_.hold_reply(reply, condition, now_ + dependencies_.config.timeouts.commit_timeout);
}

void Executor::release_replies() {
  reply_gate_.release_replies([this](const HeldReply& reply) {
    held_reply_bytes_ -= reply.byte_count;
    return_request(reply.request, reply.thread_index);
  });
  flush_returned_requests();
}

void Executor::refuse_request(Request& request, Outcome outcome, std::string_view error_line) {
  request.refuse(outcome, error_line);
  return_request(&request, request.thread_index);
}

void Executor::refuse_held_reply(const HeldReply& reply, std::string_view error_line) {
  held_reply_bytes_ -= reply.byte_count;
  reply.request->adopt_result();
  reply.request->mark_unconfirmed(error_line);
  return_request(reply.request, reply.thread_index);
}

void Executor::refuse_queued_requests(TimePoint max_queue_time, Outcome outcome,
                                      std::string_view error_line) {
  while (!queue_.empty() && queue_.front().request->queue_time <= max_queue_time) {
    refuse_request(*queue_.front().request, outcome, error_line);
    queue_.pop_front();
  }
}

void Executor::return_request(Request* request, std::uint32_t thread_index) {
  if (thread_index >= returned_requests_.size()) returned_requests_.resize(thread_index + 1);
  returned_requests_[thread_index].push_back(request);
}

void Executor::flush_returned_requests() {
  for (std::size_t thread_index = 0; thread_index < returned_requests_.size(); ++thread_index) {
    std::vector<Request*>& requests = returned_requests_[thread_index];
    if (!requests.empty()) dependencies_.host.return_requests(thread_index, requests);
  }
}

void Executor::expire_replies(TimePoint now) {
  reply_gate_.expire_replies(now, [this](const HeldReply& reply) {
    refuse_held_reply(reply, fmt::format("UNKNOWN the write was not confirmed within commit_timeout ({})",
                                         format_duration(dependencies_.config.timeouts.commit_timeout)));
  });
}

}  // namespace sitelog::execution
