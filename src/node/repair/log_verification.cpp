#include "node/repair/log_verification.h"

namespace sitelog::node {
namespace {

// Bounds the time for which a flush can queue behind a read.
constexpr std::uint64_t kMaxReadBytes = kMiB;

}  // namespace

Result<> verify_log(const log::Log& log, Lsn from_lsn, const std::stop_token& stop_token,
                    const std::function<void()>& on_progress) {
  Result<> result;
  for (const auto& [start_lsn, end_lsn] : log.list_segment_ranges()) {
    for (Lsn lsn = std::max(start_lsn, from_lsn); lsn < end_lsn;) {
      if (stop_token.stop_requested()) return make_error("the node is closing its storage");
      on_progress();
      const Result<Lsn> verified_lsn = log.verify_frames(lsn, kMaxReadBytes);
      if (!verified_lsn && log.find_segment(lsn)) {  // Otherwise it was trimmed or truncated.
        log.report_damage(lsn);
        result = tl::unexpected(verified_lsn.error());
      }
      lsn = verified_lsn.value_or(end_lsn);
    }
  }
  return result;
}

}  // namespace sitelog::node
