#pragma once

#include <string>

#include "base/feature_level.h"
#include "base/types.h"
#include "consensus/record/history.h"

namespace sitelog::consensus {

// What a node may do for clients. Published as an immutable snapshot whenever a field changes.
struct ServingState {
  // The node executes writes in `history.get_last_epoch()`; its tail holds the log up to the epoch's start.
  bool is_primary = false;
  // The node is a registered member whose token a view has listed, so its committed state may be read.
  bool is_readable = false;
  History history;
  FeatureLevel feature_level = FeatureLevel::kInitial;  // Of `history.get_last_epoch()`.
  AckLevel ack_level = AckLevel::kFlushed;
  // The node's earlier processes acknowledged no log of `history` beyond this LSN. This process may not have
  // replayed that far yet.
  Lsn inherited_lsn;
  // Empty if no other node is known to be the primary, or if the cluster has not accepted this process.
  std::string primary_client_address;
  // On the primary: why no new write is logged, as the text of a NOQUORUM error. Empty otherwise.
  std::string write_refusal;
  // Why the cluster may have commits that will not reach this node; empty if the node follows the cluster.
  std::string stale_reason;
  // A newer epoch may exist, so clients are disconnected and ask the monitors again. Implies `stale_reason`.
  bool is_isolated = false;
  // The node knows of commits that it cannot show, and has made no progress towards them for kStallTimeout.
  bool is_stalled = false;
};

// The primary's progress. Both LSNs only increase within an epoch.
struct CommitProgress {
  // The log below this is final and may be read. On a standby it can exceed the local log.
  Lsn commit_lsn;
  // On the primary: a write, or a retry of one, that ends at or below this may be answered with its outcome.
  // Unset until the rule has been met in the current epoch; equal to `commit_lsn` from then on.
  std::optional<Lsn> confirmed_lsn;
};

}  // namespace sitelog::consensus
