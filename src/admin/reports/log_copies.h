// Answers whether another site holds every confirmed write.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "admin/cluster_state.h"
#include "consensus/health/payload_copies.h"

namespace sitelog::admin {

struct SiteLossRisk {
  std::string reason;       // Empty if the loss of any one site loses no confirmed write.
  bool is_unknown = false;  // There is no evidence either way.

  std::string describe() const {
    return is_unknown ? "whether the loss of a site loses confirmed writes is unknown: " + reason : reason;
  }
};

// The result points into `state`.
consensus::ArchiveEvidence find_archive_evidence(const ClusterState& state);

// Returns why the running nodes of `members` and the archive do not hold the confirmed log and the old
// payloads in two sites. `members` may differ from those of `state.membership`, which must be set.
SiteLossRisk find_missing_site_copy(const ClusterState& state, std::span<const rule::Member> members);

// Returns which of the members `names` has the last reachable copy of old payloads or, under a rule that
// needs two sites, its site's last; or an empty string. Requires a serving primary.
std::string find_last_payload_holder(const ClusterState& state, const std::vector<std::string>& names);

// Returns how the loss of one site can lose past or future confirmed writes. Requires `state.membership`.
SiteLossRisk find_current_site_loss_risk(const ClusterState& state);

}  // namespace sitelog::admin
