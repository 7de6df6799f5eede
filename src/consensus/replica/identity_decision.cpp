#include "consensus/replica/identity_decision.h"

#include <algorithm>
#include <string>

#include "base/check.h"
#include "base/mutation.h"
#include "consensus/quorum/view.h"
#include "consensus/record/history.h"
#include "consensus/replica/data_loss.h"

namespace sitelog::consensus {
namespace {

Lsn get_valid_lsn(const DurableState& state, const OpenedLog& log) {
  return std::min(log.end.lsn, History(state.record()).get_cut_lsn(log.end.epoch));
}

// Returns what the disk lacks of `page`, or nullopt. `page` is limited to the disk's history.
std::optional<std::string> find_mismatch(const DurableState& state, const BootPageContent& page,
                                         const OpenedLog& log) {
  const ClusterRecord& record = state.record();
  // A page also goes stale if the node runs with another runtime_directory, and loses a write meanwhile.
  if (page.token != state.token() || page.directory_id != state.directory_id())
    return "its state file was not written together with its boot page";
  if (record.fence_epoch() < page.promised_epoch)
    return fmt::format("its disk promises epoch {}, but it had promised {}", record.fence_epoch(),
                       page.promised_epoch);
  if (std::pair(Epoch{record.epoch()}, state.view().sequence()) <
      std::pair(page.position.epoch, page.view_sequence)) {
    return fmt::format("its disk has view {} of epoch {}, but it had saved view {} of epoch {}",
                       state.view().sequence(), record.epoch(), page.view_sequence, page.position.epoch);
  }
  // A damaged log can have held the position, and its maximum end LSN is raised to say so.
  const bool is_damaged = log.max_end_lsn > log.end.lsn;
  const Lsn valid_lsn = get_valid_lsn(state, log);
  // Otherwise: the log is rolled back past a confirmed write, and the node proves that it does not exist.
  if (!is_damaged && valid_lsn < page.position.lsn && !is_mutated("trust_old_disk"))
    return fmt::format("its log ends at LSN {}, but it had reached LSN {}", valid_lsn, page.position.lsn);
  return std::nullopt;
}

}  // namespace

BootPageContent decide_identity(DurableState& state, const std::optional<BootPageContent>& page,
                                const OpenedLog& log, std::uint64_t new_id) {
  SITELOG_CHECK(new_id != 0 && log.end.lsn <= log.max_end_lsn, "new_id={} end_lsn={} max_end_lsn={}", new_id,
                log.end.lsn, log.max_end_lsn);
  // Otherwise: a read error hides the end of the log after a reboot, and ends during a restart of the
  // process. The node takes the old bound for an acknowledged LSN, and records a loss.
  const bool is_page_inconclusive =
      page && page->is_position_inherited && get_valid_lsn(state, log) < page->position.lsn &&
      (page->position.lsn == Lsn::max() || !is_mutated("trust_inherited_bound"));
  if (state.directory_id() != 0 && page && !is_page_inconclusive) {
    BootPageContent kept_page = *page;
    kept_page.position.lsn =
        std::min(page->position.lsn, History(state.record()).get_cut_lsn(page->position.epoch));
    const std::optional<std::string> mismatch = find_mismatch(state, kept_page, log);
    if (!mismatch) return kept_page;
    record_data_loss(state, DataLoss::BOOT_PAGE_MISMATCH, *mismatch);
  } else if (state.directory_id() != 0 && state.may_ack_unflushed() && !is_mutated("trust_received")) {
    // Otherwise: the node acknowledges a write from memory, loses power, and is attested.
    record_data_loss(state, DataLoss::UNFLUSHED_LOG,
                     "it acknowledged at level received and did not shut down cleanly");
  }

  // The token in the state file must not survive a reboot: a snapshot of the stopped host would revive it.
  if (state.token() == 0 || !is_mutated("keep_token_after_reboot")) state.set_token(new_id);
  if (state.directory_id() == 0) state.set_directory_id(new_id == kUpgradeDirectoryId ? ~new_id : new_id);
  return {.token = state.token(),
          .directory_id = state.directory_id(),
          .position = {Epoch{state.record().epoch()}, log.max_end_lsn},
          .is_position_inherited = log.max_end_lsn > log.end.lsn};
}

}  // namespace sitelog::consensus
