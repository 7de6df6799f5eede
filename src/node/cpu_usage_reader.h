#pragma once

#include <fstream>

#include "consensus/health/cpu_meter.h"

namespace sitelog::node {

// Reads the scheduler's counters of the thread that constructed it. A kernel without CONFIG_SCHED_INFO has
// none, so its nodes never count as starved. Not thread-safe.
class CpuUsageReader {
 public:
  explicit CpuUsageReader(unsigned core_count) : core_count_(core_count) {}

  consensus::CpuUsage read_usage();

 private:
  unsigned core_count_;
  std::ifstream statistics_{"/proc/thread-self/schedstat"};
};

}  // namespace sitelog::node
