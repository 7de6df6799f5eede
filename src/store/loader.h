#pragma once

#include <absl/container/flat_hash_map.h>

#include "store/database.h"
#include "store/tail/tail.h"

namespace sitelog::store {

// Fills one ReadSet, once: first from the tail, then from the Storage snapshot that was under it.
class Loader {
 public:
  Loader(const Tail& tail, ReadSet& keys, IoMode mode) : tail_(tail), keys_(keys), mode_(mode) {}

  Result<LoadStatus> read();
  Result<LoadStatus> prefetch();

 private:
  template <class EntryVisitor>
  void visit_newest_entries(const Tail::Reader& reader, bool may_skip_keys, EntryVisitor visit);
  Result<LoadStatus> load_missing_keys();
  bool has_reached_limit() const;
  // Returns true if the key at `index` needs only its presence, and was loaded from large_value_indexes_.
  bool reuse_presence(ReadSet::Index index);
  void set_stored_version(ReadSet::Index index, const Version& version);
  void set_version(ReadSet::Slot& slot, const Version& version);

  const Tail& tail_;
  ReadSet& keys_;
  const IoMode mode_;
  std::shared_ptr<const StorageSnapshot> base_;  // Set if the tail lacks some key.
  // By key hash: the keys whose large values were read from base_ and discarded.
  absl::flat_hash_map<std::uint64_t, ReadSet::Index> large_value_indexes_;
  bool is_too_large_ = false;
};

}  // namespace sitelog::store
