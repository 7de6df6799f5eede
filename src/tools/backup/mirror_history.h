// The history that a mirror's log belongs to. The history id cannot tell two histories apart if etcd went
// backwards and repeated an epoch number, so the mirror keeps the cluster record. Both throw on failure.
#pragma once

#include "tools/backup/backup_set.h"

namespace sitelog::admin {

void save_mirror_record(const std::filesystem::path& mirror_path, const consensus::ClusterRecord& record);

// Makes the next copy a full one, unless `record` continues the mirror's history. `previous` is the newest
// backup, or null.
void discard_diverged_mirror(const std::filesystem::path& mirror_path, const Backup* previous,
                             const consensus::ClusterRecord& record);

}  // namespace sitelog::admin
