#pragma once

#include <cstdint>
#include <string>
#include <utility>
#include <vector>

#include "base/feature_level.h"
#include "base/timing.h"
#include "config/config.h"
#include "consensus/messages.pb.h"
#include "log/frame.h"
#include "simulator/scheduler.h"

namespace sitelog::simulator {

// A node or a monitor, which can be killed, started and paused.
class Process {
 public:
  Process(Scheduler& scheduler, const config::ProcessConfig& config)
      : scheduler_(scheduler), config_(config) {}
  virtual ~Process() = default;

  const std::string& get_name() const { return config_.name; }
  const std::string& get_site() const { return config_.site; }
  bool is_running() const { return is_running_; }
  bool is_paused() const { return is_paused_; }
  std::uint64_t get_generation() const { return generation_; }

  void start();
  void kill();
  void pause() { is_paused_ = is_running_; }
  void resume();
  // get_release() returns it in the steps of this process. Requires a stopped process.
  void install_release(Release release) { release_ = std::move(release); }

  // Runs `action` as one step of this process, unless it is killed first. A pause defers it.
  void schedule_step(Duration delay, Scheduler::Action action);
  // Runs `action` now, in whichever incarnation is running.
  void run_step(const Scheduler::Action& action);

  virtual void handle_message(const std::string& peer, const consensus::PeerMessage& message) = 0;
  virtual void handle_chunk(const std::string& /*peer*/, std::size_t /*flow_index*/,
                            const SharedBytes& /*bytes*/) {}
  virtual void handle_peer_state(const std::string& peer, PeerState state) = 0;

 protected:
  TimePoint get_time() const { return scheduler_.get_time(); }
  void set_tick_delay(Duration delay) { tick_delay_ = delay; }

  virtual void open() = 0;
  virtual void close() = 0;
  virtual void handle_tick() = 0;
  virtual void finish_step() {}
  virtual void handle_power_loss() {}  // In the middle of a step, after the kill.

 private:
  void schedule_tick();

  Scheduler& scheduler_;
  const config::ProcessConfig& config_;
  Release release_ = get_release();
  bool is_running_ = false;
  bool is_paused_ = false;
  std::uint64_t generation_ = 0;
  Duration tick_delay_{};
  std::vector<Scheduler::Action> deferred_steps_;
};

}  // namespace sitelog::simulator
