#include "simulator/rule_oracle.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <vector>

#include "base/timing.h"
#include "consensus/record/membership.h"
#include "simulator/violation.h"

namespace sitelog::simulator {

void RuleOracle::observe_delivery(const std::string& sender, const std::string& receiver,
                                  const consensus::PeerMessage& message) {
  if (scenario_.config.site_loss_rule.empty()) return;
  const TimePoint now = scheduler_.get_time();
  Deliveries& deliveries = deliveries_[{sender, receiver}];
  if (now - std::exchange(deliveries.last_time, now) >= scenario_.config.timeouts.site_loss_timeout)
    deliveries.silence_end_time = now;
  // A message that is flagged was sent before the sender had caught up.
  const bool is_flagged =
      message.keepalive().has_lost_all_data() || message.node_status().has_lost_all_data() ||
      message.keepalive().is_behind_since_start() || message.node_status().is_behind_since_start();
  if ((message.has_keepalive() || message.has_node_status()) && !is_flagged && !is_empty(sender) &&
      !is_empty(receiver))
    deliveries.data_time = now;
  if (message.has_node_status()) observe_status(sender, receiver, message.node_status());
  observe_progress(message);
}

void RuleOracle::observe_status(const std::string& node, const std::string& monitor,
                                const consensus::NodeStatus& status) {
  const TimePoint now = scheduler_.get_time();
  commit_lsn_ = std::max(commit_lsn_, Lsn{status.commit_lsn()});
  StatusSummary& summary = deliveries_[{node, monitor}].statuses[status.incarnation()];
  if (summary.last_time != TimePoint{} && summary.received_lsn < commit_lsn_) summary.behind_time = now;
  summary.received_lsn = Lsn{status.received_lsn()};
  summary.last_time = now;
  TimePoint& catch_up_time = incarnations_[status.incarnation()].catch_up_time;
  if (status.has_primary()) catch_up_time = std::min(catch_up_time, now);
}

void RuleOracle::observe_progress(const consensus::PeerMessage& message) {
  if (message.has_ack()) {
    Incarnation& incarnation = incarnations_[message.ack().incarnation()];
    incarnation.acked_epoch = message.ack().epoch();
    incarnation.acked_lsn = Lsn{message.ack().received_lsn()};
  } else if (message.has_heartbeat()) {
    const consensus::Heartbeat& heartbeat = message.heartbeat();
    commit_lsn_ = std::max(commit_lsn_, Lsn{heartbeat.commit_lsn()});
    Incarnation& incarnation = incarnations_[heartbeat.standby_incarnation()];
    if (incarnation.acked_epoch == heartbeat.epoch() && incarnation.acked_lsn >= Lsn{heartbeat.commit_lsn()})
      incarnation.catch_up_time = std::min(incarnation.catch_up_time, scheduler_.get_time());
  }
}

bool RuleOracle::was_behind_since_start(const std::string& node, const std::string& monitor) const {
  const auto deliveries = deliveries_.find({node, monitor});
  if (deliveries == deliveries_.end()) return false;
  return std::ranges::any_of(deliveries->second.statuses, [&](const auto& entry) {
    const auto& [incarnation, summary] = entry;
    return std::min(summary.last_time, incarnations_.at(incarnation).catch_up_time) >=
               get_min_status_time() &&
           (summary.received_lsn < commit_lsn_ || summary.behind_time >= claim_time_);
  });
}

TimePoint RuleOracle::get_min_status_time() const {
  return claim_time_ - scenario_.config.timeouts.heartbeat_interval * kMissedHeartbeatLimit;
}

void RuleOracle::observe_empty_start(const std::string& node) {
  catch_up_times_[node] = TimePoint::max();
  for (auto& [names, deliveries] : deliveries_) {
    if (names.second == node) deliveries.data_time.reset();
  }
}

bool RuleOracle::is_empty(const std::string& node) const {
  const auto entry = catch_up_times_.find(node);
  return entry != catch_up_times_.end() && entry->second == TimePoint::max();
}

bool RuleOracle::was_heard_with_data(const std::string& sender, const std::string& receiver) const {
  const auto entry = deliveries_.find({sender, receiver});
  const std::optional<TimePoint> data_time =
      entry == deliveries_.end() ? std::nullopt : entry->second.data_time;
  return data_time && *data_time < claim_time_ &&
         scheduler_.get_time() - *data_time < scenario_.config.timeouts.site_loss_timeout;
}

bool RuleOracle::was_silent(const std::string& sender, const std::string& receiver) const {
  const auto entry = deliveries_.find({sender, receiver});
  return entry == deliveries_.end() || entry->second.silence_end_time >= claim_time_ ||
         scheduler_.get_time() - entry->second.last_time >= scenario_.config.timeouts.site_loss_timeout;
}

void RuleOracle::observe_readable_node(const std::string& node) {
  TimePoint& catch_up_time = catch_up_times_[node];
  catch_up_time = std::min(catch_up_time, scheduler_.get_time());
}

bool RuleOracle::was_empty(const std::string& node) const {
  const auto entry = catch_up_times_.find(node);
  return entry != catch_up_times_.end() && entry->second >= get_min_status_time();
}

void RuleOracle::observe_write(const std::string& monitor, const consensus::ClusterRecord& old_record,
                               const consensus::ClusterRecord& record) {
  if (record.fence_epoch() > old_record.fence_epoch()) claim_time_ = scheduler_.get_time();
  if (!old_record.history().empty())
    commit_lsn_ = std::max(commit_lsn_, Lsn{old_record.history().rbegin()->start_lsn()});
  if (old_record.configuration().is_site_loss_rule_active() ||
      !record.configuration().is_site_loss_rule_active())
    return;
  CHECK_INVARIANT(!old_record.configuration().is_site_loss_rule_suspended(),
                  "epoch {} weakens a rule that an operator has restored", record.epoch());

  std::vector<std::string> receivers{monitor, record.primary()};
  for (const consensus::ViewNode& node : record.view().nodes()) {
    if (node.is_voter()) receivers.push_back(node.name());
  }
  const consensus::Membership membership = consensus::Membership::load(record);
  rule::NodeSet remaining_nodes = 0;
  for (const consensus::Member& member : record.configuration().members()) {
    const auto has_heard_member = [&](const std::string& receiver) {
      return was_empty(member.name()) || was_behind_since_start(member.name(), monitor)
                 ? was_heard_with_data(member.name(), receiver)
                 : !was_silent(member.name(), receiver);
    };
    if (std::ranges::any_of(receivers, has_heard_member))
      remaining_nodes |= membership.get_site_nodes(member.site());
  }
  for (std::size_t index = 0; index < membership.size(); ++index) {
    CHECK_INVARIANT(!rule::contains(remaining_nodes, index) ||
                        !membership.get_normal_rule().is_satisfied(index, remaining_nodes),
                    "epoch {} weakens the rule, although the sites of {} were heard within site_loss_timeout "
                    "and can meet it",
                    record.epoch(), fmt::join(membership.get_names(remaining_nodes), ", "));
  }
}

}  // namespace sitelog::simulator
