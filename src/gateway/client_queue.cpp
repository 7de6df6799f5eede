#include "gateway/client_queue.h"

#include <algorithm>

#include "base/check.h"
#include "base/mutation.h"
#include "base/text.h"

namespace sitelog::gateway {
namespace {

using Evidence = Operation::Evidence;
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
// Exceeds read_timeout, within which a working node answers a read that waits.
constexpr Duration kMinStuckDuration = std::chrono::seconds(2);

}  // namespace

void ClientQueue::set_host(QueueHost& host, std::uint32_t client_index) {
  SITELOG_CHECK(sent_count_ == 0, "client_index={}", client_index_);
  host_ = &host;
  client_index_ = client_index;
  retry_time_ = {};
  fence_number_ = 0;
  for (Operation& operation : operations_) operation.tried_node_mask = operation.lacking_node_mask = 0;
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
  if (is_draining_ || (is_discarding_ && sent_count_ > 0)) return;
  if (sent_count_ == 0 && must_expire_) return expire_operations();
  const RouteTable& routes = host_->get_routes();
  for (; next_index_ < operations_.size() && !must_expire_; ++next_index_) {
    Operation& operation = operations_[next_index_];
    if (operation.kind == Kind::kPosition && operation.stage == Stage::kQueued && can_answer_position())
      finish_operation(operation, {});
    if (operation.stage == Stage::kQueued && operation.lacking_node_mask != 0 && !operation.reply.empty() &&
        routes.is_search_exhausted(operation))
      answer_operation(operation, {}, std::string(operation.reply));
    if (operation.stage == Stage::kDone) continue;
    // Otherwise: INCR gets UNKNOWN, the client's next GET misses it, and it commits afterwards.
    operation.is_barrier = needs_barrier_ && operation.kind != Kind::kWrite && operation.needs_min_position &&
                           !is_mutated("read_before_unknown_write");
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
  if (operation.is_probe() != is_probing_ || operation.is_barrier || is_awaiting_barrier_)
    return std::nullopt;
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
  return operation.kind != Kind::kWrite || operation.is_probe() ||
         std::ranges::all_of(operation.watches,
                             [&](const auto& watch) { return watch->epoch == route.epoch; });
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
    is_awaiting_barrier_ = operation.is_barrier;
  }
  reply_window_.start_attempt(operation);
  link::Request header{.epoch = route.epoch,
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
    header.watch_count = operation.is_barrier ? 0 : static_cast<std::uint16_t>(operation.watches.size());
    operation.allows_split |= operation.can_split && route.level < link::kResultLevel;
    header.must_decide = operation.can_split && !operation.allows_split;
    // Such a node needs it for POSITION inside a transaction that logs nothing.
    if (route.level < link::kResultLevel) header.min_position = min_position_;
    credential_index_ = operation.credential_index;
    sent_write_bytes_ += operation.byte_count;
    last_write_number_ = host_->send_request(route, header, operation);
    ++counters.write_count;
    return;
  }
  if (operation.is_probe()) {
    header.min_position = *operation.unconfirmed_position;
  } else if (operation.needs_min_position && !is_mutated("omit_min_position")) {
    operation.min_position = std::max(min_position_, operation.attempt_position.value_or(Position{}));
    header.min_position = operation.min_position;
    header.allows_standby = operation.allows_standby || operation.attempt_position.has_value();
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
  if (operation.is_blocking && !operation.is_barrier && now - progress_time_ >= kMinStuckDuration) {
    end_hold();  // The node was serving the read, so an earlier outage has ended.
  } else if (!hold_start_time_) {
    hold_start_time_ = progress_time_;
  }
  progress_time_ = now;
  return operation;
}

void ClientQueue::handle_reply(const link::Reply& reply, std::string_view body, TimePoint now) {
  Operation& operation = end_attempt(now);
  if (operation.reads_values) reply_window_.record_reply(body.size());
  if (is_discarding_) body = {};
  if (operation.is_barrier) {
    handle_barrier_reply(operation, reply, body);
  } else if (operation.is_write_attempt()) {
    window_bytes_ = reply.window_bytes;
    handle_write_reply(operation, reply, body);
  } else if (!is_draining_ || is_mutated("keep_read_behind_resend")) {
    // While draining, the read may have run before an operation that precedes it.
    operation.is_probe() ? handle_probe_reply(operation, reply) : handle_read_reply(operation, reply, body);
  } else if (!route_.is_primary && operation.target == Target::kStandby) {
    // Or else each absent transfer of a pipeline would repeat all later reads.
    operation.target = Target::kFallback;
  }
  is_draining_ |= operation.stage != Stage::kDone || is_disrupted_;
  if (is_draining_ && sent_count_ == 0) restart_sending(now);
}

void ClientQueue::handle_link_loss(TimePoint now) {
  // Otherwise: the session moves to a thread whose links carry no fence, its next write or its barrier is
  // answered, and the lost write then leaves the old link's socket.
  if (sent_write_bytes_ > 0 && !is_mutated("release_client_before_fence"))
    fence_number_ = host_->get_fences().get_last_number();
  const bool was_stuck = is_stuck(now);
  while (sent_count_ > 0) {
    Operation& operation = end_attempt(now);
    if (operation.kind == Kind::kWrite && !operation.is_probe()) {
      handle_unknown_outcome(operation,
                             "the gateway lost its connection to the primary before the write was confirmed");
    } else if (was_stuck && operation.target == Target::kStandby) {
      operation.target = Target::kFallback;
    }
  }
  is_disrupted_ = true;
  restart_sending(now);
}

void ClientQueue::handle_write_reply(Operation& operation, const link::Reply& reply, std::string_view body) {
  switch (reply.verdict) {
    case Verdict::kAnswered:
      if (reply.is_immutable == 0) operation.evidence = Evidence::kConfirmed;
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
    case Verdict::kWouldSplit:
      operation.allows_split = true;
      return;
    case Verdict::kUnreadable:
      write_bytes_ -= operation.byte_count;
      convert_to_lookup(operation);
      operation.attempt_position.reset();
      return handle_missing_log(operation, reply, body);
    case Verdict::kUnlogged:
      operation.may_have_effect |= operation.is_idempotent;  // Its id may be in an unconfirmed record.
      is_disrupted_ = true;
      if (operation.is_idempotent) return;
      operation.evidence = Evidence::kUnlogged;
      operation.attempt_position = reply.position;
      operation.reply = route_.level >= link::kResultLevel ? body : "";
      return;
    case Verdict::kUnconfirmed:
      operation.may_have_effect = operation.may_have_record = is_disrupted_ = true;
      operation.evidence = Evidence::kLogged;
      operation.attempt_position = reply.position;
      if (operation.is_repeatable()) return;
      operation.unconfirmed_position = reply.position;
      operation.reply = body;
      return;
    case Verdict::kRefusedRetry:
      needs_barrier_ = true;  // The client may get UNKNOWN for a record of another connection.
      operation.may_have_effect |= operation.is_idempotent;
      [[fallthrough]];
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
  operation.may_have_effect = operation.may_have_record = true;
  operation.evidence = Evidence::kLost;
  if (!operation.is_repeatable()) fail_operation(operation, fmt::format("UNKNOWN {}", reason));
}

void ClientQueue::handle_barrier_reply(Operation& operation, const link::Reply& reply,
                                       std::string_view body) {
  if (reply.verdict == Verdict::kAnswered) {
    needs_barrier_ = has_undecided_record_ = false;
    position_ = min_position_ = std::max(min_position_, reply.position);
    end_hold();
  } else if (reply.verdict == Verdict::kFailed || reply.verdict == Verdict::kUnauthenticated) {
    is_rejected_ |= reply.verdict == Verdict::kUnauthenticated;
    if (is_discarding_) has_undecided_record_ = false;  // No other credential is at hand.
    finish_operation(operation, body);
    is_draining_ = true;
  } else {
    is_disrupted_ = true;
  }
}

void ClientQueue::handle_read_reply(Operation& operation, const link::Reply& reply, std::string_view body) {
  switch (reply.verdict) {
    case Verdict::kAnswered:
      if (operation.kind == Kind::kPosition) {
        position_epoch_ = route_.epoch;
        // The read has only checked the connection's own position.
        return answer_operation(operation, has_own_position_ ? link::Reply{} : reply, {});
      }
      if (operation.kind != Kind::kWatch) return answer_operation(operation, reply, body);
      operation.watches.front()->lsn = reply.position.lsn;
      operation.watches.front()->epoch = route_.epoch;
      min_position_ = std::max(min_position_, reply.position);
      return answer_operation(operation, {}, body);
    case Verdict::kFailed:
      return answer_operation(operation, reply, body);
    case Verdict::kTooLarge:
      return handle_large_reply(operation);
    case Verdict::kVoidPosition:
      return handle_void_position(operation);
    case Verdict::kUnknownCursor:
      operation.reply = body;
      return skip_node(operation, /*is_lacking=*/true);
    case Verdict::kTrimmed:
    case Verdict::kUnreadable:
      return handle_missing_log(operation, reply, body);
    default:
      return handle_read_refusal(operation, reply, body);
  }
}

// Only the primary's opinion of a password counts. Every other refusal here may end at any time.
void ClientQueue::handle_read_refusal(Operation& operation, const link::Reply& reply, std::string_view body) {
  const bool is_unauthenticated = reply.verdict == Verdict::kUnauthenticated;
  if (is_unauthenticated && route_.is_primary) {
    is_rejected_ = true;
    answer_operation(operation, reply, body);
  } else if (operation.target == Target::kStandby && !route_.is_primary) {
    operation.target = Target::kFallback;
    operation.tried_node_mask |= std::uint64_t{1} << route_.node_index;
  } else if (operation.is_blocking && !can_block_) {
    fail_operation(operation, "TRYAGAIN the gateway stopped waiting before a transaction arrived");
  } else if (operation.searches_nodes()) {
    skip_node(operation, /*is_lacking=*/is_unauthenticated);
  } else if (operation.target == Target::kFallback && !route_.is_primary) {
    skip_node(operation, /*is_lacking=*/false);
  } else {
    record_refusal(operation, reply, body);
    // Such a node does not say whether it lacks the log.
    if (!operation.may_need_old_log || route_.level >= link::kResultLevel) return;
    operation.target = Target::kLogHolder;
    skip_node(operation, /*is_lacking=*/false);
  }
}

// Nodes trim independently, and a rebuilt one can be the primary before it has copied the old payloads. Keeps
// the error that makes a consumer skip the least, for the case that every node lacks the log.
void ClientQueue::handle_missing_log(Operation& operation, const link::Reply& reply, std::string_view body) {
  Lsn retained_lsn;
  if (reply.verdict == Verdict::kTrimmed && body.size() >= sizeof(Lsn)) {
    retained_lsn = load_value<Lsn>(body.data());
    body.remove_prefix(sizeof(Lsn));
  }
  if (retained_lsn < operation.retained_lsn) {
    operation.retained_lsn = retained_lsn;
    operation.reply = body;
  }
  if (!operation.attempt_position) operation.attempt_position = reply.position;
  operation.target = Target::kLogHolder;
  skip_node(operation, /*is_lacking=*/true);
}

void ClientQueue::skip_node(Operation& operation, bool is_lacking) {
  (is_lacking ? operation.lacking_node_mask : operation.tried_node_mask) |= std::uint64_t{1}
                                                                            << route_.node_index;
  const std::uint64_t open_mask =
      host_->get_routes().get_candidate_mask(operation) & ~operation.lacking_node_mask;
  if (open_mask == 0 || (open_mask & ~operation.tried_node_mask) != 0) return;
  operation.tried_node_mask = 0;
  is_disrupted_ = true;  // Delays the next round.
}

// A forced promotion has discarded what the client saw. The barrier finds a position that covers the rest.
void ClientQueue::handle_void_position(Operation& operation) {
  operation.attempt_position.reset();
  operation.lacking_node_mask = 0;
  if (min_position_ > operation.min_position) return;  // An earlier operation has brought a newer one.
  position_ = min_position_ = {};
  for (Operation& other : operations_) other.position = {};
  has_own_position_ = false;
  needs_barrier_ = true;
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

void ClientQueue::handle_probe_reply(Operation& operation, const link::Reply& reply) {
  // Otherwise: a demoted primary reports a record that the next epoch has discarded, and the client gets OK.
  if (reply.verdict == Verdict::kAnswered || is_mutated("trust_unconfirmed_reply")) {
    const std::string body = std::move(operation.reply);
    const bool has_own_record = operation.attempt_position == operation.unconfirmed_position;
    min_position_ = std::max(min_position_, reply.position);  // It covers any payload expiry in `body`.
    return answer_operation(
        operation, {.position = operation.attempt_position.value(), .is_latest_position = has_own_record},
        body);
  }
  if (reply.verdict == Verdict::kFailed || reply.verdict == Verdict::kUnauthenticated) {
    is_rejected_ |= reply.verdict == Verdict::kUnauthenticated;
    return fail_operation(
        operation, "UNKNOWN the write was not confirmed, and its user may no longer ask for its outcome");
  }
  if (reply.verdict != Verdict::kVoidPosition) return record_refusal(operation, reply, {});
  // The records of the later probes follow this one in the same epoch. Those in flight end as probes.
  for (Operation& later : operations_) {
    if (later.stage != Stage::kQueued || !later.is_probe()) continue;
    later.unconfirmed_position.reset();
    later.reply.clear();
    later.may_have_effect = later.is_idempotent;  // Such a write may have had earlier attempts.
  }
}

void ClientQueue::record_refusal(Operation& operation, const link::Reply& reply, std::string_view body) {
  is_disrupted_ = true;
  // READONLY and REDIRECT name nodes, which mean nothing to a gateway's client.
  if (!operation.is_probe())
    operation.reply =
        reply.verdict == Verdict::kRefused || reply.verdict == Verdict::kRefusedRetry ? body : "";
}

void ClientQueue::answer_operation(Operation& operation, const link::Reply& reply, std::string_view body) {
  operation.position = reply.position;
  min_position_ = std::max(min_position_, reply.position);
  has_own_position_ |= reply.is_latest_position != 0;
  finish_operation(operation, body);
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
  if (operation.may_have_effect) {
    ++host_->get_counters().unknown_count;
    has_undecided_record_ |= operation.may_have_record;
    if (!std::exchange(needs_barrier_, true)) reopen_positions();
    is_draining_ = true;
  }
  finish_operation(operation, reply);
}

// Only a node knows whether a new epoch has kept the position.
bool ClientQueue::can_answer_position() const {
  return has_own_position_ && !needs_barrier_ &&
         std::max(position_epoch_, min_position_.epoch) >= host_->get_routes().get_newest_epoch();
}

void ClientQueue::reopen_positions() {
  bool follows_open_operation = false;
  for (Operation& operation : operations_) {
    follows_open_operation |= operation.stage != Stage::kDone;
    if (follows_open_operation && operation.kind == Kind::kPosition && operation.stage == Stage::kDone &&
        operation.reply.empty())
      operation.stage = Stage::kQueued;
  }
}

// A write that changed nothing has no record to ask for, and now it could change something: SET k v NX finds
// k, a later DEL k survives, and the resent SET succeeds. So it shares the fate of the next write with a
// record. If that commits, the epoch was current and its reply is true. If not, no later write has had an
// effect.
void ClientQueue::resolve_unlogged_writes() {
  Evidence later_evidence = Evidence::kNone;
  Position later_position;
  for (std::size_t index = next_index_; index-- > 0;) {
    Operation& operation = operations_[index];
    const Evidence evidence = std::exchange(operation.evidence, Evidence::kNone);
    if (evidence == Evidence::kNone) continue;
    if (evidence != Evidence::kUnlogged) {
      if (later_evidence != Evidence::kConfirmed) later_evidence = evidence;
      later_position = operation.attempt_position.value_or(Position{});
    } else if (later_evidence == Evidence::kNone || is_mutated("resend_unlogged_write")) {
      operation.reply.clear();
    } else if (later_evidence == Evidence::kLost || operation.reply.empty()) {
      operation.may_have_effect = true;
      fail_operation(operation, "UNKNOWN the write was not confirmed");
    } else if (later_evidence == Evidence::kConfirmed) {
      answer_operation(operation, {.position = *operation.attempt_position}, std::string(operation.reply));
    } else {
      operation.may_have_effect = true;
      operation.unconfirmed_position = later_position;
    }
  }
}

void ClientQueue::restart_sending(TimePoint now) {
  resolve_unlogged_writes();
  for (std::size_t index = 0; index < next_index_; ++index)
    host_->get_counters().resend_count += operations_[index].stage == Stage::kQueued ? 1 : 0;
  reopen_positions();
  next_index_ = reply_index_ = 0;
  is_draining_ = false;
  if (is_discarding_) discard_operations();
  if (!std::exchange(is_disrupted_, false)) return;
  if (!hold_start_time_) hold_start_time_ = now;
  must_expire_ |= !is_discarding_ && (!can_hold_ || now - *hold_start_time_ >= host_->get_hold_timeout());
  retry_delay_ = std::clamp(2 * retry_delay_, kMinRetryDelay, kMaxRetryDelay);
  retry_time_ = now + retry_delay_;
  refusal_route_version_ = host_->get_routes().get_version();
}

void ClientQueue::hold_operations(TimePoint now) {
  if (!hold_start_time_ || is_discarding_) hold_start_time_ = now;
  const TimePoint deadline = *hold_start_time_ + host_->get_hold_timeout();
  if (!is_discarding_ && (!can_hold_ || now >= deadline)) return expire_operations();
  if (retry_time_ <= now) retry_time_ = deadline;  // There is no route.
  if (retry_time_ == deadline) refusal_route_version_ = host_->get_routes().get_version();
  is_held_ = true;
}

// All fail together, so that a write cannot run because the one that it depends on was given up first. But
// reads that no node has served do not fail the writes behind them, if the primary accepts writes.
void ClientQueue::expire_operations() {
  SITELOG_CHECK(sent_count_ == 0, "client_index={}", client_index_);
  const std::string limit =
      can_hold_ ? fmt::format("within hold_timeout ({})", format_duration(host_->get_hold_timeout()))
                : "before the client ended its input";
  const RouteTable& routes = host_->get_routes();
  const bool is_writable = can_hold_ && routes.get_primary_index() &&
                           routes.get_status(*routes.get_primary_index())->is_writable != 0;
  std::size_t failed_count = 0;
  bool has_failed_write = false;
  for (Operation& operation : operations_) {
    if (operation.stage == Stage::kDone) continue;
    if (operation.kind == Kind::kWrite && is_writable && failed_count > 0 && !has_failed_write) break;
    ++failed_count;
    has_failed_write |= operation.kind == Kind::kWrite;
    ++host_->get_counters().expired_count;
    if (operation.may_have_effect && !is_mutated("expire_write_as_refused")) {
      fail_operation(operation, "UNKNOWN the write was not confirmed " + limit);
    } else if (!operation.reply.empty() &&
               operation.lacking_node_mask == 0) {  // Or else only some nodes say so.
      finish_operation(operation, std::string(operation.reply));
    } else if (operation.kind == Kind::kWrite) {
      fail_operation(operation, "NOQUORUM no primary accepted the write " + limit);
    } else {
      fail_operation(operation, "TRYAGAIN no node served the read " + limit);
    }
  }
  has_expired_write_ |= has_failed_write;
  next_index_ = 0;
  must_expire_ = is_draining_ = false;
  end_hold();
  is_held_ = !has_failed_write && write_bytes_ > 0;  // Their turn is now.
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
  is_held_ = must_expire_ = false;
  stop_blocking();
  if (sent_count_ > 0) return;
  // Otherwise: CLIENT KILL replies, and a logged write of the killed connection commits afterwards.
  has_undecided_record_ |= std::ranges::any_of(operations_, [](const Operation& operation) {
    return operation.stage != Stage::kDone && operation.may_have_record;
  });
  needs_barrier_ = has_undecided_record_;  // Or else each retry on a new connection would outlast an outage.
  operations_.clear();
  next_index_ = reply_index_ = request_bytes_ = reply_bytes_ = write_bytes_ = large_count_ = 0;
  if (!needs_barrier_ || is_mutated("read_before_unknown_write")) return;
  add_operation({.kind = Kind::kRead,
                 .stage = Stage::kQueued,
                 .credential_index = credential_index_,
                 .byte_count = sizeof(Operation)});
}

// Abandoning the primary fails other clients' writes, so only a write may cause it. Any other node has only
// reads, which can go elsewhere, and writes of an epoch that has ended.
bool ClientQueue::is_stuck(TimePoint now) const {
  if (sent_count_ == 0 || now - progress_time_ < kMinStuckDuration) return false;
  const RouteTable& routes = host_->get_routes();
  const Operation& oldest = *std::ranges::find(operations_, Stage::kSent, &Operation::stage);
  const bool is_overdue = now - progress_time_ >= host_->get_hold_timeout();
  if (routes.get_primary_index() == route_.node_index) return is_overdue && oldest.is_write_attempt();
  const link::Status* status = routes.get_status(route_.node_index);
  if (oldest.is_blocking) return status != nullptr && status->is_current == 0;
  return is_overdue || (!oldest.searches_nodes() && routes.get_primary_index());
}

}  // namespace sitelog::gateway
