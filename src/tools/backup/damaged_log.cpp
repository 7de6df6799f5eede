#include "tools/backup/damaged_log.h"

#include "copy/damaged_frames.h"

namespace sitelog::admin {

LsnRanges list_damaged_log(const std::filesystem::path& directory) {
  return get_or_throw(replication::list_damaged_frames(env::get_posix_file_system(), directory / "store"));
}

void add_log_ranges(const LsnRanges& ranges, const std::string& field, std::string_view predicate,
                    Report& report) {
  Json& entries = report.json[field] = Json::array();
  for (const LsnRange range : ranges) {
    entries.push_back({{"begin_lsn", range.begin.get_offset()}, {"end_lsn", range.end.get_offset()}});
    report.text +=
        fmt::format("WARNING: the log from LSN {} to LSN {} {}.\n", range.begin, range.end, predicate);
  }
}

void add_damaged_log(const LsnRanges& ranges, Report& report) {
  add_log_ranges(ranges, "damaged_log", "is damaged, and no member could repair it", report);
}

}  // namespace sitelog::admin
