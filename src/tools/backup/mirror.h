#pragma once

#include "admin/cluster_client.h"
#include "copy/copier.h"

namespace sitelog::admin {

struct MirrorUpdate {
  consensus::Member source;  // Of the checkpoint.
  Position position;
  std::uint64_t transferred_bytes = 0;
};

// Runs a Copier until the mirror is complete. Starts with the first of `sources`, and turns to the
// next whenever the copy stalls. Throws once all have failed. `rate_limit` is in bytes per second; 0 is no
// limit. If `is_log_damaged` is set, any error advises --allow-damaged-log.
MirrorUpdate update_mirror(const ClusterClient& client, const replication::Copier::Options& options,
                           const std::vector<consensus::Member>& sources, std::uint64_t rate_limit,
                           bool is_log_damaged);

}  // namespace sitelog::admin
