#pragma once

#include <cstdint>

#include "node/storage/node_storage.h"

namespace sitelog::node {

struct RetentionLimits {
  std::uint64_t min_bytes = 0;       // Kept even if every member has it.
  std::uint64_t max_bytes = 0;       // The most that is kept for a member that lacks it.
  std::uint64_t archived_bytes = 0;  // Archived log that is kept. While archiving, it replaces `min_bytes`.
};

// As ArchiveService::list_unverified_ranges.
using ArchiveCheck = std::function<LsnRanges(LsnRange segment)>;

// Removes the segments that store::list_undeletable_log permits with the evidence of `check_archive`,
// and that `limits` do not keep. Every member has the log below `retain_lsn`. Blocks; any thread.
// `should_defer` is called before each removal, and can leave that segment to a later call.
Result<> trim_log(NodeStorage& storage, Lsn retain_lsn, RetentionLimits limits,
                  const ArchiveCheck& check_archive, const log::Log::KeepPredicate& should_defer = {});

// Returns whether trim_log would remove a segment if `applied_state` were durable, and the archive passed
// its check.
bool would_flush_free_log(NodeStorage& storage, const store::StorageState& applied_state, Lsn retain_lsn,
                          RetentionLimits limits);

}  // namespace sitelog::node
