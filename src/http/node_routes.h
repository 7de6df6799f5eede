#pragma once

#include "http/server.h"
#include "node/node.h"

namespace sitelog::http {

// /metrics, /health and /primary. `node` must outlive the routes.
Routes make_node_routes(node::Node& node, const config::Config& config,
                        const config::NodeConfig& node_config);

// The same paths, for a node whose disk is too full to start, as `reason` says. `config` and `node_config`
// must outlive the routes.
Routes make_full_disk_routes(const config::Config& config, const config::NodeConfig& node_config,
                             const std::string& reason);

}  // namespace sitelog::http
