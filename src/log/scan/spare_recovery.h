#pragma once

#include "log/segments/log_directory.h"

namespace sitelog::log {

// Releases before 0.4.0 did not sync the rename of a spare, so a power loss could leave flushed frames in
// one. Gives each spare that starts with a valid frame header its segment name, and removes those that cannot
// hold a flushed frame. Returns the paths of the others, under names that no later spare takes. Changes no
// file's content.
Result<std::vector<std::filesystem::path>> recover_spares(const LogDirectory& directory);

}  // namespace sitelog::log
