#pragma once

#include "simulator/cluster.h"

namespace sitelog::simulator {

// Returns the primary's report, or an empty one.
consensus::ArchiveStatus get_archive_status(const World& world, const Cluster& cluster);
// Returns whether the primary has one, and both archives hold every write.
bool have_archives_caught_up(const World& world, const Cluster& cluster);
// Gives `command` to the primary, if it runs, without awaiting the result.
void submit_archive_command(const World& world, const Cluster& cluster,
                            const consensus::ArchiveCommand& command);

// Adds the faults of the archive's locations, and an operator who stops and starts archiving, to a random
// run.
class ArchiveScenario {
 public:
  // The references must outlive the scenario. Create it before the nodes start.
  ArchiveScenario(World& world, Cluster& cluster);

  // Call it after the faults and the load have ended.
  void check_archives();

 private:
  void schedule_fault();

  World& world_;
  Cluster& cluster_;
  const std::size_t
      emptied_index_;  // The only location that can be emptied, if there is one with this index.
  const bool has_stops_;
};

}  // namespace sitelog::simulator
