// The blocking steps of an upload.
#pragma once

#include <string>
#include <vector>

#include "archive/format/log_object.h"
#include "archive/state/archive_state.h"

namespace sitelog::archive {

// The uploads in progress at once. It bounds the memory and the jobs.
inline constexpr std::size_t kMaxUploadCount = 12;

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

// Uploads `object` and reads it back. Fails unless the location then still has `location_id`, and the object
// that ends at `counted_lsn`.
Result<> upload_counted_object(ObjectStore& store, const std::string& location_id, const ArchiveState& state,
                               Lsn counted_lsn, const EncodedLogObject& object);

// Returns the end LSNs of up to `max_count` objects of one branch that follow `start_lsn`, from the first of
// `locations` that has any.
Result<std::vector<Lsn>> list_source_objects(const Locations& locations, const ArchiveState& state,
                                             Lsn start_lsn, std::size_t max_count);

}  // namespace sitelog::archive
