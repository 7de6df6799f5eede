#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "store/model/change.h"

namespace sitelog::store {

// A batch of keys and the versions that Database::read or Database::prefetch loaded for them. It owns copies
// of both. Reuse it: clear() keeps the capacity. One set may serve many requests. Not thread-safe, but it may
// be handed from one thread to another.
class ReadSet {
 public:
  using Index = std::uint32_t;

  // What a load must provide for a key.
  enum class Need : std::uint8_t {
    kValue,
    kPresence,  // A loaded value may be empty instead of its bytes.
    kNothing,   // The key is only overwritten, so its version must not be read.
  };

  void clear();

  // Returns the key's index; indexes count up from 0. Duplicates are allowed.
  Index add_key(Key key, Need need = Need::kValue);

  Index get_key_count() const { return static_cast<Index>(slots_.size()); }
  std::size_t get_byte_count() const { return keys_.size() + values_.size(); }
  // The bytes of the Need::kPresence values that the last load read from the storage, which may copy them.
  std::size_t get_discarded_byte_count() const { return discarded_byte_count_; }

  // The view is valid until the next add_key or clear.
  Key get_key(Index index) const;

  // Returns whether the last read or prefetch covered this key. After LoadStatus::kWouldBlock, the requests
  // whose keys are all loaded may proceed.
  bool is_loaded(Index index) const { return slots_[index].state != State::kUnloaded; }

  // The following three require Database::read.

  // Requires is_loaded(index). The view is valid until the next read, prefetch or clear.
  Version get_version(Index index) const;
  void load_version(Index index, Version& version) const;  // The same, in place.

  // Returns the LSN of the key's newest version if that was replayed but not visible, else Lsn{}.
  Lsn get_uncommitted_lsn(Index index) const { return uncommitted_lsns_[index]; }

  // Every version is the key's state at this position.
  Position get_position() const { return position_; }

  // A load fails with LoadStatus::kTooLarge instead of copying more value bytes than this, or than a lower
  // limit. A non-blocking load also stops, with LoadStatus::kWouldBlock, once it has discarded more.
  static constexpr std::size_t kMaxValueByteCount = 128 * kMiB;
  void set_max_value_bytes(std::size_t byte_count) { max_value_bytes_ = byte_count; }

 private:
  friend class Loader;
  friend class Transaction;
  friend class WriteTracker;

  enum class State : std::uint8_t { kUnloaded, kInTail, kAbsent, kPresent };

  static constexpr std::uint32_t kNoVersion = UINT32_MAX;

  // The core thread loads each slot from another core's cache, and needs no version for most of them.
  struct Slot {
    std::uint64_t hash = 0;
    std::uint32_t key_offset = 0;
    std::uint32_t key_size = 0;
    std::uint32_t version_index = kNoVersion;  // In versions_. An absent key without a position has none.
    KeySpace space = KeySpace::kMeta;
    State state = State::kUnloaded;
    Need need = Need::kValue;
  };
  struct LoadedVersion {
    std::uint32_t value_offset = 0;
    std::uint32_t value_size = 0;
    Position position;
    PayloadReference payload;
  };

  void clear_versions();
  // Returns false, and changes nothing, if the value would exceed max_value_bytes_.
  [[nodiscard]] bool set_version(Slot& slot, const Version& version);

  std::vector<Slot> slots_;
  std::string keys_;
  std::vector<LoadedVersion> versions_;
  std::string values_;
  std::vector<Lsn> uncommitted_lsns_;  // One for each slot, after Database::read.
  std::size_t discarded_byte_count_ = 0;
  std::size_t max_value_bytes_ = kMaxValueByteCount;
  bool is_tracked_ = false;  // See WriteTracker.
  Position position_;  // After a prefetch: the applied position that the loaded versions are not older than.
};

}  // namespace sitelog::store
