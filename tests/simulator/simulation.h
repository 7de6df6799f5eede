#pragma once

#include <cstdint>

#include "simulator/world.h"

namespace sitelog::simulator {

// Runs one seed: faults under load, then recovery without them. A violation aborts the process.
// Without `checks_progress`, only a violation of safety counts.
// With `reuses_quarantined_log`, every seed has the hazard kDiskLoss and that option of Scenario.
Statistics run_simulation(std::uint64_t seed, bool checks_progress, bool reuses_quarantined_log);

}  // namespace sitelog::simulator
