#include "admin/epoch_confirmation.h"

#include "monitor/etcd_records.h"

namespace sitelog::admin {
namespace {

// Covers a confirmation through etcd, whose calls fail after 3 s.
constexpr Duration kConfirmationTimeout = 3s;

Result<> check_etcd_epoch(const config::Config& config, const consensus::ClusterRecord& record) {
  const Result<consensus::EtcdSnapshot> snapshot = monitor::EtcdRecords(config).read_snapshot();
  if (!snapshot) return wrap_error(snapshot.error(), "cannot read etcd");
  if (!snapshot->record || snapshot->record->cluster_id() != record.cluster_id())
    return make_error("etcd has no record of this cluster");
  if (snapshot->record->epoch() != record.epoch())
    return make_error("etcd has epoch {}", snapshot->record->epoch());
  if (!consensus::has_last_epoch_of(*snapshot->record, record))
    return make_error("etcd has another history of epoch {}", record.epoch());
  return {};
}

}  // namespace

Result<> confirm_epoch(const ClusterClient& client, const ClusterState& state) {
  const auto index = state.membership->find_index(state.view.record().primary());
  if (!index) return make_error("no epoch has started");
  node::NodeRequest request;
  request.mutable_confirm_epoch()->set_epoch(state.view.record().epoch());
  const consensus::Member& primary = state.membership->get_member(*index);
  const auto response = client.call_member(primary, request, kConfirmationTimeout);
  if (response) return {};
  return wrap_error(response.error(), "{} has not confirmed epoch {}", primary.name(),
                    state.view.record().epoch());
}

Result<> confirm_history(const ClusterClient& client, const ClusterState& state) {
  const Result<> primary_result = state.view.serving_primary().empty()
                                      ? Result<>(make_error("no primary is in service"))
                                      : confirm_epoch(client, state);
  if (primary_result) return {};
  const Result<> etcd_result = check_etcd_epoch(client.get_config(), state.view.record());
  if (etcd_result) return {};
  return make_error("a later epoch may have replaced epoch {}: {}; {}", state.view.record().epoch(),
                    primary_result.error().message, etcd_result.error().message);
}

}  // namespace sitelog::admin
