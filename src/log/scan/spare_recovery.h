#pragma once

#include "log/segments/log_directory.h"

namespace sitelog::log {

// A power loss can undo the rename of a spare that holds flushed frames. Gives each spare that starts with a
// valid frame header its segment name, and removes those that were never written. Returns the paths of the
// others, under names that no later spare takes. Changes no file's content.
Result<std::vector<std::filesystem::path>> recover_spares(const LogDirectory& directory);

}  // namespace sitelog::log
