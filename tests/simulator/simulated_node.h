#pragma once

#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "simulator/process.h"
#include "simulator/simulated_archive_host.h"
#include "simulator/simulated_clients.h"
#include "simulator/simulated_copy_host.h"
#include "simulator/simulated_cpu.h"
#include "simulator/simulated_disk.h"
#include "simulator/world.h"

namespace sitelog::simulator {

// The real Replica, NodeStorage, Log and Database. Scheduled steps do the work of the node's threads.
class SimulatedNode final : public Process, private consensus::ReplicaHost {
 public:
  using NodeList = std::vector<std::unique_ptr<SimulatedNode>>;

  SimulatedNode(World& world, const config::NodeConfig& config, const NodeList& nodes)
      : Process(world.scheduler, config),
        world_(world),
        nodes_(nodes),
        disk_(std::make_unique<SimulatedDisk>(world.random)) {}

  void submit_writes(std::vector<Write> writes);
  void submit_read();
  void submit_archive_command(const consensus::ArchiveCommand& command);
  void shut_down();
  // As SIGTERM, but a primary waits for its successor without a timeout.
  void terminate() { is_terminating_ = is_running(); }
  bool is_terminating() const { return is_terminating_; }
  // Kills the process, and loses the boot page and a random part of the unsynced writes. A kill alone keeps
  // both.
  void cut_power();
  // Kills the process, and loses only the boot page.
  void reboot();
  void attest();  // As `sitelog attest`, whether or not that is true.
  void set_replay_paused(bool is_paused) {
    schedule_step(0ms, [this, is_paused] { replica_.value().set_replay_paused(is_paused); });
  }

  // Only sets the node's status. See SimulatedDisk::store_damage for a store that the node replaces.
  void set_store_corrupt(bool is_corrupt) { reports_corrupt_store_ = is_corrupt; }

  void set_store_loading(bool is_loading) { is_store_loading_ = is_loading; }

  SimulatedCopyHost& get_copies() { return copies_; }
  SimulatedDisk& get_disk() { return *disk_; }
  void replace_disk(std::unique_ptr<SimulatedDisk> disk);  // Kills the process.
  std::unique_ptr<SimulatedDisk> take_snapshot() { return disk_->make_copy(world_.random); }
  // Kills the process, and tells the oracle of the rollback. The boot page stays.
  void restore_snapshot(const SimulatedDisk& snapshot);
  // Overlapping faults are counted.
  void add_flush_stall(int count) {
    save_stall_count_ += count;
    add_log_stall(count);
    add_copy_stall(count);
  }
  void add_log_stall(int count) { flush_stall_count_ += count; }  // As if only the volume of the log hung.
  void add_copy_stall(int count) { copy_stall_count_ += count; }  // As if only the volume of the store hung.
  void add_replay_stall(int count) { replay_stall_count_ += count; }
  void add_flush_delay(Duration delay) { flush_delay_ += delay; }
  // Each save of the node's state takes `delay` longer. So do three calls of the state volume's probe.
  void set_save_delay(Duration delay) { save_delay_ = delay; }
  void set_clock_offset(Duration offset) { clock_offset_ = offset; }  // Of the wall clock.
  void add_full_disk(int count);
  void add_low_space(int count) {
    low_space_count_ += count;
  }  // Below `min_free_bytes`; writes still succeed.
  void set_cpu_load(const SimulatedCpu::Load& load) {
    cpu_.set_load(load);
    set_tick_delay(load.tick_delay);
  }

  // These require is_open().
  bool is_open() const { return replica_.has_value(); }
  const consensus::Replica& get_replica() const { return replica_.value(); }
  // An empty node then fetches the whole log, as it does if no member supplies a checkpoint.
  void allow_log_from_start() { replica_.value().allow_log_from_start(); }
  bool is_rolled_back() const {
    return world_.log_oracle.is_rolled_back(get_replica().get_local_state().get_fields().directory_id());
  }
  node::NodeStorage& get_storage() { return *storage_; }
  SimulatedClients& get_clients() { return clients_.value(); }

  void handle_message(const std::string& peer, const consensus::PeerMessage& message) override;
  void handle_chunk(const std::string& peer, std::size_t flow_index, const SharedBytes& bytes) override;
  void handle_peer_state(const std::string& peer, PeerState state) override;

 private:
  void open() override;
  void close() override;
  void handle_tick() override;
  void finish_step() override;
  void handle_power_loss() override { boot_page_.erase(); }

  void send_message(const std::string& peer, const consensus::PeerMessage& message) override;
  TimePoint read_clock() const override { return world_.scheduler.get_time(); }
  void set_engine_timer(TimePoint time) override;
  void send_chunk(const std::string& peer, std::size_t flow_index, const replication::ChunkHeader& header,
                  std::span<const SharedBytes> parts) override;
  void start_log_read(Lsn lsn, std::size_t max_bytes,
                      std::function<void(Result<SharedBytes>)> handler) override;
  void start_state_job(std::function<void()> job, std::function<void()> on_done) override;
  void stop_state_jobs() override {}  // The process ends in the same step.
  void notify_log_received() override {}
  void publish_members(const consensus::Configuration& /*configuration*/) override {}
  void publish_serving_state(std::shared_ptr<const consensus::ServingState> state) override;
  void publish_commit_progress(consensus::CommitProgress progress) override;
  void complete_barrier(std::uint64_t sequence) override { clients_.value().complete_barrier(sequence); }
  void resume_writes() override { clients_.value().schedule_run(); }
  void request_rebuild(const std::string& source, std::uint64_t rate_limit) override;
  void request_restart() override;
  std::int64_t get_unix_time_us() override { return (get_time().time_since_epoch() + clock_offset_) / 1us; }

  SimulatedNode& find_node(const std::string& name) const;
  void check_state_file(const consensus::PeerMessage& message);
  void publish_store_health();
  void report_to_oracle();
  void report_appended_frames();
  void schedule_disk_work();
  std::optional<std::uint64_t> update_disk_probe();
  std::optional<std::uint64_t> get_state_probe_call() const;
  void maintain_store();
  void record_committed_log();
  void record_destroyed_log();  // Before this node's disk is replaced.

  World& world_;
  const NodeList& nodes_;
  std::unique_ptr<SimulatedDisk> disk_;
  consensus::MemoryBootPageStorage boot_page_;
  bool reports_corrupt_store_ = false;
  bool is_terminating_ = false;
  bool is_store_loading_ = false;
  int flush_stall_count_ = 0;
  int save_stall_count_ = 0;
  int copy_stall_count_ = 0;
  int replay_stall_count_ = 0;
  int full_disk_count_ = 0;
  int low_space_count_ = 0;
  SimulatedCpu cpu_;
  Duration flush_delay_{};
  Duration save_delay_{};
  Duration clock_offset_{};

  std::unique_ptr<node::NodeStorage> storage_;
  std::optional<SimulatedClients> clients_;
  std::optional<consensus::Replica> replica_;
  SimulatedCopyHost copies_{world_, *this, copy_stall_count_};
  std::optional<SimulatedArchiveHost> archive_;
  struct Progress {
    bool is_flushing = false;
    bool is_replaying = false;
    TimePoint probe_time;
    Position reported_end;
    Epoch reported_fence_epoch{};
    std::pair<std::uint64_t, std::uint64_t>
        acked_view;  // Its epoch and sequence; at first, of the saved one.
    std::optional<Position> confirmed_position;
  } progress_;
};

}  // namespace sitelog::simulator
