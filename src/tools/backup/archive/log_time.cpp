#include "tools/backup/archive/log_time.h"

#include <absl/time/time.h>

namespace sitelog::admin {

Result<std::int64_t> parse_log_time(const std::string& text) {
  absl::Time time;
  // Abseil also accepts a year of any length, and the words for an infinite time.
  const bool has_year = text.find_first_not_of("0123456789") == 4;
  if (has_year && absl::ParseTime(absl::RFC3339_full, text, &time, nullptr)) return absl::ToUnixMicros(time);
  return make_error("expected an RFC 3339 time with a zone, such as 2027-01-10T14:05:00Z, got {:?}", text);
}

std::string format_log_time(std::int64_t time_us) {
  return absl::FormatTime("%E4Y-%m-%dT%H:%M:%E6SZ", absl::FromUnixMicros(time_us), absl::UTCTimeZone());
}

}  // namespace sitelog::admin
