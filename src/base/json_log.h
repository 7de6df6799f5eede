// The log format of long-running processes: one JSON object on each line.
#pragma once

#include <spdlog/formatter.h>

#include <memory>
#include <string>

namespace sitelog {

// Lines have the fields time (UTC), level, process and message. They are printable ASCII whatever the
// message holds: other characters are escaped, and bytes that are not UTF-8 become U+FFFD.
std::unique_ptr<spdlog::formatter> make_json_formatter(std::string process_name);

// Makes the default logger use that format.
void start_json_logging(std::string process_name);

}  // namespace sitelog
