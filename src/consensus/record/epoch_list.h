// The record's history is its archive followed by its recent entries. etcd limits the size of a value, so an
// old epoch is reduced to about 8 bytes. It keeps all that positions, truncation and audits depend on.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/types.h"
#include "consensus/record.pb.h"

namespace sitelog::consensus {

inline constexpr std::size_t kMaxRecentHistoryBytes = 128 * kKiB;

// One activated epoch. Points into the record.
struct EpochView {
  Epoch epoch{};
  Lsn start_lsn;
  std::string_view primary;
  const Configuration* configuration = nullptr;  // The one in force.
  bool is_forced = false;
  // An archived epoch has its time in whole seconds, no claim id, and no cause unless it was forced.
  std::int64_t unix_time_ms = 0;
  std::optional<std::uint64_t> claim_id;
  std::string_view cause;
};

// Fails unless each archived epoch has an element in every list, and existing shared fields.
Result<> check_epoch_archive(const EpochArchive& archive);

// Oldest first. Requires check_epoch_archive.
std::vector<EpochView> list_epochs(const ClusterRecord& record);

// Archives the oldest entries until the rest fit in `max_recent_bytes`. The last entry always stays.
void archive_epochs(ClusterRecord& record, std::size_t max_recent_bytes = kMaxRecentHistoryBytes);

// Gives `target`, whose history is empty, the history of `source` up to and including `last_epoch`.
void copy_epochs(const ClusterRecord& source, Epoch last_epoch, ClusterRecord& target);

}  // namespace sitelog::consensus
