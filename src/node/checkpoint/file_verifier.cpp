#include "node/checkpoint/file_verifier.h"

#include "log/segment_file.h"
#include "store/file_verification.h"

namespace sitelog::node {

Result<> verify_checkpoint_file(const std::filesystem::path& name, const std::filesystem::path& path) {
  const auto segment_name = log::parse_segment_name(name.filename().native());
  if (!segment_name) return store::verify_store_file(path, name.extension());
  const auto file = log::get_posix_file_system().open_file(path, log::OpenMode::kRead, log::Caching::kDirect);
  SITELOG_RETURN_IF_ERROR(file);
  const auto byte_count = (*file)->get_size();
  SITELOG_RETURN_IF_ERROR(byte_count);
  const log::SegmentFile segment{*file, segment_name->start_lsn, segment_name->start_lsn + *byte_count};
  const auto scan = log::scan_segment(segment, segment.start_lsn, 4 * kMiB, [](const auto&) { return true; });
  SITELOG_RETURN_IF_ERROR(scan);
  if (scan->end_lsn != segment.end_lsn) return make_error("at lsn={}: {}", scan->end_lsn, scan->failure);
  return {};
}

}  // namespace sitelog::node
