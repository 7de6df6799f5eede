#include "log/segments/spare_segments.h"

#include <utility>

namespace sitelog::log {

std::size_t SpareSegments::get_count() const {
  const std::lock_guard lock(mutex_);
  return ready_spares_.size() + pending_count_;
}

Result<SpareSegments::Spare> SpareSegments::create_spare(std::uint64_t number) const {
  const std::filesystem::path path = directory_ / fmt::format("{}{}", kNamePrefix, number);
  const auto file = file_system_.open_file(path, env::OpenMode::kCreate, env::Caching::kDirect);
  SITELOG_RETURN_IF_ERROR(file);
  if (const auto result = (*file)->allocate(segment_bytes_); !result) {
    // A failed fallocate keeps the blocks that it got, which would leave none for the node's state file.
    SITELOG_RETURN_IF_ERROR((*file)->truncate(0));
    return tl::unexpected(result.error());
  }
  (*file)->sync_or_abort();
  SITELOG_RETURN_IF_ERROR(file_system_.sync_directory_or_abort(directory_));
  return Spare{path, *file};
}

Result<> SpareSegments::prepare_spare(std::size_t max_count) {
  std::unique_lock lock(mutex_);
  if (ready_spares_.size() + pending_count_ >= max_count) return {};
  const std::uint64_t number = failed_numbers_.empty() ? next_number_++ : failed_numbers_.back();
  std::erase(failed_numbers_, number);
  ++pending_count_;
  lock.unlock();
  Result<Spare> spare = create_spare(number);
  lock.lock();
  --pending_count_;
  preparation_ended_.notify_all();
  if (!spare) {
    failed_numbers_.push_back(number);
    return tl::unexpected(spare.error());
  }
  ready_spares_.push_back(std::move(*spare));
  return {};
}

Result<SpareSegments::Spare> SpareSegments::take_spare() {
  while (true) {
    SITELOG_RETURN_IF_ERROR(prepare_spare(/*max_count=*/1));
    std::unique_lock lock(mutex_);
    preparation_ended_.wait(lock, [this] { return !ready_spares_.empty() || pending_count_ == 0; });
    if (ready_spares_.empty()) continue;  // Another thread's attempt failed.
    Spare spare = std::move(ready_spares_.front());
    ready_spares_.pop_front();
    return spare;
  }
}

}  // namespace sitelog::log
