#include "simulator/simulated_disk.h"

#include "node/storage/node_storage.h"
#include "node/storage/state_file.h"

namespace sitelog::simulator {
namespace {

void copy_file(env::FileSystem& source, env::FileSystem& target, const std::filesystem::path& path,
               std::size_t max_bytes) {
  const auto bytes =
      get_or_throw(get_or_throw(source.open_file(path, env::OpenMode::kRead, env::Caching::kBuffered))
                       ->read(0, max_bytes));
  get_or_throw(target.create_directory(path.parent_path()));
  const auto file = get_or_throw(target.open_file(path, env::OpenMode::kCreate, env::Caching::kBuffered));
  get_or_throw(file->write(0, bytes.get_view()));
  file->sync_or_abort();
  get_or_throw(target.sync_directory(path.parent_path()));
}

// Changes neither the size of the file nor the extent of what was written.
void zero_range(test_support::SimulatedFileSystem& file_system, const std::filesystem::path& path,
                std::uint64_t offset, std::uint64_t max_bytes) {
  file_system.cancel_scheduled_faults();
  const auto file =
      get_or_throw(file_system.open_file(path, env::OpenMode::kReadWrite, env::Caching::kBuffered));
  const Result<SharedBytes> bytes = file->read(offset, max_bytes);
  if (!bytes) return;
  get_or_throw(file->write(offset, std::string(bytes->get_view().find_last_not_of('\0') + 1, '\0')));
  file->sync_or_abort();
}

consensus::DurableState read_state_of_copy(test_support::SimulatedFileSystem copy) {
  copy.cancel_scheduled_faults();
  const auto state = node::read_state_file(copy, "/data");
  return state && *state ? **state : consensus::DurableState{};
}

}  // namespace

std::unique_ptr<SimulatedDisk> SimulatedDisk::make_copy(Random& random) const {
  auto copy = std::make_unique<SimulatedDisk>(random);
  copy->file_system = file_system;
  copy->file_system.cancel_scheduled_faults();
  copy->file_system.set_disk_full(false);
  copy->store.copy_from(store);
  copy->store_id = store_id;
  copy->damaged_lsns = damaged_lsns;
  copy->committed_log = committed_log;
  copy->has_had_log_damage = has_had_log_damage;
  copy->store_damage = store_damage;
  copy->is_file_copy = is_file_copy;
  return copy;
}

std::unique_ptr<SimulatedDisk> SimulatedDisk::make_reset_copy(Random& random) {
  auto copy = std::make_unique<SimulatedDisk>(random);
  copy->is_misplaced = is_misplaced;
  copy->copy_state_file(*this);
  get_or_throw(node::NodeStorage::save_data_loss(copy->file_system, "/data",
                                                 consensus::DataLoss::DISCARDED_LOG, "it was reset"));
  return copy;
}

void SimulatedDisk::copy_state_file(SimulatedDisk& source) {
  if (get_or_throw(source.file_system.has_file("/data/state")))
    copy_file(source.file_system, file_system, "/data/state", kMiB);
}

void SimulatedDisk::damage_state_file(Random& random) {
  if (const auto status = file_system.get_file_status("/data/state"); status && status->byte_count != 0)
    file_system.flip_bit("/data/state", random.draw_index(status->byte_count));
}

// A read of the state file syncs its directory, so both functions read a copy.
consensus::DurableState SimulatedDisk::read_state() const { return read_state_of_copy(file_system); }

consensus::DurableState SimulatedDisk::read_durable_state() const {
  test_support::SimulatedFileSystem copy = file_system;
  copy.lose_power();
  return read_state_of_copy(copy);
}

void SimulatedDisk::damage_log(const log::Log& log, Lsn lsn, LogDamage damage) {
  const auto segment = log.find_segment(lsn);
  if (!segment || !get_or_throw(file_system.has_file(segment->path))) return;
  has_had_log_damage = true;
  const std::uint64_t offset = lsn - segment->start_lsn;
  if (damage == LogDamage::kFlippedBit) return file_system.flip_bit(segment->path, offset);
  if (damage == LogDamage::kUnreadableBlock) return file_system.make_block_unreadable(segment->path, offset);
  if (damage == LogDamage::kMisread)
    return file_system.schedule_misreads(segment->path, offset, 1 + offset % 4);
  zero_range(file_system, segment->path, offset / env::kSectorBytes * env::kSectorBytes,
             damage == LogDamage::kZeroedSector ? env::kSectorBytes : kMiB);
}

void SimulatedDisk::scrub_log(const log::Log& log, Lsn commit_lsn) {
  std::erase_if(damaged_lsns, [&](Lsn lsn) {
    if (lsn >= std::min(commit_lsn, log.get_flushed_lsn())) return false;
    const std::optional<Lsn> frame_lsn = find_damaged_frame(log, lsn);
    if (frame_lsn) log.report_damage(*frame_lsn);
    return !frame_lsn;
  });
}

std::optional<Lsn> find_damaged_frame(const log::Log& log, Lsn lsn) {
  const auto segment = log.find_segment(lsn);
  if (!segment) return std::nullopt;
  for (Lsn frame_lsn = segment->start_lsn; frame_lsn < segment->end_lsn;) {
    const Result<Lsn> end_lsn = log.verify_frames(frame_lsn, segment->end_lsn - frame_lsn);
    if (!end_lsn || *end_lsn == frame_lsn) return frame_lsn;
    frame_lsn = *end_lsn;
  }
  return std::nullopt;
}

}  // namespace sitelog::simulator
