#pragma once

#include <asio/io_context.hpp>
#include <atomic>
#include <functional>
#include <memory>

#include "net/periodic_timer.h"

namespace sitelog::node {

// Detects from another thread that the core thread has run no handler for kStallTimeout, as when it syncs the
// node's state to a hung disk. It counts its own ticks, so a pause of the whole process does not count.
class CoreWatchdog {
 public:
  // `on_change` runs on the thread of `timer_context`.
  CoreWatchdog(asio::io_context& timer_context, asio::io_context& core_context,
               std::function<void(bool is_blocked)> on_change);

 private:
  void check_probe();

  asio::io_context& core_context_;
  const std::function<void(bool is_blocked)> on_change_;
  // Shared with the probe, which may outlive this object.
  const std::shared_ptr<std::atomic<bool>> is_probe_pending_ = std::make_shared<std::atomic<bool>>(false);
  Duration probe_age_{};
  bool is_blocked_ = false;
  net::PeriodicTimer timer_;
};

}  // namespace sitelog::node
