#include "tools/backup/payload_report.h"

#include "store/model/log_deletion.h"
#include "tools/backup/damaged_log.h"

namespace sitelog::admin {

LsnRanges list_archive_only_log(const store::StorageState& state, const LsnRanges& segments) {
  return intersect_ranges(
      intersect_ranges(store::list_undeletable_log(state, {.copied_log = segments}), state.archive.ranges),
      {{state.payload_expiry_lsn, Lsn::max()}});
}

void add_archive_only_log(const LsnRanges& ranges, Report& report) {
  add_log_ranges(ranges, "archive_only_log", "is not in this copy, so its payloads depend on the archive",
                 report);
}

void add_lost_log(const LsnRanges& ranges, Report& report) {
  add_log_ranges(ranges, "lost_log", "is missing, so its payloads are lost unless another copy has them",
                 report);
}

}  // namespace sitelog::admin
