#include "node/client/client_metrics.h"

#include <algorithm>

namespace sitelog::node {

void ClientMetrics::add_confirmed_write(Duration latency) {
  const auto latency_us =
      static_cast<std::uint64_t>(std::chrono::ceil<std::chrono::microseconds>(latency).count());
  ++confirmed_write_count;
  ++commit_latency_counts[std::ranges::lower_bound(kLatencyBoundsUs, latency_us) - kLatencyBoundsUs.begin()];
  commit_latency_sum_us += latency_us;
}

ClientMetrics& ClientMetrics::operator+=(const ClientMetrics& other) {
  SessionMetrics::operator+=(other);
  using Self = ClientMetrics;
  for (const auto counter :
       {&Self::connection_move_count, &Self::read_count, &Self::redirect_count, &Self::confirmed_write_count,
        &Self::busy_count, &Self::no_quorum_count, &Self::read_only_count, &Self::unknown_count,
        &Self::cold_prefetch_count, &Self::commit_latency_sum_us}) {
    this->*counter += other.*counter;
  }
  std::ranges::transform(commit_latency_counts, other.commit_latency_counts, commit_latency_counts.begin(),
                         std::plus{});
  return *this;
}

}  // namespace sitelog::node
