#pragma once

#include <array>
#include <limits>
#include <memory_resource>
#include <optional>
#include <vector>

#include "base/result.h"
#include "log/frame.h"
#include "store/model/change.h"
#include "store/read_set.h"

namespace sitelog::store {

class Database;
class Tail;
class WriteTracker;

// The executor's view of the newest state, committed or not, and its buffered writes. Never blocks.
// Reuse one object: commit and abort start the next transaction and keep the capacity.
// Core thread only, between Database::start_executing and Database::stop_executing.
class Transaction {
 public:
  explicit Transaction(Database& database);

  // Starts loading what hint_keys reads into the CPU cache. Optional.
  static void hint_slots(const ReadSet& keys, ReadSet::Index first_index, ReadSet::Index count);
  // Starts loading the tail's index entries for these keys into the CPU cache. Optional. It pays most for
  // about 64 keys at a time, just before their transactions.
  void hint_keys(const ReadSet& keys, ReadSet::Index first_index, ReadSet::Index count) const;
  // Starts loading the entries that those index entries point to. Optional.
  void hint_versions(const ReadSet& keys, ReadSet::Index first_index, ReadSet::Index count) const;

  // Returns the newest version of a prefetched key, including this transaction's own writes (those have
  // kPendingPosition). Returns nullopt if the prefetch is stale or did not load the key: abort, repeat
  // Database::prefetch and run the transaction again. The view is valid until commit or abort.
  std::optional<Version> get(const ReadSet& keys, ReadSet::Index index);
  // The same without a copy of the result. Returns false, and leaves `version` unchanged, instead of nullopt.
  [[nodiscard]] bool load_version(const ReadSet& keys, ReadSet::Index index, Version& version);

  // WATCH: returns whether another transaction wrote or deleted the key after `lsn`, or nullopt as `get`
  // does. `lsn` is a visible LSN of this Database. Never misses a change of a key-value key. For an absent
  // key and an `lsn` that has left the tail, it may also report the deletion of another key with a similar
  // hash.
  std::optional<bool> has_changed_since(const ReadSet& keys, ReadSet::Index index, Lsn lsn);

  // Copies `key` and `value`. The bytes of `payload` must stay valid until commit or abort. A write that
  // exceeds a limit in change.h makes commit fail.
  void put(Key key, std::string_view value, Payload payload = {});
  // The same for a key of `keys`, whose hash is known.
  void put(const ReadSet& keys, ReadSet::Index index, std::string_view value, Payload payload = {});
  // Returns memory that is valid until commit or abort, in which a value can be encoded for put_allocated.
  char* allocate_bytes(std::size_t byte_count) {
    return static_cast<char*>(bytes_.allocate(byte_count, /*alignment=*/1));
  }
  // The same as put without a copy of `value`.
  void put_allocated(const ReadSet& keys, ReadSet::Index index, std::string_view value,
                     const Payload& payload);
  void remove(Key key);
  void remove(const ReadSet& keys, ReadSet::Index index);

  // Logs that the payloads at addresses below `lsn` have expired, unless they already have. `index` is that
  // of kPayloadExpiryKey. Returns false if the prefetch is stale.
  [[nodiscard]] bool expire_payloads(const ReadSet& keys, ReadSet::Index index, Lsn lsn);

  // Returns the payload that this transaction attached to `key`, if any.
  Payload get_pending_payload(Key key) const;

  bool has_writes() const { return !changes_.empty() || limit_error_.has_value(); }

  // Returns the highest position among the versions that this transaction read. A reply that logs nothing
  // must wait until it is committed.
  Position get_dependency() const { return dependency_; }

  // Appends one record to `frame`, publishes the writes in the tail and returns their position. Requires
  // has_writes(). If a limit was exceeded, returns an error that names it and writes nothing.
  // `payload_source` is that of store::append_record.
  Result<Position> commit(log::FrameBuilder& frame, const PayloadSource& payload_source = {});

  void abort();

 private:
  static constexpr std::size_t kNoWrite = std::numeric_limits<std::size_t>::max();

  std::string_view copy_bytes(std::string_view bytes);
  // Returns the change of `key`, whose value and payload the caller sets, or null if a limit is exceeded.
  Change* add_write(Key key, std::uint64_t hash, std::size_t value_bytes, std::size_t payload_bytes);
  // Does not copy `value`.
  void put_value(Key key, std::uint64_t hash, std::string_view value, const Payload& payload);
  void remove_key(Key key, std::uint64_t hash);
  void hint_following_keys(const ReadSet& keys, ReadSet::Index index) const;
  void hint_inserts(std::size_t first_index) const;
  void report_limit(std::size_t key_bytes, std::size_t value_bytes, std::size_t payload_bytes);
  void index_writes();
  // Returns an index in changes_, or kNoWrite.
  std::size_t find_write(Key key, std::uint64_t hash) const;
  bool load_published_version(const ReadSet& keys, ReadSet::Index index, Version& version);

  Tail& tail_;
  const std::vector<WriteTracker*>& write_trackers_;
  std::vector<Change> changes_;        // At most one for each key.
  std::vector<std::uint64_t> hashes_;  // Of their keys.
  std::uint64_t hash_bits_ = 0;        // Bit `hash % 64` is set for each of them.
  // A hash table with linear probing of 1 + an index in changes_, or 0. Empty unless the transaction is too
  // large for a linear search. With 4 bytes a slot, it stays in the CPU cache.
  std::vector<std::uint32_t> write_table_;
  std::array<std::byte, 16 * kKiB> first_bytes_;
  std::pmr::monotonic_buffer_resource bytes_{first_bytes_.data(),
                                             first_bytes_.size()};  // Copies of keys and values.
  std::size_t byte_count_ = 0;                                      // Counted against kMaxTransactionBytes.
  std::optional<Error> limit_error_;
  Position dependency_;
  std::size_t load_count_ = 0;
};

}  // namespace sitelog::store
