#pragma once

#include <memory>

#include "log/log.h"
#include "simulator/scheduler.h"
#include "support/memory_storage.h"
#include "support/simulated_file_system.h"

namespace sitelog::simulator {

// All that survives a node's process.
struct SimulatedDisk {
  explicit SimulatedDisk(Random& random) : file_system(random.draw_id()), store_id(random.draw_id()) {}

  std::unique_ptr<SimulatedDisk> make_copy(Random& random) const;
  // Returns a disk with only this one's state file, in which the node is suspect.
  std::unique_ptr<SimulatedDisk> make_reset_copy(Random& random);
  // Reports `damaged_lsn` to `log`, or clears it once its segment is intact.
  void scrub_log(const log::Log& log);
  // Flips a bit of the frame at `lsn`.
  void flip_log_bit(const log::Log& log, Lsn lsn);

  test_support::SimulatedFileSystem file_system;
  test_support::MemoryStorage store;
  std::uint64_t store_id;
  std::optional<Lsn> damaged_lsn;  // What the scrubber would find.
  bool is_file_copy = false;       // What the identity file would reveal.
  bool is_misplaced = false;       // It belongs to another node or cluster.
};

}  // namespace sitelog::simulator
