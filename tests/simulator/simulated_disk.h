#pragma once

#include <memory>
#include <optional>
#include <set>

#include "consensus/durable_state.pb.h"
#include "log/log.h"
#include "simulator/scheduler.h"
#include "support/memory_storage.h"
#include "support/simulated_file_system.h"

namespace sitelog::simulator {

enum class LogDamage : std::uint8_t {
  kFlippedBit,
  kZeroedSector,
  kZeroedEnd,  // From the sector to the end of its segment, with the evidence of where the log ended.
  kUnreadableBlock,
  kMisread,  // The next few reads return a flipped bit.
  kCount
};

enum class StoreDamage : std::uint8_t { kNone, kFoundByScrubber, kPreventsOpen };

// All that survives a node's host.
struct SimulatedDisk {
  explicit SimulatedDisk(Random& random) : file_system(random.draw_id()), store_id(random.draw_id()) {}

  std::unique_ptr<SimulatedDisk> make_copy(Random& random) const;
  // Returns a disk with only this one's state file, in which the node knows of the loss.
  std::unique_ptr<SimulatedDisk> make_reset_copy(Random& random);
  // Both are empty if the state file is missing or damaged. The second is what a power loss could leave.
  consensus::DurableState read_state() const;
  consensus::DurableState read_durable_state() const;
  void copy_state_file(SimulatedDisk& source);
  void damage_state_file(Random& random);

  // Does nothing unless `log`, which is open on this disk, has flushed `lsn`.
  void damage_log(const log::Log& log, Lsn lsn, LogDamage damage);
  void flip_log_bit(const log::Log& log, Lsn lsn) { damage_log(log, lsn, LogDamage::kFlippedBit); }
  // As the scrubber, for the segments of `damaged_lsns`: reports damage below `commit_lsn` to `log`.
  void scrub_log(const log::Log& log, Lsn commit_lsn);

  test_support::SimulatedFileSystem file_system;
  test_support::MemoryStorage store;
  std::uint64_t store_id;
  std::set<Lsn> damaged_lsns;  // What the scrubber would find. Directed tests add theirs if they need it.
  LsnRanges committed_log;     // What its node last had; it can have more.
  bool has_had_log_damage = false;
  StoreDamage store_damage = StoreDamage::kNone;
  bool is_file_copy = false;  // What the identity file would reveal.
  bool is_misplaced = false;  // It belongs to another node or cluster.
};

// Returns the first frame boundary in the segment of `lsn` at which the disk has no valid frame.
std::optional<Lsn> find_damaged_frame(const log::Log& log, Lsn lsn);

}  // namespace sitelog::simulator
