#include "simulator/recovery_evidence.h"

#include <algorithm>

namespace sitelog::simulator {
namespace {

using consensus::FenceReport;

bool has_report(const Reports& reports, const std::string& node, const auto& predicate) {
  const auto entry = reports.find(node);
  return entry != reports.end() && std::ranges::any_of(entry->second, predicate);
}

bool is_quorum(const consensus::Membership& membership, const consensus::View& view,
               const CommitCondition& condition, const Reports& reports, Lsn end_lsn, Proof proof) {
  const bool is_fallback = view.sequence() == 0;
  const rule::NodeSet witnesses = membership.select_nodes([&](std::size_t index) {
    const consensus::NodeIdentity& listed = condition.get_identity(index);
    return has_report(reports, membership[index].name, [&](const FenceReport& report) {
      const bool ends_within =
          Lsn{report.max_end_lsn()} <= end_lsn ||
          (report.has_primary_commit_lsn() && Lsn{report.primary_commit_lsn()} <= end_lsn);
      const bool has_no_newer_view = is_fallback || index == condition.get_primary_index() ||
                                     report.view().sequence() <= view.sequence();
      const bool is_proven =
          (listed.token() != 0 && report.token() == listed.token()) ||
          (listed.directory_id() != 0 && report.directory_id() == listed.directory_id() &&
           (proof == Proof::kAllReported || (proof == Proof::kAttestation && report.is_attested())));
      return ends_within && has_no_newer_view && is_proven;
    });
  });
  return end_lsn >= Lsn{view.commit_lsn()} && condition.intersects_every_commit_set(witnesses);
}

}  // namespace

bool has_no_log_beyond(const Reports& reports, const std::string& node, Lsn end_lsn) {
  return has_report(reports, node,
                    [&](const FenceReport& report) { return Lsn{report.max_end_lsn()} <= end_lsn; });
}

Proof find_proof(const ViewOracle& views, const consensus::View& etcd_view, const Reports& reports,
                 Lsn end_lsn) {
  const consensus::Membership& membership = views.get_membership();
  const CommitCondition etcd_condition(membership, etcd_view);
  const rule::NodeSet exhausted_nodes = membership.select_nodes(
      [&](std::size_t index) { return has_no_log_beyond(reports, membership[index].name, end_lsn); });
  for (const Proof proof : {Proof::kTokens, Proof::kAttestation, Proof::kAllReported}) {
    if (proof == Proof::kAllReported && (etcd_condition.get_eligible_nodes() & ~exhausted_nodes) != 0) break;
    if (is_quorum(membership, etcd_view, etcd_condition, reports, end_lsn, proof)) return proof;
    if (etcd_view.sequence() == 0) continue;  // A fallback view excludes all others.
    for (const auto& [sequence, known_view] : views.get_views()) {
      const auto is_saved = [&](const auto& entry) {
        return std::ranges::any_of(entry.second, [&, saved_sequence = sequence](const FenceReport& report) {
          return report.view().sequence() == saved_sequence;
        });
      };
      if (sequence > etcd_view.sequence() && std::ranges::any_of(reports, is_saved) &&
          is_quorum(membership, known_view.view, known_view.condition, reports, end_lsn, proof))
        return proof;
    }
  }
  return Proof::kNone;
}

}  // namespace sitelog::simulator
