// Recovers a frame of which every copy is damaged, each in another sector.
#pragma once

#include "log/log.h"

namespace sitelog::replication {

// Blocks. `other_bytes` are a damaged or incomplete copy of the frame at `lsn`, with a valid header. Returns
// the valid frame, if any, that consists of a prefix of them and of the remaining bytes in `log`. So of two
// nodes, the one whose damage comes first obtains the frame, and then supplies it to the other.
std::optional<log::Frame> combine_frame_copies(const log::Log& log, Lsn lsn, std::string_view other_bytes);

}  // namespace sitelog::replication
