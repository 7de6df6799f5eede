// The trim record: what each archive holds, as the primary has logged it.
//
// Invariants:
// - The first branch's base LSN <= archived_lsn <= head.lsn <= the record's own LSN. Both only increase.
// - Each entry's end, the head and each branch's base are object boundaries of this history.
#pragma once

#include <optional>
#include <string_view>

#include "archive/format/branch.h"
#include "consensus/archive_messages.pb.h"
#include "log/frame.h"
#include "store/database.h"

namespace sitelog::archive {

using consensus::ArchiveEntry;
using consensus::ArchivePoint;
using consensus::ArchiveState;

inline constexpr store::Key kArchiveStateKey{store::KeySpace::kMeta, "archive_state"};
// An object ends with the frame that writes this key.
inline constexpr store::Key kArchiveCutKey{store::KeySpace::kMeta, "archive_cut"};

struct VisibleState {
  Lsn visible_lsn;  // `state` is the newest record below it.
  std::optional<ArchiveState> state;
};
Result<VisibleState> read_archive_state(const store::Database& database);  // Blocks.

std::string encode_chain(const Sha256& chain);
Sha256 decode_chain(std::string_view bytes);  // Zeros for an empty string.

// Returns the index of the branch whose name the object with the byte at `lsn` has.
int find_branch_index(const ArchiveState& state, Lsn lsn);
Branch make_branch(const ArchiveState& state, int index);
BranchId get_last_branch_id(const ArchiveState& state);
// Whether the last branch is that of `record`. It is not between a forced promotion and the next trim record.
bool is_on_branch(const ArchiveState& state, const consensus::ClusterRecord& record);

const ArchiveEntry* find_entry(const ArchiveState& state, std::string_view site);
ArchivePoint get_start_point(const ArchiveState& state);
// Returns the end of what the required archives hold now.
ArchivePoint find_hold_point(const ArchiveState& state);

// Returns the log below `end_lsn` that belongs in objects.
LsnRanges list_object_ranges(const ArchiveState& state, Lsn end_lsn = Lsn::max());
store::ArchiveCoverage make_coverage(const ArchiveState& state);

struct FrameContent {
  bool has_cut = false;
  std::uint32_t client_write_count = 0;  // Transactions with a change outside the meta key space.
};
Result<FrameContent> inspect_frame(const log::Frame& frame);

}  // namespace sitelog::archive
