// The directory in tmpfs that holds a node's boot page.
#pragma once

#include <filesystem>

#include "config/config.h"

namespace sitelog::config {

inline constexpr const char* kBootPageFileName = "boot-page";

// Returns `node.runtime_directory` if it is set. The default is in systemd's $RUNTIME_DIRECTORY or else in
// /dev/shm, and differs for each node name and data directory.
std::filesystem::path get_runtime_directory(const NodeConfig& node);

}  // namespace sitelog::config
