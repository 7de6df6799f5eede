// An empty file `log-id-<number>` in `log/` names that directory, and one in the data directory names the
// `log/` to which the node last appended. They differ after another volume was mounted or unmounted. Only the
// names matter, so no damaged sector can hide them. The functions block.
#pragma once

#include "env/file_system.h"

namespace sitelog::node {

// Returns the file names of the ids in `directory`. A crash in save_log_id can leave two.
Result<std::vector<std::string>> list_log_ids(env::FileSystem& file_system,
                                              const std::filesystem::path& directory);

std::string format_log_id(std::uint64_t number);

// Durably makes `log_id` the only id in `directory`.
Result<> save_log_id(env::FileSystem& file_system, const std::filesystem::path& directory,
                     const std::string& log_id);

}  // namespace sitelog::node
