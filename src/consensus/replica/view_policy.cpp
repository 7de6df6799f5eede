#include "consensus/replica/view_policy.h"

#include <algorithm>
#include <utility>

#include "base/mutation.h"

namespace sitelog::consensus {
namespace {

using replication::filter_nodes;

// A standby stops being a successor at this lag or silence, and becomes one at half this lag.
constexpr Duration kMaxSuccessorDelay = 300ms;
constexpr int kMissedAckLimit = 3;  // Raises the limit of a silence if heartbeats are rare.
// A silent standby stays a voter this much longer, because a route that grows by 0.2 s silences it too.
constexpr Duration kRemovalDelay = 300ms;
constexpr Duration kMaxAbsence = std::chrono::minutes(10);
// Of a longer interval between two updates, the rest is a pause of this process, with the Acks still unread.
constexpr Duration kMaxUpdateInterval = 5 * kTickInterval;

}  // namespace

ViewPolicy::ViewPolicy(const config::TimeoutConfig& timeouts, const OpenViews& views,
                       const replication::ProgressTable& standbys, TimePoint now)
    : timeouts_(timeouts),
      views_(views),
      standbys_(standbys),
      last_update_time_(now),
      running_time_(now),
      ack_times_(views.get_listed_identities().size(), now) {}

rule::NodeSet ViewPolicy::get_standbys() const {
  return rule::make_full_node_set(ack_times_.size()) &
         ~rule::make_node_set(views_.get_newest_quorum().get_roles().primary_index);
}

rule::NodeSet ViewPolicy::find_silent_standbys(Duration timeout) const {
  return filter_nodes(get_standbys(),
                      [&](std::size_t index) { return running_time_ - ack_times_[index] >= timeout; });
}

rule::NodeSet ViewPolicy::find_responsive_standbys(Duration extra_silence) const {
  const Duration timeout =
      std::max(kMaxSuccessorDelay, kMissedAckLimit * timeouts_.heartbeat_interval) + extra_silence;
  // The voters of the activation count until they have had time to acknowledge.
  return filter_nodes(
      (standbys_.get_acknowledging() | views_.get_listed_voters()) & ~find_silent_standbys(timeout),
      [&](std::size_t index) { return !standbys_[index].has_disk_fault; });
}

rule::NodeSet ViewPolicy::find_standbys_within(Duration max_delay) const {
  const Lsn required_lsn = required_lsns_.get_commit_lsn(max_delay);
  const ViewQuorum& quorum = views_.get_newest_quorum();
  return filter_nodes(get_standbys(), [&](std::size_t index) {
    return std::max(quorum.get_guard_lsn(index, standbys_.get_acked_lsns()[index]),
                    standbys_[index].assumed_lsn) >= required_lsn;
  });
}

rule::NodeSet ViewPolicy::get_joinable() const {
  // An empty standby is within the byte limit of get_caught_up while the log is short. As a voter it would
  // end a freeze, and a failover would then wait for its copy of the log.
  const rule::NodeSet holders = is_mutated("unfreeze_for_empty_standby")
                                    ? get_standbys()
                                    : find_standbys_within(replication::kMaxCurrentDelay / 2);
  return get_responsive() & standbys_.get_acknowledging() & standbys_.get_caught_up() & holders;
}

rule::NodeSet ViewPolicy::find_absent_standbys() const {
  const QuorumRules& rules = views_.get_newest_quorum().get_rules();
  const rule::NodeSet present_sites =
      rules.expand_to_sites(~find_silent_standbys(timeouts_.site_loss_timeout));
  return find_silent_standbys(kMaxAbsence) | (get_standbys() & ~present_sites);
}

// Returns whether to freeze.
bool ViewPolicy::update_freeze_timer(bool can_meet_rule, const ControlPlane& control_plane, TimePoint now) {
  if (!freeze_timer_.has_held_for({})) freeze_timer_start_time_ = now;
  freeze_timer_.update(!can_meet_rule, running_time_);
  // Only etcd ends a freeze. If it failed together with the standbys, their return alone must resume commits.
  const bool is_etcd_available =
      control_plane.has_active_monitor && control_plane.etcd_answer_time >= freeze_timer_start_time_;
  return freeze_timer_.has_held_for(kRemovalDelay) &&
         (is_etcd_available || is_mutated("freeze_without_etcd"));
}

std::optional<ViewPolicy::Proposal> ViewPolicy::propose_view(Lsn commit_lsn,
                                                             const ControlPlane& control_plane,
                                                             TimePoint now) {
  running_time_ += std::clamp(now - std::exchange(last_update_time_, now), Duration{}, kMaxUpdateInterval);
  const ViewQuorum& quorum = views_.get_newest_quorum();
  const Lsn rule_lsn = quorum.compute_rule_lsn(views_.get_counted_voters(), standbys_.get_acked_lsns());
  required_lsns_.record_commit(std::max({required_lsns_.get_commit_lsn(), commit_lsn, rule_lsn}),
                               running_time_);

  const rule::NodeSet joining_nodes = get_joinable() & views_.get_allowed_voters();
  const rule::NodeSet listed_voters = views_.get_listed_voters() | joining_nodes;
  const rule::NodeSet responsive_voters = listed_voters & get_responsive();
  // A standby whose host refuses connections may only be restarting, so it keeps its roles for a while.
  const rule::NodeSet retained_voters = filter_nodes(
      listed_voters & find_responsive_standbys(kRemovalDelay),
      [&](std::size_t index) { return !standbys_[index].unhealthy_timer.has_held_for(kRemovalDelay); });
  const rule::NodeSet healthy_voters = retained_voters & responsive_voters;
  const auto meets_rule = [&](rule::NodeSet standbys) {
    return quorum.get_rules().get_rule().is_satisfied(quorum.get_roles().primary_index, standbys);
  };

  ViewRoles roles = quorum.get_roles();
  roles.voters |= joining_nodes;
  if (update_freeze_timer(meets_rule(responsive_voters), control_plane, now)) {
    roles.voters = responsive_voters;
  } else if (control_plane.has_active_monitor && meets_rule(healthy_voters & standbys_.get_healthy())) {
    // Without a monitor, a former voter could not replace one that fails later.
    roles.voters = retained_voters;
  }
  roles.successors = healthy_voters & ((roles.successors & find_standbys_within(kMaxSuccessorDelay)) |
                                       (joining_nodes & find_standbys_within(kMaxSuccessorDelay / 2)));
  const rule::NodeSet absent_nodes = find_absent_standbys();
  if (control_plane.has_active_monitor) roles.eligible &= ~absent_nodes | roles.voters;
  roles.eligible |= get_responsive() & ~absent_nodes;

  const std::vector<NodeIdentity>& listed_identities = views_.get_listed_identities();
  const rule::NodeSet renewed_nodes = filter_nodes(joining_nodes, [&](std::size_t index) {
    return standbys_[index].token != listed_identities[index].token() ||
           standbys_[index].directory_id != listed_identities[index].directory_id();
  });
  if ((roles == quorum.get_roles() && renewed_nodes == 0) ||
      views_.get_count() >= OpenViews::kMaxOpenViewCount)
    return std::nullopt;
  Proposal proposal{roles, listed_identities};
  for (const std::size_t index : replication::list_indexes(renewed_nodes)) {
    proposal.identities[index].set_token(standbys_[index].token);
    proposal.identities[index].set_directory_id(standbys_[index].directory_id);
  }
  return proposal;
}

}  // namespace sitelog::consensus
