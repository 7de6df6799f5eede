#include "node/repair/data_end.h"

#include "log/end_position.h"
#include "log/fetched_tail.h"
#include "node/repair/reset_guard.h"
#include "node/storage/log_loss.h"

namespace sitelog::node {
namespace {

// So much log is verified if the store's position is unknown. A store flushes after half as much.
constexpr std::uint64_t kRecentLogBytes = kGiB;

}  // namespace

// The store is ahead of the log if the log's volume is not mounted.
DataEnd read_data_end(env::FileSystem& file_system, const std::filesystem::path& log_directory,
                      const store::StorageState& store_state, Epoch saved_epoch, bool is_cut) {
  const Result<Position> log_position = log::read_end_position(file_system, log_directory);
  const auto log_end_lsn = log_position ? std::optional(log_position->lsn) : std::nullopt;
  // Damage can precede an intact last segment.
  const Lsn scan_lsn = is_cut || store_state.position.lsn != Lsn{}
                           ? store_state.position.lsn
                           : log::find_recent_start_lsn(file_system, log_directory, kRecentLogBytes);
  const Position intact_position = log::read_intact_end_position(file_system, log_directory, scan_lsn);
  const Position min_position = std::max(intact_position, store_state.position);
  const Position last_position = std::max(min_position, log_position.value_or(Position{}));
  const std::optional<Lsn> max_lsn = log_end_lsn
                                         ? log::read_max_end_lsn(file_system, log_directory, *log_end_lsn)
                                         : log::read_max_end_lsn(file_system, log_directory);
  // A node saves the record of an epoch before it acknowledges a frame of that epoch.
  const bool is_epoch_bounded = saved_epoch != Epoch{} && saved_epoch >= last_position.epoch;
  Position max_position = ResetGuard::kMaxPosition;
  if (max_lsn && *max_lsn <= last_position.lsn && (log_position || is_epoch_bounded))
    max_position = last_position;
  if (max_lsn && *max_lsn > last_position.lsn && is_epoch_bounded) max_position = {saved_epoch, *max_lsn};
  if (log::may_have_fetched_tail(file_system, log_directory)) max_position = ResetGuard::kMaxPosition;
  auto log_loss = find_log_loss(file_system, log_directory, log_end_lsn, store_state);
  // The applied log can hold payloads.
  if (intact_position.lsn < store_state.position.lsn)
    log_loss = std::max(log_loss, consensus::StoreReport::PARTIAL_LOSS);
  return {min_position, max_position, is_cut ? std::optional(intact_position) : std::nullopt, log_loss};
}

}  // namespace sitelog::node
