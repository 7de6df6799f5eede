#include "node/repair/reset_guard.h"

#include <fmt/format.h>

namespace sitelog::node {
namespace {

using consensus::ClusterRecord;
using consensus::Membership;
using consensus::StoreReport;
using rule::NodeSet;

constexpr Duration kQueryInterval = std::chrono::milliseconds(100);
constexpr Duration kReportLifetime = std::chrono::seconds(2);

bool can_meet_rule(const Membership& membership, NodeSet nodes) {
  return membership.select_nodes([&](std::size_t index) {
    return rule::contains(nodes, index) &&
           membership.get_rule().is_satisfied(index, nodes & ~rule::make_node_set(index));
  }) != 0;
}

}  // namespace

void ResetGuard::handle_report(const std::string& peer, const StoreReport& report, TimePoint now) {
  if (report.query_id() == options_.query_id) reports_[peer] = {report, now};
}

void ResetGuard::handle_tick(const ClusterRecord& record, const Membership& membership, TimePoint now) {
  std::erase_if(reports_, [&](const auto& entry) { return now - entry.second.time > kReportLifetime; });
  const NodeSet intact_nodes =
      find_members(membership, StoreReport::INTACT) & membership.select_nodes([&](std::size_t index) {
        const StoreReport* report = find_report(membership[index].name);
        return report != nullptr && report->epoch() >= record.epoch();
      });
  choose_verifier(record, membership, intact_nodes);
  blocker_ = find_blocker(record, membership, intact_nodes);

  if (now < next_query_time_) return;
  next_query_time_ = now + kQueryInterval;
  consensus::PeerMessage message;
  message.mutable_store_query()->set_query_id(options_.query_id);
  for (const consensus::Member& member : membership.get_configuration().members()) {
    message.mutable_store_query()->set_should_verify(member.name() == verifier_name_);
    if (member.name() != options_.node_name) send_message_(member.name(), message);
  }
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
    return Position{Epoch{report.epoch()}, Lsn{report.flushed_lsn()}} >= options_.commit_position;
  });
  const std::vector<std::string> names =
      rule::get_node_names(candidates, membership.get_rule().get_members());
  const auto best = std::ranges::max_element(names, {}, [&](const std::string& name) {
    return std::pair(name == verifier_name_, name != record.primary());
  });
  verifier_name_ = best == names.end() ? "" : *best;
}

std::string ResetGuard::find_blocker(const ClusterRecord& record, const Membership& membership,
                                     NodeSet intact_nodes) const {
  if (verifier_name_.empty()) return "no reachable member is intact and current";
  // An intact member holds all the log before its epoch. Within the epoch, each commit set needs one.
  const NodeSet later_nodes = membership.select_nodes([&](std::size_t index) {
    return rule::contains(intact_nodes, index) &&
           find_report(membership[index].name)->epoch() > record.epoch();
  });
  const auto primary_index = membership.find_index(record.primary());
  if (later_nodes == 0 && !(primary_index && membership.get_rule().has_recovery_quorum(
                                                 *primary_index, membership.get_all_nodes(), intact_nodes))) {
    return fmt::format("a confirmed write may be missing on all the intact members ({})",
                       rule::format_node_set(intact_nodes, membership.get_rule().get_members()));
  }
  if (!find_report(verifier_name_)->is_verified())
    return fmt::format("{} is verifying its store", verifier_name_);
  return find_earlier_reset(membership, intact_nodes);
}

// If the commit rule needs some of the damaged nodes, they reset one at a time, in the order of the members.
std::string ResetGuard::find_earlier_reset(const Membership& membership, NodeSet intact_nodes) const {
  if (!options_.is_running || can_meet_rule(membership, intact_nodes)) return "";
  const NodeSet earlier_nodes =
      rule::make_full_node_set(membership.find_index(options_.node_name).value_or(0));
  const NodeSet nodes = find_members(membership, StoreReport::CATCHING_UP) |
                        (find_members(membership, StoreReport::CORRUPT) & earlier_nodes);
  if (nodes == 0) return "";
  return fmt::format("the commit rule needs this node until {} has caught up",
                     rule::format_node_set(nodes, membership.get_rule().get_members()));
}

}  // namespace sitelog::node
