#pragma once

#include <map>
#include <set>

#include "archive/state/archive_state.h"
#include "archive/state/uploader_selector.h"

namespace sitelog::archive {

// Returns what `log` holds from `start_lsn` on. It claims all log before that, and beyond a fixed number of
// ranges.
consensus::LogInventory make_log_inventory(const log::Log& log, Lsn start_lsn);

// Decides which log is left out of the archives, from the members' reports. Performs no I/O.
//
// Invariant: a gap is made only if no member can supply the log. A member that does not
// report may supply any log, unless the operator states that it is destroyed.
class GapPlanner {
 public:
  // An uploader cannot read the log that follows the end of a location.
  struct Stall {
    Lsn unreadable_lsn;                       // The furthest that an uploader has read.
    std::vector<std::string> suppliers;       // These members may have that log, and have not failed.
    std::vector<std::string> silent_members;  // These do not report.
    bool has_unread_location = false;         // One that may hold that log has answered no uploader.
  };

  // `reports` must outlive the planner.
  GapPlanner(const consensus::ClusterRecord& record, const NodeReports& reports);

  // `report` has an unreadable LSN, and continues the end of `entry` in the current generation.
  void record_failure(const ArchiveState& state, const ArchiveEntry& entry, const std::string& node,
                      const consensus::LocationReport& report);
  void remove_outdated_failures(const ArchiveState& state);
  std::optional<Stall> find_stall(const ArchiveState& state, const ArchiveEntry& entry) const;
  // Returns the members that cannot upload the next object of `entry` now.
  std::set<std::string> list_unable_members(const ArchiveState& state, const ArchiveEntry& entry) const;

  // For `archive skip`. `commit_lsn` is that of the primary, and `log` is its log.
  Result<> skip_unreadable_log(ArchiveState& state, const std::set<std::string>& destroyed_nodes,
                               const log::Log& log, Lsn commit_lsn) const;

  // After either call, add_absent_gaps leaves out the log below `end_lsn` that every member has deleted. The
  // first is for a new archive, and the second for the end of a stop.
  void expect_initial_gaps(Lsn end_lsn) { expected_gaps_ = {end_lsn, /*follows_stop=*/false}; }
  void expect_gap_of_stop(Lsn end_lsn) { expected_gaps_ = {end_lsn, /*follows_stop=*/true}; }
  // Returns whether it has changed `state`.
  bool add_absent_gaps(ArchiveState& state);

 private:
  struct Failure {
    consensus::LocationReport report;
    bool was_log_absent = false;
    bool has_read_all_locations = false;  // Each one that the state names, under its logged id.
  };
  using Failures = std::map<std::string, Failure>;  // By node.
  struct ExpectedGaps {
    Lsn end_lsn;
    bool follows_stop = false;
  };

  const Failures& get_failures(const ArchiveState& state, const ArchiveEntry& entry) const;
  LsnRanges list_stored_log(const std::string& member) const;
  LsnRanges list_log_of_all_members() const;
  LsnRanges list_obtainable_log(const std::string& member) const;  // Includes what it is copying.
  Lsn find_next_readable_lsn(const Failures& failures, Lsn unreadable_lsn, const log::Log& log,
                             Lsn commit_lsn) const;
  Result<> skip_stalled_log(ArchiveState& state, const ArchiveEntry& entry, LsnRange unreadable_log) const;

  const NodeReports& reports_;
  std::vector<std::string> members_;
  const bool can_skip_lost_objects_;
  std::uint64_t generation_ = 0;      // Of `failures_`.
  std::map<Lsn, Failures> failures_;  // By the end of the location.
  std::optional<ExpectedGaps> expected_gaps_;
};

}  // namespace sitelog::archive
