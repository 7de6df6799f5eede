// The blocking steps of an upload.
#pragma once

#include <string>
#include <vector>

#include "archive/format/log_object.h"
#include "archive/state/archive_state.h"

namespace sitelog::archive {

// The uploads in progress at once. It bounds the memory and the jobs.
inline constexpr std::size_t kMaxUploadCount = 12;

struct SiteLocation {
  std::string site;
  std::shared_ptr<ObjectStore> store;
};

ArchivePoint make_end_point(const LogObjectHeader& header);

// Returns the id that is stored in the location, or an empty string if there is none. With `new_id`, it
// stores that if there is none.
Result<std::string> load_location_id(ObjectStore& store, std::optional<std::uint64_t> new_id = {});

// Uploads what a restore needs besides the log: every branch of `state`, and `record`.
Result<> upload_history(ObjectStore& store, const ArchiveState& state,
                        const consensus::ClusterRecord& record);

// Returns `end` if the location has the object that ends there. Otherwise the location is an older copy of
// the one that was counted, and the result is an earlier point up to which it is complete.
Result<ArchivePoint> find_stored_end(ObjectStore& store, const ArchiveState& state, const ArchivePoint& end);

struct ObjectCheck {
  LsnRanges missing_log;
  std::optional<ArchivePoint> rewound_end;  // An object boundary before the missing log, if there is any.
};
// Looks for the objects that `state` expects in `range`. Fails unless the location has `location_id`.
// `thread_count` is as in ScanOptions.
Result<ObjectCheck> check_objects(ObjectStore& store, const std::string& location_id,
                                  const ArchiveState& state, LsnRange range, std::size_t thread_count);

// Uploads `object` and reads it back. Fails unless the location then still has `location_id`, and the object
// that ends at `counted_lsn`.
Result<> upload_counted_object(ObjectStore& store, const std::string& location_id, const ArchiveState& state,
                               Lsn counted_lsn, const EncodedLogObject& object);

struct SourceQuery {
  Lsn start_lsn;
  std::size_t max_count = 1;
  // If set, the search reads whole objects, and the first must continue this chain.
  std::optional<Sha256> previous_chain;
};
struct SourceObjects {
  std::vector<Lsn> end_lsns;  // Of consecutive objects of one branch, from SourceQuery::start_lsn on.
  consensus::SurvivingObjects surviving_objects;  // Set if there are none.
  std::string errors;                             // Of the locations that did not answer.
};
// Searches all `locations`, also for objects beyond the head, which were uploaded but have not counted.
SourceObjects find_source_objects(const Locations& locations, const ArchiveState& state,
                                  const SourceQuery& query);

}  // namespace sitelog::archive
