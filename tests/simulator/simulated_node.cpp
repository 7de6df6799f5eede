#include "simulator/simulated_node.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/check.h"
#include "base/encoding.h"
#include "node/repair/reset_guard.h"
#include "node/storage/log_retention.h"
#include "simulator/host_configs.h"
#include "simulator/violation.h"

namespace sitelog::simulator {

void SimulatedNode::open() {
  if (is_start_stalled_) return;
  node::NodeStorage::Options options = world_.scenario.storage;
  options.node_name = get_name();
  if (disk_->is_file_copy) options.suspect_reason = "its data directory is a copy";
  copies_.open_disk(*disk_);
  auto result = node::NodeStorage::open(disk_->file_system, disk_->store, options);
  if (!result) {
    SITELOG_CHECK(full_disk_count_ != 0 || disk_->is_misplaced, "cannot open the storage: {}",
                  result.error().message);
    throw test_support::SimulatedCrash(result.error().message);
  }
  disk_->is_file_copy = false;
  if (const auto* reset = std::get_if<node::NodeStorage::NeedsReset>(&*result)) {
    disk_ = disk_->make_reset_copy(world_.random);
    throw test_support::SimulatedCrash(reset->reason);
  }
  storage_ = std::move(std::get<std::unique_ptr<node::NodeStorage>>(*result));
  progress_ = {.reported_end = storage_->get_end_position()};
  if (storage_->get_end_lsn() == Lsn{}) world_.rule_oracle.observe_empty_start(get_name());
  clients_.emplace(world_, *this, *storage_, replica_);
  replica_.emplace(make_host_config(world_, get_name()), get_name(), world_.random.draw_id(),
                   storage_->get_initial_state(), static_cast<ReplicaHost&>(*this), *storage_, get_time());
  copies_.start_service(*disk_, *storage_, *replica_);
  spdlog::info("started with the log ending at {}", format_position(storage_->get_end_position()));
}

void SimulatedNode::close() {
  is_start_stalled_ = false;
  copies_.stop_service();
  replica_.reset();
  clients_.reset();
  storage_.reset();
  disk_->store.crash();
}

void SimulatedNode::shut_down() {
  if (is_paused()) return;
  run_step([this] {
    if (storage_->get_log().flush()) std::ignore = replica_.value().prepare_shutdown();
    kill();
  });
}

void SimulatedNode::start_unopened() {
  SITELOG_CHECK(!is_running(), "{} is already running", get_name());
  is_start_stalled_ = true;
  start();
}

// As node::UnopenedEndpoint before the node has read its files.
consensus::PeerMessage SimulatedNode::make_unopened_report() {
  consensus::PeerMessage message;
  consensus::StoreReport& report = *message.mutable_store_report();
  report.set_condition(consensus::StoreReport::CORRUPT);
  report.set_max_data_end_epoch(get_number(node::ResetGuard::kMaxPosition.epoch));
  report.set_max_data_end_lsn(node::ResetGuard::kMaxPosition.lsn.get_offset());
  report.set_log_loss(consensus::StoreReport::TOTAL_LOSS);
  return message;
}

void SimulatedNode::replace_disk(std::unique_ptr<SimulatedDisk> disk) {
  kill();
  disk_ = std::move(disk);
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

void SimulatedNode::handle_tick() {
  if (is_start_stalled_) {
    for (const config::ProcessConfig& monitor : world_.scenario.config.monitors)
      world_.network.send_message(*this, monitor.name, make_unopened_report());
    return;
  }
  if (get_or_throw(replica_.value().get_config().find_node(get_name()))->site != get_site() &&
      (!world_.are_faults_enabled || world_.random.draw_percent(1)))
    throw test_support::SimulatedCrash("the operator corrected its site");
  storage_->set_disk_full(full_disk_count_ != 0 || low_space_count_ != 0);
  replica_.value().record_cpu_usage(get_time(), cpu_.advance_by_tick());
  replica_.value().record_disk_probe(get_time(), update_disk_probe());
  replica_.value().handle_tick(get_time());
  clients_.value().handle_tick();
  copies_.handle_tick(storage_->is_disk_full());
  if (world_.random.draw_percent(20)) maintain_store();
}

// As node::DiskProbe, whose calls take no time unless the disk is stalled.
std::optional<std::uint64_t> SimulatedNode::update_disk_probe() {
  if (flush_stall_count_ == 0) progress_.probe_time = get_time() + 500ms;
  return get_time() >= progress_.probe_time ? std::optional<std::uint64_t>(1) : std::nullopt;
}

void SimulatedNode::maintain_store() {
  disk_->scrub_log(storage_->get_log());
  std::ignore = storage_->get_database().apply_step(/*force=*/world_.random.draw_percent(20));
  if (!world_.random.draw_percent(15) || !disk_->store.flush()) return;
  const std::uint64_t retained_bytes = world_.scenario.retained_log_bytes;
  const Lsn start_lsn = storage_->get_start_lsn();
  std::ignore =
      node::trim_log(*storage_, replica_.value().get_retain_lsn(),
                     {.min_bytes = retained_bytes / 4, .max_bytes = retained_bytes},
                     [this](Lsn, Lsn end_lsn) { return end_lsn > copies_.get_service().get_pinned_lsn(); });
  if (storage_->get_start_lsn() > start_lsn) ++world_.statistics.trim_count;
}

void SimulatedNode::handle_message(const std::string& peer, const consensus::PeerMessage& message) {
  if (is_start_stalled_) return;
  world_.rule_oracle.observe_delivery(peer, get_name(), message);
  if (message.has_copy_request() || message.has_copy_response())
    return copies_.handle_message(find_node(peer), message);
  replica_.value().handle_message(get_time(), peer, message);
}

void SimulatedNode::handle_chunk(const std::string& peer, std::size_t flow_index, const SharedBytes& bytes) {
  if (is_start_stalled_) return;
  replica_.value().get_engine().handle_chunk(peer, flow_index, bytes);
}

void SimulatedNode::handle_peer_state(const std::string& peer, PeerState state) {
  if (is_start_stalled_) return;
  copies_.get_service().get_client().handle_peer_state(peer, state);
  replica_.value().handle_peer_state(get_time(), peer, state);
}

void SimulatedNode::finish_step() {
  if (is_start_stalled_) return;
  report_to_oracle();
  clients_.value().release_replies();
  schedule_disk_work();
  pause_if_state_saved();
}

void SimulatedNode::pause_if_state_saved() {
  if (!is_open() || !get_replica().get_local_state().is_durable()) return;
  const consensus::LocalState& state = get_replica().get_local_state();
  const std::tuple version(state.get_record().fence_epoch(), state.get_record().epoch(),
                           state.get_amendment().sequence());
  if (std::exchange(saved_version_, version) == version || save_delay_ == Duration{}) return;
  pause();
  world_.scheduler.schedule(save_delay_, [this, generation = get_generation()] {
    if (generation == get_generation()) resume();
  });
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
  report_appended_frames();
  const consensus::ServingState& state = clients_.value().get_serving_state();
  const bool is_conforming =
      state.history.check_position(storage_->get_end_position()) == consensus::History::Validity::kValid;
  if (is_conforming) {
    world_.log_oracle.observe_node(
        get_name(),
        {.epoch = state.history.get_last_epoch(),
         .lsns = {storage_->get_end_lsn(), storage_->get_flushed_lsn(), storage_->get_replayed_lsn()},
         .is_primary = state.is_primary,
         .is_trusted = state.is_readable},
        state.history);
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
    schedule_step(flush_delay_ + 200us + world_.random.draw_skewed_duration(30ms), [this] {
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
    schedule_step(100us + world_.random.draw_skewed_duration(30ms), [this] {
      progress_.is_replaying = false;
      get_or_throw(storage_->get_database().replay_step());
      if (replica_.value().needs_replay_progress()) replica_.value().handle_storage_progress(get_time());
    });
  }
}

void SimulatedNode::send_message(const std::string& peer, const consensus::PeerMessage& message) {
  world_.log_oracle.observe_message(get_name(), peer, message);
  pause_if_state_saved();
  if (is_paused()) {
    run_step([this, peer, message] { world_.network.send_message(*this, peer, message); });
  } else {
    world_.network.send_message(*this, peer, message);
  }
  if (message.has_admission_grant()) ++world_.statistics.admission_count;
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
  const bool is_protocol_step =
      status.has_fence_report() || status.primary().has_voter_request() || message.has_admission_request();
  if (is_protocol_step && world_.random.draw_percent(3)) world_.on_protocol_step(*this);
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
