#include "node/client/session.h"

#include <sys/epoll.h>

#include "node/client/io_thread.h"
#include "node/client/limits.h"

namespace sitelog::node {
namespace {

// A move waits for the writes in flight, so a connection that is never idle must not move often.
constexpr Duration kBulkDuration = std::chrono::seconds(1);
constexpr std::size_t kMinReadBytes = 8 * kKiB;
constexpr std::size_t kMaxTurnOutputBytes = 256 * kKiB;

}  // namespace

Session::Session(IoThread& thread, net::Stream stream, frontend::ConnectionInfo info,
                 std::uint64_t demotion_count)
    : frontend::Session(thread.get_context().server, std::move(stream), std::move(info), thread.get_time()),
      thread_(&thread),
      pipeline_(thread, *this),
      demotion_count_(demotion_count),
      role_(thread.get_role()) {}

void Session::process_input() {
  if (is_closed()) return;
  std::span<char> input = connection_.receive_input(thread_->get_scratch_buffer(), get_read_bytes());
  thread_->refresh_state();
  if (get_phase() == Phase::kOpen && !input.empty()) {
    if (!needs_other_thread()) pipeline_.start_new_write();
    input = parse_requests(input, thread_->get_time(), thread_->get_counters());
    if (input.empty()) pipeline_.get_window().end_backlog();
  }
  keep_input(input);
  update_role();
}

void Session::process_output() {
  if (!is_closed()) {
    std::string& output = connection_.get_output();
    const std::size_t unsent_bytes = connection_.get_unsent_bytes();
    has_paused_reads_ = pipeline_.advance_requests(
        output,
        output.size() - unsent_bytes + std::min(get_read_ahead_bytes(), unsent_bytes + kMaxTurnOutputBytes));
    if (!pipeline_.get_window().has_writes()) interpreter_.remove_previous_users();
    connection_.send_output();
    update_role();
    continue_closing(thread_->get_time());
  }
  if (is_closed()) {
    connection_.close();
    pipeline_.discard_requests();
  }
}

bool Session::has_pending_work() const {
  if (is_closed()) return false;
  if (has_paused_reads_ && !needs_other_thread() && connection_.get_unsent_bytes() <= get_read_ahead_bytes())
    return true;
  return has_pending_input();
}

void Session::set_thread(IoThread& thread) {
  thread_ = &thread;
  pipeline_.set_thread(thread);
  pipeline_.start_new_write();
}

Session::Usage Session::get_usage() const {
  const std::size_t buffer_bytes = get_buffered_bytes() + pipeline_.get_buffer_bytes();
  return {pipeline_.get_refusable_bytes(), is_closed() ? 0 : buffer_bytes,
          pipeline_.get_window().is_deep(thread_->get_time())};
}

// A session that is not read would otherwise outlive its client for as long as a LOG.READ blocks.
std::uint32_t Session::get_awaited_events() const {
  const bool should_read = can_read();
  return connection_.get_awaited_events(should_read) |
         (!should_read && pipeline_.can_block() ? EPOLLRDHUP : 0U);
}

void Session::update_role() {
  const TimePoint now = thread_->get_time();
  if (has_large_input() || pipeline_.has_large_request() ||
      std::max(interpreter_.get_buffered_bytes(), connection_.get_unsent_bytes()) > kMaxSmallRequestBytes) {
    bulk_end_time_ = now + kBulkDuration;
  } else if (pipeline_.is_empty() && !has_unparsed_requests() && !is_paging_) {
    bulk_end_time_ = {};
  }
  if (!connection_.is_key_exchange_done()) return;
  // The wait for a handshake thread is not the client's delay.
  if (role_ == ThreadRole::kHandshake) restart_authentication_timeout(now);
  if (now < bulk_end_time_) {
    role_ = ThreadRole::kBulk;
  } else {
    role_ = command_count_since_write_ < kMinReadOnlyCommandCount ? ThreadRole::kWrite : ThreadRole::kRead;
  }
  if (!needs_other_thread()) pipeline_.start_new_write();
}

bool Session::needs_other_thread() const {
  return role_ != thread_->get_role() || !thread_->is_assigned(bookkeeping.number);
}

// Input that cannot be admitted soon stays in the socket, where it slows the client and costs no copy.
std::size_t Session::get_read_bytes() const {
  if (!can_read()) return 0;
  if (role_ == ThreadRole::kRead && get_phase() == Phase::kOpen) return kMinReadBytes;
  return std::clamp(thread_->get_max_connection_request_bytes(), kMinReadBytes,
                    frontend::Connection::kReadBytes);
}

bool Session::is_throttled() const {
  return needs_other_thread() || pipeline_.get_byte_count() > thread_->get_max_connection_request_bytes() ||
         pipeline_.get_window().is_full(thread_->get_context().write_admission, thread_->get_time()) ||
         frontend::Session::is_throttled();
}

// Replies that the client does not read are produced only if a write or further input waits behind them.
std::size_t Session::get_read_ahead_bytes() const {
  const bool is_blocking = pipeline_.get_window().has_writes() ||
                           pipeline_.get_byte_count() > thread_->get_max_connection_request_bytes();
  return is_blocking && role_ == ThreadRole::kBulk ? kMaxConnectionOutputBytes : kMaxSmallRequestBytes;
}

void Session::handle_command(resp::Arguments arguments, std::string& reply) {
  frontend::Interpreter::Output output = interpreter_.interpret_command(
      {arguments, *thread_->get_state().serving, thread_->is_overloaded(), reply});
  if (interpreter_.get_buffered_bytes() == 0) ++command_count_since_write_;  // Not inside a transaction.
  if (!output.request) return thread_->count_outcome(output.outcome);
  const Request::Kind kind = output.request->kind;
  if (kind == Request::Kind::kWrite) command_count_since_write_ = 0;
  is_paging_ = kind == Request::Kind::kScan || kind == Request::Kind::kLogRead;
  pipeline_.add_request(std::move(output.request));
  update_role();
}

}  // namespace sitelog::node
