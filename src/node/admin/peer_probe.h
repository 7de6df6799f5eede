// Tests the network path from this node to a process that need not be its peer yet.
#pragma once

#include "base/result.h"
#include "config/config.h"
#include "node/admin/node_rpc.pb.h"

namespace sitelog::node {

// Blocks until the handshake with the process of `request` has completed, failed or timed out.
Result<> probe_peer(const config::Config& config, const config::ProcessConfig& self,
                    const ProbePeerRequest& request);

}  // namespace sitelog::node
