// The data of the protocol model: logs, views, nodes, messages and recoveries.
#pragma once

#include <algorithm>
#include <climits>
#include <map>
#include <optional>
#include <vector>

#include "model/configuration.h"

namespace sitelog::model {

// One process writes all entries of an epoch, so the epoch at an LSN identifies the entry. On a disk, the
// negated epoch is a damaged entry.
using Log = std::vector<int>;

inline constexpr int kNoBound = INT_MAX;

inline int get_length(const Log& log) { return static_cast<int>(log.size()); }

class History {
 public:
  void add_epoch(int epoch, int start_lsn) { starts_.push_back({epoch, start_lsn}); }
  int get_last_epoch() const { return starts_.back().epoch; }
  int get_epoch_at(int lsn) const {
    auto start = starts_.rbegin();
    while (start->lsn > lsn) ++start;
    return start->epoch;
  }
  // Returns the LSN from which log that conforms to the history of `epoch` is void.
  int get_cut_lsn(int epoch) const {
    const auto start = std::ranges::upper_bound(starts_, epoch, {}, &EpochStart::epoch);
    return start == starts_.end() ? kNoBound : start->lsn;
  }
  // Returns the length of the longest prefix of `log` that lies on this history.
  int get_valid_length(const Log& log) const {
    std::size_t index = 0;
    for (int lsn = 0; lsn < get_length(log); ++lsn) {
      while (index + 1 < starts_.size() && starts_[index + 1].lsn <= lsn) ++index;
      if (log[lsn] != starts_[index].epoch) return lsn;
    }
    return get_length(log);
  }

 private:
  struct EpochStart {
    int epoch;
    int lsn;
  };
  std::vector<EpochStart> starts_{{1, 0}};
};

// A view's id is its index in ProtocolModel::views_, so ids ascend within an epoch.
struct View {
  const Configuration* configuration = nullptr;  // That of its epoch, like `members`.
  NodeSet members = 0;
  int epoch = 1;
  int primary = 0;
  int commit_lsn = 0;
  NodeSet voters = 0;  // This set and the next two exclude the primary.
  NodeSet successors = 0;
  NodeSet eligible_nodes = 0;
  PerNode<int> tokens{};
  PerNode<int> directory_ids{};
  bool is_fallback = false;
  bool is_rebuilt = false;  // The fallback view of `store rebuild`, as opposed to that of the upgrade.
  bool has_unproven_tokens = false;  // A listed node may have been rolled back before the rebuild.

  bool is_commit_set(NodeSet nodes) const {
    return configuration->is_commit_set(primary, voters, successors, nodes);
  }
  bool is_freeze() const { return !is_commit_set(voters); }
};

struct Record {
  int version = 0;
  int fence_epoch = 1;
  int epoch = 1;
  int view_id = 0;
  int primary_process_id = 0;
  History history;
};

struct Disk {
  Log log;
  bool is_end_unknown = false;  // Damage has destroyed the evidence of where `log` ended.
  // The state file.
  History history;
  int saved_bound_lsn = 0;
  int promised_epoch = 1;
  int view_id = -1;
  int directory_id = 0;
  bool knows_of_loss = false;
};

// The boot page in tmpfs.
struct Page {
  int token = 0;
  int directory_id = 0;
  int promised_epoch = 1;
  int view_id = -1;
  int epoch = 1;  // With `lsn`, the position.
  int lsn = 0;
};

struct Ack {
  int primary = 0;
  int epoch = 0;
  int node = 0;
  int token = 0;
  int directory_id = 0;
  int lsn = 0;
  int view_id = 0;
  int barrier_id = 0;
};

struct Heartbeat {
  int node;
  int process_id;  // Of the standby, as the primary last heard it.
  int epoch;
  int end_lsn;
};

struct Primary {
  Record record;
  std::vector<int> open_view_ids;
  std::map<int, Ack> acks;  // By token.
  PerNode<Ack> last_acks{};
  int commit_lsn = 0;
  int barrier_id = 0;
  bool is_barrier_stale = false;  // A later epoch was active when the barrier began.
};

struct Node {
  Disk disk;
  Page page;
  Log log;              // The verified log, in memory.
  int flushed_lsn = 0;  // `disk.log` may be longer: the rest is the faulty range.
  int bound_lsn = 0;    // With the length of `log`, it gives `max_end_lsn`.
  int acked_lsn = 0;    // By this process.
  int process_id = 0;
  int following_epoch = 0;
  int attested_process_id = -1;
  bool acks_on_receive = false;
  std::optional<Primary> primary;
  int led_epoch = 0;  // In which this process was the primary, and committed up to `led_commit_lsn`.
  int led_commit_lsn = 0;
  std::vector<std::pair<Disk, Page>> snapshots;
  std::vector<int> rolled_back_directory_ids;  // Known only to the operator who attests.

  int get_max_end_lsn() const { return std::max(get_length(log), bound_lsn); }
};

struct Report {
  int token = 0;
  int directory_id = 0;
  int process_id = 0;
  int view_id = -1;
  int verified_lsn = 0;
  int max_end_lsn = 0;
  int commit_lsn = INT_MAX;  // Only from the primary's own process.
  int step = 0;
  bool is_attested = false;
};

struct Recovery {
  Record record;
  const Configuration* next_configuration = nullptr;
  NodeSet next_members = 0;
  NodeSet reporters = 0;
  PerNode<Report> reports{};
  int primary_report_step = INT_MAX;
  int full_round_step = INT_MAX;  // When every eligible node had reported once.
  // The plan.
  int candidate = -1;
  Log log;
  NodeSet holders = 0;
  bool has_quorum = false;  // Otherwise every eligible node has reported, which acts as an attestation.
  bool is_attested = false;
  bool is_frozen = false;
};

}  // namespace sitelog::model
