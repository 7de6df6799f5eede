#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "consensus/messages.pb.h"
#include "simulator/commit_condition.h"

namespace sitelog::simulator {

// The views of one epoch. Checks that the primary commits under every view that a recovery could still use,
// and that a node counts only under the token that the view lists. A message counts from when it is sent.
class ViewOracle {
 public:
  struct KnownView {
    consensus::View view;
    CommitCondition condition;
    bool is_closed_by_nodes = false;
  };

  explicit ViewOracle(const consensus::ClusterRecord& activation);
  ViewOracle(const ViewOracle&) = delete;  // Its views refer to `membership_`.

  void observe_view(const consensus::View& view);
  void observe_etcd_view(const consensus::View& view);
  void observe_ack(const std::string& node, const replication::Ack& ack);
  // What the storage of a standby holds of this epoch's history.
  void observe_standby_log(const std::string& node, std::uint64_t token, const rule::AckedLsns& lsns);
  void observe_primary_log(Lsn flushed_lsn) { primary_flushed_lsn_ = flushed_lsn; }
  void observe_confirmation(Lsn lsn);

  const consensus::Membership& get_membership() const { return membership_; }
  const std::map<std::uint64_t, KnownView>& get_views() const { return views_; }  // By sequence.
  Lsn get_confirmed_lsn() const { return confirmed_lsn_; }
  // Whether the acknowledgements that were sent would let the primary commit beyond `lsn`.
  bool can_commit_beyond(Lsn lsn) const;
  // If `node` is at `replayed` in this epoch, the highest LSNs that any process of it has acknowledged.
  rule::AckedLsns get_replayed_standby_acks(const std::string& node) const;

 private:
  struct TokenFacts {
    rule::AckedLsns held_lsns;  // The most that it ever held.
    rule::AckedLsns acked_lsns;
    std::uint64_t acked_sequence = 0;
  };

  bool is_open(const KnownView& view) const {
    return !view.is_closed_by_nodes && view.view.sequence() >= etcd_sequence_;
  }
  const TokenFacts& get_listed_facts(const KnownView& view, std::size_t index) const;
  bool allows_commit(const KnownView& view, rule::AckedLsns TokenFacts::*lsns, Lsn lsn) const;
  void check_commit(const KnownView& view) const;

  consensus::Membership membership_;
  std::map<std::uint64_t, KnownView> views_;
  std::vector<std::map<std::uint64_t, TokenFacts>> tokens_;  // By member index and token.
  std::uint64_t etcd_sequence_ = 0;
  Lsn primary_flushed_lsn_;
  Lsn confirmed_lsn_;
};

}  // namespace sitelog::simulator
