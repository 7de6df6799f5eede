#include "log/recovery.h"

#include <algorithm>

#include "log/spare_segments.h"

namespace sitelog::log {
namespace {

constexpr std::uint32_t kLossRecordVersion = 1;
constexpr std::size_t kScanBatchBytes = 4 * kMiB;

Result<> recover_spare(env::FileSystem& file_system, const std::filesystem::path& path,
                       const BadBlockReader& reader, LossRecord& loss_record) {
  const auto header = reader.read_file_start(path, kFramePrefixBytes);
  SITELOG_RETURN_IF_ERROR(header);
  const auto extent = parse_frame_extent(header->get_view());
  if (extent) return file_system.rename_file(path, path.parent_path() / format_segment_name({extent->lsn}));
  // The header is within one sector, so no torn write explains one that is neither valid nor zero.
  if (header->get_view().find_first_not_of('\0') != std::string_view::npos) {
    SITELOG_RETURN_IF_ERROR(loss_record.save(
        {LogCondition::kDamaged, fmt::format("{} is damaged: {}", path.native(), extent.error().message)}));
  }
  return file_system.remove_file(path);
}

}  // namespace

Result<> LossRecord::save(const Diagnosis& diagnosis) {
  return env::write_checksummed_file(
      file_system_, path_, kLossRecordVersion,
      fmt::format("{}\n{}", format_log_condition(diagnosis.condition), diagnosis.detail));
}

Result<Diagnosis> LossRecord::load() {
  const auto exists = file_system_.has_file(path_);
  SITELOG_RETURN_IF_ERROR(exists);
  if (!*exists) return Diagnosis{};
  const auto content = env::read_checksummed_file(file_system_, path_, kLossRecordVersion);
  if (!content && content.error().code != ErrorCode::kCorruption) return tl::unexpected(content.error());
  if (!content) return Diagnosis{LogCondition::kDamaged, content.error().message};
  const std::string text = content->value_or("");
  const bool is_short = text.starts_with(format_log_condition(LogCondition::kEndsBelowScanStart));
  return Diagnosis{is_short ? LogCondition::kEndsBelowScanStart : LogCondition::kDamaged,
                   text.substr(text.find('\n') + 1)};
}

Result<> LossRecord::remove() {
  const auto exists = file_system_.has_file(path_);
  SITELOG_RETURN_IF_ERROR(exists);
  if (!*exists) return {};
  SITELOG_RETURN_IF_ERROR(file_system_.remove_file(path_));
  return file_system_.sync_directory(path_.parent_path());
}

Result<> recover_spares(env::FileSystem& file_system, const std::filesystem::path& directory,
                        const BadBlockReader& reader, LossRecord& loss_record) {
  // The previous process may have left unsynced renames, which must not be undone after the ones below.
  SITELOG_RETURN_IF_ERROR(file_system.sync_directory(directory));
  const auto names = file_system.list_directory(directory);
  SITELOG_RETURN_IF_ERROR(names);
  for (const std::string& name : *names) {
    if (!name.starts_with(SpareSegments::kNamePrefix)) continue;
    SITELOG_RETURN_IF_ERROR(recover_spare(file_system, directory / name, reader, loss_record));
  }
  return file_system.sync_directory(directory);
}

Result<OpenReport> scan_log(SegmentSet& segments, BoundaryIndex& boundaries, const LogOptions& options,
                            Lsn scan_from_lsn) {
  OpenReport report;
  const auto visit_frame = [&](const Frame& frame) {
    report.end_position.epoch = frame.get_epoch();
    report.max_commit_lsn = std::max(report.max_commit_lsn, frame.get_commit_lsn());
    boundaries.add_frame(frame);
    return true;
  };
  // Starting one byte early gives the epoch of a log that ends exactly at scan_from_lsn.
  for (Lsn lsn = std::max(segments.get_start_lsn(), Lsn{scan_from_lsn - Lsn{1}});;) {
    auto segment = segments.open_segment(lsn);
    SITELOG_RETURN_IF_ERROR(segment);
    const SegmentFile plain_segment = *segment;
    segment->file = segments.get_bad_block_reader().wrap_file(segment->file);
    const std::size_t batch_bytes = std::min<std::size_t>(kScanBatchBytes, options.segment_bytes);
    // Skipping an unreadable block gives nothing up, so it needs no approval.
    const bool may_skip = options.can_repair && segment->start_lsn < scan_from_lsn;
    auto scan =
        scan_segment(may_skip ? plain_segment : *segment, segment->start_lsn, batch_bytes, visit_frame);
    if (may_skip && (!scan || scan->end_lsn < scan_from_lsn)) {
      const auto can_skip = has_reached_lsn(*segment, scan_from_lsn);
      SITELOG_RETURN_IF_ERROR(can_skip);
      if (*can_skip) report.skipped_segment_lsn = segment->start_lsn;
      scan = scan_segment(*segment, *can_skip ? scan_from_lsn : segment->start_lsn, batch_bytes, visit_frame);
    }
    SITELOG_RETURN_IF_ERROR(scan);
    lsn = scan->end_lsn;
    if (lsn == segment->end_lsn) continue;

    const auto diagnosis =
        diagnose_segment_end(*segment, *scan, options.max_write_bytes, options.own_ack_entry);
    SITELOG_RETURN_IF_ERROR(diagnosis);
    report.condition = diagnosis->condition;
    report.detail = diagnosis->detail;
    report.ambiguous_end_lsn = diagnosis->ambiguous_end_lsn;
    report.end_position.lsn = lsn;
    return report;
  }
}

}  // namespace sitelog::log
