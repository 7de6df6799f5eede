#pragma once

#include <functional>
#include <optional>
#include <string>
#include <thread>

#include "base/types.h"
#include "config/config.h"
#include "node/unopened_endpoint.h"

namespace sitelog::node {

// Each of these functions attaches a handler to `endpoint`, so only one may be active at a time.

// For a node whose data cannot be opened, because of `reason`. Blocks until a ResetGuard approves its reset,
// and returns the LSN from which the node may give up its log. Meanwhile the node takes no part in the
// protocol, and changes no existing file. Throws on failure.
//
// If `reason` is a read error, `can_read` repeats the read, and its success ends the wait with nullopt. The
// approval then covers only a cut of the log. If that may remove the only copy in this site, the node first
// stores the rest of the log in `log/fetched-tail`.
std::optional<Lsn> wait_for_reset_approval(const config::Config& config, const config::NodeConfig& node,
                                           UnopenedEndpoint& endpoint, const std::string& reason,
                                           const std::function<bool()>& can_read);

// For a node that will cut its log at damage. Stores the log from there on in `log/fetched-tail`, as far as
// the members promptly supply the damaged frames. Throws on failure.
void fetch_damaged_frames(const config::Config& config, const config::NodeConfig& node,
                          UnopenedEndpoint& endpoint);

// For a node that repeats its attempts to open its data, because of `reason`. Until the thread is joined, it
// reports where that data ends, and supplies its log. Throws on failure.
std::jthread start_unopened_reporter(const config::Config& config, const config::NodeConfig& node,
                                     UnopenedEndpoint& endpoint, const std::string& reason);

}  // namespace sitelog::node
