#include "simulator/process.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "simulator/trace.h"
#include "support/simulated_file_system.h"

namespace sitelog::simulator {
namespace {

// A supervisor restarts a process that crashed by itself.
constexpr Duration kRestartDelay = 200ms;

thread_local const Release* running_release = nullptr;  // Of the process whose step runs.

}  // namespace

void Process::start() {
  if (is_running_) return;
  is_running_ = true;
  ++generation_;
  schedule_tick();
  run_step([this] { open(); });
}

void Process::kill() {
  if (!is_running_) return;
  is_running_ = is_paused_ = false;
  ++generation_;
  deferred_steps_.clear();
  close();
}

void Process::resume() {
  is_paused_ = false;
  for (Scheduler::Action& step : std::exchange(deferred_steps_, {})) schedule_step(0ms, std::move(step));
}

void Process::schedule_step(Duration delay, Scheduler::Action action) {
  scheduler_.schedule(delay, [this, generation = generation_, action = std::move(action)] {
    if (generation == generation_) run_step(action);
  });
}

void Process::run_step(const Scheduler::Action& action) {
  if (!is_running_) return;
  if (is_paused_) {
    deferred_steps_.push_back(action);
    return;
  }
  set_trace_context(scheduler_.get_time(), get_name());
  const absl::Cleanup restore_release = [outer_release = std::exchange(running_release, &release_)] {
    running_release = outer_release;
  };
  try {
    action();
    if (is_running_) finish_step();
  } catch (const test_support::SimulatedCrash& crash) {
    spdlog::info("crashed: {}", crash.what());
    kill();
    if (dynamic_cast<const test_support::SimulatedPowerLoss*>(&crash) != nullptr) handle_power_loss();
    scheduler_.schedule(kRestartDelay, [this] { start(); });
  }
}

void Process::schedule_tick() {
  schedule_step(kTickInterval + tick_delay_, [this] {
    schedule_tick();
    handle_tick();
  });
}

}  // namespace sitelog::simulator

// Replaces the product's function.
const sitelog::Release& sitelog::get_release() {
  static const Release default_release{SITELOG_VERSION, kMinFeatureLevel, kMaxFeatureLevel};
  return simulator::running_release != nullptr ? *simulator::running_release : default_release;
}
