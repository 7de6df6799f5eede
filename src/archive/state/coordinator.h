#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "archive/state/archive_state.h"
#include "archive/state/gap_planner.h"
#include "archive/state/uploader_selector.h"
#include "archive/state/write_timeline.h"
#include "base/feature_level.h"
#include "base/rate_meter.h"

namespace sitelog::archive {

// The primary's part of archiving, for one epoch: it cuts objects, assigns the uploaders, and logs what they
// have verified. Performs no I/O and is not thread-safe.
class Coordinator {
 public:
  // As in ClientService::log_meta_key.
  using MetaKeyLogger = std::function<void(const store::Key& key, std::string value)>;

  // `state` is the newest record in `log`, which is committed up to `commit_lsn`. `sites` are those of this
  // node's [[archive]] tables; if there are none, there must be a `state`. `log` must outlive the
  // coordinator.
  Coordinator(std::optional<ArchiveState> state, const consensus::ClusterRecord& record,
              const std::vector<std::string>& sites, const log::Log& log, Lsn commit_lsn,
              MetaKeyLogger log_meta_key, TimePoint now);

  Coordinator(const Coordinator&) = delete;
  Coordinator& operator=(const Coordinator&) = delete;

  void handle_report(const std::string& node, NodeReport report);
  void handle_tick(Lsn commit_lsn, std::int64_t log_time_us, TimePoint now);
  // The command has taken effect once a record with the sequence of get_state() is committed.
  Result<> apply_command(const consensus::ArchiveCommand& command);

  const ArchiveState& get_state() const { return state_; }  // It can be ahead of the log.
  consensus::ArchiveStatus make_status() const;

 private:
  // What is known of one archive besides its entry.
  struct Supervision {
    UploaderSelector selector;
    std::string error;  // Lasts until the archive advances, whoever uploads.
    // The last report of any uploader. A later one replaces it whole, also with an earlier time.
    std::optional<consensus::CheckpointReport> checkpoints;
    std::string misconfigured_node;  // One in the archive's site that does not see this location.
    ConditionTimer misconfiguration_timer;
  };

  void handle_location_report(const std::string& node, const consensus::LocationReport& report,
                              ArchiveEntry& entry);
  void handle_checkpoint_report(const consensus::LocationReport& report, Supervision& supervision);
  void rewind_location(const std::string& node, const ArchivePoint& end, ArchiveEntry& entry);
  void handle_new_gap();
  void assign_uploaders();
  bool is_uploading_checkpoint(const std::string& node, const std::string& site) const;
  void check_node_access(const ArchiveEntry& entry);
  void log_state();
  Duration compute_lag(const ArchivePoint& end) const;
  std::string find_error(const ArchiveEntry& entry) const;
  bool is_location_reachable(const ArchiveEntry& entry) const;
  std::string describe_stall(const ArchiveEntry& entry) const;
  void add_problems(consensus::ArchiveStatus& status) const;

  const log::Log& log_;
  const MetaKeyLogger log_meta_key_;
  const TimePoint start_time_;
  const FeatureLevel feature_level_;
  ArchiveState state_;
  WriteTimeline timeline_;
  NodeReports reports_;
  GapPlanner gap_planner_;
  std::map<std::string, Supervision> supervisions_;  // By site.
  bool has_progress_ = false;                        // An end has advanced since the last record.
  TimePoint now_;
  TimePoint next_progress_time_;
  Lsn commit_lsn_;
  std::int64_t log_time_us_ = 0;
  TimePoint next_sample_time_;
  Lsn sampled_commit_lsn_;  // At the last sample.
  Lsn old_commit_lsn_;      // At the one before it.
  RateMeter log_rate_;
};

}  // namespace sitelog::archive
