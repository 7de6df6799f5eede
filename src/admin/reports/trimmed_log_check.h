// The part of `sitelog verify` that no node can answer: whether the archive has the log that all have
// trimmed.
#pragma once

#include "admin/reports/verify.h"

namespace sitelog::admin {

// Looks for that log's objects in the locations of the client's file, from the first payload that one of
// `replicas` has left to the archive. It reads only their headers, for up to `timeout`. Extends `report`,
// which then fails unless all are found, or `allows_lost_log` is set.
void add_trimmed_log_check(const ClusterClient& client, const std::vector<ReplicaDigest>& replicas,
                           Duration timeout, bool allows_lost_log, Report& report);

}  // namespace sitelog::admin
