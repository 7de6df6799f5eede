#pragma once

#include "config/config.h"

namespace sitelog::config {

// Returns what load_config would return for a copy of `source_path` at `path`.
Result<Config> load_config_as(const std::filesystem::path& source_path, const std::filesystem::path& path);

}  // namespace sitelog::config
