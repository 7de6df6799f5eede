#include "consensus/recovery/lease_policy.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/mutation.h"

namespace sitelog::consensus {
namespace {

// The monitors notice a node's start or loss at slightly different times.
constexpr Duration kResignationDelay = 500ms;
constexpr Duration kEntryInterval = 1s;
constexpr Duration kEntryLifetime = 3s;

// Higher is better. `Status` is a MonitorStatus or a MonitorObservation.
template <class Status>
std::tuple<bool, bool, bool, int> rank_monitor(const Status& status) {
  return {status.reaches_quorum(), !status.has_etcd_fault(), !status.is_pausing(),
          status.reachable_nodes_size()};
}

}  // namespace

void LeasePolicy::handle_read(const Observations& observations) {
  const std::optional<TimePoint> previous_read_time = std::exchange(read_time_, peers_.get_time());
  has_read_ = true;
  // Another monitor's write makes this one's fail, and their periods are equal.
  const auto stored = observations.monitors().find(name_);
  if (stored == observations.monitors().end() || stored->second.sequence() != own_entry_.sequence())
    next_entry_time_ = {};
  for (const auto& [name, observation] : observations.monitors()) {
    if (name == name_ || observation.sequence() == entries_[name].observation.sequence()) continue;
    StoredEntry& entry = entries_[name] = {.observation = observation};
    if (!previous_read_time) continue;
    entry.change_time = read_time_;
    entry.min_write_time = *previous_read_time;
    const TimePoint contact_time = entry.min_write_time - peers_.get_reachability_timeout();
    for (const std::string& node : observation.reachable_nodes()) {
      peers_.record_contact(node, contact_time);
      if (!contains_name(observation.empty_nodes(), node)) peers_.record_data_contact(node, contact_time);
    }
  }
}

bool LeasePolicy::is_current(const std::string& name, const StoredEntry& entry) const {
  const TimePoint now = peers_.get_time();
  if (!entry.change_time || now - *entry.change_time >= kEntryLifetime ||
      peers_.find_monitor(name) != nullptr)
    return false;
  // A monitor that could run a recovery does not defer to the last entry of one that has failed.
  return !reaches_quorum() || entry.min_write_time > now - peers_.get_silence(name) + kResignationDelay;
}

// A monitor that is paused again before its timers expire detects failures late.
void LeasePolicy::handle_pause(const config::TimeoutConfig& timeouts) {
  const TimePoint now = peers_.get_time();
  outranked_timer_.reset();
  own_entry_.set_is_pausing(now < pause_expiry_time_);
  pause_expiry_time_ = now + std::max(timeouts.failure_timeout, timeouts.site_loss_timeout);
}

void LeasePolicy::update(const RecoveryContext& context, bool is_holder, bool has_etcd_fault) {
  const auto old_rank = rank_monitor(own_entry_);
  // Otherwise: the holder's host loses large packets, so it renews its lease, and its claim never arrives.
  own_entry_.set_has_etcd_fault(has_etcd_fault && !is_mutated("keep_lease_despite_failed_calls"));
  *own_entry_.mutable_reachable_nodes() = peers_.get_reachable_nodes();
  if (peers_.get_time() >= pause_expiry_time_) own_entry_.set_is_pausing(false);
  own_entry_.clear_empty_nodes();
  NodeReports reports;
  for (const std::string& name : own_entry_.reachable_nodes()) {
    const NodeStatus* status = peers_.find_node(name);
    if (!is_data_contact(*status)) own_entry_.add_empty_nodes(name);
    Duration silence = peers_.get_silence(name);
    // A recovery also needs the direction from this monitor to the node.
    for (const Silence& entry : status->monitor_silences()) {
      if (entry.node() == name_)
        silence = std::max<Duration>(silence, std::chrono::milliseconds(entry.duration_ms()));
    }
    // Half the timeout, because kResignationDelay follows.
    if (silence >= peers_.get_reachability_timeout() / 2 || !context.membership.find_index(name)) continue;
    // An epoch that has just started, or a stalled disk, is no reason to move the lease.
    reports.emplace(name, make_current_report(context.record, name, *status));
  }
  const RecoveryDecision decision = decide_recovery(make_quorum_input(context, reports));
  own_entry_.set_reaches_quorum(decision || decision.error().reason() != RecoveryWait::MISSING_PROOF);
  const auto rank = rank_monitor(own_entry_);
  if (rank != old_rank) next_entry_time_ = std::min(next_entry_time_, peers_.get_time() + kEntryInterval / 5);

  should_publish_ = is_holder_ = is_holder;
  bool is_outranked = std::ranges::any_of(context.config.monitors, [&](const config::ProcessConfig& monitor) {
    const MonitorStatus* status = peers_.find_monitor(monitor.name);
    return status != nullptr && status->is_etcd_reachable() && rank_monitor(*status) > rank;
  });
  for (const auto& [name, entry] : entries_) {
    if (!is_current(name, entry)) continue;
    is_outranked |= rank_monitor(entry.observation) > rank;
    should_publish_ |=
        entry.observation.is_holder() &&
        std::ranges::any_of(own_entry_.reachable_nodes(), [&other = entry.observation](const auto& node) {
          return !contains_name(other.reachable_nodes(), node);
        });
  }
  outranked_timer_.update(is_outranked, peers_.get_time());
}

bool LeasePolicy::should_campaign() const {
  const bool can_act = (is_holder_ || reaches_quorum()) && !is_pausing();
  return !outranked_timer_.has_held_for(can_act ? kResignationDelay : Duration{});
}

void LeasePolicy::add_entry(Observations& observations) {
  next_entry_time_ = peers_.get_time() + kEntryInterval;
  has_read_ = false;
  MonitorObservation& entry = (*observations.mutable_monitors())[name_];
  own_entry_.set_sequence(entry.sequence() + 1);
  own_entry_.set_is_holder(is_holder_);
  entry = own_entry_;
}

}  // namespace sitelog::consensus
