#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "base/timing.h"
#include "consensus/messages.pb.h"

namespace sitelog::consensus {

// The operating system's counters. Each duration is a total since an arbitrary start.
struct CpuUsage {
  Duration run_time{};      // Of the core thread.
  Duration wait_time{};     // The core thread was runnable, but had no CPU.
  Duration process_time{};  // The run time of all threads.
  unsigned core_count = 1;  // The cores that this node may use.
};

// Measures whether the core thread gets a CPU when it needs one. An overloaded thread runs all the time, and
// a starved one waits. The lateness of the ticks samples the delay of an event, so the figures of a busy
// primary and an idle standby are comparable. See journal/decisions/slow-primary.md.
class CpuMeter {
 public:
  // Call it at the start of every tick, which is due kTickInterval after the start of the previous one.
  void record_tick(const CpuUsage& usage, TimePoint now);
  CpuHealth make_health() const;

 private:
  struct Reading {
    CpuUsage usage;
    TimePoint time;
    std::int64_t tick_count = 0;
  };

  static CpuHealth measure_slot(const Reading& start, const Reading& end);
  void log_late_tick(const Reading& previous, const Reading& current);

  std::optional<Reading> last_reading_;
  Reading slot_start_;
  std::deque<CpuHealth> slots_;
  TimePoint log_time_;
  Duration logged_lateness_{};
};

}  // namespace sitelog::consensus
