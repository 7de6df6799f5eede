#include "consensus/recovery/commit_evidence.h"

#include <algorithm>

namespace sitelog::consensus {
namespace {

Lsn get_start_lsn(const ClusterRecord& record) {
  return record.history().empty() ? Lsn{} : Lsn{record.history().rbegin()->start_lsn()};
}

}  // namespace

void CommitEvidence::observe_node(const ClusterRecord& record, const NodeStatus& status) {
  // An unregistered node's epoch may belong to a discarded history.
  if (!status.is_registered() || status.cluster_id() != record.cluster_id()) return;
  commit_position_ = std::max(commit_position_, {Epoch{status.epoch()}, Lsn{status.commit_lsn()}});
  const auto& history = record.history();
  const auto entry = std::ranges::lower_bound(history, status.epoch(), {}, &EpochEntry::epoch);
  if (entry != history.end() && entry->epoch() == status.epoch() && status.commit_lsn() > entry->start_lsn())
    confirmed_lsn_ = std::max(confirmed_lsn_, Lsn{status.commit_lsn()});
}

void CommitEvidence::observe_position(const ClusterRecord& record, const CommitPosition& position) {
  if (position.epoch() == record.epoch())
    commit_position_ = std::max(commit_position_, {Epoch{position.epoch()}, Lsn{position.commit_lsn()}});
}

Lsn CommitEvidence::get_known_commit_lsn(const ClusterRecord& record) const {
  // The start LSN covers all that earlier epochs committed, except what a forced promotion gave up.
  const Lsn observed_lsn = commit_position_.epoch == Epoch{record.epoch()} ? commit_position_.lsn : Lsn{};
  return std::max({get_start_lsn(record), Lsn{record.view().commit_lsn()}, observed_lsn});
}

CommitPosition CommitEvidence::make_position(const ClusterRecord& record) const {
  CommitPosition position;
  position.set_epoch(record.epoch());
  position.set_commit_lsn(get_known_commit_lsn(record).get_offset());
  return position;
}

Lsn CommitEvidence::get_confirmed_lsn(const ClusterRecord& record) const {
  const Lsn commit_lsn = get_known_commit_lsn(record);
  // A forced promotion can void confirmed log.
  return commit_lsn > get_start_lsn(record) ? commit_lsn : std::min(confirmed_lsn_, commit_lsn);
}

}  // namespace sitelog::consensus
