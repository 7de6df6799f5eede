// Checks that a payload with an intact copy on a disk still has one there after a rebuild or the replacement
// of a store. Only a fault, an expiry or a trim to the archive may end a copy.
#pragma once

#include <vector>

#include "simulator/simulated_disk.h"

namespace sitelog::simulator {

// Returns the unexpired payloads of `new_store` whose bytes `disk` has, in a file of its log or in its store.
std::vector<store::PayloadReference> list_intact_payloads(const SimulatedDisk& disk,
                                                          const store::Storage& new_store);

// Reports a violation unless `disk` still has the bytes of each of `payloads`.
void check_payloads_are_kept(const SimulatedDisk& disk, const std::vector<store::PayloadReference>& payloads);

}  // namespace sitelog::simulator
