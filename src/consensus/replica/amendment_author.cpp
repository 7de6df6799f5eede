#include "consensus/replica/amendment_author.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <bit>
#include <utility>

#include "consensus/record/amendment.h"

namespace sitelog::consensus {
namespace {

constexpr Duration kFreezeDelay = 300ms;
constexpr Duration kVoterRequestTimeout = 300ms;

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
  update_freeze(commit_lsn, now);
  const rule::NodeSet alive = standbys_.get_alive() & standbys_.get_acknowledging();
  // A monitor that has lost etcd takes seconds to say so.
  request_timer_.update(voters_.get_request().has_value(), now);
  const bool can_use_etcd = has_active_monitor && !request_timer_.has_held_for(kVoterRequestTimeout);
  if (!can_use_etcd && is_commit_set(alive) &&
      voters_.propose_voters(alive & standbys_.get_caught_up(), amendment_.sequence() + 1))
    advance_sequence();
  return std::exchange(announced_sequence_, amendment_.sequence()) != amendment_.sequence();
}

void AmendmentAuthor::update_freeze(Lsn commit_lsn, TimePoint now) {
  const bool can_meet_rule = membership_.get_rule().is_satisfied(primary_index_, standbys_.get_reachable());
  outage_timer_.update(!can_meet_rule, now);
  unfreeze_timer_.update(freeze_ && can_meet_rule, now);
  if (can_meet_rule && amendment_.has_freeze()) {
    amendment_.clear_freeze();
    freeze_.value().end_sequence = advance_sequence();
  }
  const rule::NodeSet witnesses = standbys_.get_alive() & standbys_.get_acknowledging();
  if (freeze_ || witnesses == 0 || !outage_timer_.has_held_for(kFreezeDelay)) return;
  spdlog::info("freezing commit_lsn={} while the rule cannot be met", commit_lsn);
  freeze_ = {.witnesses = witnesses};
  amendment_.mutable_freeze()->set_commit_lsn(commit_lsn.get_offset());
  *amendment_.mutable_freeze()->mutable_witnesses() = membership_.get_names(witnesses);
  amendment_.mutable_freeze()->set_sequence(advance_sequence());
}

std::string AmendmentAuthor::describe_stalled_freeze() const {
  const Freeze& freeze = freeze_.value();
  return fmt::format(
      "commits stopped while the rule could not be met, and only a new epoch or {} can restart them",
      fmt::join(membership_.get_names(freeze.witnesses & ~get_holders(freeze.end_sequence)), ", "));
}

void AmendmentAuthor::handle_ack(const std::string& peer, const AmendmentAck& ack) {
  const auto index = membership_.find_index(peer);
  if (!index || ack.epoch() != amendment_.epoch() || ack.incarnation() != standbys_[*index].incarnation ||
      is_superseded(amendment_, peer, ack.incarnation(), standbys_[*index].start_count))
    return;
  stored_sequences_[*index] = std::max(stored_sequences_[*index], ack.sequence());
  if (is_commit_set(get_holders(voters_.get_proposal_sequence()))) voters_.count_proposed_voters();
  if (freeze_ && 2 * std::popcount(freeze_->witnesses & get_holders(freeze_->end_sequence)) >=
                     std::popcount(freeze_->witnesses)) {
    freeze_.reset();
    unfreeze_timer_.reset();
  }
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
  if (!is_commit_set(other_nodes & standbys_.get_reachable()) ||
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
