#include "execution/dictionary_cache.h"

namespace sitelog::execution {

Result<store::Version> DictionaryCache::read_row(store::ReadSet& keys, std::string_view name,
                                                 store::IoMode mode) const {
  const store::ReadSet::Index index = keys.add_key({store::KeySpace::kMeta, name});
  const Result<store::LoadStatus> status = database_.read(keys, mode);
  SITELOG_RETURN_IF_ERROR(status);
  if (*status != store::LoadStatus::kLoaded) return make_error("the row {} is not in memory", name);
  return keys.get_version(index);
}

Result<const ledger::PayloadDictionary*> DictionaryCache::find_dictionary(
    const ledger::DictionaryReference& reference, store::IoMode mode) {
  const auto& [name, lsn] = reference;
  {
    const std::scoped_lock lock(mutex_);
    if (const auto entry = dictionaries_.find(lsn); entry != dictionaries_.end()) return &entry->second;
  }
  store::ReadSet keys;
  const Result<store::Version> row = read_row(keys, name, mode);
  SITELOG_RETURN_IF_ERROR(row);
  if (!row->value) return make_error("the row {} is missing", name);
  return ledger::PayloadDictionary::create(*row->value, lsn).map([&](ledger::PayloadDictionary dictionary) {
    const std::scoped_lock lock(mutex_);
    return &std::as_const(dictionaries_.try_emplace(lsn, std::move(dictionary)).first->second);
  });
}

Result<> DictionaryCache::refresh_current() {
  store::ReadSet keys;
  const Result<store::Version> row =
      read_row(keys, ledger::kCurrentDictionaryKey.name, store::IoMode::kBlocking);
  SITELOG_RETURN_IF_ERROR(row);
  if (row->value.value_or("").empty()) {
    current_ = nullptr;
    return {};
  }
  // One record writes both rows.
  return find_dictionary({std::string(*row->value), row->position.lsn}, store::IoMode::kBlocking)
      .map([this](const ledger::PayloadDictionary* dictionary) { current_ = dictionary; });
}

}  // namespace sitelog::execution
