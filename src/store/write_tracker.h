#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string>
#include <utility>

#include "store/read_set.h"

namespace sitelog::store {

class Database;

// Keeps the prefetch of one ReadSet from becoming stale, however long it takes and however much is written
// meanwhile: it copies the newest version of each of the set's keys that a Transaction commits. Core thread
// only, and it must not outlive the executing epoch.
//
// Invariant: a key's newest version is the recorded one or, if there is none, the one that was the newest at
// construction. So any Database::prefetch that starts later, once no frame is open, loads the others right.
class WriteTracker {
 public:
  // Makes each later prefetch of `keys` copy the versions that are in the tail too.
  WriteTracker(Database& database, ReadSet& keys);
  ~WriteTracker();
  WriteTracker(const WriteTracker&) = delete;
  WriteTracker& operator=(const WriteTracker&) = delete;

  void record_write(Key key, std::uint64_t hash, const Version& version);

  // Makes `keys`, the completely loaded set, valid at the end of the log. Returns false if the recorded
  // values have exceeded the set's limit of value bytes.
  [[nodiscard]] bool update_versions(ReadSet& keys) const;

 private:
  struct TrackedHash {
    bool needs_value = false;
    bool is_written = false;
  };
  struct RecordedVersion {
    std::optional<std::string> value;
    Position position;
    PayloadReference payload;
  };

  Database& database_;
  const std::size_t max_value_bytes_;
  absl::flat_hash_map<std::uint64_t, TrackedHash> hashes_;
  absl::flat_hash_map<std::pair<KeySpace, std::string>, RecordedVersion> versions_;
  Lsn last_write_lsn_;           // Of any key.
  std::size_t value_bytes_ = 0;  // Of versions_. Once it exceeds max_value_bytes_, nothing more is recorded.
};

}  // namespace sitelog::store
