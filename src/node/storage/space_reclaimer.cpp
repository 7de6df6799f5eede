#include "node/storage/space_reclaimer.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "base/types.h"

namespace sitelog::node {
namespace {

constexpr std::uint64_t kStepBytes = 2 * kMiB;
// The end of the process frees what is held, so this also bounds the delay of a restart.
constexpr std::uint64_t kMaxHeldBytes = 1 * kGiB;
constexpr std::size_t kMaxHeldFileCount = 256;
// Both sizes are added again for each multiple of this rate, which is about half of what they free.
constexpr std::uint64_t kLogBytesPerSecondPerScale = 384 * kMiB;
constexpr std::uint64_t kMaxScale = 8;

}  // namespace

void SpaceReclaimer::set_log_rate(std::uint64_t bytes_per_second) {
  scale_ = std::min(1 + bytes_per_second / kLogBytesPerSecondPerScale, kMaxScale);
}

void SpaceReclaimer::hold_file(const std::filesystem::path& path) {
  std::error_code error;
  const std::uint64_t byte_count = std::filesystem::file_size(path, error);
  if (error || byte_count <= kStepBytes) return;
  const int descriptor = ::open(path.c_str(), O_WRONLY | O_CLOEXEC);
  if (descriptor < 0) return;
  files_.push_back({descriptor, byte_count});
  held_bytes_ += byte_count;
}

bool SpaceReclaimer::is_full() const {
  return held_bytes_ >= scale_ * kMaxHeldBytes || files_.size() >= kMaxHeldFileCount;
}

bool SpaceReclaimer::reclaim_step() {
  if (files_.empty()) return false;
  HeldFile& file = files_.front();
  // The removal may have been refused, or an operator may have made a hard link.
  struct stat status {};
  const bool is_removed = ::fstat(file.descriptor, &status) == 0 && status.st_nlink == 0;
  const std::uint64_t step_bytes = scale_ * kStepBytes;
  if (is_removed && file.byte_count > step_bytes &&
      ::ftruncate(file.descriptor, static_cast<off_t>(file.byte_count - step_bytes)) == 0) {
    file.byte_count -= step_bytes;
    held_bytes_ -= step_bytes;
  } else {
    release_oldest_file();
  }
  return true;
}

void SpaceReclaimer::release_files() {
  while (!files_.empty()) release_oldest_file();
}

void SpaceReclaimer::release_oldest_file() {
  ::close(files_.front().descriptor);
  held_bytes_ -= files_.front().byte_count;
  files_.pop_front();
}

}  // namespace sitelog::node
