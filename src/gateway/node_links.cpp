#include "gateway/node_links.h"

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "base/mutation.h"
#include "config/address.h"

namespace sitelog::gateway {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPingInterval = 100ms;
// Abandoning the primary turns its writes without an id into UNKNOWN, and gains nothing unless only the
// connection has failed. A silent primary is left as soon as another is named.
constexpr Duration kPrimarySilenceTimeout = 6s;
// A standby's reads can go elsewhere at once.
constexpr Duration kStandbySilenceTimeout = 300ms;
// The node serves that lane at a low priority. Half of the hold timeout must remain for a resend.
constexpr Duration kMinBulkSilenceTimeout = 15s;
// A primary that knows of its demotion reports where its unconfirmed writes are within this time.
constexpr Duration kDepositionTimeout = 20ms;
// A replaced primary that has been silent for this long is left at once.
constexpr Duration kDeposedSilenceTimeout = 100ms;
constexpr Duration kRedialDelay = 250ms;
constexpr Duration kUrgentRedialDelay = 20ms;  // While there is no primary.

}  // namespace

void NodeLinks::set_members(const std::vector<std::string>& addresses) {
  for (Node& node : nodes_) node.is_member = false;
  for (const std::string& address : addresses) add_member(address);
}

void NodeLinks::add_member(std::string_view address) {
  if (address.empty()) return;
  auto node = std::ranges::find(nodes_, address, &Node::address);
  if (node == nodes_.end()) {
    node = std::ranges::find(nodes_, "", &Node::address);
    if (!config::parse_address(address) ||
        (node == nodes_.end() && nodes_.size() == RouteTable::kMaxNodeCount))
      return;
    if (node == nodes_.end()) node = nodes_.emplace(nodes_.end());
    *node = {std::string(address)};
    routes_.await_node(static_cast<std::uint32_t>(node - nodes_.begin()));
  }
  node->is_member = true;
}

void NodeLinks::finish_dial(std::uint32_t node_index, const std::optional<ConnectionIds>& connection_ids) {
  Node& node = nodes_[node_index];
  SITELOG_CHECK(node.is_dialing && node.links.empty(), "address={}", node.address);
  node.is_dialing = false;
  node.failure_time = dependencies_.now;
  node.level = FeatureLevel::kInitial;  // A node of that level announces none.
  node.claim = {.is_settled = !connection_ids};
  if (!connection_ids) return;
  for (std::size_t lane = 0; lane < link::kLaneCount; ++lane) {
    node.links.push_back({connection_ids->at(lane)});
    credentials_.write_logins(dependencies_.transport.get_output(node_index, lane), /*are_pending=*/false);
  }
  send_pings(node_index);
}

void NodeLinks::abandon_node(std::uint32_t node_index, std::string_view reason) {
  Node& node = nodes_[node_index];
  if (node.links.empty()) return;
  if (dependencies_.should_log) spdlog::warn("closing the links to {}: {}", node.address, reason);
  ++dependencies_.counters.abandoned_node_count;
  for (const Link& abandoned : node.links) {
    if (abandoned.write_epoch && !is_mutated("forget_abandoned_link"))
      fences_.add_link(*abandoned.write_epoch, abandoned.connection_id);
  }
  dependencies_.on_node_lost(node_index);
  dependencies_.transport.close_links(node_index);
  node.links.clear();
  node.is_used_as_primary = false;
  node.deposition_time.reset();
  routes_.remove_node(node_index);
  update_login_node();
}

void NodeLinks::run_timers() {
  for (std::uint32_t index = 0; index < nodes_.size(); ++index) check_node(index);
  if (dependencies_.now < next_ping_time_) return;
  next_ping_time_ = dependencies_.now + kPingInterval;
  routes_.measure_lag();
  for (std::uint32_t index = 0; index < nodes_.size(); ++index) send_pings(index);
  // CLIENT KILL waits for the fences, even if no write follows.
  if (const link::Status* status = get_primary_status())
    send_fences(get_output(*routes_.get_primary_index(), link::Lane::kWrite), status->epoch);
}

void NodeLinks::check_node(std::uint32_t node_index) {
  Node& node = nodes_[node_index];
  const TimePoint now = dependencies_.now;
  if (!node.is_member && routes_.get_primary_index() != node_index) {
    abandon_node(node_index, "it is not a member");
    if (!node.is_dialing) node.address.clear();
  } else if (node.links.empty()) {
    const Duration delay = routes_.get_primary_index() ? kRedialDelay : kUrgentRedialDelay;
    if (node.is_dialing || now < node.failure_time + delay) return;
    node.is_dialing = true;
    dependencies_.transport.dial_node(node_index, node.address);
  } else if (routes_.is_deposed(node_index) &&
             (node.is_used_as_primary || is_mutated("abandon_unused_primary"))) {
    // Its next links stay open, because no request for the primary selects them.
    check_deposed_node(node_index);
  } else {
    node.deposition_time.reset();
  }
  for (std::size_t lane = 0; lane < node.links.size(); ++lane) {
    const auto has_failed = [&] {
      return is_silent(node.links[lane], get_silence_timeout(node_index, lane));
    };
    if (!has_failed()) continue;
    dependencies_.transport.receive_frames(node_index, lane);  // This process may have been paused instead.
    if (!node.links.empty() && has_failed()) abandon_node(node_index, "it does not answer");
  }
}

void NodeLinks::check_deposed_node(std::uint32_t node_index) {
  Node& node = nodes_[node_index];
  if (!node.deposition_time) node.deposition_time = dependencies_.now;
  const auto is_overdue = [&] {
    return dependencies_.now >= *node.deposition_time + kDepositionTimeout ||
           std::ranges::all_of(
               node.links, [&](const Link& checked) { return is_silent(checked, kDeposedSilenceTimeout); });
  };
  if (!is_overdue()) return;
  for (std::size_t lane = 0; lane < node.links.size(); ++lane)
    dependencies_.transport.receive_frames(node_index, lane);  // Its report may be waiting.
  if (routes_.is_deposed(node_index) && is_overdue())
    abandon_node(node_index, "a newer epoch has replaced it as the primary");
  node.failure_time = dependencies_.now;
}

bool NodeLinks::is_silent(const Link& checked, Duration timeout) const {
  return checked.ping_time && dependencies_.now >= std::max(*checked.ping_time, checked.input_time) + timeout;
}

Duration NodeLinks::get_silence_timeout(std::uint32_t node_index, std::size_t lane) const {
  if (static_cast<link::Lane>(lane) == link::Lane::kBulk)
    return std::max(kMinBulkSilenceTimeout, dependencies_.hold_timeout / 2);
  const link::Status* status = routes_.get_status(node_index);
  return status == nullptr || status->is_primary != 0 ? kPrimarySilenceTimeout : kStandbySilenceTimeout;
}

void NodeLinks::send_pings(std::uint32_t node_index) {
  std::vector<Link>& links = nodes_[node_index].links;
  for (std::size_t lane = 0; lane < links.size(); ++lane) {
    if (links[lane].ping_time) continue;
    links[lane].ping_time = dependencies_.now;
    link::write_frame(dependencies_.transport.get_output(node_index, lane),
                      link::Ping{++last_request_number_});
  }
}

void NodeLinks::send_fences(std::string& output, Epoch epoch) const {
  fences_.send_fences(
      epoch, [&](std::uint64_t connection_id) { link::write_frame(output, link::Fence{connection_id}); });
}

std::uint64_t NodeLinks::send_request(const Route& route, link::Request header, const Operation& operation) {
  Node& node = nodes_[route.node_index];
  SITELOG_CHECK(!node.links.empty(), "address={}", node.address);
  node.is_used_as_primary |= route.is_primary;
  std::string& output = get_output(route.node_index, route.lane);
  if (operation.is_write_attempt()) {
    if (!is_mutated("write_before_link_fence")) send_fences(output, route.epoch);  // See FenceList.
    node.links[static_cast<std::size_t>(route.lane)].write_epoch = route.epoch;
  }
  header.number = ++last_request_number_;
  write_request_frame(output, header, operation);
  return header.number;
}

void NodeLinks::send_cancel(const Route& route, std::uint32_t client_index) {
  link::write_frame(get_output(route.node_index, route.lane), link::Cancel{client_index});
}

Result<> NodeLinks::handle_input(std::uint32_t node_index, std::size_t lane, std::span<char>& input) {
  Link& source = nodes_[node_index].links[lane];
  source.input_time = dependencies_.now;
  while (true) {
    const Result<std::optional<link::Frame>> frame = link::take_frame(input, link::kMaxReplyFrameBytes);
    if (!frame) return tl::unexpected(frame.error());
    if (!*frame) return {};
    SITELOG_RETURN_IF_ERROR(handle_frame(node_index, source, **frame));
  }
}

Result<> NodeLinks::handle_frame(std::uint32_t node_index, Link& source, link::Frame frame) {
  if (frame.type == link::FrameType::kReply) {
    const auto reply = frame.take_message<link::Reply>();
    if (reply && dependencies_.on_reply(node_index, *reply, frame.get_body())) return {};
  } else if (frame.type == link::FrameType::kStatus) {
    if (const auto status = frame.take_message<link::Status>()) {
      handle_status(node_index, source, *status, frame.get_body());
      return {};
    }
  } else if (frame.type == link::FrameType::kLoginResult) {
    if (const auto result = frame.take_message<link::LoginResult>()) {
      handle_login_result(node_index, *result);
      return {};
    }
  } else if (frame.type == link::FrameType::kLevel) {
    if (const auto announced = frame.take_message<link::Level>()) {
      nodes_[node_index].level = announced->level;
      return {};
    }
  } else if (frame.type == link::FrameType::kFence) {
    if (const auto fence = frame.take_message<link::Fence>()) {
      fences_.acknowledge_fence(fence->connection_id);
      return {};
    }
  }
  return make_error("unexpected frame of type {}", static_cast<std::uint32_t>(frame.type));
}

bool NodeLinks::check_cluster_id(Node& node, const link::Status& status) {
  node.claim = {true, status.cluster_id, status.is_primary != 0};
  std::uint64_t cluster_id = dependencies_.cluster_id;
  if (cluster_id == 0) {
    std::vector<ClusterClaim> claims;
    for (const Node& member : nodes_) {
      if (member.is_member) claims.push_back(member.claim);
    }
    dependencies_.cluster_id.compare_exchange_strong(cluster_id, select_cluster_id(claims));
    cluster_id = dependencies_.cluster_id;
    if (cluster_id != 0) next_ping_time_ = {};  // The statuses so far were ignored.
  }
  if (cluster_id == 0 || status.cluster_id == 0) return false;
  if (status.cluster_id != cluster_id && dependencies_.should_log &&
      !std::exchange(node.is_foreign_logged, true)) {
    spdlog::error(
        "ignoring {}: it belongs to cluster {:016x}, and this gateway serves {:016x}; restart the gateway if "
        "the cluster was replaced",
        node.address, status.cluster_id, cluster_id);
  }
  return status.cluster_id == cluster_id;
}

void NodeLinks::handle_status(std::uint32_t node_index, Link& source, const link::Status& status,
                              std::string_view primary_address) {
  const std::optional<TimePoint> ping_time =
      status.ping_number != 0 ? std::exchange(source.ping_time, std::nullopt) : std::nullopt;
  if (!check_cluster_id(nodes_[node_index], status)) return;
  routes_.set_status(node_index, status, nodes_[node_index].level);
  if (ping_time) routes_.record_round_trip(node_index, dependencies_.now - *ping_time);
  fences_.end_epochs_before(routes_.get_newest_epoch());
  update_login_node();
  const link::Status* primary_status = get_primary_status();
  if (primary_status == nullptr) return add_member(primary_address);
  if (dependencies_.should_log &&
      std::exchange(logged_epoch_, primary_status->epoch) != primary_status->epoch)
    spdlog::info("the primary of epoch {} is {}", primary_status->epoch,
                 nodes_[*routes_.get_primary_index()].address);
}

const link::Status* NodeLinks::get_primary_status() const {
  return routes_.get_primary_index() ? routes_.get_status(*routes_.get_primary_index()) : nullptr;
}

std::uint64_t NodeLinks::start_login(std::string_view user, std::string_view password) {
  const std::uint64_t index = credentials_.add_credential(user, password);
  if (login_node_.index) credentials_.write_login(get_output(*login_node_.index, link::Lane::kRead), index);
  return index;
}

void NodeLinks::update_login_node() {
  std::optional<std::uint32_t> index = routes_.get_primary_index();
  for (std::uint32_t other_index = 0; other_index < nodes_.size() && !index; ++other_index) {
    if (routes_.get_status(other_index) != nullptr) index = other_index;
  }
  const bool has_primary = routes_.get_primary_index().has_value();
  const LoginNode login_node{index, has_primary};
  if (std::exchange(login_node_, login_node) == login_node || !index) return;
  std::string& output = get_output(*index, link::Lane::kRead);
  credentials_.write_logins(output, /*are_pending=*/true);
  // It may have rejected a changed password while it was a standby, which revokes nothing.
  if (has_primary) credentials_.write_logins(output, /*are_pending=*/false);
}

void NodeLinks::handle_login_result(std::uint32_t node_index, const link::LoginResult& result) {
  ++login_result_count_;
  if (credentials_.apply_result(result, routes_.get_primary_index() == node_index))
    broadcast_login(result.credential_index);
}

void NodeLinks::adopt_credentials(const CredentialCache::Credentials& credentials) {
  for (const auto& [index, credential] : credentials) {
    if (credentials_.insert_credential(index, credential)) broadcast_login(index);
  }
}

void NodeLinks::broadcast_login(std::uint64_t credential_index) {
  for (std::uint32_t index = 0; index < nodes_.size(); ++index) {
    for (std::size_t lane = 0; lane < nodes_[index].links.size(); ++lane)
      credentials_.write_login(dependencies_.transport.get_output(index, lane), credential_index);
  }
}

}  // namespace sitelog::gateway
