#pragma once

#include <cstdint>
#include <vector>

#include "base/types.h"

namespace sitelog::consensus {

class ClusterRecord;

// Which epoch wrote each part of the log. An epoch voids all log at or above its start LSN that earlier
// epochs wrote. Start LSNs decrease only at a forced promotion.
class History {
 public:
  enum class Validity : std::uint8_t {
    kValid,   // On this history, though not necessarily committed yet.
    kVoid,    // Never on this history.
    kFuture,  // From an epoch that is newer than this history.
  };

  History() = default;
  explicit History(const ClusterRecord& record);

  std::uint64_t get_cluster_id() const { return cluster_id_; }  // 0 without a record.
  Epoch get_last_epoch() const { return entries_.back().epoch; }
  Lsn get_last_start_lsn() const { return entries_.back().lsn; }

  // Returns the epoch of the frame that contains the byte at `lsn`.
  Epoch get_epoch_at(Lsn lsn) const;

  // The same for the claim id of that epoch. Returns 0 if the record has archived the epoch.
  std::uint64_t get_claim_id_at(Lsn lsn) const;
  // Returns the position of the log prefix that ends at `end_lsn`.
  Position get_position(Lsn end_lsn) const;

  // Returns the LSN at which later epochs cut off `epoch`'s log; Lsn::max() if there is no later epoch.
  Lsn get_cut_lsn(Epoch epoch) const;

  bool has_epoch(Epoch epoch) const;

  Validity check_position(Position position) const;

 private:
  std::uint64_t cluster_id_ = 0;
  std::size_t find_index_at(Lsn lsn) const;

  std::vector<Position> entries_{Position{}};  // Each epoch with its start LSN, beginning with epoch 0.
  std::vector<std::uint64_t> claim_ids_{0};    // Of `entries_`.
};

}  // namespace sitelog::consensus
