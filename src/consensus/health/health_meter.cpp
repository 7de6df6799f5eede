#include "consensus/health/health_meter.h"

#include <algorithm>
#include <array>
#include <utility>
#include <vector>

namespace sitelog::consensus {
namespace {

using std::chrono::microseconds;

constexpr Duration kSampleInterval = 1ms;
constexpr std::size_t kMaxSampleCount = 1024;
constexpr Duration kSlotDuration = 500ms;
constexpr int kSlotCount = 5;
constexpr Duration kSlotLifetime = 60s;
// A primary's disk is slow if its flush takes twice as long as the standbys' quorum, and this much longer.
constexpr Duration kMinFlushExcess = 5ms;

std::uint64_t to_microseconds(Duration duration) {
  return static_cast<std::uint64_t>(duration / microseconds(1));
}

}  // namespace

void HealthMeter::Slot::add_sample(const Sample& sample, TimePoint now) {
  const TimePoint flush_time = sample.flush_time.value_or(now);
  const TimePoint quorum_time = sample.quorum_time.value_or(now);
  ++sample_count;
  flush_delay += flush_time - sample.append_time;
  quorum_delay += quorum_time - sample.append_time;
  flush_excess += std::max(flush_time - quorum_time, Duration{});
}

void HealthMeter::record_activity(TimePoint now) {
  const TimePoint previous_time = std::exchange(activity_time_, now).value_or(now);
  if (now - previous_time < kMinStallDuration) return;
  stalls_.add_stall(previous_time, now);
  pauses_.add_stall(previous_time, now);
  resume_time_ = now;
  if (!samples_.empty()) shifted_stall_time_ = std::min(now, get_stall_start_time() + (now - previous_time));
}

TimePoint HealthMeter::get_stall_start_time() const {
  return std::max({samples_.front().append_time, completion_time_, shifted_stall_time_});
}

void HealthMeter::restart_timing(bool is_primary) {
  is_primary_ = is_primary;
  samples_.clear();
  flushed_count_ = acknowledged_count_ = 0;
  for (Slot& slot : slots_) slot.is_primary = false;
}

void HealthMeter::record_append(Lsn end_lsn, TimePoint now) {
  const bool is_too_soon = !samples_.empty() && now - samples_.back().append_time < kSampleInterval;
  if (is_too_soon || samples_.size() == kMaxSampleCount || end_lsn <= flushed_lsn_) return;
  samples_.push_back({end_lsn, now, std::nullopt, is_primary_ ? std::nullopt : std::optional(now)});
  if (!is_primary_) ++acknowledged_count_;
}

void HealthMeter::record_progress(Lsn flushed_lsn, Lsn quorum_lsn, TimePoint now) {
  record_flush_wait(flushed_lsn, now);
  while (flushed_count_ < samples_.size() && samples_[flushed_count_].end_lsn <= flushed_lsn)
    samples_[flushed_count_++].flush_time = now;
  while (acknowledged_count_ < samples_.size() && samples_[acknowledged_count_].end_lsn <= quorum_lsn)
    samples_[acknowledged_count_++].quorum_time = now;
  for (; flushed_count_ != 0 && acknowledged_count_ != 0; --flushed_count_, --acknowledged_count_) {
    complete_sample(samples_.front(), now);
    samples_.pop_front();
  }
  while (!slots_.empty() && now - slots_.front().end_time > kSlotLifetime) slots_.pop_front();
}

void HealthMeter::record_flush_wait(Lsn flushed_lsn, TimePoint now) {
  const TimePoint start_time = flushed_count_ < samples_.size()
                                   ? std::max(flush_time_, samples_[flushed_count_].quorum_time.value_or(now))
                                   : now;
  const bool is_stall = now - start_time >= kMinStallDuration;
  if (is_stall) stalls_.add_stall(start_time, now);
  const bool has_flushed = std::exchange(flushed_lsn_, flushed_lsn) != flushed_lsn;
  if (has_flushed) flush_time_ = now;
  is_flush_stalled_ = is_stall && !has_flushed;
}

void HealthMeter::complete_sample(const Sample& sample, TimePoint now) {
  completion_time_ = now;
  if (sample.append_time < resume_time_) return;  // It would attribute the pause to a disk or the path.
  if (slots_.empty() || now >= slots_.back().end_time) {
    slots_.push_back({.end_time = now - now.time_since_epoch() % kSlotDuration + kSlotDuration,
                      .is_primary = is_primary_});
    if (std::ssize(slots_) > kSlotCount) slots_.pop_front();
  }
  slots_.back().add_sample(sample, now);
}

void HealthMeter::record_keepalive(const std::string& peer, const Keepalive& keepalive, TimePoint now) {
  peer_flushes_[peer] = {keepalive.flush_us(), now};
}

// Returns the median of the slots' means, which one stall does not change.
Duration HealthMeter::compute_median(Duration Slot::*sum) const {
  std::vector<Duration> means(slots_.size());
  std::ranges::transform(slots_, means.begin(),
                         [&](const Slot& slot) { return slot.*sum / slot.sample_count; });
  std::ranges::sort(means);
  return means.empty() ? Duration{} : means[(means.size() - 1) / 2];
}

// Includes the samples in flight, or a hung disk or link would leave no trace.
HealthMeter::Slot HealthMeter::sum_recent_samples(TimePoint now) const {
  Slot total;
  for (const Slot& slot : slots_) {
    if (now - slot.end_time >= kSlotDuration * kSlotCount) continue;
    total.sample_count += slot.sample_count;
    total.flush_delay += slot.flush_delay;
    total.quorum_delay += slot.quorum_delay;
    total.flush_excess += slot.flush_excess;
  }
  for (const Sample& sample : samples_) {
    if (now - sample.append_time >= kSlotDuration) total.add_sample(sample, now);
  }
  return total;
}

Keepalive HealthMeter::make_keepalive(TimePoint now) const {
  Keepalive keepalive;
  if (const Slot total = sum_recent_samples(now); total.sample_count != 0)
    keepalive.set_flush_us(to_microseconds(total.flush_delay / total.sample_count));
  return keepalive;
}

NodeHealth HealthMeter::make_health(TimePoint now) const {
  NodeHealth health;
  health.set_flush_us(to_microseconds(compute_median(&Slot::flush_delay)));
  for (const StallWindow& window : kStallWindows)
    *health.add_stalls() = stalls_.summarize_stalls(window, now);
  *health.mutable_cpu() = cpu_.make_health();
  health.set_is_stalled(is_flush_stalled_);
  const auto is_slow = [](const Slot& slot) {
    return slot.is_primary && slot.flush_delay - slot.quorum_delay >=
                                  std::max(slot.quorum_delay, kMinFlushExcess * slot.sample_count);
  };
  if (std::ranges::count_if(slots_, is_slow) == kSlotCount)
    health.set_faster_quorum_us(to_microseconds(compute_median(&Slot::quorum_delay)));
  return health;
}

// The rule selects the standbys as it would by their LSNs, with a shorter flush as a higher LSN.
Duration HealthMeter::estimate_standby_flush(const Membership& membership, std::size_t primary_index,
                                             TimePoint now) const {
  std::vector<rule::AckedLsns> speeds(membership.size());
  for (const auto& [name, flush] : peer_flushes_) {
    const auto index = membership.find_index(name);
    const Lsn speed{Lsn::max() - Lsn{flush.mean_us}};
    if (index && now - flush.report_time < kSlotDuration * kSlotCount)
      speeds[*index] = {Lsn::max(), speed, speed};
  }
  const Lsn speed =
      membership.get_rule().compute_quorum_lsn(primary_index, membership.get_all_nodes(), speeds);
  return speed == Lsn{} ? Duration{} : microseconds(Lsn::max() - speed);
}

void HealthMeter::add_commit_timing(const Membership& membership, std::size_t primary_index, TimePoint now,
                                    PrimaryStatus& status) const {
  status.set_commit_stall_ms(to_milliseconds(get_commit_stall(now)));
  const Slot total = sum_recent_samples(now);
  if (total.sample_count == 0) return;
  const Duration quorum = total.quorum_delay / total.sample_count;
  const Duration primary_disk = total.flush_excess / total.sample_count;
  const Duration standby_disk = std::min(quorum, estimate_standby_flush(membership, primary_index, now));
  const Duration pause = pauses_.compute_mean_wait(kSlotDuration * kSlotCount, now);
  const Duration execution =
      std::max<Duration>(microseconds(status.write_load().mean_us()) - quorum - primary_disk, {});

  CommitBreakdown& breakdown = *status.mutable_commit_breakdown();
  breakdown.set_execution_us(to_microseconds(execution));
  breakdown.set_pause_us(to_microseconds(pause));
  breakdown.set_path_us(to_microseconds(quorum - standby_disk));
  breakdown.set_standby_disk_us(to_microseconds(standby_disk));
  breakdown.set_primary_disk_us(to_microseconds(primary_disk));
  // Requests also queue before the executor while the uncommitted log is at its limit, and after a pause.
  const bool is_queue_explained =
      now - std::max(backpressure_time_, resume_time_) < kSlotDuration * kSlotCount;
  using Part = std::pair<Duration, const char*>;
  const std::array parts{Part{is_queue_explained ? Duration{} : execution, "execution"}, Part{pause, "pause"},
                         Part{quorum - standby_disk, "path"}, Part{standby_disk, "standby_disk"},
                         Part{primary_disk, "primary_disk"}};
  breakdown.set_slowest_part(std::ranges::max(parts, {}, &Part::first).second);
}

}  // namespace sitelog::consensus
