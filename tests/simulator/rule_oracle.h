#pragma once

#include <map>
#include <optional>
#include <string>
#include <utility>

#include "base/types.h"
#include "consensus/messages.pb.h"
#include "simulator/scenario.h"

namespace sitelog::simulator {

// Checks that the rule is never weakened without cause. It learns who heard whom from the network's
// deliveries, never from what a process reports.
class RuleOracle {
 public:
  RuleOracle(const Scenario& scenario, const Scheduler& scheduler)
      : scenario_(scenario), scheduler_(scheduler) {}

  void observe_delivery(const std::string& sender, const std::string& receiver,
                        const consensus::PeerMessage& message);
  // `node` has opened a disk without any log.
  void observe_empty_start(const std::string& node);
  // `node` serves reads, for which LogOracle requires it to have caught up.
  void observe_readable_node(const std::string& node);
  // `monitor` asks etcd to replace `old_record` with `record`.
  void observe_write(const std::string& monitor, const consensus::ClusterRecord& old_record,
                     const consensus::ClusterRecord& record);

 private:
  struct Deliveries {
    TimePoint last_time;
    TimePoint silence_end_time;          // Of the last interval of `site_loss_timeout` without a delivery.
    std::optional<TimePoint> data_time;  // Of the last keepalive or status while both had their data.
  };

  // Whether `receiver` had not heard `sender` for `site_loss_timeout`, at some time after the last claim.
  bool was_silent(const std::string& sender, const std::string& receiver) const;
  // Whether `node` had not caught up since an empty start, when it sent its last status before the last
  // claim.
  bool was_empty(const std::string& node) const;
  bool is_empty(const std::string& node) const;
  // Whether `sender` had its data when `receiver` heard it within `site_loss_timeout`.
  bool was_heard_with_data(const std::string& sender, const std::string& receiver) const;

  const Scenario& scenario_;
  const Scheduler& scheduler_;
  std::map<std::pair<std::string, std::string>, Deliveries> deliveries_;  // By sender and receiver.
  std::map<std::string, TimePoint> catch_up_times_;  // When each node caught up after its last empty start.
  TimePoint claim_time_;
};

}  // namespace sitelog::simulator
