// The directory of a rebuild or of a backup's mirror: `store/`, `log/` and `progress`. A segment's name
// states its range, so the listing and `progress` are a copy's whole state. The functions block.
#pragma once

#include <map>

#include "copy/copy_host.h"
#include "copy/lsn_ranges.h"
#include "log/log.h"

namespace sitelog::replication {

struct CopyDirectory {
  const CheckpointManifest& get_manifest() const { return progress.manifest(); }
  std::filesystem::path get_segment_path(store::LsnRange segment) const;

  std::filesystem::path path;
  CopyProgress progress;
  LsnRanges segments;
  std::map<int, std::uint64_t> missing_files;  // The resume offset of each, by index in the manifest.
};

Result<CopyProgress> read_progress(env::FileSystem& file_system, const std::filesystem::path& path);
Result<> write_progress(env::FileSystem& file_system, const std::filesystem::path& path,
                        const CopyProgress& progress);

// Finds what an earlier copy of the same history and kind completed, and removes everything else.
Result<CopyDirectory> load_copy(const CopyDisk& disk, const std::filesystem::path& path,
                                const HistoryId& history_id, bool keeps_log = false);

// Turns `old_copy` into a copy of the checkpoint in `progress`, and keeps the files that belong to both.
Result<CopyDirectory> change_checkpoint(const CopyDisk& disk, const CopyDirectory& old_copy,
                                        const CopyProgress& progress);

// Makes `copy` a log and a store that open, with the log ending at `end_lsn`, and calls check_copy. If that
// finds damage, removes the checkpoint, so that another one is copied. A copy that keeps the node's log has
// no end.
// `old_log` and `old_store` are as in import_damaged_frames.
Result<> finish_copy(const CopyDisk& disk, const CopyDirectory& copy, Lsn end_lsn,
                     const log::Log* old_log = nullptr, const store::Storage* old_store = nullptr);

}  // namespace sitelog::replication
