#pragma once

#include <atomic>
#include <list>
#include <map>

#include "archive/state/coordinator.h"
#include "archive/upload/location_driver.h"
#include "archive/upload/trim_verifier.h"
#include "consensus/replica/replica.h"
#include "node/storage/node_storage.h"

namespace sitelog::node {

// What a node's checkpoint threads need to know of one location.
struct CheckpointTarget {
  archive::SiteLocation location;
  archive::Locations sources;  // The other locations.
  // Both are unset while archiving is off, or the location is not the logged one.
  std::string location_id;
  std::shared_ptr<const archive::ArchiveState> state;
  std::optional<Lsn> end_lsn;     // Of the verified objects. Set while this node is the uploader.
  bool may_start_upload = false;  // No other node is finishing a checkpoint.
};

struct CheckpointProgress {
  std::string location_id;
  std::optional<consensus::CheckpointReport> report;
  bool is_uploading = false;
};

// Connects the uploaders and the primary's coordinator to a node. Starts no threads, so the simulator runs it
// too. Unless a comment says otherwise, a method must be called on the core thread.
class ArchiveService {
 public:
  struct Callbacks {
    std::function<void(const std::string& peer, const consensus::PeerMessage& message)> send_message;
    archive::Coordinator::MetaKeyLogger log_meta_key;
  };
  using CommandHandler = std::function<void(const Result<>&)>;

  // `host` must be able to run count_jobs(locations.size()) jobs at once. The references must outlive the
  // service. `seed` is random. With `scan_thread_count` above 1, a job starts threads.
  ArchiveService(std::string node_name, const std::vector<archive::SiteLocation>& locations,
                 replication::CopyHost& host, NodeStorage& storage, consensus::Replica& replica,
                 Callbacks callbacks, std::uint64_t seed, std::size_t scan_thread_count = 1);

  static std::size_t count_jobs(std::size_t location_count) {
    return 1 + location_count * (archive::kMaxUploadCount + 5);
  }

  // `is_primary` is that of the ServingState. `free_bytes` is the disk space that is left for log.
  void handle_tick(bool is_primary, std::uint64_t free_bytes);
  void handle_report(const std::string& peer, const consensus::ArchiveReport& report);
  // Calls `respond` once the change is committed, or has failed.
  void apply_command(const consensus::ArchiveCommand& command, CommandHandler respond);

  // Any thread. The log from here on must not be trimmed, whatever the store's durable state says.
  Lsn get_pinned_lsn() const { return pinned_lsn_; }
  // Any thread. As in TrimVerifier.
  LsnRanges list_unverified_ranges(LsnRange segment) {
    return trim_verifier_.list_unverified_ranges(segment);
  }
  std::vector<CheckpointTarget> list_checkpoint_targets() const;
  void set_checkpoint_progress(const std::string& site, CheckpointProgress progress) {
    checkpoint_progress_[site] = std::move(progress);
  }

  // For a clean stop. Asks the primary to have the log archived that this node holds now.
  void request_final_upload();
  // Whether a working location still lacks a client's write in that log.
  bool is_awaiting_final_upload() const;
  [[nodiscard]] bool cancel_requests() const;  // As ObjectStore::cancel_requests.

 private:
  bool is_needed() const;
  // Null unless archiving runs, and the location has the logged id.
  const archive::ArchiveEntry* find_current_entry(const archive::LocationDriver& driver) const;
  void load_state();
  void update_record();
  void update_uploaders();
  void update_coordinator(bool is_primary);
  void update_pin();
  void send_report(std::uint64_t free_bytes);

  const std::string node_name_;
  replication::CopyHost& host_;
  NodeStorage& storage_;
  consensus::Replica& replica_;
  const Callbacks callbacks_;
  std::list<archive::LocationDriver> drivers_;
  archive::TrimVerifier trim_verifier_;
  std::map<std::string, CheckpointProgress> checkpoint_progress_;  // By site.
  std::optional<Lsn> stop_lsn_;
  std::atomic<Lsn> pinned_lsn_;
  TimePoint next_update_time_;
  bool is_loading_ = false;
  std::optional<Lsn> state_lsn_;  // `source_.state`, which may be null, is the newest record below it.
  archive::Uploader::Source source_;
  bool is_on_branch_ = false;        // Of the state and the record in `source_`.
  Epoch branch_epoch_{};             // Of that record.
  std::optional<Position> primacy_;  // This primary's epoch, and the end of the log when it was first seen.
  std::optional<archive::Coordinator> coordinator_;
  std::map<std::uint64_t, CommandHandler>
      command_handlers_;  // By the sequence of the record that they await.
};

}  // namespace sitelog::node
