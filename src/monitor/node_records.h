#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/types.h"
#include "consensus/operations.pb.h"
#include "consensus/record/record.h"

namespace sitelog::monitor {

// The nodes' copies of the cluster record, which a monitor fetches while it rejects etcd's. For reports only.
class NodeRecords {
 public:
  using SendMessage = std::function<void(const std::string& peer, const consensus::PeerMessage& message)>;

  void handle_record(const std::string& name, const consensus::ClusterRecord& record) {
    records_[name] = record;
  }

  // Returns the reachable nodes of `view` whose current record has arrived, and queries the other reachable
  // nodes. Returns none, and sends nothing, unless `view.last_resort` is LAST_RESORT_CREATE_RECORD.
  std::vector<consensus::NodeState> collect_node_states(const consensus::ClusterView& view, TimePoint now,
                                                        const SendMessage& send_message);

 private:
  std::map<std::string, consensus::ClusterRecord> records_;
  TimePoint next_query_time_;
};

}  // namespace sitelog::monitor
