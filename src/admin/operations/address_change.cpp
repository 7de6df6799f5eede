#include "admin/operations/address_change.h"

#include <google/protobuf/util/message_differencer.h>

#include "monitor/etcd_records.h"

namespace sitelog::admin {
namespace {

using consensus::Configuration;
using consensus::Member;
using google::protobuf::util::MessageDifferencer;

Configuration remove_addresses(Configuration configuration) {
  for (Member& member : *configuration.mutable_members()) {
    member.clear_peer_address();
    member.clear_client_address();
  }
  return configuration;
}

Result<> write_configuration(const config::Config& config, const consensus::ClusterRecord& base_record,
                             const Configuration& configuration) {
  monitor::EtcdRecords etcd(config);
  const Result<consensus::EtcdSnapshot> snapshot = etcd.read_snapshot();
  SITELOG_RETURN_IF_ERROR(snapshot);
  const Error conflict{"the cluster record changed while this request was prepared; run it again"};
  consensus::ClusterRecord record = snapshot->record.value_or(consensus::ClusterRecord{});
  if (!MessageDifferencer::Equals(record, base_record)) return tl::unexpected(conflict);
  record.set_version(record.version() + 1);
  *record.mutable_configuration() = configuration;
  const auto revision = etcd.write_record(record, snapshot->record_revision);
  SITELOG_RETURN_IF_ERROR(revision);
  if (!*revision) return tl::unexpected(conflict);
  return {};
}

}  // namespace

bool needs_direct_address_change(const ClusterState& state, const consensus::Operation& operation) {
  const Configuration& old_configuration = state.view.record().configuration();
  return state.view.serving_primary().empty() && !state.view.failover_blocker().empty() &&
         !MessageDifferencer::Equals(operation.configuration(), old_configuration) &&
         MessageDifferencer::Equals(remove_addresses(operation.configuration()),
                                    remove_addresses(old_configuration));
}

Result<Report> change_addresses_directly(const ClusterClient& client, const ClusterState& state,
                                         const consensus::Operation& operation) {
  const consensus::ClusterRecord& record = state.view.record();
  for (int index = 0; index < record.configuration().members_size(); ++index) {
    const Member& member = record.configuration().members(index);
    if (member.peer_address() != operation.configuration().members(index).peer_address() &&
        client.fetch_node_state(member)) {
      return make_error("another process still runs as {} at {}; stop one of them", member.name(),
                        member.peer_address());
    }
  }
  if (!operation.is_dry_run())
    SITELOG_RETURN_IF_ERROR(write_configuration(client.get_config(), record, operation.configuration()));
  return Report{
      {{"operation", operation.cause()},
       {"dry_run", operation.is_dry_run()},
       {"epoch", record.epoch()},
       {"primary", nullptr},
       {"start_lsn", nullptr},
       {"warnings", Json::array()}},
      operation.is_dry_run()
          ? fmt::format("Dry run of {}: the addresses would be stored. Nothing was changed.\n",
                        operation.cause())
          : fmt::format(
                "Completed {}: the addresses are stored. There is no primary yet; check `sitelog status`.\n",
                operation.cause())};
}

}  // namespace sitelog::admin
