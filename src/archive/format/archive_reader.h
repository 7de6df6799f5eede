#pragma once

#include <functional>
#include <map>
#include <mutex>

#include "archive/format/branch.h"
#include "archive/format/log_object.h"
#include "archive/store/object_store.h"

namespace sitelog::archive {

// Reads the log of one branch and its ancestors. It returns only verified bytes, and tries the next location
// after any failure. If all fail, the error names each cause, and has ErrorCode::kNotFound only if every
// location works and lacks that log. Thread-safe. Every call but the constructor blocks.
class ArchiveReader {
 public:
  ArchiveReader(Locations locations, const BranchId& branch);

  // Returns exactly `byte_count` bytes of log, such as a payload. Fetches only their blocks.
  Result<SharedBytes> read_bytes(Lsn lsn, std::size_t byte_count);
  // Returns consecutive frames of one object, starting with the frame that holds the byte at `lsn`. It
  // returns at least one, and no further one that ends beyond `lsn + max_bytes`.
  Result<std::vector<log::Frame>> read_frames(Lsn lsn, std::size_t max_bytes);
  // Returns the whole object that holds the byte at `lsn`, after checking its content hash too.
  Result<LogObject> read_object(Lsn lsn);
  // Returns only its header.
  Result<LogObjectHeader> read_header(Lsn lsn);

  // Returns the branch, its parent and so on. The archived log starts at the last one's `base_lsn`.
  Result<std::vector<Branch>> load_lineage();
  const Locations& get_locations() const { return locations_; }

 private:
  using IndexPointer = std::shared_ptr<const LogObjectIndex>;
  using ObjectVisitor = std::function<Result<>(ObjectStore&, const std::string& name, const LogObjectIndex&)>;

  struct LocationState {
    std::map<Lsn, IndexPointer> indexes;  // A cache, by end LSN.
    TimePoint penalty_end_time;           // A location that failed is tried last until then.
  };

  // Calls `visit` for each location's object that holds `lsn`, until it succeeds.
  Result<> visit_object(Lsn lsn, const ObjectVisitor& visit);
  Result<> visit_copy(std::size_t location_index, const BranchId& branch, Lsn lsn,
                      const ObjectVisitor& visit);
  Result<IndexPointer> load_index(std::size_t location_index, const BranchId& branch, Lsn lsn);
  Result<BranchId> find_branch(Lsn lsn);
  std::vector<std::size_t> order_locations();

  const Locations locations_;
  const BranchId branch_;
  std::mutex mutex_;
  std::vector<Branch> lineage_;  // The part that was needed so far.
  std::vector<LocationState> states_;
};

// Returns the verified header and block index of the object that ends at `end_lsn`.
Result<LogObjectIndex> read_log_object_index(ObjectStore& store, const BranchId& branch, Lsn end_lsn);

// Returns the end LSNs of the first `max_count` objects of `branch` that end after `lsn`.
Result<std::vector<Lsn>> list_log_objects(ObjectStore& store, const BranchId& branch, Lsn lsn,
                                          std::size_t max_count);

// Returns the highest end LSN of the objects of `branch`, or 0. Objects before the last can be missing.
Result<Lsn> find_last_log_object(ObjectStore& store, const BranchId& branch);

}  // namespace sitelog::archive
