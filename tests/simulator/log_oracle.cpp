#include "simulator/log_oracle.h"

#include <algorithm>
#include <utility>

#include "simulator/violation.h"

namespace sitelog::simulator {
namespace {

void raise_lsns(rule::AckedLsns& lsns, const rule::AckedLsns& new_lsns) {
  lsns.received_lsn = std::max(lsns.received_lsn, new_lsns.received_lsn);
  lsns.flushed_lsn = std::max(lsns.flushed_lsn, new_lsns.flushed_lsn);
  lsns.replayed_lsn = std::max(lsns.replayed_lsn, std::min(new_lsns.replayed_lsn, new_lsns.flushed_lsn));
}

}  // namespace

void LogOracle::observe_record(const consensus::ClusterRecord& record) {
  CHECK_INVARIANT(record.fence_epoch() >= record_.fence_epoch(), "etcd's fence_epoch fell from {} to {}",
                  record_.fence_epoch(), record.fence_epoch());
  const Epoch epoch{record.epoch()};
  if (epoch != Epoch{} && !epochs_.contains(epoch)) check_activation(record);
  record_ = record;
  history_ = consensus::History(record);
  if (epoch == Epoch{}) return;
  EpochFacts& facts = epochs_.at(epoch);
  facts.amendments.observe_record(record);
  facts.voters = facts.amendments.get_voters(facts.membership, facts.primary_index);
  check_commit_set(epoch);
}

void LogOracle::check_activation(const consensus::ClusterRecord& record) {
  const consensus::EpochEntry& entry = *record.history().rbegin();
  const Lsn start_lsn{entry.start_lsn()};
  if (entry.is_forced()) {
    last_forced_epoch_ = Epoch{entry.epoch()};
    final_lsn_ = std::min(final_lsn_, start_lsn);
  } else {
    const Lsn required_lsn = std::max({final_lsn_, history_.get_last_start_lsn(), find_confirmable_lsn()});
    CHECK_INVARIANT(start_lsn >= required_lsn,
                    "epoch {} starts at LSN {} and loses log that is or can be confirmed, up to LSN {}",
                    entry.epoch(), start_lsn, required_lsn);
    check_recovery_quorum(Epoch{entry.epoch()}, start_lsn);
  }
  consensus::Membership membership = consensus::Membership::load(record);
  check_removals(record, membership);
  const std::size_t member_count = membership.size();
  const std::size_t primary_index = membership.find_index(record.primary()).value();
  epochs_.emplace(Epoch{entry.epoch()}, EpochFacts{std::move(membership), primary_index, 0,
                                                   std::vector<rule::AckedLsns>(member_count),
                                                   std::vector<rule::AckedLsns>(member_count)});
}

// A member that did not answer the fence may hold its site's only copy. The new epoch's voters hold the log.
void LogOracle::check_removals(const consensus::ClusterRecord& record,
                               const consensus::Membership& membership) {
  const std::size_t primary_index = membership.find_index(record.primary()).value();
  const rule::NodeSet corrupt_nodes = membership.select_nodes(
      [&](std::size_t index) { return promises_[membership[index].name].is_store_corrupt; });
  const rule::NodeSet holders =
      (membership.find_nodes(record.voters()) | rule::make_node_set(primary_index)) & ~corrupt_nodes;
  if (record.history().rbegin()->start_lsn() == 0 ||
      membership.get_normal_rule().is_satisfied(primary_index, holders))
    return;
  for (const consensus::Member& member : record_.configuration().members()) {
    const rule::NodeSet site_nodes = membership.get_site_nodes(member.site());
    CHECK_INVARIANT(
        membership.find_index(member.name()) || site_nodes == 0 || (site_nodes & ~corrupt_nodes) != 0,
        "epoch {} removes {}, and leaves only corrupt stores in site {}", record.epoch(), member.name(),
        member.site());
    CHECK_INVARIANT(
        membership.find_index(member.name()) ||
            promises_[member.name()].fence_epoch >= Epoch{record.epoch()} || (holders & site_nodes) != 0,
        "epoch {} removes the silent member {}, but neither a commit set nor site {} holds the log",
        record.epoch(), member.name(), member.site());
  }
}

// A report is evidence only if the new epoch keeps all the log that it showed.
void LogOracle::check_recovery_quorum(Epoch fence_epoch, Lsn start_lsn) {
  const auto epoch = epochs_.find(Epoch{record_.epoch()});
  if (epoch == epochs_.end() || epoch->second.is_primary_fenced) return;
  const EpochFacts& facts = epoch->second;
  if (facts.amendments.find_frozen_lsn()) return;
  const rule::NodeSet witnesses = facts.membership.select_nodes([&](std::size_t index) {
    const std::map<Epoch, Lsn>& reported_lsns = promises_[facts.membership[index].name].reported_lsns;
    return reported_lsns.contains(fence_epoch) && reported_lsns.at(fence_epoch) <= start_lsn;
  });
  CHECK_INVARIANT(
      rule::contains(witnesses, facts.primary_index) ||
          !facts.membership.get_rule().is_satisfied(facts.primary_index, facts.voters & ~witnesses),
      "epoch {} starts at LSN {}, but no node of some commit set reported a log that short", fence_epoch,
      start_lsn);
}

Lsn LogOracle::find_confirmable_lsn() const {
  const auto epoch = epochs_.find(Epoch{record_.epoch()});
  if (epoch == epochs_.end() || epoch->second.is_primary_fenced) return {};
  const EpochFacts& facts = epoch->second;
  if (const auto frozen_lsn = facts.amendments.find_frozen_lsn())
    return std::max(*frozen_lsn, facts.confirmed_lsn.value_or(Lsn{}));
  return std::min(
      facts.held_lsns[facts.primary_index].flushed_lsn,
      facts.membership.get_rule().compute_quorum_lsn(facts.primary_index, facts.voters, facts.acked_lsns));
}

void LogOracle::check_commit_set(Epoch epoch) const {
  const EpochFacts& facts = epochs_.at(epoch);
  if (!facts.confirmed_lsn) return;
  const Lsn quorum_lsn =
      facts.membership.get_rule().compute_quorum_lsn(facts.primary_index, facts.voters, facts.held_lsns);
  const Lsn primary_lsn = facts.held_lsns[facts.primary_index].flushed_lsn;
  CHECK_INVARIANT(
      std::min(quorum_lsn, primary_lsn) >= *facts.confirmed_lsn,
      "epoch {} confirmed LSN {}, but etcd's voters have held only LSN {} and the primary has flushed LSN {}",
      epoch, *facts.confirmed_lsn, quorum_lsn, primary_lsn);
}

void LogOracle::observe_append(const std::string& node, Position previous_end, const log::Frame& frame) {
  const FrameFacts facts{previous_end, std::hash<std::string_view>{}(frame.get_bytes().get_view())};
  const FrameFacts& first = frames_.try_emplace({frame.get_epoch(), frame.get_lsn()}, facts).first->second;
  CHECK_INVARIANT(first.hash == facts.hash && first.previous_end == previous_end,
                  "{} holds another frame, or another prefix, than its peers at epoch {} and LSN {}", node,
                  frame.get_epoch(), frame.get_lsn());
}

void LogOracle::observe_amendment_message(const std::string& node, const std::string& receiver,
                                          const consensus::PeerMessage& message) {
  if (const consensus::Amendment& amendment = message.heartbeat().amendment(); amendment.sequence() != 0)
    epochs_.at(Epoch{amendment.epoch()}).amendments.observe_amendment(amendment);
  if (message.has_amendment_ack()) {
    EpochFacts& facts = epochs_.at(Epoch{message.amendment_ack().epoch()});
    facts.amendments.observe_ack(node, message.amendment_ack());
    facts.voters = facts.amendments.get_voters(facts.membership, facts.primary_index);
  }
  if (message.has_admission_grant()) {
    const auto& admissions = message.admission_grant().amendment().admissions();
    const auto entry = std::ranges::find(admissions, receiver, &consensus::Admission::node);
    CHECK_INVARIANT(entry != admissions.end(), "{} sent {} a grant without its admission", node, receiver);
    const consensus::Admission& grant = *entry;
    const EpochFacts& facts = epochs_.at(Epoch{grant.epoch()});
    CHECK_INVARIANT(facts.amendments.is_admitted(facts.membership, facts.primary_index, grant.incarnation()),
                    "{} admitted a process before a commit set had stored that", node);
    granted_admissions_.emplace(grant.incarnation(), Epoch{grant.epoch()});
  }
  // An admission releases the node from its earlier processes' promises, so their reports are no evidence.
  const consensus::NodeStatus& status = message.node_status();
  const auto admission =
      granted_admissions_.find(status.is_registered() ? status.incarnation() : message.ack().incarnation());
  if (admission != granted_admissions_.end() && admission->second != Epoch{}) {
    const Epoch epoch = std::exchange(admission->second, Epoch{});
    if (NodePromises& promises = promises_[node]; promises.reporting_incarnation != admission->first) {
      promises = {.acked_lsns = promises.acked_lsns};
      epochs_.at(epoch).amendments.forget_fence_reports(node);
    }
  }
  if (!status.has_fence_report()) return;
  promises_[node].reporting_incarnation = status.incarnation();
  if (!status.fence_report().is_suspect() && !status.amendment().freezes().empty())
    epochs_.at(Epoch{status.amendment().epoch()}).amendments.observe_fence_report(node, status.amendment());
}

void LogOracle::observe_message(const std::string& node, const std::string& receiver,
                                const consensus::PeerMessage& message) {
  observe_amendment_message(node, receiver, message);
  if (message.node_status().has_fence_report()) {
    const consensus::FenceReport& report = message.node_status().fence_report();
    Epoch& fence_epoch = promises_[node].fence_epoch;
    fence_epoch = std::max(fence_epoch, Epoch{report.fence_epoch()});
    if (!report.is_suspect()) {
      Lsn& reported_lsn =
          promises_[node].reported_lsns.try_emplace(Epoch{report.fence_epoch()}, Lsn::max()).first->second;
      reported_lsn = std::min(reported_lsn, Lsn{report.end_lsn()});
    }
    if (message.node_status().incarnation() == record_.primary_incarnation() &&
        fence_epoch > Epoch{record_.epoch()}) {
      epochs_.at(Epoch{record_.epoch()}).is_primary_fenced = true;
    }
  }
  if (!message.has_ack()) return;
  const replication::Ack& ack = message.ack();
  const Epoch epoch{ack.epoch()};
  NodePromises& promises = promises_[node];
  CHECK_INVARIANT(epoch >= promises.fence_epoch,
                  "{} acknowledged epoch {} after it reported to the fence of epoch {}", node, epoch,
                  promises.fence_epoch);
  EpochFacts& facts = epochs_.at(epoch);
  const std::size_t index = facts.membership.find_index(node).value();
  raise_lsns(facts.acked_lsns[index],
             {Lsn{ack.received_lsn()}, Lsn{ack.flushed_lsn()}, Lsn{ack.replayed_lsn()}});
  const bool is_received = facts.membership[index].ack_level == AckLevel::kReceived;
  Lsn& acked_lsn = promises.acked_lsns[epoch];
  acked_lsn = std::max(acked_lsn, Lsn{is_received ? ack.received_lsn() : ack.flushed_lsn()});
}

void LogOracle::observe_node(const std::string& node, const NodeFacts& facts,
                             const consensus::History& history) {
  if (const auto epoch = epochs_.find(facts.epoch); epoch != epochs_.end()) {
    // What the primary's node fetches after a restart was never flushed by the epoch's primary.
    const auto index = epoch->second.membership.find_index(node);
    if (index && (facts.is_primary || index != epoch->second.primary_index)) {
      raise_lsns(epoch->second.held_lsns[*index], facts.lsns);
    }
  }
  if (!facts.is_trusted) return;
  for (const auto& [epoch, acked_lsn] : promises_[node].acked_lsns) {
    const Lsn owed_lsn = std::min(acked_lsn, history.get_cut_lsn(epoch));
    CHECK_INVARIANT(facts.lsns.received_lsn >= owed_lsn,
                    "{} is not suspect, but its log ends at LSN {} and it acknowledged LSN {} in epoch {}",
                    node, facts.lsns.received_lsn, owed_lsn, epoch);
  }
}

Lsn LogOracle::find_replayed_ack_lsn(const std::string& node) const {
  Lsn lsn;
  for (const auto& [epoch, facts] : epochs_) {
    const auto index = facts.membership.find_index(node);
    if (!index || is_forfeited(epoch)) continue;
    if (facts.membership[*index].ack_level == AckLevel::kReplayed ||
        facts.membership.get_rule().has_clause_at(AckLevel::kReplayed))
      lsn = std::max(lsn, std::min(facts.acked_lsns[*index].replayed_lsn, history_.get_cut_lsn(epoch)));
  }
  return lsn;
}

void LogOracle::observe_visible(const std::string& node, Position position) {
  const bool is_valid = history_.check_position(position) == consensus::History::Validity::kValid;
  if (!is_valid && is_forfeited(position.epoch)) return;
  CHECK_INVARIANT(is_valid, "{} shows position {}, which is not in etcd's history", node,
                  format_position(position));
  final_lsn_ = std::max(final_lsn_, position.lsn);
}

void LogOracle::observe_confirmation(Epoch epoch, Lsn lsn) {
  EpochFacts& facts = epochs_.at(epoch);
  facts.amendments.check_confirmation(lsn);
  facts.confirmed_lsn = lsn;
  check_commit_set(epoch);
  CHECK_INVARIANT(is_forfeited(epoch) || lsn <= history_.get_cut_lsn(epoch),
                  "the deposed primary of epoch {} confirmed LSN {}", epoch, lsn);
}

}  // namespace sitelog::simulator
