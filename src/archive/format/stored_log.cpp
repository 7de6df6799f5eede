#include "archive/format/stored_log.h"

#include <algorithm>
#include <atomic>
#include <future>
#include <ranges>

#include "archive/format/archive_reader.h"
#include "archive/format/object_download.h"
#include "base/encoding.h"
#include "base/threads.h"

namespace sitelog::archive {
namespace {

constexpr std::size_t kListedObjectCount = 1000;

std::uint64_t shorten_hash(const Sha256& hash) { return load_value<std::uint64_t>(view_bytes(hash).data()); }

Result<> check_object_size(ObjectStore& store, const LogObjectIndex& index) {
  const std::uint64_t byte_count = index.blocks.back().offset + index.blocks.back().stored_bytes;
  const Result<SharedBytes> last_byte =
      store.read_range(format_log_object_name(index.header.branch, index.header.end_lsn), byte_count - 1, 1);
  SITELOG_RETURN_IF_ERROR(last_byte);
  if (!last_byte->empty()) return {};
  return make_error(ErrorCode::kCorruption, "it is shorter than {} bytes", byte_count);
}

}  // namespace

Result<Lsn> find_log_end(const Locations& locations, const std::vector<Branch>& lineage) {
  const std::vector<BranchRange> ranges = list_branch_ranges(lineage, Lsn::max());
  for (const BranchRange& range : std::views::reverse(ranges)) {
    Lsn end_lsn;
    for (const auto& store : locations) {
      const Result<Lsn> last_lsn = find_last_log_object(*store, range.branch.id);
      if (!last_lsn) return wrap_error(last_lsn.error(), "{}", store->get_url());
      end_lsn = std::max(end_lsn, *last_lsn);
    }
    if (end_lsn > range.branch.base_lsn) return std::min(end_lsn, range.end_lsn);
  }
  return lineage.back().base_lsn;
}

Result<LsnRanges> StoredLogScanner::list_stored_log(const std::vector<Branch>& lineage, LsnRange range) {
  if (range.begin >= range.end) return LsnRanges{};
  std::vector<ObjectKey> keys;
  for (const BranchRange& branch_range : list_branch_ranges(lineage, Lsn::max())) {
    if (branch_range.end_lsn <= range.begin || branch_range.branch.base_lsn > range.end) continue;
    const Result<std::vector<ObjectKey>> listed = list_object_keys(branch_range, range);
    SITELOG_RETURN_IF_ERROR(listed);
    keys.insert(keys.end(), listed->begin(), listed->end());
  }
  SITELOG_RETURN_IF_ERROR(load_extents(keys));

  LsnRanges stored;
  const Extent* next = nullptr;
  for (const ObjectKey& key : std::views::reverse(keys)) {
    const auto entry = extents_.find(key);
    if (entry == extents_.end()) continue;
    const Lsn end_lsn = key.first;
    // Otherwise: an object that never counted, or an altered one, passes for log, and the restore fails on
    // it.
    if (next != nullptr && end_lsn >= next->start_lsn &&
        (end_lsn != next->start_lsn || entry->second.chain != next->previous_chain))
      continue;
    next = &entry->second;
    stored.push_back({next->start_lsn, end_lsn});
  }
  std::ranges::reverse(stored);
  return intersect_ranges(merge_ranges(stored), {range});
}

void StoredLogScanner::evict_headers_below(Lsn lsn) {
  extents_.erase(extents_.begin(), extents_.lower_bound({lsn, BranchId{}}));
}

// Includes the first object that ends after `range`, because it vouches for the one before it.
Result<std::vector<StoredLogScanner::ObjectKey>> StoredLogScanner::list_object_keys(
    const BranchRange& branch_range, LsnRange range) const {
  const BranchId& branch = branch_range.branch.id;
  std::set<ObjectKey> keys;
  for (const auto& store : locations_) {
    const Lsn last_lsn = std::min(range.end, branch_range.end_lsn);
    for (Lsn lsn = std::max(range.begin, branch_range.branch.base_lsn); lsn <= last_lsn;) {
      if (options_.stop_token.stop_requested()) return make_error("the scan of the archive was cancelled");
      const Result<std::vector<Lsn>> end_lsns = list_log_objects(*store, branch, lsn, kListedObjectCount);
      if (!end_lsns) return wrap_error(end_lsns.error(), "{}", store->get_url());
      for (const Lsn end_lsn : *end_lsns) {
        if (lsn <= last_lsn && end_lsn <= branch_range.end_lsn &&
            !overlaps_range(options_.gaps, {Lsn{end_lsn - Lsn{1}}, end_lsn}) &&
            !options_.ignored_names.contains(format_log_object_name(branch, end_lsn)))
          keys.emplace(end_lsn, branch);
        lsn = end_lsn;
      }
      if (end_lsns->size() < kListedObjectCount) break;
    }
  }
  return std::vector(keys.begin(), keys.end());
}

Result<StoredLogScanner::Extent> StoredLogScanner::read_extent(const ObjectKey& key) const {
  const auto& [end_lsn, branch] = key;
  LocationErrors errors;
  for (const auto& store : locations_) {
    const Result<LogObjectIndex> index = read_log_object_index(*store, branch, end_lsn);
    const Result<> checked = index.and_then([&](const LogObjectIndex& value) {
      return options_.checks_object_size ? check_object_size(*store, value) : Result<>();
    });
    if (!checked) {
      errors.add_error(*store, checked.error());
      continue;
    }
    const LogObjectHeader& header = index->header;
    return Extent{header.start_lsn, shorten_hash(header.previous_chain),
                  shorten_hash(header.compute_chain())};
  }
  return errors.make_merged_error(format_log_object_name(branch, end_lsn));
}

Result<> StoredLogScanner::load_extents(const std::vector<ObjectKey>& keys) {
  std::vector<ObjectKey> new_keys;
  std::ranges::copy_if(keys, std::back_inserter(new_keys),
                       [&](const ObjectKey& key) { return !extents_.contains(key); });
  std::vector<std::optional<Extent>> extents(new_keys.size());
  std::atomic<std::size_t> next_index = 0;
  const auto read_extents = [&]() -> Result<> {
    for (std::size_t index = 0; (index = next_index++) < new_keys.size();) {
      if (options_.stop_token.stop_requested()) return make_error("the scan of the archive was cancelled");
      const Result<Extent> extent = read_extent(new_keys[index]);
      if (extent) extents[index] = *extent;
      if (extent || is_missing_or_damaged(extent.error())) continue;
      next_index = new_keys.size();
      return tl::unexpected(extent.error());
    }
    return {};
  };
  std::vector<std::future<Result<>>> jobs;
  for (std::size_t count = 1; count < std::min(options_.thread_count, new_keys.size()); ++count)
    jobs.push_back(std::async(kAsyncIfPossible, read_extents));
  Result<> result = read_extents();
  for (std::future<Result<>>& job : jobs) {
    if (Result<> job_result = job.get(); !job_result) result = std::move(job_result);
  }
  // They stay cached after an error, so that repeated calls finish although some requests fail.
  for (std::size_t index = 0; index < new_keys.size(); ++index) {
    if (const std::optional<Extent>& extent = extents[index]) extents_.emplace(new_keys[index], *extent);
  }
  return result;
}

}  // namespace sitelog::archive
