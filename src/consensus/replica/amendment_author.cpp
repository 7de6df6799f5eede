#include "consensus/replica/amendment_author.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>
#include <iterator>
#include <utility>

#include "consensus/record/amendment.h"
#include "consensus/timeouts.h"

namespace sitelog::consensus {
namespace {

constexpr Duration kFreezeDelay = 300ms;
constexpr Duration kVoterRequestTimeout = 300ms;
// Bounds the size of a heartbeat. Five standbys have only 31 sets of witnesses.
constexpr int kMaxFreezeCount = 32;

}  // namespace

AmendmentAuthor::AmendmentAuthor(const Membership& membership, std::size_t primary_index, Epoch epoch,
                                 VoterSet& voters, const replication::ProgressTable& standbys)
    : membership_(membership),
      primary_index_(primary_index),
      voters_(voters),
      standbys_(standbys),
      stored_sequences_(membership.size()) {
  amendment_.set_epoch(get_number(epoch));
}

bool AmendmentAuthor::is_commit_set(rule::NodeSet standbys) const {
  return membership_.get_rule().is_satisfied(primary_index_, voters_.get_counted() & standbys);
}

rule::NodeSet AmendmentAuthor::get_holders(std::uint64_t sequence) const {
  return membership_.select_nodes([&](std::size_t index) { return stored_sequences_[index] >= sequence; });
}

std::uint64_t AmendmentAuthor::advance_sequence() {
  amendment_.set_sequence(amendment_.sequence() + 1);
  *amendment_.mutable_added_voters() = membership_.get_names(voters_.get_amended());
  amendment_.set_voter_sequence(voters_.get_proposal_sequence());
  return amendment_.sequence();
}

bool AmendmentAuthor::update(Lsn commit_lsn, bool has_active_monitor, TimePoint now) {
  update_freezes(commit_lsn, has_active_monitor, now);
  const rule::NodeSet alive = standbys_.get_alive() & standbys_.get_acknowledging();
  // A monitor that has lost etcd takes seconds to say so.
  request_timer_.update(voters_.get_request().has_value(), now);
  const bool can_use_etcd = has_active_monitor && !request_timer_.has_held_for(kVoterRequestTimeout);
  if (!can_use_etcd && is_commit_set(alive) &&
      voters_.propose_voters(alive & standbys_.get_caught_up(), amendment_.sequence() + 1))
    advance_sequence();
  return std::exchange(announced_sequence_, amendment_.sequence()) != amendment_.sequence();
}

bool AmendmentAuthor::is_stored_by_half(rule::NodeSet witnesses, std::uint64_t sequence) const {
  return 2 * std::popcount(witnesses & get_holders(sequence)) >= std::popcount(witnesses);
}

bool AmendmentAuthor::should_freeze_with(rule::NodeSet witnesses, bool has_active_monitor) const {
  if (witnesses == 0) return false;
  if (!amendment_.freezes().empty()) {
    const rule::NodeSet old_witnesses = membership_.find_nodes(amendment_.freezes().rbegin()->witnesses());
    if ((old_witnesses & ~witnesses) == 0) return witnesses != old_witnesses;
    // A failed witness may return, so it stays unless its removal lowers the number of required reports.
    if ((witnesses & ~old_witnesses) == 0 && std::popcount(witnesses) / 2 == std::popcount(old_witnesses) / 2)
      return false;
  }
  // Only a monitor can end a freeze whose witnesses have failed.
  const rule::NodeSet local_voters =
      voters_.get_counted() & membership_.get_site_nodes(membership_[primary_index_].site);
  return has_active_monitor || 2 * std::popcount(witnesses) > std::popcount(witnesses | local_voters);
}

// Returns the standbys that may be silent only because they are still saving the last freeze or its end.
rule::NodeSet AmendmentAuthor::find_saving_standbys(TimePoint now) const {
  return replication::filter_nodes(unfreeze_standbys_ & ~get_holders(unfreeze_sequence_),
                                   [&](std::size_t index) {
                                     const replication::Progress& standby = standbys_[index];
                                     return !standby.is_refusing && !standby.has_disk_fault &&
                                            standby.ack_time && now - *standby.ack_time < kStateSaveTimeout;
                                   });
}

void AmendmentAuthor::update_freezes(Lsn commit_lsn, bool has_active_monitor, TimePoint now) {
  // Until a restarted standby has the committed log, no commit can count on it, and it may be no evidence for
  // a failover. Without a monitor there is no failover, and a freeze would stop reads and admissions.
  const rule::NodeSet current_nodes = ~(has_active_monitor ? standbys_.get_behind_since_start() : 0);
  const bool can_meet_rule =
      membership_.get_rule().is_satisfied(primary_index_, standbys_.get_usable() & current_nodes);
  unfreeze_timer_.update(is_frozen() && can_meet_rule, now);
  const rule::NodeSet witnesses = standbys_.get_healthy() & standbys_.get_acknowledging() & current_nodes;
  const auto& freezes = amendment_.freezes();
  // A freeze during those saves would cause two more saves, and so the next freeze. The wait delays a
  // freeze after a real loss, so it applies only once a freeze has followed the end of another.
  const bool is_awaiting_saves =
      !can_meet_rule && freezes.empty() && has_freeze_recurred_ &&
      membership_.get_rule().is_satisfied(
          primary_index_, (standbys_.get_usable() | find_saving_standbys(now)) & current_nodes);
  freeze_timer_.update(
      !can_meet_rule && !is_awaiting_saves && should_freeze_with(witnesses, has_active_monitor), now);
  if (can_meet_rule) {
    if (freezes.empty()) return;
    while (!freezes.empty()) end_freeze(0);
    unfreeze_standbys_ = standbys_.get_usable();
    unfreeze_sequence_ = amendment_.sequence();
    unfreeze_time_ = now;
  } else if (freeze_timer_.has_held_for(kFreezeDelay)) {
    if (freezes.empty()) has_freeze_recurred_ = unfreeze_time_ && now - *unfreeze_time_ < kStateSaveTimeout;
    add_freeze(commit_lsn, witnesses);
  } else if (freezes.size() > 1) {
    // An earlier freeze ends only once the last one is stored and includes all of its witnesses. A standby
    // that is no longer a witness may still store heartbeats, and would be left with no freeze to report.
    const Freeze& last_freeze = *freezes.rbegin();
    const rule::NodeSet new_witnesses = membership_.find_nodes(last_freeze.witnesses());
    const rule::NodeSet holders = new_witnesses & get_holders(last_freeze.sequence());
    if (2 * std::popcount(holders) <= std::popcount(new_witnesses) ||
        (new_witnesses & witnesses & ~holders) != 0)
      return;
    for (int index = freezes.size() - 2; index >= 0; --index) {
      if ((membership_.find_nodes(freezes[index].witnesses()) & ~new_witnesses) == 0) end_freeze(index);
    }
  }
}

void AmendmentAuthor::add_freeze(Lsn commit_lsn, rule::NodeSet witnesses) {
  freeze_timer_.reset();
  auto& freezes = *amendment_.mutable_freezes();
  const auto listed_freeze = std::ranges::find_if(
      freezes, [&](const Freeze& freeze) { return membership_.find_nodes(freeze.witnesses()) == witnesses; });
  if (listed_freeze != freezes.end()) {
    // It becomes the last one and keeps its sequence, so that the copies stored earlier still count.
    std::rotate(listed_freeze, std::next(listed_freeze), freezes.end());
    advance_sequence();
    return;
  }
  if (freezes.size() == kMaxFreezeCount) end_freeze(0);
  freeze_end_sequences_[witnesses] = UINT64_MAX;
  Freeze& freeze = *freezes.Add();
  freeze.set_commit_lsn(commit_lsn.get_offset());
  *freeze.mutable_witnesses() = membership_.get_names(witnesses);
  freeze.set_sequence(advance_sequence());
  spdlog::info("freezing commit_lsn={} with witnesses={} while the rule cannot be met", commit_lsn,
               fmt::join(freeze.witnesses(), ","));
}

void AmendmentAuthor::end_freeze(int index) {
  const rule::NodeSet witnesses = membership_.find_nodes(amendment_.freezes(index).witnesses());
  amendment_.mutable_freezes()->DeleteSubrange(index, 1);
  freeze_end_sequences_[witnesses] = advance_sequence();
}

std::string AmendmentAuthor::describe_stalled_freeze() const {
  rule::NodeSet awaited_nodes = 0;
  for (const auto& [witnesses, end_sequence] : freeze_end_sequences_)
    awaited_nodes |= witnesses & ~get_holders(end_sequence);
  return fmt::format(
      "commits stopped while the rule could not be met, and only a new epoch or {} can restart them; "
      "a standby that has restarted counts only once a monitor has registered it",
      fmt::join(membership_.get_names(awaited_nodes), ", "));
}

void AmendmentAuthor::handle_ack(const std::string& peer, const AmendmentAck& ack) {
  const auto index = membership_.find_index(peer);
  if (!index || ack.epoch() != amendment_.epoch() || ack.incarnation() != standbys_[*index].incarnation ||
      is_superseded(amendment_, peer, ack.incarnation(), standbys_[*index].start_count))
    return;
  stored_sequences_[*index] = std::max(stored_sequences_[*index], ack.sequence());
  if (is_commit_set(get_holders(voters_.get_proposal_sequence()))) voters_.count_proposed_voters();
  std::erase_if(freeze_end_sequences_,
                [&](const auto& entry) { return is_stored_by_half(entry.first, entry.second); });
  if (!is_frozen()) unfreeze_timer_.reset();
}

bool AmendmentAuthor::handle_admission_request(const std::string& peer, const Admission& request) {
  const auto index = membership_.find_index(peer);
  if (!index || index == primary_index_ || request.epoch() != amendment_.epoch() ||
      request.start_count() < standbys_[*index].start_count || is_frozen()) {
    return false;
  }
  const rule::NodeSet other_nodes = ~rule::make_node_set(*index);
  const Admission* admission = find_admission(amendment_, peer);
  if (admission != nullptr && admission->incarnation() == request.incarnation() &&
      admission->start_count() == request.start_count()) {
    return is_commit_set(other_nodes & get_holders(admission->sequence()));
  }
  if (!is_commit_set(other_nodes & standbys_.get_usable()) ||
      (admission != nullptr && request.start_count() < admission->start_count())) {
    return false;
  }
  spdlog::info("admitting node {}, which no monitor has registered", peer);
  auto& admissions = *amendment_.mutable_admissions();
  if (admission != nullptr)
    admissions.erase(std::ranges::find(std::as_const(admissions), peer, &Admission::node));
  Admission& proposal = *admissions.Add() = request;
  proposal.set_node(peer);
  proposal.set_acked_lsn(standbys_.get_max_acked_lsn(*index).get_offset());
  proposal.set_sequence(advance_sequence());
  return false;
}

}  // namespace sitelog::consensus
