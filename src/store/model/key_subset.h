#pragma once

#include <absl/container/inlined_vector.h>

#include <span>

#include "store/model/change.h"

namespace sitelog::store {

template <class Element>
using LookupVector = absl::InlinedVector<Element, 64>;

// The keys that one layer of a snapshot passes to the next.
struct KeySubset {
  template <class IndexPredicate>
  KeySubset(std::span<const Key> all_keys, const IndexPredicate& is_included) {
    for (std::size_t index = 0; index < all_keys.size(); ++index) {
      if (!is_included(index)) continue;
      keys.push_back(all_keys[index]);
      original_indexes.push_back(index);
    }
  }

  LookupVector<Key> keys;
  LookupVector<std::size_t> original_indexes;
};

}  // namespace sitelog::store
