#include "consensus/recovery/silence_detector.h"

#include <algorithm>
#include <array>
#include <set>

#include "base/mutation.h"

namespace sitelog::consensus {
namespace {

using std::chrono::milliseconds;

// By the number of earlier fast failovers. `failure_timeout` follows.
constexpr auto kBackoffFactors = std::to_array({1, 1, 4});
// A site is silent if only its link stalls, which is more common than a pause of one host.
constexpr int kSiteSilenceFactor = 2;

// A process sends at least three statuses in each `silence_timeout`, so it has missed one after this time.
Duration get_status_timeout(const config::TimeoutConfig& timeouts) {
  return timeouts.silence_timeout * 2 / 3;
}

std::size_t get_primary_index(const RecoveryContext& context) {
  return context.membership.find_index(context.record.primary()).value();
}

// Returns the status of the other monitor `name`, unless it has missed one.
const MonitorStatus* find_recent_monitor(const RecoveryContext& context, const std::string& name) {
  return context.peers.get_silence(name) < get_status_timeout(context.config.timeouts)
             ? context.peers.find_monitor(name)
             : nullptr;
}

}  // namespace

Duration get_silence_timeout(const config::TimeoutConfig& timeouts, const ClusterRecord& record) {
  // Otherwise stalls that hit every primary, as under overload, would cause a failover each.
  const std::size_t index = is_mutated("skip_silence_backoff") ? 0 : record.fast_failover_count();
  return index < kBackoffFactors.size()
             ? std::min(timeouts.silence_timeout * kBackoffFactors.at(index), timeouts.failure_timeout)
             : timeouts.failure_timeout;
}

void SilenceDetector::expire_silent_nodes(const config::TimeoutConfig& timeouts, PeerTable& peers) {
  for (const std::string& name : peers.get_reachable_nodes()) {
    // Otherwise the recovery would wait for the reports of standbys that failed with the primary.
    if (peers.get_silence(name) >= get_status_timeout(timeouts) && !is_mutated("await_silent_nodes"))
      peers.expire_status(name);
  }
}

SilenceDetector::Tally SilenceDetector::count_votes(const RecoveryContext& context) const {
  const Duration timeout = context.config.timeouts.silence_timeout;
  const TimePoint now = context.peers.get_time();
  Tally tally;
  TimePoint ping_time = TimePoint::min();
  for (std::size_t index = 0; index < context.membership.size(); ++index) {
    const std::string& name = context.membership[index].name;
    const NodeStatus* status = context.find_registered_node(name);
    if (status == nullptr || !status->has_vote() || status->epoch() != context.record.epoch()) continue;
    const Vote& vote = status->vote();
    const auto clock = std::ranges::find(vote.monitor_clocks(), name_, &MonitorClock::monitor);
    if (clock == vote.monitor_clocks().end()) continue;
    // Otherwise: votes wait on a slow link or in the sockets of a paused monitor, which then replaces a
    // primary that has resumed.
    TimePoint vote_time = now - context.peers.get_silence(name);
    if (!is_mutated("date_vote_by_arrival"))
      vote_time = std::min(vote_time, TimePoint(std::chrono::microseconds(clock->clock_us())));
    if (vote_time <= now - timeout) continue;

    const rule::NodeSet node = rule::make_node_set(index);
    const Duration silence = milliseconds(vote.silence_ms());
    tally.silence = tally.voters == 0 ? silence : std::min(tally.silence, silence);
    tally.voters |= node;
    if (silence >= timeout) tally.silent_voters |= node;
    if (vote.is_flush_stalled()) tally.stalled_voters |= node;
    if (vote.has_ping() && vote_time - silence > ping_time) {
      ping_time = vote_time - silence;
      tally.ping = vote.ping();
    }
  }
  return tally;
}

// Whether the primary is heard, and its disk or its connections keep it from committing.
bool SilenceDetector::is_primary_blocked(const RecoveryContext& context) const {
  if (!tally_.ping.is_blocked()) return false;
  const rule::NodeSet connected_nodes =
      context.membership.get_all_nodes() & ~tally_.ping.unreachable_nodes() & ~tally_.silent_voters;
  return tally_.ping.is_flush_stalled() ||
         !context.membership.get_rule().is_satisfied(get_primary_index(context), connected_nodes);
}

void SilenceDetector::update_votes(const RecoveryContext& context) {
  const ClusterRecord& record = context.record;
  const TimePoint now = context.peers.get_time();
  const bool has_primary = record.epoch() != 0 && record.epoch() == record.fence_epoch();
  tally_ = has_primary && context.config.timeouts.has_fast_failover() ? count_votes(context) : Tally{};
  if (std::exchange(fence_epoch_, record.fence_epoch()) != record.fence_epoch()) blocked_timer_.reset();
  if (std::exchange(failover_count_, record.fast_failover_count()) != record.fast_failover_count())
    quiet_timer_.reset();

  const bool is_blocked = is_primary_blocked(context);
  blocked_timer_.update(is_blocked, now);
  // Otherwise: a link between the sites heals, and a standby's connections recover before the primary's.
  if (is_mutated("forget_shared_blockage")) is_blockage_shared_ = false;
  is_blockage_shared_ = is_blocked && (is_blockage_shared_ || !plan_replacement(context));
  const bool is_silent = tally_.voters != 0 && tally_.voters == tally_.silent_voters;
  quiet_timer_.update(is_mutated("reset_backoff_during_stalls") || (!is_silent && !is_blocked), now);
}

// Returns a plan in which the voters commit at once, with neither the primary nor a silent connection.
std::optional<RecoveryPlan> SilenceDetector::plan_replacement(const RecoveryContext& context) const {
  const config::TimeoutConfig& timeouts = context.config.timeouts;
  PeerTable peers = context.peers;
  expire_silent_nodes(timeouts, peers);
  peers.expire_status(context.record.primary());
  // Otherwise a stall of a disk that all nodes share would replace the primary.
  if (!is_mutated("count_stalled_voters")) {
    for (const std::string& name : context.membership.get_names(tally_.stalled_voters))
      peers.expire_status(name);
  }
  RecoveryContext probe_context{context.config, context.record, context.membership, peers,
                                context.known_commit_lsn};
  probe_context.earlier_commit_lsn = context.earlier_commit_lsn;
  probe_context.max_connection_silence = timeouts.silence_timeout;
  Result<RecoveryPlan> plan = probe_recovery(probe_context, {});
  return plan && plan->can_meet_rule ? std::optional(std::move(*plan)) : std::nullopt;
}

// Whether a standby or a monitor in the primary's site misses the primary, which no slow link explains.
bool SilenceDetector::has_local_witness(const RecoveryContext& context, Duration timeout) const {
  const std::string& primary = context.record.primary();
  const std::size_t primary_index = get_primary_index(context);
  const QuorumRules& rules = context.membership.get_quorum_rules();
  if ((tally_.voters & rules.expand_to_sites(rule::make_node_set(primary_index))) != 0) return true;

  // A monitor hears only the statuses, and not the pings.
  const Duration min_silence = timeout - context.config.timeouts.heartbeat_interval;
  return std::ranges::any_of(context.config.monitors, [&](const config::ProcessConfig& monitor) {
    if (monitor.site != context.membership[primary_index].site) return false;
    if (monitor.name == name_) return context.peers.get_silence(primary) >= min_silence;
    const MonitorStatus* status = find_recent_monitor(context, monitor.name);
    if (status == nullptr) return false;
    const auto silence = std::ranges::find(status->node_silences(), primary, &Silence::node);
    return silence == status->node_silences().end() || milliseconds(silence->duration_ms()) >= min_silence;
  });
}

bool SilenceDetector::has_two_observing_sites(const RecoveryContext& context) const {
  std::set<std::string> sites{site_};
  for (std::size_t index = 0; index < context.membership.size(); ++index) {
    if (rule::contains(tally_.voters, index)) sites.insert(context.membership[index].site);
  }
  for (const config::ProcessConfig& monitor : context.config.monitors) {
    if (find_recent_monitor(context, monitor.name) != nullptr) sites.insert(monitor.site);
  }
  return sites.size() >= 2;
}

// Whether the standbys that this monitor does not hear could still be acknowledging the primary's commits.
bool SilenceDetector::may_commit_without_voters(const RecoveryContext& context) const {
  const rule::NodeSet other_nodes = context.membership.select_nodes([&](std::size_t index) {
    return !rule::contains(tally_.voters, index) &&
           !context.peers.is_refusing(context.membership[index].name);
  });
  return make_newest_view_quorum(context).is_commit_set(other_nodes);
}

bool SilenceDetector::is_silence_confirmed(const RecoveryContext& context, Duration timeout) const {
  if (tally_.voters == 0 || tally_.silence < timeout || may_commit_without_voters(context)) return false;
  if (has_local_witness(context, timeout)) return plan_replacement(context).has_value();

  const bool is_site_lost = context.peers.is_required_site_lost(context.membership);
  const Duration site_silence =
      std::min(tally_.silence, context.peers.get_common_silence(context.record.primary()));
  // Otherwise a stall of the link to one site would move the primary.
  if (!is_site_lost && !is_mutated("trust_remote_votes") &&
      (site_silence < kSiteSilenceFactor * timeout || !has_two_observing_sites(context)))
    return false;
  const auto plan = plan_replacement(context);
  return plan && (is_site_lost || !plan->membership.get_configuration().is_site_loss_rule_active());
}

std::optional<Operation> SilenceDetector::find_failover(const RecoveryContext& context) const {
  const Duration timeout = get_silence_timeout(context.config.timeouts, context.record);
  if (timeout >= context.config.timeouts.failure_timeout) return std::nullopt;
  const std::string& primary = context.record.primary();
  Operation operation;
  if (is_silence_confirmed(context, timeout)) {
    operation.set_cause(fmt::format("primary {} was silent for {} ms", primary, to_milliseconds(timeout)));
  } else if (blocked_timer_.has_held_for(timeout) && !is_blockage_shared_) {
    operation.set_cause(fmt::format("primary {} could not commit", primary));
  } else {
    return std::nullopt;
  }
  operation.set_trigger(RECOVERY_TRIGGER_FAST_FAILOVER);
  operation.set_replaced_primary(primary);
  return operation;
}

std::optional<ClusterRecord> SilenceDetector::find_backoff_reset(const ClusterRecord& record) const {
  if (record.fast_failover_count() == 0 || record.fence_epoch() != record.epoch() ||
      !quiet_timer_.has_held_for(kBackoffResetDelay))
    return std::nullopt;
  ClusterRecord next_record = record;
  next_record.set_version(record.version() + 1);
  next_record.clear_fast_failover_count();
  return next_record;
}

bool SilenceDetector::is_monitor_lost(const RecoveryContext& context,
                                      const config::ProcessConfig& monitor) const {
  const Duration timeout = context.config.timeouts.silence_timeout;
  // Without a vote, this monitor may be the one that is cut off.
  if (tally_.voters == 0 || context.peers.get_silence(monitor.name) < timeout) return false;
  if (context.peers.get_common_silence(context.record.primary()) >= timeout) return true;
  const Membership& membership = context.membership;
  const NameList site_nodes = membership.get_names(
      membership.select_nodes([&](std::size_t index) { return membership[index].site == monitor.site; }));
  return !site_nodes.empty() && std::ranges::all_of(site_nodes, [&](const std::string& name) {
    return context.peers.get_common_silence(name) >= kSiteSilenceFactor * timeout;
  });
}

}  // namespace sitelog::consensus
