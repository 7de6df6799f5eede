#include "node/client/session.h"

#include <spdlog/spdlog.h>
#include <sys/epoll.h>

#include "base/mutation.h"
#include "frontend/link_opening.h"
#include "node/client/io_thread.h"
#include "node/client/limits.h"
#include "resp/text.h"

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
  if (link_) return process_link_input();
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

void Session::process_link_input() {
  if (needs_other_thread()) return;
  const std::span<char> input = connection_.receive_input(thread_->get_scratch_buffer(), get_read_bytes());
  thread_->refresh_state();
  const Result<std::span<char>> rest = link_->handle_frames(input, connection_.get_output());
  if (!rest) spdlog::warn("closing the link of gateway {}: {}", get_info().address, rest.error().message);
  connection_.keep_input(rest.value_or(std::span<char>{}));
  if (!rest || connection_.is_input_ended()) close();
}

void Session::dispatch_writes() {
  if (!is_closed()) link_ ? link_->dispatch_writes() : pipeline_.dispatch_writes();
}

void Session::process_output() {
  if (!is_closed()) {
    std::string& output = connection_.get_output();
    const std::size_t unsent_bytes = connection_.get_unsent_bytes();
    const std::size_t max_output_size =
        output.size() - unsent_bytes + std::min(get_read_ahead_bytes(), unsent_bytes + kMaxTurnOutputBytes);
    has_paused_reads_ = link_ ? link_->advance_requests(output, max_output_size)
                              : pipeline_.advance_requests(output, max_output_size);
    if (!pipeline_.get_window().has_writes()) interpreter_.remove_previous_users();
    connection_.send_output();
    update_role();
    continue_closing(thread_->get_time());
  }
  if (is_closed()) {
    connection_.close();
    pipeline_.discard_requests();
    if (link_) link_->discard_requests();
  }
}

bool Session::has_pending_work() const {
  if (is_closed()) return false;
  if (has_paused_reads_ && !needs_other_thread() && connection_.get_unsent_bytes() <= get_read_ahead_bytes())
    return true;
  return has_pending_input();
}

void Session::set_thread(IoThread& thread) {
  assigned_index_ = thread.get_index_in_group();
  is_new_link_ = false;
  thread_ = &thread;
  pipeline_.set_thread(thread);
  if (link_) link_->set_thread(thread);
  pipeline_.start_new_write();
}

// A link's own buffers hold about one frame each, and closing it would punish every client of its gateway.
Session::Usage Session::get_usage() const {
  Usage usage = link_ ? link_->get_usage() : pipeline_.get_usage();
  usage.buffer_bytes = is_closed() ? 0 : usage.buffer_bytes + (link_ ? 0 : get_buffered_bytes());
  return usage;
}

std::optional<WaitSummary> Session::get_waits() const {
  if (link_) return is_closed() ? std::nullopt : std::optional(link_->get_waits());
  return has_paused_reads_ ? std::nullopt : pipeline_.get_waits();
}

// A session that is not read would otherwise outlive its client for as long as a LOG.READ blocks.
std::uint32_t Session::get_awaited_events() const {
  const bool should_read = can_read();
  return connection_.get_awaited_events(should_read) |
         (!should_read && pipeline_.can_block() ? EPOLLRDHUP : 0U);
}

void Session::update_role() {
  if (link_) return;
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
  if (role_ != thread_->get_role()) return true;
  if (link_) return is_new_link_;
  return assigned_index_ != thread_->get_index_in_group() || thread_->is_surplus();
}

// Input that cannot be admitted soon stays in the socket, where it slows the client and costs no copy.
std::size_t Session::get_read_bytes() const {
  if (!can_read()) return 0;
  if (link_) return frontend::Connection::kReadBytes;
  if (role_ == ThreadRole::kRead && get_phase() == Phase::kOpen) return kMinReadBytes;
  return std::clamp(thread_->get_max_connection_request_bytes(), kMinReadBytes,
                    frontend::Connection::kReadBytes);
}

bool Session::is_throttled() const {
  // A gateway's backlog waits in its socket, in order. Otherwise the node would parse all of it only to
  // answer BUSY, again and again. The other lanes are always read, because their requests may wait for a
  // Cancel.
  if (link_ && role_ == ThreadRole::kWrite && thread_->is_memory_low() &&
      link_->get_usage().request_bytes > thread_->get_max_connection_request_bytes() &&
      !is_mutated("read_link_despite_low_memory"))
    return true;
  return needs_other_thread() || pipeline_.get_byte_count() > thread_->get_max_connection_request_bytes() ||
         pipeline_.get_window().is_full(thread_->get_context().write_admission, thread_->get_time()) ||
         frontend::Session::is_throttled();
}

// Replies that the client does not read are produced only if a write or further input waits behind them.
std::size_t Session::get_read_ahead_bytes() const {
  if (link_) return kMaxTurnOutputBytes;
  const bool is_blocking = pipeline_.get_window().has_writes() ||
                           pipeline_.get_byte_count() > thread_->get_max_connection_request_bytes();
  return is_blocking && role_ == ThreadRole::kBulk ? kMaxConnectionOutputBytes : kMaxSmallRequestBytes;
}

void Session::open_link(resp::Arguments arguments, std::string& reply) {
  namespace link = frontend::link;
  resp::Writer writer(reply);
  if (thread_->get_context().server.is_authentication_required &&
      interpreter_.get_settings().role != config::Role::kDiscover)
    return writer.write_error("NOPERM GATEWAY.LINK needs a user with the discover role");
  const Result<link::Opening> opening = link::parse_opening(arguments);
  if (!opening) return writer.write_error(opening.error().message);
  if (!pipeline_.is_empty()) return writer.write_error("ERR GATEWAY.LINK follows an unanswered request");
  thread_->get_context().server.connections.put_gateway(
      get_info().id, link::format_gateway_name(*opening, get_info().address), opening->release);
  constexpr std::array kRolesByLane{ThreadRole::kWrite, ThreadRole::kRead, ThreadRole::kBulk};
  role_ = kRolesByLane.at(static_cast<std::size_t>(opening->lane));
  link_ = std::make_unique<GatewayLink>(*thread_, *this,
                                        std::min(opening->release.max_level, get_release().max_level));
  is_new_link_ = true;
  connection_.retain_buffers();
  writer.write_integer(static_cast<std::int64_t>(get_info().id));
}

void Session::handle_command(resp::Arguments arguments, std::string& reply) {
  if (link_) return close();  // A gateway awaits the reply to GATEWAY.LINK.
  if (resp::matches_keyword(arguments[0], frontend::link::kOpenCommand) && interpreter_.get_settings().role)
    return open_link(arguments, reply);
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
