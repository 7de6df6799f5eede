#include "store/tail/deletion_history.h"

#include <xxhash.h>

#include <algorithm>

namespace sitelog::store {
namespace {

// Unlike hash_key, this is the same in every process, so that a simulation replays exactly.
std::uint64_t hash_key_name(Key key) { return XXH3_64bits(key.name.data(), key.name.size()); }

}  // namespace

void DeletionHistory::record_deletion(Key key, Lsn lsn) {
  const std::uint64_t hash = hash_key_name(key);
  recent_deletions_.emplace_back(hash, lsn);
  recent_lsns_[hash] = lsn;
  if (recent_deletions_.size() <= kExactDeletionCount) return;
  const auto [old_hash, old_lsn] = recent_deletions_.front();
  recent_deletions_.pop_front();
  older_lsns_[old_hash % kSlotCount] = old_lsn;
  if (const auto entry = recent_lsns_.find(old_hash); entry != recent_lsns_.end() && entry->second == old_lsn)
    recent_lsns_.erase(entry);
}

Lsn DeletionHistory::get_max_deletion_lsn(Key key) const {
  const std::uint64_t hash = hash_key_name(key);
  const auto entry = recent_lsns_.find(hash);
  return entry != recent_lsns_.end() ? entry->second : older_lsns_[hash % kSlotCount];
}

void DeletionHistory::truncate(Lsn lsn) {
  for (auto& [hash, deletion_lsn] : recent_deletions_) deletion_lsn = std::min(deletion_lsn, lsn);
  for (auto& [hash, deletion_lsn] : recent_lsns_) deletion_lsn = std::min(deletion_lsn, lsn);
  for (Lsn& deletion_lsn : older_lsns_) deletion_lsn = std::min(deletion_lsn, lsn);
}

}  // namespace sitelog::store
