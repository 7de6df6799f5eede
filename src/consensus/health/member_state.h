// The one interpretation of a node's health flags. Reports, metrics, health checks and the preconditions of
// operations use it instead of the flags. Pure. No commit or recovery quorum depends on it.
#pragma once

#include <cstdint>
#include <initializer_list>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "consensus/messages.pb.h"

namespace sitelog::consensus {

// In descending order of severity.
enum class NodeFault : std::uint8_t {
  kSiteConflict,   // Its file names another site than the record, so it does not join.
  kLogConflict,    // The cluster's history voids log that it knows to be committed, so it does not join.
  kUnregistered,   // Neither a monitor nor the primary has shown this process that its record is current.
  kDataLoss,       // It knows that it may have lost log that it acknowledged, and has not caught up since.
  kUnlistedToken,  // Its host has rebooted, and it has not caught up since.
  kDiskFault,      // Its disk is full, stalled or failing.
  kNoStore,        // Its store does not open.
  kRebuilding,     // It is copying a store.
  kStale,          // The cluster may have commits that do not reach it.
  kCorruptStore,
  kDamagedLog,
  kBlockedReplay,  // Paused by an operator, or stalled.
};

// A snake_case name, for JSON and metric labels.
std::string_view get_fault_name(NodeFault fault);

// What one NodeStatus says about its sender.
class NodeCondition {
 public:
  struct Fault {
    NodeFault kind;
    std::string detail;  // The node's own explanation; may be empty.

    std::string describe() const;
  };

  NodeCondition() = default;  // Without any fault.
  explicit NodeCondition(const NodeStatus& status);

  std::span<const Fault> get_faults() const { return faults_; }  // The most severe first.
  // Returns the most severe fault of one of `kinds`, or null.
  const Fault* find_fault(std::initializer_list<NodeFault> kinds) const;
  bool has_fault(NodeFault kind) const { return find_fault({kind}) != nullptr; }
  std::string get_detail(NodeFault kind) const;  // Empty without that fault.

  // Returns why the node does not serve its clients normally, or null. Damage that awaits its repair and a
  // blocked replay are no such reason.
  const Fault* find_service_fault() const;
  // Returns why it may hold less than an earlier process of it acknowledged, or null.
  const Fault* find_suspicion() const {
    return find_fault({NodeFault::kDataLoss, NodeFault::kUnlistedToken});
  }
  // Its store can fail at any time, so it is neither a spare nor a copy of the data.
  bool has_unusable_store() const {
    return find_fault({NodeFault::kNoStore, NodeFault::kCorruptStore}) != nullptr;
  }

 private:
  std::vector<Fault> faults_;
};

// In ascending order of what the member contributes to commits.
enum class MemberRole : std::uint8_t {
  kUnreachable,
  kNonVoter,
  kLaggingVoter,  // A view lists it, but the primary does not have its recent acknowledgements.
  kHealthyVoter,
  kPrimary,
};

struct MemberState {
  MemberRole role = MemberRole::kUnreachable;
  // As in the view that has taken effect. False for a process whose token that view does not list.
  bool is_voter = false;
  bool is_successor = false;
  bool is_eligible = false;
  NodeCondition condition;  // For an unreachable member, the last one that was reported.
};

// What an observer knows about one member.
struct MemberObservation {
  std::string_view name;
  const NodeStatus* last_status = nullptr;
  bool is_reachable = false;
};

// Returns the oldest view under which `primary` still commits, or else the view of `record`. `primary` is the
// status of the primary in service, or the default instance.
const View& get_effective_view(const ClusterRecord& record, const PrimaryStatus& primary);

// `primary` is as for get_effective_view.
MemberState assess_member(const MemberObservation& member, const ClusterRecord& record,
                          std::string_view serving_primary, const PrimaryStatus& primary);

}  // namespace sitelog::consensus
