#pragma once

#include <atomic>
#include <list>
#include <map>

#include "archive/state/coordinator.h"
#include "archive/upload/location_driver.h"
#include "consensus/replica/replica.h"
#include "node/storage/node_storage.h"

namespace sitelog::node {

// Connects the uploaders and the primary's coordinator to a node. Starts no threads, so the simulator runs it
// too. Unless a comment says otherwise, a method must be called on the core thread.
class ArchiveService {
 public:
  struct Callbacks {
    std::function<void(const std::string& peer, const consensus::PeerMessage& message)> send_message;
    archive::Coordinator::MetaKeyLogger log_meta_key;
  };
  // A location to which this node uploads, and whose log is verified up to `end_lsn`.
  struct ActiveUpload {
    archive::SiteLocation location;
    archive::BranchId branch;
    Lsn end_lsn;
  };
  using CommandHandler = std::function<void(const Result<>&)>;

  // `host` must be able to run count_jobs(locations.size()) jobs at once. The references must outlive the
  // service. `seed` is random.
  ArchiveService(std::string node_name, const std::vector<archive::SiteLocation>& locations,
                 replication::CopyHost& host, NodeStorage& storage, consensus::Replica& replica,
                 Callbacks callbacks, std::uint64_t seed);

  static std::size_t count_jobs(std::size_t location_count) {
    return 1 + location_count * (archive::kMaxUploadCount + 4);
  }

  // `is_primary` is that of the ServingState. `free_bytes` is the disk space that is left for log.
  void handle_tick(bool is_primary, std::uint64_t free_bytes);
  void handle_report(const std::string& peer, const consensus::ArchiveReport& report);
  // Calls `respond` once the change is committed, or has failed.
  void apply_command(const consensus::ArchiveCommand& command, CommandHandler respond);

  // Any thread. The log from here on must not be trimmed, whatever the store's durable state says.
  Lsn get_pinned_lsn() const { return pinned_lsn_; }
  std::vector<ActiveUpload> list_active_uploads() const;
  void set_checkpoint_time(const std::string& site, std::int64_t unix_time_ms);
  [[nodiscard]] bool cancel_requests() const;  // As ObjectStore::cancel_requests.

 private:
  bool is_needed() const;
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
