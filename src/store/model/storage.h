// The ordered, persistent key-value store under the tail.
#pragma once

#include <algorithm>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "store/model/archive_coverage.h"
#include "store/model/change.h"
#include "store/model/key_ranges.h"

namespace sitelog::store {

enum class IoMode : std::uint8_t {
  kNonBlocking,    // Uses only memory and caches.
  kOpportunistic,  // The same, but skips a cache that mostly misses. For callers with a cheap fallback.
  kBlocking,
};

using sitelog::LsnRange;

// Written atomically with each batch.
struct StorageState {
  Position position;  // The storage holds exactly the effects of the log below it. A frame end.
  Lsn payload_expiry_lsn;
  std::vector<LsnRange> log_payload_ranges;  // Ascending; they cover the payloads that only the log holds.
  std::int64_t log_time_us = 0;              // At least the log time of every frame below `position`.
  std::uint64_t claim_id = 0;                // Of the frame that ends at `position`; 0 before release 0.4.0.
  ArchiveCoverage archive;                   // `log_payload_ranges` exclude its ranges.
  bool operator==(const StorageState&) const = default;
};

// Returns the log below `state.position` that a node must hold: for its payloads, or until it is archived.
inline LsnRanges list_required_ranges(const StorageState& state) {
  const Lsn hold_lsn = state.archive.hold_lsn.value_or(Lsn::max());
  if (hold_lsn >= state.position.lsn) return state.log_payload_ranges;
  return unite_ranges(state.log_payload_ranges, {{hold_lsn, state.position.lsn}});
}

struct Row {
  Key key;
  Version version;
};

struct StoredPayload {
  Lsn address;
  std::string_view bytes;
};

struct StorageBatch {
  // Ascending by key, without duplicates. A transfer with an id time is never changed or deleted.
  std::span<const Row> rows;
  std::span<const StoredPayload> payloads;  // Ascending by address.
  StorageState state;                       // Stored payloads below its payload_expiry_lsn are deleted.
};

inline std::span<const Row> get_space_rows(const StorageBatch& batch, KeySpace space) {
  return std::ranges::equal_range(batch.rows, space, {}, [](const Row& row) { return row.key.space; });
}

// Returns whether to continue. The views are valid only during the call.
using RowVisitor = std::function<bool(const Row&)>;
using PayloadVisitor = std::function<bool(const StoredPayload&)>;

// An immutable state of a Storage, which must outlive it. Thread-safe.
class StorageSnapshot : public std::enable_shared_from_this<StorageSnapshot> {
 public:
  using VersionVisitor = std::function<void(std::size_t key_index, const Version&)>;

  virtual ~StorageSnapshot() = default;

  // Calls `visit` for each key, present or absent, except in kNonBlocking mode those that are likely to need
  // I/O.
  virtual Result<> get_versions(std::span<const Key> keys, IoMode mode,
                                const VersionVisitor& visit) const = 0;

  // Visits the rows in ascending order. It spends no time on deleted rows beyond the end of `range`.
  virtual Result<> scan_range(KeySpace space, const KeyRange& range, const RowVisitor& visit) const = 0;
  Result<> scan(Key start, const RowVisitor& visit) const {
    return scan_range(start.space, {start.name}, visit);
  }

  // Returns a snapshot that is valid only for `space`, and so may hold less memory.
  virtual std::shared_ptr<const StorageSnapshot> select_space(KeySpace /*space*/) const {
    return shared_from_this();
  }
  // Returns this snapshot's share of the rows that it keeps in memory together with their other owners.
  virtual std::size_t get_memory_bytes() const { return 0; }
};

// By a number that is larger for newer files.
using DataFiles = std::map<std::uint64_t, std::filesystem::path>;

// Thread-safe, with at most one `write` at a time. After a crash it reopens in the state of some batch that
// is at least as new as get_durable_state().
class Storage {
 public:
  virtual ~Storage() = default;

  virtual StorageState get_applied_state() const = 0;
  virtual StorageState get_durable_state() const = 0;

  // Returns whether lookups are slow because a large account table or id filter is not in memory yet.
  virtual bool is_loading() const { return false; }

  // Atomic. After an error the state is unchanged, and the write may be repeated. Blocks while too many
  // earlier batches are not durable.
  virtual Result<> write(const StorageBatch& batch) = 0;

  // Blocks until every batch written so far is durable.
  virtual Result<> flush() = 0;

  // Must not run concurrently with `write`.
  virtual std::shared_ptr<const StorageSnapshot> create_snapshot() const = 0;

  virtual Result<std::optional<std::string>> read_payload(Lsn address) const = 0;

  // Visits the stored payloads from `start_address` in ascending order. Expired ones may be among them.
  virtual Result<> scan_payloads(Lsn start_address, const PayloadVisitor& visit) const = 0;

  // Returns the complete, immutable files that are in use. verify_store_file checks one.
  virtual DataFiles list_data_files() const = 0;

  // Blocks. Verifies the record of those files that the next open will read, if the store has one on the
  // disk.
  virtual Result<> verify_file_list() const { return {}; }

  // Creates `directory`, which must not exist, as a durable copy that opens as a Storage; returns its state.
  virtual Result<StorageState> create_checkpoint(const std::filesystem::path& directory) = 0;
};

}  // namespace sitelog::store
