#include "node/storage/log_loss.h"

#include "node/storage/store_deletion_check.h"

namespace sitelog::node {

using consensus::StoreReport;

StoreReport::LogLoss find_log_loss(env::FileSystem& file_system, const std::filesystem::path& log_directory,
                                   std::optional<Lsn> log_end_lsn, const store::StorageState& store_state) {
  const Lsn applied_lsn = store_state.position.lsn;
  if (log_end_lsn == Lsn{}) return StoreReport::TOTAL_LOSS;
  if (applied_lsn == Lsn{}) return StoreReport::NO_KNOWN_LOSS;  // Retention may have made the gaps.
  const auto gaps = find_log_gaps(file_system, log_directory, applied_lsn, store_state.log_payload_ranges);
  const bool is_complete = gaps && gaps->empty() && log_end_lsn.value_or(applied_lsn) >= applied_lsn;
  return is_complete ? StoreReport::NO_KNOWN_LOSS : StoreReport::PARTIAL_LOSS;
}

}  // namespace sitelog::node
