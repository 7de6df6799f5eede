#pragma once

#include <asio/io_context.hpp>
#include <asio/steady_timer.hpp>
#include <functional>
#include <memory>
#include <utility>

#include "base/types.h"

namespace sitelog::net {

// Calls `on_tick` every `interval`, and once rather than repeatedly after a pause. Not thread-safe.
// No callback runs after the destructor, which `on_tick` itself must not cause.
class PeriodicTimer {
 public:
  PeriodicTimer(asio::io_context& io_context, Duration interval, std::function<void()> on_tick)
      : timer_(std::make_shared<asio::steady_timer>(io_context)),
        interval_(interval),
        on_tick_(std::move(on_tick)) {
    schedule_tick();
  }
  PeriodicTimer(const PeriodicTimer&) = delete;
  PeriodicTimer& operator=(const PeriodicTimer&) = delete;

 private:
  void schedule_tick() {
    timer_->expires_after(interval_);
    timer_->async_wait([this, timer = std::weak_ptr(timer_)](const asio::error_code&) {
      if (timer.expired()) return;
      schedule_tick();
      on_tick_();
    });
  }

  const std::shared_ptr<asio::steady_timer> timer_;
  const Duration interval_;
  const std::function<void()> on_tick_;
};

}  // namespace sitelog::net
