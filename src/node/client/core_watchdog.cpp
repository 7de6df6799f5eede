#include "node/client/core_watchdog.h"

#include <asio/post.hpp>

#include "base/timing.h"

namespace sitelog::node {
namespace {

constexpr Duration kProbeInterval = 100ms;

}  // namespace

CoreWatchdog::CoreWatchdog(asio::io_context& timer_context, asio::io_context& core_context,
                           std::function<void(bool is_blocked)> on_change)
    : core_context_(core_context),
      on_change_(std::move(on_change)),
      timer_(timer_context, kProbeInterval, [this] { check_probe(); }) {}

void CoreWatchdog::check_probe() {
  if (is_probe_pending_->exchange(true)) {
    probe_age_ += kProbeInterval;
  } else {
    probe_age_ = {};
    asio::post(core_context_, [is_pending = is_probe_pending_] { *is_pending = false; });
  }
  const bool is_blocked = probe_age_ >= kStallTimeout;
  if (std::exchange(is_blocked_, is_blocked) != is_blocked) on_change_(is_blocked);
}

}  // namespace sitelog::node
