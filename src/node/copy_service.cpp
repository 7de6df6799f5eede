#include "node/copy_service.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/mutation.h"
#include "base/text.h"
#include "consensus/health/payload_copies.h"
#include "consensus/record/record.h"
#include "copy/damaged_frames.h"
#include "copy/old_log.h"
#include "copy/rebuild_directory.h"
#include "node/storage/log_id.h"
#include "store/rocksdb/file_verification.h"

namespace sitelog::node {
namespace {

constexpr Duration kRetryDelay = std::chrono::seconds(1);

replication::CopyOrigin add_backfill_settings(replication::CopyOrigin origin, const config::Config& config,
                                              NodeStorage& storage) {
  // A node that moves payloads to blob files would trim the deferred log before the receiver has fetched it.
  if (storage.keeps_payloads_in_log()) origin.max_accompanying_bytes = config.replication.window_bytes;
  origin.get_durable_state = [&storage] { return storage.get_store().get_durable_state(); };
  return origin;
}

// Blocks. Returns false only on proof that the store has no unexpired payload of its own.
bool may_hold_payloads(NodeStorage& storage, env::FileSystem& file_system,
                       const std::filesystem::path& store_directory) {
  if (storage.has_store()) {
    const store::Storage& store = storage.get_store();
    bool has_payload = false;
    const Result<> scanned =
        store.scan_payloads(store.get_durable_state().payload_expiry_lsn, [&](const auto&) {
          has_payload = true;
          return false;
        });
    if (scanned) return has_payload;
  }
  return store::may_have_payload_files(file_system, store_directory);
}

}  // namespace

replication::HistoryId make_history_id(const consensus::ClusterRecord& record) {
  replication::HistoryId id;
  id.set_cluster_id(record.cluster_id());
  id.set_forced_epoch(get_number(consensus::find_last_branch_epoch(record)));
  return id;
}

CopyService::CopyService(const config::Config& config, const config::ProcessConfig& node,
                         replication::CopyHost& host, const replication::CopyDisk& disk,
                         replication::CopyOrigin origin, NodeStorage& storage, consensus::Replica& replica,
                         std::uint64_t seed)
    : config_(config),
      node_(node),
      disk_(disk),
      origin_(add_backfill_settings(std::move(origin), config, storage)),
      storage_(storage),
      replica_(replica),
      may_store_hold_payloads_(may_hold_payloads(storage, disk.file_system, origin_.directory / "store")),
      client_(host, seed),
      server_(host, disk, origin_, state_),
      repairer_(host, replica.get_engine(), storage.get_log(), repair_context_, disk.file_system,
                origin_.directory),
      range_repairer_(host, replica.get_engine(), storage.share_log(), repair_context_,
                      {std::bind_front(&consensus::Replica::can_append_repaired_frames, &replica),
                       std::bind_front(&consensus::Replica::append_repaired_frames, &replica)}),
      backfill_(client_, replica.get_engine(), disk, origin_, repair_context_, node.name) {
  state_.backfill = &backfill_;
  repairer_.set_trim_check([this](LsnRange range) {
    const store::StorageState state = origin_.get_durable_state();
    return range.end + (state.archive.hold_lsn ? 0 : origin_.min_log_bytes) <= state.position.lsn &&
           !overlaps_range(store::list_required_ranges(state), range);
  });
  for (const auto kind : {replication::ObjectKind::kCommittedLog, replication::ObjectKind::kCheckpoint,
                          replication::ObjectKind::kRawLog})
    replica.get_engine().get_sender().set_source(kind, &server_);
  report_copied_damage();
}

void CopyService::report_copied_damage() const {
  if (const Result<> reported =
          replication::report_damaged_frames(disk_.file_system, origin_.log, origin_.directory / "store");
      !reported)
    spdlog::warn("cannot check for damaged log that a rebuild has copied: {}", reported.error().message);
}

void CopyService::update_state() {
  state_.is_on_history = replica_.is_registered();
  if (const consensus::ClusterRecord& record = replica_.get_record(); record.version() != record_version_) {
    // The node restarts without the committed log that a forced promotion voids.
    if (consensus::is_cut_by_force(record, storage_.get_end_position())) return;
    record_version_ = record.version();
    state_.history_id = make_history_id(record);
    state_.claim_tags.clear();
    for (const consensus::EpochEntry& entry : record.history()) {
      state_.history_id.set_claim_tag(static_cast<std::uint32_t>(entry.claim_id()));
      state_.claim_tags.insert(state_.history_id.claim_tag());
    }
    const auto history = std::make_shared<const consensus::History>(record);
    repair_context_ = {state_.history_id, [history](const log::Frame& frame) {
                         return consensus::is_on_history(frame, *history);
                       }};
    replication::Sources& sources = repair_context_.sources;
    for (const consensus::Member& member : record.configuration().members()) {
      if (member.name() != node_.name)
        (member.site() == node_.site ? sources.holders : sources.fallback_holders).push_back(member.name());
    }
    sources.min_rate = config_.replication.catch_up_rate / replication::kSlowRateDivisor;
    backfill_.set_peers(list_sources(consensus::Member{}, /*rate_limit=*/0).peers, node_.site);
  }
  state_.committed_lsn = std::min(storage_.get_commit_lsn(), storage_.get_flushed_lsn());
}

void CopyService::handle_request(const std::string& caller, const replication::CopyRequest& request,
                                 const replication::ReplyHandler& respond) {
  update_state();
  state_.is_store_intact = storage_.has_store() && origin_.get_store_corruption().empty();
  if (request.poll().has_open()) {
    const consensus::NodeStatus status = replica_.make_status();
    state_.is_trusted = status.is_token_listed();
    state_.is_lagging = status.has_catch_up();
  }
  server_.handle_request(caller, request, respond);
}

// The standbys beside the source share its work. The primary and the other sites are reserves.
replication::CopySources CopyService::list_sources(const consensus::Member& source,
                                                   std::uint64_t rate_limit) const {
  const consensus::ClusterRecord& record = replica_.get_record();
  const auto is_initial = [&](const replication::CopyPeer& peer) {
    return peer.name() == source.name() || (peer.site() == source.site() && peer.name() != record.primary());
  };
  replication::CopySources sources{
      .own_site = node_.site,
      .is_awaited = rate_limit == 0,
      .expected_rate = rate_limit != 0 ? rate_limit : config_.replication.catch_up_rate};
  for (const consensus::Member& member : record.configuration().members()) {
    if (member.name() == node_.name) continue;
    replication::CopyPeer& peer = sources.peers.emplace_back();
    peer.set_name(member.name());
    peer.set_site(member.site());
  }
  std::ranges::stable_sort(sources.peers, std::greater(), [&](const replication::CopyPeer& peer) {
    return std::tuple(peer.name() == source.name(), is_initial(peer), peer.site() == source.site(),
                      peer.name() != record.primary());
  });
  sources.initial_count = static_cast<std::size_t>(std::ranges::count_if(sources.peers, is_initial));
  return sources;
}

void CopyService::request_rebuild(const std::string& source, std::uint64_t rate_limit) {
  const auto& members = replica_.get_record().configuration().members();
  const auto assigned = std::ranges::find(members, source, &consensus::Member::name);
  if (assigned == members.end() || is_discarding_) return;
  replication::CopySources sources = list_sources(*assigned, rate_limit);
  trimmed_lsn_ = storage_.get_end_lsn();
  if (rebuild_)
    return rebuild_->keeps_log() ? rebuild_->request_stop() : rebuild_->set_sources(std::move(sources));

  update_state();
  rebuild_base_lsn_ = storage_.get_end_lsn();
  handover_ = Handover::kDue;
  state_.rebuild = &rebuild_.emplace(
      client_, replica_.get_engine(), disk_,
      replication::Copier::Options{
          .directory = origin_.directory / replication::kRebuildName,
          .history_id = state_.history_id,
          .min_lsn = storage_.get_end_lsn() + 1,
          .accepts_deferred_log = can_accept_deferred_log(),
          .final_log_bytes = 2 * config_.storage.segment_bytes + config_.replication.window_bytes,
          .old_log = &storage_.get_log(),
          .old_store = storage_.has_store() ? &storage_.get_store() : nullptr},
      std::move(sources));
}

// A copy keeps the node's segments, but not the blob files of its store. Otherwise: a node that has changed
// `payload_storage`, or has copied the store of one with blob files, gives up the last copy of their
// payloads.
bool CopyService::can_accept_deferred_log() const {
  if (may_store_hold_payloads_ && !is_mutated("discard_stored_payloads")) return false;
  return storage_.keeps_payloads_in_log() || storage_.get_end_lsn() == Lsn{};
}

std::string CopyService::get_store_corruption() const {
  const std::optional<Error>& error = storage_.get_store_error();
  return error && error->code == ErrorCode::kCorruption ? make_printable(error->message)
                                                        : origin_.get_store_corruption();
}

// Otherwise: a frame is damaged before its replay, and the members have trimmed it because this node had
// flushed it. Only their stores still have it, so the node never replays or acknowledges again.
std::optional<Lsn> CopyService::find_lsn_beyond_blocked_replay() const {
  const Lsn verified_lsn = storage_.get_verified_lsn();
  const Lsn flushed_lsn = storage_.get_flushed_lsn();
  if (verified_lsn >= flushed_lsn || !storage_.has_store() || storage_.get_replayed_lsn() > verified_lsn ||
      is_mutated("await_trimmed_frame"))
    return std::nullopt;
  const std::optional<Lsn> lsn = repairer_.find_last_unrepairable_lsn(flushed_lsn);
  return lsn >= verified_lsn ? std::optional(verified_lsn + 1) : std::nullopt;
}

// It needs no approval, because the node gives up nothing that it has acknowledged: the log is kept. The
// Copier turns to the other members if the first cannot deliver.
void CopyService::start_replacement(Lsn min_lsn) {
  const consensus::ClusterRecord& record = replica_.get_record();
  const consensus::NodeStatus status = replica_.make_status();
  const auto& members = record.configuration().members();
  const std::string superseding_member = backfill_.find_superseding_member();
  const auto source = std::ranges::max_element(members, {}, [&](const consensus::Member& member) {
    return std::tuple(std::ranges::count(status.connected_peers(), member.name()),
                      member.name() == superseding_member, member.site() == node_.site,
                      member.name() != record.primary());
  });
  if (source == members.end() || std::ranges::count(status.connected_peers(), source->name()) == 0) return;
  rebuild_base_lsn_ = storage_.get_end_lsn();
  replacement_source_ = source->name();
  if (!superseding_member.empty())
    spdlog::warn("replacing the store, because only that of {} has the missing payloads", superseding_member);
  rebuild_.emplace(client_, replica_.get_engine(), disk_,
                   replication::Copier::Options{
                       .directory = origin_.directory / replication::kRebuildName,
                       .history_id = state_.history_id,
                       .min_lsn = min_lsn,
                       .accepts_deferred_log = superseding_member.empty() && can_accept_deferred_log(),
                       .old_store = storage_.has_store() ? &storage_.get_store() : nullptr,
                       .kept_log = &storage_.get_log()},
                   list_sources(*source, config_.replication.catch_up_rate));
}

// The source can be ahead, even by an epoch that voids this node's last frames.
bool CopyService::is_checkpoint_on_history() const {
  const consensus::LocalState& state = replica_.get_local_state();
  const Position position = get_position(rebuild_.value().find_directory()->get_manifest());
  return state.is_durable() &&
         state.get_history().check_position(position) == consensus::History::Validity::kValid;
}

// Otherwise the new store would continue with void log, or the log would have a gap.
bool CopyService::does_log_cover_replacement() const {
  return is_mutated("install_store_beyond_log") ||
         (is_checkpoint_on_history() &&
          storage_.get_flushed_lsn() >= Lsn{rebuild_.value().find_directory()->get_manifest().lsn()});
}

// The current log goes first: it shares the rate limit and the link with the backfill.
std::string_view CopyService::find_backfill_pause_reason() const {
  if (!backfill_.is_active()) return "";
  if (!state_.is_on_history) return "it is not registered";
  if (state_.is_space_low || storage_.is_disk_full()) return "its disk space is low";
  if (rebuild_ && !rebuild_->keeps_log()) return "it is being rebuilt";
  if (rebuild_ && rebuild_->is_copying_store()) return "it is replacing its store";
  return replica_.is_catching_up() ? "it is catching up" : "";
}

// Only the durable store releases missing log. Otherwise: the last missing payloads are archived, and an idle
// node fails `verify` until its next flush. DiskMaintenance flushes after an expiry.
void CopyService::flush_store_for_backfill() {
  if (is_flushing_store_ || !backfill_.is_active() || !backfill_.get_missing_payloads().empty() ||
      !storage_.has_store())
    return;
  const LsnRanges archived_log = intersect_ranges(store::list_required_ranges(origin_.get_durable_state()),
                                                  origin_.get_applied_state().archive.ranges);
  if (intersect_ranges(origin_.log.get_missing_ranges(), archived_log).empty()) return;
  is_flushing_store_ = true;
  client_.get_host().run_job([this] { return storage_.get_store().flush(); },
                             [this](const Result<>& flushed) {
                               if (!flushed)
                                 spdlog::warn("cannot flush the store: {}", flushed.error().message);
                               client_.get_host().set_timer(kRetryDelay,
                                                            [this] { is_flushing_store_ = false; });
                             });
}

// Otherwise: the copy fills the disk, and a node that the commits need stops acknowledging.
bool CopyService::lacks_space_for_replacement() const {
  return rebuild_ && rebuild_->keeps_log() && rebuild_->get_remaining_bytes() > spare_bytes_ &&
         !is_mutated("fill_disk_with_replacement");
}

std::string CopyService::describe_replacement() const {
  if (!state_.is_on_history) return "it is not registered";
  if (!rebuild_) return "it reaches no other member";
  if (rebuild_->is_complete()) return "its log has not reached the position of the new store";
  if (lacks_space_for_replacement()) {
    return fmt::format("its replacement needs {} more disk space",
                       format_rounded_byte_count(rebuild_->get_remaining_bytes() - spare_bytes_));
  }
  if (rebuild_->is_copying_store())
    return fmt::format("{} of its replacement remain to be copied",
                       format_rounded_byte_count(rebuild_->get_remaining_bytes()));
  const std::string& error = rebuild_->get_last_error();
  return fmt::format("no member has supplied an intact store yet{}", error.empty() ? "" : " (" + error + ")");
}

bool CopyService::handle_tick(bool is_space_low, std::uint64_t spare_bytes) {
  spare_bytes_ = is_space_low ? 0 : spare_bytes;
  update_state();
  state_.is_space_low = is_space_low;
  client_.handle_tick();
  server_.get_checkpoints().handle_tick(is_space_low, replica_.get_retain_lsn());
  if (supervise_repairs() || supervise_rebuild()) return true;
  backfill_.handle_tick(find_backfill_pause_reason());
  flush_store_for_backfill();
  is_log_pinned_ = rebuild_ && rebuild_->keeps_log() && !is_space_low;

  std::optional<consensus::CatchUpStatus> status;
  if (rebuild_ && !rebuild_->keeps_log()) {
    status.emplace().set_is_rebuilding(true);
    status->set_log_source(rebuild_->get_source_name());
    status->set_remaining_bytes(rebuild_->get_remaining_bytes());
    status->set_bytes_per_second(rebuild_->get_drain_rate());
  }
  replica_.set_rebuild_status(std::move(status));
  return false;
}

bool CopyService::supervise_repairs() {
  repairer_.handle_tick();
  range_repairer_.set_hidden_end_lsn(replica_.find_hidden_end_lsn());
  range_repairer_.handle_tick();
  repairer_.set_applied_lsn(storage_.get_verification_start_lsn());
  storage_.set_damage(repairer_.find_missing_lsn(storage_.get_verification_start_lsn()),
                      range_repairer_.get_damaged_lsn());
  // A checkpoint replaces a damaged frame only if the store has applied it.
  replica_.set_unrepairable_lsn(repairer_.find_last_unrepairable_lsn(storage_.get_applied_lsn()));
  server_.get_checkpoints().set_unrepairable_lsns(
      repairer_.list_unrepairable_lsns(storage_.get_applied_lsn()));
  state_.unrepairable_log = repairer_.list_unrepairable_ranges(storage_.get_applied_lsn());

  // Otherwise: the primary counts its own damaged copy for the commit of that frame, or no standby can
  // obtain the frame and commits wait for ever.
  const std::optional<Lsn> uncommitted_lsn = repairer_.find_damaged_lsn(storage_.get_commit_lsn());
  if (!uncommitted_lsn || !replica_.make_status().has_primary() || is_mutated("keep_damaged_primary"))
    return false;
  spdlog::error("restarting, because the primary's log is damaged at lsn={}, which is not committed",
                *uncommitted_lsn);
  return true;
}

bool CopyService::supervise_rebuild() {
  if (is_discarding_) return false;
  // If the log has grown, another node had it after all, and the checkpoint might lack what is acknowledged.
  const bool is_obsolete = rebuild_base_lsn_ && storage_.get_end_lsn() > *rebuild_base_lsn_;
  const bool is_superseded = !backfill_.find_superseding_member().empty();
  if (!rebuild_) {
    const std::optional<Lsn> unblocking_lsn = find_lsn_beyond_blocked_replay();
    if (!get_store_corruption().empty() || unblocking_lsn || is_superseded) {
      if (state_.is_on_history && record_version_ == replica_.get_record().version() &&
          trimmed_lsn_ != storage_.get_end_lsn())
        start_replacement(unblocking_lsn.value_or(storage_.get_start_lsn()));
    } else if (is_obsolete) {
      is_discarding_ = true;
      client_.get_host().run_job(
          [this] { return replication::discard_rebuild(disk_.file_system, origin_.directory); },
          [this](bool is_discarded) {
            is_discarding_ = false;
            if (is_discarded) rebuild_base_lsn_.reset();
          });
    }
    return false;
  }
  if ((is_obsolete && !rebuild_->keeps_log()) || rebuild_->get_options().history_id != state_.history_id ||
      record_version_ != replica_.get_record().version() || !state_.is_on_history)
    rebuild_->request_stop();
  // Otherwise: the source leaves the cluster, and answers every poll without ever offering a checkpoint.
  if (rebuild_->keeps_log() && state_.is_on_history &&
      !replica_.get_local_state().get_membership().find_index(replacement_source_))
    rebuild_->request_stop();
  // The repair has succeeded after all.
  if (rebuild_->keeps_log() && storage_.get_replayed_lsn() >= rebuild_->get_options().min_lsn &&
      get_store_corruption().empty() && !is_superseded)
    rebuild_->request_stop();
  if (state_.is_space_low) rebuild_->limit_log(config_.storage.max_log_bytes);
  rebuild_->set_disk_full(storage_.is_disk_full() || lacks_space_for_replacement());
  rebuild_->handle_tick();
  if (!rebuild_->keeps_log() && storage_.get_end_lsn() == Lsn{} && rebuild_->have_all_sources_failed())
    replica_.allow_log_from_start();
  if (handover_ == Handover::kRunning) return false;
  if (rebuild_->is_stopped()) {
    state_.rebuild = nullptr;
    rebuild_.reset();
    return false;
  }
  if (!rebuild_->is_complete()) return false;
  if (rebuild_->keeps_log())
    return does_log_cover_replacement() && replication::commit_rebuild(disk_.file_system, origin_.directory);
  if (handover_ == Handover::kDone) return replication::commit_rebuild(disk_.file_system, origin_.directory);
  // The segments that the copy keeps must hold no void frame.
  if (storage_.get_end_lsn() != Lsn{} && !is_checkpoint_on_history()) return false;

  handover_ = Handover::kRunning;
  client_.get_host().run_job(
      std::bind_front(&CopyService::hand_over_copy, this, *rebuild_->find_directory(),
                      server_.list_followers(), storage_.get_max_end_lsn(), repair_context_.is_on_history),
      [this](const Result<>& result) {
        if (result) {
          handover_ = Handover::kDone;
          return;
        }
        spdlog::warn("cannot prepare the restart on the copy yet: {}", result.error().message);
        // The next Copier checks the copy again, and replaces a checkpoint that is damaged.
        if (result.error().code == ErrorCode::kCorruption) rebuild_->request_stop();
        client_.get_host().set_timer(kRetryDelay, [this] { handover_ = Handover::kDue; });
      });
  return false;
}

// Blocks. Prepares a complete rebuild for the restart.
Result<> CopyService::hand_over_copy(const replication::CopyDirectory& copy,
                                     const std::set<std::string>& followers, Lsn max_end_lsn,
                                     const log::Log::FramePredicate& is_on_history) {
  // Otherwise: the old log's faulty range held an acknowledged frame that is not committed on the source yet,
  // and the rebuilt node proves that it does not exist.
  const Lsn end_lsn =
      std::max(Lsn{copy.get_manifest().lsn()}, copy.segments.empty() ? Lsn{} : copy.segments.back().end);
  if (max_end_lsn > end_lsn)
    SITELOG_RETURN_IF_ERROR(log::save_max_end_lsn(disk_.file_system, copy.path / "log", max_end_lsn));
  SITELOG_RETURN_IF_ERROR(
      replication::keep_old_log(disk_, copy, end_lsn, origin_.log, origin_.directory / "log", is_on_history));
  SITELOG_RETURN_IF_ERROR(log::mark_as_copy(disk_.file_system, copy.path / "log"));
  SITELOG_RETURN_IF_ERROR(save_log_id(disk_.file_system, copy.path / "log", storage_.get_log_id()));
  // After an error, the followers take another checkpoint.
  std::ignore = server_.get_checkpoints().save_forwarded_checkpoint(copy, followers);
  return {};
}

consensus::LogHealth CopyService::get_log_health(std::int64_t scrub_time_ms) const {
  consensus::LogHealth health;
  health.set_scrub_time_ms(scrub_time_ms);
  const replication::LogRepairer::DamageMap& damages = repairer_.get_damages();
  health.set_damaged_segment_count(damages.size());
  health.set_repaired_segment_count(repairer_.get_repaired_segment_count());
  if (!damages.empty()) {
    health.set_first_damaged_lsn(damages.begin()->second.lsn.get_offset());
    health.set_repair_error(damages.begin()->second.repair_error);
  }
  // The faulty range comes last, but it is what stops the node.
  if (range_repairer_.is_blocked()) {
    health.set_damaged_segment_count(damages.size() + 1);
    health.set_first_damaged_lsn(storage_.get_end_lsn().get_offset());
    health.set_blocked_repair_lsn(health.first_damaged_lsn());
    health.set_repair_error(std::string(replication::kNoIntactCopyReason));
  }
  // Only damage that no member supplies puts the verified LSN below the flushed one.
  if (storage_.get_verified_lsn() < storage_.get_flushed_lsn())
    health.set_blocked_repair_lsn(storage_.get_verified_lsn().get_offset());
  if (const auto lsn = repairer_.find_last_unrepairable_lsn(storage_.get_verification_start_lsn()))
    health.set_last_unrepairable_lsn(lsn->get_offset());
  if (backfill_.is_active()) {
    consensus::BackfillStatus& status = *health.mutable_backfill();
    consensus::set_missing_payloads(backfill_.get_missing_payloads(), status);
    status.set_bytes_per_second(backfill_.get_bytes_per_second());
    status.set_blocker(make_printable(backfill_.describe_blocker()));
  }
  health.set_store_corruption(get_store_corruption());
  if (!health.store_corruption().empty()) health.set_reset_blocker(make_printable(describe_replacement()));
  if (!storage_.has_store())
    health.set_store_error(make_printable(storage_.get_store_error().value().message));
  return health;
}

}  // namespace sitelog::node
