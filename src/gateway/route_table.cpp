#include "gateway/route_table.h"

#include <algorithm>
#include <bit>
#include <tuple>

#include "base/check.h"

namespace sitelog::gateway {
namespace {

// A standby is nearby if its round trip exceeds the shortest by at most this.
constexpr Duration kNearbyMargin = std::chrono::microseconds(500);

auto get_serving_fields(const link::Status& status) {
  return std::tuple(status.epoch, status.is_primary, status.is_writable, status.is_readable,
                    status.is_current);
}

bool serves_current_reads(const link::Status& status) {
  return status.is_readable != 0 && status.is_current != 0;
}

}  // namespace

std::uint64_t select_cluster_id(std::span<const ClusterClaim> claims) {
  const auto count_claims = [&](std::uint64_t cluster_id) {
    return std::ranges::count(claims, cluster_id, &ClusterClaim::cluster_id);
  };
  const bool are_all_settled = std::ranges::all_of(claims, &ClusterClaim::is_settled);
  for (const ClusterClaim& claim : claims) {
    // A majority of the members suffices. After the loss of a site, so does one of those that answer, with a
    // primary.
    const auto voter_count = std::ssize(claims) - (are_all_settled && claim.is_primary ? count_claims(0) : 0);
    if (claim.cluster_id != 0 && 2 * count_claims(claim.cluster_id) > voter_count) return claim.cluster_id;
  }
  return 0;
}

void RouteTable::set_status(std::uint32_t node_index, const link::Status& status, FeatureLevel level) {
  SITELOG_CHECK(node_index < kMaxNodeCount, "node_index={}", node_index);
  if (node_index >= nodes_.size()) nodes_.resize(node_index + 1);
  std::optional<link::Status>& known_status = nodes_[node_index].status;
  if (known_status && status.state_version < known_status->state_version) return;
  const bool has_changed = !known_status || get_serving_fields(*known_status) != get_serving_fields(status);
  if (known_status && serves_current_reads(*known_status) && !serves_current_reads(status))
    nodes_[node_index].awaited_interval_count = kAwaitedIntervalCount;
  known_status = status;
  nodes_[node_index].level = level;
  if (!has_changed) return;
  ++version_;
  select_nodes();
}

void RouteTable::await_node(std::uint32_t node_index) {
  if (node_index >= nodes_.size()) nodes_.resize(node_index + 1);
  nodes_[node_index].awaited_interval_count = kAwaitedIntervalCount;
  select_nodes();
}

void RouteTable::remove_node(std::uint32_t node_index) {
  if (get_status(node_index) == nullptr) return;
  nodes_[node_index] = {.awaited_interval_count = kAwaitedIntervalCount};
  ++version_;
  select_nodes();
}

void RouteTable::record_round_trip(std::uint32_t node_index, Duration round_trip) {
  if (get_status(node_index) == nullptr) return;
  nodes_[node_index].min_round_trip = std::min(nodes_[node_index].min_round_trip, round_trip);
}

void RouteTable::measure_lag() {
  for (Node& node : nodes_) {
    if (node.awaited_interval_count > 0 && --node.awaited_interval_count == 0) ++version_;
  }
  for (Node& node : nodes_)
    node.is_lagging = node.status && node.status->visible_position.lsn < past_primary_lsns_[0];
  past_primary_lsns_ = {past_primary_lsns_[1],
                        primary_index_ ? nodes_[*primary_index_].status->visible_position.lsn : Lsn{}};
  select_nodes();
}

void RouteTable::select_nodes() {
  newest_epoch_ = {};
  for (const Node& node : nodes_) {
    if (node.status && (node.status->is_readable != 0 || node.status->is_primary != 0))
      newest_epoch_ = std::max(newest_epoch_, node.status->epoch);
  }
  // Two addresses may lead to one node. A change between them would let writes overtake those in flight.
  const auto is_primary = [&](std::uint32_t index) {
    const link::Status* status = get_status(index);
    return status != nullptr && status->is_primary != 0 && status->epoch == newest_epoch_;
  };
  if (primary_index_ && !is_primary(*primary_index_)) primary_index_.reset();
  standby_indexes_.clear();
  reporting_mask_ = readable_mask_ = current_mask_ = awaited_mask_ = 0;
  Duration min_round_trip = Duration::max();
  for (std::uint32_t index = 0; index < nodes_.size(); ++index) {
    const auto& [status, level, round_trip, is_lagging, awaited_interval_count] = nodes_[index];
    if (awaited_interval_count > 0) awaited_mask_ |= std::uint64_t{1} << index;
    if (!status) continue;
    reporting_mask_ |= std::uint64_t{1} << index;
    if (!primary_index_ && is_primary(index)) primary_index_ = index;
    if (primary_index_ == index || serves_current_reads(*status)) current_mask_ |= std::uint64_t{1} << index;
    if (status->is_readable == 0 || status->is_primary != 0) continue;
    readable_mask_ |= std::uint64_t{1} << index;
    if (status->is_current == 0 || status->epoch != newest_epoch_ || is_lagging) continue;
    standby_indexes_.push_back(index);
    min_round_trip = std::min(min_round_trip, round_trip);
  }
  std::erase_if(standby_indexes_, [&](std::uint32_t index) {
    return nodes_[index].min_round_trip - min_round_trip > kNearbyMargin;
  });
}

std::optional<std::uint32_t> RouteTable::select_node(const Operation& operation,
                                                     std::uint32_t client_index) const {
  const auto get_standby = [&] { return standby_indexes_[client_index % standby_indexes_.size()]; };
  if (operation.target == Operation::Target::kPrimary || operation.is_barrier) return primary_index_;
  if (operation.target == Operation::Target::kStandby && !standby_indexes_.empty()) return get_standby();
  if (!operation.searches_nodes() && primary_index_) return primary_index_;
  // A scan probably started on the node that its first page would go to now.
  const bool is_standby_scan = operation.target == Operation::Target::kScanNode && operation.allows_standby &&
                               !standby_indexes_.empty();
  return select_candidate(operation, is_standby_scan ? get_standby() : primary_index_);
}

std::uint64_t RouteTable::get_candidate_mask(const Operation& operation) const {
  if (operation.target == Operation::Target::kScanNode) return reporting_mask_;
  if (operation.target != Operation::Target::kLogHolder) return readable_mask_;
  // Without a primary no standby is current, but each still has its log.
  return primary_index_ ? current_mask_ : current_mask_ | readable_mask_;
}

std::optional<std::uint32_t> RouteTable::select_candidate(const Operation& operation,
                                                          std::optional<std::uint32_t> likely_index) const {
  std::uint64_t mask = get_candidate_mask(operation) & ~operation.lacking_node_mask;
  if ((mask & ~operation.tried_node_mask) != 0) mask &= ~operation.tried_node_mask;
  if (likely_index && (mask >> *likely_index & 1) != 0) return likely_index;
  return mask == 0 ? std::nullopt : std::optional<std::uint32_t>(std::bit_width(mask) - 1);
}

std::optional<Route> RouteTable::select_route(const Operation& operation, std::uint32_t client_index) const {
  const std::optional<std::uint32_t> index = select_node(operation, client_index);
  if (!index) return std::nullopt;
  link::Lane lane = operation.is_write_attempt() ? link::Lane::kWrite : link::Lane::kRead;
  if (operation.is_large) lane = link::Lane::kBulk;
  return Route{*index, lane, nodes_[*index].status->epoch, index == primary_index_, nodes_[*index].level};
}

const link::Status* RouteTable::get_status(std::uint32_t node_index) const {
  return node_index < nodes_.size() && nodes_[node_index].status ? &*nodes_[node_index].status : nullptr;
}

bool RouteTable::is_deposed(std::uint32_t node_index) const {
  const link::Status* status = get_status(node_index);
  return status != nullptr && status->is_primary != 0 && status->epoch < newest_epoch_;
}

}  // namespace sitelog::gateway
