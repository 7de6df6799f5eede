#include "node/client/io_thread.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <asio/post.hpp>

#include "base/scheduling.h"
#include "node/client/executor_driver.h"
#include "node/client/limits.h"

namespace sitelog::node {
namespace {

using Outcome = Request::Outcome;
using Stage = Request::Stage;

// A long pass prefetches and submits early, so that the executor works in parallel with it.
constexpr std::size_t kFullBatchRequestCount = 128;
constexpr std::size_t kMaxWorkerReplyBytes = 1 * kMiB;
// Bounds the large replies that exist before their sessions are charged for them.
constexpr std::size_t kMaxBulkWorkerJobCount = 4;
constexpr std::ptrdiff_t kMaxUnpublishedBytes = 1 * kMiB;
constexpr std::array kThreadNames{"client-write", "client-read", "client-bulk", "client-tls"};
constexpr Duration kExpiryCheckInterval = std::chrono::milliseconds(500);

// Runs `requests` in order until one is not done. Returns how many are.
std::size_t run_blocking_reads(const Reader& reader, const std::vector<Request*>& requests,
                               const StateSnapshot& state) {
  std::size_t done_count = 0;
  std::size_t reply_bytes = 0;
  for (Request* request : requests) {
    if (reader.attempt_read(*request, state, store::IoMode::kBlocking) != ReadStatus::kDone) break;
    ++done_count;
    reply_bytes += request->count_reply_bytes();
    if (reply_bytes > kMaxWorkerReplyBytes) break;
  }
  return done_count;
}

}  // namespace

IoThread::IoThread(std::uint32_t index, ThreadRole role, ThreadGroups& groups, const ClientContext& context,
                   ExecutorDriver& executor)
    : index_(index),
      role_(role),
      groups_(groups),
      context_(context),
      executor_(executor),
      prefetcher_(context, role == ThreadRole::kBulk ? context.bulk_pool : context.prefetch_pool,
                  {.on_prefetched =
                       [this](Request& request) {
                         request.stage = request.keys ? Stage::kQueued : Stage::kDone;
                         schedule_owner(request);
                       },
                   .post_task = [this](std::function<void()> task) { post_task(std::move(task)); }}),
      thread_([this](const std::stop_token& stop_token) {
        pthread_setname_np(pthread_self(), kThreadNames[static_cast<std::size_t>(role_)]);
        if (role_ >= ThreadRole::kBulk) lower_thread_priority();
        const std::stop_callback wake_on_stop(stop_token, [this] { poller_.wake(); });
        while (!stop_token.stop_requested()) run_pass();
      }) {}

void IoThread::stop() {
  thread_.request_stop();
  thread_.join();
}

void IoThread::add_connection(net::Stream stream, frontend::ConnectionInfo info,
                              std::uint32_t session_number) {
  stream.detach_socket();
  StateSnapshot state;
  context_.published_state.refresh_snapshot(state);
  post_task([this, session_number, shared_stream = std::make_shared<net::Stream>(std::move(stream)),
             connection_info = std::move(info), demotion_count = state.demotion_count] {
    adopt_session(
        std::make_unique<Session>(*this, std::move(*shared_stream), connection_info, demotion_count),
        session_number);
  });
}

void IoThread::adopt_session(std::unique_ptr<Session> owner, std::uint32_t session_number) {
  Session& session = *owner;
  session.set_thread(*this);
  session.bookkeeping = {.number = session_number};
  session.bookkeeping.awaited_events = session.get_awaited_events();
  if (!poller_.add_descriptor(session.get_descriptor(), session.bookkeeping.awaited_events, &session))
    session.close();
  if (*session.get_info().is_killed) session.close();
  sessions_.emplace(&session, std::move(owner));
  if (session.get_demotion_count() < handled_demotion_count_ && !session.is_link()) session.start_closing();
  schedule_session(session);
}

// `session` must not be in scheduled_sessions_.
void IoThread::move_session(Session& session) {
  ++counters_.connection_move_count;
  poller_.remove_descriptor(session.get_descriptor());
  waiting_sessions_.erase(&session);
  sessions_with_deadline_.erase(&session);
  record_usage(session, {});
  ThreadGroup& group = groups_[session.get_role()];
  std::uint32_t number = session.bookkeeping.number;
  if (session.get_role() != role_) {
    groups_[role_].remove_session();
    number = group.add_session();
  }
  IoThread& target =
      group.get_thread(number, session.is_link() ? group.get_thread_count() : group.get_used_count());
  auto owner = std::make_shared<std::unique_ptr<Session>>(std::move(sessions_.extract(&session).mapped()));
  target.post_task(
      [&target, number, owner = std::move(owner)] { target.adopt_session(std::move(*owner), number); });
}

void IoThread::return_requests(std::vector<Request*>& requests) {
  if (returned_requests_.push_items(requests)) poller_.wake();
}

void IoThread::post_task(std::function<void()> task) {
  std::vector<std::function<void()>> tasks;
  tasks.push_back(std::move(task));
  if (tasks_.push_items(tasks)) poller_.wake();
}

void IoThread::notify_barrier_completed() {
  if (is_awaiting_barrier_) poller_.wake();
}

void IoThread::notify_visible_lsn(Lsn visible_lsn) {
  if (visible_lsn.get_offset() >= awaited_offset_) poller_.wake();
}

void IoThread::add_metrics(ClientMetrics& total) const {
  const std::scoped_lock lock(metrics_mutex_);
  total += published_counters_;
}

void IoThread::prefetch_write(Request& request) {
  request.stage = Stage::kPrefetching;
  prefetcher_.add_request(request, now_);
}

void IoThread::execute_write(Request& request) {
  request.stage = Stage::kExecuting;
  request.thread_index = index_;
  request.queue_time = now_;
  write_batch_.push_back(&request);
}

void IoThread::read_on_worker(std::vector<Request*> requests) {
  for (Request* request : requests) {
    request->stage = Stage::kOnWorker;
    request->is_on_bulk_worker = role_ == ThreadRole::kBulk || request->is_large;
  }
  queued_worker_jobs_.push_back(std::move(requests));
  start_worker_jobs();
}

void IoThread::start_worker_jobs() {
  const bool is_bulk = role_ == ThreadRole::kBulk;
  while (!queued_worker_jobs_.empty() && (!is_bulk || running_worker_job_count_ < kMaxBulkWorkerJobCount)) {
    ++running_worker_job_count_;
    auto job = [this, reads = std::move(queued_worker_jobs_.front())]() mutable {
      StateSnapshot state;
      context_.published_state.refresh_snapshot(state);
      const std::size_t done_count = run_blocking_reads(context_.reader, reads, state);
      post_task([this, attempted_reads = std::move(reads), done_count] {
        for (std::size_t index = 0; index < attempted_reads.size(); ++index) {
          attempted_reads[index]->stage = index < done_count ? Stage::kDone : Stage::kQueued;
          Pipeline::get_owner(*attempted_reads[index]).charge_reply(*attempted_reads[index]);
        }
        schedule_owner(*attempted_reads.front());
        --running_worker_job_count_;
        start_worker_jobs();
      });
    };
    asio::post(is_bulk ? context_.bulk_pool : context_.read_pool, std::move(job));
    queued_worker_jobs_.pop_front();
  }
}

void IoThread::count_outcome(Outcome outcome) {
  counters_.busy_count += outcome == Outcome::kBusy ? 1 : 0;
  counters_.no_quorum_count += outcome == Outcome::kNoQuorum ? 1 : 0;
  counters_.read_only_count += outcome == Outcome::kReadOnly ? 1 : 0;
  counters_.unknown_count += outcome == Outcome::kUnknown ? 1 : 0;
  counters_.redirect_count += outcome == Outcome::kRedirected ? 1 : 0;
}

void IoThread::count_reply(const Request& request) {
  if (request.outcome != Outcome::kSucceeded) return count_outcome(request.outcome);
  if (request.read) {
    ++counters_.read_count;
  } else if (request.kind == Request::Kind::kWrite || request.kind == Request::Kind::kLoadPayloads) {
    counters_.add_confirmed_write(now_ - request.arrival_time);
  }
}

void IoThread::run_pass() {
  const std::span<const epoll_event> events = poller_.wait_for_events(publish_waits());
  now_ = std::chrono::steady_clock::now();
  used_thread_count_ = groups_[role_].get_used_count();
  publish_usage();
  receive_messages();
  refresh_state();
  if (state_.demotion_count != handled_demotion_count_) close_demoted_sessions();
  if (context_.server.connections.get_kill_count() != handled_kill_count_) close_killed_sessions();
  for (const epoll_event& event : events) {
    if (event.data.ptr != nullptr) handle_socket_event(*static_cast<Session*>(event.data.ptr), event.events);
  }
  prefetcher_.flush_batch(now_);
  if (is_any_wait_over()) schedule_ready_reads();
  close_expired_sessions();
  close_largest_sessions();
  process_scheduled_sessions();
  publish_usage();
  context_.write_admission.add_sample(write_sample_, now_);
  const std::optional<Duration> delay = delay_meter_.record_pass(now_, std::chrono::steady_clock::now());
  if (delay) groups_[role_].record_delay(*delay, now_);

  counters_.cold_prefetch_count = prefetcher_.get_cold_request_count();
  const std::scoped_lock lock(metrics_mutex_);
  published_counters_ = counters_;
}

void IoThread::receive_messages() {
  returned_requests_.take_items(received_requests_);
  for (Request* request : received_requests_) {
    request->stage = Stage::kDone;
    request->keys.reset();
    Pipeline::get_owner(*request).charge_reply(*request);
    if (request->has_missing_payload()) {
      request->kind = Request::Kind::kLoadPayloads;
      request->stage = Stage::kQueued;
    }
    schedule_owner(*request);
  }
  tasks_.take_items(received_tasks_);
  for (const auto& task : received_tasks_) task();
  received_tasks_.clear();
}

void IoThread::handle_socket_event(Session& session, std::uint32_t events) {
  // Both directions have ended, so no reply can be delivered.
  if ((events & (EPOLLERR | EPOLLHUP)) != 0) session.close();
  if ((events & EPOLLRDHUP) != 0) session.handle_input_end();
  session.process_input();
  update_memory_usage(session);
  schedule_session(session);
  if (prefetcher_.get_batch_size() >= kFullBatchRequestCount) {
    prefetcher_.flush_batch(now_);
    dispatch_scheduled_writes();
  }
}

void IoThread::close_demoted_sessions() {
  handled_demotion_count_ = state_.demotion_count;
  for (const auto& [session, owner] : sessions_) {
    if (session->get_demotion_count() >= handled_demotion_count_ || session->is_link()) continue;
    session->start_closing();
    schedule_session(*session);
  }
}

void IoThread::close_killed_sessions() {
  handled_kill_count_ = context_.server.connections.get_kill_count();
  for (const auto& [session, owner] : sessions_) {
    if (!*session->get_info().is_killed) continue;
    session->close();
    schedule_session(*session);
  }
}

void IoThread::schedule_session(Session& session) {
  if (!std::exchange(session.bookkeeping.is_scheduled, true)) scheduled_sessions_.push_back(&session);
}

void IoThread::schedule_owner(const Request& request) {
  const Pipeline& pipeline = Pipeline::get_owner(request);
  pipeline.get_session().mark_changed(pipeline);
  schedule_session(pipeline.get_session());
}

bool IoThread::is_any_wait_over() const {
  return !waiting_sessions_.empty() && wait_summary_.is_any_over(context_, state_, now_);
}

void IoThread::schedule_ready_reads() {
  wait_summary_ = {};
  for (Session* session : waiting_sessions_) {
    const std::optional<WaitSummary> waits = session->get_waits();
    if (!waits || waits->is_any_over(context_, state_, now_)) {
      schedule_session(*session);
    } else {
      wait_summary_.add_waits(*waits);
    }
  }
}

TimePoint IoThread::publish_waits() {
  if (waiting_sessions_.empty()) wait_summary_ = {};
  const std::uint64_t awaited_offset = wait_summary_.visible_lsn.get_offset();
  const bool is_awaiting_barrier = wait_summary_.barrier_ticket != WaitSummary{}.barrier_ticket;
  if (awaited_offset != awaited_offset_ || is_awaiting_barrier != is_awaiting_barrier_) {
    awaited_offset_ = awaited_offset;
    is_awaiting_barrier_ = is_awaiting_barrier;
    std::atomic_thread_fence(std::memory_order_seq_cst);  // Either the notifier or the check below sees it.
  }
  if (!scheduled_sessions_.empty() || is_any_wait_over()) return now_;
  return std::min({wait_summary_.deadline, prefetcher_.get_next_start_time(),
                   sessions_with_deadline_.empty() ? TimePoint::max() : next_expiry_check_time_});
}

void IoThread::close_expired_sessions() {
  if (now_ < next_expiry_check_time_) return;
  next_expiry_check_time_ = now_ + kExpiryCheckInterval;
  for (Session* session : sessions_with_deadline_) {
    if (now_ < session->get_deadline().value_or(TimePoint::max())) continue;
    session->handle_deadline(now_);
    schedule_session(*session);
  }
}

void IoThread::dispatch_scheduled_writes() {
  for (Session* session : scheduled_sessions_) session->dispatch_writes();
  submit_batch();
}

void IoThread::process_scheduled_sessions() {
  // The executor starts on the writes before this thread spends time on sending replies.
  dispatch_scheduled_writes();
  current_sessions_.swap(scheduled_sessions_);
  for (Session* session : current_sessions_) {
    session->process_output();
    const bool has_pending_work = session->has_pending_work();
    if (has_pending_work) session->process_input();
    session->bookkeeping.is_scheduled = false;
    if (has_pending_work) schedule_session(*session);
    update_bookkeeping(*session);
  }
  current_sessions_.clear();
  submit_batch();
}

// Destroys `session` if it is finished.
void IoThread::update_bookkeeping(Session& session) {
  Session::Bookkeeping& recorded = session.bookkeeping;
  const auto update_membership = [&](absl::flat_hash_set<Session*>& set, bool& is_member,
                                     bool should_be_member) {
    if (std::exchange(is_member, should_be_member) == should_be_member) return;
    should_be_member ? static_cast<void>(set.insert(&session)) : static_cast<void>(set.erase(&session));
  };
  const std::optional<WaitSummary> waits = session.get_waits();
  if (waits) wait_summary_.add_waits(*waits);
  update_membership(waiting_sessions_, recorded.is_waiting, waits.has_value());
  update_membership(sessions_with_deadline_, recorded.has_deadline, session.get_deadline().has_value());
  update_memory_usage(session);

  if (session.is_finished() && !recorded.is_scheduled) {
    groups_[role_].remove_session();
    sessions_.erase(&session);
  } else if (!recorded.is_scheduled && session.can_change_thread()) {
    move_session(session);
  } else if (!session.is_closed() && session.get_awaited_events() != recorded.awaited_events) {
    recorded.awaited_events = session.get_awaited_events();
    poller_.set_events(session.get_descriptor(), recorded.awaited_events, &session);
  }
}

void IoThread::update_memory_usage(Session& session) {
  record_usage(session, session.get_usage());
  if (std::max(unpublished_request_bytes_, unpublished_buffer_bytes_) > kMaxUnpublishedBytes) publish_usage();
}

void IoThread::record_usage(Session& session, Session::Usage usage) {
  const Session::Usage old_usage = std::exchange(session.bookkeeping.usage, usage);
  buffer_bytes_ += usage.buffer_bytes - old_usage.buffer_bytes;
  unpublished_buffer_bytes_ += static_cast<std::ptrdiff_t>(usage.buffer_bytes - old_usage.buffer_bytes);
  unpublished_request_bytes_ += static_cast<std::ptrdiff_t>(usage.request_bytes - old_usage.request_bytes);
  unpublished_active_session_count_ += int{usage.request_bytes > 0} - int{old_usage.request_bytes > 0};
  if (usage.deep_count != old_usage.deep_count)
    context_.write_admission.add_deep_connections(usage.deep_count - old_usage.deep_count);
}

void IoThread::publish_usage() {
  ThreadGroup& group = groups_[role_];
  if (unpublished_request_bytes_ != 0 || unpublished_active_session_count_ != 0) {
    group.add_request_usage(std::exchange(unpublished_request_bytes_, 0),
                            std::exchange(unpublished_active_session_count_, 0));
  }
  if (const std::ptrdiff_t byte_count = std::exchange(unpublished_buffer_bytes_, 0); byte_count != 0) {
    group.add_buffer_bytes(byte_count);
    if (byte_count > 0 && group.has_too_many_buffers()) group.wake_threads();
  }
  is_overloaded_ = group.is_overloaded();
  max_connection_request_bytes_ = group.get_max_connection_request_bytes();
}

// If the group is over its limit, at least one of its threads is over an equal share.
void IoThread::close_largest_sessions() {
  const ThreadGroup& group = groups_[role_];
  while (group.has_too_many_buffers() && buffer_bytes_ > kMaxTotalBufferBytes / group.get_thread_count()) {
    Session& largest = *std::ranges::max_element(sessions_, {}, [](const auto& entry) {
                          return entry.first->bookkeeping.usage.buffer_bytes;
                        })->first;
    if (!largest.drop_largest_replies()) {
      spdlog::warn("closing client {}: it holds {} bytes of buffers, and the limit of {} for all is exceeded",
                   largest.get_info().address, largest.bookkeeping.usage.buffer_bytes, kMaxTotalBufferBytes);
      largest.close();
    }
    schedule_session(largest);
    record_usage(largest, largest.get_usage());
    publish_usage();
  }
}

void IoThread::submit_batch() {
  if (!write_batch_.empty()) executor_.submit_requests(write_batch_);
  if (barrier_ticket_ != 0) executor_.request_barrier(std::exchange(barrier_ticket_, 0));
}

}  // namespace sitelog::node
