// Decides at each start whether a node keeps its token and its directory id. The first matching row applies.
//
//   Directory id  Boot page  Disk                                            Token  Directory id
//   none          any        empty, restored, or marked by record_data_loss  new    new
//   present       absent     may have acknowledged unflushed log             new    new: UNFLUSHED_LOG
//   present       absent     any other; it may have been rolled back         new    kept
//   present       present    has another token or directory id               new    new: BOOT_PAGE_MISMATCH
//   present       present    lacks the page's promise, epoch or view         new    new: BOOT_PAGE_MISMATCH
//   present       present    its log is intact, and ends before the page's   new    new: BOOT_PAGE_MISMATCH
//   present       present    any other                                       kept   kept
//
// A page that was created for a damaged log inherits that log's bound, which can be too high. If the log ends
// before such a position, the page shows neither that it has lost something nor that it has not, so it counts
// as absent. That changes no directory id: a read error or an unmounted volume can end.
#pragma once

#include <cstdint>
#include <optional>

#include "consensus/durable_state.pb.h"
#include "consensus/replica/boot_page.h"

namespace sitelog::consensus {

// A log that has just been opened and synced.
struct OpenedLog {
  Position end;     // Of the intact frames.
  Lsn max_end_lsn;  // Above `end` after damage, and Lsn::max() if the disk shows no bound.
};

// Updates the token, the directory id and the loss in `state`, and returns the boot page of this process.
// `new_id` is random and nonzero. If the token changes, `state` must be saved before the page.
BootPageContent decide_identity(DurableState& state, const std::optional<BootPageContent>& page,
                                const OpenedLog& log, std::uint64_t new_id);

}  // namespace sitelog::consensus
