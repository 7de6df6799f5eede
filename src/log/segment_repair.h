#pragma once

#include <span>

#include "log/segment_file.h"

namespace sitelog::log {

// Durably overwrites the bytes of contiguous `frames` in `segment`, which is open for writing. The other
// bytes of the first and last block keep their value, so a crash damages nothing that was intact. If such
// bytes are log and cannot be read, their block is not written.
Result<> overwrite_frames(const SegmentFile& segment, std::span<const Frame> frames);

}  // namespace sitelog::log
