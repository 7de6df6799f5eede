#include "node/client/session_balancer.h"

#include <algorithm>

namespace sitelog::node {

// Round-robin, because sessions that arrive together, such as a gateway's links, tend to be equally busy.
unsigned SessionBalancer::add_session(unsigned used_count) {
  const unsigned index = arrival_count_++ % used_count;
  ++session_counts_[index];
  ++total_count_;
  return index;
}

void SessionBalancer::remove_session(unsigned thread_index) {
  --session_counts_[thread_index];
  --total_count_;
}

std::size_t SessionBalancer::count_excess_sessions(unsigned thread_index, unsigned used_count) const {
  const std::size_t session_count = session_counts_[thread_index];
  return session_count - std::min(session_count, (total_count_ + used_count - 1) / used_count);
}

unsigned SessionBalancer::reassign_session(unsigned thread_index, unsigned used_count) {
  --session_counts_[thread_index];
  const auto target = std::min_element(session_counts_.begin(), session_counts_.begin() + used_count);
  ++*target;
  return static_cast<unsigned>(target - session_counts_.begin());
}

}  // namespace sitelog::node
