// What the simulator requires of a cluster whose faults have ended.
#pragma once

#include <string>

#include "simulator/cluster.h"

namespace sitelog::simulator {

// What the design lets an operator be needed for, while every member runs.
enum class NecessaryRemedy : std::uint8_t { kNone, kAttestation, kForcedPromotion };

// Judges by what the members' disks hold, with the oracles' own quorum logic.
NecessaryRemedy find_necessary_remedy(const World& world, const Cluster& cluster);

// Whether the end of the log is out of reach of every intact store, because the log in between is trimmed.
bool is_every_current_store_lost(const World& world, const Cluster& cluster);

// Every member is a successor with the whole log, and has repaired what any other member could supply.
bool have_replicas_converged(const World& world, const Cluster& cluster);

// Every member has the same state, which holds each confirmed write and conserves money.
void check_replicas(const World& world, const Cluster& cluster);

// Whether converged replicas lack old payloads.
bool has_lost_payloads(const World& world, const Cluster& cluster);

}  // namespace sitelog::simulator
