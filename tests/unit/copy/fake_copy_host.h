#pragma once

#include <deque>

#include "base/timing.h"
#include "copy/copy_client.h"

namespace sitelog::replication {

// Runs jobs and timers in order, without threads. Only the test advances the time.
struct FakeCopyHost final : CopyHost {
  TimePoint get_time() const override { return time; }
  void set_timer(Duration delay, Callback on_expiry) override {
    time += delay;
    steps.push_back(std::move(on_expiry));
  }
  void send_request(const std::string& /*peer*/, const CopyRequest& /*request*/) override {}
  void post_job(std::function<Callback()> job) override {
    steps.emplace_back([job = std::move(job)] { job()(); });
  }

  void run_step() {
    const Callback step = std::move(steps.at(0));
    steps.pop_front();
    step();
  }
  void run_steps() {
    while (!steps.empty()) run_step();
  }

  TimePoint time{1000s};
  std::deque<Callback> steps;
};

}  // namespace sitelog::replication
