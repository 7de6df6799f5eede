#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <string>

#include "consensus/health/cpu_meter.h"
#include "consensus/health/stall_history.h"
#include "consensus/record/membership.h"

namespace sitelog::consensus {

// Measures the delays that one node causes: its flushes, and the pauses of its process. Every node writes the
// same log, so the figures of different nodes are comparable. See journal/decisions/slow-primary.md.
//
// On a primary it also times the standbys' quorum, and a wait for a flush counts as a stall only from the
// moment at which the commit waited for nothing else.
class HealthMeter {
 public:
  // Call it first at every event.
  void record_activity(TimePoint now);
  void record_cpu_usage(const CpuUsage& usage, TimePoint now) { cpu_.record_tick(usage, now); }
  // Forgets the appends in flight, which a new epoch may void.
  void restart_timing(bool is_primary);
  void record_append(Lsn end_lsn, TimePoint now);
  // Call it whenever an LSN may have advanced, and every tick. `quorum_lsn` is the rule's value on a primary.
  void record_progress(Lsn flushed_lsn, Lsn quorum_lsn, TimePoint now);
  void record_keepalive(const std::string& peer, const Keepalive& keepalive, TimePoint now);
  // The executor waits for commits, or for flow control.
  void record_backpressure(TimePoint now) { backpressure_time_ = now; }

  Keepalive make_keepalive(TimePoint now) const;
  NodeHealth make_health(TimePoint now) const;
  // On a primary: as `commit_stall_ms` in PrimaryStatus.
  Duration get_commit_stall(TimePoint now) const {
    return samples_.empty() ? Duration{} : now - get_stall_start_time();
  }
  // Sets `commit_breakdown` and `commit_stall_ms` from the other fields of `status`.
  void add_commit_timing(const Membership& membership, std::size_t primary_index, TimePoint now,
                         PrimaryStatus& status) const;

 private:
  struct Sample {
    Lsn end_lsn;
    TimePoint append_time;
    std::optional<TimePoint> flush_time;
    std::optional<TimePoint> quorum_time;
  };
  // The sums over the samples that completed in one kSlotDuration.
  struct Slot {
    TimePoint end_time;
    bool is_primary = false;
    std::int64_t sample_count = 0;
    Duration flush_delay{};
    Duration quorum_delay{};
    Duration flush_excess{};  // By how much the flush followed the quorum.

    void add_sample(const Sample& sample, TimePoint now);
  };

  struct PeerFlush {
    std::uint64_t mean_us = 0;
    TimePoint report_time;
  };

  void record_flush_wait(Lsn flushed_lsn, TimePoint now);
  TimePoint get_stall_start_time() const;  // Requires a sample.
  void complete_sample(const Sample& sample, TimePoint now);
  Slot sum_recent_samples(TimePoint now) const;
  Duration compute_median(Duration Slot::*sum) const;
  Duration estimate_standby_flush(const Membership& membership, std::size_t primary_index,
                                  TimePoint now) const;

  bool is_primary_ = false;
  std::deque<Sample> samples_;  // In flight. The first `flushed_count_` have a `flush_time`, and so on.
  std::size_t flushed_count_ = 0;
  std::size_t acknowledged_count_ = 0;
  std::deque<Slot> slots_;
  std::optional<TimePoint> activity_time_;
  TimePoint resume_time_;         // Of the last pause.
  TimePoint shifted_stall_time_;  // The start of the last commit stall, plus the pauses in it.
  TimePoint completion_time_;
  TimePoint backpressure_time_;
  Lsn flushed_lsn_;
  TimePoint flush_time_;
  bool is_flush_stalled_ = false;
  CpuMeter cpu_;
  StallHistory stalls_;
  StallHistory pauses_;
  std::map<std::string, PeerFlush> peer_flushes_;
};

}  // namespace sitelog::consensus
