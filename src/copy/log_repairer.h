// Turns the log's damage reports into repairs. docs/storage.md describes the procedure.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "copy/frame_fetcher.h"
#include "copy/lsn_ranges.h"
#include "log/log.h"

namespace sitelog::replication {

// Repairs the damage below the end of the log. FaultyRangeRepairer continues from there.
class LogRepairer {
 public:
  struct Damage {
    Lsn lsn;  // The first frame of the segment that cannot be read.
    std::string description;
    // Of the log, before the read that failed. The damage is unconfirmed unless this is the current count.
    std::optional<std::uint64_t> truncation_count;
    std::string repair_error;
    std::uint64_t failure_count = 0;
    TimePoint retry_time;
    LsnRanges ranges;                // After a failed repair: all damaged frames of the segment.
    std::optional<Lsn> missing_lsn;  // The frame that the last attempt needed, and no member supplied.

    // Returns the first LSN of `ranges` that is at least `min_lsn`.
    std::optional<Lsn> find_lsn_from(Lsn min_lsn) const;
  };
  using DamageMap = std::map<Lsn, Damage>;  // By the start LSN of the segment.

  // The references must outlive the repairer. The owner keeps `context` current. Blocks to list the damage
  // markers in `marker_directory`, and throws if that fails. Their segments count as damaged until verified.
  LogRepairer(CopyHost& host, Engine& engine, log::Log& log, const RepairContext& context,
              env::FileSystem& file_system, std::filesystem::path marker_directory);

  // Verifies each newly reported segment, and repairs as much of the known damage as the peers allow.
  void handle_tick();
  // `lsn` is a frame boundary. Damage beyond it is repaired even behind an earlier frame that has no copy.
  void set_applied_lsn(Lsn lsn) { applied_lsn_ = lsn; }

  // `was_trimmed` tells whether the node would have trimmed a range by now. It must be thread-safe.
  void set_trim_check(std::function<bool(LsnRange)> was_trimmed) { was_trimmed_ = std::move(was_trimmed); }

  const DamageMap& get_damages() const { return damages_; }
  // Returns each segment's first damaged frame, if that is below `end_lsn` and its repair has failed
  // repeatedly. Ascending.
  std::vector<Lsn> list_unrepairable_lsns(Lsn end_lsn) const;
  // Returns the damaged frames of those segments, up to `end_lsn`.
  LsnRanges list_unrepairable_ranges(Lsn end_lsn) const;
  // Returns the last byte below `end_lsn` that this node cannot supply because of such damage.
  std::optional<Lsn> find_last_unrepairable_lsn(Lsn end_lsn) const;
  // Both return the first confirmed damage at or above `min_lsn`; the second only if no member supplies it.
  // Both also return later damage in a segment whose repair is blocked below `min_lsn`.
  std::optional<Lsn> find_damaged_lsn(Lsn min_lsn) const;
  std::optional<Lsn> find_missing_lsn(Lsn min_lsn) const;
  std::uint64_t get_repaired_segment_count() const { return repaired_segment_count_; }

 private:
  // Blocks. Returns nullopt if the segment that holds `from_lsn` is intact from there, or has been trimmed.
  std::optional<Damage> find_damage(Lsn from_lsn) const;
  Result<> restore_trimmed_gap(Lsn missing_lsn);  // Blocks.
  void save_markers();
  void start_next_step();
  void confirm_reports();
  void start_repair();
  void receive_frames();
  void handle_failure(Lsn start_lsn, const std::string& reason, std::optional<Lsn> missing_lsn = {});

  // Replaces the frames from a Damage's `lsn` to about `target_lsn`.
  struct Fetch {
    Lsn start_lsn;  // Of the segment.
    Lsn target_lsn;
    Lsn max_lsn;  // The end of the segment.
    std::uint64_t truncation_count = 0;
    std::unique_ptr<FrameFetcher> fetcher;
    std::vector<log::Frame> frames;
    TimePoint deadline;
  };

  void write_frames(const Fetch& fetch);

  CopyHost& host_;
  Engine& engine_;
  log::Log& log_;
  const RepairContext& context_;
  env::FileSystem& file_system_;
  const std::filesystem::path marker_directory_;
  std::function<bool(LsnRange)> was_trimmed_;
  DamageMap damages_;
  // These hold start LSNs of segments.
  std::set<Lsn> reported_lsns_;   // Their verification is due.
  std::set<Lsn> verifying_lsns_;  // Their verification is running.
  std::set<Lsn> saved_lsns_;      // Of the last save of the markers, which may have failed.
  Lsn applied_lsn_;
  bool is_saving_ = false;
  std::optional<TimePoint> save_retry_time_;  // Set while the last save has failed.
  bool is_busy_ = false;
  std::optional<Fetch> fetch_;
  std::uint64_t repaired_segment_count_ = 0;
};

}  // namespace sitelog::replication
