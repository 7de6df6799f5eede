#pragma once

#include <functional>
#include <string>

#include "config/config.h"

namespace sitelog::node {

// For a node whose data cannot be opened, because of `reason`. Blocks until a ResetGuard approves its reset.
// Meanwhile the node takes no part in the protocol, and changes no file. Throws on failure.
// If `reason` is a read error, `can_read` repeats the read, and its success ends the wait with false.
// The approval then covers only a cut of the log.
bool wait_for_reset_approval(const config::Config& config, const config::NodeConfig& node,
                             const std::string& reason, const std::function<bool()>& can_read);

}  // namespace sitelog::node
