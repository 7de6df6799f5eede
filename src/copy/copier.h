// Collects a store and its log from running nodes, for a rebuild or a backup.
//
// 1. One holder creates a checkpoint. The copier takes its files, and the log that must accompany them from
//    all holders. A rebuild leaves the older log, which is most of the bytes, to PayloadBackfill.
// 2. A rebuild follows the log until little is missing. Then the copy is opened and checked.
//
// A failure of any node repeats only a few chunks, unless the checkpoint itself is lost. See
// journal/decisions/copy-engine.md.
#pragma once

#include "base/rate_meter.h"
#include "copy/copy_client.h"
#include "copy/copy_directory.h"
#include "copy/file_fetcher.h"
#include "copy/holder_set.h"
#include "copy/source_failure_detector.h"
#include "log/log.h"

namespace sitelog::replication {

class Copier {
 public:
  struct Options {
    std::filesystem::path directory;
    HistoryId history_id;
    Lsn min_lsn;                        // Of the checkpoint.
    bool is_for_backup = false;         // Takes a new checkpoint, with all the log before it and none after.
    bool accepts_deferred_log = false;  // As in OpenCheckpoint.
    // After a failure, the copy takes the frames that its source cannot repair as they are.
    bool allows_damaged_log = !is_for_backup;
    // Once the store is complete and at most this much log is missing, the copy stops following new log.
    std::uint64_t final_log_bytes = 0;
    const log::Log* old_log = nullptr;  // The one that a rebuild replaces. It must outlive the copier.
    const store::Storage* old_store = nullptr;  // The same for its store, if that is open.
    // Set instead of `old_log` to replace only the store. The copy then takes only the segments that this log
    // lacks below its start LSN. It must outlive the copier, and should not be trimmed meanwhile.
    const log::Log* kept_log = nullptr;
  };

  // The references must outlive the copier. It may be destroyed only when is_stopped(), or with its host.
  Copier(CopyClient& client, Engine& engine, const CopyDisk& disk, Options options, CopySources sources);

  void set_sources(CopySources sources) { holders_.set_sources(std::move(sources)); }
  // Call it every kTickInterval. Retries every failure, and turns to another holder if the source cannot
  // deliver.
  void handle_tick();
  // Returns the last cause for which the copy made no progress, once.
  std::optional<CopyFailure> take_failure() { return std::exchange(failure_, std::nullopt); }
  // For a full disk: takes a newer checkpoint if more than `max_log_bytes` of copied log follow the current
  // one.
  void limit_log(std::uint64_t max_log_bytes);
  // Downloads pause while `is_full`. A newer checkpoint can still replace files of the copy.
  void set_disk_full(bool is_full) { fetcher_.set_paused(is_full); }
  void request_stop();
  bool is_stopped();

  const Options& get_options() const { return options_; }
  bool keeps_log() const { return options_.kept_log != nullptr; }
  // Whether the directory durably holds a copy that has passed check_copy.
  bool is_complete() const { return is_complete_ && !is_stopping_; }
  bool is_copying_store() const { return has_adopted_checkpoint_ && !needs_new_checkpoint_; }
  // Null while the directory is being changed.
  const CopyDirectory* find_directory() const { return copy_ ? &*copy_ : nullptr; }
  // The holder that supplies the checkpoint, or is asked for one.
  std::string get_source_name();
  std::uint64_t get_drain_rate() const { return drain_rate_.get_bytes_per_second(); }
  std::uint64_t get_remaining_bytes() const { return remaining_bytes_; }
  std::uint64_t get_copied_bytes() const { return copied_bytes_; }  // Of complete files.
  // Whether every member that answers, and is not being rebuilt, has failed as the source.
  bool have_all_sources_failed();
  const std::string& get_last_error() const { return last_error_; }

 private:
  using DirectoryJob = std::function<Result<CopyDirectory>()>;

  // Runs `job`, or load_copy if it is null, once no download or other job uses the directory.
  void replace_directory(DirectoryJob job);
  void run_directory_job();
  void supervise_source();
  void supervise_checkpoint();
  void poll_holder(Holder& holder);
  void handle_offer(Holder& holder);
  void adopt_checkpoint(const Holder& holder, const CheckpointManifest& manifest);
  void start_downloads();
  void start_log_downloads();
  void start_file_downloads();
  void handle_download(const ByteRange& range, const FileWriter::Outcome& outcome);
  void handle_log_failure(store::LsnRange range, const Error& error);
  void finish_if_complete();
  void update_remaining_bytes();
  LsnRanges list_kept_log() const;
  bool is_log_unavailable();
  Lsn find_offered_lsn();
  void record_error(const std::string& subject, const Error& error, bool is_local);
  TimePoint get_time() const { return client_.get_host().get_time(); }

  CopyClient& client_;
  const CopyDisk& disk_;
  const Options options_;
  HolderSet holders_;
  FileFetcher fetcher_;

  std::optional<CopyDirectory> copy_;
  DirectoryJob directory_job_;
  int job_count_ = 0;
  std::uint64_t generation_ = 0;  // Of copy_. An offer applies only to the generation of its poll.
  LsnRanges missing_log_;
  std::vector<int> file_order_;  // The missing files that are not being downloaded; the last is the next.
  std::uint64_t total_file_bytes_ = 0;
  std::uint64_t missing_file_bytes_ = 0;
  std::optional<Lsn> end_lsn_;  // Set once the copy has stopped following the log.

  bool needs_new_checkpoint_;
  bool has_adopted_checkpoint_ = false;
  bool accepts_damaged_frames_ = false;
  SourceFailureDetector failure_detector_;
  std::optional<CopyFailure> failure_;
  CopyPeer source_;
  Holder* new_source_ = nullptr;
  std::uint64_t open_id_;

  TimePoint directory_retry_time_;
  TimePoint reopen_time_;
  TimePoint open_retry_time_;
  TimePoint log_retry_time_;
  TimePoint file_retry_time_;
  std::string last_error_;
  std::map<std::string, std::string> logged_errors_;  // By subject.
  std::uint64_t remaining_bytes_ = 0;
  std::uint64_t copied_bytes_ = 0;
  DrainRateMeter drain_rate_;
  bool is_finishing_ = false;
  bool is_complete_ = false;
  bool is_stopping_ = false;
};

}  // namespace sitelog::replication
