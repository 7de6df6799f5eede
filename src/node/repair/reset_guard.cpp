#include "node/repair/reset_guard.h"

#include <fmt/format.h>

#include <bit>
#include <tuple>

#include "rule/analysis.h"

namespace sitelog::node {
namespace {

using consensus::ClusterRecord;
using consensus::Membership;
using consensus::StoreReport;
using rule::NodeSet;

constexpr Duration kQueryInterval = std::chrono::milliseconds(100);
constexpr Duration kReportLifetime = std::chrono::seconds(2);
constexpr Duration kVerificationLifetime = std::chrono::seconds(2);
constexpr Duration kMaxPauseDuration = std::chrono::seconds(1);

Position get_position(const StoreReport& report) {
  return {Epoch{report.epoch()}, Lsn{report.flushed_lsn()}};
}

Position get_end_position(const StoreReport& report) {
  return std::max(get_position(report), {Epoch{report.epoch()}, Lsn{report.received_lsn()}});
}

bool can_meet_rule(const Membership& membership, NodeSet nodes) {
  return rule::find_writable_primaries(membership.get_rule(), nodes) != 0;
}

}  // namespace

void ResetGuard::handle_report(const std::string& peer, const StoreReport& report, TimePoint now) {
  if (report.query_id() != query_id_) return;
  reports_[peer] = {report, now};
}

void ResetGuard::handle_monitor_status(const consensus::MonitorStatus& status, TimePoint now) {
  if (!status.is_active() || !status.is_etcd_reachable()) return;
  monitored_names_ = status.reachable_nodes();
  monitor_status_time_ = now;
}

void ResetGuard::handle_tick(const ClusterRecord& record, const Membership& membership, TimePoint now) {
  std::erase_if(reports_, [&](const auto& entry) { return now - entry.second.time > kReportLifetime; });
  const NodeSet intact_nodes =
      find_members(membership, StoreReport::INTACT) & membership.select_nodes([&](std::size_t index) {
        const StoreReport* report = find_report(membership[index].name);
        return report != nullptr && report->epoch() >= std::max(record.epoch(), get_last_epoch(record));
      });
  sample_required_position(record, membership, intact_nodes, now);
  choose_verifier(record, membership, intact_nodes);
  if (is_verified_up_to(get_recent_position())) verification_times_.try_emplace(verifier_name_, now);
  if (now - monitor_status_time_ > kReportLifetime) monitored_names_.Clear();
  const NodeSet monitored_nodes = membership.find_nodes(monitored_names_);
  is_failover_available_ = has_recovery_quorum(record, membership, intact_nodes & monitored_nodes);
  can_fail_over_ = is_failover_available_ && can_meet_rule(membership, intact_nodes & monitored_nodes);
  blocker_ = find_blocker(record, membership, intact_nodes, get_recent_position());
  // An expired verification is repeated only once nothing else blocks, since that wait has no time limit.
  if (blocker_.empty() && now - verification_times_.at(verifier_name_) > kVerificationLifetime) {
    restart_verification();
    blocker_ = find_blocker(record, membership, intact_nodes, get_recent_position());
  }
  // During a pause the oldest sample reaches the newest, which ends it with an approval or a blocker.
  should_pause_log_ = blocker_.empty();
  if (blocker_.empty())
    blocker_ = find_blocker(record, membership, intact_nodes, required_positions_.back().second);
  const bool needs_log = options_.retained_position && !required_positions_.empty() &&
                         is_verified_up_to(get_recent_position()) &&
                         !find_missing_site_copy(membership, intact_nodes, get_recent_position()).empty();
  log_sources_ = rule::get_node_names(needs_log ? intact_nodes : 0, membership.get_rule().get_members());

  if (now < next_query_time_) return;
  next_query_time_ = now + kQueryInterval;
  consensus::PeerMessage message;
  message.mutable_store_query()->set_query_id(query_id_);
  message.mutable_store_query()->set_epoch(record.epoch());
  for (const consensus::Member& member : membership.get_configuration().members()) {
    message.mutable_store_query()->set_should_verify(member.name() == verifier_name_);
    if (member.name() != options_.node_name) send_message_(member.name(), message);
  }
}

std::uint64_t ResetGuard::get_last_epoch(const ClusterRecord& record) const {
  return get_number(options_.last_epoch.value_or(Epoch{record.epoch()}));
}

void ResetGuard::restart_verification() {
  ++query_id_;
  verification_times_.clear();
  for (auto& [peer, received] : reports_) received.report.set_is_verified(false);
}

const StoreReport* ResetGuard::find_report(const std::string& peer) const {
  const auto entry = reports_.find(peer);
  return entry == reports_.end() ? nullptr : &entry->second.report;
}

NodeSet ResetGuard::find_members(const Membership& membership, StoreReport::Condition condition) const {
  return membership.select_nodes([&](std::size_t index) {
    const StoreReport* report = find_report(membership[index].name);
    return report != nullptr && report->condition() == condition;
  });
}

// A verification reads a whole store, so one member is asked at a time, and the primary last.
void ResetGuard::choose_verifier(const ClusterRecord& record, const Membership& membership,
                                 NodeSet intact_nodes) {
  const NodeSet candidates = membership.select_nodes([&](std::size_t index) {
    if (!rule::contains(intact_nodes, index)) return false;
    const StoreReport& report = *find_report(membership[index].name);
    // A brief lag behind a growing log must not end a long verification.
    const bool is_verifying =
        end_position_ && membership[index].name == verifier_name_ && !report.is_verified();
    return is_verifying || get_position(report) >= std::max(options_.commit_position, get_recent_position());
  });
  const std::vector<std::string> names =
      rule::get_node_names(candidates, membership.get_rule().get_members());
  const auto best = std::ranges::max_element(names, {}, [&](const std::string& name) {
    return std::tuple(find_report(name)->is_verified(), name == verifier_name_, name != record.primary());
  });
  verifier_name_ = best == names.end() ? "" : *best;
}

// An intact member holds all the log before its epoch. Within the epoch, each commit set needs one.
bool ResetGuard::has_recovery_quorum(const ClusterRecord& record, const Membership& membership,
                                     NodeSet intact_nodes) const {
  const NodeSet later_nodes = membership.select_nodes([&](std::size_t index) {
    return rule::contains(intact_nodes, index) &&
           find_report(membership[index].name)->epoch() > get_last_epoch(record);
  });
  const auto primary_index = membership.find_index(record.primary());
  return later_nodes != 0 || (primary_index && membership.get_rule().has_recovery_quorum(
                                                   *primary_index, membership.get_all_nodes(), intact_nodes));
}

// A disk that was rolled back looks intact. Returns the restarted members on which the quorum depends, unless
// an intact log includes all the data of this node. A running node always requires such a log.
NodeSet ResetGuard::find_unverified_members(const ClusterRecord& record, const Membership& membership,
                                            NodeSet intact_nodes) const {
  const NodeSet holders = membership.select_nodes([&](std::size_t index) {
    return rule::contains(intact_nodes, index) &&
           get_position(*find_report(membership[index].name)) >= get_max_data_end_position();
  });
  // A missing log may be on a volume that is not mounted, and end anywhere.
  if (holders != 0 && options_.log_loss != StoreReport::TOTAL_LOSS) return 0;
  return membership.select_nodes([&](std::size_t index) {
    const StoreReport* report = find_report(membership[index].name);
    return rule::contains(intact_nodes, index) && report->is_log_unverified() &&
           report->epoch() <= get_last_epoch(record) &&
           !has_recovery_quorum(record, membership, intact_nodes & ~rule::make_node_set(index));
  });
}

void ResetGuard::sample_required_position(const ClusterRecord& record, const Membership& membership,
                                          NodeSet intact_nodes, TimePoint now) {
  if (end_position_) {
    required_positions_.emplace_back(now, *end_position_);
    while (now - required_positions_.front().first > kMaxPauseDuration) required_positions_.pop_front();
    return;
  }
  // Damage can hide the end of this node's log. But every report is newer than its last acknowledgement, so
  // each sample is a bound, and the lowest is kept.
  if (!has_recovery_quorum(record, membership, intact_nodes) ||
      find_unverified_members(record, membership, intact_nodes) != 0)
    return;
  Position position;
  for (const std::string& name : membership.get_names(intact_nodes))
    position = std::max(position, get_end_position(*find_report(name)));
  // A report does not fence its sender, so the quorum bounds only past commits until a later epoch exists.
  if (get_number(position.epoch) <= get_last_epoch(record))
    position = std::max(position, find_pending_position(record));
  if (required_positions_.empty() || position < get_recent_position())
    required_positions_ = {{now, position}};
}

Position ResetGuard::get_max_data_end_position() const {
  return options_.max_data_end_position.value_or(options_.data_end_position);
}

// Bounds the writes that the primary of `record` can still confirm with an acknowledgement that this node
// sent before it stopped. Both nodes hold such a write.
Position ResetGuard::find_pending_position(const ClusterRecord& record) const {
  if (record.primary() == options_.node_name) return {};
  const StoreReport* report = find_report(record.primary());
  // A missing log may be on a volume that is not mounted, and end anywhere.
  const Position max_position =
      options_.log_loss == StoreReport::TOTAL_LOSS ? kMaxPosition : get_max_data_end_position();
  return std::min(max_position, report == nullptr ? kMaxPosition : get_end_position(*report));
}

Position ResetGuard::get_recent_position() const {
  return required_positions_.empty() ? Position{} : required_positions_.front().second;
}

bool ResetGuard::is_verified_up_to(Position position) const {
  const StoreReport* report = find_report(verifier_name_);
  return report != nullptr && report->is_verified() &&
         Position{Epoch{report->epoch()}, Lsn{report->verified_lsn()}} >= position;
}

std::string ResetGuard::find_blocker(const ClusterRecord& record, const Membership& membership,
                                     NodeSet intact_nodes, Position required_position) const {
  if (verifier_name_.empty()) return "no reachable member is intact and current";
  if (!has_recovery_quorum(record, membership, intact_nodes)) {
    return fmt::format("a confirmed write may be missing on all the intact members ({})",
                       rule::format_node_set(intact_nodes, membership.get_rule().get_members()));
  }
  if (const NodeSet nodes = find_unverified_members(record, membership, intact_nodes); nodes != 0) {
    return fmt::format("{} restarted, and may lack confirmed writes that only this node holds",
                       rule::format_node_set(nodes, membership.get_rule().get_members()));
  }
  if (!is_verified_up_to(required_position)) return fmt::format("{} is verifying its store", verifier_name_);
  if (is_primary_ && !is_failover_available_)
    return "it is the primary, and no active monitor reaches etcd and the intact members";
  const std::string blocker = find_earlier_reset(membership, intact_nodes);
  return blocker.empty() ? find_missing_site_copy(membership, intact_nodes, required_position) : blocker;
}

// A member that cannot open its data reports no epoch.
NodeSet ResetGuard::find_unopened_members(const Membership& membership) const {
  return membership.select_nodes([&](std::size_t index) {
    const StoreReport* report = find_report(membership[index].name);
    return report != nullptr && report->condition() == StoreReport::CORRUPT && report->epoch() == 0;
  });
}

// Returns the unopened members whose data is kept rather than this node's. A higher position has all the
// confirmed log of a lower one, unless it has lost more. Two nodes never prefer each other, and if each may
// hold what the other lacks, both keep their data. Log that a read error hides matters only up to
// `required_position`.
NodeSet ResetGuard::find_preferred_unopened_members(const Membership& membership, std::size_t own_index,
                                                    Position required_position) const {
  const NodeSet unopened_nodes = find_unopened_members(membership);
  return membership.select_nodes([&](std::size_t index) {
    if (!rule::contains(unopened_nodes, index)) return false;
    const StoreReport& report = *find_report(membership[index].name);
    const Position end_position{Epoch{report.data_end_epoch()}, Lsn{report.data_end_lsn()}};
    return report.log_loss() <= options_.log_loss &&
           end_position >= std::min(get_max_data_end_position(), required_position) &&
           std::tuple(end_position, options_.log_loss, index) >
               std::tuple(options_.data_end_position, report.log_loss(), own_index);
  });
}

// A reset must not leave the confirmed log in one other site alone. If every copy outside that site is
// damaged, one is kept: a running node's rather than an unopened one, then the longest, then the last
// member's.
std::string ResetGuard::find_missing_site_copy(const Membership& membership, NodeSet intact_nodes,
                                               Position required_position) const {
  const auto own_index = membership.find_index(options_.node_name);
  if (!own_index) return "";
  const NodeSet current_nodes = membership.select_nodes([&](std::size_t index) {
    const StoreReport* report = find_report(membership[index].name);
    return report != nullptr && get_position(*report) >= required_position;
  });
  const NodeSet holders = intact_nodes & current_nodes;
  if (holders == 0) return "no reachable member is intact and current";
  const std::string& site = membership[static_cast<std::size_t>(std::countr_zero(holders))].site;
  const NodeSet remote_nodes = membership.get_all_nodes() & ~membership.get_site_nodes(site);
  if (!rule::contains(remote_nodes, *own_index) || (holders & remote_nodes) != 0) return "";
  // A rule that can be met inside `site` promises no copy outside it.
  if (rule::find_writable_primaries(membership.get_normal_rule(), membership.get_site_nodes(site)) != 0)
    return "";

  // After such a cut, this node still has all the confirmed log that it had.
  if (options_.retained_position >= std::min(get_max_data_end_position(), required_position)) return "";

  const NodeSet later_nodes = ~rule::make_full_node_set(*own_index + 1);
  const NodeSet running_nodes = find_members(membership, StoreReport::CORRUPT) & current_nodes;
  const NodeSet retaining_nodes =
      options_.is_running
          ? running_nodes & later_nodes
          : running_nodes | find_preferred_unopened_members(membership, *own_index, required_position);
  if ((retaining_nodes & remote_nodes) != 0) return "";
  // Only this node's reset can give the cluster a usable copy outside `site` again. A cut fetches first.
  if (!options_.is_running && !can_fetch_ && remote_nodes == rule::make_node_set(*own_index)) return "";
  return fmt::format("no intact member outside site {} holds the confirmed log", site);
}

// If the commit rule needs some of the damaged nodes, they reset one at a time, in the order of the members.
std::string ResetGuard::find_earlier_reset(const Membership& membership, NodeSet intact_nodes) const {
  const auto own_index = membership.find_index(options_.node_name);
  if (!options_.is_running || !own_index || can_meet_rule(membership, intact_nodes)) return "";
  const NodeSet corrupt_nodes = find_members(membership, StoreReport::CORRUPT);
  NodeSet nodes = find_members(membership, StoreReport::CATCHING_UP) |
                  (corrupt_nodes & rule::make_full_node_set(*own_index));
  // A reset that would stop writes also waits for the silent members, which may be in a rebuild.
  const NodeSet other_nodes = intact_nodes | (corrupt_nodes & ~find_unopened_members(membership));
  const NodeSet running_nodes = other_nodes | rule::make_node_set(*own_index);
  if (can_meet_rule(membership, running_nodes) && !can_meet_rule(membership, other_nodes)) {
    const NodeSet absent_nodes = membership.get_all_nodes() & ~running_nodes;
    const NodeSet substitutes = absent_nodes & membership.select_nodes([&](std::size_t index) {
      return can_meet_rule(membership, other_nodes | rule::make_node_set(index));
    });
    nodes |= substitutes != 0 ? substitutes : absent_nodes;
  }
  if (nodes == 0) return "";
  return fmt::format("the commit rule needs this node until {} has caught up",
                     rule::format_node_set(nodes, membership.get_rule().get_members()));
}

}  // namespace sitelog::node
