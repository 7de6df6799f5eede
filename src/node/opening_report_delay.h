#pragma once

#include <chrono>

#include "base/types.h"

namespace sitelog::node {

// The longest time for which the peer port of a running node process is closed. An ordinary start is shorter,
// and at a restart the refused connections start the failover.
inline constexpr Duration kOpeningReportDelay = std::chrono::seconds(1);

}  // namespace sitelog::node
