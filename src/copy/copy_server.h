#pragma once

#include <set>

#include "copy/checkpoint_set.h"
#include "copy/copier.h"
#include "copy/payload_backfill.h"

namespace sitelog::replication {

// Answers polls and subscriptions from a node's log and its checkpoints. A node that is being
// rebuilt forwards the complete files of that copy instead, so the rest of its site need not wait for it.
class CopyServer final : public ByteSource {
 public:
  struct NodeState {
    HistoryId history_id;
    std::set<std::uint32_t> claim_tags;  // Of the epochs in its history. See HistoryId.
    Lsn committed_lsn;                   // The log below it is flushed, and committed in `history_id`.
    // It has compared its log with the current record, and found no conflict. Otherwise it serves nothing.
    bool is_on_history = false;
    bool is_trusted = false;  // Not suspect.
    bool is_store_intact = true;
    bool is_lagging = false;
    bool is_space_low = false;
    const Copier* rebuild = nullptr;
    const PayloadBackfill* backfill = nullptr;
    LsnRanges unrepairable_log;  // A new checkpoint would omit or carry it.

    bool has_claim(std::uint32_t claim_tag) const { return claim_tag == 0 || claim_tags.contains(claim_tag); }
  };

  // The references must outlive the server. The owner keeps `state` current.
  CopyServer(CopyHost& host, const CopyDisk& disk, const CopyOrigin& origin, const NodeState& state)
      : host_(host), disk_(disk), origin_(origin), state_(state), checkpoints_(host, disk, origin) {}

  void handle_request(const std::string& caller, const CopyRequest& request, const ReplyHandler& respond);
  Availability get_availability(const std::string& peer, const Object& object, std::uint64_t offset) override;
  void start_read(const Object& object, std::uint64_t offset, std::uint64_t byte_count,
                  ReadHandler handler) override;
  void report_damage(const Object& object, std::uint64_t offset) override;

  CheckpointSet& get_checkpoints() { return checkpoints_; }
  // Returns the callers that have recently polled this node during its own rebuild.
  std::set<std::string> list_followers() const;

 private:
  struct Extent {
    std::filesystem::path path;
    std::uint64_t offset = 0;
    std::uint64_t byte_count = 0;
  };

  void handle_poll(const std::string& caller, const CopyPoll& poll, const ReplyHandler& respond);
  void handle_backfill_poll(const BackfillPoll& poll, const ReplyHandler& respond);
  void describe_own_data(const LsnRanges& requested_log, CopyOffer& offer) const;
  bool has_log_object(const Object& object) const;
  void describe_rebuild(const std::string& caller, const CopyPoll& poll, CopyOffer& offer);
  std::string find_refusal(const OpenCheckpoint& request) const;
  // Returns the bytes of `object` from `offset` to the end of their file.
  std::optional<Extent> find_extent(const Object& object, std::uint64_t offset) const;
  const CopyDirectory* find_forwarded_copy() const {
    return state_.rebuild != nullptr ? state_.rebuild->find_directory() : nullptr;
  }

  CopyHost& host_;
  const CopyDisk& disk_;
  const CopyOrigin& origin_;
  const NodeState& state_;
  CheckpointSet checkpoints_;
  std::map<std::string, TimePoint> follower_times_;
  std::size_t pending_request_count_ = 0;
};

}  // namespace sitelog::replication
