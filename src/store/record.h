// The log record of one transaction. docs/store-format.md gives the layout.
#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "store/change.h"

namespace sitelog::store {

std::size_t compute_record_size(std::span<const Change> changes);

// Writes compute_record_size(changes) bytes to `output`.
void encode_record(std::span<const Change> changes, char* output);

// Replaces the contents of `changes` with views into `record`. Accepts arbitrary bytes.
Result<> decode_record(std::string_view record, std::vector<Change>& changes);

}  // namespace sitelog::store
