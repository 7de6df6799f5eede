#include "simulator/view_oracle.h"

#include <algorithm>
#include <ranges>

#include "simulator/violation.h"

namespace sitelog::simulator {
namespace {

void raise_lsns(rule::AckedLsns& lsns, const rule::AckedLsns& new_lsns) {
  lsns.received_lsn = std::max(lsns.received_lsn, new_lsns.received_lsn);
  lsns.flushed_lsn = std::max(lsns.flushed_lsn, new_lsns.flushed_lsn);
  lsns.replayed_lsn = std::max(lsns.replayed_lsn, std::min(new_lsns.replayed_lsn, new_lsns.flushed_lsn));
}

}  // namespace

ViewOracle::ViewOracle(const consensus::ClusterRecord& activation)
    : membership_(consensus::Membership::load(activation)), tokens_(membership_.size()) {
  const std::uint64_t start_lsn = activation.history().rbegin()->start_lsn();
  CHECK_INVARIANT(
      activation.view().epoch() == activation.epoch() && activation.view().commit_lsn() == start_lsn,
      "epoch {} starts at LSN {}, but its first view is {}", activation.epoch(), start_lsn,
      activation.view().ShortDebugString());
}

void ViewOracle::observe_view(const consensus::View& view) {
  if (const auto entry = views_.find(view.sequence()); entry != views_.end()) {
    CHECK_INVARIANT(entry->second.view.SerializeAsString() == view.SerializeAsString(),
                    "epoch {} has two views with sequence {}", view.epoch(), view.sequence());
    return;
  }
  const auto entry = views_.emplace(view.sequence(), KnownView{view, {membership_, view}}).first;
  const KnownView& known_view = entry->second;
  for (auto earlier = views_.begin(); earlier != std::next(entry); ++earlier) {
    CHECK_INVARIANT(earlier->first < etcd_sequence_ || (known_view.condition.get_voters() &
                                                        ~earlier->second.condition.get_eligible_nodes()) == 0,
                    "view {} of epoch {} has a voter that is not eligible in view {}", view.sequence(),
                    view.epoch(), earlier->first);
  }
  check_commit(known_view);
}

void ViewOracle::observe_etcd_view(const consensus::View& view) {
  CHECK_INVARIANT(view.sequence() >= etcd_sequence_, "etcd's view of epoch {} fell from {} to {}",
                  view.epoch(), etcd_sequence_, view.sequence());
  observe_view(view);
  etcd_sequence_ = view.sequence();
}

void ViewOracle::observe_ack(const std::string& node, const replication::Ack& ack) {
  TokenFacts& facts = tokens_[membership_.find_index(node).value()][ack.token()];
  raise_lsns(facts.acked_lsns, {Lsn{ack.received_lsn()}, Lsn{ack.flushed_lsn()}, Lsn{ack.replayed_lsn()}});
  facts.acked_sequence = std::max(facts.acked_sequence, ack.view_sequence());
  for (KnownView& view : views_ | std::views::values) {
    if (!is_open(view) || view.view.sequence() >= facts.acked_sequence) continue;
    view.is_closed_by_nodes = view.condition.is_commit_set(membership_.select_nodes([&](std::size_t index) {
      return get_listed_facts(view, index).acked_sequence > view.view.sequence();
    }));
  }
}

void ViewOracle::observe_standby_log(const std::string& node, std::uint64_t token,
                                     const rule::AckedLsns& lsns) {
  if (const auto index = membership_.find_index(node)) raise_lsns(tokens_[*index][token].held_lsns, lsns);
}

const ViewOracle::TokenFacts& ViewOracle::get_listed_facts(const KnownView& view, std::size_t index) const {
  static constexpr TokenFacts kNoFacts;
  const std::uint64_t token = view.condition.get_identity(index).token();
  const auto entry = tokens_[index].find(token);
  return token == 0 || entry == tokens_[index].end() ? kNoFacts : entry->second;
}

bool ViewOracle::allows_commit(const KnownView& view, rule::AckedLsns TokenFacts::*lsns, Lsn lsn) const {
  std::vector<rule::AckedLsns> listed_lsns;
  for (std::size_t index = 0; index < membership_.size(); ++index)
    listed_lsns.push_back(get_listed_facts(view, index).*lsns);
  return view.condition.allows_commit(listed_lsns, lsn);
}

void ViewOracle::check_commit(const KnownView& view) const {
  CHECK_INVARIANT(!is_open(view) || confirmed_lsn_ <= Lsn{view.view.commit_lsn()} ||
                      allows_commit(view, &TokenFacts::held_lsns, confirmed_lsn_),
                  "LSN {} is confirmed, but no commit set of the open view {} of epoch {} has held it",
                  confirmed_lsn_, view.view.sequence(), view.view.epoch());
}

void ViewOracle::observe_confirmation(Lsn lsn) {
  if (lsn <= confirmed_lsn_) return;
  confirmed_lsn_ = lsn;
  CHECK_INVARIANT(lsn <= primary_flushed_lsn_, "LSN {} is confirmed, but the primary has flushed only LSN {}",
                  lsn, primary_flushed_lsn_);
  const auto views = views_ | std::views::values | std::views::reverse;
  for (const KnownView& view : views) check_commit(view);
  // This also covers the inherited log, which the commit LSN of every view includes.
  CHECK_INVARIANT(
      std::ranges::any_of(views,
                          [&](const auto& view) { return allows_commit(view, &TokenFacts::held_lsns, lsn); }),
      "LSN {} is confirmed, but no commit set of any view has held it", lsn);
}

bool ViewOracle::can_commit_beyond(Lsn lsn) const {
  return primary_flushed_lsn_ > lsn &&
         std::ranges::all_of(views_ | std::views::values, [&](const KnownView& view) {
           return !is_open(view) || allows_commit(view, &TokenFacts::acked_lsns, lsn + 1);
         });
}

rule::AckedLsns ViewOracle::get_replayed_standby_acks(const std::string& node) const {
  const auto index = membership_.find_index(node);
  if (!index || (membership_[*index].ack_level != AckLevel::kReplayed &&
                 !membership_.get_rule().has_clause_at(AckLevel::kReplayed)))
    return {};
  rule::AckedLsns lsns;
  for (const auto& [token, facts] : tokens_[*index]) {
    lsns.flushed_lsn = std::max(lsns.flushed_lsn, facts.acked_lsns.flushed_lsn);
    lsns.replayed_lsn = std::max(lsns.replayed_lsn, facts.acked_lsns.replayed_lsn);
  }
  return lsns;
}

}  // namespace sitelog::simulator
