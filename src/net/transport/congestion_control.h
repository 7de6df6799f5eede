// TCP settings of the connections in a session. journal/decisions/link-packet-loss.md has the measurements.
#pragma once

#include <string>

#include "base/result.h"

namespace sitelog::net {

// Sends a burst at once, where BBR would pace it at the low average rate of a mostly idle connection.
inline const std::string kUnpacedCongestionControl = "cubic";

// Returns the number of the socket's retransmissions that the peer did not report as duplicates.
std::uint32_t count_lost_packets(int descriptor);

// Returns the algorithm for messages and for the first flows: `configured`, which must be permitted. If that
// is empty, returns "bbr" where it is permitted, and otherwise "", which stands for the kernel's default.
Result<std::string> select_congestion_control(const std::string& configured);

// Sets `algorithm`, unless it is empty, and shortens the minimum retransmission timeout.
void configure_peer_socket(int descriptor, const std::string& algorithm);

// BBR shrinks its window to four packets for 200 ms once its estimate of the round trip is 10 s old, to drain
// its own queue from the path. A sender without a backlog has no such queue, and would only stall commits.
// Reinitializing BBR renews the estimate's age and keeps the window.
//
// Returns false, having changed nothing, if the backlog exceeds `max_unsent_bytes`. Other algorithms are
// left unchanged.
bool postpone_bbr_probe(int descriptor, int max_unsent_bytes = 256 * 1024);

}  // namespace sitelog::net
