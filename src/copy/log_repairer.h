// Turns the log's damage reports into repairs. docs/storage.md describes the procedure.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "copy/copy_host.h"
#include "log/log.h"
#include "replication/frame_assembler.h"
#include "replication/receiver.h"

namespace sitelog::replication {

class LogRepairer {
 public:
  // What the node knows now. The local log below `commit_lsn` conforms to `get_epoch_at`.
  struct Context {
    HistoryId history_id;
    std::function<Epoch(Lsn)> get_epoch_at;
    Lsn commit_lsn;
    Sources sources;
  };

  struct Damage {
    Lsn lsn;  // The first frame of the segment that cannot be read.
    std::string description;
    std::string repair_error;
    std::uint64_t failure_count = 0;
    TimePoint retry_time;
  };
  using DamageMap = std::map<Lsn, Damage>;  // By the start LSN of the segment.

  // The references must outlive the repairer. The owner keeps `context` current. Blocks to list the damage
  // markers in `marker_directory`, and throws if that fails. Their segments count as damaged until verified.
  LogRepairer(CopyHost& host, Engine& engine, log::Log& log, const Context& context,
              env::FileSystem& file_system, std::filesystem::path marker_directory);

  // Verifies each newly reported segment, and repairs as much of the known damage as the peers allow.
  void handle_tick();

  const DamageMap& get_damages() const { return damages_; }
  // Returns each segment's first damaged frame, if that is below `end_lsn` and its repair has failed
  // repeatedly. Ascending.
  std::vector<Lsn> list_unrepairable_lsns(Lsn end_lsn) const;
  std::uint64_t get_repaired_segment_count() const { return repaired_segment_count_; }

 private:
  // Blocks. Returns nullopt if the segment that holds `from_lsn` is intact from there, or has been trimmed.
  std::optional<Damage> find_damage(Lsn from_lsn) const;
  void save_markers();
  void start_next_step();
  void confirm_reports();
  void start_repair();
  void receive_frames();
  void write_frames(Lsn start_lsn, const std::vector<log::Frame>& frames);
  void handle_failure(Lsn start_lsn, const std::string& reason);

  // Replaces the frames from a Damage's `lsn` to about `target_lsn`.
  struct Fetch {
    Lsn start_lsn;  // Of the segment.
    Lsn target_lsn;
    Lsn max_lsn;  // The end of the committed frames of the segment.
    std::unique_ptr<Receiver> receiver;
    FrameAssembler assembler;
    std::vector<log::Frame> frames;
    TimePoint deadline;
  };

  CopyHost& host_;
  Engine& engine_;
  log::Log& log_;
  const Context& context_;
  env::FileSystem& file_system_;
  const std::filesystem::path marker_directory_;
  DamageMap damages_;
  // These hold start LSNs of segments.
  std::set<Lsn> reported_lsns_;   // Their verification is due.
  std::set<Lsn> verifying_lsns_;  // Their verification is running.
  std::set<Lsn> saved_lsns_;      // Of the last save of the markers, which may have failed.
  bool is_saving_ = false;
  std::optional<TimePoint> save_retry_time_;  // Set while the last save has failed.
  bool is_busy_ = false;
  std::optional<Fetch> fetch_;
  std::uint64_t repaired_segment_count_ = 0;
};

}  // namespace sitelog::replication
