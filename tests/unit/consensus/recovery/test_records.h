// Records and statuses of a healthy cluster, for the tests of a monitor's decisions.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "consensus/quorum/view.h"
#include "consensus/record/record.h"

namespace sitelog::consensus {

inline constexpr std::uint64_t kTestEpoch = 2;
inline constexpr std::uint64_t kPrimaryIncarnation = 77;

// The site of a node is its name without the last character.
inline config::Config make_test_config(const std::vector<std::string>& names = {"main1", "main2", "main3",
                                                                                "main4", "dr1", "dr2"}) {
  config::Config config;
  for (const std::string& name : names) {
    config::NodeConfig& node = config.nodes.emplace_back();
    node.name = name;
    node.site = name.substr(0, name.size() - 1);
  }
  config.monitors = {{.name = "monitor1", .site = "main"}};
  config.preferred_site = "main";
  return config;
}

// Both the token and the directory id of node `name`.
inline std::uint64_t get_test_id(const std::string& name) { return std::hash<std::string>{}(name) | 2U; }

// The first member is the primary, and `non_voters` are only eligible.
inline View make_test_view(const ClusterRecord& record, const std::vector<std::string>& non_voters = {}) {
  const Membership membership = Membership::load(record);
  std::vector<NodeIdentity> identities(membership.size());
  for (std::size_t index = 0; index < identities.size(); ++index) {
    identities[index].set_token(get_test_id(membership[index].name));
    identities[index].set_directory_id(get_test_id(membership[index].name));
  }
  const rule::NodeSet all_nodes = membership.get_all_nodes();
  return make_activation_view(membership.get_rule().get_members(), Epoch{record.epoch()}, Lsn{}, 0,
                              all_nodes & ~membership.find_nodes({non_voters.begin(), non_voters.end()}),
                              all_nodes, identities);
}

inline ClusterRecord make_test_record(const config::Config& config) {
  ClusterRecord record = get_or_throw(make_initial_record(config, 1));
  record.set_epoch(kTestEpoch);
  record.set_fence_epoch(kTestEpoch);
  record.set_primary(config.nodes.front().name);
  record.set_primary_incarnation(kPrimaryIncarnation);
  *record.mutable_view() = make_test_view(record);
  return record;
}

inline NameList get_standby_names(const ClusterRecord& record) {
  const Membership membership = Membership::load(record);
  return membership.get_names(membership.get_all_nodes() & ~rule::make_node_set(0));
}

inline void set_log_end(std::uint64_t end_lsn, NodeStatus& status) {
  status.set_received_lsn(end_lsn);
  status.set_flushed_lsn(end_lsn);
  status.set_verified_lsn(end_lsn);
  status.set_max_end_lsn(end_lsn);
  status.set_replayed_lsn(end_lsn);
}

// The node has its listed token, and is connected to every member.
inline NodeStatus make_test_status(const ClusterRecord& record, const std::string& name,
                                   std::uint64_t end_lsn = 0) {
  NodeStatus status;
  status.set_is_registered(true);
  status.set_cluster_id(record.cluster_id());
  status.set_record_version(record.version());
  status.set_epoch(record.epoch());
  status.set_fence_epoch(record.fence_epoch());
  status.set_claim_id(record.claim_id());
  status.set_token(get_test_id(name));
  status.set_directory_id(get_test_id(name));
  set_log_end(end_lsn, status);
  for (const Member& member : record.configuration().members()) status.add_connected_peers(member.name());
  return status;
}

}  // namespace sitelog::consensus
