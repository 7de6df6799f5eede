// The tail's versions, stored in log order.
#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>
#include <vector>

#include "base/mapped_memory.h"
#include "store/model/change.h"

namespace sitelog::store {

// A byte offset in the arena. Addresses only grow, except by truncation, and are multiples of 8. 0 is none.
using TailAddress = std::uint64_t;

// One version. The header is followed by a PayloadReference if there is one, the key and the value.
// Immutable once its frame is finished, except for `superseded_lsn`.
struct TailEntry {
  enum class Kind : std::uint8_t { kPadding, kDeletion, kValue, kValueWithPayload };

  TailAddress previous_address = 0;  // The key's previous version, which may have been evicted.
  std::atomic<Lsn> lsn;
  std::atomic<Lsn> superseded_lsn;  // An LSN in the frame of the key's next version, or Lsn::max().
  Epoch epoch{};
  std::uint32_t value_size = 0;
  std::uint16_t key_size = 0;
  KeySpace space = KeySpace::kMeta;
  Kind kind = Kind::kPadding;

  static Kind get_kind(const Version& version) {
    if (!version.value) return Kind::kDeletion;
    return version.payload.size == 0 ? Kind::kValue : Kind::kValueWithPayload;
  }
  static std::size_t get_key_offset(Kind kind) {
    return sizeof(TailEntry) + (kind == Kind::kValueWithPayload ? sizeof(PayloadReference) : 0);
  }
  static std::size_t compute_size(Kind kind, std::size_t key_size, std::size_t value_size) {
    return (get_key_offset(kind) + key_size + value_size + 7) & ~std::size_t{7};
  }

  std::size_t get_size() const { return compute_size(kind, key_size, value_size); }
  Lsn get_lsn() const { return lsn.load(std::memory_order_relaxed); }
  Lsn get_superseded_lsn() const { return superseded_lsn.load(std::memory_order_relaxed); }
  Key get_key() const {
    return {space, {reinterpret_cast<const char*>(this) + get_key_offset(kind), key_size}};
  }
  char* get_value_buffer() { return reinterpret_cast<char*>(this) + get_key_offset(kind) + key_size; }

  PayloadReference get_payload() const {
    return kind == Kind::kValueWithPayload ? *reinterpret_cast<const PayloadReference*>(this + 1)
                                           : PayloadReference{};
  }

  Version get_version() const {
    Version version;
    load_version(version);
    return version;
  }

  // Sets each field in place. Copying a Version that was just built would stall on store forwarding.
  void load_version(Version& version) const {
    version.value.reset();
    if (kind != Kind::kDeletion) version.value.emplace(get_key().name.data() + key_size, value_size);
    version.position.epoch = epoch;
    version.position.lsn = get_lsn();
    version.payload = get_payload();
  }
};

// A sequence of entries in fixed-size chunks, which are reused once every entry in them is evicted.
// One writer calls the non-const functions. Other threads may read entries that were published to them.
class TailArena {
 public:
  static constexpr std::uint64_t kChunkBytes = 4 * kMiB;
  static constexpr TailAddress kFirstAddress = kChunkBytes;

  // The live entries must never span more than `max_bytes`.
  TailArena(std::uint64_t max_bytes, bool use_huge_pages);

  TailAddress get_end_address() const { return end_address_.load(std::memory_order_relaxed); }

  TailEntry& get_entry(TailAddress address) const {
    return *reinterpret_cast<TailEntry*>(chunks_[(address / kChunkBytes) & chunk_mask_].get() +
                                         address % kChunkBytes);
  }

  // May overwrite the memory below `begin_address`, which no thread may read any more.
  TailAddress append(Key key, const Version& version, TailAddress previous_address,
                     TailAddress begin_address);

  // Any thread. While the arena grows, touches the memory of its next chunks, because the page faults of a
  // huge page would stop the writer for milliseconds on a virtual machine.
  void prepare_chunks();

  void truncate(TailAddress end_address) { end_address_.store(end_address, std::memory_order_relaxed); }

  // Calls visit(TailAddress, TailEntry&) in order. Both bounds are past values of get_end_address().
  template <class Visitor>
  void visit_entries(TailAddress begin_address, TailAddress end_address, Visitor visit) const {
    for (TailAddress address = begin_address; address < end_address;) {
      const std::uint64_t free_bytes = get_bytes_to_chunk_end(address);
      if (free_bytes < sizeof(TailEntry) || get_entry(address).kind == TailEntry::Kind::kPadding) {
        address += free_bytes;
        continue;
      }
      TailEntry& entry = get_entry(address);
      visit(address, entry);
      address += entry.get_size();
    }
  }

 private:
  static std::uint64_t get_bytes_to_chunk_end(TailAddress address) {
    return kChunkBytes - address % kChunkBytes;
  }
  void add_chunk(TailAddress begin_address);
  MappedMemory take_new_chunk();

  std::vector<MappedMemory> chunks_;  // Chunk number N is at index N & chunk_mask_.
  const std::uint64_t chunk_mask_;
  const bool use_huge_pages_;
  std::mutex prepared_chunks_mutex_;
  std::vector<MappedMemory> prepared_chunks_;
  // The writer's state has its own cache line, so that its updates do not invalidate the readers' fields.
  alignas(64) std::atomic<TailAddress> end_address_ = kFirstAddress;
  std::uint64_t first_chunk_number_ = 1;
  std::uint64_t end_chunk_number_ = 1;
};

}  // namespace sitelog::store
