#pragma once

#include "consensus/replica/replica.h"
#include "log/quarantined_log.h"
#include "simulator/process.h"
#include "simulator/simulated_disk.h"
#include "simulator/world.h"

namespace sitelog::simulator {

// As node::QuarantinedLogFeeder, on the real QuarantinedLog. It serves one generation of `process`.
class SimulatedLogFeeder {
 public:
  SimulatedLogFeeder(World& world, Process& process, SimulatedDisk& disk, const log::Log& log,
                     consensus::Replica& replica);

  void handle_tick();

 private:
  void read_frames(Lsn end_lsn);
  void handle_frames(Lsn end_lsn, const std::vector<log::Frame>& frames);

  World& world_;
  Process& process_;
  log::QuarantinedLog quarantined_log_;
  const log::Log& log_;
  consensus::Replica& replica_;
  bool is_reading_ = false;
  Lsn failed_lsn_;  // The end of the log at the last read that did not extend it.
  TimePoint retry_time_;
};

}  // namespace sitelog::simulator
