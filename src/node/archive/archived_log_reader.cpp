#include "node/archive/archived_log_reader.h"

#include <algorithm>

#include "archive/state/archive_state.h"
#include "base/system.h"
#include "base/text.h"
#include "base/timing.h"

namespace sitelog::node {
namespace {

// After a read that took this long and failed, the others fail at once for as long. Otherwise each queued
// read would wait for the timeouts of all those before it.
constexpr Duration kSlowFailureDuration = 1s;

// A request costs a round trip, so a scan of the log takes at least this much at a time.
constexpr std::size_t kMinScanBytes = kMiB;

}  // namespace

ArchivedLogReader::ArchivedLogReader(const store::Database& database,
                                     const std::vector<archive::SiteLocation>& locations)
    : database_(database) {
  for (const archive::SiteLocation& location : locations) locations_.push_back(location.store);
}

Lsn ArchivedLogReader::find_archived_lsn(Lsn lsn) const {
  const Result<archive::VisibleState> loaded = archive::read_archive_state(database_);
  if (!loaded) return lsn;  // The read then fails, and does not claim that the log is gone.
  if (!loaded->state) return Lsn::max();
  const LsnRanges ranges = intersect_ranges(
      archive::list_object_ranges(*loaded->state, Lsn{loaded->state->head().lsn()}), {{lsn, Lsn::max()}});
  return ranges.empty() ? Lsn::max() : ranges.front().begin;
}

Result<archive::ArchiveReader*> ArchivedLogReader::find_reader(Lsn lsn) const {
  const Result<archive::VisibleState> loaded = archive::read_archive_state(database_);
  SITELOG_RETURN_IF_ERROR(loaded);
  if (!loaded->state) return make_error("the log has no trim record");
  if (locations_.empty()) return make_error("this node's configuration file has no [[archive]] table");
  const archive::BranchId branch =
      archive::make_branch(*loaded->state, archive::find_branch_index(*loaded->state, lsn)).id;
  const std::lock_guard lock(mutex_);
  if (retry_time_ != TimePoint{} && get_time() < retry_time_)
    return wrap_error(timeout_error_, "another read has just failed");
  return &readers_.try_emplace(branch, locations_, branch).first->second;
}

template <class Value, class Read>
Result<Value> ArchivedLogReader::run_read(Lsn lsn, Read read) const {
  ++read_count_;
  const TimePoint start_time = get_time();
  Result<Value> result = find_reader(lsn).and_then(read);
  if (result) return result;
  ++failed_read_count_;
  if (const TimePoint now = get_time(); now - start_time >= kSlowFailureDuration) {
    const std::lock_guard lock(mutex_);
    timeout_error_ = result.error();
    retry_time_ = now + kSlowFailureDuration;
  }
  return make_error("no archive supplies LSN {}: {}", lsn, make_printable(result.error().message));
}

Result<SharedBytes> ArchivedLogReader::read_bytes(Lsn lsn, std::size_t byte_count) const {
  return run_read<SharedBytes>(
      lsn, [&](archive::ArchiveReader* reader) { return reader->read_bytes(lsn, byte_count); });
}

Result<std::vector<log::Frame>> ArchivedLogReader::read_frames(Lsn lsn, std::size_t max_bytes) const {
  return run_read<std::vector<log::Frame>>(lsn, [&](archive::ArchiveReader* reader) {
    return reader->read_frames(
        lsn, max_bytes < archive::kLogBlockBytes ? max_bytes : std::max(max_bytes, kMinScanBytes));
  });
}

bool ArchivedLogReader::cancel_requests() const {
  return std::ranges::all_of(locations_, &archive::ObjectStore::cancel_requests);
}

}  // namespace sitelog::node
