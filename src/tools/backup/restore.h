#pragma once

#include "tools/backup/restored_node.h"

namespace sitelog::admin {

// Calls create_restored_node with the backups in `directory`. The position defaults to the newest backup's.
Report restore_backup(const config::Config& config, const std::filesystem::path& directory,
                      const RestoreTarget& target);

}  // namespace sitelog::admin
