#pragma once

#include <atomic>
#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <string>

#include "node/checkpoint/lsn_ranges.h"
#include "node/data_directory.h"
#include "node/node_rpc.pb.h"

namespace sitelog::node {

// RocksDB never reuses the number of a live file under one id.
Result<std::string> read_store_id(const DataDirectory& directory);

// The files that a source keeps for one backup or rebuild: hard links to its store's files, in
// `checkpoints/<id>`. The destructor removes them, unless keep_files was called. Thread-safe.
//
// A backup's checkpoint also pins the whole log, and ends with the process. A rebuild's is durable, and holds
// only the files and the log that its receiver still lacks.
class Checkpoint {
 public:
  static std::filesystem::path get_root_path(const DataDirectory& directory);
  // Pins the whole log. For a rebuild, call unpin_whole_log once trimming respects get_pinned_lsn.
  static Result<std::shared_ptr<Checkpoint>> create(DataDirectory& directory, const std::string& caller,
                                                    bool is_for_rebuild, std::uint64_t min_log_bytes);
  // Returns null, and removes `path`, unless that holds a rebuild's checkpoint.
  static std::shared_ptr<Checkpoint> load(DataDirectory& directory, const std::filesystem::path& path);

  Checkpoint(DataDirectory& directory, std::filesystem::path path)
      : directory_(directory), path_(std::move(path)) {}
  ~Checkpoint();

  const std::string& get_caller() const { return saved_.caller(); }
  const CheckpointManifest& get_manifest() const { return saved_.manifest(); }
  bool is_for_rebuild() const { return node::is_for_rebuild(get_manifest()); }
  void unpin_whole_log() { log_pin_.reset(); }
  void keep_files() { should_keep_files_ = true; }

  // Both require a valid `file_index`.
  Result<NodeResponse> read_chunk(int file_index, std::uint64_t offset);
  // Starts a repair if the file is damaged and this node still uses it.
  void verify_file(int file_index) const;

  // Releases what the receiver has. Only progress delays the expiry.
  void renew(const RenewCheckpointRequest& request);
  // Returns the LSN from which the receiver needs this node's log. Every member has flushed `retain_lsn`.
  Lsn get_pinned_lsn(Lsn retain_lsn) const;
  bool has_expired(TimePoint now) const;
  // Returns the size of the files that only this checkpoint keeps on the disk.
  std::uint64_t measure_exclusive_bytes() const;

 private:
  Result<store::StorageState> add_store_files();
  void add_log_files();
  void add_log_ranges(const store::StorageState& state, std::uint64_t min_log_bytes);
  Result<> save_manifest() const;
  void find_held_files();
  void record_read(int file_index, std::uint64_t offset);
  std::filesystem::path get_file_path(int file_index) const;

  DataDirectory& directory_;
  const std::filesystem::path path_;
  SavedCheckpoint saved_;
  log::Log::Pin log_pin_;
  std::atomic<bool> should_keep_files_ = false;
  std::atomic<TimePoint> progress_time_ = std::chrono::steady_clock::now();
  std::atomic<Lsn> missing_lsn_;
  std::atomic<std::uint64_t> released_bytes_ = 0;  // 0 again once the receiver has every file.
  std::mutex mutex_;
  std::set<int> held_file_indexes_;                // Guarded by mutex_, as is the next member.
  std::map<int, std::uint64_t> max_read_offsets_;  // By file index.
};

}  // namespace sitelog::node
