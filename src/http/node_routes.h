#pragma once

#include "http/server.h"
#include "node/node.h"

namespace sitelog::http {

// /metrics, /health and /primary. `node` must outlive the routes.
Routes make_node_routes(node::Node& node, const config::Config& config,
                        const config::NodeConfig& node_config);

enum class UnopenedCause : std::uint8_t { kCorruption, kDiskFull };

// The same paths, for a node that cannot open its data because of `reason`. `config` and `node_config` must
// outlive the routes.
Routes make_unopened_node_routes(const config::Config& config, const config::NodeConfig& node_config,
                                 const std::string& reason, UnopenedCause cause);

}  // namespace sitelog::http
