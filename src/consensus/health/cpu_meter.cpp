#include "consensus/health/cpu_meter.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "consensus/health/stall_history.h"

namespace sitelog::consensus {
namespace {

constexpr Duration kSlotDuration = 500ms;
constexpr std::size_t kSlotCount = 4;
constexpr std::uint64_t kMinWaitPermille = 150;
constexpr std::uint64_t kMinDelayUs = 1000;
constexpr Duration kLogInterval = 1s;

}  // namespace

void CpuMeter::record_tick(const CpuUsage& usage, TimePoint now) {
  const Reading current{usage, now, last_reading_ ? last_reading_->tick_count + 1 : 0};
  const std::optional<Reading> previous = std::exchange(last_reading_, current);
  if (!previous) {
    slot_start_ = current;
    return;
  }
  log_late_tick(*previous, current);
  if (now - slot_start_.time < kSlotDuration) return;
  slots_.push_back(measure_slot(std::exchange(slot_start_, current), current));
  if (slots_.size() > kSlotCount) slots_.pop_front();
}

CpuHealth CpuMeter::measure_slot(const Reading& start, const Reading& end) {
  const Duration length = end.time - start.time;
  const auto compute_permille = [&](Duration CpuUsage::*total) {
    return static_cast<std::uint64_t>(1000 * (end.usage.*total - start.usage.*total) / length);
  };
  const Duration delay = std::max(length / (end.tick_count - start.tick_count) - kTickInterval, Duration{});
  CpuHealth health;
  health.set_delay_us(static_cast<std::uint64_t>(delay / std::chrono::microseconds(1)));
  health.set_wait_permille(compute_permille(&CpuUsage::wait_time));
  health.set_used_millicores(compute_permille(&CpuUsage::process_time));
  health.set_core_count(end.usage.core_count);
  health.set_is_starved(health.delay_us() >= kMinDelayUs &&
                        health.wait_permille() >=
                            std::max(kMinWaitPermille, compute_permille(&CpuUsage::run_time)));
  return health;
}

// This line explains a failover that a short `failure_timeout` caused.
void CpuMeter::log_late_tick(const Reading& previous, const Reading& current) {
  const Duration interval = current.time - previous.time;
  const Duration lateness = interval - kTickInterval;
  if (lateness < kMinStallDuration ||
      (current.time - log_time_ < kLogInterval && lateness <= logged_lateness_))
    return;
  log_time_ = current.time;
  logged_lateness_ = lateness;
  spdlog::info("the core thread's timer was late: interval_ms={} running_ms={} waiting_for_cpu_ms={}",
               to_milliseconds(interval), to_milliseconds(current.usage.run_time - previous.usage.run_time),
               to_milliseconds(current.usage.wait_time - previous.usage.wait_time));
}

CpuHealth CpuMeter::make_health() const {
  if (slots_.size() < kSlotCount) return {};
  const auto compute_median = [&](std::uint64_t (CpuHealth::*get_value)() const) {
    std::vector<std::uint64_t> values;
    for (const CpuHealth& slot : slots_) values.push_back((slot.*get_value)());
    std::ranges::sort(values);
    return values[kSlotCount / 2];
  };
  CpuHealth health;
  health.set_delay_us(compute_median(&CpuHealth::delay_us));
  health.set_wait_permille(compute_median(&CpuHealth::wait_permille));
  health.set_used_millicores(compute_median(&CpuHealth::used_millicores));
  health.set_core_count(slots_.back().core_count());
  health.set_is_starved(std::ranges::all_of(slots_, &CpuHealth::is_starved));
  return health;
}

}  // namespace sitelog::consensus
