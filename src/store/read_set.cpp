#include "store/read_set.h"

#include "base/check.h"
#include "store/tail/tail_index.h"

namespace sitelog::store {

void ReadSet::clear() {
  slots_.clear();
  keys_.clear();
  values_.clear();
  discarded_byte_count_ = 0;
  is_tracked_ = false;
  position_ = {};
}

ReadSet::Index ReadSet::add_key(Key key, Need need) {
  slots_.push_back({.hash = hash_key(key),
                    .key_offset = keys_.size(),
                    .key_size = static_cast<std::uint32_t>(key.name.size()),
                    .space = key.space,
                    .need = need});
  keys_.append(key.name);
  return get_key_count() - 1;
}

Key ReadSet::get_key(Index index) const {
  const Slot& slot = slots_[index];
  return {slot.space, {keys_.data() + slot.key_offset, slot.key_size}};
}

Version ReadSet::get_version(Index index) const {
  Version version;
  load_version(index, version);
  return version;
}

void ReadSet::load_version(Index index, Version& version) const {
  const Slot& slot = slots_[index];
  SITELOG_CHECK(slot.state == State::kAbsent || slot.state == State::kPresent, "key index={} was not read",
                index);
  version.position = slot.position;
  version.payload = slot.payload;
  version.value.reset();
  if (slot.state == State::kPresent)
    version.value.emplace(values_.data() + slot.value_offset, slot.value_size);
}

bool ReadSet::set_version(Slot& slot, const Version& version) {
  if (version.value && slot.need == Need::kValue) {
    if (values_.size() + version.value->size() > max_value_bytes_) return false;
    slot.value_offset = static_cast<std::uint32_t>(values_.size());
    slot.value_size = static_cast<std::uint32_t>(version.value->size());
    values_.append(*version.value);
  }
  slot.state = version.value ? State::kPresent : State::kAbsent;
  slot.position = version.position;
  slot.payload = version.payload;
  return true;
}

}  // namespace sitelog::store
