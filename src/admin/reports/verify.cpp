#include "admin/reports/verify.h"

#include <algorithm>
#include <map>
#include <set>
#include <thread>

#include "base/system.h"

namespace sitelog::admin {
namespace {

using node::GetDigestResponse;

// A hold waits for the batch that the node is applying.
constexpr Duration kHoldTimeout = 10s;
// A node ends its hold after 2 s, so all holds must start within a shorter interval.
constexpr Duration kMaxHoldSkew = 1s;
constexpr Duration kHoldExpiryDelay = 3s;

constexpr Duration kCatchUpTimeout = 30s;
constexpr Duration kCatchUpPollInterval = 50ms;
// Replay that a held node can finish before its hold expires.
constexpr std::uint64_t kMaxReplayLagBytes = 8 * kMiB;
constexpr Duration kMaxLagDuration = 1s;

// Returns when every node that answers is close to the highest commit LSN, in bytes and in time, or after
// kCatchUpTimeout.
void wait_for_catch_up(const std::vector<Connection>& connections) {
  node::NodeRequest request;
  request.mutable_get_state();
  const TimePoint deadline = std::chrono::steady_clock::now() + kCatchUpTimeout;
  std::map<Lsn, TimePoint> commit_times;  // When each LSN was last seen as the highest.
  while (std::chrono::steady_clock::now() < deadline) {
    Lsn highest_lsn;
    Lsn lowest_lsn = Lsn::max();
    std::set<std::uint64_t> epochs;
    for (const auto& response : map_in_parallel(connections, [&](const Connection& connection) {
           return call_node(connection, request, kHoldTimeout);
         })) {
      if (!response) continue;
      const consensus::NodeStatus& status = response->state().status();
      highest_lsn = std::max(highest_lsn, Lsn{status.commit_lsn()});
      lowest_lsn = std::min({lowest_lsn, Lsn{status.commit_lsn()}, Lsn{status.replayed_lsn()}});
      epochs.insert(status.epoch());
    }
    const TimePoint now = get_time();
    commit_times[highest_lsn] = now;
    const auto unreached = commit_times.upper_bound(lowest_lsn);
    const bool is_recent =
        unreached != commit_times.begin() && now - std::prev(unreached)->second <= kMaxLagDuration;
    if (epochs.size() <= 1 && highest_lsn - lowest_lsn <= kMaxReplayLagBytes && is_recent) return;
    std::this_thread::sleep_for(kCatchUpPollInterval);
  }
}

// Holds the nodes, and returns the request for their digests. Replaces the connection of each node that does
// not hold within `timeout` with its error.
node::GetDigestRequest hold_nodes(std::vector<Connection>& connections, Duration timeout,
                                  bool allows_damaged_log) {
  node::GetDigestRequest range;
  range.set_hold_id(make_random_id());
  node::NodeRequest request;
  request.mutable_hold_state()->set_hold_id(range.hold_id());
  request.mutable_hold_state()->set_allows_damaged_log(allows_damaged_log);
  const auto holds = map_in_parallel(
      connections, [&](const Connection& connection) { return call_node(connection, request, timeout); });
  for (std::size_t index = 0; index < holds.size(); ++index) {
    if (!holds[index]) {
      connections[index] = tl::unexpected(holds[index].error());
      continue;
    }
    range.set_lsn(std::max(range.lsn(), holds[index]->hold_state().commit_lsn()));
    range.set_log_start_lsn(std::max(range.log_start_lsn(), holds[index]->hold_state().log_start_lsn()));
  }
  return range;
}

bool are_equal(const GetDigestResponse& left, const GetDigestResponse& right) {
  return left.position() == right.position() && left.log_digest() == right.log_digest() &&
         left.state_digest() == right.state_digest();
}

// Returns the digest that the most replicas share, or null if none answered.
const GetDigestResponse* find_most_frequent_digest(const std::vector<ReplicaDigest>& replicas) {
  const auto count_matches = [&](const ReplicaDigest& replica) {
    return std::ranges::count_if(replicas, [&](const ReplicaDigest& other) {
      return replica.digest && other.digest && are_equal(*replica.digest, *other.digest);
    });
  };
  const auto replica = std::ranges::max_element(replicas, {}, count_matches);
  return replica != replicas.end() && replica->digest ? &*replica->digest : nullptr;
}

Json make_digest_json(const std::string& name, const GetDigestResponse& digest) {
  return {{"name", name},
          {"position", digest.position()},
          {"log_digest", digest.log_digest()},
          {"state_digest", digest.state_digest()},
          {"key_count", digest.key_count()},
          {"account_count", digest.account_count()},
          {"payload_count", digest.payload_count()},
          {"damaged_log_bytes", digest.damaged_log_bytes()},
          {"balance_sum", digest.balance_sum()},
          {"opening_balance_sum", digest.opening_balance_sum()}};
}

}  // namespace

std::vector<ReplicaDigest> fetch_digests(const ClusterClient& client,
                                         const consensus::Configuration& configuration, Duration timeout,
                                         bool allows_damaged_log) {
  // All connections are opened first, so that an unreachable node does not prolong the others' holds.
  std::vector<Connection> connections = map_in_parallel(
      configuration.members(),
      [&](const consensus::Member& member) { return client.connect(member.name(), member.peer_address()); });
  wait_for_catch_up(connections);

  node::NodeRequest request;
  const TimePoint start_time = get_time();
  *request.mutable_get_digest() = hold_nodes(connections, kHoldTimeout, allows_damaged_log);
  if (get_time() - start_time > kMaxHoldSkew) {
    // A slow node has used up the others' holds. The second attempt does not wait for such a node.
    std::this_thread::sleep_for(kHoldExpiryDelay);
    *request.mutable_get_digest() = hold_nodes(connections, kMaxHoldSkew, allows_damaged_log);
  }
  const auto responses = map_in_parallel(
      connections, [&](const Connection& connection) { return call_node(connection, request, timeout); });

  std::vector<ReplicaDigest> replicas;
  for (const consensus::Member& member : configuration.members()) {
    replicas.push_back({member.name(), responses[replicas.size()].map([](const node::NodeResponse& response) {
                          return response.digest();
                        })});
  }
  return replicas;
}

Report compare_digests(const std::vector<ReplicaDigest>& replicas) {
  const GetDigestResponse* const reference = find_most_frequent_digest(replicas);
  std::vector<std::string> different_nodes;
  std::vector<std::string> unbalanced_nodes;
  std::vector<std::string> unverified_nodes;
  Json nodes = Json::array();
  std::vector<TableRow> rows{
      {"NODE", "POSITION", "LOG DIGEST", "STATE DIGEST", "KEYS", "PAYLOADS", "BALANCE SUM"}};
  for (const auto& [name, digest] : replicas) {
    if (!digest) {
      unverified_nodes.push_back(name);
      nodes.push_back({{"name", name}, {"error", digest.error().message}});
      rows.push_back({name, digest.error().message});
      continue;
    }
    if (!are_equal(*digest, *reference)) different_nodes.push_back(name);
    if (digest->balance_sum() != digest->opening_balance_sum()) unbalanced_nodes.push_back(name);
    nodes.push_back(make_digest_json(name, *digest));
    rows.push_back({name, digest->position(), digest->log_digest(), digest->state_digest(),
                    fmt::to_string(digest->key_count()), fmt::to_string(digest->payload_count()),
                    digest->balance_sum()});
  }

  Report report{.text = format_table(rows) + '\n'};
  report.is_success =
      reference != nullptr && different_nodes.empty() && unbalanced_nodes.empty() && unverified_nodes.empty();
  report.json = {{"ok", report.is_success},
                 {"position", reference == nullptr ? Json() : Json(reference->position())},
                 {"different_nodes", different_nodes},
                 {"unbalanced_nodes", unbalanced_nodes},
                 {"unverified_nodes", unverified_nodes},
                 {"nodes", nodes}};
  const auto add_failure = [&](std::string_view description, const std::vector<std::string>& names) {
    if (!names.empty()) report.text += fmt::format("FAILED: {}: {}\n", description, fmt::join(names, ", "));
  };
  for (const auto& [name, digest] : replicas) {
    if (digest && digest->damaged_log_bytes() != 0) {
      report.text += fmt::format("WARNING: {} omitted {} bytes of log that no member can repair\n", name,
                                 digest->damaged_log_bytes());
    }
  }
  add_failure("different from the other replicas", different_nodes);
  add_failure("the balances do not sum to the opening balances", unbalanced_nodes);
  add_failure("not verified", unverified_nodes);
  if (report.is_success) {
    report.text += fmt::format("All {} replicas are equal at {}, and money is conserved over {} accounts.\n",
                               replicas.size(), reference->position(), reference->account_count());
  }
  return report;
}

}  // namespace sitelog::admin
