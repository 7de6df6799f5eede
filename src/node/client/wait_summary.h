#pragma once

#include <algorithm>
#include <limits>

#include "node/client/client_context.h"

namespace sitelog::node {

// The lowest of what some reads wait for. It may be lower than necessary.
struct WaitSummary {
  TimePoint deadline = TimePoint::max();
  Lsn visible_lsn = Lsn::max();
  std::uint64_t barrier_ticket = std::numeric_limits<std::uint64_t>::max();
  std::uint64_t state_version = std::numeric_limits<std::uint64_t>::max();

  static WaitSummary summarize_read(const ReadState& read) {
    WaitSummary summary{read.wait->deadline, read.wait->visible_lsn};
    summary.state_version = read.wait->state_version;
    if (read.wait->is_for_barrier) summary.barrier_ticket = read.barrier_ticket;
    return summary;
  }

  void add_waits(const WaitSummary& other) {
    deadline = std::min(deadline, other.deadline);
    visible_lsn = std::min(visible_lsn, other.visible_lsn);
    barrier_ticket = std::min(barrier_ticket, other.barrier_ticket);
    state_version = std::min(state_version, other.state_version);
  }

  bool is_any_over(const ClientContext& context, const StateSnapshot& state, TimePoint now) const {
    return now >= deadline || state.version > state_version ||
           context.published_state.get_completed_ticket() >= barrier_ticket ||
           context.database.get_visible_lsn() >= visible_lsn;
  }
};

}  // namespace sitelog::node
