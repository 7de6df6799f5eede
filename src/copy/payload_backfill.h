// Fetches the log that a rebuild has deferred, newest first, while the node serves. It changes nothing at or
// above the store's position, so no commit and no recovery depends on it. See
// journal/decisions/site-return.md.
#pragma once

#include "base/rate_meter.h"
#include "copy/checkpoint_set.h"
#include "copy/copy_client.h"
#include "copy/file_fetcher.h"
#include "copy/frame_fetcher.h"

namespace sitelog::replication {

class PayloadBackfill {
 public:
  // The references must outlive the backfill. The owner keeps `context` current.
  PayloadBackfill(CopyClient& client, Engine& engine, const CopyDisk& disk, const CopyOrigin& origin,
                  const RepairContext& context, std::string own_name);

  // `peers` are the other members, in order of preference within a site.
  void set_peers(std::vector<CopyPeer> peers, const std::string& own_site);
  // Call it every kTickInterval. No download advances unless `pause_reason` is empty.
  void handle_tick(std::string_view pause_reason);

  bool is_active() const { return !missing_log_.empty(); }
  // Whether a reachable member has some of the log that this node needs, or has not been asked yet.
  bool is_log_offered() const { return is_active() && is_offered_; }
  // Returns the part of the missing log that the store requires. The rest only serves LOG.READ.
  const LsnRanges& get_missing_payloads() const { return missing_payloads_; }
  std::uint64_t get_bytes_per_second() const { return rate_.get_bytes_per_second(); }
  // Returns why nothing is being fetched, or an empty string.
  std::string describe_blocker() const;
  // For the offer to a member that backfills too.
  BackfillProgress make_progress() const;
  // Returns a member whose store has no need for missing payloads that no member has in its log, as after it
  // has moved them to blob files. Only a copy of that store completes this node. Empty if there is none.
  std::string find_superseding_member() const;

 private:
  // The log that `member` had trimmed when its committed log ended at `end_lsn`.
  struct TrimmedLog {
    std::string member;
    Lsn end_lsn;
    LsnRanges ranges;
  };
  struct PeerProgress {
    std::uint64_t copied_bytes = 0;
    TimePoint change_time;
    bool has_stalled = false;  // Later progress may consist only of what it copies from this node.
  };

  LsnRanges list_needed_log(const store::StorageState& state, std::uint64_t recent_bytes) const;
  void update_missing_log();
  void forget_unneeded_log();
  void save_if_changed();
  void poll_holder(Holder& holder);
  std::optional<TrimmedLog> find_trimmed_log();
  LsnRanges list_log_of_own_site();
  void start_downloads();
  void start_download(LsnRange range, bool is_damaged);
  void handle_download(const ByteRange& range, const FileWriter::Outcome& outcome);
  std::vector<Holder*> list_holders();
  TimePoint get_time() const { return client_.get_host().get_time(); }

  CopyClient& client_;
  const CopyDisk& disk_;
  const CopyOrigin& origin_;
  const RepairContext& context_;
  const std::string own_name_;
  HolderSet holders_;
  FileFetcher fetcher_;

  // Each is a subset of the one before it.
  LsnRanges missing_log_;  // As in the log. Bounded by frame boundaries.
  LsnRanges needed_log_;
  LsnRanges missing_payloads_;
  Lsn applied_lsn_;

  std::optional<LsnRanges> saved_log_;  // Unset until this process has saved it.
  bool is_saving_ = false;
  std::map<std::string, PeerProgress> peer_progress_;
  std::optional<TrimmedLog> trimmed_log_;
  LsnRanges damaged_downloads_;
  LsnRanges failed_log_;    // Where downloads have failed. They are repeated at `retry_time_`.
  bool is_offered_ = true;  // Some member has some of `needed_log_`, or has not been asked yet.
  std::string pause_reason_;
  std::string last_error_;
  std::uint64_t copied_bytes_ = 0;  // Of finished downloads.
  RateMeter rate_;
  TimePoint update_time_;
  TimePoint save_time_;
  TimePoint retry_time_;
};

}  // namespace sitelog::replication
