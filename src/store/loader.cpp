#include "store/loader.h"

#include <array>

namespace sitelog::store {
namespace {

// The disk reads of one batch overlap.
constexpr std::size_t kStorageBatchKeyCount = 64;
// The storage holds all values of a batch at once, and any but an account's can have megabytes.
constexpr std::size_t kMaxBatchLargeKeyCount = 8;
// The storage copies a value even to test its presence, so a load remembers the keys of values this large.
constexpr std::size_t kMinRememberedValueBytes = 4 * kKiB;

}  // namespace

template <class EntryVisitor>
void Loader::visit_newest_entries(const Tail::Reader& reader, bool may_skip_keys, EntryVisitor visit) {
  keys_.clear_versions();
  // The executor repeats a prefetch in another mode if a remembered key is not in the tail.
  const auto is_skipped = [&](const ReadSet::Slot& slot) {
    return slot.need == ReadSet::Need::kNothing ||
           (may_skip_keys && reader.is_remembered_as_unapplied(slot.hash));
  };
  const ReadSet::Index key_count = keys_.get_key_count();
  for (ReadSet::Index index = 0; index < key_count; ++index) {
    if (index % kHintBatchSize == 0) {
      const std::size_t count = std::min<std::size_t>(key_count - index, kHintBatchSize);
      for (const ReadSet::Slot& slot : std::span(keys_.slots_).subspan(index, count)) {
        if (!is_skipped(slot)) reader.hint(slot.hash);
      }
    }
    ReadSet::Slot& slot = keys_.slots_[index];
    if (is_skipped(slot)) {
      slot.state = ReadSet::State::kInTail;
      continue;
    }
    slot.state = ReadSet::State::kUnloaded;
    visit(slot, reader.find_newest(keys_.get_key(index), slot.hash));
    if (slot.state == ReadSet::State::kUnloaded && !base_) base_ = reader.get_base();
  }
}

Result<LoadStatus> Loader::read() {
  keys_.uncommitted_lsns_.assign(keys_.get_key_count(), Lsn{});
  {
    const Tail::Reader reader(tail_);
    keys_.position_ = tail_.get_frames().get_visible_position();
    visit_newest_entries(reader, /*may_skip_keys=*/false, [&](ReadSet::Slot& slot, const TailEntry* newest) {
      const TailEntry* visible = reader.find_at(newest, keys_.position_.lsn);
      if (newest != visible) keys_.uncommitted_lsns_[&slot - keys_.slots_.data()] = newest->get_lsn();
      if (visible != nullptr) set_version(slot, visible->get_version());
    });
  }
  return load_missing_keys();
}

Result<LoadStatus> Loader::prefetch() {
  {
    const Tail::Reader reader(tail_);
    keys_.position_ = reader.get_applied_mark().position;
    const Lsn replayed_lsn = keys_.is_tracked_ ? tail_.get_frames().get_replayed_lsn() : Lsn{};
    visit_newest_entries(reader, /*may_skip_keys=*/mode_ == IoMode::kOpportunistic,
                         [&](ReadSet::Slot& slot, const TailEntry* newest) {
                           // The WriteTracker has the versions of the open frame.
                           if (keys_.is_tracked_) newest = reader.find_at(newest, replayed_lsn);
                           if (newest == nullptr) return;
                           if (!keys_.is_tracked_ && newest->get_lsn() > keys_.position_.lsn) {
                             slot.state = ReadSet::State::kInTail;
                             reader.remember_unapplied_key(slot.hash);
                           } else {
                             set_version(slot,
                                         newest->get_version());  // It may be evicted before the execution.
                           }
                         });
  }
  return load_missing_keys();
}

Result<LoadStatus> Loader::load_missing_keys() {
  if (!base_) return LoadStatus::kLoaded;
  std::array<Key, kStorageBatchKeyCount> batch_keys;
  std::array<ReadSet::Index, kStorageBatchKeyCount> batch_indexes{};
  const StorageSnapshot::VersionVisitor visit = [&](std::size_t key_index, const Version& version) {
    set_stored_version(batch_indexes[key_index], version);
  };
  // Once a value did not fit, an unloaded key may have a newer version in the tail than in the base.
  for (ReadSet::Index index = 0; index < keys_.get_key_count() && !has_reached_limit();) {
    std::size_t batch_size = 0;
    std::size_t large_key_count = 0;
    for (; index < keys_.get_key_count() && batch_size < kStorageBatchKeyCount &&
           large_key_count < kMaxBatchLargeKeyCount;
         ++index) {
      if (keys_.is_loaded(index) || reuse_presence(index)) continue;
      batch_keys[batch_size] = keys_.get_key(index);
      const KeySpace space = batch_keys[batch_size].space;
      if (space == KeySpace::kKeyValue || (mode_ == IoMode::kBlocking && space != KeySpace::kAccount))
        ++large_key_count;
      batch_indexes[batch_size++] = index;
    }
    if (auto result = base_->get_versions({batch_keys.data(), batch_size}, mode_, visit); !result) {
      return tl::unexpected(result.error());
    }
  }
  if (is_too_large_) return LoadStatus::kTooLarge;
  for (ReadSet::Index index = 0; index < keys_.get_key_count(); ++index) {
    if (!keys_.is_loaded(index)) return LoadStatus::kWouldBlock;
  }
  return LoadStatus::kLoaded;
}

bool Loader::has_reached_limit() const {
  return is_too_large_ ||
         (mode_ != IoMode::kBlocking && keys_.discarded_byte_count_ > keys_.max_value_bytes_);
}

bool Loader::reuse_presence(ReadSet::Index index) {
  ReadSet::Slot& slot = keys_.slots_[index];
  if (slot.need != ReadSet::Need::kPresence) return false;
  const auto entry = large_value_indexes_.find(slot.hash);
  if (entry == large_value_indexes_.end() || keys_.get_key(entry->second) != keys_.get_key(index))
    return false;
  set_version(slot, keys_.get_version(entry->second));
  return true;
}

void Loader::set_stored_version(ReadSet::Index index, const Version& version) {
  ReadSet::Slot& slot = keys_.slots_[index];
  set_version(slot, version);
  if (!version.value || slot.need != ReadSet::Need::kPresence) return;
  keys_.discarded_byte_count_ += version.value->size();
  if (version.value->size() >= kMinRememberedValueBytes) large_value_indexes_.try_emplace(slot.hash, index);
}

void Loader::set_version(ReadSet::Slot& slot, const Version& version) {
  if (!keys_.set_version(slot, version)) is_too_large_ = true;
}

}  // namespace sitelog::store
