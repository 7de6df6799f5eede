#include "log/scan/log_scan.h"

#include <algorithm>

#include "base/mutation.h"

namespace sitelog::log {
namespace {

constexpr std::size_t kScanBatchBytes = 4 * kMiB;
// A read error or a wrong byte from the controller need not repeat.
constexpr int kReadAttemptCount = 3;

bool accept_any_frame(const Frame& /*frame*/) { return true; }

// A frame of a later release is no damage, and no repair may overwrite it.
Result<> check_frame_version(const SegmentFile& segment, Lsn lsn) {
  const auto extent = read_frame_extent(*segment.file, lsn - segment.start_lsn);
  if (extent || extent.error().code != ErrorCode::kUnsupportedVersion) return {};
  return wrap_error(extent.error(), "cannot read the log at lsn={}", lsn);
}

}  // namespace

ScanResult LogScanner::scan_frames(const SegmentFile& segment, Lsn lsn,
                                   const std::function<bool(const Frame&)>& accept_frame) const {
  const std::size_t batch_bytes = std::min<std::size_t>(kScanBatchBytes, segment_bytes_);
  for (int failure_count = 0; lsn < segment.end_lsn;) {
    const auto batch = read_segment_frames(segment, lsn, failure_count == 0 ? batch_bytes : 0);
    if (!batch || batch->frames.empty()) {
      if (++failure_count == kReadAttemptCount) return {lsn, batch ? batch->failure : batch.error().message};
      continue;
    }
    failure_count = 0;
    for (const Frame& frame : batch->frames) {
      if (frame.get_claim_id() != 0) has_claim_ids_ = true;
      if (!accept_frame(frame)) return {lsn, "the frame does not continue the log"};
      lsn = frame.get_end_lsn();
    }
  }
  return {lsn};
}

Result<LogScanner::VerifiedLog> LogScanner::verify_log(Lsn scan_from_lsn, Lsn max_end_lsn,
                                                       bool is_partly_repaired) {
  VerifiedLog log;
  OpenReport& report = log.report;
  std::uint64_t& claim_id = report.end_claim_id;
  const auto accept_frame = [&](const Frame& frame) {
    if (frame.get_end_lsn() > std::max(max_end_lsn, scan_from_lsn)) return false;
    // A repair wrote a frame of a new epoch, and a void frame of the old one happens to start at its end.
    const Epoch epoch = report.end_position.epoch;
    const bool is_void = frame.get_epoch() < epoch ||
                         (frame.get_epoch() == epoch && claim_id != 0 && frame.get_claim_id() != claim_id);
    if (is_partly_repaired && is_void && !is_mutated("verify_void_frame_after_repair")) return false;
    claim_id = frame.get_claim_id();
    report.end_position.epoch = frame.get_epoch();
    report.max_commit_lsn = std::max(report.max_commit_lsn, frame.get_commit_lsn());
    boundaries_.add_frame(frame);
    return true;
  };
  // Starting one byte early gives the epoch of a log that ends exactly at scan_from_lsn.
  for (Lsn lsn = std::max(segments_.get_start_lsn(), Lsn{scan_from_lsn - Lsn{1}});; lsn = log.end.end_lsn) {
    const auto segment = segments_.open_segment(lsn);
    SITELOG_RETURN_IF_ERROR(segment);
    segment->file->sync_or_abort();  // The previous process may have ended between a write and its sync.
    log.end = scan_frames(*segment, segment->start_lsn, accept_frame);
    if (log.end.end_lsn < scan_from_lsn) {
      report.skipped_segment_lsn = segment->start_lsn;
      report.end_position.epoch = {};
      claim_id = 0;
      log.skipped_lsn = log.end.end_lsn;
      log.end = scan_frames(*segment, scan_from_lsn, accept_frame);
    }
    report.end_position.lsn = log.end.end_lsn;
    if (log.end.end_lsn < segment->end_lsn)
      return check_frame_version(*segment, log.end.end_lsn).map([&] { return log; });
  }
}

Result<TailDiagnosis> LogScanner::diagnose_last_segment(Lsn& lsn) {
  const auto segment = segments_.open_segment(segments_.get_last_start_lsn());
  SITELOG_RETURN_IF_ERROR(segment);
  lsn = scan_frames(*segment, std::max(lsn, segment->start_lsn), accept_any_frame).end_lsn;
  Salt salt = directory_.load_salt();
  // Only releases that write a salt write claim ids. Otherwise: `salt` is deleted, the last segment is cut at
  // a frame boundary, and the log passes for a whole copy.
  if (salt == Salt::kNone && has_claim_ids_ && !directory_.is_marked_as_copy() &&
      !is_mutated("take_deleted_salt_for_none"))
    salt = Salt::kLost;
  return diagnose_tail(*segment, lsn, salt, segment_bytes_);
}

Result<TailDiagnosis> LogScanner::diagnose_end(const VerifiedLog& log, Lsn& tail_lsn) {
  // The log was rolled back, and its old prewrite has left the pattern at the store's applied LSN.
  if (log.report.skipped_segment_lsn == segments_.get_last_start_lsn() &&
      log.report.end_position.epoch == Epoch{} && !is_mutated("trust_pattern_beyond_log_end")) {
    tail_lsn = log.skipped_lsn;
    auto diagnosis = diagnose_last_segment(tail_lsn);
    if (!diagnosis || diagnosis->max_end_lsn < log.end.end_lsn) return diagnosis;
  }
  tail_lsn = log.end.end_lsn;
  auto diagnosis = diagnose_last_segment(tail_lsn);
  if (diagnosis && tail_lsn > log.end.end_lsn) diagnosis->condition = LogCondition::kDamaged;
  return diagnosis;
}

Result<Lsn> LogScanner::find_legacy_max_end_lsn(Lsn end_lsn) const {
  if (is_usable(directory_.load_salt())) return Lsn{};
  if (directory_.has_legacy_loss_record()) return Lsn::max();
  const auto side_files = directory_.list_side_files();
  SITELOG_RETURN_IF_ERROR(side_files);
  Lsn max_end_lsn;
  for (const SideFile& side_file : *side_files) {
    const auto file =
        directory_.get_file_system().open_file(side_file.path, env::OpenMode::kRead, env::Caching::kDirect);
    SITELOG_RETURN_IF_ERROR(file);
    const Result<std::uint64_t> file_bytes = (*file)->get_size();
    SITELOG_RETURN_IF_ERROR(file_bytes);
    const SegmentFile segment{*file, side_file.start_lsn, side_file.start_lsn + *file_bytes};
    if (segment.end_lsn <= std::max(end_lsn, max_end_lsn)) continue;
    const Lsn lsn = scan_frames(segment, segment.start_lsn, accept_any_frame).end_lsn;
    const Lsn file_max_lsn = diagnose_tail(segment, lsn, Salt::kNone, segment_bytes_).max_end_lsn;
    max_end_lsn = std::max(max_end_lsn, std::min(file_max_lsn, segment.end_lsn));
  }
  return max_end_lsn;
}

Result<LogScan> LogScanner::scan_log(Lsn scan_from_lsn, std::optional<Lsn> saved_lsn) {
  auto log = verify_log(scan_from_lsn, saved_lsn.value_or(Lsn::max()), saved_lsn.has_value());
  SITELOG_RETURN_IF_ERROR(log);
  LogScan scan;
  TailDiagnosis diagnosis{EndEvidence::kNone, Lsn{}, LogCondition::kClean};
  if (saved_lsn) {
    scan.min_max_end_lsn = *saved_lsn;
  } else {
    Lsn tail_lsn;
    const auto tail = diagnose_end(*log, tail_lsn);
    const auto legacy_lsn = find_legacy_max_end_lsn(log->end.end_lsn);
    SITELOG_RETURN_IF_ERROR(tail);
    SITELOG_RETURN_IF_ERROR(legacy_lsn);
    diagnosis = *tail;
    scan.min_max_end_lsn = *legacy_lsn;
    if (diagnosis.evidence != EndEvidence::kMarker) scan.uncertain_tail_lsn = tail_lsn;
  }

  if (!saved_lsn && diagnosis.max_end_lsn < scan_from_lsn) {
    scan = {log->report, Lsn::max(), Lsn::max()};
    scan.report.condition = LogCondition::kEndsBelowScanStart;
    scan.report.detail =
        fmt::format("the log ends at lsn={}, below scan_from_lsn={}", diagnosis.max_end_lsn, scan_from_lsn);
    return scan;
  }
  // The valid frames of a write that never completed were never reported. Reporting them now would put the
  // flushed LSN above the bound that the same evidence gives after later damage.
  if (!saved_lsn && diagnosis.max_end_lsn < log->end.end_lsn) {
    boundaries_.truncate(diagnosis.max_end_lsn);
    log = verify_log(scan_from_lsn, diagnosis.max_end_lsn, /*is_partly_repaired=*/false);
    SITELOG_RETURN_IF_ERROR(log);
  }
  scan.max_end_lsn = diagnosis.max_end_lsn = std::max(diagnosis.max_end_lsn, scan.min_max_end_lsn);
  if (has_room_for_frame(log->end.end_lsn, scan.max_end_lsn)) diagnosis.condition = LogCondition::kDamaged;
  scan.report = log->report;
  scan.report.condition = diagnosis.condition;
  scan.report.detail = describe_tail(log->end, diagnosis);
  return scan;
}

}  // namespace sitelog::log
