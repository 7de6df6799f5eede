#pragma once

#include <map>
#include <set>
#include <string>

#include "base/timing.h"
#include "consensus/archive_messages.pb.h"

namespace sitelog::archive {

// The last report of a node.
struct NodeReport {
  consensus::ArchiveReport report;
  TimePoint time;
  std::string site;
  bool is_primary = false;

  const consensus::LocationReport* find_location(const std::string& archive_site) const;
};
using NodeReports = std::map<std::string, NodeReport>;

// Chooses the node that uploads to one archive. Two uploaders at once are harmless, so it needs no lease.
class UploaderSelector {
 public:
  // Returns the best of `reports`, or the entry's uploader if none can replace it. A node whose visible LSN
  // is below `min_visible_lsn` lags. `is_behind` says that the archive lacks a write. `unable_nodes` cannot
  // read its next log.
  std::string choose_uploader(const consensus::ArchiveEntry& entry, const NodeReports& reports,
                              const std::set<std::string>& unable_nodes, Lsn min_visible_lsn, bool is_behind,
                              TimePoint now);

 private:
  std::map<std::string, TimePoint> failure_times_;  // By node.
  ConditionTimer error_timer_;
  StallDetector stall_detector_;
};

}  // namespace sitelog::archive
