#include <algorithm>
#include <ranges>

#include "admin/cluster_state.h"
#include "admin/doctor/doctor.h"
#include "base/system.h"
#include "base/text.h"
#include "monitor/etcd_client.h"
#include "net/address.h"

namespace sitelog::admin {
namespace {

struct EndpointState {
  std::string etcd_cluster_id;
  bool has_record = false;
  std::string alarm;
  Duration read_latency{};
  monitor::EtcdMemberList members;
};

Result<EndpointState> probe_endpoint(config::Config config, const std::string& endpoint) {
  SITELOG_RETURN_IF_ERROR(net::resolve_address(endpoint));  // It can take longer than a call may.
  config.etcd.endpoints = {endpoint};
  monitor::EtcdClient client(config, {.name = select_caller_name(config)});
  const TimePoint start_time = get_time();
  const auto read = client.read_keys({monitor::get_record_key(config.etcd)});
  SITELOG_RETURN_IF_ERROR(read);
  const Duration read_latency = get_time() - start_time;
  const Result<monitor::EtcdMemberList> members = client.list_members();
  SITELOG_RETURN_IF_ERROR(members);
  return client.read_alarm().map([&](const std::string& alarm) {
    return EndpointState{read->etcd_cluster_id, read->entries.front().revision != 0, alarm, read_latency,
                         *members};
  });
}

// etcd's majority depends on its own list of members. Returns a finding for each member beyond the endpoints.
Findings list_unlisted_members(std::vector<monitor::EtcdMember> members,
                               const std::vector<std::string>& endpoints,
                               const std::vector<Result<EndpointState>>& states) {
  const auto silent_count = std::ranges::count_if(states, [&](const Result<EndpointState>& state) {
    return !state || std::ranges::count(members, state->members.responder_id, &monitor::EtcdMember::id) == 0;
  });
  std::erase_if(members, [&](const monitor::EtcdMember& member) {
    return std::ranges::any_of(states, [&](const Result<EndpointState>& state) {
      return state && state->members.responder_id == member.id;
    });
  });
  // Each endpoint at which no member answered stands for one of the others, preferably one that advertises
  // it.
  std::ranges::stable_partition(members, [&](const monitor::EtcdMember& member) {
    return std::ranges::find_first_of(member.client_urls, endpoints,
                                      [](const std::string& url, const std::string& endpoint) {
                                        return url.ends_with("//" + endpoint);
                                      }) != member.client_urls.end();
  });
  Findings findings;
  for (const monitor::EtcdMember& member : members | std::views::drop(silent_count)) {
    findings.push_back({Severity::kWarning,
                        member.name.empty() ? "an unstarted member" : "member " + member.name,
                        "counts for etcd's majority, but is not among the file's endpoints"});
  }
  return findings;
}

}  // namespace

Findings check_etcd(const config::Config& config) {
  if (config.find_node(select_caller_name(config))) return {};  // etcd refuses a node's certificate.
  const std::vector<std::string>& endpoints = config.etcd.endpoints;
  const auto states = map_in_parallel(
      endpoints, [&](const std::string& endpoint) { return probe_endpoint(config, endpoint); });
  const auto reference = std::ranges::max_element(states, {}, [](const Result<EndpointState>& state) {
    return std::pair(state.has_value(), state && state->has_record);
  });
  const auto find_problem = [&](const Result<EndpointState>& state) {
    if (!state) return state.error().message;
    if (state->etcd_cluster_id == (*reference)->etcd_cluster_id &&
        state->has_record == (*reference)->has_record)
      return state->alarm;
    return fmt::format("belongs to another etcd cluster than {}; replace it as a lost etcd member",
                       endpoints[static_cast<std::size_t>(reference - states.begin())]);
  };
  Findings findings;
  for (std::size_t index = 0; index < endpoints.size(); ++index) {
    if (const std::string problem = find_problem(states[index]); !problem.empty()) {
      findings.push_back({Severity::kFailure, endpoints[index], problem});
    } else {
      findings.push_back({Severity::kOk, endpoints[index],
                          fmt::format("answered a linearizable read in {:.1f} ms",
                                      to_fractional_milliseconds(states[index]->read_latency))});
    }
  }
  if (reference != states.end() && *reference)
    std::ranges::move(list_unlisted_members((*reference)->members.voters, endpoints, states),
                      std::back_inserter(findings));
  return findings;
}

}  // namespace sitelog::admin
