// Chooses the node from which each member fetches the planned log during a recovery.
#pragma once

#include <map>
#include <string>

#include "protocol/recovery_plan.h"

namespace sitelog::protocol {

// The log crosses a link once for each site: one member there, the relay, fetches it and forwards it.
class RecoveryRouter {
 public:
  // Requires a report from `name`.
  std::string choose_log_source(const RecoveryContext& context, const RecoveryPlan& plan,
                                const NodeReports& reports, const std::string& name);
  // From now on every member fetches from a holder, so that a faulty relay cannot block the recovery.
  void disable_relays() { are_relays_enabled_ = false; }

 private:
  bool are_relays_enabled_ = true;
  std::map<std::string, std::string> relays_;  // By site. Another relay would repeat the bytes in flight.
};

}  // namespace sitelog::protocol
