#include "store/partitions/partition_index.h"

namespace sitelog::store {

PartitionIndex::PartitionIndex(std::vector<Partition> partitions)
    : partitions_(std::move(partitions)), min_first_indexes_(partitions_.size()) {
  std::ranges::sort(partitions_, {}, &Partition::last_id);
  std::size_t min_index = partitions_.size() - 1;
  for (std::size_t index = partitions_.size(); index-- > 0;) {
    if (partitions_[index].first_id < partitions_[min_index].first_id) min_index = index;
    min_first_indexes_[index] = min_index;
    next_number_ = std::max(next_number_, partitions_[index].number + 1);
  }
}

}  // namespace sitelog::store
