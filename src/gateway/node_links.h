#pragma once

#include <atomic>
#include <deque>
#include <functional>

#include "gateway/client_queue.h"
#include "gateway/credential_cache.h"
#include "gateway/fence_list.h"
#include "gateway/link_transport.h"

namespace sitelog::gateway {

// One thread's links to every node: opens them, detects their failure, and exchanges frames. The links to one
// node are opened and abandoned together, so that a client's later write on another lane also follows the
// fence. No I/O, no clock. Not thread-safe.
class NodeLinks final : public QueueHost {
 public:
  struct Dependencies {
    LinkTransport& transport;
    std::atomic<std::uint64_t>& cluster_id;  // Set once for the process, by any thread.
    const TimePoint& now;
    GatewayMetrics& counters;
    Duration hold_timeout;
    bool should_log = false;  // Every thread sees the same changes.
    // Returns false if the client has no attempt in flight on that link.
    std::function<bool(std::uint32_t node_index, const link::Reply& reply, std::string_view body)> on_reply;
    std::function<void(std::uint32_t node_index)> on_node_lost;
  };

  static constexpr Duration kTickInterval = std::chrono::milliseconds(10);

  explicit NodeLinks(Dependencies dependencies) : dependencies_(std::move(dependencies)) {}

  // Keeps links to these nodes, to the primary, and to any node that another names as the primary.
  void set_members(const std::vector<std::string>& addresses);
  // `connection_ids` is unset if the dial has failed.
  void finish_dial(std::uint32_t node_index, const std::optional<ConnectionIds>& connection_ids);
  // Handles the complete frames of `input`, which has new bytes, and removes them from it.
  Result<> handle_input(std::uint32_t node_index, std::size_t lane, std::span<char>& input);
  // Call it every kTickInterval, and as soon as get_routes().get_version() has changed.
  void run_timers();
  void abandon_node(std::uint32_t node_index, std::string_view reason);

  // Starts the check of a password that get_credentials() lacks. Returns its index.
  std::uint64_t start_login(std::string_view user, std::string_view password);
  void adopt_credentials(const CredentialCache::Credentials& credentials);
  CredentialCache& get_credentials() { return credentials_; }
  // Changes whenever a node has answered a login.
  std::uint64_t get_login_result_count() const { return login_result_count_; }
  // Null if there is no primary.
  const link::Status* get_primary_status() const;

  const RouteTable& get_routes() const override { return routes_; }
  const FenceList& get_fences() const override { return fences_; }
  Duration get_hold_timeout() const override { return dependencies_.hold_timeout; }
  GatewayMetrics& get_counters() override { return dependencies_.counters; }
  std::uint64_t send_request(const Route& route, link::Request header, const Operation& operation) override;
  void send_cancel(const Route& route, std::uint32_t client_index) override;

 private:
  struct Link {
    std::uint64_t connection_id = 0;
    std::optional<Epoch> write_epoch;    // Of the last write.
    std::optional<TimePoint> ping_time;  // Of the Ping that has no answer yet.
    TimePoint input_time;
  };
  struct Node {
    std::string address;  // Empty if the entry is free.
    bool is_member = false;
    bool is_dialing = false;
    bool is_foreign_logged = false;
    bool is_used_as_primary = false;  // Its present links have carried a request for the primary.
    FeatureLevel level{};             // Of its present links.
    ClusterClaim claim;
    TimePoint failure_time;
    std::optional<TimePoint> deposition_time;
    std::vector<Link> links;  // By lane; empty while the node is not connected.
  };

  struct LoginNode {
    std::optional<std::uint32_t> index;
    bool is_primary = false;
    bool operator==(const LoginNode&) const = default;
  };

  void add_member(std::string_view address);
  void check_node(std::uint32_t node_index);
  void check_deposed_node(std::uint32_t node_index);
  // True if the link has had an unanswered Ping, and no input, for `timeout`.
  bool is_silent(const Link& checked, Duration timeout) const;
  Duration get_silence_timeout(std::uint32_t node_index, std::size_t lane) const;
  void send_pings(std::uint32_t node_index);
  void send_fences(std::string& output, Epoch epoch) const;
  Result<> handle_frame(std::uint32_t node_index, Link& source, link::Frame frame);
  // Returns false if the node may not be used.
  bool check_cluster_id(Node& node, const link::Status& status);
  void handle_status(std::uint32_t node_index, Link& source, const link::Status& status,
                     std::string_view primary_address);
  void broadcast_login(std::uint64_t credential_index);
  void handle_login_result(std::uint32_t node_index, const link::LoginResult& result);
  // Sends the logins again if the node that checks them has changed.
  void update_login_node();
  std::string& get_output(std::uint32_t node_index, link::Lane lane) const {
    return dependencies_.transport.get_output(node_index, static_cast<std::size_t>(lane));
  }

  const Dependencies dependencies_;
  std::deque<Node> nodes_;  // Their addresses are stable.
  RouteTable routes_;
  FenceList fences_;
  CredentialCache credentials_;
  LoginNode login_node_;
  std::uint64_t login_result_count_ = 0;
  std::uint64_t last_request_number_ = 0;
  TimePoint next_ping_time_;
  std::optional<Epoch> logged_epoch_;
};

}  // namespace sitelog::gateway
