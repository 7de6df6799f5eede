// What an administrative command prints.
#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

namespace sitelog::admin {

using Json = nlohmann::ordered_json;

// `json` and `text` state the same facts.
struct Report {
  Json json;
  std::string text;
  bool is_success = true;  // False makes the command exit with status 1.
};

using TableRow = std::vector<std::string>;

// Aligns the columns. Rows may have different lengths; a row's last cell does not widen its column.
std::string format_table(const std::vector<TableRow>& rows);

// Returns `text` as a JSON string, or null if it is empty.
Json make_optional_string(const std::string& text);

// Converts a measured time, or returns null if it is 0, which means unknown.
Json make_optional_milliseconds(std::uint64_t time_us);

// Returns an RFC 3339 time in UTC, with milliseconds.
std::string format_unix_time(std::int64_t unix_time_ms);

}  // namespace sitelog::admin
