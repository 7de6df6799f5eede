#include "tools/backup/backup_source.h"

#include <algorithm>

#include "admin/reports/archive_status.h"
#include "consensus/record/history.h"

namespace sitelog::admin {
namespace {

bool is_eligible(const ClusterState& state, const consensus::NodeState& node) {
  return node.status.is_registered() && node.status.is_token_listed() &&
         node.status.cluster_id() == state.view.record().cluster_id() &&
         node.status.epoch() >= state.view.record().epoch() && state.membership->find_index(node.name);
}

}  // namespace

Result<Lsn> find_confirmed_lsn(const ClusterState& state, const Result<>& confirmation,
                               const std::vector<consensus::NodeState>& nodes) {
  const consensus::History history(state.view.record());
  Lsn known_lsn = history.get_last_start_lsn();
  const auto add_status = [&](const consensus::NodeStatus& status) {
    if (status.cluster_id() == state.view.record().cluster_id())
      known_lsn =
          std::max(known_lsn, std::min(Lsn{status.commit_lsn()}, history.get_cut_lsn(Epoch{status.epoch()})));
  };
  std::ranges::for_each(state.view.nodes(), add_status, &consensus::NodeView::status);
  std::ranges::for_each(nodes, add_status, &consensus::NodeState::status);

  const auto primary = std::ranges::find(nodes, state.view.record().primary(), &consensus::NodeState::name);
  if (confirmation && primary != nodes.end() && is_eligible(state, *primary) &&
      primary->status.primary().is_serving() && primary->status.epoch() == state.view.record().epoch()) {
    return known_lsn;
  }
  return make_error(
      "no current primary answers, so a backup could lack confirmed writes: LSN {} is known to be committed, "
      "and more may be{}",
      known_lsn, confirmation ? "" : fmt::format(" ({})", confirmation.error().message));
}

std::vector<consensus::Member> rank_sources(const ClusterState& state,
                                            std::vector<consensus::NodeState> nodes, bool has_primary,
                                            const std::string& previous_name,
                                            const config::StorageConfig& storage) {
  std::erase_if(nodes, [&](const consensus::NodeState& node) { return !is_eligible(state, node); });
  Lsn min_start_lsn = Lsn::max();
  for (const consensus::NodeState& node : nodes)
    min_start_lsn = std::min(min_start_lsn, Lsn{node.status.log_start_lsn()});
  const bool trims_payloads =
      find_archive_status(state) != nullptr && storage.payload_storage == config::PayloadStorage::kLog;
  // Otherwise: a rebuilt member's backup lacks payloads that the others retain. Members that have only
  // trimmed at different times rank equally, because each change of the source copies the whole store.
  const auto retains_payloads = [&](const consensus::NodeStatus& status) {
    const Lsn retained_lsn{Lsn{status.commit_lsn()} - Lsn{storage.local_log_bytes}};
    return !trims_payloads || Lsn{status.log_start_lsn()} <= std::max(min_start_lsn, retained_lsn);
  };
  std::ranges::stable_sort(nodes, std::greater(), [&](const consensus::NodeState& node) {
    const consensus::NodeStatus& status = node.status;
    const bool is_current = status.has_primary() || (!status.has_catch_up() && !status.is_replay_paused() &&
                                                     !status.is_replay_stalled());
    return std::tuple(has_primary ? 0 : std::min(status.commit_lsn(), status.replayed_lsn()), is_current,
                      status.log_health().backfill().missing_payload_bytes() == 0, retains_payloads(status),
                      status.log_health().damaged_segment_count() == 0, !status.has_primary(),
                      node.name == previous_name);
  });
  std::vector<consensus::Member> members;
  for (const consensus::NodeState& node : nodes)
    members.push_back(state.membership->get_member(*state.membership->find_index(node.name)));
  return members;
}

}  // namespace sitelog::admin
