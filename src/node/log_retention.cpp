#include "node/log_retention.h"

#include <algorithm>

namespace sitelog::node {

Result<> trim_log(NodeStorage& storage, Lsn retain_lsn, RetentionLimits limits) {
  const Lsn end_lsn = storage.get_end_lsn();
  const std::uint64_t retained_bytes =
      std::max(limits.min_bytes, std::min(end_lsn - retain_lsn, limits.max_bytes));
  const Lsn trim_lsn =
      std::min(storage.get_database().get_durable_position().lsn, Lsn{end_lsn - Lsn{retained_bytes}});
  const std::vector<store::LsnRange> payload_ranges = storage.get_database().get_log_payload_ranges();
  return storage.get_log().trim(trim_lsn, [&](Lsn segment_start_lsn, Lsn segment_end_lsn) {
    return std::ranges::any_of(payload_ranges, [&](store::LsnRange range) {
      return range.begin < segment_end_lsn && segment_start_lsn < range.end;
    });
  });
}

}  // namespace sitelog::node
