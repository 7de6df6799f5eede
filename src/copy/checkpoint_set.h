#pragma once

#include <atomic>
#include <map>
#include <set>

#include "copy/copy_directory.h"
#include "log/log.h"

namespace sitelog::replication {

// The data of a running node. The functions are thread-safe.
struct CopyOrigin {
  std::filesystem::path directory;
  log::Log& log;
  std::string store_id;  // A store never reuses the name of a live file under one id.
  std::function<store::StorageState()> get_applied_state;
  std::function<Result<store::StorageState>(const std::filesystem::path& directory)> create_checkpoint;
  std::function<void(const std::string& description)> report_store_corruption;
  std::function<std::string()> get_store_corruption = [] {
    return std::string();
  };                                // Empty if none is known.
  std::uint64_t min_log_bytes = 0;  // A rebuilt node also gets this much log before its checkpoint.
  // A rebuild's checkpoint survives low disk space unless removing it would free more than this.
  std::uint64_t negligible_bytes = 0;
  // A rebuild's checkpoint defers the log below its position if that is more than this.
  std::uint64_t max_accompanying_bytes = UINT64_MAX;
  std::function<store::StorageState()> get_durable_state;
};

// Returns the segments of `log` below `end_lsn`. With a `state`, only those that it makes undeletable or that
// end within `min_bytes` of its position.
LsnRanges list_segments(const log::Log& log, Lsn end_lsn, const store::StorageState* state = nullptr,
                        std::uint64_t min_bytes = 0);

// Blocks. Creates `directory` as a checkpoint of the store, and checks that it opens.
Result<store::StorageState> create_store_checkpoint(const CopyDisk& disk, const CopyOrigin& origin,
                                                    const std::filesystem::path& directory);

// The checkpoints that a node keeps for other processes, one for each caller: hard links to store files, in
// `checkpoints/`. They survive a restart, and hold only the files and the log that the caller still lacks.
class CheckpointSet {
 public:
  // Loads the saved checkpoints, which blocks. The references must outlive the set.
  CheckpointSet(CopyHost& host, const CopyDisk& disk, const CopyOrigin& origin);

  // Renews, creates or removes the caller's checkpoint, and states the result in `offer`. `refusal` is why no
  // checkpoint may be created now, if it is not empty.
  void handle_poll(const std::string& caller, const CopyPoll& poll, const std::string& refusal,
                   CopyOffer& offer);
  std::optional<std::filesystem::path> find_file(const Object& object) const;
  // Removes the checkpoint, and reports corruption if that file is damaged and the store still uses it.
  void handle_damage(const Object& object);
  // A rebuild's checkpoint omits the segments up to the one with the last of `lsns`, unless they hold
  // payloads. For those, see damaged_frames.h.
  void set_unrepairable_lsns(std::vector<Lsn> lsns) { unrepairable_lsns_ = std::move(lsns); }
  // Call it every kTickInterval.
  void handle_tick(bool is_space_low, Lsn retain_lsn);

  // Any thread. Returns the LSN from which the callers need this node's log, or Lsn::max().
  Lsn get_pinned_lsn() const { return pinned_lsn_; }

  // Blocks. Makes the complete `copy` a checkpoint of each of `callers` from this node's next start on.
  Result<> save_forwarded_checkpoint(const CopyDirectory& copy, const std::set<std::string>& callers) const;

 private:
  struct Checkpoint {
    bool is_ready() const { return manifest && *manifest; }
    // These require is_ready().
    const CheckpointManifest& get_manifest() const { return manifest.value().value(); }
    std::filesystem::path get_file_path(int index) const;

    std::uint64_t id = 0;
    std::filesystem::path path;
    std::optional<Result<CheckpointManifest>> manifest;  // Unset while it is being created.
    std::uint64_t open_id = 0;  // Of the request that created it, unless this node has restarted since.
    std::set<int> held_files;
    std::uint64_t released_bytes = 0;  // 0 again once the caller has every file.
    Lsn missing_lsn;
    std::uint64_t min_remaining_bytes = UINT64_MAX;
    Duration idle_time{};  // Without progress: a caller whose own disk is full keeps polling.
  };
  using CheckpointPointer = std::shared_ptr<Checkpoint>;
  using FileVersions = std::map<std::string, std::int64_t>;  // The modification time, by name.

  // The followers of one relay have checkpoints with the same id. Returns one that holds the file, or null.
  CheckpointPointer find_checkpoint(const Object& object) const;
  Result<> load_checkpoint(const std::filesystem::path& path);
  Result<CheckpointManifest> create_files(const std::string& caller, const OpenCheckpoint& request,
                                          std::uint64_t id, const std::filesystem::path& path,
                                          const FileVersions& omitted_files,
                                          const std::vector<Lsn>& unrepairable_lsns) const;
  Result<> save_manifest(const std::string& caller, const CheckpointManifest& manifest,
                         const std::filesystem::path& path) const;
  void create_checkpoint(const std::string& caller, const OpenCheckpoint& request);
  // Returns whether the checkpoint has every file that the caller lacks.
  bool renew_checkpoint(Checkpoint& checkpoint, const CopyPoll& poll);
  void remove_checkpoint(CheckpointPointer checkpoint);
  void remove_if_large(const std::string& caller, const CheckpointPointer& checkpoint);

  CopyHost& host_;
  const CopyDisk& disk_;
  const CopyOrigin& origin_;
  const std::filesystem::path root_;
  std::map<std::string, CheckpointPointer> checkpoints_;  // By caller.
  FileVersions unreadable_filter_files_;  // Later checkpoints omit them, and their receivers scan the ids.
  std::uint64_t last_directory_id_ = static_cast<std::uint64_t>(host_.get_time().time_since_epoch().count());
  std::vector<Lsn> unrepairable_lsns_;
  TimePoint space_check_time_;
  std::atomic<Lsn> pinned_lsn_;
};

}  // namespace sitelog::replication
