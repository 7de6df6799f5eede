// What a set of fence reports proves, as docs/recovery.md defines it. It uses nothing of consensus/quorum.
// It ignores the order of the reports, so it accepts more than a monitor may.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "consensus/messages.pb.h"
#include "simulator/view_oracle.h"

namespace sitelog::simulator {

// By node name. A node may report several times.
using Reports = std::map<std::string, std::vector<consensus::FenceReport>>;

enum class Proof : std::uint8_t {
  kNone,
  kAllReported,  // It fails if every holder of a write has lost it.
  kAttestation,
  kTokens
};

// Returns the strongest proof that the epoch of `views`, whose view in etcd is `etcd_view`, has confirmed
// nothing beyond `end_lsn`.
Proof find_proof(const ViewOracle& views, const consensus::View& etcd_view, const Reports& reports,
                 Lsn end_lsn);

// Whether `node` has reported that it holds nothing beyond `end_lsn`, not even in a damaged log.
bool has_no_log_beyond(const Reports& reports, const std::string& node, Lsn end_lsn);

}  // namespace sitelog::simulator
