// A cluster record that check_record accepts has a history that can be listed, archived and sent as an
// update, and a view from which the commit sets follow.
#include <google/protobuf/text_format.h>

#include "consensus/quorum/view_quorum.h"
#include "consensus/record/epoch_list.h"
#include "consensus/record/history.h"
#include "consensus/record/record.h"
#include "consensus/record/record_update.h"
#include "fuzz_target.h"

namespace sitelog::fuzz {
namespace {

using namespace consensus;  // NOLINT(google-build-using-namespace)

void check_view(const ClusterRecord& record) {
  const Membership membership = Membership::load(record);
  const ViewQuorum quorum = get_or_throw(ViewQuorum::parse(membership.get_quorum_rules(), record.view()));
  const ViewRoles& roles = quorum.get_roles();
  SITELOG_CHECK((roles.voters & rule::make_node_set(roles.primary_index)) == 0 &&
                    (roles.successors & ~roles.voters) == 0,
                "{}", format_view(record.view()));
  SITELOG_CHECK(quorum.is_freeze() || quorum.meets_rule(roles.voters), "{}", format_view(record.view()));
}

void check_history(ClusterRecord record) {
  const History history(record);
  const std::size_t epoch_count = list_epochs(record).size();
  std::ignore = history.check_position(history.get_position(history.get_last_start_lsn()));
  std::ignore = find_last_branch_epoch(record);
  const PeerMessage message = RecordSender().make_update("peer", Epoch{}, record);
  std::ignore = RecordReceiver(1).complete_update(message.record_update(), record);
  archive_epochs(record, /*max_recent_bytes=*/0);
  SITELOG_CHECK(list_epochs(record).size() == epoch_count, "epoch_count={}", epoch_count);
}

}  // namespace

void run_input(std::string_view input) {
  const google::protobuf::LogSilencer silencer;
  ClusterRecord record;
  if (!record.ParseFromString(std::string(input)) || !upgrade_record(record) || !check_record(record)) return;
  if (record.epoch() != 0) check_view(record);
  check_history(record);
}

std::vector<std::string> make_seed_inputs() {
  ClusterRecord record;
  SITELOG_CHECK(google::protobuf::TextFormat::ParseFromString(R"(
      format_version: 2 version: 9 fence_epoch: 3 epoch: 3 primary: "a"
      configuration {
        members { name: "a" site: "main" ack_level: "flushed" peer_address: "a:1" client_address: "a:2" }
        members { name: "b" site: "main" ack_level: "received" peer_address: "b:1" client_address: "b:2" }
        members { name: "c" site: "dr" ack_level: "replayed" peer_address: "c:1" client_address: "c:2" }
        rule: "ANY 2 OF standbys" site_loss_rule: "ANY 1 OF standbys"
      }
      archive {
        shared_fields { primary: "b" is_forced: true }
        shared_field_indexes: 0 epoch_deltas: 1 start_lsn_deltas: 0 unix_time_deltas_s: 1800000000
      }
      history { epoch: 2 start_lsn: 50 primary: "b" unix_time_ms: 1800000001000 }
      history { epoch: 3 start_lsn: 100 primary: "a" }
      rebuilds { fence_epoch: 2 }
      view {
        epoch: 3 sequence: 1 primary: "a"
        nodes { name: "a" identity { token: 4 } is_eligible: true }
        nodes { name: "b" identity { token: 5 } is_voter: true is_successor: true is_eligible: true }
        nodes { name: "c" identity { token: 6 } is_voter: true is_eligible: true }
      })",
                                                              &record),
                "the seed is malformed");
  get_or_throw(check_record(record));
  std::vector<std::string> seeds{record.SerializeAsString()};
  record.set_format_version(1);
  record.clear_view();
  seeds.push_back(record.SerializeAsString());
  return seeds;
}

}  // namespace sitelog::fuzz
