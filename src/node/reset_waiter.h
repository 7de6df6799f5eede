#pragma once

#include <string>

#include "config/config.h"

namespace sitelog::node {

// For a node whose data cannot be opened, because of `reason`. Blocks until a ResetGuard approves its reset.
// Meanwhile the node takes no part in the protocol, and changes no file. Throws on failure.
void wait_for_reset_approval(const config::Config& config, const config::NodeConfig& node,
                             const std::string& reason);

}  // namespace sitelog::node
