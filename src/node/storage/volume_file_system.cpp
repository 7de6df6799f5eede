#include "node/storage/volume_file_system.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <set>

#include "base/system.h"
#include "copy/rebuild_directory.h"

namespace sitelog::node {
namespace {

namespace fs = std::filesystem;

// Subdirectories of a volume.
constexpr std::string_view kCopyPrefix = "rebuild-";
constexpr std::string_view kInstallingName =
    "installing";  // A copy whose files are being moved to the volume.

template <class Action>
Result<> catch_errors(const Action& action) try {
  action();
  return {};
} catch (const std::runtime_error& exception) {
  return tl::unexpected(convert_exception(exception));
}

// The functions below throw on failure.

void sync_names(const fs::path& directory) {
  get_or_throw(env::get_posix_file_system().sync_directory(directory));
}

void create_synced_directory(const fs::path& directory) {
  get_or_throw(env::get_posix_file_system().create_directory(directory));
}

std::vector<fs::path> list_entries(const fs::path& directory) {
  return {fs::directory_iterator(directory), {}};
}

bool is_mount_point_or_link(const fs::path& path) {
  struct statx status {};
  struct statx parent_status {};
  if (!fs::is_directory(path)) return false;
  if (::statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW, STATX_TYPE, &status) != 0 ||
      ::statx(AT_FDCWD, path.parent_path().c_str(), 0, STATX_TYPE, &parent_status) != 0)
    throw ErrorException(wrap_error(convert_errno(), "cannot stat {}", path.native()).value());
  return S_ISLNK(status.stx_mode) || (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0 ||
         status.stx_dev_major != parent_status.stx_dev_major ||
         status.stx_dev_minor != parent_status.stx_dev_minor;
}

// `link_path` is one level below the data directory, so the link survives a rename of either.
void create_link(const fs::path& link_path, const fs::path& subdirectory) {
  fs::create_directory_symlink(".." / subdirectory.parent_path().filename() / subdirectory.filename(),
                               link_path);
  sync_names(link_path.parent_path());
}

fs::path find_link_target(const fs::path& link_path, const fs::path& volume) {
  return volume / fs::read_symlink(link_path).filename();
}

fs::path create_copy_directory(const fs::path& volume) {
  fs::path directory = volume / fmt::format("{}{:016x}", kCopyPrefix, make_random_id());
  create_synced_directory(directory);
  return directory;
}

// Leaves the subdirectories, such as lost+found.
void move_files(const fs::path& input_directory, const fs::path& output_directory) {
  for (const fs::path& path : list_entries(input_directory)) {
    if (!fs::is_directory(fs::symlink_status(path))) fs::rename(path, output_directory / path.filename());
  }
  sync_names(output_directory);
  sync_names(input_directory);
}

void empty_volume(const fs::path& volume, const fs::path& link_path) {
  if (fs::is_symlink(link_path)) return;
  const fs::path subdirectory = volume / link_path.parent_path().filename();
  spdlog::info("moving the files of the volume {} to {}", volume.native(), subdirectory.native());
  create_synced_directory(subdirectory);
  move_files(volume, subdirectory);
  create_link(link_path, subdirectory);
}

// For a copy that was begun beside the volume instead of on it.
fs::path copy_to_volume(const fs::path& input_directory, const fs::path& volume) {
  fs::path directory = create_copy_directory(volume);
  fs::copy(input_directory, directory);
  for (const fs::path& path : list_entries(directory))
    get_or_throw(env::get_posix_file_system()
                     .open_file(path, env::OpenMode::kRead, env::Caching::kBuffered)
                     .and_then([](const auto& file) { return file->try_sync(); }));
  sync_names(directory);
  return directory;
}

void finish_installation(const fs::path& volume) {
  if (!fs::exists(volume / kInstallingName)) return;
  move_files(volume / kInstallingName, volume);
  fs::remove_all(volume / kInstallingName);
  sync_names(volume);
}

// The first rename is the atomic step: it leaves a link at `copy_path` without a target.
void fill_volume(const fs::path& copy_path, const fs::path& volume) {
  fs::rename(
      fs::is_symlink(copy_path) ? find_link_target(copy_path, volume) : copy_to_volume(copy_path, volume),
      volume / kInstallingName);
  sync_names(volume);
  finish_installation(volume);
}

void remove_unlinked_copies(const fs::path& volume) {
  std::set<fs::path> targets;
  for (const fs::path& entry : list_entries(volume.parent_path())) {
    const fs::path link_path = entry / volume.filename();
    if (entry.filename().native().starts_with("rebuil") && fs::is_symlink(link_path))
      targets.insert(find_link_target(link_path, volume));
  }
  for (const fs::path& path : list_entries(volume)) {
    if (path.filename().native().starts_with(kCopyPrefix) && !targets.contains(path)) fs::remove_all(path);
  }
}

// A checkpoint consists of hard links, which cannot cross a mount point.
void link_checkpoints(const fs::path& data_directory, bool is_store_a_volume) {
  const fs::path link_path = data_directory / "checkpoints";
  const fs::path target = "store/checkpoints";
  const bool is_linked = fs::is_symlink(link_path) && fs::read_symlink(link_path) == target;
  if (is_linked != is_store_a_volume) {
    fs::remove_all(link_path);
    fs::remove_all(data_directory / target);
  }
  if (!is_store_a_volume) return;
  create_synced_directory(data_directory / target);
  if (!is_linked) fs::create_directory_symlink(target, link_path);
}

}  // namespace

VolumeFileSystem::VolumeFileSystem(fs::path data_directory) : data_directory_(std::move(data_directory)) {
  for (const char* name : {"log", "store"}) {
    if (is_mount_point_or_link(data_directory_ / name)) volumes_.push_back(data_directory_ / name);
  }
}

void VolumeFileSystem::prepare_volumes() {
  for (const fs::path& volume : volumes_) {
    finish_installation(volume);
    remove_unlinked_copies(volume);
  }
  link_checkpoints(data_directory_, is_volume(data_directory_ / "store"));
}

bool VolumeFileSystem::is_volume(const fs::path& path) const {
  return std::ranges::count(volumes_, path) != 0;
}

Result<> VolumeFileSystem::create_directory(const fs::path& directory) {
  const fs::path volume = data_directory_ / directory.filename();
  if (!is_volume(volume) || directory.parent_path() != data_directory_ / replication::kRebuildName)
    return base_.create_directory(directory);
  return catch_errors([&] {
    if (fs::exists(directory)) return;
    create_synced_directory(directory.parent_path());
    fs::remove(directory);  // A link without a target.
    create_link(directory, create_copy_directory(volume));
  });
}

Result<> VolumeFileSystem::rename_directory(const fs::path& old_path, const fs::path& new_path) {
  if (is_volume(old_path)) return catch_errors([&] { empty_volume(old_path, new_path); });
  if (is_volume(new_path)) return catch_errors([&] { fill_volume(old_path, new_path); });
  // Data that was moved aside is kept, although the next rebuild would otherwise remove it from the volume.
  for (const fs::path& volume : volumes_) {
    const fs::path replaced_path = volume / replication::kReplacedName;
    if (old_path != data_directory_ / replication::kReplacedName) break;
    const Result<bool> exists = base_.has_file(replaced_path);
    SITELOG_RETURN_IF_ERROR(exists);
    if (!*exists) continue;
    SITELOG_RETURN_IF_ERROR(base_.create_directory(volume / new_path.parent_path().filename()));
    SITELOG_RETURN_IF_ERROR(base_.rename_directory(
        replaced_path, volume / new_path.parent_path().filename() / replication::kReplacedName));
  }
  return base_.rename_directory(old_path, new_path);
}

Result<> VolumeFileSystem::remove_directory(const fs::path& directory) {
  SITELOG_RETURN_IF_ERROR(catch_errors([&] {
    for (const fs::path& volume : volumes_) {
      const fs::path link_path =
          directory.filename() == volume.filename() ? directory : directory / volume.filename();
      if (link_path.parent_path().parent_path() == volume.parent_path() && fs::is_symlink(link_path))
        fs::remove_all(find_link_target(link_path, volume));
    }
  }));
  return base_.remove_directory(directory);
}

}  // namespace sitelog::node
