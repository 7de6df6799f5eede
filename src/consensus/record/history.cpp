#include "consensus/record/history.h"

#include <algorithm>

#include "consensus/record/epoch_list.h"

namespace sitelog::consensus {

History::History(const ClusterRecord& record) : cluster_id_(record.cluster_id()) {
  for (const EpochView& view : list_epochs(record)) {
    entries_.push_back({view.epoch, view.start_lsn});
    claim_ids_.push_back(view.claim_id.value_or(0));
  }
}

std::size_t History::find_index_at(Lsn lsn) const {
  std::size_t index = entries_.size() - 1;
  while (entries_[index].lsn > lsn) --index;
  return index;
}

Epoch History::get_epoch_at(Lsn lsn) const { return entries_[find_index_at(lsn)].epoch; }

std::uint64_t History::get_claim_id_at(Lsn lsn) const { return claim_ids_[find_index_at(lsn)]; }

Position History::get_position(Lsn end_lsn) const {
  if (end_lsn == Lsn{}) return {};
  return {get_epoch_at(Lsn{end_lsn.get_offset() - 1}), end_lsn};
}

Lsn History::get_cut_lsn(Epoch epoch) const {
  Lsn cut_lsn = Lsn::max();
  for (auto entry = entries_.rbegin(); entry != entries_.rend() && entry->epoch > epoch; ++entry) {
    cut_lsn = std::min(cut_lsn, entry->lsn);
  }
  return cut_lsn;
}

bool History::has_epoch(Epoch epoch) const {
  return std::ranges::binary_search(entries_, epoch, {}, &Position::epoch);
}

History::Validity History::check_position(Position position) const {
  if (position.epoch > get_last_epoch()) return Validity::kFuture;
  const auto entry = std::ranges::lower_bound(entries_, position.epoch, {}, &Position::epoch);
  const bool is_valid = entry->epoch == position.epoch && entry->lsn <= position.lsn &&
                        position.lsn <= get_cut_lsn(position.epoch);
  return is_valid ? Validity::kValid : Validity::kVoid;
}

}  // namespace sitelog::consensus
