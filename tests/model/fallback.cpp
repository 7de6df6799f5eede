// Records without a view of the primary: after `store rebuild`, and after the upgrade from 0.3.0.
#include "model/protocol_model.h"

namespace sitelog::model {

using enum Mutation;

// Every member is a voter and eligible, and none is a successor, so the plain rule applies.
View ProtocolModel::make_fallback_view(int epoch) const {
  View view = views_[get_first_view_id(epoch)];
  view.is_fallback = true;
  view.voters = view.eligible_nodes = view.members & ~make_set(view.primary);
  view.successors = 0;
  view.tokens = view.directory_ids = {};
  for (int index = 0; index < node_count_; ++index) {
    const Disk& disk = nodes_[index].disk;
    if (!disk.knows_of_loss || is_mutated(kFallbackListsLoss)) view.directory_ids[index] = disk.directory_id;
  }
  return view;
}

void ProtocolModel::install_fallback_view(const View& view) {
  record_.version = ++last_id_;
  record_.view_id = static_cast<int>(views_.size());
  views_.push_back(view);
  recoveries_ = {};
}

// etcd has lost its data. The monitors are stopped, but the old primary and delayed messages are not.
void ProtocolModel::rebuild_record(int /*index*/) {
  // If no node knows the last activation, the record would reuse its epoch number. Claim ids tell the two
  // apart, and the model has none.
  const auto knows_epoch = [&](const Node& node) {
    return node.disk.history.get_last_epoch() == record_.epoch;
  };
  if (std::none_of(nodes_.begin(), nodes_.begin() + node_count_, knows_epoch)) return;

  View view = make_fallback_view(record_.epoch);
  view.is_rebuilt = true;
  int newest_view_id = get_first_view_id(record_.epoch);
  for (int index = 0; index < node_count_; ++index) {
    const int view_id = nodes_[index].disk.view_id;
    if (contains(view.members, index) && view_id > newest_view_id && views_[view_id].epoch == record_.epoch)
      newest_view_id = view_id;
  }
  if (!is_mutated(kFallbackOmitsCommitLsn)) view.commit_lsn = views_[newest_view_id].commit_lsn;
  for (int index = 0; index < node_count_; ++index) {
    const Node& node = nodes_[index];
    if (!contains(view.members, index) || view.directory_ids[index] == 0) continue;
    view.tokens[index] = node.page.token;
    // The operator acknowledges that without knowing of a rollback. An attestation is truthful.
    view.has_unproven_tokens |= views_[newest_view_id].tokens[index] != node.page.token &&
                                node.attested_process_id != node.process_id &&
                                !is_mutated(kTrustUnprovenTokens);
  }
  install_fallback_view(view);
  // The record is claimed from the start, so that etcd accepts no delayed view.
  if (!is_mutated(kRebuildUnclaimed)) ++record_.fence_epoch;
  ++event_counts_["rebuilt records"];
}

// The upgrade needs a full stop, and lists no token.
void ProtocolModel::upgrade_cluster(int /*index*/) {
  if (views_[record_.view_id].is_fallback) return;
  for (int index = 0; index < node_count_; ++index) reboot_host(index);
  view_requests_.clear();
  install_fallback_view(make_fallback_view(record_.epoch));
  ++event_counts_["upgrades"];
}

}  // namespace sitelog::model
