#pragma once

#include "frontend/session_metrics.h"

namespace sitelog::gateway {

// Counters since the gateway started, and gauges, of one thread or of all.
struct GatewayMetrics : frontend::SessionMetrics {
  std::uint64_t write_count = 0;  // These three count the attempts that were sent to nodes.
  std::uint64_t primary_read_count = 0;
  std::uint64_t standby_read_count = 0;
  std::uint64_t resend_count = 0;   // Attempts whose request went back into its queue.
  std::uint64_t unknown_count = 0;  // Writes that were answered with UNKNOWN.
  std::uint64_t expired_count = 0;  // Requests that failed because they could not be held any longer.
  std::uint64_t busy_count = 0;
  std::uint64_t abandoned_node_count = 0;
  std::uint64_t held_connection_count = 0;
  std::uint64_t request_bytes = 0;

  GatewayMetrics& operator+=(const GatewayMetrics& other) {
    SessionMetrics::operator+=(other);
    using Self = GatewayMetrics;
    for (const auto counter :
         {&Self::write_count, &Self::primary_read_count, &Self::standby_read_count, &Self::resend_count,
          &Self::unknown_count, &Self::expired_count, &Self::busy_count, &Self::abandoned_node_count,
          &Self::held_connection_count, &Self::request_bytes}) {
      this->*counter += other.*counter;
    }
    return *this;
  }
};

}  // namespace sitelog::gateway
