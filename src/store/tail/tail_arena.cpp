#include "store/tail/tail_arena.h"

#include <algorithm>
#include <bit>
#include <new>

#include "base/check.h"
#include "base/prefetch.h"
#include "store/model/coding.h"

namespace sitelog::store {

static_assert(sizeof(TailEntry) + sizeof(PayloadReference) + kMaxKeyBytes + kMaxValueBytes <
              TailArena::kChunkBytes);
static_assert(std::atomic<Lsn>::is_always_lock_free);

TailArena::TailArena(std::uint64_t max_bytes, bool use_huge_pages)
    : chunks_(std::bit_ceil(max_bytes / kChunkBytes + 2)),
      chunk_mask_(chunks_.size() - 1),
      use_huge_pages_(use_huge_pages) {}

TailAddress TailArena::append(Key key, const Version& version, TailAddress previous_address,
                              TailAddress begin_address) {
  const TailEntry::Kind kind = TailEntry::get_kind(version);
  const std::string_view value = version.value.value_or(std::string_view{});
  const std::size_t entry_size = TailEntry::compute_size(kind, key.name.size(), value.size());

  TailAddress address = get_end_address();
  if (const std::uint64_t free_bytes = get_bytes_to_chunk_end(address); free_bytes < entry_size) {
    if (free_bytes >= sizeof(TailEntry)) new (&get_entry(address)) TailEntry{};
    address += free_bytes;
  }
  if (address / kChunkBytes == end_chunk_number_) add_chunk(begin_address);

  prefetch_for_appending(&get_entry(address), entry_size);
  auto* entry = new (&get_entry(address)) TailEntry{.previous_address = previous_address,
                                                    .lsn = version.position.lsn,
                                                    .superseded_lsn = Lsn::max(),
                                                    .epoch = version.position.epoch,
                                                    .value_size = static_cast<std::uint32_t>(value.size()),
                                                    .key_size = static_cast<std::uint16_t>(key.name.size()),
                                                    .space = key.space,
                                                    .kind = kind};
  if (kind == TailEntry::Kind::kValueWithPayload) new (entry + 1) PayloadReference(version.payload);
  write_bytes(write_bytes(entry->get_value_buffer() - key.name.size(), key.name), value);
  end_address_.store(address + entry_size, std::memory_order_relaxed);
  return address;
}

void TailArena::prepare_chunks() {
  constexpr std::size_t kPreparedChunkCount = 2;
  std::unique_lock lock(prepared_chunks_mutex_);
  while (use_huge_pages_ && prepared_chunks_.size() < kPreparedChunkCount) {
    lock.unlock();
    MappedMemory chunk = map_memory(kChunkBytes, use_huge_pages_);
    std::fill_n(chunk.get(), kChunkBytes, 0);
    lock.lock();
    prepared_chunks_.push_back(std::move(chunk));
  }
}

MappedMemory TailArena::take_new_chunk() {
  const std::lock_guard lock(prepared_chunks_mutex_);
  if (prepared_chunks_.empty()) return map_memory(kChunkBytes, use_huge_pages_);
  MappedMemory chunk = std::move(prepared_chunks_.back());
  prepared_chunks_.pop_back();
  return chunk;
}

void TailArena::add_chunk(TailAddress begin_address) {
  MappedMemory chunk = first_chunk_number_ < begin_address / kChunkBytes
                           ? std::move(chunks_[first_chunk_number_++ & chunk_mask_])
                           : take_new_chunk();
  SITELOG_CHECK(end_chunk_number_ - first_chunk_number_ < chunks_.size(), "the tail exceeds {} chunks",
                chunks_.size());
  chunks_[end_chunk_number_++ & chunk_mask_] = std::move(chunk);
}

}  // namespace sitelog::store
