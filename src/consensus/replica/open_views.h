#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "consensus/quorum/view_quorum.h"
#include "replication/progress.h"

namespace sitelog::consensus {

// The views of the primary's epoch that a recovery could still use. It has no clock, and is safe whichever
// views are issued; ViewPolicy chooses them.
//
// Invariants:
// - A view is open from its issue until one of its own commit sets has saved a newer view, or etcd holds a
//   newer one. So the newest view is always open, and only etcd closes a freeze.
// - A standby counts in a view only with the token that this view lists for it.
// - A voter is eligible in etcd's view and in every later one.
class OpenViews {
 public:
  static constexpr std::size_t kMaxOpenViewCount = 8;

  // `etcd_view` is that of the record that activated the primary. The references must outlive this object.
  OpenViews(const QuorumRules& rules, const View& etcd_view, const replication::ProgressTable& standbys);

  const View& get_newest_view() const { return entries_.back().view; }
  const ViewQuorum& get_newest_quorum() const { return entries_.back().quorum; }
  // By member index, as the newest view lists them.
  const std::vector<NodeIdentity>& get_listed_identities() const { return entries_.back().identities; }
  // The voters of the newest view whose last Ack had their listed token.
  rule::NodeSet get_counted_voters() const { return entries_.back().counted_voters; }
  // The same, and the voters that have not acknowledged yet.
  rule::NodeSet get_listed_voters() const { return get_listed_voters(entries_.back()); }
  rule::NodeSet get_voters_of_any_view() const;
  // The standbys that the next view may list as voters.
  rule::NodeSet get_allowed_voters() const;
  std::size_t get_count() const { return entries_.size(); }
  const View& get_view(std::size_t index) const { return entries_[index].view; }  // Oldest first.

  // The highest LSN that a commit set of every open view has acknowledged, or 0.
  Lsn compute_commit_lsn(std::span<const rule::AckedLsns> acked_lsns) const;
  // Whether those of `standbys` that have no unlisted token include a commit set of every open view.
  bool has_commit_sets(rule::NodeSet standbys) const;
  // Whether some open view has commit sets, and each of them has one of `standbys`.
  bool needs_one_of(rule::NodeSet standbys) const;

  // Call it after the ProgressTable has recorded an Ack of that standby.
  void handle_ack(std::size_t index);
  void handle_etcd_view(const View& view);
  // `commit_lsn` is the primary's.
  const View& issue_view(const ViewRoles& roles, std::span<const NodeIdentity> identities, Lsn commit_lsn);

 private:
  struct Entry {
    View view;
    ViewQuorum quorum;
    std::vector<NodeIdentity> identities;
    rule::NodeSet counted_voters = 0;
  };

  void open_view(View view);
  void update_counted_voter(Entry& entry, std::size_t index) const;
  rule::NodeSet get_listed_voters(const Entry& entry) const;
  bool is_closed_by_standbys(const Entry& entry) const;

  const QuorumRules& rules_;
  const replication::ProgressTable& standbys_;
  std::vector<Entry> entries_;  // In ascending order of sequence.
  std::uint64_t etcd_sequence_;
  // By member index: the first view since which the member has been eligible, or UINT64_MAX.
  std::vector<std::uint64_t> eligibility_sequences_;
};

}  // namespace sitelog::consensus
