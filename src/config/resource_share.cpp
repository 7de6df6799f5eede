#include "config/resource_share.h"

#include <algorithm>

#include "config/address.h"

namespace sitelog::config {
namespace {

// Returns an empty string for a loopback address.
std::string get_host(const NodeConfig& node) {
  const auto address = parse_address(node.peer_address);
  return !address || address->is_loopback() ? "" : address->host;
}

}  // namespace

ResourceLimits compute_resource_share(const Config& config, const NodeConfig& node, ResourceLimits limits) {
  const auto node_count =
      std::max(1U, static_cast<unsigned>(std::ranges::count(config.nodes, get_host(node), get_host)));
  return {(limits.core_count + node_count - 1) / node_count, limits.memory_bytes / node_count};
}

}  // namespace sitelog::config
