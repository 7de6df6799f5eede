// The steps of Log::open that precede any destructive change.
#pragma once

#include "log/boundary_index.h"
#include "log/segment_set.h"
#include "log/tail_diagnosis.h"

namespace sitelog::log {

// A file that records lost data from before the log is repaired until the node has acted on it. Without
// it, a crash in between would leave a shorter log that looks clean.
class LossRecord {
 public:
  LossRecord(env::FileSystem& file_system, const std::filesystem::path& directory)
      : file_system_(file_system), path_(directory / "data-loss") {}

  Result<> save(const Diagnosis& diagnosis);
  // Returns kClean if there is no record.
  Result<Diagnosis> load();
  Result<> remove();

 private:
  env::FileSystem& file_system_;
  const std::filesystem::path path_;
};

// Renames each spare that holds frames to its segment name, and removes the others.
Result<> recover_spares(env::FileSystem& file_system, const std::filesystem::path& directory,
                        const BadBlockReader& reader, LossRecord& loss_record);

// Verifies the log from the segment that holds the byte before `scan_from_lsn`. `segments` is not empty.
Result<OpenReport> scan_log(SegmentSet& segments, BoundaryIndex& boundaries, const LogOptions& options,
                            Lsn scan_from_lsn);

}  // namespace sitelog::log
