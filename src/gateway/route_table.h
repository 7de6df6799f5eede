#pragma once

#include <optional>
#include <span>
#include <vector>

#include "gateway/operation.h"

namespace sitelog::gateway {

struct Route {
  std::uint32_t node_index = 0;
  link::Lane lane{};
  Epoch epoch{};  // The node's, when the route was selected.
  bool is_primary = false;
  FeatureLevel level{};  // Of the link.
  bool operator==(const Route&) const = default;
};

// What a member has said about its cluster.
struct ClusterClaim {
  bool is_settled = false;  // It has reported, or a dial has failed.
  std::uint64_t cluster_id = 0;
  bool is_primary = false;
};

// Returns the cluster that a new gateway serves, or 0 while that is not known. A node of another cluster may
// run at a member's address, as in a restore drill.
std::uint64_t select_cluster_id(std::span<const ClusterClaim> claims);

// What one thread knows about the nodes that it has links to, and the choice of a node for each operation. No
// choice matters for safety: a node checks that it may serve each request. No I/O, no clock. Not thread-safe.
class RouteTable {
 public:
  static constexpr std::size_t kMaxNodeCount = 64;
  static constexpr unsigned kAwaitedIntervalCount = 50;

  // Ignores a status that is older than one that another link has delivered.
  void set_status(std::uint32_t node_index, const link::Status& status,
                  FeatureLevel level = FeatureLevel::kInitial);
  // The node has not reported yet. See is_search_exhausted.
  void await_node(std::uint32_t node_index);
  void remove_node(std::uint32_t node_index);
  void record_round_trip(std::uint32_t node_index, Duration round_trip);
  // Call it at intervals in which every node reports. A standby that has not reached the position that the
  // primary had two calls ago gets no reads.
  void measure_lag();

  std::optional<Route> select_route(const Operation& operation, std::uint32_t client_index) const;

  // Only a node that its cluster has accepted, and that is therefore readable, counts.
  Epoch get_newest_epoch() const { return newest_epoch_; }
  // The node that is the primary of the newest epoch.
  std::optional<std::uint32_t> get_primary_index() const { return primary_index_; }
  // Null unless the node has reported.
  const link::Status* get_status(std::uint32_t node_index) const;
  // True if the node claims to be the primary of an epoch that has ended.
  bool is_deposed(std::uint32_t node_index) const;
  // These two are for an operation that tries one node after another. Returns those that can be asked now.
  std::uint64_t get_candidate_mask(const Operation& operation) const;
  // True if every node lacks its cursor or log. A node that was added, lost or stopped being current in the
  // last kAwaitedIntervalCount calls of measure_lag counts too, because it may return.
  bool is_search_exhausted(const Operation& operation) const {
    return ((get_candidate_mask(operation) | awaited_mask_) & ~operation.lacking_node_mask) == 0;
  }
  std::size_t get_standby_count() const { return standby_indexes_.size(); }
  // Changes whenever an operation that had no route, or was refused, may succeed.
  std::uint64_t get_version() const { return version_; }

 private:
  struct Node {
    std::optional<link::Status> status;
    FeatureLevel level{};
    Duration min_round_trip = Duration::max();
    bool is_lagging = false;
    unsigned awaited_interval_count = 0;
  };

  void select_nodes();
  std::optional<std::uint32_t> select_candidate(const Operation& operation,
                                                std::optional<std::uint32_t> likely_index) const;
  std::optional<std::uint32_t> select_node(const Operation& operation, std::uint32_t client_index) const;

  std::vector<Node> nodes_;
  std::uint64_t reporting_mask_ = 0;
  std::uint64_t readable_mask_ = 0;
  std::uint64_t current_mask_ = 0;  // The primary, and the standbys that serve reads and follow it.
  std::uint64_t awaited_mask_ = 0;
  Epoch newest_epoch_{};
  std::optional<std::uint32_t> primary_index_;
  std::vector<std::uint32_t> standby_indexes_;  // The nearest of those that follow the primary.
  std::array<Lsn, 2> past_primary_lsns_{};      // Oldest first.
  std::uint64_t version_ = 0;
};

}  // namespace sitelog::gateway
