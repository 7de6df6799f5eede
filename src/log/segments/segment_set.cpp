#include "log/segments/segment_set.h"

#include <utility>

#include "base/check.h"
#include "base/mutation.h"

namespace sitelog::log {

SegmentSet::SegmentSet(env::FileSystem& file_system, std::filesystem::path directory,
                       const std::vector<SegmentName>& names, std::size_t max_open_count)
    : file_system_(file_system), directory_(std::move(directory)), max_open_count_(max_open_count) {
  for (const SegmentName& name : names)
    entries_.emplace_hint(entries_.end(), name.start_lsn, Entry{name.end_lsn});
  if (!entries_.empty()) update_start_lsn(std::prev(entries_.end()));
}

void SegmentSet::update_start_lsn(EntryMap::const_iterator first) {
  while (first != entries_.begin() && get_end_lsn(std::prev(first)) == first->first) --first;
  start_lsn_ = first->first;
}

Lsn SegmentSet::get_last_start_lsn() const {
  const std::lock_guard lock(mutex_);
  return entries_.rbegin()->first;
}

std::filesystem::path SegmentSet::find_path(Lsn lsn) {
  const std::lock_guard lock(mutex_);
  const auto entry = find_entry(lsn);
  SITELOG_CHECK(entry.has_value(), "{}", entry.error().message);
  return get_path(get_name(*entry));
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

Result<SegmentFile> SegmentSet::open_for_repair(Lsn lsn) {
  const std::lock_guard name_lock(name_mutex_);
  std::unique_lock lock(mutex_);
  const auto entry = find_entry(lsn);
  SITELOG_RETURN_IF_ERROR(entry);
  const std::filesystem::path path = get_path(get_name(*entry));
  const std::shared_ptr<env::File> old_file = std::exchange((*entry)->second.file, nullptr);
  const Lsn start_lsn = (*entry)->first;
  const Lsn end_lsn = get_end_lsn(*entry);
  lock.unlock();
  const auto exists = file_system_.has_file(path);
  SITELOG_RETURN_IF_ERROR(exists);
  const auto file = file_system_.open_file(path, *exists ? env::OpenMode::kReadWrite : env::OpenMode::kCreate,
                                           env::Caching::kDirect);
  SITELOG_RETURN_IF_ERROR(file);
  if (!*exists) SITELOG_RETURN_IF_ERROR(file_system_.sync_directory_or_abort(directory_));
  return SegmentFile{*file, start_lsn, end_lsn};
}

void SegmentSet::set_side_files(std::vector<SideFile> files) {
  const std::lock_guard lock(mutex_);
  side_files_ = std::move(files);
}

void SegmentSet::add_side_file(SideFile file) {
  const std::lock_guard lock(mutex_);
  side_files_.push_back(std::move(file));
}

// The segment comes first: a repair adds its old file to the side files before it replaces it.
std::vector<SegmentFile> SegmentSet::open_copies(Lsn lsn) {
  std::vector<SegmentFile> copies;
  if (const auto segment = open_segment(lsn)) copies.push_back(*segment);
  std::unique_lock lock(mutex_);
  const std::vector<SideFile> side_files = side_files_;
  lock.unlock();
  for (const SideFile& side_file : side_files) {
    const auto status = file_system_.get_file_status(side_file.path);
    if (!status || lsn < side_file.start_lsn || lsn >= side_file.start_lsn + status->byte_count) continue;
    if (const auto file = file_system_.open_file(side_file.path, env::OpenMode::kRead, env::Caching::kDirect))
      copies.push_back({*file, side_file.start_lsn, Lsn::max()});
  }
  return copies;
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

Result<> SegmentSet::insert_segment(const std::filesystem::path& path, Lsn start_lsn) {
  const std::lock_guard removal_lock(removal_mutex_);
  // Otherwise: a repair has written beyond the end in the name of a copied last segment. That end applies
  // once the segment has a successor, and hides those frames.
  if (!is_mutated("keep_end_of_last_segment")) SITELOG_RETURN_IF_ERROR(remove_end_from_last_name());
  const std::lock_guard name_lock(name_mutex_);
  std::unique_lock lock(mutex_);
  const auto entry = entries_.find(start_lsn);
  const SegmentName name = entry == entries_.end() ? SegmentName{start_lsn} : get_name(entry);
  lock.unlock();
  SITELOG_RETURN_IF_ERROR(file_system_.rename_file(path, get_path(name)));
  lock.lock();
  if (entries_.empty()) start_lsn_ = start_lsn;
  const std::shared_ptr<env::File> old_file = std::exchange(entries_[start_lsn].file, nullptr);
  lock.unlock();
  return file_system_.sync_directory_or_abort(directory_);
}

bool SegmentSet::fill_gap(Lsn start_lsn, Lsn end_lsn) {
  const std::lock_guard lock(mutex_);
  const auto next = entries_.find(end_lsn);
  if (next == entries_.end() || next == entries_.begin() || get_end_lsn(std::prev(next)) != start_lsn)
    return false;
  entries_.emplace(start_lsn, Entry{end_lsn});
  update_start_lsn(std::prev(entries_.end()));
  return true;
}

void SegmentSet::set_missing_ranges(const LsnRanges& ranges) {
  LsnRanges segments;
  const std::lock_guard lock(mutex_);
  for (auto entry = entries_.begin(); entry != entries_.end(); ++entry)
    segments.push_back({entry->first, get_end_lsn(entry)});
  missing_ranges_ = subtract_ranges(ranges, segments);
}

LsnRanges SegmentSet::get_missing_ranges() const {
  const std::lock_guard lock(mutex_);
  return missing_ranges_;
}

void SegmentSet::insert_missing_segment(LsnRange segment) {
  const std::lock_guard lock(mutex_);
  SITELOG_CHECK(contains_range(missing_ranges_, segment), "the log from lsn={} to lsn={} is not missing",
                segment.begin, segment.end);
  missing_ranges_ = subtract_ranges(missing_ranges_, {segment});
  const auto entry = entries_.emplace(segment.begin, Entry{segment.end}).first;
  if (segment.end == get_start_lsn()) update_start_lsn(entry);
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
  SITELOG_RETURN_IF_ERROR(file_system_.sync_directory_or_abort(directory_));
  while (get_last_name().start_lsn > lsn) SITELOG_RETURN_IF_ERROR(remove_file(get_last_name().start_lsn));

  SITELOG_RETURN_IF_ERROR(remove_end_from_last_name());
  const SegmentName name = get_last_name();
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
    if (entry != entries_.begin() &&
        std::prev(entry)->second.named_end_lsn.value_or(Lsn::max()) > start_lsn) {
      predecessor_name = {std::prev(entry)->first, start_lsn};
    }
  }
  // Otherwise: the predecessor's file is lost and no member has that log, so every later trim fails to rename
  // it.
  if (predecessor_name) SITELOG_RETURN_IF_ERROR(recreate_lost_file(predecessor_name->start_lsn));
  // The predecessor's end is durable in its name before the name that implied it disappears.
  SITELOG_RETURN_IF_ERROR(predecessor_name ? rename_segment(*predecessor_name)
                                           : file_system_.sync_directory_or_abort(directory_));
  SITELOG_RETURN_IF_ERROR(remove_file(start_lsn));
  return true;
}

Result<> SegmentSet::shorten_segment(Lsn end_lsn) {
  const std::lock_guard removal_lock(removal_mutex_);
  std::unique_lock lock(mutex_);
  const auto entry = find_entry(end_lsn);
  if (!pin_.expired() || !entry || (*entry)->first == end_lsn || std::next(*entry) == entries_.end())
    return {};
  const Lsn start_lsn = (*entry)->first;
  lock.unlock();
  Result<> renamed = rename_segment({start_lsn, end_lsn});
  lock.lock();
  update_start_lsn(std::prev(entries_.end()));  // Also if only the sync has failed.
  return renamed;
}

std::shared_ptr<const void> SegmentSet::pin_segments() {
  const std::lock_guard removal_lock(removal_mutex_);
  std::shared_ptr<const void> pin = pin_.lock();
  if (!pin) pin_ = pin = std::make_shared<char>();
  return pin;
}

Lsn SegmentSet::get_end_lsn(EntryMap::const_iterator entry) const {
  const auto next = std::next(entry);
  if (next == entries_.end()) return Lsn::max();
  return std::min(entry->second.named_end_lsn.value_or(next->first), next->first);
}

Result<SegmentSet::EntryMap::iterator> SegmentSet::find_entry(Lsn lsn) {
  const auto next = entries_.upper_bound(lsn);
  if (next == entries_.begin() || lsn >= get_end_lsn(std::prev(next))) {
    if (overlaps_range(missing_ranges_, {lsn, lsn + 1}))
      return make_error("this node has not copied the old log at lsn={} yet", lsn);
    return make_error("the log at lsn={} was trimmed; start_lsn={}", lsn, get_start_lsn());
  }
  return std::prev(next);
}

Result<> SegmentSet::remove_end_from_last_name() {
  std::unique_lock lock(mutex_);
  if (entries_.empty() || !entries_.rbegin()->second.named_end_lsn) return {};
  const SegmentName name{entries_.rbegin()->first};
  lock.unlock();
  return rename_segment(name);
}

Result<> SegmentSet::recreate_lost_file(Lsn start_lsn) {
  const Result<bool> exists = file_system_.has_file(find_path(start_lsn));
  SITELOG_RETURN_IF_ERROR(exists);
  return *exists ? Result<>{} : open_for_repair(start_lsn).map([](const SegmentFile&) {});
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
  return file_system_.sync_directory_or_abort(directory_);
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
  return file_system_.sync_directory_or_abort(directory_);
}

}  // namespace sitelog::log
