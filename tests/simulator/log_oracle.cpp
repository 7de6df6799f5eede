#include "simulator/log_oracle.h"

#include <algorithm>

#include "simulator/violation.h"

namespace sitelog::simulator {

void LogOracle::observe_record(const consensus::ClusterRecord& record) {
  CHECK_INVARIANT(record.fence_epoch() >= record_.fence_epoch(), "etcd's fence_epoch fell from {} to {}",
                  record_.fence_epoch(), record.fence_epoch());
  const Epoch epoch{record.epoch()};
  const bool is_fallback = record.view().sequence() == 0;
  if (epoch != Epoch{} && !epochs_.contains(epoch)) {
    check_activation(record);
    epochs_.try_emplace(epoch, record);
    is_primary_running_ = false;
  } else if (record_.fence_epoch() > record_.epoch() && !is_fallback) {
    CHECK_INVARIANT(record.view().sequence() == record_.view().sequence(),
                    "etcd accepted view {} of epoch {} after epoch {} was claimed", record.view().sequence(),
                    epoch, record_.fence_epoch());
  }
  if (record.fence_epoch() != record_.fence_epoch())
    std::erase_if(status_ends_, [&](const auto& entry) { return stopped_nodes_.contains(entry.first); });
  record_ = record;
  history_ = consensus::History(record);
  if (!is_fallback) epochs_.at(epoch).observe_etcd_view(record.view());
}

void LogOracle::observe_operation(const consensus::Operation& operation) {
  destroyed_nodes_.insert(operation.destroyed_nodes().begin(), operation.destroyed_nodes().end());
}

void LogOracle::check_activation(const consensus::ClusterRecord& record) {
  if (record_.epoch() == 0) return;
  const consensus::EpochEntry& entry = *record.history().rbegin();
  const Reports& reports = reports_[entry.claim_id()];
  last_proof_ = find_proof(get_views(), record_.view(), reports, Lsn{entry.start_lsn()});
  if (entry.is_forced()) {
    check_forced_promotion(entry, reports);
    last_forced_epoch_ = Epoch{entry.epoch()};
    final_lsn_ = std::min(final_lsn_, Lsn{entry.start_lsn()});
  } else {
    check_no_write_is_lost(entry, reports);
  }
  check_removals(record, reports);
}

void LogOracle::check_no_write_is_lost(const consensus::EpochEntry& entry, const Reports& reports) const {
  const Lsn start_lsn{entry.start_lsn()};
  CHECK_INVARIANT(last_proof_ != Proof::kNone, "epoch {} starts at LSN {}, but the reports prove no such end",
                  entry.epoch(), start_lsn);
  const Lsn required_lsn =
      std::max({final_lsn_, history_.get_last_start_lsn(), get_views().get_confirmed_lsn()});
  const bool has_rollback = std::ranges::any_of(reports, [&](const auto& node_reports) {
    return is_rolled_back(node_reports.second.back().directory_id());
  });
  if (start_lsn < required_lsn && last_proof_ == Proof::kAllReported && has_rollback)
    throw EveryCopyLost(fmt::format("every eligible node has lost the log after LSN {}", start_lsn));
  CHECK_INVARIANT(start_lsn >= required_lsn,
                  "epoch {} starts at LSN {} and loses confirmed log, up to LSN {}", entry.epoch(), start_lsn,
                  required_lsn);
  CHECK_INVARIANT(!is_primary_running_ || !get_views().can_commit_beyond(start_lsn),
                  "epoch {} starts at LSN {}, but the old primary can still confirm more", entry.epoch(),
                  start_lsn);
}

// It gives up only what the nodes that were named as destroyed hold, and what the promoted node cannot read.
void LogOracle::check_forced_promotion(const consensus::EpochEntry& entry, const Reports& reports) const {
  if (last_proof_ != Proof::kNone) return;
  for (const consensus::Member& member : record_.configuration().members()) {
    // A node with a full disk cannot answer the fence, but its status shows what it holds.
    const auto end = status_ends_.find(member.name());
    if (end != status_ends_.end() &&
        std::min(end->second.lsn, history_.get_cut_lsn(end->second.epoch)) <= Lsn{entry.start_lsn()})
      continue;
    const bool gives_up_own_damage =
        member.name() == entry.primary() &&
        std::ranges::any_of(reports.at(member.name()), [&](const consensus::FenceReport& report) {
          return report.verified_lsn() <= entry.start_lsn();
        });
    CHECK_INVARIANT(
        destroyed_nodes_.contains(member.name()) || gives_up_own_damage ||
            has_no_log_beyond(reports, member.name(), Lsn{entry.start_lsn()}),
        "the forced epoch {} starts at LSN {}, but {} may hold more, and was not named as destroyed",
        entry.epoch(), entry.start_lsn(), member.name());
  }
}

// A member that did not answer the fence may hold its site's only copy. The new epoch's voters hold the log.
void LogOracle::check_removals(const consensus::ClusterRecord& record, const Reports& reports) {
  const consensus::Membership membership = consensus::Membership::load(record);
  const CommitCondition condition(membership, record.view());
  const std::size_t primary_index = condition.get_primary_index();
  const rule::NodeSet corrupt_nodes =
      membership.select_nodes([&](std::size_t index) { return corrupt_stores_[membership[index].name]; });
  const rule::NodeSet holders =
      (condition.get_voters() | rule::make_node_set(primary_index)) & ~corrupt_nodes;
  if (record.history().rbegin()->start_lsn() == 0 ||
      membership.get_normal_rule().is_satisfied(primary_index, holders))
    return;
  for (const consensus::Member& member : record_.configuration().members()) {
    if (membership.find_index(member.name())) continue;
    const rule::NodeSet site_nodes = membership.get_site_nodes(member.site());
    CHECK_INVARIANT(site_nodes == 0 || (site_nodes & ~corrupt_nodes) != 0,
                    "epoch {} removes {}, and leaves only corrupt stores in site {}", record.epoch(),
                    member.name(), member.site());
    CHECK_INVARIANT(
        reports.contains(member.name()) || (holders & site_nodes) != 0,
        "epoch {} removes the silent member {}, but neither a commit set nor site {} holds the log",
        record.epoch(), member.name(), member.site());
  }
}

void LogOracle::observe_append(const std::string& node, Position previous_end, const log::Frame& frame) {
  const FrameFacts facts{previous_end, std::hash<std::string_view>{}(frame.get_bytes().get_view())};
  const FrameFacts& first = frames_.try_emplace({frame.get_epoch(), frame.get_lsn()}, facts).first->second;
  CHECK_INVARIANT(first.hash == facts.hash && first.previous_end == previous_end,
                  "{} holds another frame, or another prefix, than its peers at epoch {} and LSN {}", node,
                  frame.get_epoch(), frame.get_lsn());
  const std::int64_t time_us = frame.get_header().unix_time_us;
  log_times_us_[{frame.get_epoch(), frame.get_end_lsn()}] = time_us;
  CHECK_INVARIANT(time_us >= log_times_us_[previous_end],
                  "the log time falls from {} to {} us at epoch {} and LSN {}", log_times_us_[previous_end],
                  time_us, frame.get_epoch(), frame.get_lsn());
}

void LogOracle::observe_status(const std::string& node, const consensus::NodeStatus& status) {
  for (const consensus::View& view : status.primary().open_views())
    epochs_.at(Epoch{view.epoch()}).observe_view(view);
  stopped_nodes_.erase(node);
  status_ends_[node] = {Epoch{status.epoch()}, Lsn{status.max_end_lsn()}};
  if (!status.has_fence_report()) return;
  const consensus::FenceReport& report = status.fence_report();
  std::vector<consensus::FenceReport>& reports = reports_[report.claim_id()][node];
  if (!reports.empty() && reports.back().SerializeAsString() == report.SerializeAsString()) return;
  reports.push_back(report);
  identities_.observe_report(node, report, Epoch{status.epoch()}, history_);
  if (report.view().sequence() != 0) epochs_.at(Epoch{report.view().epoch()}).observe_view(report.view());
  if (report.has_primary_commit_lsn()) {
    const Lsn confirmed_lsn = epochs_.at(Epoch{status.epoch()}).get_confirmed_lsn();
    CHECK_INVARIANT(Lsn{report.primary_commit_lsn()} >= confirmed_lsn,
                    "{} reports primary_commit_lsn={}, but epoch {} confirmed LSN {}", node,
                    report.primary_commit_lsn(), status.epoch(), confirmed_lsn);
  }
  if (report.fence_epoch() > record_.epoch() && node == record_.primary()) is_primary_running_ = false;
}

void LogOracle::observe_message(const std::string& node, const consensus::PeerMessage& message) {
  if (message.has_node_status()) observe_status(node, message.node_status());
  if (const consensus::Heartbeat& heartbeat = message.heartbeat(); heartbeat.has_view())
    epochs_.at(Epoch{heartbeat.epoch()}).observe_view(heartbeat.view());
  if (!message.has_ack()) return;
  const replication::Ack& ack = message.ack();
  ViewOracle& views = epochs_.at(Epoch{ack.epoch()});
  views.observe_ack(node, ack);
  const consensus::Membership& membership = views.get_membership();
  const bool is_received = membership[membership.find_index(node).value()].ack_level == AckLevel::kReceived;
  identities_.observe_ack(node, ack, Lsn{is_received ? ack.received_lsn() : ack.flushed_lsn()});
}

void LogOracle::observe_node(const std::string& node, const NodeFacts& facts) {
  if (const auto end = status_ends_.find(node); end != status_ends_.end() && end->second.epoch == facts.epoch)
    end->second.lsn = std::max(end->second.lsn, facts.lsns.flushed_lsn);
  const auto epoch = epochs_.find(facts.epoch);
  if (epoch == epochs_.end()) return;
  if (!facts.is_primary) return epoch->second.observe_standby_log(node, facts.token, facts.lsns);
  epoch->second.observe_primary_log(facts.lsns.flushed_lsn);
  is_primary_running_ |= facts.epoch == Epoch{record_.epoch()};
}

void LogOracle::observe_process_end(const std::string& node) {
  stopped_nodes_.insert(node);
  if (node == record_.primary()) is_primary_running_ = false;
}

Lsn LogOracle::find_replayed_ack_lsn(const std::string& node, Lsn rule::AckedLsns::*level) const {
  Lsn lsn;
  for (const auto& [epoch, views] : epochs_) {
    if (!is_forfeited(epoch))
      lsn =
          std::max(lsn, std::min(views.get_replayed_standby_acks(node).*level, history_.get_cut_lsn(epoch)));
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
  ViewOracle& views = epochs_.at(epoch);
  views.observe_confirmation(lsn);
  const CommitCondition& condition = views.get_views().begin()->second.condition;
  identities_.observe_commit(condition.get_identity(condition.get_primary_index()), {epoch, lsn});
  CHECK_INVARIANT(is_forfeited(epoch) || lsn <= history_.get_cut_lsn(epoch),
                  "the deposed primary of epoch {} confirmed LSN {}", epoch, lsn);
}

}  // namespace sitelog::simulator
