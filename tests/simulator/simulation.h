#pragma once

#include <cstdint>

#include "simulator/world.h"

namespace sitelog::simulator {

// Runs one seed: faults under load, then recovery without them. A violation aborts the process.
Statistics run_simulation(std::uint64_t seed);

}  // namespace sitelog::simulator
