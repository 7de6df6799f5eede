#pragma once

#include <cstdint>

#include "simulator/world.h"

namespace sitelog::simulator {

// Runs one seed: faults under load, then recovery without them. A violation aborts the process.
// Without `checks_progress`, only a violation of safety counts.
Statistics run_simulation(std::uint64_t seed, bool checks_progress);

}  // namespace sitelog::simulator
