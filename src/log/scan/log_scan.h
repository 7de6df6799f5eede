// Finds the end of the verified log and its maximum end. Nothing here changes a file.
#pragma once

#include "log/reader/boundary_index.h"
#include "log/scan/tail_diagnosis.h"
#include "log/segments/log_directory.h"
#include "log/segments/segment_set.h"

namespace sitelog::log {

struct LogScan {
  OpenReport report;
  Lsn max_end_lsn;
  // The part of that bound which the last segment's content does not decide.
  Lsn min_max_end_lsn;
  // If set, a read error or a misread may have hidden a lower bound, after this end of the last segment's
  // valid frames.
  std::optional<Lsn> uncertain_tail_lsn;
};

class LogScanner {
 public:
  // `segments` is not empty.
  LogScanner(const LogDirectory& directory, SegmentSet& segments, BoundaryIndex& boundaries,
             std::uint64_t segment_bytes)
      : directory_(directory), segments_(segments), boundaries_(boundaries), segment_bytes_(segment_bytes) {}

  // Syncs and verifies the log from the segment that holds the byte before `scan_from_lsn`. `saved_lsn` is
  // the saved maximum end, which replaces all evidence in the segments.
  Result<LogScan> scan_log(Lsn scan_from_lsn, std::optional<Lsn> saved_lsn);

  // Diagnoses the last segment after the valid frames that follow `lsn`, and advances `lsn` to their end.
  Result<TailDiagnosis> diagnose_last_segment(Lsn& lsn);

 private:
  struct VerifiedLog {
    OpenReport report;
    ScanResult end;
    Lsn skipped_lsn;  // Of the first invalid frame in report.skipped_segment_lsn.
  };

  // Accepts no frame that ends beyond `max_end_lsn`.
  Result<VerifiedLog> verify_log(Lsn scan_from_lsn, Lsn max_end_lsn, bool is_partly_repaired);
  Result<TailDiagnosis> diagnose_end(const VerifiedLog& log, Lsn& tail_lsn);
  // Returns the maximum end that the files of a release before 0.4.0 imply beyond `end_lsn`.
  Result<Lsn> find_legacy_max_end_lsn(Lsn end_lsn) const;
  ScanResult scan_frames(const SegmentFile& segment, Lsn lsn,
                         const std::function<bool(const Frame&)>& accept_frame) const;

  const LogDirectory& directory_;
  SegmentSet& segments_;
  BoundaryIndex& boundaries_;
  const std::uint64_t segment_bytes_;
  mutable std::atomic<bool> has_claim_ids_ = false;  // In the frames that were scanned.
};

}  // namespace sitelog::log
