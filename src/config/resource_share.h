#pragma once

#include "base/resource_limits.h"
#include "config/config.h"

namespace sitelog::config {

// Returns what `node` sizes its threads and memory from: `limits`, divided among the configured nodes whose
// `peer_address` names the same host. All loopback addresses are one host.
ResourceLimits compute_resource_share(const Config& config, const NodeConfig& node,
                                      ResourceLimits limits = get_resource_limits());

}  // namespace sitelog::config
