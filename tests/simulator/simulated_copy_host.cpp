#include "simulator/simulated_copy_host.h"

#include "base/check.h"
#include "copy/rebuild_directory.h"
#include "simulator/payload_oracle.h"

namespace sitelog::simulator {
namespace {

using std::filesystem::path;

constexpr int kDataFileCount = 8;

Result<std::string> read_store_file(env::FileSystem& file_system, const path& file_path) {
  const auto content = env::read_whole_file(file_system, file_path, env::Caching::kBuffered)
                           .and_then([&](const SharedBytes& bytes) {
                             return env::parse_checksummed_file(bytes, file_path, 1);
                           });
  if (!content) return make_error(ErrorCode::kCorruption, "{}", content.error().message);
  return std::string(content->get_view());
}

}  // namespace

Result<store::StorageState> SimulatedCopyHost::create_checkpoint(SimulatedDisk& disk, const path& directory) {
  if (disk.store_damage != StoreDamage::kNone) return make_error("injected damage of the store");
  if (fails_checkpoints_) return make_error("injected failure of the checkpoint");
  SITELOG_RETURN_IF_ERROR(disk.store.flush());
  SITELOG_RETURN_IF_ERROR(disk.file_system.create_directory(directory));
  for (int index = 0; index < kDataFileCount; ++index) {
    SITELOG_RETURN_IF_ERROR(
        env::write_checksummed_file(disk.file_system, directory / fmt::format("{}.sst", index), 1,
                                    fmt::format("{} {}{:{}}", disk.store_id, index, "",
                                                world_.scenario.checkpoint_bytes / kDataFileCount - 64)));
  }
  StoreSnapshot& snapshot = world_.store_snapshots.emplace_back();
  snapshot.store_id = disk.store_id;
  snapshot.store.copy_from(disk.store);
  SITELOG_RETURN_IF_ERROR(env::write_checksummed_file(disk.file_system, directory / "CURRENT", 1,
                                                      std::to_string(world_.store_snapshots.size() - 1)));
  return snapshot.store.get_applied_state();
}

Result<const StoreSnapshot*> SimulatedCopyHost::find_snapshot(env::FileSystem& file_system,
                                                              const path& directory) const {
  const Result<std::string> snapshot_index = read_store_file(file_system, directory / "CURRENT");
  SITELOG_RETURN_IF_ERROR(snapshot_index);
  const StoreSnapshot& snapshot = world_.store_snapshots.at(std::stoull(*snapshot_index));
  for (int index = 0; index < kDataFileCount; ++index) {
    const Result<std::string> content =
        read_store_file(file_system, directory / fmt::format("{}.sst", index));
    SITELOG_CHECK(content && content->starts_with(fmt::format("{} {}", snapshot.store_id, index)),
                  "file {} in {} is missing, damaged or of another store", index, directory.native());
  }
  return &snapshot;
}

void SimulatedCopyHost::open_disk(SimulatedDisk& disk) {
  env::FileSystem& file_system = disk.file_system;
  copy_disk_.emplace(replication::CopyDisk{
      file_system,
      [this, &file_system](const path& directory) {
        return find_snapshot(file_system, directory).map([](const StoreSnapshot* snapshot) {
          return snapshot->store.get_applied_state();
        });
      },
      [&file_system](const path& file_path, const path& extension) {
        if (extension == ".damaged") return Result<>{};  // Only the store's own files have its checksums.
        return read_store_file(file_system, file_path).map([](const auto&) {});
      },
      env::kBlockBytes});
  const path& directory = world_.scenario.storage.directory;
  std::vector<store::PayloadReference> payloads;
  if (const auto snapshot = find_snapshot(file_system, directory / "rebuilt/store"))
    payloads = list_intact_payloads(disk, (*snapshot)->store);
  get_or_throw(replication::install_rebuilt_data(*copy_disk_, directory));
  if (get_or_throw(file_system.has_file(directory / "store/CURRENT"))) {
    disk.store.copy_from(get_or_throw(find_snapshot(file_system, directory / "store"))->store);
    disk.store_id = world_.random.draw_id();
    if (std::exchange(disk.store_damage, StoreDamage::kNone) != StoreDamage::kNone)
      ++world_.statistics.replaced_store_count;
    get_or_throw(file_system.remove_directory(directory / "store"));
    ++world_.statistics.rebuild_count;
    check_payloads_are_kept(disk, payloads);
  }
  get_or_throw(file_system.create_directory(directory / "store"));
}

void SimulatedCopyHost::start_service(SimulatedDisk& disk, node::NodeStorage& storage,
                                      consensus::Replica& replica) {
  const Scenario& scenario = world_.scenario;
  replica_ = &replica;
  service_.emplace(
      scenario.config, *get_or_throw(scenario.config.find_node(process_.get_name())),
      static_cast<CopyHost&>(*this), copy_disk_.value(),
      replication::CopyOrigin{
          .directory = scenario.storage.directory,
          .log = storage.get_log(),
          .store_id = std::to_string(disk.store_id),
          .get_applied_state = [&storage] { return storage.get_store().get_applied_state(); },
          .create_checkpoint = [this,
                                &disk](const path& directory) { return create_checkpoint(disk, directory); },
          .report_store_corruption =
              [](const std::string& text) { SITELOG_CHECK(false, "no store is damaged, but {}", text); },
          .get_store_corruption =
              [&disk] { return disk.store_damage == StoreDamage::kNone ? "" : "injected damage"; },
          .min_log_bytes = scenario.retained_log_bytes / 4},
      storage, replica, world_.random.draw_id());
  for (const auto kind : {replication::ObjectKind::kCommittedLog, replication::ObjectKind::kCheckpoint})
    replica.get_engine().get_sender().set_source(kind, this);
}

void SimulatedCopyHost::handle_tick(bool is_disk_full) {
  if (get_service().handle_tick(is_disk_full, spare_bytes_))
    throw test_support::SimulatedCrash("restarting on a rebuilt copy");
  if (world_.random.draw_percent(2))
    replication::remove_discarded_data(copy_disk_.value().file_system, world_.scenario.storage.directory);
}

void SimulatedCopyHost::post_job(std::function<Callback()> job) {
  process_.schedule_step(100us + world_.random.draw_skewed_duration(20ms), [this, job = std::move(job)] {
    if (disk_stall_count_ > 0 && replica_->make_status().catch_up().is_rebuilding())
      return set_timer(kTickInterval, [this, job] { post_job(job); });
    process_.schedule_step(world_.random.draw_skewed_duration(5ms), job());
  });
}

void SimulatedCopyHost::send_request(const std::string& peer, const replication::CopyRequest& request) {
  consensus::PeerMessage message;
  *message.mutable_copy_request() = request;
  world_.network.send_message(process_, peer, message);
}

void SimulatedCopyHost::send_reply(const Process& peer, std::uint64_t request_id,
                                   const Result<replication::CopyOffer>& reply) {
  consensus::PeerMessage message;
  *message.mutable_copy_response() = replication::encode_reply(request_id, reply);
  world_.network.send_message(process_, peer.get_name(), message);
}

replication::ByteSource::Availability SimulatedCopyHost::get_availability(const std::string& peer,
                                                                          const replication::Object& object,
                                                                          std::uint64_t offset) {
  reading_peer_ = peer;
  return get_service().get_server().get_availability(peer, object, offset);
}

void SimulatedCopyHost::start_read(const replication::Object& object, std::uint64_t offset,
                                   std::uint64_t byte_count, ReadHandler handler) {
  if (has_unreadable_file_ && object.kind == replication::ObjectKind::kCheckpoint && object.index == 0) {
    report_damage(object, offset);
    return set_timer({}, [handler] { handler(make_error(ErrorCode::kIo, "the sector is unreadable")); });
  }
  get_service().get_server().start_read(
      object, offset, std::min(byte_count, 4 * env::kBlockBytes),
      [this, handler, peer = reading_peer_](const Result<SharedBytes>& bytes) {
        const std::size_t read_bytes = bytes ? bytes->size() : 0;
        if (get_or_throw(world_.scenario.config.find_node(peer))->site != process_.get_site())
          world_.statistics.cross_site_copy_bytes += read_bytes;
        if (replica_->make_status().catch_up().is_rebuilding()) ++world_.statistics.forwarded_chunk_count;
        TimePoint& send_time = send_times_[peer];
        send_time = std::max(send_time, get_time()) +
                    chunk_interval_ * static_cast<int>(read_bytes) / static_cast<int>(env::kBlockBytes);
        set_timer(send_time - get_time(), [handler, bytes] { handler(bytes); });
      });
}

void SimulatedCopyHost::handle_message(const Process& peer, const consensus::PeerMessage& message) {
  if (message.has_copy_response()) {
    return get_service().get_client().handle_response(peer.get_name(), message.copy_response());
  }
  get_service().handle_request(peer.get_name(), message.copy_request(),
                               std::bind_front(&SimulatedCopyHost::send_reply, this, std::cref(peer),
                                               message.copy_request().request_id()));
}

}  // namespace sitelog::simulator
