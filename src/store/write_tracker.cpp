#include "store/write_tracker.h"

#include <algorithm>

#include "base/mutation.h"
#include "store/database.h"

namespace sitelog::store {

WriteTracker::WriteTracker(Database& database, ReadSet& keys)
    : database_(database), max_value_bytes_(keys.max_value_bytes_) {
  keys.is_tracked_ = true;
  hashes_.reserve(keys.slots_.size());
  for (const ReadSet::Slot& slot : keys.slots_) {
    if (slot.need != ReadSet::Need::kNothing)
      hashes_[slot.hash].needs_value |= slot.need == ReadSet::Need::kValue;
  }
  database_.write_trackers_.push_back(this);
}

WriteTracker::~WriteTracker() { std::erase(database_.write_trackers_, this); }

// Transaction::commit is flattened.
[[gnu::noinline]] void WriteTracker::record_write(Key key, std::uint64_t hash, const Version& version) {
  last_write_lsn_ = version.position.lsn;
  const auto entry = hashes_.find(hash);
  if (entry == hashes_.end() || value_bytes_ > max_value_bytes_) return;
  entry->second.is_written = true;
  RecordedVersion& recorded = versions_[{key.space, std::string(key.name)}];
  if (recorded.value) value_bytes_ -= recorded.value->size();
  recorded = {std::nullopt, version.position, version.payload};
  if (version.value)
    value_bytes_ += recorded.value.emplace(entry->second.needs_value ? *version.value : "").size();
}

bool WriteTracker::update_versions(ReadSet& keys) const {
  if (value_bytes_ > max_value_bytes_) return false;
  keys.position_.lsn = std::max(database_.get_replayed_lsn(), last_write_lsn_);
  // Otherwise: a key is written after the worker has read it, and leaves the tail before the execution.
  if (versions_.empty() || is_mutated("ignore_tracked_writes")) return true;
  // The replaced values stay in the set.
  keys.max_value_bytes_ = keys.values_.size() + max_value_bytes_;
  for (ReadSet::Index index = 0; index < keys.get_key_count(); ++index) {
    ReadSet::Slot& slot = keys.slots_[index];
    if (slot.need == ReadSet::Need::kNothing || !hashes_.at(slot.hash).is_written) continue;
    const auto entry = versions_.find({slot.space, std::string(keys.get_key(index).name)});
    if (entry == versions_.end()) continue;
    const RecordedVersion& recorded = entry->second;
    if (!keys.set_version(slot, {recorded.value, recorded.position, recorded.payload})) return false;
  }
  return true;
}

}  // namespace sitelog::store
