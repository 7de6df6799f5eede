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
  // Of the statuses that one process has sent to one monitor.
  struct StatusSummary {
    Lsn received_lsn;  // In the last one.
    TimePoint last_time;
    std::optional<TimePoint> behind_time;  // When one that lacked committed log was last replaced.
  };
  struct Deliveries {
    TimePoint last_time;
    TimePoint silence_end_time;          // Of the last interval of `site_loss_timeout` without a delivery.
    std::optional<TimePoint> data_time;  // Of the last keepalive or status while both had their data.
    std::map<std::uint64_t, StatusSummary> statuses;  // By incarnation.
  };

  // One process of a node.
  struct Incarnation {
    std::uint64_t acked_epoch = 0;
    Lsn acked_lsn;
    // When it was first known to have acknowledged the commit LSN, or to be the primary.
    TimePoint catch_up_time = TimePoint::max();
  };

  void observe_progress(const consensus::PeerMessage& message);
  void observe_status(const std::string& node, const std::string& monitor,
                      const consensus::NodeStatus& status);
  // Whether, since the last claim, `monitor` has held a status of `node` without the committed log, from a
  // process that had never caught up.
  bool was_behind_since_start(const std::string& node, const std::string& monitor) const;
  // A status that arrived before this time was outdated at the last claim.
  TimePoint get_min_status_time() const;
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
  std::map<std::uint64_t, Incarnation> incarnations_;
  Lsn commit_lsn_;  // The highest in any delivered message or written record.
  TimePoint claim_time_;
};

}  // namespace sitelog::simulator
