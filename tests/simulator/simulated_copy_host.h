#pragma once

#include "node/copy_service.h"
#include "simulator/process.h"
#include "simulator/simulated_disk.h"
#include "simulator/world.h"

namespace sitelog::simulator {

// Runs a node's real CopyService. A checkpoint of the in-memory store consists of checksummed files: one
// names a snapshot in World::store_snapshots, and the others only have to arrive intact and from the same
// store.
class SimulatedCopyHost final : private replication::CopyHost, private replication::ByteSource {
 public:
  // The references must outlive the host. A rebuild's jobs wait while `disk_stall_count` is positive.
  SimulatedCopyHost(World& world, Process& process, const int& disk_stall_count)
      : world_(world), process_(process), disk_stall_count_(disk_stall_count) {}

  // Installs a committed rebuild. Call it before the storage is opened.
  void open_disk(SimulatedDisk& disk);
  void start_service(SimulatedDisk& disk, node::NodeStorage& storage, consensus::Replica& replica);
  void stop_service() { service_.reset(); }
  node::CopyService& get_service() { return service_.value(); }

  // Requires a CopyRequest or a CopyResponse.
  void handle_message(const Process& peer, const consensus::PeerMessage& message);
  void handle_tick(bool is_disk_full);
  // Limits the rate at which this node sends chunks to each peer.
  void set_chunk_interval(Duration interval) { chunk_interval_ = interval; }
  // Fails every read of the first file of each of this node's checkpoints, as a bad sector would.
  void add_unreadable_file() { has_unreadable_file_ = true; }
  void set_spare_bytes(std::uint64_t byte_count) { spare_bytes_ = byte_count; }  // As in CopyService.
  // Fails the creation of each of this node's checkpoints.
  void fail_checkpoints() { fails_checkpoints_ = true; }

 private:
  TimePoint get_time() const override { return world_.scheduler.get_time(); }
  void set_timer(Duration delay, Callback on_expiry) override {
    process_.schedule_step(delay, std::move(on_expiry));
  }
  void send_request(const std::string& peer, const replication::CopyRequest& request) override;
  void post_job(std::function<Callback()> job) override;

  // These delay the reads of the CopyServer by `chunk_interval_` for each block.
  Availability get_availability(const std::string& peer, const replication::Object& object,
                                std::uint64_t offset) override;
  void start_read(const replication::Object& object, std::uint64_t offset, std::uint64_t byte_count,
                  ReadHandler handler) override;
  void report_damage(const replication::Object& object, std::uint64_t offset) override {
    get_service().get_server().report_damage(object, offset);
  }

  void send_reply(const Process& peer, std::uint64_t request_id, const Result<replication::CopyOffer>& reply);
  Result<store::StorageState> create_checkpoint(SimulatedDisk& disk, const std::filesystem::path& directory);
  Result<const StoreSnapshot*> find_snapshot(env::FileSystem& file_system,
                                             const std::filesystem::path& directory) const;

  World& world_;
  Process& process_;
  const int& disk_stall_count_;
  Duration chunk_interval_ = world_.scenario.chunk_interval;
  std::uint64_t spare_bytes_ = UINT64_MAX;
  bool has_unreadable_file_ = false;
  bool fails_checkpoints_ = false;
  std::map<std::string, TimePoint> send_times_;  // Of the last chunk, by peer.
  std::string reading_peer_;                     // Of the last get_availability, which precedes each read.
  std::optional<replication::CopyDisk> copy_disk_;
  const consensus::Replica* replica_ = nullptr;
  std::optional<node::CopyService> service_;
};

}  // namespace sitelog::simulator
