#include "admin/report.h"

#include <fmt/chrono.h>

#include <algorithm>

#include "base/text.h"

namespace sitelog::admin {

std::string format_table(const std::vector<TableRow>& rows) {
  std::vector<std::size_t> widths;
  for (const TableRow& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (std::size_t index = 0; index + 1 < row.size(); ++index)
      widths[index] = std::max(widths[index], row[index].size());
  }
  std::string text;
  for (const TableRow& row : rows) {
    std::string line;
    for (std::size_t index = 0; index < row.size(); ++index)
      line += fmt::format("{:{}}  ", make_printable(row[index]), widths[index]);
    text += line.substr(0, line.find_last_not_of(' ') + 1) + '\n';
  }
  return text;
}

Json make_optional_string(const std::string& text) { return text.empty() ? Json() : Json(text); }

Json make_optional_milliseconds(std::uint64_t time_us) {
  return time_us == 0 ? Json() : Json(static_cast<double>(time_us) / 1000);
}

std::string format_unix_time(std::int64_t unix_time_ms) {
  return fmt::format("{:%Y-%m-%dT%H:%M:%S}.{:03}Z", fmt::gmtime(unix_time_ms / 1000), unix_time_ms % 1000);
}

}  // namespace sitelog::admin
