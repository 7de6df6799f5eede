#include "store/read_set.h"

#include "base/check.h"
#include "store/tail_index.h"

namespace sitelog::store {

void ReadSet::clear() {
  slots_.clear();
  keys_.clear();
  values_.clear();
  position_ = {};
}

ReadSet::Index ReadSet::add_key(Key key) {
  slots_.push_back({.hash = hash_key(key),
                    .key_offset = keys_.size(),
                    .key_size = static_cast<std::uint32_t>(key.name.size()),
                    .space = key.space});
  keys_.append(key.name);
  return get_key_count() - 1;
}

Key ReadSet::get_key(Index index) const {
  const Slot& slot = slots_[index];
  return {slot.space, {keys_.data() + slot.key_offset, slot.key_size}};
}

Version ReadSet::get_version(Index index) const {
  const Slot& slot = slots_[index];
  SITELOG_CHECK(slot.state == State::kAbsent || slot.state == State::kPresent, "key index={} was not read",
                index);
  Version version{std::nullopt, slot.position, slot.payload};
  if (slot.state == State::kPresent)
    version.value.emplace(values_.data() + slot.value_offset, slot.value_size);
  return version;
}

}  // namespace sitelog::store
