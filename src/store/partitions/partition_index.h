#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace sitelog::store {

// An immutable file with the transfers of one checkpoint and one IdFormat.
struct Partition {
  std::uint64_t number = 0;  // Larger for a newer one.
  std::string first_id;
  std::string last_id;  // Inclusive.
};

// Finds the partitions that can hold an id. It compares only ids, so no lookup depends on parse_id_time or a
// clock. Immutable.
class PartitionIndex {
 public:
  explicit PartitionIndex(std::vector<Partition> partitions = {});

  std::uint64_t get_next_number() const { return next_number_; }

  // Returns the partitions whose last id is at least `id`, ordered by their last ids.
  std::span<const Partition> get_partitions_from(std::string_view id) const {
    return {std::ranges::lower_bound(partitions_, id, {}, &Partition::last_id), partitions_.end()};
  }

  // Calls `predicate` with each partition whose range includes `id`, until it returns true. Returns whether
  // it did.
  template <class Predicate>
  bool any_candidate(std::string_view id, const Predicate& predicate) const {
    for (std::size_t index = partitions_.size() - get_partitions_from(id).size();
         index < partitions_.size() && partitions_[min_first_indexes_[index]].first_id <= id; ++index) {
      if (partitions_[index].first_id <= id && predicate(partitions_[index])) return true;
    }
    return false;
  }

 private:
  std::vector<Partition> partitions_;  // Ascending by last_id.
  // For each index, that of the partition with the least first_id from there on.
  std::vector<std::size_t> min_first_indexes_;
  std::uint64_t next_number_ = 0;
};

}  // namespace sitelog::store
