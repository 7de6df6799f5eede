#include "simulator/amendment_oracle.h"

#include <algorithm>
#include <utility>

#include "simulator/violation.h"

namespace sitelog::simulator {

void AmendmentOracle::observe_record(const consensus::ClusterRecord& record) {
  record_voters_ = record.voters();
  record_sequence_ = record.amendment_sequence();
}

void AmendmentOracle::observe_amendment(const consensus::Amendment& amendment) {
  amendments_.try_emplace(amendment.sequence(), amendment);
}

void AmendmentOracle::observe_ack(const std::string& node, const consensus::AmendmentAck& ack) {
  stored_sequences_[node] = std::max(stored_sequences_[node], ack.sequence());
}

void AmendmentOracle::observe_fence_report(const std::string& node, const consensus::Amendment& amendment) {
  for (const consensus::Freeze& freeze : amendment.freezes()) {
    if (consensus::contains_name(freeze.witnesses(), node))
      reported_freezes_[node][freeze.sequence()] = freeze;
  }
}

rule::NodeSet AmendmentOracle::get_holders(const consensus::Membership& membership,
                                           std::uint64_t sequence) const {
  return membership.select_nodes([&](std::size_t index) {
    const auto entry = stored_sequences_.find(membership[index].name);
    return entry != stored_sequences_.end() && entry->second >= sequence;
  });
}

rule::NodeSet AmendmentOracle::get_voters(const consensus::Membership& membership,
                                          std::size_t primary_index) const {
  rule::NodeSet voters = membership.find_nodes(record_voters_);
  for (const auto& [sequence, amendment] : amendments_) {
    if (amendment.voter_sequence() > record_sequence_ &&
        membership.get_rule().is_satisfied(primary_index, voters & get_holders(membership, sequence)))
      voters |= membership.find_nodes(amendment.added_voters());
  }
  return voters;
}

bool AmendmentOracle::is_admitted(const consensus::Membership& membership, std::size_t primary_index,
                                  std::uint64_t incarnation) const {
  for (const auto& [sequence, amendment] : amendments_) {
    const auto admission =
        std::ranges::find(amendment.admissions(), incarnation, &consensus::Admission::incarnation);
    if (admission == amendment.admissions().end()) continue;
    const rule::NodeSet other_voters = get_voters(membership, primary_index) &
                                       ~rule::make_node_set(membership.find_index(admission->node()).value());
    return membership.get_rule().is_satisfied(primary_index,
                                              other_voters & get_holders(membership, sequence));
  }
  return false;
}

std::optional<Lsn> AmendmentOracle::find_frozen_lsn() const {
  std::map<std::uint64_t, int> report_counts;
  for (const auto& [node, freezes] : reported_freezes_) {
    for (const auto& [sequence, freeze] : freezes) {
      if (2 * ++report_counts[sequence] > freeze.witnesses_size()) return Lsn{freeze.commit_lsn()};
    }
  }
  return std::nullopt;
}

void AmendmentOracle::check_confirmation(Lsn lsn) const {
  // By its sequence: each freeze, and the sequence of the last amendment that lists it.
  std::map<std::uint64_t, std::pair<const consensus::Freeze*, std::uint64_t>> freezes;
  for (const auto& [sequence, amendment] : amendments_) {
    for (const consensus::Freeze& freeze : amendment.freezes())
      freezes[freeze.sequence()] = {&freeze, sequence};
  }
  for (const auto& [sequence, entry] : freezes) {
    const consensus::Freeze& freeze = *entry.first;
    const std::uint64_t last_sequence = entry.second;
    const auto holder_count = std::ranges::count_if(freeze.witnesses(), [&](const std::string& node) {
      return !stored_sequences_.contains(node) || stored_sequences_.at(node) <= last_sequence;
    });
    CHECK_INVARIANT(lsn <= Lsn{freeze.commit_lsn()} || 2 * holder_count <= freeze.witnesses_size(),
                    "LSN {} is confirmed while most witnesses could report a freeze at LSN {}", lsn,
                    freeze.commit_lsn());
  }
}

}  // namespace sitelog::simulator
