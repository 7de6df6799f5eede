#include "gateway/session.h"

#include <sys/epoll.h>

#include "execution/limits.h"
#include "frontend/limits.h"

namespace sitelog::gateway {
namespace {

constexpr Duration kKillCheckInterval = std::chrono::milliseconds(5);
constexpr Duration kBulkDuration = std::chrono::seconds(1);  // Covers the pause between two pages.
constexpr std::size_t kMaxFramingBytes = 16;                 // Of an array header or a bulk string.

// To its clients a gateway is always the primary.
const consensus::ServingState& get_serving_state(const link::Status* primary_status) {
  static const consensus::ServingState writable_state{.is_primary = true, .is_readable = true};
  static const consensus::ServingState holding_state{
      .is_primary = true, .is_readable = true, .write_refusal = "no primary is writable"};
  return primary_status != nullptr && primary_status->is_writable != 0 ? writable_state : holding_state;
}

std::string format_command(resp::Arguments arguments) {
  std::size_t byte_count = kMaxFramingBytes;
  for (const std::string_view argument : arguments) byte_count += argument.size() + kMaxFramingBytes;
  std::string command;
  command.reserve(byte_count);
  resp::Writer(command).write_string_array(arguments);
  return command;
}

}  // namespace

Session::Session(const ThreadContext& context, net::Stream stream, frontend::ConnectionInfo info)
    : frontend::Session(context.server, std::move(stream), std::move(info), context.now),
      context_(&context),
      queue_(context.links, /*client_index=*/0) {}

void Session::set_thread(const ThreadContext& context) {
  context_ = &context;
  interpreter_.set_context(context.server);
  queue_.set_host(context.links, bookkeeping.index);
}

// Otherwise: the first 4 MiB of a pipeline expire, the rest is read after the outage, and its transfers are
// declined for good because the one that funds them has failed.
void Session::end_failed_pipeline() {
  if (std::exchange(has_failed_write_, false) && connection_.has_waiting_input()) start_closing();
}

void Session::update_thread_kind() {
  const std::size_t buffer_bytes =
      std::max(interpreter_.get_buffered_bytes(), connection_.get_unsent_bytes());
  if (has_large_input() || queue_.has_large_operation() || buffer_bytes > execution::kMaxSmallRequestBytes)
    bulk_end_time_ = context_->now + kBulkDuration;
  needs_bulk_thread_ = context_->now < bulk_end_time_;
}

// Another thread's links would not carry the fence for a write that this one has lost.
bool Session::needs_other_thread() const {
  return needs_bulk_thread_ != context_->is_bulk && !is_closed() && get_phase() == Phase::kOpen &&
         !deferral_ && queue_.is_fenced();
}

bool Session::close_if_login_withdrawn() {
  const frontend::ConnectionSettings& settings = interpreter_.get_settings();
  // The reply of a deferred command must come first. No input is parsed until then.
  if (!context_->server.is_authentication_required || !settings.role || deferral_ ||
      get_phase() != Phase::kOpen || is_closed() ||
      context_->links.get_credentials().has_role(settings.credential_index, *settings.role))
    return false;
  queue_.add_reply("-NOAUTH the primary has withdrawn this connection's password or role\r\n");
  start_closing();
  return true;
}

void Session::process_input() {
  if (is_closed()) return;
  close_if_login_withdrawn();
  std::span<char> input =
      connection_.receive_input(context_->scratch, can_read() ? frontend::Connection::kReadBytes : 0);
  if (connection_.is_input_ended()) handle_input_end();
  input = parse_requests(input, context_->now, context_->links.get_counters());
  keep_input(input);
  end_failed_pipeline();
  update_thread_kind();
}

bool Session::defer_command(resp::Arguments arguments) {
  if (!context_->server.is_authentication_required) return false;
  const auto credentials = frontend::find_credentials(arguments);
  if (!credentials || context_->server.authenticate_user(credentials->user, credentials->password))
    return false;
  deferral_ = std::make_unique<Deferral>(
      Deferral{.arguments = {arguments.begin(), arguments.end()},
               .credential_index = context_->links.start_login(credentials->user, credentials->password),
               .byte_count = sizeof(Deferral) + credentials->user.size() + credentials->password.size(),
               .start_time = context_->now});
  return true;
}

void Session::handle_command(resp::Arguments arguments, std::string& reply) {
  const std::size_t old_step_count = interpreter_.get_queued_steps().size();
  const bool is_overloaded = context_->request_bytes > context_->max_request_bytes;
  const frontend::Interpreter::Output output = interpreter_.interpret_command(
      {arguments, get_serving_state(context_->links.get_primary_status()), is_overloaded, reply});
  if (output.request) {
    std::string commands = output.request->is_exec
                               ? format_command(std::array<std::string_view, 1>{"MULTI"}) +
                                     transaction_commands_ + format_command(arguments)
                               : format_command(arguments);
    Operation operation = make_operation(*output.request, std::move(commands));
    operation.credential_index = interpreter_.get_settings().credential_index;
    queue_.add_operation(std::move(operation));
  } else if (std::vector<std::uint64_t> killed_ids = interpreter_.take_killed_ids(); !killed_ids.empty()) {
    deferral_ = std::make_unique<Deferral>(Deferral{.killed_ids = std::move(killed_ids),
                                                    .reply = std::exchange(reply, {}),
                                                    .byte_count = sizeof(Deferral),
                                                    .start_time = context_->now});
  }
  if (output.outcome == execution::Request::Outcome::kBusy) {
    ++context_->links.get_counters().busy_count;
    has_failed_write_ = true;
  }
  record_queued_command(arguments, old_step_count);
}

void Session::record_queued_command(resp::Arguments arguments, std::size_t old_step_count) {
  const std::span<const execution::Step> steps = interpreter_.get_queued_steps();
  if (steps.empty()) {
    if (!transaction_commands_.empty()) std::string().swap(transaction_commands_);
  } else if (steps.size() == old_step_count) {
    return;
  } else if (const execution::Step& step = steps.back(); step.kind == execution::Step::Kind::kConstant) {
    resp::Writer(transaction_commands_)
        .write_string_array({link::kConstantCommand, {step.bytes.get(), step.byte_count}});
  } else {
    resp::Writer(transaction_commands_).write_string_array(arguments);
  }
}

void Session::continue_deferral() {
  CredentialCache& credentials = context_->links.get_credentials();
  std::erase_if(deferral_->killed_ids,
                [&](std::uint64_t id) { return !context_->server.connections.is_closing(id); });
  const bool is_waiting = deferral_->arguments.empty() ? !deferral_->killed_ids.empty()
                                                       : credentials.is_pending(deferral_->credential_index);
  if (is_waiting && context_->now >= deferral_->start_time + context_->links.get_hold_timeout()) close();
  if (is_waiting && !is_closed()) return;
  const std::unique_ptr<Deferral> deferral = std::move(deferral_);
  if (deferral->arguments.empty()) return queue_.add_reply(deferral->reply);
  credentials.release_credential(deferral->credential_index);
  const std::vector<std::string_view> arguments(deferral->arguments.begin(), deferral->arguments.end());
  if (!is_closed()) run_command(arguments, context_->now, context_->links.get_counters());
}

void Session::send_requests() {
  if (deferral_) continue_deferral();
  if (is_closed()) {
    queue_.discard_operations();
    return queue_.send_operations(context_->now, /*can_read=*/true);
  }
  update_thread_kind();
  if (needs_other_thread()) return;
  has_paused_reads_ = !can_start_read();
  queue_.send_operations(context_->now, !has_paused_reads_);
  has_failed_write_ = queue_.take_write_expiry();
  end_failed_pipeline();
}

void Session::process_output() {
  if (!is_closed()) {
    queue_.take_replies(connection_.get_output());
    if (queue_.is_rejected()) start_closing();
    if (!queue_.has_writes() && queue_.is_fenced()) interpreter_.remove_previous_users();
    connection_.send_output();
    continue_closing(context_->now);
  }
  if (!is_closed()) return;
  connection_.close();
  send_requests();
}

// Replies that the client does not read are fetched only if a write or further input waits behind them.
bool Session::can_start_read() const {
  const bool is_blocking =
      queue_.has_writes() || queue_.get_request_bytes() > frontend::kMaxConnectionRequestBytes;
  return connection_.get_unsent_bytes() <=
         (is_blocking ? frontend::kMaxConnectionOutputBytes : execution::kMaxSmallRequestBytes);
}

// Beyond half of the memory, each connection may have one request, so that BUSY is the last resort.
bool Session::is_throttled() const {
  const bool is_memory_low = context_->request_bytes > context_->max_request_bytes / 2;
  return deferral_ || has_failed_write_ || needs_other_thread() ||
         queue_.get_request_bytes() > (is_memory_low ? 0 : frontend::kMaxConnectionRequestBytes) ||
         frontend::Session::is_throttled();
}

bool Session::has_pending_work() const {
  return !is_closed() && !needs_other_thread() &&
         ((has_paused_reads_ && can_start_read()) || has_pending_input());
}

std::optional<TimePoint> Session::get_retry_time() const {
  std::optional<TimePoint> time = queue_.is_held() ? std::optional(queue_.get_retry_time()) : std::nullopt;
  if (!deferral_) return time;
  return std::min(time.value_or(TimePoint::max()),
                  deferral_->arguments.empty() ? context_->now + kKillCheckInterval
                                               : deferral_->start_time + context_->links.get_hold_timeout());
}

// A session that is not read must still notice that its client has closed, or its held writes would be sent.
std::uint32_t Session::get_awaited_events() const {
  const bool should_read = can_read();
  return connection_.get_awaited_events(should_read) | (!should_read && queue_.can_hold() ? EPOLLRDHUP : 0U);
}

Session::Usage Session::get_usage() const {
  return {
      get_request_bytes(),
      is_closed() ? 0 : get_buffered_bytes() + transaction_commands_.capacity() + queue_.get_reply_bytes()};
}

bool Session::is_finished() const {
  return is_closed() && queue_.is_empty() && !deferral_ && queue_.is_fenced();
}

}  // namespace sitelog::gateway
