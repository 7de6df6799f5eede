#include "store/read_set.h"

#include "base/check.h"
#include "store/tail/tail_index.h"

namespace sitelog::store {

void ReadSet::clear() {
  slots_.clear();
  keys_.clear();
  clear_versions();
  is_tracked_ = false;
  position_ = {};
}

void ReadSet::clear_versions() {
  versions_.clear();
  values_.clear();
  discarded_byte_count_ = 0;
}

ReadSet::Index ReadSet::add_key(Key key, Need need) {
  SITELOG_CHECK(keys_.size() <= UINT32_MAX, "the keys have {} bytes", keys_.size());
  slots_.push_back({.hash = hash_key(key),
                    .key_offset = static_cast<std::uint32_t>(keys_.size()),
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
  version = {};
  if (slot.version_index == kNoVersion) return;
  const LoadedVersion& loaded = versions_[slot.version_index];
  version.position = loaded.position;
  version.payload = loaded.payload;
  if (slot.state == State::kPresent)
    version.value.emplace(values_.data() + loaded.value_offset, loaded.value_size);
}

bool ReadSet::set_version(Slot& slot, const Version& version) {
  const std::string_view value = slot.need == Need::kValue ? version.value.value_or("") : "";
  if (!value.empty() && values_.size() + value.size() > max_value_bytes_) return false;
  slot.state = version.value ? State::kPresent : State::kAbsent;
  slot.version_index = kNoVersion;
  if (!version.value && version.position == Position{}) return true;
  slot.version_index = static_cast<std::uint32_t>(versions_.size());
  versions_.push_back({static_cast<std::uint32_t>(values_.size()), static_cast<std::uint32_t>(value.size()),
                       version.position, version.payload});
  values_.append(value);
  return true;
}

}  // namespace sitelog::store
