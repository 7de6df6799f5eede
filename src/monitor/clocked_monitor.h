#pragma once

#include <string>
#include <utility>

#include "consensus/recovery/monitor.h"

namespace sitelog::monitor {

// A consensus::Monitor with its clock. Callers cannot pass it a time, so it never gets one of another clock.
class ClockedMonitor {
 public:
  ClockedMonitor(const config::Config& config, std::string name, consensus::MonitorHost& host)
      : monitor_(config, std::move(name), host, get_time_since_boot()) {}

  // Calls the member function `handler` of the monitor with the current time and `arguments`.
  template <class Handler, class... Arguments>
  auto call_handler(Handler handler, Arguments&&... arguments) {
    return (monitor_.*handler)(get_time_since_boot(), std::forward<Arguments>(arguments)...);
  }

  const consensus::Monitor* operator->() const { return &monitor_; }

 private:
  // Unlike steady_clock, it includes each suspension of the host. That must count as a pause, because commits
  // can continue during it.
  static TimePoint get_time_since_boot();

  consensus::Monitor monitor_;
};

}  // namespace sitelog::monitor
