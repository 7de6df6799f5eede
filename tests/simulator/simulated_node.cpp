#include "simulator/simulated_node.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/check.h"
#include "base/encoding.h"
#include "node/storage/log_retention.h"
#include "simulator/host_configs.h"
#include "simulator/violation.h"

namespace sitelog::simulator {

void SimulatedNode::open() {
  node::NodeStorage::Options options = world_.scenario.storage;
  options.node_name = get_name();
  options.log.salt = world_.random.draw_id();
  options.is_copy = disk_->is_file_copy;
  copies_.open_disk(*disk_);
  node::NodeStorage::StoreResult store = std::ref<store::Storage>(disk_->store);
  if (disk_->store_damage == StoreDamage::kPreventsOpen)
    store = make_error(ErrorCode::kCorruption, "injected damage prevents the open");
  auto result = node::NodeStorage::open(disk_->file_system, store, options);
  if (!result) {
    // A real process also exits if it cannot sync its state at the start.
    const bool has_sync_failed = result.error().message.ends_with("simulated sync failure");
    SITELOG_CHECK(full_disk_count_ != 0 || disk_->is_misplaced || has_sync_failed,
                  "cannot open the storage: {}", result.error().message);
    throw test_support::SimulatedCrash(result.error().message);
  }
  disk_->is_file_copy = false;
  if (const auto* reset = std::get_if<node::NodeStorage::NeedsReset>(&*result)) {
    record_destroyed_log();
    disk_ = disk_->make_reset_copy(world_.random);
    throw test_support::SimulatedCrash(reset->reason);
  }
  storage_ = std::move(std::get<std::unique_ptr<node::NodeStorage>>(*result));
  const consensus::View& view = storage_->get_initial_state().view();
  progress_ = {.reported_end = storage_->get_end_position(), .acked_view = {view.epoch(), view.sequence()}};
  if (storage_->get_end_lsn() == Lsn{}) world_.rule_oracle.observe_empty_start(get_name());
  clients_.emplace(world_, *this, *storage_, replica_);
  replica_.emplace(make_host_config(world_, get_name()), get_name(), world_.random.draw_id(),
                   storage_->get_initial_state(), static_cast<ReplicaHost&>(*this), *storage_, boot_page_,
                   get_time());
  copies_.start_service(*disk_, *storage_, *replica_);
  if (world_.archives) archive_.emplace(world_, *this, *storage_, *replica_, *clients_);
  publish_store_health();
  if (!storage_->get_log().get_missing_ranges().empty()) ++world_.statistics.backfill_start_count;
  record_committed_log();
  if (storage_->get_log().has_faulty_range()) ++world_.statistics.faulty_start_count;
  spdlog::info("started with the log ending at {} and max_end_lsn={}",
               format_position(storage_->get_end_position()), storage_->get_max_end_lsn());
}

void SimulatedNode::close() {
  is_terminating_ = false;
  archive_.reset();
  if (storage_) record_committed_log();
  copies_.stop_service();
  replica_.reset();
  clients_.reset();
  storage_.reset();
  disk_->store.crash();
  world_.log_oracle.observe_process_end(get_name());
}

void SimulatedNode::shut_down() {
  if (is_paused()) return;
  run_step([this] {
    if (storage_->get_log().flush()) std::ignore = replica_.value().prepare_shutdown();
    kill();
  });
}

void SimulatedNode::cut_power() {
  reboot();
  disk_->file_system.lose_power();
}

void SimulatedNode::reboot() {
  kill();
  boot_page_.erase();
}

void SimulatedNode::attest() {
  run_step([this] { get_or_throw(replica_.value().attest()); });
}

void SimulatedNode::restore_snapshot(const SimulatedDisk& snapshot) {
  replace_disk(snapshot.make_copy(world_.random));
  const consensus::DurableState state = disk_->read_state();
  world_.log_oracle.observe_rollback(state.directory_id());
  // The snapshot is from the catch-up after an empty start.
  if (state.has_lost_all_data()) world_.rule_oracle.observe_empty_start(get_name());
  ++world_.statistics.rollback_count;
}

void SimulatedNode::replace_disk(std::unique_ptr<SimulatedDisk> disk) {
  kill();
  record_destroyed_log();
  disk_ = std::move(disk);
  add_full_disk(0);
}

void SimulatedNode::record_committed_log() {
  const Lsn end_lsn = std::min(storage_->get_commit_lsn(), storage_->get_flushed_lsn());
  disk_->committed_log = merge_ranges(replication::list_segments(storage_->get_log(), end_lsn));
}

void SimulatedNode::record_destroyed_log() {
  LsnRanges ranges{{Lsn{}, world_.log_oracle.get_final_lsn() + 1}};
  for (const consensus::Member& member : world_.log_oracle.get_record().configuration().members()) {
    SimulatedNode& node = find_node(member.name());
    if (node.is_open()) node.record_committed_log();
    if (&node != this && !node.disk_->is_misplaced)
      ranges = subtract_ranges(ranges, node.disk_->committed_log);
  }
  world_.destroyed_log = unite_ranges(world_.destroyed_log, ranges);
}

void SimulatedNode::add_full_disk(int count) {
  full_disk_count_ += count;
  disk_->file_system.set_disk_full(full_disk_count_ != 0);
  disk_->store.set_write_failure(full_disk_count_ != 0);
}

void SimulatedNode::submit_writes(std::vector<Write> writes) {
  run_step([this, writes = std::move(writes)] { clients_.value().submit_writes(writes); });
}

void SimulatedNode::submit_read() {
  run_step([this] { clients_.value().submit_read(); });
}

void SimulatedNode::submit_archive_command(const consensus::ArchiveCommand& command) {
  schedule_step(0ms, [this, command] {
    archive_.value().get_service().apply_command(command, [](const Result<>&) {});
  });
}

void SimulatedNode::handle_tick() {
  if (is_terminating_) {
    replica_.value().request_handover();
    if (!replica_.value().is_awaiting_successor()) return shut_down();
  }
  if (get_or_throw(replica_.value().get_config().find_node(get_name()))->site != get_site() &&
      (!world_.are_faults_enabled || world_.random.draw_percent(1)))
    throw test_support::SimulatedCrash("the operator corrected its site");
  storage_->set_disk_full(full_disk_count_ != 0 || low_space_count_ != 0);
  replica_.value().record_cpu_usage(get_time(), cpu_.advance_by_tick());
  replica_.value().record_disk_probe(get_time(), update_disk_probe());
  replica_.value().record_state_probe(get_time(), get_state_probe_call());
  replica_.value().handle_tick(get_time());
  clients_.value().handle_tick();
  copies_.handle_tick(storage_->is_disk_full());
  if (archive_) archive_->get_service().handle_tick(clients_.value().get_serving_state().is_primary, kGiB);
  publish_store_health();
  if (world_.random.draw_percent(20)) maintain_store();
}

void SimulatedNode::publish_store_health() {
  consensus::LogHealth health = copies_.get_service().get_log_health(/*scrub_time_ms=*/0);
  if (reports_corrupt_store_) health.set_store_corruption("a checksum mismatch");
  replica_.value().set_store_loading(is_store_loading_ || disk_->store_damage != StoreDamage::kNone);
  replica_.value().set_log_health(std::move(health));
}

// As node::DiskProbe, whose calls take no time unless the disk is stalled.
std::optional<std::uint64_t> SimulatedNode::update_disk_probe() {
  if (flush_stall_count_ == 0) progress_.probe_time = get_time() + 500ms;
  return get_time() >= progress_.probe_time ? std::optional<std::uint64_t>(1) : std::nullopt;
}

std::optional<std::uint64_t> SimulatedNode::get_state_probe_call() const {
  if (save_delay_ == Duration{}) return std::nullopt;
  return get_time().time_since_epoch() / (save_delay_ / 3);
}

void SimulatedNode::maintain_store() {
  disk_->scrub_log(storage_->get_log(), storage_->get_commit_lsn());
  if (!storage_->has_store()) return;
  std::ignore = storage_->get_database().apply_step(/*force=*/world_.random.draw_percent(20));
  if (!world_.random.draw_percent(15) || !disk_->store.flush()) return;
  const std::uint64_t retained_bytes = world_.scenario.retained_log_bytes;
  const Lsn start_lsn = storage_->get_start_lsn();
  std::ignore = node::trim_log(
      *storage_, replica_.value().get_retain_lsn(),
      {.min_bytes = retained_bytes / 4, .max_bytes = retained_bytes},
      [this](LsnRange segment) {
        return archive_ ? archive_->get_service().list_unverified_ranges(segment) : LsnRanges{segment};
      },
      [this](Lsn begin_lsn, Lsn end_lsn) {
        if (end_lsn > copies_.get_service().get_pinned_lsn()) return true;
        if (!archive_) return false;
        if (end_lsn > archive_->get_service().get_pinned_lsn()) return true;
        world_.archives.value().check_trim(storage_->get_database(), {begin_lsn, end_lsn});
        return false;
      });
  if (storage_->get_start_lsn() > start_lsn) ++world_.statistics.trim_count;
}

void SimulatedNode::handle_message(const std::string& peer, const consensus::PeerMessage& message) {
  world_.rule_oracle.observe_delivery(peer, get_name(), message);
  replica_.value().handle_message(get_time(), peer, message);
  if (message.has_copy_request() || message.has_copy_response())
    return copies_.handle_message(find_node(peer), message);
  if (message.has_archive_report())
    return archive_.value().get_service().handle_report(peer, message.archive_report());
  if (const Result<>& level = replica_.value().get_level_check(); !level)
    throw test_support::SimulatedCrash(level.error().message);
}

void SimulatedNode::handle_chunk(const std::string& peer, std::size_t flow_index, const SharedBytes& bytes) {
  replica_.value().get_engine().handle_chunk(peer, flow_index, bytes);
}

void SimulatedNode::handle_peer_state(const std::string& peer, PeerState state) {
  copies_.get_service().get_client().handle_peer_state(peer, state);
  replica_.value().handle_peer_state(get_time(), peer, state);
}

void SimulatedNode::finish_step() {
  report_to_oracle();
  clients_.value().release_replies();
  schedule_disk_work();
}

void SimulatedNode::report_appended_frames() {
  Position& reported_end = progress_.reported_end;
  if (storage_->get_end_lsn() <= reported_end.lsn) reported_end = storage_->get_end_position();
  while (reported_end.lsn < storage_->get_end_lsn()) {
    for (const log::Frame& frame : get_or_throw(storage_->get_log().read_frames(reported_end.lsn, kMiB))) {
      world_.log_oracle.observe_append(get_name(), reported_end, frame);
      reported_end = {frame.get_epoch(), frame.get_end_lsn()};
    }
  }
}

void SimulatedNode::report_to_oracle() {
  if (disk_->is_misplaced) return;
  report_appended_frames();
  const consensus::ServingState& state = clients_.value().get_serving_state();
  const bool is_conforming =
      state.history.check_position(storage_->get_end_position()) == consensus::History::Validity::kValid;
  if (const auto page = boot_page_.read_page(); page && is_conforming) {
    world_.log_oracle.observe_node(get_name(), {.epoch = state.history.get_last_epoch(),
                                                .token = page->token,
                                                .lsns = {storage_->get_end_lsn(), storage_->get_flushed_lsn(),
                                                         storage_->get_replayed_lsn()},
                                                .is_primary = state.is_primary});
  }
  if (state.is_readable) world_.rule_oracle.observe_readable_node(get_name());
  if (const auto confirmed = std::exchange(progress_.confirmed_position, std::nullopt)) {
    world_.log_oracle.observe_confirmation(confirmed->epoch, confirmed->lsn);
  }
  world_.log_oracle.observe_visible(get_name(), storage_->get_database().get_visible_position());
}

void SimulatedNode::schedule_disk_work() {
  if (!progress_.is_flushing && flush_stall_count_ == 0 &&
      storage_->get_flushed_lsn() < storage_->get_end_lsn()) {
    progress_.is_flushing = true;
    schedule_step(flush_delay_ + 200us + world_.random.draw_skewed_duration(world_.scenario.max_disk_jitter),
                  [this] {
                    std::ignore = storage_->get_log().flush();
                    // The completion reaches the core thread later, possibly after a truncation.
                    schedule_step(world_.random.draw_skewed_duration(2ms), [this] {
                      progress_.is_flushing = false;
                      storage_->update_flushed_lsn();
                      replica_.value().handle_storage_progress(get_time());
                    });
                  });
  }
  if (!progress_.is_replaying && replay_stall_count_ == 0 && !replica_.value().is_replay_paused() &&
      storage_->get_replayed_lsn() < storage_->get_end_lsn()) {
    progress_.is_replaying = true;
    schedule_step(100us + world_.random.draw_skewed_duration(world_.scenario.max_disk_jitter), [this] {
      progress_.is_replaying = false;
      const Result<bool> result = storage_->get_database().replay_step();
      SITELOG_CHECK(result || disk_->has_had_log_damage, "cannot replay: {}", result.error().message);
      if (replica_.value().needs_replay_progress()) replica_.value().handle_storage_progress(get_time());
    });
  }
}

void SimulatedNode::send_message(const std::string& peer, const consensus::PeerMessage& message) {
  if (!disk_->is_misplaced) {
    world_.log_oracle.observe_message(get_name(), message);
    check_state_file(message);
  }
  // The transport's handshake keeps the status of another cluster's node from the monitors.
  if (const std::uint64_t cluster_id = message.node_status().cluster_id();
      cluster_id != 0 && cluster_id != world_.log_oracle.get_record().cluster_id())
    return;
  world_.network.send_message(*this, peer, message);
  const consensus::NodeStatus& status = message.node_status();
  check_host_config(world_, replica_.value(), status);
  CHECK_INVARIANT(!disk_->is_misplaced || !status.is_registered(),
                  "{} has registered with a directory that is not its own", get_name());
  CHECK_INVARIANT(status.log_conflict().empty(), "{}: {}", get_name(), status.log_conflict());
  const Epoch fence_epoch{status.fence_report().fence_epoch()};
  if (fence_epoch > progress_.reported_fence_epoch) {
    progress_.reported_fence_epoch = fence_epoch;
    world_.on_fence_report(*this);
  }
  const bool is_protocol_step = status.has_fence_report() || status.primary().open_views_size() > 1;
  if (is_protocol_step && world_.random.draw_percent(3)) world_.on_protocol_step(*this);
}

// A node publishes a promise or a view only after its state file has it.
void SimulatedNode::check_state_file(const consensus::PeerMessage& message) {
  const std::uint64_t fence_epoch = message.node_status().fence_report().fence_epoch();
  if (Epoch{fence_epoch} > progress_.reported_fence_epoch) {
    CHECK_INVARIANT(disk_->read_durable_state().record().fence_epoch() >= fence_epoch,
                    "{} answered the fence of epoch {} before it saved the promise", get_name(), fence_epoch);
  }
  const std::pair view(message.ack().epoch(), message.ack().view_sequence());
  if (view.second == 0 || std::exchange(progress_.acked_view, view) == view) return;
  const consensus::View saved_view = disk_->read_durable_state().view();
  CHECK_INVARIANT(std::pair(saved_view.epoch(), saved_view.sequence()) >= view,
                  "{} acknowledged view {} of epoch {} before it saved it", get_name(), view.second,
                  view.first);
  CHECK_INVARIANT(disk_->has_had_log_damage || storage_->get_flushed_lsn() >= Lsn{saved_view.commit_lsn()},
                  "{} saved view {} of epoch {} before it flushed LSN {}", get_name(), saved_view.sequence(),
                  saved_view.epoch(), saved_view.commit_lsn());
}

void SimulatedNode::start_state_job(std::function<void()> job, std::function<void()> on_done) {
  const Duration delay = save_delay_ + flush_delay_ + 200us +
                         world_.random.draw_skewed_duration(world_.scenario.max_disk_jitter);
  schedule_step(delay, [this, job = std::move(job), on_done = std::move(on_done)] {
    if (save_stall_count_ != 0) return start_state_job(job, on_done);
    job();
    schedule_step(world_.random.draw_skewed_duration(2ms), on_done);
  });
}

void SimulatedNode::set_engine_timer(TimePoint time) {
  schedule_step(time - read_clock(), [this] { replica_.value().handle_engine_timer(read_clock()); });
}

void SimulatedNode::send_chunk(const std::string& peer, std::size_t flow_index,
                               const replication::ChunkHeader& header, std::span<const SharedBytes> parts) {
  std::string bytes(view_bytes(header));
  for (const SharedBytes& part : parts) bytes.append(part.get_view());
  if (!parts.empty() && header.object.kind == replication::ObjectKind::kLog) {
    const bool is_standby = !clients_.value().get_serving_state().is_primary;
    const bool is_cross_site = find_node(peer).get_site() != get_site();
    if (is_standby) ++world_.statistics.standby_chunk_count;
    if (is_standby && is_cross_site && header.kind == replication::ChunkKind::kLive)
      ++world_.statistics.detour_chunk_count;
    if (flow_index != 0) ++world_.statistics.extra_flow_chunk_count;
    if (is_cross_site) world_.statistics.cross_site_frame_bytes += header.get_byte_count();
  }
  world_.network.send_chunk(*this, peer, flow_index, SharedBytes(std::move(bytes)));
}

void SimulatedNode::start_log_read(Lsn lsn, std::size_t max_bytes,
                                   std::function<void(Result<SharedBytes>)> handler) {
  schedule_step(
      world_.random.draw_skewed_duration(20ms), [this, lsn, max_bytes, handler = std::move(handler)] {
        schedule_step(world_.random.draw_skewed_duration(20ms),
                      std::bind_front(handler, storage_->get_log().read_stored_range(lsn, max_bytes)));
      });
}

void SimulatedNode::publish_serving_state(std::shared_ptr<const consensus::ServingState> state) {
  clients_.value().set_serving_state(std::move(state));
}

void SimulatedNode::publish_commit_progress(consensus::CommitProgress progress) {
  clients_.value().set_commit_progress(progress);
  if (!progress.confirmed_lsn) return;
  progress_.confirmed_position = {clients_.value().get_serving_state().history.get_last_epoch(),
                                  *progress.confirmed_lsn};
}

void SimulatedNode::request_rebuild(const std::string& source, std::uint64_t rate_limit) {
  copies_.get_service().request_rebuild(source, rate_limit);
}

SimulatedNode& SimulatedNode::find_node(const std::string& name) const {
  return **std::ranges::find_if(nodes_, [&](const auto& node) { return node->get_name() == name; });
}

void SimulatedNode::request_restart() {
  schedule_step(0ms, [] { throw test_support::SimulatedCrash("restart requested"); });
}

}  // namespace sitelog::simulator
