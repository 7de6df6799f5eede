// Log time is in microseconds since 1970.
#pragma once

#include <cstdint>
#include <string>

#include "base/result.h"

namespace sitelog::admin {

// Accepts RFC 3339, which requires a time zone, such as 2027-01-10T14:05:00.25+01:00.
Result<std::int64_t> parse_log_time(const std::string& text);
// In UTC. The result parses back to the argument.
std::string format_log_time(std::int64_t time_us);

}  // namespace sitelog::admin
