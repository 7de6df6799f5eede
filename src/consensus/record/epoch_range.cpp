#include "consensus/record/epoch_range.h"

namespace sitelog::consensus {

Result<> check_epoch_range(const EpochRange& range, const History& history) {
  // History::get_epoch_at never decreases, so the first and the last byte decide.
  for (const Lsn lsn : {range.start_lsn, Lsn{range.end_lsn.get_offset() - 1}}) {
    if (history.get_epoch_at(lsn) == range.epoch) continue;
    return make_error(ErrorCode::kCorruption,
                      "the log at lsn={} is of another history: it has epoch {}, expected epoch {}", lsn,
                      get_number(range.epoch), get_number(history.get_epoch_at(lsn)));
  }
  // A discarded history can have used the same epoch number.
  const std::uint64_t claim_id = history.get_claim_id_at(range.start_lsn);
  if (claim_id == 0 || range.claim_id == 0 || claim_id == range.claim_id) return {};
  return make_error(ErrorCode::kCorruption,
                    "the log at lsn={} is of another history: it has claim_id={:016x}, expected {:016x}",
                    range.start_lsn, range.claim_id, claim_id);
}

}  // namespace sitelog::consensus
