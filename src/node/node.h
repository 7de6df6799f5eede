#pragma once

#include <asio/io_context.hpp>
#include <asio/signal_set.hpp>
#include <asio/thread_pool.hpp>
#include <atomic>
#include <cstdint>
#include <optional>
#include <string>

#include "config/config.h"
#include "consensus/replica/replica.h"
#include "execution/primary_port.h"
#include "log/log_writer.h"
#include "net/periodic_timer.h"
#include "node/admin/admin_service.h"
#include "node/archive/archive_service.h"
#include "node/archive/archived_log_reader.h"
#include "node/archive/checkpoint_service.h"
#include "node/asio_copy_host.h"
#include "node/client/client_service.h"
#include "node/copy_service.h"
#include "node/cpu_usage_reader.h"
#include "node/peer_network.h"
#include "node/repair/log_scrubber.h"
#include "node/repair/store_scrubber.h"
#include "node/storage/backup_time.h"
#include "node/storage/data_directory.h"
#include "node/storage/disk_maintenance.h"
#include "node/storage/disk_probe.h"
#include "node/storage/inline_flusher.h"
#include "node/write_load_meter.h"
#include "store/database_driver.h"

namespace sitelog::node {

// One incarnation of `sitelog node`: connects the Replica to the sockets, the disk and the clients.
// The thread that calls run() is the core thread.
class Node final : private consensus::ReplicaHost,
                   private execution::PrimaryPort,
                   private PeerNetwork::Handler {
 public:
  enum class Exit : std::uint8_t { kStop, kRestart };

  // Opens the data directory and the ports; throws on failure. The references must outlive the node.
  Node(const config::Config& config, const config::NodeConfig& node_config);
  ~Node() override;

  // Returns after SIGTERM or SIGINT, or when the storage has to be reopened. A primary first hands over.
  // Throws if this release does not support the cluster's feature level.
  Exit run();

  asio::io_context& get_core_context() { return io_context_; }
  const consensus::ClusterRecord& get_record() const { return replica_.get_record(); }  // On the core thread.
  consensus::NodeStatus make_status() const { return replica_.make_status(); }          // On the core thread.
  ClientMetrics get_client_metrics() const { return clients_.get_metrics(); }           // On any thread.
  const ArchivedLogReader& get_archived_log() const { return archived_log_; }

 private:
  // PeerNetwork::Handler.
  void handle_message(const std::string& peer, const consensus::PeerMessage& message) override;
  void handle_peer_state(const std::string& peer, PeerState state) override;
  void handle_rpc(const std::string& caller, SharedBytes request, net::RpcResponder respond) override;

  // ReplicaHost.
  void send_message(const std::string& peer, const consensus::PeerMessage& message) override;
  TimePoint read_clock() const override;
  void set_engine_timer(TimePoint time) override;
  void send_chunk(const std::string& peer, std::size_t flow_index, const replication::ChunkHeader& header,
                  std::span<const SharedBytes> parts) override;
  void start_log_read(Lsn lsn, std::size_t max_bytes,
                      std::function<void(Result<SharedBytes>)> handler) override;
  void start_state_job(std::function<void()> job, std::function<void()> on_done) override;
  void stop_state_jobs() override;
  void notify_log_received() override;
  void publish_members(const consensus::Configuration& configuration) override;
  void publish_serving_state(std::shared_ptr<const consensus::ServingState> state) override;
  void publish_commit_progress(consensus::CommitProgress progress) override;
  void complete_barrier(std::uint64_t sequence) override;
  void resume_writes() override;
  void request_rebuild(const std::string& source, std::uint64_t rate_limit) override;
  void request_restart() override;
  std::int64_t get_unix_time_us() override;

  // PrimaryPort.
  log::FrameHeader make_frame_header() override;
  void append_frame(log::Frame frame) override;
  std::uint64_t get_write_budget() override;
  Duration get_frame_interval() override { return replica_.get_frame_interval(); }
  std::uint64_t start_barrier() override;

  void wait_for_stop_signal();
  void stop_after_handover();
  void handle_tick();
  void supervise_store();
  void publish_log_health();
  void append_evidence_frame();
  replication::CopyOrigin make_copy_origin();
  void handle_flush(const Result<log::FlushCompletion>& completion);  // On the flush thread.
  void post_storage_progress();                                       // Any thread.
  void handle_storage_progress();
  store::DatabaseDriver::Callbacks make_driver_callbacks();
  AdminService::Callbacks make_admin_callbacks();

  // Members are destroyed in reverse order, so each thread stops before what it uses.
  const config::Config& config_;
  const config::NodeConfig& node_config_;
  DataDirectory directory_;
  NodeStorage& storage_;
  const std::unique_ptr<consensus::BootPageStorage> boot_page_;
  asio::io_context io_context_{1};
  std::optional<TimePoint> stop_deadline_;  // Set by a stop signal.
  bool is_primary_ = false;
  Lsn last_record_lsn_;  // The end of the last frame with records that this node wrote as the primary.
  log::FrameBuilder evidence_frame_builder_{64 * kKiB};  // The frame cache retains each frame's buffer.
  std::atomic<bool> is_progress_posted_ = false;
  std::atomic<bool> needs_replay_progress_ = true;
  WriteLoadMeter write_load_meter_;
  CpuUsageReader cpu_usage_reader_;

  consensus::Replica replica_;
  PeerNetwork network_;
  ArchivedLogReader archived_log_;
  ClientService clients_;
  store::DatabaseDriver database_driver_;
  AsioCopyHost copy_host_;
  CopyService copies_;
  AsioCopyHost archive_host_;
  ArchiveService archive_;
  CheckpointService checkpoints_;
  BackupTime backup_time_{directory_.get_path()};
  AdminService admin_;
  DiskMaintenance maintenance_;
  DiskProbe disk_probe_{env::get_posix_file_system(), directory_.get_path() / "log", storage_};
  DiskProbe state_probe_{env::get_posix_file_system(), directory_.get_path(), storage_,
                         DiskProbe::Target::kState};
  LogScrubThread log_scrubber_;
  StoreScrubber store_scrubber_;
  log::LogWriter log_writer_;
  InlineFlusher inline_flusher_{io_context_, storage_.get_log(), log_writer_,
                                [this] { handle_storage_progress(); }};
  asio::thread_pool read_pool_;
  asio::thread_pool state_thread_{1};
  asio::signal_set stop_signals_;
  asio::steady_timer engine_timer_{io_context_};
  net::PeriodicTimer tick_timer_;
};

}  // namespace sitelog::node
