#include "simulator/simulated_log_feeder.h"

#include <spdlog/spdlog.h>

namespace sitelog::simulator {

SimulatedLogFeeder::SimulatedLogFeeder(World& world, Process& process, SimulatedDisk& disk,
                                       const log::Log& log, consensus::Replica& replica)
    : world_(world),
      process_(process),
      quarantined_log_(get_or_throw(
          log::QuarantinedLog::open(disk.file_system, world.scenario.storage.directory / "log"))),
      log_(log),
      replica_(replica) {}

void SimulatedLogFeeder::handle_tick() {
  if (quarantined_log_.is_empty() || is_reading_ || !replica_.can_append_quarantined_frames()) return;
  const Lsn end_lsn = log_.get_end_lsn();
  if (end_lsn == log_.get_start_lsn() ||
      (end_lsn == failed_lsn_ && world_.scheduler.get_time() < retry_time_))
    return;
  is_reading_ = true;
  process_.schedule_step(world_.random.draw_skewed_duration(20ms), [this, end_lsn] { read_frames(end_lsn); });
}

// The log, the history and the role can change before this step, and again before handle_frames.
void SimulatedLogFeeder::read_frames(Lsn end_lsn) {
  std::vector<log::Frame> frames;
  if (const auto last_frame = log_.find_frame(Lsn{end_lsn - Lsn{1}}))
    frames = quarantined_log_.read_next_frames(*last_frame, kKiB << world_.random.draw_index(6));
  process_.schedule_step(world_.random.draw_skewed_duration(200ms),
                         [this, end_lsn, frames = std::move(frames)] { handle_frames(end_lsn, frames); });
}

void SimulatedLogFeeder::handle_frames(Lsn end_lsn, const std::vector<log::Frame>& frames) {
  is_reading_ = false;
  if (replica_.append_quarantined_frames(frames)) {
    spdlog::info("reused quarantined log after lsn={} up to lsn={}", end_lsn, log_.get_end_lsn());
    ++world_.statistics.quarantined_batch_count;
    return;
  }
  failed_lsn_ = end_lsn;
  retry_time_ = world_.scheduler.get_time() + 1s;
}

}  // namespace sitelog::simulator
