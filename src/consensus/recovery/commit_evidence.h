#pragma once

#include <string>

#include "base/types.h"
#include "consensus/messages.pb.h"

namespace sitelog::consensus {

// The highest commit LSN that a node, a monitor or etcd has shown to this monitor. No recovery may end below
// it. It can only make a recovery wait: a missing observation proves nothing.
//
// Each `record` is the monitor's copy of etcd's.
class CommitEvidence {
 public:
  void observe_node(const ClusterRecord& record, const NodeStatus& status);
  void observe_position(const ClusterRecord& record, const CommitPosition& position);

  // At least the start LSN of the record's epoch, and the commit LSN of its view.
  Lsn get_known_commit_lsn(const ClusterRecord& record) const;
  CommitPosition make_position(const ClusterRecord& record) const;
  // Returns the known commit LSN without the log that an epoch has adopted but not yet confirmed. It is a
  // lower bound: a monitor that started during such an epoch may know of no confirmation.
  Lsn get_confirmed_lsn(const ClusterRecord& record) const;

 private:
  Position commit_position_;
  Lsn confirmed_lsn_;  // The highest reported commit LSN that exceeded the start LSN of its epoch.
};

}  // namespace sitelog::consensus
