#pragma once

#include <absl/container/flat_hash_set.h>
#include <pthread.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>
#include <memory>
#include <ranges>
#include <thread>
#include <vector>

#include "base/prefetch.h"
#include "base/scheduling.h"
#include "frontend/bookkeeping.h"
#include "frontend/connection.h"
#include "frontend/mailbox.h"
#include "frontend/poller.h"

namespace sitelog::frontend {

// The event loop of an I/O thread of a node or a gateway. It owns the thread's sessions, gives each that is
// ready one bounded turn in a pass, and closes those that are killed, expired or too large. A subclass
// composes run_pass from the protected functions, and decides where the requests go.
//
// `SessionType` derives from frontend::Session. A session's tag in the poller is its index.
//
// Invariant: a session is destroyed or moved only at the end of its turn, and only if it is not scheduled
// again. So no event of the pass and no list refers to it afterwards.
template <class SessionType>
class SessionLoop {
 public:
  SessionLoop(const SessionLoop&) = delete;
  SessionLoop& operator=(const SessionLoop&) = delete;

  // Joins the thread, if it runs.
  void stop() {
    thread_.request_stop();
    if (thread_.joinable()) thread_.join();
  }

  // ---- Any thread ----

  void wake() { poller_.wake(); }
  void post_task(std::function<void()> task) {
    std::vector<std::function<void()>> tasks;
    tasks.push_back(std::move(task));
    if (tasks_.push_items(tasks)) poller_.wake();
  }

  // ---- For this thread's sessions ----

  const TimePoint& get_time() const { return now_; }  // When the pass started.
  std::span<char, Connection::kScratchBytes> get_scratch_buffer() { return scratch_buffer_; }

 protected:
  using Usage = typename SessionType::Usage;

  // The tags from this one on are free for a subclass's own descriptors.
  static constexpr Poller::Tag kFirstFreeTag = Poller::Tag{1} << 32;

  SessionLoop() = default;
  virtual ~SessionLoop() = default;

  // Call it last in the subclass's constructor.
  void start_thread(const char* name, bool is_background) {
    thread_ = std::jthread([this, name, is_background](const std::stop_token& stop_token) {
      pthread_setname_np(pthread_self(), name);
      if (is_background) lower_thread_priority();
      const std::stop_callback wake_on_stop(stop_token, [this] { poller_.wake(); });
      while (!stop_token.stop_requested()) run_pass();
    });
  }
  // Call it in the subclass's destructor, because the sessions refer to the subclass's members.
  void shut_down() {
    stop();
    tasks_.take_items(received_tasks_);
    received_tasks_.clear();
    sessions_.clear();
  }

  virtual void run_pass() = 0;
  // Starts the requests of `sessions`, and passes on all requests that have been started.
  virtual void dispatch_requests(std::span<SessionType* const> sessions) = 0;
  // Ends each turn. Returns true if `session` belongs in get_waiting_sessions().
  virtual bool record_waits(SessionType& session) = 0;
  // Runs after get_usage() has changed by that difference.
  virtual void handle_usage_change(const Usage& /*old_usage*/, const Usage& /*usage*/) {}
  // Takes a session that is finished, or else needs another thread.
  virtual void release_session(std::unique_ptr<SessionType> session) = 0;

  // ---- The steps of a pass, in order ----

  // Waits until `deadline` at the latest, and not at all while a session is scheduled.
  std::span<const epoll_event> wait_for_events(TimePoint deadline) {
    if (!sessions_with_deadline_.empty()) deadline = std::min(deadline, next_expiry_check_time_);
    const auto events = poller_.wait_for_events(scheduled_sessions_.empty() ? deadline : now_);
    now_ = std::chrono::steady_clock::now();
    return events;
  }

  void run_tasks() {
    tasks_.take_items(received_tasks_);
    for (const auto& task : received_tasks_) task();
    received_tasks_.clear();
  }

  // `kill_count` is from the ConnectionRegistry.
  void close_killed_sessions(std::uint64_t kill_count) {
    if (std::exchange(handled_kill_count_, kill_count) == kill_count) return;
    for (SessionType& session : list_sessions()) {
      if (!*session.get_info().is_killed) continue;
      session.close();
      schedule_session(session);
    }
  }

  // Handles the first of `events`, whose tag must be below kFirstFreeTag.
  void handle_session_event(std::span<const epoll_event> events) {
    if (events.size() > 1) prefetch_session(find_session(events[1].data.u64));
    const epoll_event& event = events.front();
    SessionType& session = *sessions_[event.data.u64];
    // Both directions have ended, so no reply can be delivered.
    if ((event.events & (EPOLLERR | EPOLLHUP)) != 0) session.close();
    if ((event.events & EPOLLRDHUP) != 0) session.handle_input_end();
    session.process_input();
    record_usage(session, session.get_usage());
    schedule_session(session);
  }

  void close_expired_sessions() {
    if (now_ < next_expiry_check_time_) return;
    next_expiry_check_time_ = now_ + kExpiryCheckInterval;
    for (SessionType* session : sessions_with_deadline_) {
      if (now_ < session->get_deadline().value_or(TimePoint::max())) continue;
      session->handle_deadline(now_);
      schedule_session(*session);
    }
  }

  // Frees the buffers of the session that holds the most. `limit_bytes` is the exceeded limit, for the log.
  void close_largest_session(std::size_t limit_bytes) {
    SessionType& largest = **std::ranges::max_element(sessions_, {}, [](const auto& session) {
      return session ? session->bookkeeping.usage.buffer_bytes : 0;
    });
    if (!largest.drop_largest_replies()) {
      spdlog::warn("closing client {}: it holds {} bytes of buffers, and the shared limit of {} is exceeded",
                   largest.get_info().address, largest.bookkeeping.usage.buffer_bytes, limit_bytes);
      largest.close();
    }
    schedule_session(largest);
    record_usage(largest, largest.get_usage());
  }

  void process_scheduled_sessions() {
    dispatch_requests(scheduled_sessions_);  // They run elsewhere while this thread sends replies.
    current_sessions_.swap(scheduled_sessions_);
    for (std::size_t index = 0; index < current_sessions_.size(); ++index) {
      if (index + 1 < current_sessions_.size()) prefetch_session(current_sessions_[index + 1]);
      SessionType* const session = current_sessions_[index];
      session->process_output();
      const bool has_pending_work = session->has_pending_work();
      if (has_pending_work) session->process_input();
      session->bookkeeping.is_scheduled = false;
      if (has_pending_work) schedule_session(*session);
      finish_turn(*session);
    }
    current_sessions_.clear();
    dispatch_requests({});
  }

  // ---- Sessions ----

  // Sets the session's index, and schedules it.
  SessionType& add_session(std::unique_ptr<SessionType> owner) {
    if (free_indexes_.empty()) {
      free_indexes_.push_back(static_cast<std::uint32_t>(sessions_.size()));
      sessions_.emplace_back();
    }
    const std::uint32_t index = free_indexes_.back();
    free_indexes_.pop_back();
    SessionType& session = *(sessions_[index] = std::move(owner));
    session.bookkeeping = {.index = index, .awaited_events = session.get_awaited_events()};
    if (!poller_.add_descriptor(session.get_descriptor(), session.bookkeeping.awaited_events, index) ||
        *session.get_info().is_killed)
      session.close();
    schedule_session(session);
    return session;
  }

  void schedule_session(SessionType& session) {
    if (!std::exchange(session.bookkeeping.is_scheduled, true)) scheduled_sessions_.push_back(&session);
  }

  // Returns null if no session has `index`.
  SessionType* find_session(std::size_t index) const {
    return index < sessions_.size() ? sessions_[index].get() : nullptr;
  }
  std::size_t get_index_count() const { return sessions_.size(); }
  auto list_sessions() const {
    return sessions_ | std::views::filter([](const auto& session) { return session != nullptr; }) |
           std::views::transform([](const auto& session) -> SessionType& { return *session; });
  }
  // In the order of their turns, which the caller may change.
  std::span<SessionType*> get_scheduled_sessions() { return scheduled_sessions_; }
  const absl::flat_hash_set<SessionType*>& get_waiting_sessions() const { return waiting_sessions_; }
  const Usage& get_usage() const { return usage_; }  // The sum over the sessions.
  Poller& get_poller() { return poller_; }

 private:
  static constexpr Duration kExpiryCheckInterval = std::chrono::milliseconds(500);

  // With thousands of connections, a session has left the cache by its next turn. It arrives during the
  // system call of the session before it.
  [[gnu::always_inline]] static void prefetch_session(const SessionType* session) {
    if (session != nullptr) prefetch_for_writing(std::span(session, 1));
  }

  static void update_membership(absl::flat_hash_set<SessionType*>& set, SessionType& session, bool& is_member,
                                bool should_be_member) {
    if (std::exchange(is_member, should_be_member) == should_be_member) return;
    should_be_member ? static_cast<void>(set.insert(&session)) : static_cast<void>(set.erase(&session));
  }

  void record_usage(SessionType& session, const Usage& usage) {
    const Usage old_usage = std::exchange(session.bookkeeping.usage, usage);
    usage_.replace_part(old_usage, usage);
    handle_usage_change(old_usage, usage);
  }

  void finish_turn(SessionType& session) {
    Bookkeeping<Usage>& recorded = session.bookkeeping;
    const bool is_leaving = !recorded.is_scheduled && (session.is_finished() || session.can_change_thread());
    update_membership(waiting_sessions_, session, recorded.is_waiting, !is_leaving && record_waits(session));
    update_membership(sessions_with_deadline_, session, recorded.has_deadline,
                      !is_leaving && session.get_deadline().has_value());
    record_usage(session, is_leaving ? Usage{} : session.get_usage());
    if (is_leaving) {
      if (!session.is_closed()) poller_.remove_descriptor(session.get_descriptor());
      free_indexes_.push_back(recorded.index);
      release_session(std::move(sessions_[recorded.index]));
    } else if (!session.is_closed() && session.get_awaited_events() != recorded.awaited_events) {
      recorded.awaited_events = session.get_awaited_events();
      poller_.set_events(session.get_descriptor(), recorded.awaited_events, recorded.index);
    }
  }

  Poller poller_;
  Mailbox<std::function<void()>> tasks_;  // Any thread.
  std::vector<std::function<void()>> received_tasks_;
  TimePoint now_;
  std::vector<std::unique_ptr<SessionType>> sessions_;  // By index; null where that is free.
  std::vector<std::uint32_t> free_indexes_;
  std::vector<SessionType*> scheduled_sessions_;
  std::vector<SessionType*> current_sessions_;
  absl::flat_hash_set<SessionType*> waiting_sessions_;
  absl::flat_hash_set<SessionType*> sessions_with_deadline_;
  TimePoint next_expiry_check_time_;
  std::uint64_t handled_kill_count_ = 0;
  Usage usage_;
  std::array<char, Connection::kScratchBytes> scratch_buffer_;
  std::jthread thread_;
};

}  // namespace sitelog::frontend
