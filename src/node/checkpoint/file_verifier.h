// A chunk's checksum covers only the network. These checks keep damage on the source's disk from spreading.
#pragma once

#include <filesystem>

#include "base/result.h"

namespace sitelog::node {

// Verifies every frame of a segment that was cut at its end, or a file of the store.
Result<> verify_checkpoint_file(const std::filesystem::path& name, const std::filesystem::path& path);

}  // namespace sitelog::node
