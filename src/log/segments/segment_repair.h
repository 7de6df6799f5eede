#pragma once

#include <span>

#include "log/segment_file.h"

namespace sitelog::log {

// Reads bytes that a write is about to repeat. A misread would destroy them, so two reads must agree.
Result<SharedBytes> read_for_rewrite(env::File& file, std::uint64_t offset, std::size_t byte_count);

// Durably overwrites the bytes of contiguous `frames` in `segment`, which is open for writing. The other
// bytes of the first and last block keep their value, so a crash damages nothing that was intact. If such
// bytes are log and cannot be read, their block is not written, and the result is false.
Result<bool> overwrite_frames(const SegmentFile& segment, std::span<const Frame> frames);

}  // namespace sitelog::log
