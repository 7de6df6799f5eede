#include "node/client/session.h"

#include <sys/epoll.h>

#include "node/client/io_thread.h"
#include "node/client/limits.h"

namespace sitelog::node {
namespace {

// The parser keeps the memory of its longest argument list.
constexpr std::size_t kMaxRetainedArgumentCount = 64;
// A turn ends when its requests and immediate replies have reached either limit.
constexpr std::size_t kMaxTurnCommandCount = 128;
constexpr std::size_t kMaxTurnBytes = 128 * kKiB;
// A move waits for the writes in flight, so a connection that is never idle must not move often.
constexpr Duration kBulkDuration = std::chrono::seconds(1);
constexpr std::size_t kMinReadBytes = 8 * kKiB;
constexpr std::size_t kMaxTurnOutputBytes = 256 * kKiB;

}  // namespace

Session::Session(IoThread& thread, net::Stream stream, ConnectionInfo info, std::uint64_t demotion_count)
    : thread_(&thread),
      connection_(std::move(stream)),
      interpreter_(thread.get_context(), std::move(info)),
      pipeline_(thread),
      demotion_count_(demotion_count),
      role_(thread.get_role()) {
  apply_authentication_state();
}

void Session::process_input() {
  if (is_closed()) return;
  std::span<char> input = connection_.receive_input(thread_->get_scratch_buffer(), get_read_bytes());
  thread_->refresh_state();
  if (phase_ == Phase::kOpen && !input.empty()) input = parse_requests(input);
  connection_.keep_input(phase_ == Phase::kOpen ? input : std::span<char>{});
  if (connection_.is_input_ended() && !has_unparsed_requests_) start_closing();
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
    continue_closing();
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
  if (has_unparsed_requests_) return phase_ == Phase::kOpen && !is_throttled();
  return connection_.has_decrypted_input() && can_read();
}

void Session::set_thread(IoThread& thread) {
  thread_ = &thread;
  pipeline_.set_thread(thread);
  pipeline_.start_new_write();
}

Session::Usage Session::get_usage() const {
  const std::size_t buffer_bytes = connection_.get_buffered_bytes() + parser_.get_memory_bytes() +
                                   interpreter_.get_buffered_bytes() + pipeline_.get_buffer_bytes();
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
  if (has_large_input_ || pipeline_.has_large_request() ||
      std::max(interpreter_.get_buffered_bytes(), connection_.get_unsent_bytes()) > kMaxSmallRequestBytes) {
    bulk_end_time_ = now + kBulkDuration;
  } else if (pipeline_.is_empty() && !has_unparsed_requests_ && !is_paging_) {
    bulk_end_time_ = {};
  }
  if (!connection_.is_key_exchange_done()) return;
  // The wait for a handshake thread is not the client's delay.
  if (role_ == ThreadRole::kHandshake && !is_authenticated_) deadline_ = now + kAuthenticationTimeout;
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

void Session::start_closing() {
  if (phase_ != Phase::kOpen) return;
  phase_ = Phase::kDraining;
  has_unparsed_requests_ = has_large_input_ = false;
  pipeline_.stop_blocking();
}

// A closing session reads only to discard, so that a client that is blocked in a send gets to its replies.
bool Session::can_read() const {
  if (connection_.is_input_ended()) return false;
  return phase_ != Phase::kOpen || (!has_unparsed_requests_ && !is_throttled());
}

// Input that cannot be admitted soon stays in the socket, where it slows the client and costs no copy.
std::size_t Session::get_read_bytes() const {
  if (!can_read()) return 0;
  if (role_ == ThreadRole::kRead && phase_ == Phase::kOpen) return kMinReadBytes;
  return std::clamp(thread_->get_max_connection_request_bytes(), kMinReadBytes, Connection::kReadBytes);
}

bool Session::is_throttled() const {
  return needs_other_thread() || pipeline_.get_byte_count() > thread_->get_max_connection_request_bytes() ||
         pipeline_.get_window().is_full(thread_->get_context().write_admission, thread_->get_time()) ||
         connection_.get_unsent_bytes() > get_max_output_bytes();
}

// Replies that the client does not read are produced only if a write or further input waits behind them.
std::size_t Session::get_read_ahead_bytes() const {
  const bool is_blocking = pipeline_.get_window().has_writes() ||
                           pipeline_.get_byte_count() > thread_->get_max_connection_request_bytes();
  return is_blocking && role_ == ThreadRole::kBulk ? kMaxConnectionOutputBytes : kMaxSmallRequestBytes;
}

std::size_t Session::get_max_output_bytes() const {
  return is_authenticated_ ? kMaxConnectionOutputBytes : kMaxUnauthenticatedOutputBytes;
}

std::span<char> Session::parse_requests(std::span<char> input) {
  if (!needs_other_thread()) pipeline_.start_new_write();
  has_unparsed_requests_ = false;
  std::string reply;
  const auto count_bytes = [this] { return pipeline_.get_byte_count() + connection_.get_unsent_bytes(); };
  const std::size_t max_bytes = count_bytes() + kMaxTurnBytes;
  for (std::size_t count = 0; phase_ == Phase::kOpen && !input.empty(); ++count) {
    if (count == kMaxTurnCommandCount || count_bytes() > max_bytes || is_throttled()) {
      has_unparsed_requests_ = true;
      break;
    }
    const resp::ParseResult result = parser_.parse_request(input);
    input = input.subspan(result.consumed_bytes);
    const bool is_incomplete = result.status == resp::ParseStatus::kIncomplete;
    has_large_input_ = is_incomplete && input.size() + result.missing_bytes > kMaxSmallRequestBytes;
    if (is_incomplete) break;

    reply.clear();
    if (result.status == resp::ParseStatus::kRequest) {
      handle_command(parser_.get_arguments(), reply);
    } else {
      ++thread_->get_counters().protocol_error_count;
      interpreter_.reject_request(parser_.get_arguments(), reply, parser_.get_error());
      if (result.status == resp::ParseStatus::kMalformed || !is_authenticated_) start_closing();
    }
    if (reply.empty()) continue;
    if (pipeline_.is_empty()) {
      connection_.get_output() += reply;
    } else {
      pipeline_.add_reply(reply);
    }
  }
  if (input.empty()) pipeline_.get_window().end_backlog();
  return input;
}

void Session::handle_command(resp::Arguments arguments, std::string& reply) {
  const ConnectionSettings& settings = interpreter_.get_settings();
  const unsigned old_failure_count = settings.authentication_failure_count;
  Interpreter::Output output = interpreter_.interpret_command(
      {arguments, *thread_->get_state().serving, thread_->is_overloaded(), reply});
  ++thread_->get_counters().command_count;
  if (arguments.size() > kMaxRetainedArgumentCount) parser_.release_memory();
  if (interpreter_.get_buffered_bytes() == 0) ++command_count_since_write_;  // Not inside a transaction.
  if (output.request) {
    const Request::Kind kind = output.request->kind;
    if (kind == Request::Kind::kWrite) command_count_since_write_ = 0;
    is_paging_ = kind == Request::Kind::kScan || kind == Request::Kind::kLogRead;
    pipeline_.add_request(std::move(output.request), *this);
    return update_role();
  }

  thread_->count_outcome(output.outcome);
  thread_->get_counters().authentication_failure_count +=
      settings.authentication_failure_count - old_failure_count;
  apply_authentication_state();
  if (settings.should_close) start_closing();
}

void Session::apply_authentication_state() {
  if (is_authenticated_ == interpreter_.get_settings().role.has_value()) return;
  is_authenticated_ = !is_authenticated_;
  parser_.set_limits(is_authenticated_ ? resp::RequestLimits{} : kUnauthenticatedLimits);
  deadline_ = is_authenticated_ ? std::nullopt : std::optional(thread_->get_time() + kAuthenticationTimeout);
}

// TCP shows no difference between a client that reads slowly and one that does not read.
void Session::handle_deadline() {
  if (!is_authenticated_ || !connection_.has_unacked_output()) return close();
  deadline_ = thread_->get_time() + kCloseTimeout;
}

// The kernel gives up the unsent output of a closed socket after some minutes, so the socket stays open for
// it.
void Session::continue_closing() {
  if (phase_ == Phase::kDraining && pipeline_.is_empty() && connection_.get_unsent_bytes() == 0 &&
      connection_.flush_socket()) {
    phase_ = Phase::kLingering;
    connection_.shut_down_output();
    if (!deadline_) deadline_ = thread_->get_time() + kCloseTimeout;
  }
  if (phase_ == Phase::kLingering && connection_.is_input_ended()) close();
}

}  // namespace sitelog::node
