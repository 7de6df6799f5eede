#include "log/segment_set.h"

#include <utility>

namespace sitelog::log {

SegmentSet::SegmentSet(env::FileSystem& file_system, std::filesystem::path directory,
                       const std::vector<SegmentName>& names, std::size_t max_open_count,
                       std::filesystem::path probe_path, const LossApproval* loss_approval)
    : file_system_(file_system),
      directory_(std::move(directory)),
      max_open_count_(max_open_count),
      bad_block_reader_(file_system, std::move(probe_path), loss_approval) {
  for (const SegmentName& name : names)
    entries_.emplace_hint(entries_.end(), name.start_lsn, Entry{name.end_lsn});
  if (!entries_.empty()) update_start_lsn();
}

void SegmentSet::update_start_lsn() {
  auto first = std::prev(entries_.end());
  while (first != entries_.begin() && get_end_lsn(std::prev(first)) == first->first) --first;
  start_lsn_ = first->first;
}

std::vector<SegmentRange> SegmentSet::list_ranges(Lsn flushed_lsn) const {
  const std::lock_guard lock(mutex_);
  std::vector<SegmentRange> ranges;
  ranges.reserve(entries_.size());
  for (auto entry = entries_.begin(); entry != entries_.end(); ++entry) {
    const bool is_only_end_marker = entry->first == get_start_lsn() && entry->first != Lsn{};
    if (entry->first >= flushed_lsn && !is_only_end_marker) break;
    ranges.push_back({get_name(entry), std::min(get_end_lsn(entry), flushed_lsn)});
  }
  return ranges;
}

std::optional<SegmentRange> SegmentSet::find_range_from(Lsn lsn, Lsn flushed_lsn) const {
  const std::lock_guard lock(mutex_);
  auto entry = entries_.upper_bound(lsn);
  if (entry != entries_.begin() && lsn < get_end_lsn(std::prev(entry))) --entry;
  if (entry == entries_.end() || std::max(lsn, entry->first) >= flushed_lsn) return std::nullopt;
  return SegmentRange{get_name(entry), std::min(get_end_lsn(entry), flushed_lsn)};
}

Result<std::shared_ptr<env::File>> SegmentSet::open_for_repair(Lsn start_lsn) {
  const std::lock_guard name_lock(name_mutex_);
  std::unique_lock lock(mutex_);
  const auto entry = find_entry(start_lsn);
  SITELOG_RETURN_IF_ERROR(entry);
  const std::filesystem::path path = get_path(get_name(*entry));
  const std::shared_ptr<env::File> old_file = std::exchange((*entry)->second.file, nullptr);
  lock.unlock();
  const auto exists = file_system_.has_file(path);
  SITELOG_RETURN_IF_ERROR(exists);
  auto file = file_system_.open_file(path, *exists ? env::OpenMode::kReadWrite : env::OpenMode::kCreate,
                                     env::Caching::kDirect);
  if (file && !*exists) SITELOG_RETURN_IF_ERROR(file_system_.sync_directory(directory_));
  return file;
}

// Readers use direct I/O too: readahead that races with a direct write can leave a stale cached page.
Result<SegmentFile> SegmentSet::open_segment(Lsn lsn) {
  std::unique_lock lock(mutex_);
  auto entry = find_entry(lsn);
  SITELOG_RETURN_IF_ERROR(entry);
  if ((*entry)->second.file) return SegmentFile{(*entry)->second.file, (*entry)->first, get_end_lsn(*entry)};

  lock.unlock();
  const std::lock_guard name_lock(name_mutex_);  // Also keeps the entry from being erased.
  lock.lock();
  entry = find_entry(lsn);
  SITELOG_RETURN_IF_ERROR(entry);
  const std::filesystem::path path = get_path(get_name(*entry));
  lock.unlock();
  const auto file = file_system_.open_file(path, env::OpenMode::kRead, env::Caching::kDirect);
  SITELOG_RETURN_IF_ERROR(file);
  lock.lock();

  if (open_order_.size() >= max_open_count_) {
    if (const auto oldest = entries_.find(open_order_.front()); oldest != entries_.end()) {
      oldest->second.file.reset();
    }
    open_order_.pop_front();
  }
  open_order_.push_back((*entry)->first);
  (*entry)->second.file = *file;
  return SegmentFile{*file, (*entry)->first, get_end_lsn(*entry)};
}

void SegmentSet::close_segment(Lsn start_lsn) {
  std::shared_ptr<env::File> file;  // Closed after the lock is released.
  const std::lock_guard lock(mutex_);
  if (const auto entry = entries_.find(start_lsn); entry != entries_.end()) file.swap(entry->second.file);
}

Result<> SegmentSet::add_segment(const std::filesystem::path& path, Lsn start_lsn) {
  SITELOG_RETURN_IF_ERROR(file_system_.rename_file(path, get_path({start_lsn})));
  const std::lock_guard lock(mutex_);
  if (entries_.empty()) start_lsn_ = start_lsn;
  entries_.emplace(start_lsn, Entry{});
  return {};
}

bool SegmentSet::fill_gap(Lsn start_lsn, Lsn end_lsn) {
  const std::lock_guard lock(mutex_);
  const auto next = entries_.find(end_lsn);
  if (next == entries_.end() || next == entries_.begin() || get_end_lsn(std::prev(next)) != start_lsn)
    return false;
  entries_.emplace(start_lsn, Entry{end_lsn});
  update_start_lsn();
  return true;
}

Result<> SegmentSet::quarantine_segments(Lsn lsn) {
  for (const SegmentRange& segment : list_ranges(Lsn::max())) {
    if (segment.end_lsn <= lsn) continue;
    const std::filesystem::path path = get_path(segment.name);
    const std::filesystem::path kept_path = fmt::format("{}.damaged-at-{}", path.native(), lsn);
    if (segment.name.start_lsn > lsn) {
      SITELOG_RETURN_IF_ERROR(file_system_.rename_file(path, kept_path));
      continue;
    }
    SITELOG_RETURN_IF_ERROR(replace_by_copy(path, kept_path));
    close_segment(segment.name.start_lsn);
  }
  return file_system_.sync_directory(directory_);
}

// The original is the one that is kept, because its unreadable blocks may become readable again.
Result<> SegmentSet::replace_by_copy(const std::filesystem::path& path,
                                     const std::filesystem::path& kept_path) {
  const auto bytes = bad_block_reader_.read_whole_file(path);
  SITELOG_RETURN_IF_ERROR(bytes);
  const std::filesystem::path copy_path = directory_ / "quarantine-copy";
  const auto copy = file_system_.open_file(copy_path, env::OpenMode::kCreate, env::Caching::kBuffered);
  SITELOG_RETURN_IF_ERROR(copy);
  SITELOG_RETURN_IF_ERROR((*copy)->write(0, bytes->get_view()));
  (*copy)->sync();
  if (Result<> removed = file_system_.remove_file(kept_path);
      !removed && removed.error().code != ErrorCode::kNotFound)
    return removed;
  SITELOG_RETURN_IF_ERROR(file_system_.link_file(path, kept_path));
  SITELOG_RETURN_IF_ERROR(file_system_.sync_directory(directory_));
  return file_system_.rename_file(copy_path, path);
}

// Removes the newest first, with a sync after each, so that a crash leaves a prefix of the log.
Result<SegmentFile> SegmentSet::make_last_segment(Lsn lsn) {
  const std::lock_guard removal_lock(removal_mutex_);
  const auto get_last_name = [this] {
    const std::lock_guard lock(mutex_);
    return get_name(std::prev(entries_.end()));
  };
  if (lsn < get_start_lsn()) return make_error("lsn={} is below start_lsn={}", lsn, get_start_lsn());
  // An earlier attempt may have failed between a removal and its sync.
  SITELOG_RETURN_IF_ERROR(file_system_.sync_directory(directory_));
  while (get_last_name().start_lsn > lsn) SITELOG_RETURN_IF_ERROR(remove_file(get_last_name().start_lsn));

  const SegmentName name{get_last_name().start_lsn};
  if (get_last_name().end_lsn) SITELOG_RETURN_IF_ERROR(rename_segment(name));
  return file_system_.open_file(get_path(name), env::OpenMode::kReadWrite, env::Caching::kDirect)
      .map([&](const auto& file) {
        return SegmentFile{file, name.start_lsn, Lsn::max()};
      });
}

Result<bool> SegmentSet::remove_segment(Lsn start_lsn) {
  const std::lock_guard removal_lock(removal_mutex_);
  if (!pin_.expired()) return false;
  std::optional<SegmentName> predecessor_name;
  {
    const std::lock_guard lock(mutex_);
    const auto entry = entries_.find(start_lsn);
    if (entry == entries_.end() || std::next(entry) == entries_.end()) return true;
    if (entry != entries_.begin() && !std::prev(entry)->second.named_end_lsn) {
      predecessor_name = {std::prev(entry)->first, start_lsn};
    }
  }
  // The predecessor's end is durable in its name before the name that implied it disappears.
  SITELOG_RETURN_IF_ERROR(predecessor_name ? rename_segment(*predecessor_name)
                                           : file_system_.sync_directory(directory_));
  SITELOG_RETURN_IF_ERROR(remove_file(start_lsn));
  return true;
}

std::shared_ptr<const void> SegmentSet::pin_segments() {
  const std::lock_guard removal_lock(removal_mutex_);
  std::shared_ptr<const void> pin = pin_.lock();
  if (!pin) pin_ = pin = std::make_shared<char>();
  return pin;
}

Lsn SegmentSet::get_end_lsn(EntryMap::const_iterator entry) const {
  const auto next = std::next(entry);
  return next == entries_.end() ? Lsn::max() : entry->second.named_end_lsn.value_or(next->first);
}

Result<SegmentSet::EntryMap::iterator> SegmentSet::find_entry(Lsn lsn) {
  const auto next = entries_.upper_bound(lsn);
  if (next == entries_.begin() || lsn >= get_end_lsn(std::prev(next))) {
    return make_error("the log at lsn={} was trimmed; start_lsn={}", lsn, get_start_lsn());
  }
  return std::prev(next);
}

Result<> SegmentSet::rename_segment(const SegmentName& new_name) {
  {
    const std::lock_guard name_lock(name_mutex_);
    std::unique_lock lock(mutex_);
    const auto entry = entries_.find(new_name.start_lsn);
    const std::filesystem::path old_path = get_path(get_name(entry));
    lock.unlock();
    SITELOG_RETURN_IF_ERROR(file_system_.rename_file(old_path, get_path(new_name)));
    lock.lock();
    entry->second.named_end_lsn = new_name.end_lsn;
  }
  return file_system_.sync_directory(directory_);
}

Result<> SegmentSet::remove_file(Lsn start_lsn) {
  std::unique_lock lock(mutex_);
  const auto entry = entries_.find(start_lsn);
  const std::filesystem::path path = get_path(get_name(entry));
  lock.unlock();
  // Freeing the blocks is slow and happens at the last close, which this reference moves out of the locks.
  const auto last_reference = file_system_.open_file(path, env::OpenMode::kRead, env::Caching::kDirect);
  {
    const std::lock_guard name_lock(name_mutex_);
    Result<> removed = file_system_.remove_file(path);
    if (!removed && removed.error().code != ErrorCode::kNotFound) return removed;
    const std::lock_guard entries_lock(mutex_);
    const auto next = entries_.erase(entry);
    if (next != entries_.end()) start_lsn_ = std::max(get_start_lsn(), next->first);
  }
  return file_system_.sync_directory(directory_);
}

}  // namespace sitelog::log
