#include "simulator/simulated_disk.h"

#include "node/storage/node_storage.h"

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
  file->sync();
  get_or_throw(target.sync_directory(path.parent_path()));
}

}  // namespace

std::unique_ptr<SimulatedDisk> SimulatedDisk::make_copy(Random& random) const {
  auto copy = std::make_unique<SimulatedDisk>(random);
  copy->file_system = file_system;
  copy->file_system.cancel_scheduled_faults();
  copy->file_system.set_disk_full(false);
  copy->store.copy_from(store);
  copy->store_id = store_id;
  copy->damaged_lsn = damaged_lsn;
  copy->is_file_copy = is_file_copy;
  return copy;
}

std::unique_ptr<SimulatedDisk> SimulatedDisk::make_reset_copy(Random& random) {
  auto copy = std::make_unique<SimulatedDisk>(random);
  copy->is_misplaced = is_misplaced;
  if (get_or_throw(file_system.has_file("/data/state")))
    copy_file(file_system, copy->file_system, "/data/state", kMiB);
  get_or_throw(node::NodeStorage::save_suspect_reason(copy->file_system, "/data", "it was reset"));
  return copy;
}

void SimulatedDisk::scrub_log(const log::Log& log) {
  if (!damaged_lsn) return;
  const log::SegmentInfo segment = log.find_segment(*damaged_lsn).value();
  if (log.verify_frames(segment.start_lsn, kMiB) == segment.end_lsn) return damaged_lsn.reset();
  log.report_damage(*damaged_lsn);
}

void SimulatedDisk::flip_log_bit(const log::Log& log, Lsn lsn) {
  for (const log::SegmentInfo& segment : log.list_segments()) {
    if (segment.start_lsn <= lsn && lsn < segment.end_lsn)
      file_system.flip_bit(segment.path, lsn - segment.start_lsn);
  }
}

}  // namespace sitelog::simulator
