#pragma once

#include <map>

#include "store/model/storage.h"
#include "tools/backup/backup_scrub.h"

namespace sitelog::admin {

// Replaces damaged files of earlier backups with the content of a backup that was just verified.
class BackupRepairer {
 public:
  // `intact` must outlive the repairer.
  explicit BackupRepairer(const Backup& intact) : intact_(intact) {}

  // Durable. Returns false if `intact` does not have the content. Throws on failure.
  bool repair_file(const DamagedFile& damaged);

 private:
  bool repair_segment(const DamagedFile& damaged, store::LsnRange range);

  const Backup& intact_;
  // By start and end LSN. Backups that shared a damaged segment also share its replacement.
  std::map<std::pair<Lsn, Lsn>, std::filesystem::path> repaired_segments_;
};

}  // namespace sitelog::admin
