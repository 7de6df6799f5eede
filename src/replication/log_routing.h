#pragma once

#include <cstddef>
#include <vector>

#include "config/config.h"
#include "replication/node_set.h"
#include "replication/progress.h"
#include "replication/source_selector.h"

namespace sitelog::replication {

// The primary's choice of each standby's source. It affects bandwidth and latency, never safety.
class LogRouting {
 public:
  LogRouting(const config::ReplicationConfig& config, const rule::Rule& rule, std::size_t primary_index)
      : config_(config),
        rule_(rule),
        primary_index_(primary_index),
        selector_(config),
        routes_(rule.get_members().size(), Route{primary_index}),
        snapshot_{.members = std::vector<ProgressSnapshot::Member>(routes_.size())} {}

  // The primary's log spans `start_lsn` to `end_lsn`. A view lists the tokens of `voters`. Returns the
  // standbys whose orders changed.
  NodeSet update(const ProgressTable& standbys, NodeSet voters, Lsn start_lsn, Lsn end_lsn, TimePoint now);

  const Route& get_route(std::size_t index) const { return routes_[index]; }
  SourceOrder make_order(std::size_t index) const {
    return make_source_order(rule_.get_members(), snapshot_, index, routes_[index]);
  }
  // The standbys for whose catch-up commits wait, or are about to wait.
  NodeSet get_awaited() const { return awaited_; }
  // The standbys that are current, or will be without an operator.
  NodeSet get_progressing() const { return progressing_; }

 private:
  ProgressSnapshot make_snapshot(const ProgressTable& standbys, NodeSet voters, Lsn start_lsn,
                                 Lsn end_lsn) const;
  NodeSet find_useful_standbys(const ProgressTable& standbys) const;

  const config::ReplicationConfig& config_;
  const rule::Rule& rule_;
  std::size_t primary_index_;
  SourceSelector selector_;
  std::vector<Route> routes_;
  ProgressSnapshot snapshot_;
  NodeSet awaited_ = 0;
  NodeSet progressing_ = 0;
};

}  // namespace sitelog::replication
