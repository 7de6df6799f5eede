#include "node/storage/directory_lock.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <system_error>

#include "env/file_system.h"

namespace sitelog::node {

DirectoryLock::DirectoryLock(const std::filesystem::path& directory) {
  get_or_throw(env::get_posix_file_system().create_directory(directory));
  const std::filesystem::path path = directory / "lock";
  descriptor_ = ::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600);
  if (descriptor_ < 0)
    throw std::system_error(errno, std::generic_category(), "cannot open " + path.string());
  if (flock(descriptor_, LOCK_EX | LOCK_NB) != 0) {
    close(descriptor_);
    throw std::runtime_error(fmt::format("another process is using the directory {}", directory.string()));
  }
}

DirectoryLock::~DirectoryLock() { close(descriptor_); }

}  // namespace sitelog::node
