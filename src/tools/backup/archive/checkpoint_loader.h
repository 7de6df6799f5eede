// Turns an archived checkpoint into the base of a restore.
#pragma once

#include "archive/format/restorable_ranges.h"
#include "tools/backup/archive/archived_history.h"
#include "tools/backup/restored_node.h"

namespace sitelog::admin {

// A preview and a restore both construct it, so they accept the same cuts. Every function throws on failure.
class CheckpointLoader {
 public:
  // Fails, and names the nearest restorable positions, unless a base reaches `cut_lsn`. `history` must
  // outlive the loader.
  CheckpointLoader(ArchivedHistory& history, Lsn cut_lsn, std::uint64_t segment_bytes);

  const archive::RestorableRange& get_range() const { return range_; }
  // Fills `directory` from the best checkpoint that loads. Returns nothing if the replay starts at LSN 0.
  std::optional<RestoreBase> load_checkpoint(const std::filesystem::path& directory);

 private:
  archive::RestorableRange choose_range();
  std::string explain_refusal();
  void download_base(const archive::CheckpointName& name, const std::filesystem::path& directory);
  void add_carried_log(const archive::CheckpointName& base, LsnRanges absent_log,
                       const std::filesystem::path& log_directory);

  ArchivedHistory& history_;
  const Lsn cut_lsn_;
  const std::uint64_t segment_bytes_;
  archive::RestorabilityScanner scanner_;
  archive::RestorableRange range_;
};

}  // namespace sitelog::admin
