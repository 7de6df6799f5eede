#include "gateway/client_queue.h"

#include <algorithm>

#include "base/check.h"
#include "base/mutation.h"
#include "base/text.h"

namespace sitelog::gateway {
namespace {

using Kind = Operation::Kind;
using Stage = Operation::Stage;
using Target = Operation::Target;
using link::Verdict;

// A large reply makes this many operations use the bulk lane, since a pipeline's replies are usually alike.
constexpr std::size_t kLargeRunLength = 16;
// A change of the route waits for the attempts in flight, so a mixed pipeline changes it only after this many
// reads.
constexpr std::size_t kMaxDivertedCount = 64;
constexpr Duration kMinRetryDelay = std::chrono::milliseconds(2);
constexpr Duration kMaxRetryDelay = std::chrono::milliseconds(250);
// Abandoning a node fails other clients' writes, so a read that waits for read_timeout must not cause it.
constexpr Duration kMinStuckDuration = std::chrono::seconds(2);

}  // namespace

void ClientQueue::set_host(QueueHost& host, std::uint32_t client_index) {
  SITELOG_CHECK(sent_count_ == 0, "client_index={}", client_index_);
  host_ = &host;
  client_index_ = client_index;
  retry_time_ = {};
  fence_number_ = 0;
  for (Operation& operation : operations_) operation.tried_node_mask = 0;
}

void ClientQueue::add_operation(Operation operation) {
  large_count_ += operation.is_large ? 1 : 0;
  request_bytes_ += operation.byte_count;
  if (operation.kind == Kind::kWrite) write_bytes_ += operation.byte_count;
  operations_.push_back(std::move(operation));
}

void ClientQueue::add_reply(std::string_view reply) {
  if (operations_.empty() || operations_.back().kind != Kind::kReply)
    add_operation({.byte_count = sizeof(Operation)});
  operations_.back().reply += reply;
  operations_.back().byte_count += reply.size();
  request_bytes_ += reply.size();
  reply_bytes_ += reply.size();
}

void ClientQueue::send_operations(TimePoint now, bool can_read) {
  is_held_ = false;
  if (is_draining_ || is_discarding_) return;
  if (sent_count_ == 0 && must_expire_) return expire_operations();
  const RouteTable& routes = host_->get_routes();
  for (; next_index_ < operations_.size() && !must_expire_; ++next_index_) {
    Operation& operation = operations_[next_index_];
    if (operation.kind == Kind::kPosition && operation.stage == Stage::kQueued && has_own_position_)
      finish_operation(operation, {});
    if (operation.stage == Stage::kQueued && is_cursor_lost(operation))
      answer_operation(operation, {}, std::string(operation.reply));
    if (operation.stage == Stage::kDone) continue;
    if ((!can_read && operation.reads_values && !operation.is_probe()) || !reply_window_.has_space(operation))
      return;
    std::optional<Route> route = routes.select_route(operation, client_index_);
    if (sent_count_ > 0) {
      if (route) route = join_route(operation, *route);
      if (!route) return;
    } else if (!route || (now < retry_time_ && routes.get_version() == refusal_route_version_)) {
      return hold_operations(now);
    }
    if (has_valid_watches(operation, *route)) {
      send_attempt(operation, *route, now);
    } else {
      std::string reply;
      resp::Writer(reply, operation.version).write_null_array();
      finish_operation(operation, reply);
    }
  }
}

std::optional<Route> ClientQueue::join_route(const Operation& operation, const Route& route) const {
  if (operation.is_probe() != is_probing_) return std::nullopt;
  if (operation.is_write_attempt()) {
    const bool can_join = route == route_ && sent_read_count_ == 0 && sent_write_bytes_ <= window_bytes_;
    return can_join ? std::optional(route) : std::nullopt;
  }
  const bool is_bulk = route.lane == link::Lane::kBulk;
  // The writes in flight will probably give the connection a position, so that POSITION needs no read.
  if (operation.kind == Kind::kPosition || is_bulk != (route_.lane == link::Lane::kBulk)) return std::nullopt;
  if (route.node_index == route_.node_index && route.epoch == route_.epoch) return route_;
  const bool can_divert = operation.target == Target::kStandby && route_.is_primary &&
                          !operation.is_blocking && diverted_count_ < kMaxDivertedCount;
  return can_divert ? std::optional(route_) : std::nullopt;
}

// Only the primary that started a watch knows every change since then.
bool ClientQueue::has_valid_watches(const Operation& operation, const Route& route) const {
  return !operation.is_write_attempt() || std::ranges::all_of(operation.watches, [&](const auto& watch) {
    return watch->epoch == route.epoch;
  });
}

void ClientQueue::send_attempt(Operation& operation, const Route& route, TimePoint now) {
  const bool is_write = operation.is_write_attempt();
  SITELOG_CHECK(!is_write || operation.is_idempotent || !operation.may_have_effect, "client_index={}",
                client_index_);
  SITELOG_CHECK(sent_count_ == 0 || (route == route_ && (!is_write || sent_read_count_ == 0)),
                "client_index={}", client_index_);
  if (sent_count_++ == 0) {
    // The window was the old primary's grant. With its burst credit, the clients' whole backlog would be
    // copied into the link before the new primary gets the first write.
    if (route.epoch != route_.epoch) window_bytes_ = execution::WriteAdmission::kMinDeepBytes;
    route_ = route;
    reply_index_ = next_index_;
    diverted_count_ = 0;
    progress_time_ = now;
    is_probing_ = operation.is_probe();
  }
  reply_window_.start_attempt(operation);
  link::Request header{
      .epoch = route.epoch,
      .min_position = operation.unconfirmed_position.value_or(
          operation.needs_min_position && !is_mutated("omit_min_position") ? min_position_ : Position{}),
      .credential_index = operation.credential_index,
      .client_index = client_index_,
      .max_reply_bytes = operation.max_reply_bytes,
      .is_resp3 = operation.version == resp::Version::kResp3,
      .allows_standby = operation.allows_standby};
  operation.stage = Stage::kSent;
  GatewayMetrics& counters = host_->get_counters();
  if (is_write) {
    header.previous_number = sent_write_bytes_ > 0 ? last_write_number_ : 0;
    header.backlog_bytes = static_cast<std::uint32_t>(write_bytes_);
    header.watch_count = static_cast<std::uint16_t>(operation.watches.size());
    sent_write_bytes_ += operation.byte_count;
    last_write_number_ = host_->send_request(route, header, operation);
    ++counters.write_count;
    return;
  }
  ++sent_read_count_;
  if (route.is_primary && operation.target == Target::kStandby) ++diverted_count_;
  ++(route.is_primary ? counters.primary_read_count : counters.standby_read_count);
  host_->send_request(route, header, operation);
  if (operation.is_blocking && !can_block_) host_->send_cancel(route, client_index_);
}

void ClientQueue::take_replies(std::string& output) {
  for (; !operations_.empty() && operations_.front().stage == Stage::kDone; operations_.pop_front()) {
    const Operation& operation = operations_.front();
    position_ = std::max(position_, operation.position);
    if (operation.kind == Kind::kPosition && operation.reply.empty())
      resp::Writer(output).write_position(position_);
    output += operation.reply;
    large_count_ -= operation.is_large ? 1 : 0;
    request_bytes_ -= operation.byte_count;
    reply_bytes_ -= operation.reply.size();
    if (next_index_ > 0) --next_index_;
    if (reply_index_ > 0) --reply_index_;
  }
  if (operations_.empty()) end_hold();
}

Operation& ClientQueue::end_attempt(TimePoint now) {
  SITELOG_CHECK(sent_count_ > 0, "client_index={}", client_index_);
  while (operations_[reply_index_].stage != Stage::kSent) ++reply_index_;
  Operation& operation = operations_[reply_index_++];
  operation.stage = Stage::kQueued;
  --sent_count_;
  reply_window_.end_attempt(operation);
  if (operation.is_write_attempt()) {
    sent_write_bytes_ -= operation.byte_count;
  } else {
    --sent_read_count_;
  }
  // The time in which a read blocks is no delay.
  if (operation.is_blocking && hold_start_time_) *hold_start_time_ += now - progress_time_;
  if (!operation.is_blocking && !hold_start_time_) hold_start_time_ = progress_time_;
  progress_time_ = now;
  return operation;
}

void ClientQueue::handle_reply(const link::Reply& reply, std::string_view body, TimePoint now) {
  Operation& operation = end_attempt(now);
  if (operation.reads_values) reply_window_.record_reply(body.size());
  if (is_discarding_) body = {};
  if (operation.is_write_attempt()) {
    window_bytes_ = reply.window_bytes;
    handle_write_reply(operation, reply, body);
  } else if (!is_draining_ || is_mutated("keep_read_behind_resend")) {
    // While draining, the read may have run before an operation that precedes it.
    operation.is_probe() ? handle_probe_reply(operation, reply) : handle_read_reply(operation, reply, body);
  } else if (!route_.is_primary && operation.target == Target::kStandby) {
    operation.target =
        Target::kPrimary;  // Or else each absent transfer of a pipeline would repeat all later reads.
  }
  is_draining_ |= operation.stage != Stage::kDone || is_disrupted_;
  if (is_draining_ && sent_count_ == 0) restart_sending(now);
}

void ClientQueue::handle_link_loss(TimePoint now) {
  // Otherwise: CLIENT KILL replies, and a write of the killed connection then leaves the old link's socket.
  if (sent_write_bytes_ > 0 && !is_mutated("release_client_before_fence"))
    fence_number_ = host_->get_fences().get_last_number();
  while (sent_count_ > 0) {
    Operation& operation = end_attempt(now);
    if (operation.is_write_attempt()) {
      handle_unknown_outcome(operation,
                             "the gateway lost its connection to the primary before the write was confirmed");
    }
  }
  is_disrupted_ = true;
  restart_sending(now);
}

void ClientQueue::handle_write_reply(Operation& operation, const link::Reply& reply, std::string_view body) {
  switch (reply.verdict) {
    case Verdict::kAnswered:
      return answer_operation(operation, reply, body);
    case Verdict::kUnauthenticated:
      is_rejected_ = true;
      [[fallthrough]];
    case Verdict::kFailed:
      if (operation.may_have_effect)
        return fail_operation(operation, "UNKNOWN the write was not confirmed, and its repetition failed");
      return answer_operation(operation, reply, body);
    case Verdict::kOutOfOrder:
      return;
    case Verdict::kTooLarge:
      return handle_large_reply(operation);
    case Verdict::kUnlogged:
      operation.is_unlogged = !operation.is_idempotent;
      operation.may_have_effect |= operation.is_idempotent;  // Its id may be in an unconfirmed record.
      is_disrupted_ = true;
      return;
    case Verdict::kUnconfirmed:
      operation.may_have_effect = is_disrupted_ = true;
      if (operation.is_idempotent) return;
      operation.unconfirmed_position = reply.position;
      operation.reply = body;
      return;
    case Verdict::kRefused:
    case Verdict::kMisrouted:
      return record_refusal(operation, reply, body);
    default:
      is_disrupted_ = true;
      return handle_unknown_outcome(operation, "the write was not confirmed");
  }
}

void ClientQueue::handle_unknown_outcome(Operation& operation, std::string_view reason) {
  // Otherwise: an INCR commits, its link ends before the reply, and the resend increments again.
  if (is_mutated("forget_lost_attempt")) return;
  operation.may_have_effect = true;
  if (!operation.is_idempotent) fail_operation(operation, fmt::format("UNKNOWN {}", reason));
}

void ClientQueue::handle_read_reply(Operation& operation, const link::Reply& reply, std::string_view body) {
  const bool has_primary_left = !route_.is_primary && operation.target == Target::kStandby;
  switch (reply.verdict) {
    case Verdict::kAnswered:
      if (operation.kind != Kind::kWatch) return answer_operation(operation, reply, body);
      operation.watches.front()->lsn = reply.position.lsn;
      operation.watches.front()->epoch = route_.epoch;
      min_position_ = std::max(min_position_, reply.position);
      return answer_operation(operation, {}, body);
    case Verdict::kFailed:
      return answer_operation(operation, reply, body);
    case Verdict::kTooLarge:
      return handle_large_reply(operation);
    case Verdict::kVoidPosition:  // A forced promotion has discarded what the client saw.
      position_ = min_position_ = {};
      has_own_position_ = false;
      return;
    case Verdict::kUnknownCursor:
      operation.reply = body;
      return skip_scan_node(operation);
    default:
      break;
  }
  if (has_primary_left) {
    operation.target = Target::kPrimary;
  } else if (operation.target == Target::kScanNode && !route_.is_primary) {
    skip_scan_node(operation);
  } else if (reply.verdict == Verdict::kUnauthenticated) {
    is_rejected_ = true;
    answer_operation(operation, reply, body);
  } else if (operation.is_blocking && !can_block_) {
    fail_operation(operation, "TRYAGAIN the gateway stopped waiting before a transaction arrived");
  } else if (!try_other_log_holder(operation)) {
    record_refusal(operation, reply, body);
  }
}

// A rebuilt node can be the primary before it has copied the old payloads. Returns false once every node has
// refused, so that the next round is delayed.
bool ClientQueue::try_other_log_holder(Operation& operation) {
  if (!operation.may_need_old_log) return false;
  if (route_.is_primary && operation.target == Target::kLogHolder) {
    operation.target = Target::kPrimary;
    operation.tried_node_mask = 0;
    return false;
  }
  operation.target = Target::kLogHolder;
  skip_scan_node(operation);
  return true;
}

// `operation` has just ended its attempt.
void ClientQueue::handle_large_reply(const Operation& operation) {
  reply_window_.record_reply(ReplyWindow::kMaxSmallReplyBytes);
  if (operation.max_reply_bytes != 0 && operation.max_reply_bytes < ReplyWindow::kMaxSmallReplyBytes) return;
  const std::size_t first_index = reply_index_ - 1;
  for (std::size_t index = first_index; index < std::min(operations_.size(), first_index + kLargeRunLength);
       ++index) {
    Operation& later = operations_[index];
    if ((index == first_index || later.reads_values) && !std::exchange(later.is_large, true)) ++large_count_;
  }
}

void ClientQueue::skip_scan_node(Operation& operation) {
  operation.tried_node_mask |= std::uint64_t{1} << route_.node_index;
}

bool ClientQueue::is_cursor_lost(const Operation& operation) const {
  return operation.target == Target::kScanNode && operation.tried_node_mask != 0 &&
         !operation.reply.empty() && !host_->get_routes().has_untried_node(operation.tried_node_mask);
}

void ClientQueue::handle_probe_reply(Operation& operation, const link::Reply& reply) {
  // Otherwise: a demoted primary reports a record that the next epoch has discarded, and the client gets OK.
  if (reply.verdict == Verdict::kAnswered || is_mutated("trust_unconfirmed_reply")) {
    const std::string body = std::move(operation.reply);
    return answer_operation(operation, {.position = *operation.unconfirmed_position, .is_latest_position = 1},
                            body);
  }
  if (reply.verdict != Verdict::kVoidPosition) return record_refusal(operation, reply, {});
  // The records of the later probes follow this one in the same epoch. Those in flight end as probes.
  for (Operation& later : operations_) {
    if (later.stage != Stage::kQueued || !later.is_probe()) continue;
    later.unconfirmed_position.reset();
    later.reply.clear();
    later.may_have_effect = false;
  }
}

void ClientQueue::record_refusal(Operation& operation, const link::Reply& reply, std::string_view body) {
  is_disrupted_ = true;
  // READONLY and REDIRECT name nodes, which mean nothing to a gateway's client.
  if (!operation.is_probe()) operation.reply = reply.verdict == Verdict::kRefused ? body : "";
}

void ClientQueue::answer_operation(Operation& operation, const link::Reply& reply, std::string_view body) {
  operation.position = reply.position;
  min_position_ = std::max(min_position_, reply.position);
  has_own_position_ |= reply.is_latest_position != 0;
  finish_operation(operation,
                   operation.kind == Kind::kPosition && reply.verdict == Verdict::kAnswered ? "" : body);
  if (!is_draining_) end_hold();
}

void ClientQueue::end_hold() {
  hold_start_time_.reset();
  retry_time_ = {};
  retry_delay_ = {};
}

void ClientQueue::finish_operation(Operation& operation, std::string_view reply) {
  SITELOG_CHECK(operation.stage == Stage::kQueued, "client_index={}", client_index_);
  operation.stage = Stage::kDone;
  operation.reply = reply;
  reply_bytes_ += reply.size();
  if (operation.kind == Kind::kWrite) write_bytes_ -= operation.byte_count;
}

void ClientQueue::fail_operation(Operation& operation, std::string_view error_line) {
  std::string reply;
  resp::Writer(reply).write_error(error_line);
  host_->get_counters().unknown_count += operation.may_have_effect || operation.is_unlogged ? 1 : 0;
  finish_operation(operation, reply);
}

void ClientQueue::restart_sending(TimePoint now) {
  bool may_later_write_have_effect = false;
  for (std::size_t index = next_index_; index-- > 0;) {
    Operation& operation = operations_[index];
    // It changed nothing, but now it could: SET k v NX finds k, a later DEL k survives, and the resent SET
    // succeeds.
    if (operation.is_unlogged && may_later_write_have_effect && operation.stage == Stage::kQueued &&
        !is_mutated("resend_unlogged_write"))
      fail_operation(operation, "UNKNOWN the write was not confirmed");
    operation.is_unlogged = false;
    may_later_write_have_effect |=
        operation.may_have_effect || (operation.kind == Kind::kWrite && operation.position != Position{});
    host_->get_counters().resend_count += operation.stage == Stage::kQueued ? 1 : 0;
  }
  next_index_ = reply_index_ = 0;
  is_draining_ = false;
  if (is_discarding_) return discard_operations();
  if (!std::exchange(is_disrupted_, false)) return;
  if (!hold_start_time_) hold_start_time_ = now;
  must_expire_ |= !can_hold_ || now - *hold_start_time_ >= host_->get_hold_timeout();
  retry_delay_ = std::clamp(2 * retry_delay_, kMinRetryDelay, kMaxRetryDelay);
  retry_time_ = now + retry_delay_;
  refusal_route_version_ = host_->get_routes().get_version();
}

void ClientQueue::hold_operations(TimePoint now) {
  if (!hold_start_time_) hold_start_time_ = now;
  const TimePoint deadline = *hold_start_time_ + host_->get_hold_timeout();
  if (!can_hold_ || now >= deadline) return expire_operations();
  if (retry_time_ <= now) retry_time_ = deadline;  // There is no route.
  if (retry_time_ == deadline) refusal_route_version_ = host_->get_routes().get_version();
  is_held_ = true;
}

// All fail together, so that a write cannot run because the one that it depends on was given up first.
void ClientQueue::expire_operations() {
  SITELOG_CHECK(sent_count_ == 0, "client_index={}", client_index_);
  const std::string limit =
      can_hold_ ? fmt::format("within hold_timeout ({})", format_duration(host_->get_hold_timeout()))
                : "before the client ended its input";
  for (Operation& operation : operations_) {
    if (operation.stage == Stage::kDone) continue;
    ++host_->get_counters().expired_count;
    has_expired_write_ |= operation.kind == Kind::kWrite;
    if (operation.may_have_effect && !is_mutated("expire_write_as_refused")) {
      fail_operation(operation, "UNKNOWN the write was not confirmed " + limit);
    } else if (!operation.reply.empty()) {
      finish_operation(operation, std::string(operation.reply));
    } else if (operation.kind == Kind::kWrite) {
      fail_operation(operation, "NOQUORUM no primary accepted the write " + limit);
    } else {
      fail_operation(operation, "TRYAGAIN no node served the read " + limit);
    }
  }
  next_index_ = 0;
  must_expire_ = false;
  end_hold();
}

void ClientQueue::stop_blocking() {
  if (std::exchange(can_block_, false) && sent_read_count_ > 0) host_->send_cancel(route_, client_index_);
}

void ClientQueue::stop_holding() {
  if (!std::exchange(can_hold_, false)) return;
  must_expire_ |= std::ranges::any_of(operations_, [](const Operation& operation) {
    return operation.is_blocking && operation.stage == Stage::kSent;
  });
  stop_blocking();
}

void ClientQueue::discard_operations() {
  if (!std::exchange(is_discarding_, true)) {
    for (Operation& operation : operations_) std::string().swap(operation.reply);
  }
  is_held_ = false;
  stop_blocking();
  if (sent_count_ > 0) return;
  operations_.clear();
  next_index_ = reply_index_ = request_bytes_ = reply_bytes_ = write_bytes_ = large_count_ = 0;
}

bool ClientQueue::is_stuck(TimePoint now) const {
  if (sent_count_ == 0 || now - progress_time_ < std::max(host_->get_hold_timeout(), kMinStuckDuration))
    return false;
  const auto oldest = std::ranges::find(operations_, Stage::kSent, &Operation::stage);
  return !oldest->is_blocking;
}

}  // namespace sitelog::gateway
