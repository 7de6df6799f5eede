#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/timing.h"
#include "consensus/replica/local_state.h"
#include "consensus/replica/node_freshness.h"
#include "consensus/replica/replica_host.h"

namespace sitelog::consensus {

// Derives what a node may do for its clients, and tells the host whenever that changes.
class ServingStatePublisher {
 public:
  struct Inputs {
    bool is_registered = false;  // As in NodeStatus.
    Lsn commit_lsn;              // The highest that the node knows of.
    // Present while the node executes writes as the primary. Empty unless it refuses them.
    std::optional<std::string> write_refusal;
  };

  // The references must outlive this object.
  ServingStatePublisher(const LocalState& local_state, const NodeFreshness& freshness,
                        const ReplicaStorage& storage, ReplicaHost& host)
      : local_state_(local_state), freshness_(freshness), storage_(storage), host_(host) {}

  void publish_state(const Inputs& inputs, TimePoint now);

 private:
  ServingState make_state(const Inputs& inputs) const;

  const LocalState& local_state_;
  const NodeFreshness& freshness_;
  const ReplicaStorage& storage_;
  ReplicaHost& host_;
  std::optional<Lsn> inherited_lsn_;  // As in ServingState. Set once the token is listed.
  StallDetector visible_stall_;
  std::shared_ptr<const ServingState> published_state_;
};

}  // namespace sitelog::consensus
