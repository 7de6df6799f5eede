#pragma once

#include <functional>
#include <optional>
#include <string>
#include <thread>

#include "base/types.h"
#include "config/config.h"

namespace sitelog::node {

// For a node whose data cannot be opened, because of `reason`. Blocks until a ResetGuard approves its reset,
// and returns the LSN from which the node may give up its log. Meanwhile the node takes no part in the
// protocol, and changes no existing file. Throws on failure.
//
// If `reason` is a read error, `can_read` repeats the read, and its success ends the wait with nullopt. The
// approval then covers only a cut of the log. If that may remove the only copy in this site, the node first
// stores the rest of the log in `log/fetched-tail`. `reporter` is stopped just before the wait takes the peer
// port.
std::optional<Lsn> wait_for_reset_approval(const config::Config& config, const config::NodeConfig& node,
                                           const std::string& reason, const std::function<bool()>& can_read,
                                           std::jthread& reporter);

// For a node that will cut its log at damage. Stores the log from there on in `log/fetched-tail`, as far as
// the members promptly supply the damaged frames. May stop `reporter`. Throws on failure.
void fetch_damaged_frames(const config::Config& config, const config::NodeConfig& node,
                          std::jthread& reporter);

// For a node that repeats its attempts to open its data, because of `reason`. Until the thread is joined, it
// holds the peer port and tells the monitors where that data ends. Throws on failure.
std::jthread start_unopened_reporter(const config::Config& config, const config::NodeConfig& node,
                                     const std::string& reason);

// The same from `delay` on, for a node whose attempt has not ended. It reads no log, and so reports no bound.
// The references must outlive the thread.
std::jthread start_opening_reporter(const config::Config& config, const config::NodeConfig& node,
                                    Duration delay);

}  // namespace sitelog::node
