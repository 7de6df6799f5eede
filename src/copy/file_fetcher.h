#pragma once

#include <list>

#include "copy/file_writer.h"
#include "copy/holder_set.h"

namespace sitelog::replication {

// Downloads files, each through a Receiver of its own.
class FileFetcher {
 public:
  // `range` is the one that start_download was given. Invalid bytes give ErrorCode::kCorruption, and log that
  // no peer supplies gives kNotFound.
  using FinishHandler = std::function<void(const ByteRange& range, const FileWriter::Outcome& outcome)>;

  // The references must outlive the fetcher.
  FileFetcher(CopyHost& host, Engine& engine, const CopyDisk& disk, const HistoryId& history_id,
              HolderSet& holders, FinishHandler on_finish)
      : host_(host),
        engine_(engine),
        disk_(disk),
        history_id_(history_id),
        holders_(holders),
        on_finish_(std::move(on_finish)) {}

  // Writes `range` to `path`: a segment, or a store file from its resume offset.
  void start_download(const ByteRange& range, const std::filesystem::path& path, FrameCheck check = {});
  // They finish with an error, and keep what they can.
  void cancel_downloads();
  // Call it whenever the holders or the rate limit may have changed.
  void update_downloads();
  // Paused downloads write nothing, and resume at the next update_downloads.
  void set_paused(bool is_paused) { is_paused_ = is_paused; }

  LsnRanges list_segment_downloads() const;
  bool is_idle() const { return downloads_.empty(); }
  // Whether a download waits for this disk or for the rate limit.
  bool is_limited_locally();
  // Whether a store file waits for its holders, and neither for this disk nor for the rate limit.
  bool is_waiting_for_store();
  // Returns the bytes that unfinished downloads have written: those of store files, and of log below
  // `end_lsn`.
  std::uint64_t count_written_bytes(Lsn end_lsn) const;

 private:
  struct Download {
    bool is_segment() const { return range.checkpoint_id() == 0; }

    ByteRange range;
    FileWriter writer;  // It belongs to the job while there is one.
    std::unique_ptr<Receiver> receiver;
    std::uint64_t written_bytes = 0;
    bool has_job = false;
    Result<> status;
  };

  void advance_download(Download& download);
  void close_download(Download& download);

  CopyHost& host_;
  Engine& engine_;
  const CopyDisk& disk_;
  const HistoryId& history_id_;
  HolderSet& holders_;
  const FinishHandler on_finish_;
  std::list<Download> downloads_;
  bool is_paused_ = false;
  // The log here has arrived invalid. Its holder may be unable to repair it, so each peer is asked in turn.
  std::optional<Lsn> damaged_lsn_;
  std::size_t damaged_attempt_count_ = 0;
};

}  // namespace sitelog::replication
