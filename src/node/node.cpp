#include "node/node.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <asio/post.hpp>
#include <chrono>
#include <csignal>
#include <fstream>
#include <utility>

#include "base/system.h"
#include "config/resource_share.h"
#include "config/runtime_directory.h"
#include "consensus/record/feature_level.h"
#include "net/tls/tls.h"
#include "node/admin/peer_probe.h"
#include "node/archive/site_locations.h"
#include "node/storage/boot_page_file.h"

namespace sitelog::node {
namespace {

constexpr std::size_t kReadThreadCount = 4;
constexpr std::size_t kArchiveScanThreadCount = 8;
// For a request to an archive that makes no progress. A client waits for a read.
constexpr Duration kArchiveReadTimeout = 2s;
constexpr Duration kArchiveUploadTimeout = 10s;
// Leaves time for a clean shutdown before the SIGKILL that Docker sends after 10 s.
constexpr Duration kHandoverTimeout = std::chrono::seconds(5);
// When a whole cluster is stopped, the primary can get its signal this much later than a standby.
constexpr Duration kStopSignalSkew = std::chrono::milliseconds(300);

}  // namespace

Node::Node(const config::Config& config, const config::NodeConfig& node_config)
    : config_(config),
      node_config_(node_config),
      directory_(config.storage, node_config.data_directory, node_config.name),
      storage_(directory_.get_storage()),
      boot_page_(open_boot_page(config::get_runtime_directory(node_config))),
      cpu_usage_reader_(config::compute_resource_share(config, node_config).core_count),
      replica_(config, node_config.name, make_random_id(), storage_.get_initial_state(), *this, storage_,
               *boot_page_, get_time()),
      network_(io_context_, config, node_config, storage_.get_initial_state().owner().cluster_id(), *this,
               replica_.get_engine(), storage_.get_log()),
      archived_log_(storage_.get_database(),
                    get_or_throw(open_site_locations(config, node_config.site, kArchiveReadTimeout))),
      clients_(config, node_config, io_context_, storage_.get_database(), storage_.get_log(), *this,
               &archived_log_),
      database_driver_(storage_.get_database(), make_driver_callbacks(), replica_.is_replay_paused()),
      copy_host_(io_context_, std::bind_front(&PeerNetwork::send_copy_request, &network_)),
      copies_(config, node_config, copy_host_, directory_.get_copy_disk(), make_copy_origin(), storage_,
              replica_, make_random_id()),
      archive_host_(io_context_, /*send_request=*/{}, "archive",
                    ArchiveService::count_jobs(config.archives.size())),
      archive_(node_config.name,
               get_or_throw(open_site_locations(config, node_config.site, kArchiveUploadTimeout)),
               archive_host_, storage_, replica_,
               {std::bind_front(&PeerNetwork::send_message, &network_),
                std::bind_front(&ClientService::log_meta_key, &clients_)},
               make_random_id(), kArchiveScanThreadCount),
      checkpoints_(archive_, directory_.get_copy_disk(), make_copy_origin(),
                   config.storage.archive_checkpoint_interval),
      admin_(storage_.get_database(), storage_.get_log(), archived_log_, make_admin_callbacks()),
      maintenance_(
          config.storage, directory_,
          [this] { return std::min(copies_.get_pinned_lsn(), archive_.get_pinned_lsn()); },
          std::bind_front(&ArchiveService::list_unverified_ranges, &archive_)),
      log_scrubber_(config.storage, directory_.get_path(), storage_.get_log(), storage_.get_commit_lsn()),
      store_scrubber_(config.storage, directory_),
      log_writer_(
          storage_.get_log(), [this](const auto& completion) { handle_flush(completion); },
          config.storage.segment_bytes / 2),
      read_pool_(kReadThreadCount),
      stop_signals_(io_context_, SIGTERM, SIGINT),
      tick_timer_(io_context_, kTickInterval, [this] { handle_tick(); }) {}

Node::~Node() {
  // Only the end of the process stops such a thread. `run` has flushed the log, and the next start replays
  // it.
  if (!archived_log_.cancel_requests() || !archive_.cancel_requests()) {
    spdlog::error("exiting without closing the store, because the directory of an archive does not respond");
    std::_Exit(stop_deadline_ ? EXIT_SUCCESS : EXIT_FAILURE);
  }
  copy_host_.stop_jobs();
  archive_host_.stop_jobs();
}

store::DatabaseDriver::Callbacks Node::make_driver_callbacks() {
  return {.on_replayed =
              [this] {
                clients_.notify_visible_lsn();
                if (needs_replay_progress_) post_storage_progress();
              },
          .on_applied = [this] { clients_.notify_visible_lsn(); },
          .on_error =
              [](const Error& error) { spdlog::error("cannot replay or apply the log: {}", error.message); }};
}

AdminService::Callbacks Node::make_admin_callbacks() {
  return {
      .get_state =
          [this] {
            GetStateResponse response;
            *response.mutable_status() = replica_.make_status();
            *response.mutable_record() = replica_.get_record();
            return response;
          },
      .set_replay_paused =
          [this](bool is_paused) {
            replica_.set_replay_paused(is_paused);
            database_driver_.set_replay_paused(replica_.is_replay_paused());
          },
      .find_expiry_lsn =
          [this](Duration retention) { return maintenance_.get_payload_clock().find_expiry_lsn(retention); },
      .start_barrier = [this] { return start_barrier(); },
      .verify_store =
          [this](const std::stop_token& stop_token) { return directory_.verify_store(stop_token, [] {}); },
      .get_unrepairable_log = [this] { return copies_.get_unrepairable_log(); },
      .attest = [this] { return replica_.attest(); },
      .list_gateways =
          [this] {
            ListGatewaysResponse response;
            for (const auto& [name, release] : clients_.list_gateways()) {
              LinkedGateway& gateway = *response.add_gateways();
              gateway.set_name(name);
              *gateway.mutable_release() = consensus::encode_release(release);
            }
            return response;
          },
      .apply_archive_command = std::bind_front(&ArchiveService::apply_command, &archive_),
      .probe_peer = std::bind_front(probe_peer, config_, node_config_),
      .save_backup_time = std::bind_front(&BackupTime::save_time, &backup_time_)};
}

replication::CopyOrigin Node::make_copy_origin() {
  std::string store_id = std::to_string(make_random_id());  // If RocksDB's is unreadable, no file is reused.
  std::ifstream(directory_.get_path() / "store" / "IDENTITY") >> store_id;
  return {.directory = directory_.get_path(),
          .log = storage_.get_log(),
          .store_id = store_id,
          .get_applied_state = std::bind_front(&store::Storage::get_applied_state, &directory_.get_store()),
          .create_checkpoint = std::bind_front(&store::Storage::create_checkpoint, &directory_.get_store()),
          .report_store_corruption = std::bind_front(&DataDirectory::report_store_corruption, &directory_),
          .get_store_corruption = std::bind_front(&DataDirectory::get_corruption_description, &directory_),
          .min_log_bytes = config_.storage.min_log_bytes,
          .negligible_bytes = config_.storage.min_free_bytes / 4};
}

Node::Exit Node::run() {
  spdlog::info("node {} started with the log from lsn={} to lsn={}", node_config_.name,
               storage_.get_start_lsn(), storage_.get_end_lsn());
  wait_for_stop_signal();
  publish_log_health();  // The first status can precede the first tick.
  io_context_.run();

  const auto shutdown =
      storage_.get_log().flush().and_then([this](const auto&) { return replica_.prepare_shutdown(); });
  get_or_throw(replica_.get_level_check());
  if (!stop_deadline_) return Exit::kRestart;
  if (!shutdown) spdlog::warn("the shutdown is not clean: {}", shutdown.error().message);
  return Exit::kStop;
}

// A second signal ends the wait for a successor, and for the archive.
void Node::wait_for_stop_signal() {
  stop_signals_.async_wait([this](const asio::error_code& error, int /*signal*/) {
    if (error) return;
    stop_deadline_ = get_time() + (stop_deadline_ ? Duration{} : kHandoverTimeout);
    replica_.request_handover();
    stop_after_handover();
    wait_for_stop_signal();
  });
}

void Node::stop_after_handover() {
  const bool is_last_primary = is_primary_ && !replica_.is_awaiting_successor();
  if (is_last_primary) clients_.stop_client_writes();
  if (is_last_primary || get_time() < stop_deadline_.value() - kHandoverTimeout + kStopSignalSkew)
    archive_.request_final_upload();
  if (replica_.is_awaiting_successor()) {
    if (get_time() < stop_deadline_.value()) return;
    spdlog::warn("stopping as the primary, because no standby has taken over");
  }
  if (archive_.is_awaiting_final_upload()) {
    if (get_time() < stop_deadline_.value()) return;
    spdlog::warn("stopping although the archive lacks the last writes");
  }
  io_context_.stop();
}

void Node::handle_tick() {
  if (stop_deadline_) stop_after_handover();
  replica_.record_cpu_usage(get_time(), cpu_usage_reader_.read_usage());
  replica_.record_disk_probe(get_time(), disk_probe_.get_pending_call());
  replica_.record_state_probe(get_time(), state_probe_.get_pending_call());
  replica_.handle_tick(get_time());
  needs_replay_progress_ = replica_.needs_replay_progress();
  database_driver_.set_replay_paused(replica_.is_replay_paused());
  maintenance_.set_retain_lsn(replica_.get_retain_lsn());
  log_writer_.set_flush_interval(replica_.get_flush_interval());
  inline_flusher_.update_mode(!is_primary_);
  append_evidence_frame();
  if (copies_.handle_tick(maintenance_.is_space_low_for_copies(), maintenance_.get_spare_bytes()))
    return request_restart();
  if (const TimePoint now = get_time(); write_load_meter_.is_due(now))
    replica_.set_write_load(write_load_meter_.measure_load(clients_.get_metrics(), now));
  log_scrubber_.set_commit_lsn(std::min(storage_.get_commit_lsn(), storage_.get_flushed_lsn()));
  supervise_store();
  const auto expiry_lsn = maintenance_.take_payload_expiry(replica_.get_config().storage.payload_retention);
  if (expiry_lsn && is_primary_) clients_.expire_payloads(*expiry_lsn);
  archive_.handle_tick(is_primary_, maintenance_.get_spare_bytes());
  checkpoints_.handle_tick({maintenance_.is_space_low_for_copies(), copies_.can_copy_missing_log(),
                            copies_.get_unrepairable_log()});
  clients_.handle_tick(get_time());
}

void Node::supervise_store() {
  const bool is_corrupt = directory_.is_store_corrupt();
  // A recovery prefers another primary in either case.
  replica_.set_store_loading(directory_.get_store().is_loading() || is_corrupt);
  publish_log_health();
  // A compaction that met the corruption would fail again after every restart.
  if (maintenance_.should_reopen_store() && !is_corrupt) request_restart();
}

void Node::publish_log_health() {
  consensus::LogHealth health = copies_.get_log_health(log_scrubber_.get_completed_pass_time_ms());
  health.set_backup_time_ms(backup_time_.get_unix_time_ms());
  replica_.set_log_health(std::move(health));
}

// A frame's header is the evidence for the commits before it, so the last writes before a pause get an
// empty frame.
void Node::append_evidence_frame() {
  if (!is_primary_ || last_record_lsn_ != storage_.get_end_lsn() || last_record_lsn_ == Lsn{}) return;
  const log::FrameHeader header = replica_.make_frame_header();
  if (header.commit_lsn < header.lsn) return;
  evidence_frame_builder_.start_frame(header.lsn, header.acked_lsns.size());
  log::Frame frame = evidence_frame_builder_.seal(header);
  storage_.get_database().finish_frame(frame);
  replica_.append_frame(get_time(), std::move(frame));
}

void Node::handle_flush(const Result<log::FlushCompletion>& completion) {
  maintenance_.set_flush_failing(!completion);
  if (completion) {
    post_storage_progress();
  } else {
    spdlog::error("cannot flush the log: {}", completion.error().message);
  }
}

void Node::post_storage_progress() {
  if (is_progress_posted_.exchange(true)) return;
  asio::post(io_context_, [this] {
    is_progress_posted_ = false;
    handle_storage_progress();
  });
}

void Node::handle_storage_progress() {
  storage_.update_flushed_lsn();
  replica_.handle_storage_progress(get_time());
}

void Node::handle_message(const std::string& peer, const consensus::PeerMessage& message) {
  replica_.handle_message(get_time(), peer, message);
  if (message.has_copy_request()) {
    // A backup that is run again replaces its checkpoint, whichever guest it is then.
    return copies_.handle_request(
        PeerNetwork::is_guest(peer) ? std::string(net::kAdminName) : peer, message.copy_request(),
        std::bind_front(&PeerNetwork::send_copy_reply, &network_, peer, message.copy_request().request_id()));
  }
  if (message.has_copy_response()) return copies_.get_client().handle_response(peer, message.copy_response());
  if (message.has_archive_report()) return archive_.handle_report(peer, message.archive_report());
  if (!message.has_record() && !message.has_record_update()) return;
  if (!replica_.get_level_check()) return io_context_.stop();
  if (replica_.get_record().version() != 0) network_.set_cluster_id(replica_.get_record().cluster_id());
  needs_replay_progress_ = replica_.needs_replay_progress();
}

void Node::notify_log_received() {
  inline_flusher_.handle_append();
  asio::post(io_context_, [this] { database_driver_.replay_appended_frames(); });  // After an inline flush.
}

void Node::handle_peer_state(const std::string& peer, PeerState state) {
  copies_.get_client().handle_peer_state(peer, state);
  replica_.handle_peer_state(get_time(), peer, state);
}

void Node::handle_rpc(const std::string& caller, SharedBytes request, net::RpcResponder respond) {
  admin_.handle_rpc(caller, request.get_view(), std::move(respond));
}

void Node::send_message(const std::string& peer, const consensus::PeerMessage& message) {
  network_.send_message(peer, message);
}

TimePoint Node::read_clock() const { return get_time(); }

void Node::set_engine_timer(TimePoint time) {
  engine_timer_.expires_at(time);
  engine_timer_.async_wait([this](const asio::error_code& error) {
    if (!error) replica_.handle_engine_timer(get_time());
  });
}

void Node::send_chunk(const std::string& peer, std::size_t flow_index, const replication::ChunkHeader& header,
                      std::span<const SharedBytes> parts) {
  network_.send_chunk(peer, flow_index, header, parts);
}

void Node::start_log_read(Lsn lsn, std::size_t max_bytes, std::function<void(Result<SharedBytes>)> handler) {
  asio::post(read_pool_, [this, lsn, max_bytes, handler = std::move(handler)] {
    asio::post(io_context_, std::bind_front(handler, storage_.get_log().read_stored_range(lsn, max_bytes)));
  });
}

void Node::start_state_job(std::function<void()> job, std::function<void()> on_done) {
  asio::post(state_thread_, [this, job = std::move(job), on_done = std::move(on_done)] {
    job();
    asio::post(io_context_, [this, on_done] {
      on_done();
      needs_replay_progress_ = replica_.needs_replay_progress();  // A role may have started.
    });
  });
}

void Node::stop_state_jobs() {
  state_thread_.stop();
  state_thread_.join();
}

void Node::publish_members(const consensus::Configuration& configuration) {
  network_.set_members(configuration);
}

void Node::publish_serving_state(std::shared_ptr<const consensus::ServingState> state) {
  if (!state->is_primary) last_record_lsn_ = {};
  is_primary_ = state->is_primary;
  if (is_primary_) inline_flusher_.update_mode(/*is_standby=*/false);
  clients_.set_serving_state(std::move(state));
}

void Node::publish_commit_progress(consensus::CommitProgress progress) {
  clients_.set_commit_progress(progress);
}

void Node::complete_barrier(std::uint64_t sequence) {
  clients_.complete_barrier(sequence);
  admin_.complete_barrier(sequence);
}

void Node::resume_writes() { clients_.resume_writes(); }

void Node::request_rebuild(const std::string& source, std::uint64_t rate_limit) {
  copies_.request_rebuild(source, rate_limit);
}

void Node::request_restart() { io_context_.stop(); }

std::int64_t Node::get_unix_time_us() {
  return std::chrono::duration_cast<std::chrono::microseconds>(
             std::chrono::system_clock::now().time_since_epoch())
      .count();
}

log::FrameHeader Node::make_frame_header() { return replica_.make_frame_header(); }

void Node::append_frame(log::Frame frame) {
  last_record_lsn_ = frame.get_end_lsn();
  replica_.append_frame(get_time(), std::move(frame));
}

std::uint64_t Node::get_write_budget() { return replica_.get_write_budget(get_time()); }

std::uint64_t Node::start_barrier() { return replica_.start_barrier(get_time()); }

}  // namespace sitelog::node
