#pragma once

#include "consensus/health/cpu_meter.h"

namespace sitelog::simulator {

// The scheduler's counters of a node with eight cores.
class SimulatedCpu {
 public:
  // The percentages are of one core; see consensus::CpuUsage.
  struct Load {
    Duration tick_delay;
    int run_percent;
    int wait_percent;
    int process_percent;
  };
  static constexpr Load kIdle{.tick_delay = {}, .run_percent = 5, .wait_percent = 1, .process_percent = 10};
  static constexpr Load kStarved{
      .tick_delay = 8ms, .run_percent = 20, .wait_percent = 70, .process_percent = 50};

  void set_load(const Load& load) { load_ = load; }

  const consensus::CpuUsage& advance_by_tick() {
    const Duration interval = kTickInterval + load_.tick_delay;
    usage_.run_time += interval * load_.run_percent / 100;
    usage_.wait_time += interval * load_.wait_percent / 100;
    usage_.process_time += interval * load_.process_percent / 100;
    return usage_;
  }

 private:
  Load load_ = kIdle;
  consensus::CpuUsage usage_{.core_count = 8};
};

}  // namespace sitelog::simulator
