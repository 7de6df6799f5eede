#pragma once

#include "log/log.h"

namespace sitelog::node {

// Fails, and reports the damage to `log`, if the file of `segment` is missing. The log can still read a
// removed file that it has open. The caller keeps the log pinned.
inline Result<> check_segment_exists(env::FileSystem& file_system, const log::Log& log,
                                     const log::SegmentInfo& segment) {
  const Result<bool> has_file = file_system.has_file(segment.path);
  SITELOG_RETURN_IF_ERROR(has_file);
  if (*has_file) return {};
  log.report_damage(segment.start_lsn);
  return make_error(ErrorCode::kCorruption, "the log segment {} is missing", segment.path.native());
}

}  // namespace sitelog::node
