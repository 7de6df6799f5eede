#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>

#include "consensus/messages.pb.h"
#include "consensus/record/history.h"

namespace sitelog::simulator {

// Checks what tokens and directory ids stand for: a node that keeps its token remembers every promise, view
// and LSN that it has published under it. So does one that keeps its directory id, unless that directory was
// rolled back.
class IdentityOracle {
 public:
  // The directory has lost data in a way that it cannot reveal itself.
  void observe_rollback(std::uint64_t directory_id) { rolled_back_ids_.insert(directory_id); }
  bool is_rolled_back(std::uint64_t directory_id) const { return rolled_back_ids_.contains(directory_id); }

  // `lsn` is what `ack` promises at the level of its node.
  void observe_ack(const std::string& node, const replication::Ack& ack, Lsn lsn);
  void observe_commit(const consensus::NodeIdentity& primary, Position position);
  // `epoch` is that of the node's record, and `history` is etcd's.
  void observe_report(const std::string& node, const consensus::FenceReport& report, Epoch epoch,
                      const consensus::History& history);

 private:
  struct Promises {
    Epoch fence_epoch{};
    std::map<Epoch, Lsn> lsns;
    std::map<Epoch, std::uint64_t> view_sequences;
  };

  // Calls `visit` with the name and the promises of each identifier that still binds its node.
  void visit_promises(std::uint64_t token, std::uint64_t directory_id, const auto& visit);

  std::map<std::uint64_t, Promises> token_promises_;
  std::map<std::uint64_t, Promises> directory_promises_;
  std::set<std::uint64_t> rolled_back_ids_;
};

}  // namespace sitelog::simulator
