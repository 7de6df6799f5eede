// Decides from the nodes' reports where the log of an ending epoch may be cut. A recovery applies it to the
// answers to its fence; probes, `status` and `can-stop` apply it to predicted answers.
//
// Invariant: no write that the old primary has confirmed, or can still confirm, lies beyond a permitted end.
// Only a forced end, or the loss of a write on its whole commit set, breaks it. docs/recovery.md has the
// argument.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/result.h"
#include "consensus/quorum/quorum_rules.h"
#include "consensus/quorum/recovery_wait.pb.h"
#include "consensus/quorum/view.h"

namespace sitelog::consensus {

// What the monitor knew when it requested a report.
struct RequestKnowledge {
  std::uint64_t view_sequence = 0;  // Of the newest view.
  // The primary's node had reported. Under the fallback view of a rebuilt record, every eligible node had.
  bool has_first_reports = false;

  bool operator==(const RequestKnowledge&) const = default;
};

RequestKnowledge merge_knowledge(RequestKnowledge left, RequestKnowledge right);

// One node's answer to the fence. The recovery's history limits both LSNs.
struct QuorumReport {
  std::uint64_t token = 0;
  std::uint64_t directory_id = 0;
  const View* saved_view = nullptr;  // Ignored unless it is of the ending epoch.
  Lsn verified_lsn;                  // The log is intact and flushed below it.
  Lsn max_end_lsn;                   // The node acknowledged nothing beyond it. Lsn::max() without a bound.
  std::optional<Lsn> primary_commit_lsn;  // Only from the process that was the epoch's primary.
  bool is_repair_pending = false;         // It has not verified its own frames beyond `verified_lsn` yet.
  bool is_repair_blocked = false;         // No connected member supplies the frame at `verified_lsn`.
  bool is_attested = false;
  bool can_be_attested = true;  // False for a directory of release 0.1.0 without a node name.
  // Unset in a prediction, which assumes that the monitor repeats its request as often as necessary.
  std::optional<RequestKnowledge> request;
};

struct QuorumInput {
  const QuorumRules& rules;                          // Of the ending epoch.
  const View& etcd_view;                             // Empty at epoch 0, which has committed nothing.
  Lsn known_commit_lsn;                              // The highest that a node, a monitor or etcd knows.
  std::vector<std::optional<QuorumReport>> reports;  // By member index.
};

enum class RecoveryProof : std::uint8_t {
  kTokens,       // Also for a freeze and for epoch 0, which need no reporter.
  kAttestation,  // Tokens and attested directories.
  kAllReported,
  kForced,  // No proof: confirmed writes may be lost.
};

// The next epoch may start at any frame boundary from `min_end_lsn` to `end_lsn`.
struct RecoveryEnd {
  Lsn end_lsn;        // The highest `verified_lsn`.
  Lsn min_end_lsn;    // A reporter's `verified_lsn`, or `committed_lsn`.
  Lsn committed_lsn;  // The highest commit LSN in the input. Only a forced end can be below it.
  RecoveryProof proof = RecoveryProof::kTokens;
};

using RecoveryDecision = tl::expected<RecoveryEnd, RecoveryWait>;

RecoveryDecision decide_recovery(const QuorumInput& input);

// As decide_recovery, if that has an end. Otherwise it gives up whatever only `abandoned_nodes` hold, but
// waits for the repairs, and for every other member to report a log that ends within the longest one.
RecoveryDecision decide_forced_recovery(const QuorumInput& input, rule::NodeSet abandoned_nodes);

// Returns what the monitor knows from `input`. It must request the reports again whenever that has grown.
RequestKnowledge get_request_knowledge(const QuorumInput& input);

// Returns the newest view that a recovery may use: etcd's, or a reported one.
const View& find_newest_view(const QuorumInput& input);

// One sentence for operators, which names the nodes but not the remedy.
std::string describe_recovery_wait(const RecoveryWait& wait);

}  // namespace sitelog::consensus
