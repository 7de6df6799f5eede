#pragma once

#include <cstddef>
#include <vector>

#include "config/config.h"
#include "protocol/membership.h"
#include "protocol/standby_table.h"

namespace sitelog::protocol {

// The primary's choice of each standby's log source. It affects bandwidth and latency, never safety.
class LogRouting {
 public:
  LogRouting(const config::ReplicationConfig& config, const Membership& membership, std::size_t primary_index)
      : config_(config),
        membership_(membership),
        primary_index_(primary_index),
        sources_(membership.size(), primary_index) {}

  // Returns the standbys whose source changed.
  rule::NodeSet update(const StandbyTable& standbys, Lsn primary_start_lsn);

  std::size_t get_source(std::size_t index) const { return sources_[index]; }
  // Whether commits wait, or are about to wait, for this standby's catch-up.
  bool is_awaited(std::size_t index) const { return rule::contains(awaited_, index); }

 private:
  std::size_t choose_source(const StandbyTable& standbys, std::size_t index, Lsn primary_start_lsn) const;
  rule::NodeSet find_awaited(const StandbyTable& standbys) const;

  const config::ReplicationConfig& config_;
  const Membership& membership_;
  std::size_t primary_index_;
  std::vector<std::size_t> sources_;
  rule::NodeSet awaited_ = 0;
};

}  // namespace sitelog::protocol
