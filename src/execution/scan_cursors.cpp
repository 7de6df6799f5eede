#include "execution/scan_cursors.h"

#include <algorithm>

namespace sitelog::execution {
namespace {

constexpr std::uint64_t kMaxCursor = (std::uint64_t{1} << 53) - 1;  // JavaScript clients use a double.

}  // namespace

std::optional<ScanCursors::Continuation> ScanCursors::find_cursor(std::uint64_t cursor, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  for (Scan& scan : scans_) {
    for (const Page& page : scan.pages) {
      if (page.cursor != cursor) continue;
      scan.use_time = now;
      return Continuation{scan.space, scan.snapshot, page.start_name};
    }
  }
  return std::nullopt;
}

std::optional<std::uint64_t> ScanCursors::add_cursor(std::uint64_t used_cursor, Continuation next,
                                                     TimePoint now) {
  const std::scoped_lock lock(mutex_);
  auto scan = std::ranges::find(scans_, next.snapshot, &Scan::snapshot);
  if (scan == scans_.end()) {
    if (!make_space(now)) return std::nullopt;
    scan = scans_.insert(scans_.end(), Scan{next.space, std::move(next.snapshot)});
  }
  scan->use_time = now;
  scan->is_finished = false;
  std::vector<Page>& pages = scan->pages;
  if (const auto page = std::ranges::find(pages, next.start_name, &Page::start_name); page != pages.end())
    return page->cursor;
  if (pages.size() == kMaxPageCount)
    pages.erase(pages.begin() + (pages.front().cursor == used_cursor ? 1 : 0));
  pages.push_back(
      {std::uniform_int_distribution<std::uint64_t>(1, kMaxCursor)(random_), std::move(next.start_name)});
  return pages.back().cursor;
}

void ScanCursors::finish_scan(const Continuation& start) {
  const std::scoped_lock lock(mutex_);
  const auto scan = std::ranges::find(scans_, start.snapshot, &Scan::snapshot);
  if (scan == scans_.end()) return;
  scan->is_finished =
      std::ranges::none_of(scan->pages, [&](const Page& page) { return page.start_name > start.start_name; });
}

void ScanCursors::expire_scans(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  scans_.remove_if([&](const Scan& scan) { return now - scan.use_time >= kIdleTimeout; });
}

bool ScanCursors::make_space(TimePoint now) {
  while (true) {
    std::size_t snapshot_bytes = 0;
    for (const Scan& scan : scans_) snapshot_bytes += scan.snapshot->get_memory_bytes();
    if (scans_.size() < kMaxScanCount && snapshot_bytes < kMaxSnapshotBytes) return true;
    const auto oldest = std::ranges::min_element(
        scans_, {}, [](const Scan& scan) { return std::pair(!scan.is_finished, scan.use_time); });
    if (!oldest->is_finished && now - oldest->use_time < kEvictionTimeout) return false;
    scans_.erase(oldest);
  }
}

}  // namespace sitelog::execution
