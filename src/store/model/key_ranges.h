// Scans one key space on several threads.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>

#include "base/result.h"

namespace sitelog::store {

struct KeyRange {
  std::string_view start_name;
  std::optional<std::string_view> end_name;  // Exclusive; unset for the last range.

  bool ends_after(std::string_view name) const { return !end_name || name < *end_name; }
};

// Calls `visit` for the ranges before, between and after the ascending `boundary_names`, on up to three
// quarters of the cores. Blocks.
Result<> visit_key_ranges(std::span<const std::string> boundary_names,
                          const std::function<Result<>(const KeyRange&)>& visit);

}  // namespace sitelog::store
