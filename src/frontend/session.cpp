#include "frontend/session.h"

#include "execution/limits.h"
#include "frontend/limits.h"

namespace sitelog::frontend {
namespace {

// The parser keeps the memory of its longest argument list.
constexpr std::size_t kMaxRetainedArgumentCount = 64;
// A turn ends when its requests and immediate replies have reached either limit.
constexpr std::size_t kMaxTurnCommandCount = 128;
constexpr std::size_t kMaxTurnBytes = 128 * kKiB;

}  // namespace

Session::Session(const ServerContext& context, net::Stream stream, ConnectionInfo info, TimePoint now)
    : connection_(std::move(stream)), interpreter_(context, std::move(info)) {
  apply_authentication_state(now);
}

void Session::start_closing() {
  if (phase_ != Phase::kOpen) return;
  phase_ = Phase::kDraining;
  has_unparsed_requests_ = has_large_input_ = false;
  stop_blocking();
}

// A closing session reads only to discard, so that a client that is blocked in a send gets to its replies.
bool Session::can_read() const {
  if (connection_.is_input_ended()) return false;
  return phase_ != Phase::kOpen || (!has_unparsed_requests_ && !is_throttled());
}

bool Session::has_pending_input() const {
  if (has_unparsed_requests_) return phase_ == Phase::kOpen && !is_throttled();
  return connection_.has_decrypted_input() && can_read();
}

bool Session::is_throttled() const {
  return connection_.get_unsent_bytes() >
         (is_authenticated_ ? kMaxConnectionOutputBytes : kMaxUnauthenticatedOutputBytes);
}

std::span<char> Session::parse_requests(std::span<char> input, TimePoint now, SessionMetrics& metrics) {
  has_unparsed_requests_ = false;
  std::string reply;
  const auto count_bytes = [this] { return get_request_bytes() + connection_.get_unsent_bytes(); };
  const std::size_t max_bytes = count_bytes() + kMaxTurnBytes;
  for (std::size_t count = 0; phase_ == Phase::kOpen && !input.empty(); ++count) {
    if (count == kMaxTurnCommandCount || count_bytes() > max_bytes || is_throttled()) {
      has_unparsed_requests_ = true;
      break;
    }
    const resp::ParseResult result = parser_.parse_request(input);
    input = input.subspan(result.consumed_bytes);
    const bool is_incomplete = result.status == resp::ParseStatus::kIncomplete;
    has_large_input_ =
        is_incomplete && input.size() + result.missing_bytes > execution::kMaxSmallRequestBytes;
    if (is_incomplete) break;

    reply.clear();
    if (result.status == resp::ParseStatus::kRequest) {
      run_command(parser_.get_arguments(), reply, now, metrics);
    } else {
      ++metrics.protocol_error_count;
      interpreter_.reject_request(parser_.get_arguments(), reply, parser_.get_error());
      if (result.status == resp::ParseStatus::kMalformed || !is_authenticated_) start_closing();
    }
    if (reply.empty()) continue;
    if (get_request_bytes() == 0) {
      connection_.get_output() += reply;
    } else {
      queue_reply(reply);
    }
  }
  return input;
}

void Session::keep_input(std::span<char> rest) {
  connection_.keep_input(phase_ == Phase::kOpen ? rest : std::span<char>{});
  if (connection_.is_input_ended() && !has_unparsed_requests_) start_closing();
}

void Session::run_command(resp::Arguments arguments, std::string& reply, TimePoint now,
                          SessionMetrics& metrics) {
  const ConnectionSettings& settings = interpreter_.get_settings();
  const unsigned old_failure_count = settings.authentication_failure_count;
  handle_command(arguments, reply);
  ++metrics.command_count;
  metrics.authentication_failure_count += settings.authentication_failure_count - old_failure_count;
  if (arguments.size() > kMaxRetainedArgumentCount) parser_.release_memory();
  apply_authentication_state(now);
  if (settings.should_close) start_closing();
}

void Session::restart_authentication_timeout(TimePoint now) {
  if (!is_authenticated_) deadline_ = now + kAuthenticationTimeout;
}

void Session::apply_authentication_state(TimePoint now) {
  if (is_authenticated_ == interpreter_.get_settings().role.has_value()) return;
  is_authenticated_ = !is_authenticated_;
  parser_.set_limits(is_authenticated_ ? resp::RequestLimits{} : kUnauthenticatedLimits);
  deadline_ = is_authenticated_ ? std::nullopt : std::optional(now + kAuthenticationTimeout);
}

// TCP shows no difference between a client that reads slowly and one that does not read.
void Session::handle_deadline(TimePoint now) {
  if (!is_authenticated_ || !connection_.has_unacked_output()) return close();
  deadline_ = now + kCloseTimeout;
}

// The kernel gives up the unsent output of a closed socket after some minutes, so the socket stays open for
// it.
void Session::continue_closing(TimePoint now) {
  if (phase_ == Phase::kDraining && get_request_bytes() == 0 && connection_.get_unsent_bytes() == 0 &&
      connection_.flush_socket()) {
    phase_ = Phase::kLingering;
    connection_.shut_down_output();
    if (!deadline_) deadline_ = now + kCloseTimeout;
  }
  if (phase_ == Phase::kLingering && connection_.is_input_ended()) close();
}

}  // namespace sitelog::frontend
