#pragma once

#include <optional>

#include "consensus/replica/replica.h"
#include "copy/copy_server.h"
#include "copy/faulty_range_repairer.h"
#include "copy/log_repairer.h"
#include "node/storage/node_storage.h"

namespace sitelog::node {

// Takes time linear in the number of epochs.
replication::HistoryId make_history_id(const consensus::ClusterRecord& record);

// Connects the rebuild, the backfill, the replacement of a store, the repair and the server of copy/ to a
// node's Replica. Starts no threads, so the simulator runs it too.
class CopyService {
 public:
  // The references must outlive the service. `seed` is random.
  CopyService(const config::Config& config, const config::ProcessConfig& node, replication::CopyHost& host,
              const replication::CopyDisk& disk, replication::CopyOrigin origin, NodeStorage& storage,
              consensus::Replica& replica, std::uint64_t seed);

  // As in ReplicaHost.
  void request_rebuild(const std::string& source, std::uint64_t rate_limit);
  void handle_request(const std::string& caller, const replication::CopyRequest& request,
                      const replication::ReplyHandler& respond);
  // Returns true if the node must restart before it handles another event, as for a committed rebuild.
  // A copy can take `spare_bytes` before space is low.
  [[nodiscard]] bool handle_tick(bool is_space_low, std::uint64_t spare_bytes = UINT64_MAX);

  replication::CopyClient& get_client() { return client_; }
  replication::CopyServer& get_server() { return server_; }
  // Any thread. The log from here on must not be trimmed.
  Lsn get_pinned_lsn() { return is_log_pinned_ ? Lsn{} : server_.get_checkpoints().get_pinned_lsn(); }
  consensus::LogHealth get_log_health(std::int64_t scrub_time_ms) const;
  // The applied frames that this node has repeatedly failed to repair from any member.
  const LsnRanges& get_unrepairable_log() const { return state_.unrepairable_log; }
  bool can_copy_missing_log() const { return backfill_.is_log_offered(); }

 private:
  enum class Handover : std::uint8_t { kDue, kRunning, kDone };

  void report_copied_damage() const;  // Blocks.
  void update_state();
  std::string get_store_corruption() const;  // Empty unless the store must be replaced.
  std::string describe_replacement() const;
  replication::CopySources list_sources(const consensus::Member& source, std::uint64_t rate_limit) const;
  // Returns the LSN that a new store must have, if the replay has stopped at a frame that no member supplies.
  std::optional<Lsn> find_lsn_beyond_blocked_replay() const;
  void start_replacement(Lsn min_lsn);
  bool can_accept_deferred_log() const;
  bool is_checkpoint_on_history() const;
  std::string_view find_backfill_pause_reason() const;
  void flush_store_for_backfill();
  bool lacks_space_for_replacement() const;
  bool does_log_cover_replacement() const;
  // Both return true if the node must restart.
  bool supervise_repairs();
  bool supervise_rebuild();
  Result<> hand_over_copy(const replication::CopyDirectory& copy, const std::set<std::string>& followers,
                          Lsn max_end_lsn, const log::Log::FramePredicate& is_on_history);

  const config::Config& config_;
  const config::ProcessConfig& node_;
  const replication::CopyDisk& disk_;
  const replication::CopyOrigin origin_;
  NodeStorage& storage_;
  consensus::Replica& replica_;
  const bool may_store_hold_payloads_;  // At the start. Only `payload_storage = "blob"` adds some.
  std::uint64_t record_version_ = 0;    // Of the next two members.
  replication::CopyServer::NodeState state_;
  replication::RepairContext repair_context_;
  replication::CopyClient client_;
  replication::CopyServer server_;
  replication::LogRepairer repairer_;
  replication::FaultyRangeRepairer range_repairer_;
  replication::PayloadBackfill backfill_;
  std::optional<replication::Copier> rebuild_;  // Of everything, or only of the store.
  std::uint64_t spare_bytes_ = UINT64_MAX;
  std::string replacement_source_;  // The member that a replacement of the store asks first.
  std::atomic<bool> is_log_pinned_ = false;
  // The end of the log when no member had the next frame. Until it grows, a new store would not suffice.
  std::optional<Lsn> trimmed_lsn_;
  Handover handover_ =
      Handover::kDue;  // Of a complete rebuild's files to the nodes that copy them from here.
  // A copy, also one that an earlier incarnation left, is obsolete once the log grows beyond this.
  std::optional<Lsn> rebuild_base_lsn_ = storage_.get_end_lsn();
  bool is_flushing_store_ = false;
  bool is_discarding_ = false;  // No copy starts while a job moves the obsolete one aside.
};

}  // namespace sitelog::node
