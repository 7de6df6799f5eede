#pragma once

#include <optional>
#include <string>
#include <vector>

#include "admin/cluster_state.h"
#include "consensus/health/ack_forecast.h"
#include "consensus/quorum/failure_analysis.h"

namespace sitelog::admin {

// What the primary in service could commit with, according to its last status. It only supplies the inputs:
// AckForecast decides which standbys are ready, and `consensus/quorum` which sets are commit sets.
class CommitOutlook {
 public:
  // Unset unless a member is in service as the primary of the record's epoch.
  static std::optional<CommitOutlook> create(const ClusterState& state);

  std::size_t get_primary_index() const { return open_views_.back().quorum.get_roles().primary_index; }
  const consensus::AckForecast& get_forecast() const { return forecast_; }
  // How long the next write would wait if only `standbys` acknowledged. Unset if it would never be confirmed.
  std::optional<Duration> estimate_stall(rule::NodeSet standbys) const {
    return write_forecast_.estimate_stall(standbys);
  }
  // The newest view, with each standby left out of the clauses for whose level it is not ready.
  consensus::ViewQuorum make_ready_quorum() const;
  const consensus::ViewQuorum& get_newest_quorum() const { return open_views_.back().quorum; }

  // Returns why `standbys` could not commit now, or an empty string if they are ready and contain a commit
  // set of every open view.
  std::string find_commit_blocker(rule::NodeSet standbys) const;

 private:
  struct OpenView {
    consensus::ViewQuorum quorum;
    rule::NodeSet counted_nodes = 0;  // They acknowledge with the token that this view lists.
  };

  CommitOutlook(consensus::AckForecast forecast, consensus::AckForecast write_forecast,
                std::vector<OpenView> open_views)
      : forecast_(std::move(forecast)),
        write_forecast_(std::move(write_forecast)),
        open_views_(std::move(open_views)) {}

  consensus::AckForecast forecast_;
  consensus::AckForecast write_forecast_;  // Its delays last until a new write is acknowledged too.
  std::vector<OpenView> open_views_;       // Oldest first, and never empty.
};

}  // namespace sitelog::admin
