// The trim record: what each archive holds, as the primary has logged it.
//
// Invariants:
// - The first branch's base LSN <= archived_lsn, head.lsn <= the record's own LSN. Both only increase, and
//   archived_lsn <= head.lsn, except that the head returns to the last object after the loss of the later
//   ones.
// - Each entry's end, the head and each branch's base are object boundaries of this history.
#pragma once

#include <functional>
#include <optional>
#include <string_view>

#include "archive/format/branch.h"
#include "consensus/archive_messages.pb.h"
#include "log/log.h"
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
// Whether the archives for which `has_copy` holds suffice for trimming.
bool is_rule_met(const ArchiveState& state, const std::function<bool(const ArchiveEntry&)>& has_copy);
// Returns the end of what the required archives hold now.
ArchivePoint find_hold_point(const ArchiveState& state);

// Returns the log below `end_lsn` that belongs in objects.
LsnRanges list_object_ranges(const ArchiveState& state, Lsn end_lsn = Lsn::max());
// Skips a gap at `lsn`, and ends at the next one.
LsnRange find_next_object_range(const ArchiveState& state, Lsn lsn);
// Returns the chain hash that the object after `end` continues.
Sha256 find_next_chain(const ArchiveState& state, const ArchivePoint& end);
// Returns the gaps that replace lost objects.
LsnRanges list_lost_ranges(const ArchiveState& state);
// Returns the first base of a branch after `lsn`.
std::optional<ArchivePoint> find_next_branch_base(const ArchiveState& state, Lsn lsn);
store::ArchiveCoverage make_coverage(const ArchiveState& state);

// Returns the log in the segments of `log`. The last range never ends.
LsnRanges list_stored_ranges(const log::Log& log);
// Returns the first start or end of a segment after `lsn`, or Lsn::max().
Lsn find_next_segment_boundary(const log::Log& log, Lsn lsn);

struct FrameContent {
  bool has_cut = false;
  std::uint32_t client_write_count = 0;  // Transactions with a change outside the meta key space.
};
Result<FrameContent> inspect_frame(const log::Frame& frame);

}  // namespace sitelog::archive
