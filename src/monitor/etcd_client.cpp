#include "monitor/etcd_client.h"

#include <absl/strings/escaping.h>

#include <map>
#include <nlohmann/json.hpp>
#include <set>

namespace sitelog::monitor {
namespace {

using nlohmann::json;
using Mode = HedgedCaller::Mode;
using Verdict = HedgedCaller::Verdict;

// The gateway writes a 64-bit integer as a string, and omits every field that is zero, false or empty.
std::int64_t get_integer(const json& object, const char* name) { return std::stoll(object.value(name, "0")); }

EtcdEntry decode_entry(const json& range_response) {
  if (!range_response.contains("kvs")) return {};
  const json& pair = range_response.at("kvs").at(0);
  EtcdEntry entry{.revision = get_integer(pair, "mod_revision"), .lease_id = get_integer(pair, "lease")};
  if (!absl::Base64Unescape(pair.value("value", ""), &entry.value))
    throw std::runtime_error("invalid base64");
  return entry;
}

json encode_comparisons(const EtcdCondition& condition) {
  const std::string key = absl::Base64Escape(condition.key);
  json comparisons = json::array();
  comparisons.push_back({{"key", key},
                         {"target", "MOD"},
                         {"result", "EQUAL"},
                         {"mod_revision", std::to_string(condition.expected.revision)}});
  if (condition.expected.revision != 0) {  // A value comparison is false for an absent key.
    comparisons.push_back({{"key", key},
                           {"target", "VALUE"},
                           {"result", "EQUAL"},
                           {"value", absl::Base64Escape(condition.expected.value)}});
  }
  return comparisons;
}

}  // namespace

EtcdClient::EtcdClient(const config::Config& config, const config::ProcessConfig& self)
    : record_key_(get_record_key(config.etcd)), caller_(config, self) {}

Result<EtcdReadResult> EtcdClient::read_keys(const std::vector<std::string>& keys, consensus::ReadOrder order,
                                             AbsenceProof proof) {
  json request;
  for (const std::string& key : keys) {
    request["success"].push_back({{"request_range", {{"key", absl::Base64Escape(key)}}}});
  }
  const std::string record_key = absl::Base64Escape(record_key_);
  request["success"].push_back({{"request_range", {{"key", record_key}, {"count_only", true}}}});
  // etcd logs any transaction that has a write in either branch. Without comparisons, this one never runs. A
  // put would be refused once etcd's quota is full.
  if (order == consensus::ReadOrder::kLogged)
    request["failure"].push_back({{"request_delete_range", {{"key", record_key}}}});

  EtcdReadResult result;
  std::map<std::string, std::set<std::size_t>> empty_endpoints;  // Their indexes, by etcd cluster id.
  const auto outcome = caller_.run_call(
      "/v3/kv/txn", request, Mode::kRead, [&](const json& response, std::size_t endpoint_index) {
        const json& header = response.at("header");
        const auto get_range = [&](std::size_t index) -> const json& {
          return response.at("responses").at(index).at("response_range");
        };
        EtcdReadResult candidate{.store_revision = get_integer(header, "revision"),
                                 .etcd_cluster_id = header.at("cluster_id")};
        for (std::size_t index = 0; index < keys.size(); ++index)
          candidate.entries.push_back(decode_entry(get_range(index)));
        has_record_ = get_integer(get_range(keys.size()), "count") != 0;
        result = std::move(candidate);
        if (has_record_) return Verdict::kAccepted;
        std::set<std::size_t>& indexes = empty_endpoints[result.etcd_cluster_id];
        indexes.insert(endpoint_index);
        return 2 * indexes.size() > caller_.get_endpoint_count() ? Verdict::kAccepted : Verdict::kUntrusted;
      });
  if (!outcome) {
    trusted_cluster_id_.clear();
    if (proof != AbsenceProof::kAllRunning || !outcome.error().are_others_down || empty_endpoints.size() != 1)
      return tl::unexpected(outcome.error().error);
    caller_.prefer_endpoint(*empty_endpoints.begin()->second.begin());
  }
  trusted_cluster_id_ = result.etcd_cluster_id;
  return result;
}

Result<> EtcdClient::identify_cluster() {
  if (trusted_cluster_id_.empty()) SITELOG_RETURN_IF_ERROR(read_keys({}));
  return {};
}

Result<bool> EtcdClient::call_trusted_cluster(const std::string& path, const json& request, Mode mode,
                                              const std::function<bool(const json&)>& accept) {
  SITELOG_RETURN_IF_ERROR(identify_cluster());
  const auto outcome =
      caller_.run_call(path, request, mode, [&](const json& body, std::size_t /*endpoint_index*/) {
        const json& response =
            body.contains("result") ? body.at("result") : body;  // A stream's message is wrapped.
        if (response.at("header").at("cluster_id") != trusted_cluster_id_) return Verdict::kUntrusted;
        return accept(response) ? Verdict::kAccepted : Verdict::kRejected;
      });
  if (outcome) return true;
  trusted_cluster_id_.clear();
  if (outcome.error().is_rejected) return false;
  return tl::unexpected(outcome.error().error);
}

Result<std::optional<std::int64_t>> EtcdClient::compare_and_put(const EtcdCondition& condition,
                                                                const std::vector<EtcdPut>& puts) {
  SITELOG_RETURN_IF_ERROR(identify_cluster());
  json request{{"compare", encode_comparisons(condition)}};
  // This comparison keeps a copy of the request from writing to an empty etcd. Without it, no copy is sent.
  if (has_record_) {
    request["compare"].push_back({{"key", absl::Base64Escape(record_key_)},
                                  {"target", "MOD"},
                                  {"result", "GREATER"},
                                  {"mod_revision", "0"}});
  }
  for (const EtcdPut& put : puts) {
    request["success"].push_back({{"request_put",
                                   {{"key", absl::Base64Escape(put.key)},
                                    {"value", absl::Base64Escape(put.value)},
                                    {"lease", std::to_string(put.lease_id)}}}});
  }
  std::optional<std::int64_t> revision;
  SITELOG_RETURN_IF_ERROR(call_trusted_cluster(
      "/v3/kv/txn", request, has_record_ ? Mode::kWrite : Mode::kSingleAttempt, [&](const json& response) {
        if (response.value("succeeded", false)) revision = get_integer(response.at("header"), "revision");
        return revision.has_value();
      }));
  return revision;
}

Result<std::int64_t> EtcdClient::grant_lease(std::chrono::seconds time_to_live) {
  std::int64_t lease_id = 0;
  const auto accept = [&](const json& response) {
    lease_id = std::stoll(response.at("ID").get<std::string>());
    return true;
  };
  SITELOG_RETURN_IF_ERROR(
      call_trusted_cluster("/v3/lease/grant", {{"TTL", time_to_live.count()}}, Mode::kWrite, accept));
  return lease_id;
}

Result<bool> EtcdClient::renew_lease(std::int64_t lease_id) {
  bool is_alive = false;
  const auto accept = [&](const json& response) {
    is_alive = get_integer(response, "TTL") > 0;
    return true;
  };
  SITELOG_RETURN_IF_ERROR(
      call_trusted_cluster("/v3/lease/keepalive", {{"ID", std::to_string(lease_id)}}, Mode::kRead, accept));
  // An etcd that began as one member has the cluster id that this member gets again after a wipe.
  if (!is_alive) trusted_cluster_id_.clear();
  return is_alive;
}

Result<> EtcdClient::revoke_lease(std::int64_t lease_id) {
  return call_trusted_cluster("/v3/lease/revoke", {{"ID", std::to_string(lease_id)}}, Mode::kWrite,
                              [](const json&) { return true; })
      .map([](bool) {});
}

Result<> EtcdClient::compact_history(std::int64_t revision) {
  return call_trusted_cluster("/v3/kv/compaction", {{"revision", std::to_string(revision)}},
                              Mode::kSingleAttempt, [](const json&) { return true; })
      .map([](bool) {});
}

// The member's status lists the alarms without an entry in etcd's log, which the call for alarms would add.
Result<std::string> EtcdClient::read_alarm() {
  std::string alarm;
  const auto accept = [&](const json& response) {
    const std::string errors = response.value("errors", json::array()).dump();
    for (const char* name : {"NOSPACE", "CORRUPT"}) {
      if (errors.find(name) != std::string::npos)
        alarm = fmt::format("etcd refuses writes: it has raised the alarm {}", name);
    }
    return true;
  };
  SITELOG_RETURN_IF_ERROR(
      call_trusted_cluster("/v3/maintenance/status", json::object(), Mode::kRead, accept));
  return alarm;
}

Result<EtcdMemberList> EtcdClient::list_members() {
  EtcdMemberList list;
  const auto accept = [&](const json& response) {
    list = {response.at("header").value("member_id", "")};
    for (const json& member : response.value("members", json::array())) {
      if (member.value("isLearner", false)) continue;
      list.voters.push_back({member.value("ID", ""), member.value("name", ""),
                             member.value("clientURLs", std::vector<std::string>{})});
    }
    return true;
  };
  SITELOG_RETURN_IF_ERROR(
      call_trusted_cluster("/v3/cluster/member/list", json::object(), Mode::kRead, accept));
  return list;
}

}  // namespace sitelog::monitor
