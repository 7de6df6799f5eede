#include "monitor/clocked_monitor.h"

#include <ctime>

namespace sitelog::monitor {

TimePoint ClockedMonitor::get_time_since_boot() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return TimePoint(std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec));
}

}  // namespace sitelog::monitor
