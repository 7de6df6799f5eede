#include "consensus/replica/node_freshness.h"

#include <utility>

namespace sitelog::consensus {
namespace {

// A standby waits this much longer for a silent primary, so that a failover does not interrupt its readers.
constexpr Duration kFailoverAllowance = 750ms;

}  // namespace

NodeFreshness::NodeFreshness(const config::Config& config, TimePoint now) : config_(config), evidence_(now) {}

// A message that waited in a socket during a pause is older than its `age_ms` says.
bool NodeFreshness::may_predate_pause(TimePoint now) const { return now - resume_time_ < kTickInterval; }

void NodeFreshness::handle_monitor_confirmation(const EpochConfirmation& confirmation, TimePoint now) {
  if (!may_predate_pause(now)) evidence_.merge_confirmation(confirmation, now);
}

void NodeFreshness::handle_primary_confirmation(const EpochConfirmation& confirmation, TimePoint now) {
  if (may_predate_pause(now)) return;
  evidence_.merge_confirmation(confirmation, now);
  if (confirmation.fence_epoch() == evidence_.get_fence_epoch()) primary_contact_time_ = now;
}

void NodeFreshness::update_verdict(const ClusterRecord& record, const Membership& membership,
                                   std::optional<rule::NodeSet> counted_voters,
                                   const std::map<std::string, PeerState>& peer_states, TimePoint now) {
  evidence_.set_fence_epoch(record.fence_epoch(), now);
  if (std::exchange(epoch_, record.epoch()) != record.epoch()) {
    evidence_.confirm_at(now);
    acknowledging_nodes_ = 0;
    round_start_time_ = primary_contact_time_ = now;
  }
  if (counted_voters) {
    primary_contact_time_ = now;
    if (membership.get_rule().is_satisfied(membership.find_index(record.primary()).value(),
                                           acknowledging_nodes_ & *counted_voters)) {
      evidence_.confirm_at(std::exchange(round_start_time_, now));
      acknowledging_nodes_ = 0;
    }
  }

  const bool is_expired = evidence_.is_expired(config_.timeouts, now);
  // After a pause, the peers get time to confirm the epoch before the clients lose their connections.
  is_isolated_ = is_expired && now - resume_time_ > kPauseThreshold && !have_monitors_stopped(peer_states);
  if (is_expired) {
    stale_reason_ = fmt::format("it cannot confirm that epoch {} is current", epoch_);
  } else if (now - primary_contact_time_ > get_confirmation_timeout(config_.timeouts) + kFailoverAllowance) {
    stale_reason_ = fmt::format("it does not hear from the primary of epoch {}", epoch_);
  } else {
    stale_reason_.clear();
  }
}

// Clients that left then could not find any node. If the nodes refuse too, the cause is rather a firewall.
bool NodeFreshness::have_monitors_stopped(const std::map<std::string, PeerState>& peer_states) const {
  const auto is_refusing = [&](const config::ProcessConfig& monitor) {
    const auto entry = peer_states.find(monitor.name);
    return entry != peer_states.end() && entry->second == PeerState::kRefused;
  };
  return std::ranges::all_of(config_.monitors, is_refusing) &&
         std::ranges::any_of(peer_states,
                             [](const auto& entry) { return entry.second == PeerState::kConnected; });
}

std::optional<PeerMessage> NodeFreshness::take_due_confirmation(TimePoint now) {
  if (now < next_send_time_) return std::nullopt;
  next_send_time_ = now + config_.timeouts.heartbeat_interval;
  PeerMessage message;
  *message.mutable_epoch_confirmation() = evidence_.make_confirmation(now);
  return message;
}

}  // namespace sitelog::consensus
