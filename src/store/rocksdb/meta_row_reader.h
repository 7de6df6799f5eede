#pragma once

#include <filesystem>
#include <optional>

#include "base/result.h"

namespace sitelog::store {

// Returns the value of the meta row `name` in a store that no process writes, such as a checkpoint. It
// modifies nothing, and opens no file of another key space.
Result<std::optional<std::string>> read_meta_row(const std::filesystem::path& directory,
                                                 std::string_view name);

}  // namespace sitelog::store
