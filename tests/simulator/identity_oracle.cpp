#include "simulator/identity_oracle.h"

#include <algorithm>

#include "simulator/violation.h"

namespace sitelog::simulator {

void IdentityOracle::visit_promises(std::uint64_t token, std::uint64_t directory_id, const auto& visit) {
  visit("token", token_promises_[token]);
  if (!is_rolled_back(directory_id)) visit("directory id", directory_promises_[directory_id]);
}

void IdentityOracle::observe_ack(const std::string& node, const replication::Ack& ack, Lsn lsn) {
  const Epoch epoch{ack.epoch()};
  visit_promises(ack.token(), ack.directory_id(), [&](std::string_view identifier, Promises& promises) {
    CHECK_INVARIANT(epoch >= promises.fence_epoch,
                    "{} acknowledged epoch {} with the {} that it reported to the fence of epoch {}", node,
                    epoch, identifier, promises.fence_epoch);
    promises.lsns[epoch] = std::max(promises.lsns[epoch], lsn);
    promises.view_sequences[epoch] = std::max(promises.view_sequences[epoch], ack.view_sequence());
  });
}

void IdentityOracle::observe_commit(const consensus::NodeIdentity& primary, Position position) {
  visit_promises(primary.token(), primary.directory_id(),
                 [&](std::string_view /*identifier*/, Promises& promises) {
                   promises.lsns[position.epoch] = std::max(promises.lsns[position.epoch], position.lsn);
                 });
}

void IdentityOracle::observe_report(const std::string& node, const consensus::FenceReport& report,
                                    Epoch epoch, const consensus::History& history) {
  visit_promises(report.token(), report.directory_id(), [&](std::string_view identifier, Promises& promises) {
    promises.fence_epoch = std::max(promises.fence_epoch, Epoch{report.fence_epoch()});
    for (const auto& [acked_epoch, lsn] : promises.lsns) {
      CHECK_INVARIANT(Lsn{report.max_end_lsn()} >= std::min(lsn, history.get_cut_lsn(acked_epoch)),
                      "{} reports max_end_lsn={} with the {} that vouched for LSN {} in epoch {}", node,
                      report.max_end_lsn(), identifier, lsn, acked_epoch);
    }
    // No recovery can use a view that is older than the first.
    CHECK_INVARIANT(std::max<std::uint64_t>(report.view().sequence(), 1) >= promises.view_sequences[epoch],
                    "{} reports view {} with the {} that acknowledged view {} of epoch {}", node,
                    report.view().sequence(), identifier, promises.view_sequences[epoch], epoch);
  });
}

}  // namespace sitelog::simulator
