// The log of long-running processes: one JSON object on each line.
#pragma once

#include <spdlog/formatter.h>

#include <cstdint>
#include <memory>
#include <string>

namespace sitelog {

// Lines have the fields time (UTC), level, process and message. They are printable ASCII whatever the
// message holds: other characters are escaped, and bytes that are not UTF-8 become U+FFFD.
std::unique_ptr<spdlog::formatter> make_json_formatter(std::string process_name);

// Makes the default logger write that format to standard error from a thread of its own, so that logging
// never blocks. While standard error is blocked, the newest lines are kept. Call it once, before other
// threads start.
void start_json_logging(std::string process_name);

// Waits until the queued lines are written, for at most 10 s, or 1 s without progress. Call it before the
// process ends.
void flush_logging();

std::uint64_t get_dropped_log_line_count();

}  // namespace sitelog
