#include "admin/commit_outlook.h"

namespace sitelog::admin {
namespace {

// A standby that is behind acknowledges a new write up to one round trip after the committed log.
consensus::AckDelays add_round_trip(consensus::AckDelays delays, const ClusterState& state,
                                    const std::string& name) {
  const auto& paths = state.get_node(state.view.serving_primary()).status().replication().paths();
  const auto path = std::ranges::find(paths, name, &replication::PathStatus::peer);
  if (path == paths.end()) return delays;
  for (std::optional<Duration>* delay : {&delays.received, &delays.flushed, &delays.replayed}) {
    if (*delay > Duration{}) **delay += std::chrono::microseconds(path->base_delay_us());
  }
  return delays;
}

}  // namespace

std::optional<CommitOutlook> CommitOutlook::create(const ClusterState& state) {
  const consensus::PrimaryStatus& primary = state.get_primary_status();
  if (!state.membership || primary.open_views().empty()) return std::nullopt;
  const consensus::Membership& membership = *state.membership;
  std::vector<OpenView> open_views;
  for (const consensus::View& view : primary.open_views()) {
    auto quorum = consensus::ViewQuorum::parse(membership.get_quorum_rules(), view);
    if (!quorum || view.epoch() != state.view.record().epoch()) return std::nullopt;
    open_views.push_back({std::move(*quorum), membership.select_nodes([&](std::size_t index) {
                            const std::string& name = membership[index].name;
                            return consensus::lists_token(view, name,
                                                          consensus::get_acked_log(primary, name).token());
                          })});
  }
  std::vector<consensus::AckDelays> delays;
  std::vector<consensus::AckDelays> write_delays;
  for (const rule::Member& member : membership.get_rule().get_members()) {
    delays.push_back(consensus::read_ack_delays(consensus::get_acked_log(primary, member.name)));
    if (const consensus::NodeView& node = state.get_node(member.name); node.is_reachable())
      delays.back().apply_faults(node.status());
    write_delays.push_back(add_round_trip(delays.back(), state, member.name));
  }
  const std::size_t primary_index = open_views.back().quorum.get_roles().primary_index;
  return CommitOutlook({membership.get_rule(), primary_index, std::move(delays)},
                       {membership.get_rule(), primary_index, std::move(write_delays)},
                       std::move(open_views));
}

consensus::ViewQuorum CommitOutlook::make_ready_quorum() const {
  return {consensus::QuorumRules(forecast_.make_ready_rule()), get_newest_quorum().get_roles()};
}

std::string CommitOutlook::find_commit_blocker(rule::NodeSet standbys) const {
  if (const std::string clauses = forecast_.describe_unmet_clauses(standbys); !clauses.empty())
    return "writes would stop: " + clauses;
  for (const auto& [quorum, counted_nodes] : open_views_) {
    const rule::NodeSet holders = standbys & counted_nodes;
    if (quorum.is_commit_set(holders)) continue;
    if (!quorum.meets_rule(holders))
      return "writes would wait for a monitor and etcd, because a change of the voters is in progress";
    return fmt::format(
        "writes would wait for a monitor and etcd, because {} could take over without the others",
        rule::format_node_set(quorum.get_roles().successors & ~holders, quorum.get_rules().get_members()));
  }
  return "";
}

}  // namespace sitelog::admin
