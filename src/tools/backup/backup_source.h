// Decides how far a backup must reach, and which members can supply it.
#pragma once

#include <string>
#include <vector>

#include "admin/cluster_state.h"
#include "admin/epoch_confirmation.h"

namespace sitelog::admin {

// Returns an LSN that covers every write that was confirmed before the confirm_epoch call of `confirmation`.
// `nodes` were fetched after that. Only the current primary knows such an LSN: the standbys and the monitors
// learn of a commit after the client does.
Result<Lsn> find_confirmed_lsn(const ClusterState& state, const Result<>& confirmation,
                               const std::vector<consensus::NodeState>& nodes);

// Returns the members whose committed state is on the current history, best first. Without a primary, that is
// the one with the most. Otherwise it is a standby that keeps up, and `previous_name` if possible, because
// only that has the same store files. A member that lacks payloads which another one retains comes after that
// one.
std::vector<consensus::Member> rank_sources(const ClusterState& state,
                                            std::vector<consensus::NodeState> nodes, bool has_primary,
                                            const std::string& previous_name,
                                            const config::StorageConfig& storage);

}  // namespace sitelog::admin
