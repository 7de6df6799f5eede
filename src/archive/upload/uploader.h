#pragma once

#include <deque>
#include <memory>
#include <string>

#include "archive/format/archive_reader.h"
#include "archive/state/archive_state.h"
#include "archive/upload/object_scanner.h"
#include "archive/upload/upload_jobs.h"
#include "copy/copy_host.h"

namespace sitelog::archive {

// Extends one location with this node's log or, where the node lacks that, with another location's objects.
// It runs on the host's thread, and uses the disk and the network only inside jobs.
//
// Invariant: every object from the logged end at which it started up to get_end() was read back from the
// location with the logged id.
class Uploader {
 public:
  // The log below `commit_lsn` is committed on `history`, which is that of `record`. `state` is its newest
  // trim record, and is on the branch of `record`.
  struct Source {
    std::shared_ptr<const ArchiveState> state;
    std::shared_ptr<const consensus::ClusterRecord> record;
    std::shared_ptr<const consensus::History> history;
    Lsn commit_lsn;
  };

  // `fill_locations` are tried in order for log that `log` lacks. The references must outlive the uploader.
  Uploader(replication::CopyHost& host, const log::Log& log, std::shared_ptr<ObjectStore> store,
           Locations fill_locations)
      : host_(host), log_(log), store_(std::move(store)), fill_locations_(std::move(fill_locations)) {}

  // Starts or continues. `entry` is this location's in `source.state`. After an error, a later call retries.
  void update(const Source& source, const ArchiveEntry& entry);
  void stop();

  bool is_running() const { return source_.state != nullptr; }
  const ArchivePoint& get_end() const { return end_; }
  const std::optional<Error>& get_error() const { return error_; }  // Lasts until the end advances.
  void add_progress(consensus::LocationReport& report) const;

 private:
  struct PendingObject {
    std::shared_ptr<EncodedLogObject> object;  // Null while it is being encoded, and once it is verified.
    std::optional<Sha256> copied_chain;        // The previous chain of an object from another location.
    bool is_chained = false;
    bool is_verified = false;
    ArchivePoint end;
  };
  using PendingPointer = std::shared_ptr<PendingObject>;
  // Neither this node nor a location supplies the object after the end.
  struct UnreadableLog {
    LsnRange range;  // It ends at 0 if no later frame boundary is known.
    consensus::SurvivingObjects surviving_objects;
  };
  struct EncodingResult {
    std::shared_ptr<EncodedLogObject> object;
    std::optional<Sha256> copied_chain;
  };

  // Runs `job`, and passes its value to `handle_value` unless the attempt has ended. An error ends it.
  template <class Job, class Handler>
  void run_step(Job job, Handler handle_value);
  void end_attempt();
  void fail_attempt(const Error& error);
  void continue_scan();
  void handle_scan(const Result<>& result);
  void start_fill(const Error& local_error);
  void copy_objects(const std::vector<Lsn>& end_lsns);
  void add_object(std::function<Result<EncodingResult>()> encode);
  void upload_encoded_objects();
  void advance_end();
  void start_object(Lsn lsn);

  replication::CopyHost& host_;
  const log::Log& log_;
  const std::shared_ptr<ObjectStore> store_;
  const Locations fill_locations_;
  Source source_;
  std::string location_id_;
  ArchivePoint end_;
  std::optional<Error> error_;
  std::optional<UnreadableLog> unreadable_log_;
  TimePoint retry_time_;

  std::uint64_t attempt_number_ = 0;
  std::size_t job_count_ = 0;  // Of all attempts. The next one starts at 0.
  // The members below belong to the current attempt, which exists while `scanner_` does.
  std::shared_ptr<ObjectScanner> scanner_;
  bool is_scanning_ = false;  // A job uses `scanner_`, or precedes its next use.
  std::optional<std::uint64_t> uploaded_epoch_;
  std::deque<PendingPointer> objects_;  // In LSN order.
  ArchivePoint chained_end_;            // Of the last object whose header is complete.
};

}  // namespace sitelog::archive
