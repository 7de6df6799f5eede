#pragma once

#include "archive/store/object_store.h"

namespace sitelog::archive {

// Stores each object as a file under `root`, which it never creates, because a missing one can be a volume
// that is not mounted. Several processes and hosts can share it. No failure of that volume ends the process.
std::shared_ptr<ObjectStore> make_directory_store(std::string url, std::filesystem::path root);

}  // namespace sitelog::archive
