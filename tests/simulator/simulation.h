#pragma once

#include <cstdint>

#include "simulator/world.h"

namespace sitelog::simulator {

// From this seed on, the cluster has archives.
inline constexpr std::uint64_t kFirstArchiveSeed = 1'000'000'000'000;

// Runs one seed: faults under load, then recovery without them. A violation aborts the process.
// Without `checks_progress`, only a violation of safety counts.
Statistics run_simulation(std::uint64_t seed, bool checks_progress);

}  // namespace sitelog::simulator
