#pragma once

#include <cstdint>

namespace sitelog::frontend {

// The front end's counters since the process started.
struct SessionMetrics {
  std::uint64_t open_connection_count = 0;
  std::uint64_t accepted_connection_count = 0;
  std::uint64_t rejected_connection_count = 0;
  std::uint64_t command_count = 0;
  std::uint64_t protocol_error_count = 0;
  std::uint64_t authentication_failure_count = 0;

  SessionMetrics& operator+=(const SessionMetrics& other) {
    open_connection_count += other.open_connection_count;
    accepted_connection_count += other.accepted_connection_count;
    rejected_connection_count += other.rejected_connection_count;
    command_count += other.command_count;
    protocol_error_count += other.protocol_error_count;
    authentication_failure_count += other.authentication_failure_count;
    return *this;
  }
};

}  // namespace sitelog::frontend
