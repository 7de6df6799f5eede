#include "gateway/io_thread.h"

namespace sitelog::gateway {
namespace {

// Each tick checks this fraction of the sessions, so that no pass visits all of them.
constexpr std::size_t kTicksPerSessionCheck = 50;
// Partial requests, MULTI queues, watches and unsent replies of one thread. Beyond this, the connection that
// holds the most is closed.
constexpr std::size_t kMaxBufferBytes = 512 * kMiB;
// A long pass sends its requests early, so that the primary works in parallel with it.
constexpr std::size_t kFullBatchSessionCount = 64;

}  // namespace

IoThread::IoThread(frontend::ServerContext server, const config::GatewayConfig& config, Dialer& dialer,
                   std::atomic<std::uint64_t>& cluster_id, IoThread* bulk_thread, LoginHandler on_logins)
    : bulk_thread_(bulk_thread),
      on_logins_(std::move(on_logins)),
      sockets_({.links = links_,
                .dialer = dialer,
                .poller = get_poller(),
                .first_tag = kFirstFreeTag,
                .scratch = get_scratch_buffer(),
                .post_task = std::bind_front(&IoThread::post_task, this)}),
      links_({.transport = sockets_,
              .cluster_id = cluster_id,
              .now = get_time(),
              .counters = counters_,
              .hold_timeout = config.hold_timeout,
              .should_log = bulk_thread == nullptr,
              .on_reply = std::bind_front(&IoThread::handle_reply, this),
              .on_node_lost = std::bind_front(&IoThread::handle_node_loss, this)}),
      server_(std::move(server)),
      context_{server_,
               links_,
               get_scratch_buffer(),
               get_time(),
               get_usage().request_bytes,
               config.max_request_bytes / (config.thread_count + 1),
               bulk_thread == nullptr} {
  server_.authenticate_user = std::bind_front(&CredentialCache::find_login, &links_.get_credentials());
  server_.get_visible_position = [this] {
    const link::Status* status = links_.get_primary_status();
    return status != nullptr ? status->visible_position : Position{};
  };
  start_thread(context_.is_bulk ? "gateway-bulk" : "gateway-io", /*is_background=*/context_.is_bulk);
}

void IoThread::add_connection(net::Stream stream, frontend::ConnectionInfo info) {
  stream.detach_socket();
  post_task([this, shared_stream = std::make_shared<net::Stream>(std::move(stream)),
             connection_info = std::move(info)] {
    start_session(std::make_unique<Session>(context_, std::move(*shared_stream), connection_info));
  });
}

void IoThread::set_members(std::vector<std::string> addresses) {
  post_task([this, member_addresses = std::move(addresses)] { links_.set_members(member_addresses); });
}

void IoThread::adopt_credentials(CredentialCache::Credentials credentials) {
  post_task([this, adopted = std::move(credentials)] { links_.adopt_credentials(adopted); });
}

void IoThread::close_revoked_links() {
  post_task([this] { sockets_.close_revoked_links(); });
}

void IoThread::start_drain() {
  post_task([this] {
    is_draining_ = true;
    for (Session& session : list_sessions()) {
      session.process_input();  // What has arrived is still answered.
      session.start_closing();
      schedule_session(session);
    }
  });
}

IoThread::Report IoThread::get_report() const {
  const std::scoped_lock lock(report_mutex_);
  return report_;
}

void IoThread::run_pass() {
  const std::span<const epoll_event> events = wait_for_events(std::min(next_tick_time_, next_retry_time_));
  run_tasks();
  close_killed_sessions(server_.connections.get_kill_count());
  std::size_t sent_session_count = get_scheduled_sessions().size();
  for (std::size_t index = 0; index < events.size(); ++index) {
    const epoll_event& event = events[index];
    if (event.data.u64 == frontend::Poller::kWakeTag) continue;
    if (event.data.u64 >= kFirstFreeTag) {
      sockets_.handle_event(event.data.u64);
    } else {
      handle_session_event(events.subspan(index));
      if (get_scheduled_sessions().size() < sent_session_count + kFullBatchSessionCount) continue;
      dispatch_requests(get_scheduled_sessions().subspan(sent_session_count));
    }
    sent_session_count = get_scheduled_sessions().size();
  }
  if (get_time() >= next_tick_time_ || links_.get_routes().get_version() != handled_route_version_)
    run_timers();
  schedule_waiting_sessions();
  close_expired_sessions();
  while (get_usage().buffer_bytes > kMaxBufferBytes) close_largest_session(kMaxBufferBytes);
  process_scheduled_sessions();
}

void IoThread::start_session(std::unique_ptr<Session> owner) {
  Session& session = add_session(std::move(owner));
  session.set_thread(context_);
  session.process_input();  // TLS may have read input with the handshake.
  if (is_draining_) session.start_closing();
}

void IoThread::release_session(std::unique_ptr<Session> session) {
  const auto home_thread = home_threads_.extract(session.get());
  if (session->is_finished()) return;
  IoThread& target = home_thread ? *home_thread.mapped() : *bulk_thread_;
  session->set_thread(target.context_);  // The task may outlive this thread.
  target.post_task([&target, source = this,
                    owner = std::make_shared<std::unique_ptr<Session>>(std::move(session)),
                    credentials = links_.get_credentials().copy_accepted_credentials()] {
    if (target.context_.is_bulk) target.home_threads_[owner->get()] = source;
    target.links_.adopt_credentials(credentials);
    target.start_session(std::move(*owner));
  });
}

bool IoThread::handle_reply(std::uint32_t node_index, const link::Reply& reply, std::string_view body) {
  Session* const session = find_session(reply.client_index);
  if (session == nullptr || !session->get_queue().is_using_node(node_index)) return false;
  session->get_queue().handle_reply(reply, body, get_time());
  schedule_session(*session);
  return true;
}

void IoThread::handle_node_loss(std::uint32_t node_index) {
  for (Session& session : list_sessions()) {
    if (!session.get_queue().is_using_node(node_index)) continue;
    session.get_queue().handle_link_loss(get_time());
    schedule_session(session);
  }
}

void IoThread::schedule_waiting_sessions() {
  const bool are_routes_new = std::exchange(handled_route_version_, links_.get_routes().get_version()) !=
                              links_.get_routes().get_version();
  const bool are_logins_new = std::exchange(handled_login_result_count_, links_.get_login_result_count()) !=
                              links_.get_login_result_count();
  if (are_logins_new) {
    if (const auto accepted = links_.get_credentials().take_new_credentials(); !accepted.empty())
      on_logins_(accepted);
  }
  if (!are_routes_new && !are_logins_new && get_time() < next_retry_time_) return;
  next_retry_time_ = TimePoint::max();
  for (Session* session : get_waiting_sessions()) {
    const TimePoint retry_time = session->get_retry_time().value_or(get_time());
    if (are_routes_new || get_time() >= retry_time || session->is_deferring()) {
      schedule_session(*session);
    } else {
      next_retry_time_ = std::min(next_retry_time_, retry_time);
    }
  }
  sort_scheduled_sessions();
}

// A backlog is resent oldest first, so that the time to drain it does not add to the longest wait.
void IoThread::sort_scheduled_sessions() {
  const std::span<Session*> sessions = get_scheduled_sessions();
  std::vector<std::pair<TimePoint, Session*>> entries;
  entries.reserve(sessions.size());
  for (Session* session : sessions)
    entries.emplace_back(session->get_queue().get_hold_start_time().value_or(get_time()), session);
  std::ranges::sort(entries);
  std::ranges::copy(std::views::values(entries), sessions.begin());
}

void IoThread::dispatch_requests(std::span<Session* const> sessions) {
  for (std::size_t index = 0; index < sessions.size(); ++index) {
    if (index > 0 && index % kFullBatchSessionCount == 0) sockets_.flush_links();
    sessions[index]->send_requests();
  }
  sockets_.flush_links();
}

bool IoThread::record_waits(Session& session) {
  const std::optional<TimePoint> retry_time = session.get_retry_time();
  if (retry_time) next_retry_time_ = std::min(next_retry_time_, *retry_time);
  return retry_time.has_value();
}

void IoThread::run_timers() {
  next_tick_time_ = get_time() + NodeLinks::kTickInterval;
  links_.run_timers();
  for (std::size_t count = 0; count * kTicksPerSessionCheck < get_index_count(); ++count) {
    if (Session* session = find_session(next_checked_index_++ % get_index_count())) check_session(*session);
  }
  publish_report();
}

void IoThread::check_session(Session& session) {
  if (session.get_queue().is_stuck(get_time()))
    links_.abandon_node(session.get_queue().get_route()->node_index,
                        "a request has had no reply for hold_timeout");
  if (session.close_if_login_withdrawn()) schedule_session(session);
  if (session.is_finished()) schedule_session(session);  // Its fence has been answered.
}

void IoThread::publish_report() {
  counters_.held_connection_count = get_waiting_sessions().size();
  counters_.request_bytes = get_usage().request_bytes;
  const bool is_drained = is_draining_ && std::ranges::all_of(list_sessions(), &Session::has_sent_last_reply);
  const link::Status* status = links_.get_primary_status();
  const std::scoped_lock lock(report_mutex_);
  report_ = {.metrics = counters_,
             .primary_status = status != nullptr ? std::optional(*status) : std::nullopt,
             .last_primary_time = status != nullptr ? get_time() : report_.last_primary_time,
             .standby_count = links_.get_routes().get_standby_count(),
             .is_drained = is_drained};
}

}  // namespace sitelog::gateway
