// Finds out which log the objects of some locations hold now.
#pragma once

#include <map>
#include <set>
#include <stop_token>

#include "archive/format/branch.h"
#include "base/lsn_ranges.h"

namespace sitelog::archive {

// Returns the end of the last log object of `lineage` in any of `locations`, or the archive's start. A
// location that lags can end before the newest branch's base.
Result<Lsn> find_log_end(const Locations& locations, const std::vector<Branch>& lineage);

struct ScanOptions {
  std::size_t thread_count = 16;        // For the reads of headers. With 1, the caller's thread reads them.
  std::set<std::string> ignored_names;  // Objects whose content the caller has found damaged.
  std::stop_token stop_token;
  LsnRanges gaps;                   // Objects that end in these never counted, and are ignored.
  bool checks_object_size = false;  // One more request for each object reveals a truncated copy.
};

// A name states only an object's end, so only the headers reveal a missing object. Each call lists the names
// again, and reads only the headers that it has not cached. Not thread-safe.
class StoredLogScanner {
 public:
  explicit StoredLogScanner(Locations locations, ScanOptions options = {})
      : locations_(std::move(locations)), options_(std::move(options)) {}

  // Blocks. Returns the parts of `range` that are in objects with a valid header that the next object's hash
  // chain does not contradict. A failed request is an error, and never a missing part.
  Result<LsnRanges> list_stored_log(const std::vector<Branch>& lineage, LsnRange range);
  void evict_headers_below(Lsn lsn);

 private:
  struct Extent {
    Lsn start_lsn;
    std::uint64_t previous_chain = 0;  // The first bytes of the hash, as is the next member.
    std::uint64_t chain = 0;
  };
  using ObjectKey = std::pair<Lsn, BranchId>;  // With the end LSN.

  Result<std::vector<ObjectKey>> list_object_keys(const BranchRange& branch_range, LsnRange range) const;
  Result<Extent> read_extent(const ObjectKey& key) const;
  Result<> load_extents(const std::vector<ObjectKey>& keys);

  const Locations locations_;
  const ScanOptions options_;
  std::map<ObjectKey, Extent> extents_;
};

}  // namespace sitelog::archive
