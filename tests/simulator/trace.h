// Prefixes each log line with the simulated time and the process that is running.
#pragma once

#include <string_view>

#include "base/types.h"

namespace sitelog::simulator {

// Without `is_verbose`, only failed checks are printed.
void start_tracing(bool is_verbose);

// `process_name` must stay valid until the next call.
void set_trace_context(TimePoint time, std::string_view process_name);

}  // namespace sitelog::simulator
