#pragma once

#include <functional>
#include <stop_token>

#include "log/log.h"

namespace sitelog::node {

// Blocks. Reads every flushed frame from the boundary `from_lsn` on, replayed or not, from the disk, and
// reports each damaged segment to `log`. Calls `on_progress` before each read. Does not pin the log, since it
// can run for hours.
Result<> verify_log(const log::Log& log, Lsn from_lsn, const std::stop_token& stop_token,
                    const std::function<void()>& on_progress);

}  // namespace sitelog::node
