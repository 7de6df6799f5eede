#include "node/client/io_thread.h"

#include <asio/post.hpp>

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

IoThread::IoThread(std::uint32_t index, unsigned index_in_group, ThreadRole role, ThreadGroups& groups,
                   const ClientContext& context, ExecutorDriver& executor)
    : index_(index),
      index_in_group_(index_in_group),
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
                   .post_task = [this](std::function<void()> task) { post_task(std::move(task)); }}) {
  start_thread(kThreadNames.at(static_cast<std::size_t>(role)), /*is_background=*/role >= ThreadRole::kBulk);
}

void IoThread::add_connection(net::Stream stream, frontend::ConnectionInfo info) {
  stream.detach_socket();
  StateSnapshot state;
  context_.published_state.refresh_snapshot(state);
  post_task([this, shared_stream = std::make_shared<net::Stream>(std::move(stream)),
             connection_info = std::move(info), demotion_count = state.demotion_count] {
    adopt_session(
        std::make_unique<Session>(*this, std::move(*shared_stream), connection_info, demotion_count));
  });
}

void IoThread::adopt_session(std::unique_ptr<Session> owner) {
  owner->set_thread(*this);
  Session& session = add_session(std::move(owner));
  if (session.get_demotion_count() < handled_demotion_count_ && !session.is_link()) session.start_closing();
}

void IoThread::release_session(std::unique_ptr<Session> session) {
  unsigned target_index = session->get_assigned_index();
  if (session->is_finished()) return groups_[role_].get_balancer().remove_session(target_index);
  ++counters_.connection_move_count;
  ThreadGroup& group = groups_[session->get_role()];
  if (session->get_role() != role_ || session->is_link() || target_index == index_in_group_) {
    groups_[role_].get_balancer().remove_session(target_index);
    // Links carry many clients and cannot move under load, so they are spread over all threads.
    target_index = group.get_balancer().add_session(session->is_link() ? group.get_thread_count()
                                                                       : group.get_used_count());
  }
  IoThread& target = group.get_thread(target_index);
  target.post_task([&target, owner = std::make_shared<std::unique_ptr<Session>>(std::move(session))] {
    target.adopt_session(std::move(*owner));
  });
}

// Takes sessions at even intervals, because neighbors tend to belong to one client and to be equally busy.
void IoThread::reassign_excess_sessions() {
  SessionBalancer& balancer = groups_[role_].get_balancer();
  std::vector<Session*> sessions;
  for (Session& session : list_sessions()) {
    if (!session.is_link() && session.get_assigned_index() == index_in_group_) sessions.push_back(&session);
  }
  const std::size_t count =
      std::min(sessions.size(), balancer.count_excess_sessions(index_in_group_, used_thread_count_));
  for (std::size_t index = 0; index < count; ++index) {
    sessions[index * sessions.size() / count]->set_assigned_index(
        balancer.reassign_session(index_in_group_, used_thread_count_));
  }
}

void IoThread::return_requests(std::vector<Request*>& requests) {
  if (returned_requests_.push_items(requests)) wake();
}

void IoThread::notify_barrier_completed() {
  if (is_awaiting_barrier_) wake();
}

void IoThread::notify_visible_lsn(Lsn visible_lsn) {
  if (visible_lsn.get_offset() >= awaited_offset_) wake();
}

void IoThread::add_metrics(ClientMetrics& total) const {
  const std::scoped_lock lock(metrics_mutex_);
  total += published_counters_;
}

void IoThread::prefetch_write(Request& request) {
  request.stage = Stage::kPrefetching;
  prefetcher_.add_request(request, get_time());
}

void IoThread::execute_write(Request& request) {
  request.stage = Stage::kExecuting;
  request.thread_index = index_;
  request.queue_time = get_time();
  write_batch_.push_back(&request);
}

void IoThread::read_on_worker(std::vector<Request*> requests) {
  for (Request* request : requests) {
    request->stage = Stage::kOnWorker;
    request->is_on_bulk_worker = role_ == ThreadRole::kBulk || request->is_large;
    request->may_read_archive = requests.front()->may_read_archive;
  }
  if (requests.front()->may_read_archive) return start_worker_job(std::move(requests), context_.archive_pool);
  queued_worker_jobs_.push_back(std::move(requests));
  start_worker_jobs();
}

void IoThread::start_worker_jobs() {
  const bool is_bulk = role_ == ThreadRole::kBulk;
  while (!queued_worker_jobs_.empty() && (!is_bulk || running_worker_job_count_ < kMaxBulkWorkerJobCount)) {
    start_worker_job(std::move(queued_worker_jobs_.front()),
                     is_bulk ? context_.bulk_pool : context_.read_pool);
    queued_worker_jobs_.pop_front();
  }
}

// Jobs that wait for an archive are not counted, so that they cannot exhaust kMaxBulkWorkerJobCount.
void IoThread::start_worker_job(std::vector<Request*> requests, asio::thread_pool& pool) {
  const unsigned job_count = requests.front()->may_read_archive ? 0 : 1;
  running_worker_job_count_ += job_count;
  asio::post(pool, [this, reads = std::move(requests), job_count]() mutable {
    StateSnapshot state;
    context_.published_state.refresh_snapshot(state);
    const std::size_t done_count = run_blocking_reads(context_.reader, reads, state);
    post_task([this, attempted_reads = std::move(reads), done_count, job_count] {
      for (std::size_t index = 0; index < attempted_reads.size(); ++index) {
        attempted_reads[index]->stage = index < done_count ? Stage::kDone : Stage::kQueued;
        Pipeline::get_owner(*attempted_reads[index]).charge_reply(*attempted_reads[index]);
      }
      schedule_owner(*attempted_reads.front());
      running_worker_job_count_ -= job_count;
      start_worker_jobs();
    });
  });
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
    counters_.add_confirmed_write(get_time() - request.arrival_time);
  }
}

void IoThread::run_pass() {
  const std::span<const epoll_event> events = wait_for_events(publish_waits());
  const unsigned old_thread_count = std::exchange(used_thread_count_, groups_[role_].get_used_count());
  if (used_thread_count_ > old_thread_count && role_ != ThreadRole::kHandshake) reassign_excess_sessions();
  publish_usage();
  receive_requests();
  run_tasks();
  refresh_state();
  if (state_.demotion_count != handled_demotion_count_) close_demoted_sessions();
  close_killed_sessions(context_.server.connections.get_kill_count());
  for (std::size_t index = 0; index < events.size(); ++index) {
    const epoll_event& event = events[index];
    if (event.data.u64 >= kFirstFreeTag) continue;
    handle_session_event(events.subspan(index));
    if (prefetcher_.get_batch_size() < kFullBatchRequestCount) continue;
    prefetcher_.flush_batch(get_time());
    dispatch_requests(get_scheduled_sessions());
  }
  prefetcher_.flush_batch(get_time());
  if (is_any_wait_over()) schedule_ready_reads();
  close_expired_sessions();
  close_largest_sessions();
  process_scheduled_sessions();
  publish_usage();
  context_.write_admission.add_sample(write_sample_, get_time());
  const std::optional<Duration> delay =
      delay_meter_.record_pass(get_time(), std::chrono::steady_clock::now());
  if (delay) groups_[role_].record_delay(*delay, get_time());

  counters_.cold_prefetch_count = prefetcher_.get_cold_request_count();
  const std::scoped_lock lock(metrics_mutex_);
  published_counters_ = counters_;
}

void IoThread::receive_requests() {
  returned_requests_.take_items(received_requests_);
  for (Request* request : received_requests_) {
    request->adopt_result();
    request->stage = Stage::kDone;
    request->keys.reset();
    Pipeline::get_owner(*request).charge_reply(*request);
    if (request->has_missing_payload()) {
      request->kind = Request::Kind::kLoadPayloads;
      request->stage = Stage::kQueued;
    }
    schedule_owner(*request);
  }
}

void IoThread::close_demoted_sessions() {
  handled_demotion_count_ = state_.demotion_count;
  for (Session& session : list_sessions()) {
    if (session.get_demotion_count() >= handled_demotion_count_ || session.is_link()) continue;
    session.start_closing();
    schedule_session(session);
  }
}

void IoThread::schedule_owner(const Request& request) {
  const Pipeline& pipeline = Pipeline::get_owner(request);
  pipeline.get_session().mark_changed(pipeline);
  schedule_session(pipeline.get_session());
}

bool IoThread::is_any_wait_over() const {
  return !get_waiting_sessions().empty() && wait_summary_.is_any_over(context_, state_, get_time());
}

void IoThread::schedule_ready_reads() {
  wait_summary_ = {};
  for (Session* session : get_waiting_sessions()) {
    const std::optional<WaitSummary> waits = session->get_waits();
    if (!waits || waits->is_any_over(context_, state_, get_time())) {
      schedule_session(*session);
    } else {
      wait_summary_.add_waits(*waits);
    }
  }
}

TimePoint IoThread::publish_waits() {
  if (get_waiting_sessions().empty()) wait_summary_ = {};
  const std::uint64_t awaited_offset = wait_summary_.visible_lsn.get_offset();
  const bool is_awaiting_barrier = wait_summary_.barrier_ticket != WaitSummary{}.barrier_ticket;
  if (awaited_offset != awaited_offset_ || is_awaiting_barrier != is_awaiting_barrier_) {
    awaited_offset_ = awaited_offset;
    is_awaiting_barrier_ = is_awaiting_barrier;
    std::atomic_thread_fence(std::memory_order_seq_cst);  // Either the notifier or the check below sees it.
  }
  return is_any_wait_over() ? get_time()
                            : std::min(wait_summary_.deadline, prefetcher_.get_next_start_time());
}

void IoThread::dispatch_requests(std::span<Session* const> sessions) {
  for (Session* session : sessions) session->dispatch_writes();
  if (!write_batch_.empty()) executor_.submit_requests(write_batch_);
  if (barrier_ticket_ != 0) executor_.request_barrier(std::exchange(barrier_ticket_, 0));
}

bool IoThread::record_waits(Session& session) {
  const std::optional<WaitSummary> waits = session.get_waits();
  if (waits) wait_summary_.add_waits(*waits);
  return waits.has_value();
}

void IoThread::handle_usage_change(const Usage& old_usage, const Usage& usage) {
  unpublished_buffer_bytes_ += static_cast<std::ptrdiff_t>(usage.buffer_bytes - old_usage.buffer_bytes);
  unpublished_request_bytes_ += static_cast<std::ptrdiff_t>(usage.request_bytes - old_usage.request_bytes);
  unpublished_active_session_count_ += int{usage.request_bytes > 0} - int{old_usage.request_bytes > 0};
  if (usage.deep_count != old_usage.deep_count)
    context_.write_admission.add_deep_connections(usage.deep_count - old_usage.deep_count);
  if (std::max(unpublished_request_bytes_, unpublished_buffer_bytes_) > kMaxUnpublishedBytes) publish_usage();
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
  is_memory_low_ = group.is_memory_low();
  max_connection_request_bytes_ = group.get_max_connection_request_bytes();
}

// If the group is over its limit, at least one of its threads is over an equal share.
void IoThread::close_largest_sessions() {
  const ThreadGroup& group = groups_[role_];
  while (group.has_too_many_buffers() &&
         get_usage().buffer_bytes > kMaxTotalBufferBytes / group.get_thread_count()) {
    close_largest_session(kMaxTotalBufferBytes);
    publish_usage();
  }
}

}  // namespace sitelog::node
