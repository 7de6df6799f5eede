#pragma once

#include <map>
#include <mutex>

#include "archive/upload/upload_jobs.h"
#include "base/timing.h"
#include "copy/copy_host.h"

namespace sitelog::archive {

// Supplies a node's evidence for deleting archived log. It runs on the host's thread.
//
// Invariant: log counts as verified only if this node has found its objects, within the last 10 s, in the
// locations that the rule requires, and under their logged ids. A slow check adds its own duration to that
// limit. An error verifies nothing.
class TrimVerifier {
 public:
  // `host` must outlive the verifier. `thread_count` is as in ScanOptions.
  TrimVerifier(replication::CopyHost& host, const std::vector<SiteLocation>& locations,
               std::size_t thread_count);

  // Any thread; never blocks. Returns the parts of `segment` that belong in objects and are not verified. It
  // schedules their check, so a later call can return less.
  LsnRanges list_unverified_ranges(LsnRange segment);

  // `state` is the newest committed trim record, or null.
  void update(std::shared_ptr<const ArchiveState> state);
  // `report` has its locations already.
  void add_findings(consensus::ArchiveReport& report) const;

 private:
  struct Location {
    std::shared_ptr<ObjectStore> store;
    bool is_checking = false;
    std::string error;  // Of the last check.
    std::optional<consensus::MissingObject> missing_object;
  };
  struct Evidence {
    TimePoint expiry_time;
    TimePoint next_check_time;
    std::string location_id;  // Empty unless the location had the objects.
  };
  struct Request {
    Lsn end_lsn;
    TimePoint time;
    std::map<std::string, Evidence> evidence;  // By site.
  };

  // These require `mutex_`.
  bool is_verified(const Request& request) const;
  LsnRanges select_due_segments(const ArchiveEntry& entry) const;
  std::string find_error() const;

  void start_check(const ArchiveEntry& entry, Location& location, LsnRanges segments);

  replication::CopyHost& host_;
  const std::size_t thread_count_;
  std::map<std::string, Location> locations_;  // By site.
  std::string error_;
  ConditionTimer error_timer_;
  mutable std::mutex mutex_;  // Guards the members below. Only the host's thread writes the first.
  std::shared_ptr<const ArchiveState> state_;
  std::map<Lsn, Request> requests_;  // By the segment's start.
};

}  // namespace sitelog::archive
