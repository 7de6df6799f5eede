#include "gateway/io_thread.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include "base/scheduling.h"
#include "base/system.h"

namespace sitelog::gateway {
namespace {

constexpr Duration kTickInterval = std::chrono::milliseconds(10);
// Each tick checks the deadlines of this fraction of the sessions, so that no pass visits all of them.
constexpr std::size_t kTicksPerDeadlineCheck = 50;
// Partial requests, MULTI queues, watches and unsent replies of one thread. Beyond this, the connection that
// holds the most is closed.
constexpr std::size_t kMaxBufferBytes = 512 * kMiB;
// A long pass sends its requests early, so that the primary works in parallel with it.
constexpr std::size_t kFullBatchSessionCount = 64;

}  // namespace

IoThread::IoThread(frontend::ServerContext server, const config::GatewayConfig& config, Dialer& dialer,
                   std::atomic<std::uint64_t>& cluster_id, IoThread* bulk_thread)
    : bulk_thread_(bulk_thread),
      links_({.dialer = dialer,
              .cluster_id = cluster_id,
              .poller = poller_,
              .scratch = scratch_,
              .now = now_,
              .counters = counters_,
              .hold_timeout = config.hold_timeout,
              .should_log = bulk_thread == nullptr,
              .post_task = std::bind_front(&IoThread::post_task, this),
              .on_reply = std::bind_front(&IoThread::handle_reply, this),
              .on_node_lost = std::bind_front(&IoThread::handle_node_loss, this)}),
      server_(std::move(server)),
      context_{server_,
               links_,
               scratch_,
               now_,
               request_bytes_,
               config.max_request_bytes / (config.thread_count + 1),
               bulk_thread == nullptr} {
  server_.authenticate_user = std::bind_front(&CredentialCache::find_login, &links_.get_credentials());
  server_.get_visible_position = [this] {
    const link::Status* status = links_.get_primary_status();
    return status != nullptr ? status->visible_position : Position{};
  };
  thread_ = std::jthread([this](const std::stop_token& stop_token) {
    pthread_setname_np(pthread_self(), context_.is_bulk ? "gateway-bulk" : "gateway-io");
    if (context_.is_bulk) lower_thread_priority();
    const std::stop_callback wake_on_stop(stop_token, [this] { poller_.wake(); });
    while (!stop_token.stop_requested()) run_pass();
  });
}

void IoThread::add_connection(net::Stream stream, frontend::ConnectionInfo info) {
  stream.detach_socket();
  post_task([this, shared_stream = std::make_shared<net::Stream>(std::move(stream)),
             connection_info = std::move(info)] {
    start_session(
        std::make_unique<Session>(context_, std::move(*shared_stream), connection_info, allocate_index()));
  });
}

void IoThread::set_members(std::vector<std::string> addresses) {
  post_task([this, member_addresses = std::move(addresses)] { links_.set_members(member_addresses); });
}

void IoThread::start_drain() {
  post_task([this] {
    is_draining_ = true;
    for (const auto& session : sessions_) {
      if (!session) continue;
      session->process_input();  // What has arrived is still answered.
      session->start_closing();
      schedule_session(*session);
    }
  });
}

void IoThread::stop() {
  thread_.request_stop();
  thread_.join();
}

IoThread::Report IoThread::get_report() const {
  const std::scoped_lock lock(report_mutex_);
  return report_;
}

void IoThread::post_task(std::function<void()> task) {
  std::vector<std::function<void()>> tasks;
  tasks.push_back(std::move(task));
  if (tasks_.push_items(tasks)) poller_.wake();
}

void IoThread::run_pass() {
  const std::span<const epoll_event> events = poller_.wait_for_events(
      scheduled_sessions_.empty() ? std::min(next_tick_time_, next_retry_time_) : now_);
  now_ = get_time();
  tasks_.take_items(received_tasks_);
  for (const auto& task : received_tasks_) task();
  received_tasks_.clear();
  if (server_.connections.get_kill_count() != handled_kill_count_) close_killed_sessions();
  std::size_t sent_session_count = scheduled_sessions_.size();
  for (const epoll_event& event : events) {
    const auto* tag = static_cast<const EventTag*>(event.data.ptr);
    if (tag == nullptr) continue;
    if (tag->is_link) {
      links_.handle_event(tag->index);
      sent_session_count = scheduled_sessions_.size();
      continue;
    }
    handle_client_event(*sessions_[tag->index], event.events);
    if (scheduled_sessions_.size() < sent_session_count + kFullBatchSessionCount) continue;
    while (sent_session_count < scheduled_sessions_.size())
      scheduled_sessions_[sent_session_count++]->send_requests();
    links_.flush_links();
  }
  if (now_ >= next_tick_time_) run_timers();
  schedule_waiting_sessions();
  close_largest_sessions();
  process_scheduled_sessions();
}

std::uint32_t IoThread::allocate_index() {
  if (free_indexes_.empty()) {
    sessions_.emplace_back();
    return static_cast<std::uint32_t>(sessions_.size() - 1);
  }
  const std::uint32_t index = free_indexes_.back();
  free_indexes_.pop_back();
  return index;
}

void IoThread::start_session(std::unique_ptr<Session> owner) {
  Session& session = *owner;
  Session::Bookkeeping& recorded = session.bookkeeping;
  sessions_[recorded.tag.index] = std::move(owner);
  recorded.awaited_events = session.get_awaited_events();
  if (!poller_.add_descriptor(session.get_descriptor(), recorded.awaited_events, &recorded.tag) ||
      *session.get_info().is_killed)
    session.close();
  session.process_input();  // TLS may have read input with the handshake.
  if (is_draining_) session.start_closing();
  schedule_session(session);
}

// `session` must not be in scheduled_sessions_.
void IoThread::move_session(Session& session) {
  const Session::Bookkeeping& recorded = session.bookkeeping;
  poller_.remove_descriptor(session.get_descriptor());
  waiting_sessions_.erase(&session);
  request_bytes_ -= recorded.request_bytes;
  buffer_bytes_ -= recorded.buffer_bytes;
  free_indexes_.push_back(recorded.tag.index);
  IoThread& target = context_.is_bulk ? *home_threads_.extract(&session).mapped() : *bulk_thread_;
  session.set_thread(target.context_, 0);  // The task may outlive this thread.
  target.post_task(
      [&target, source = this,
       owner = std::make_shared<std::unique_ptr<Session>>(std::move(sessions_[free_indexes_.back()])),
       credentials = links_.get_credentials().copy_accepted_credentials()] {
        if (target.context_.is_bulk) target.home_threads_[owner->get()] = source;
        target.links_.adopt_credentials(credentials);
        (*owner)->set_thread(target.context_, target.allocate_index());
        target.start_session(std::move(*owner));
      });
}

void IoThread::handle_client_event(Session& session, std::uint32_t events) {
  // Both directions have ended, so no reply can be delivered.
  if ((events & (EPOLLERR | EPOLLHUP)) != 0) session.close();
  if ((events & EPOLLRDHUP) != 0) session.handle_input_end();
  session.process_input();
  record_memory(session);
  schedule_session(session);
}

bool IoThread::handle_reply(std::uint32_t node_index, const link::Reply& reply, std::string_view body) {
  Session* const session =
      reply.client_index < sessions_.size() ? sessions_[reply.client_index].get() : nullptr;
  const Route* route = session != nullptr ? session->get_queue().get_route() : nullptr;
  if (route == nullptr || route->node_index != node_index) return false;
  session->get_queue().handle_reply(reply, body, now_);
  schedule_session(*session);
  return true;
}

void IoThread::handle_node_loss(std::uint32_t node_index) {
  for (const auto& session : sessions_) {
    const Route* route = session ? session->get_queue().get_route() : nullptr;
    if (route == nullptr || route->node_index != node_index) continue;
    session->handle_link_loss();
    schedule_session(*session);
  }
}

void IoThread::schedule_session(Session& session) {
  if (!std::exchange(session.bookkeeping.is_scheduled, true)) scheduled_sessions_.push_back(&session);
}

void IoThread::schedule_waiting_sessions() {
  const bool are_routes_new = std::exchange(handled_route_version_, links_.get_routes().get_version()) !=
                              links_.get_routes().get_version();
  const bool are_logins_new = std::exchange(handled_login_result_count_, links_.get_login_result_count()) !=
                              links_.get_login_result_count();
  if (!are_routes_new && !are_logins_new && now_ < next_retry_time_) return;
  next_retry_time_ = TimePoint::max();
  for (Session* session : waiting_sessions_) {
    const TimePoint retry_time = session->get_retry_time().value_or(now_);
    if (are_routes_new || now_ >= retry_time || session->is_deferring()) {
      schedule_session(*session);
    } else {
      next_retry_time_ = std::min(next_retry_time_, retry_time);
    }
  }
}

void IoThread::process_scheduled_sessions() {
  current_sessions_.swap(scheduled_sessions_);
  for (Session* session : current_sessions_) session->send_requests();
  links_.flush_links();
  for (Session* session : current_sessions_) {
    session->send_replies();
    const bool has_pending_work = session->has_pending_work();
    if (has_pending_work) session->process_input();
    session->bookkeeping.is_scheduled = false;
    if (has_pending_work) schedule_session(*session);
    update_bookkeeping(*session);
  }
  current_sessions_.clear();
  links_.flush_links();
}

// Destroys `session` if it is finished.
void IoThread::update_bookkeeping(Session& session) {
  Session::Bookkeeping& recorded = session.bookkeeping;
  const std::optional<TimePoint> retry_time = session.get_retry_time();
  if (retry_time) next_retry_time_ = std::min(next_retry_time_, *retry_time);
  if (std::exchange(recorded.is_waiting, retry_time.has_value()) != retry_time.has_value())
    retry_time ? static_cast<void>(waiting_sessions_.insert(&session))
               : static_cast<void>(waiting_sessions_.erase(&session));
  record_memory(session);
  if (session.is_finished() && !recorded.is_scheduled) {
    free_indexes_.push_back(recorded.tag.index);
    home_threads_.erase(&session);
    sessions_[free_indexes_.back()].reset();
  } else if (!recorded.is_scheduled && session.can_change_thread()) {
    move_session(session);
  } else if (!session.is_closed() && session.get_awaited_events() != recorded.awaited_events) {
    recorded.awaited_events = session.get_awaited_events();
    poller_.set_events(session.get_descriptor(), recorded.awaited_events, &recorded.tag);
  }
}

void IoThread::record_memory(Session& session) {
  Session::Bookkeeping& recorded = session.bookkeeping;
  request_bytes_ -= std::exchange(recorded.request_bytes, session.get_request_bytes());
  request_bytes_ += recorded.request_bytes;
  buffer_bytes_ -= std::exchange(recorded.buffer_bytes, session.get_buffer_bytes());
  buffer_bytes_ += recorded.buffer_bytes;
}

void IoThread::close_killed_sessions() {
  handled_kill_count_ = server_.connections.get_kill_count();
  for (const auto& session : sessions_) {
    if (!session || !*session->get_info().is_killed) continue;
    session->close();
    schedule_session(*session);
  }
}

void IoThread::close_largest_sessions() {
  while (buffer_bytes_ > kMaxBufferBytes) {
    Session& largest = **std::ranges::max_element(
        sessions_, {}, [](const auto& session) { return session ? session->bookkeeping.buffer_bytes : 0; });
    spdlog::warn(
        "closing client {}: it holds {} bytes of buffers, and the limit of {} for its thread is exceeded",
        largest.get_info().address, largest.bookkeeping.buffer_bytes, kMaxBufferBytes);
    largest.close();
    record_memory(largest);
    schedule_session(largest);
  }
}

void IoThread::run_timers() {
  next_tick_time_ = now_ + kTickInterval;
  links_.run_timers();
  for (std::size_t count = 0; count * kTicksPerDeadlineCheck < sessions_.size(); ++count) {
    const auto& session = sessions_[next_checked_index_++ % sessions_.size()];
    if (session) check_deadlines(*session);
  }
  publish_report();
}

void IoThread::check_deadlines(Session& session) {
  if (session.get_queue().is_stuck(now_))
    links_.abandon_node(session.get_queue().get_route()->node_index,
                        "a request has had no reply for hold_timeout");
  const bool is_due = now_ >= session.get_deadline().value_or(TimePoint::max());
  if (is_due) session.handle_deadline(now_);
  if (is_due || session.is_finished()) schedule_session(session);
}

void IoThread::publish_report() {
  counters_.held_connection_count = waiting_sessions_.size();
  counters_.request_bytes = request_bytes_;
  const bool is_drained = is_draining_ && std::ranges::all_of(sessions_, [](const auto& session) {
                            return !session || session->has_sent_last_reply();
                          });
  const link::Status* status = links_.get_primary_status();
  const std::scoped_lock lock(report_mutex_);
  report_ = {.metrics = counters_,
             .primary_status = status != nullptr ? std::optional(*status) : std::nullopt,
             .last_primary_time = status != nullptr ? now_ : report_.last_primary_time,
             .standby_count = links_.get_routes().get_standby_count(),
             .is_drained = is_drained};
}

}  // namespace sitelog::gateway
