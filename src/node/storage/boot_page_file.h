#pragma once

#include <filesystem>
#include <memory>

#include "consensus/replica/boot_page.h"

namespace sitelog::node {

// Opens and locks the file `boot-page` in `runtime_directory`, which is created if needed. Throws if another
// process holds the lock. If the directory is unusable or not in tmpfs, logs a warning and returns a page in
// this process's memory, so that the node takes a new token at each start.
std::unique_ptr<consensus::BootPageStorage> open_boot_page(const std::filesystem::path& runtime_directory);

}  // namespace sitelog::node
