#include "consensus/replica/open_views.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/mutation.h"

namespace sitelog::consensus {

using replication::filter_nodes;

OpenViews::OpenViews(const QuorumRules& rules, const View& etcd_view,
                     const replication::ProgressTable& standbys)
    : rules_(rules),
      standbys_(standbys),
      etcd_sequence_(etcd_view.sequence()),
      eligibility_sequences_(rules.get_members().size(), UINT64_MAX) {
  SITELOG_CHECK(etcd_view.sequence() == kActivationViewSequence, "{}", format_view(etcd_view));
  open_view(etcd_view);
}

void OpenViews::open_view(View view) {
  Result<ViewQuorum> quorum = ViewQuorum::parse(rules_, view);
  SITELOG_CHECK(quorum, "{}", quorum.error().message);
  Entry& entry = entries_.emplace_back(Entry{std::move(view), std::move(*quorum)});
  for (std::size_t index = 0; const rule::Member& member : rules_.get_members()) {
    entry.identities.push_back(get_listed_identity(entry.view, member.name));
    update_counted_voter(entry, index);
    std::uint64_t& sequence = eligibility_sequences_[index];
    sequence = rule::contains(entry.quorum.get_roles().eligible, index++)
                   ? std::min(sequence, entry.view.sequence())
                   : UINT64_MAX;
  }
}

void OpenViews::update_counted_voter(Entry& entry, std::size_t index) const {
  const rule::NodeSet node = rule::make_node_set(index) & standbys_.get_acknowledging();
  entry.counted_voters &= ~node;
  // Without this: a standby's report to a recovery is proven by its listed token. Its disk is then rolled
  // back to before the fence, and it acknowledges more log under a new token, which that recovery voids.
  if (standbys_[index].token == entry.identities[index].token() || is_mutated("count_ack_of_other_token"))
    entry.counted_voters |= node & entry.quorum.get_roles().voters;
}

rule::NodeSet OpenViews::get_listed_voters(const Entry& entry) const {
  return entry.counted_voters | (entry.quorum.get_roles().voters & ~standbys_.get_acknowledging());
}

rule::NodeSet OpenViews::get_voters_of_any_view() const {
  rule::NodeSet voters = 0;
  for (const Entry& entry : entries_) voters |= entry.quorum.get_roles().voters;
  return voters;
}

rule::NodeSet OpenViews::get_allowed_voters() const {
  const ViewRoles& roles = get_newest_quorum().get_roles();
  // Without this: a recovery has the reports of all nodes that are eligible in etcd's view, and takes that as
  // proof, although the only remaining copy of a commit is on a voter that it does not know.
  return filter_nodes(roles.eligible & ~rule::make_node_set(roles.primary_index), [&](std::size_t index) {
    return eligibility_sequences_[index] <= etcd_sequence_ || is_mutated("add_ineligible_voter");
  });
}

Lsn OpenViews::compute_commit_lsn(std::span<const rule::AckedLsns> acked_lsns) const {
  Lsn commit_lsn = Lsn::max();
  // Under the newest view alone, a new voter could complete a commit that a recovery quorum of the older
  // view, which has not heard of that voter, lacks.
  for (const Entry& entry :
       std::span(entries_).last(is_mutated("commit_under_newest_view") ? 1 : get_count()))
    commit_lsn = std::min(commit_lsn, entry.quorum.compute_commit_lsn(entry.counted_voters, acked_lsns));
  return commit_lsn;
}

bool OpenViews::has_commit_sets(rule::NodeSet standbys) const {
  return std::ranges::all_of(entries_, [&](const Entry& entry) {
    return entry.quorum.is_commit_set(standbys & get_listed_voters(entry));
  });
}

bool OpenViews::needs_one_of(rule::NodeSet standbys) const {
  return std::ranges::any_of(entries_, [&](const Entry& entry) {
    return !entry.quorum.is_freeze() && !entry.quorum.is_commit_set(~standbys);
  });
}

bool OpenViews::is_closed_by_standbys(const Entry& entry) const {
  const rule::NodeSet savers = filter_nodes(entry.counted_voters, [&](std::size_t index) {
    return standbys_[index].view_sequence > entry.view.sequence();
  });
  // Every recovery quorum of the view has a member of this commit set, which reports the newer view. With
  // fewer savers, a quorum could miss them all. A freeze has no commit set, so any one node with a
  // rolled-back disk is a quorum of it, and could make a recovery void the later commits.
  if (entry.quorum.is_freeze()) return savers != 0 && is_mutated("close_freeze_by_nodes");
  return entry.quorum.is_commit_set(savers) || (savers != 0 && is_mutated("close_on_one_save"));
}

void OpenViews::handle_ack(std::size_t index) {
  SITELOG_CHECK(standbys_[index].view_sequence <= get_newest_view().sequence(), "view_sequence={} newest: {}",
                standbys_[index].view_sequence, format_view(get_newest_view()));
  for (Entry& entry : entries_) update_counted_voter(entry, index);
  if (entries_.size() > 1)
    std::erase_if(entries_, [&](const Entry& entry) { return is_closed_by_standbys(entry); });
}

void OpenViews::handle_etcd_view(const View& view) {
  const View& newest_view = get_newest_view();
  SITELOG_CHECK(view.epoch() == newest_view.epoch() && view.sequence() <= newest_view.sequence(),
                "etcd: {} newest: {}", format_view(view), format_view(newest_view));
  etcd_sequence_ = std::max(etcd_sequence_, view.sequence());
  std::erase_if(entries_, [&](const Entry& entry) { return entry.view.sequence() < etcd_sequence_; });
}

const View& OpenViews::issue_view(const ViewRoles& roles, std::span<const NodeIdentity> identities,
                                  Lsn commit_lsn) {
  const View& previous_view = get_newest_view();
  View view = make_view(rules_.get_members(), Epoch{previous_view.epoch()}, previous_view.sequence() + 1,
                        commit_lsn, roles, identities);
  SITELOG_CHECK((roles.voters & ~get_allowed_voters()) == 0 && view.primary() == previous_view.primary() &&
                    view.commit_lsn() >= previous_view.commit_lsn(),
                "new: {} previous: {} etcd_sequence={}", format_view(view), format_view(previous_view),
                etcd_sequence_);
  open_view(std::move(view));
  return get_newest_view();
}

}  // namespace sitelog::consensus
