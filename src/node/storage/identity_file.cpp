#include "node/storage/identity_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <string>
#include <system_error>

#include "env/file_system.h"

namespace sitelog::node {
namespace {

std::string describe_inode(const std::filesystem::path& path) {
  struct statx attributes {};
  if (statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_BTIME, &attributes) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot stat " + path.string());
  }
  return fmt::format("version=1 inode={} birth_time={}.{:09}\n", attributes.stx_ino,
                     attributes.stx_btime.tv_sec, attributes.stx_btime.tv_nsec);
}

}  // namespace

bool has_valid_identity(const std::filesystem::path& path) {
  const auto file =
      env::get_posix_file_system().open_file(path, env::OpenMode::kRead, env::Caching::kBuffered);
  if (!file) return false;
  const auto content = (*file)->read(0, env::kBlockBytes);
  return content && content->get_view() == describe_inode(path);
}

void write_identity(const std::filesystem::path& path) {
  env::FileSystem& file_system = env::get_posix_file_system();
  // A new inode, so that a backup of the old file cannot match if it is restored in place.
  std::filesystem::remove(path);
  const auto file =
      get_or_throw(file_system.open_file(path, env::OpenMode::kCreate, env::Caching::kBuffered));
  get_or_throw(file->write(0, describe_inode(path)));
  get_or_throw(file->try_sync());
  get_or_throw(file_system.sync_directory(path.parent_path()));
}

}  // namespace sitelog::node
