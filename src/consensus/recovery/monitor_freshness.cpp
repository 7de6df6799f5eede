#include "consensus/recovery/monitor_freshness.h"

namespace sitelog::consensus {
namespace {

// Processes notice the loss of the primary up to this many heartbeats apart.
constexpr int kSkewHeartbeatCount = 4;

}  // namespace

MonitorFreshness::MonitorFreshness(const config::Config& config, const PeerTable& peers)
    : config_(config), peers_(peers), evidence_(peers.get_time()) {}

void MonitorFreshness::handle_read_succeeded(const ClusterRecord* record) {
  if (record != nullptr) etcd_answer_time_ = read_start_time_;
  if (record == nullptr || record->fence_epoch() >= evidence_.get_fence_epoch())
    evidence_.confirm_at(read_start_time_);
}

void MonitorFreshness::update_evidence(const ClusterRecord* record) {
  const TimePoint now = peers_.get_time();
  evidence_.set_fence_epoch(find_newest_epoch(record).fence_epoch, now);
  std::size_t agreeing_count = 1;
  Duration longest_silence{};
  for (const config::ProcessConfig& monitor : config_.monitors) {
    const MonitorStatus* status = peers_.find_monitor(monitor.name);
    if (status == nullptr || status->confirmation().fence_epoch() > evidence_.get_fence_epoch()) continue;
    ++agreeing_count;
    longest_silence = std::max(longest_silence, peers_.get_silence(monitor.name));
  }
  if (agreeing_count >= config_.monitors.size()) evidence_.confirm_at(now - longest_silence);
  partial_view_timer_.update(record != nullptr && is_view_partial(*record), now);
}

// The nodes' own reports keep discovery working while etcd is down.
MonitorFreshness::NewestEpoch MonitorFreshness::find_newest_epoch(const ClusterRecord* record) const {
  NewestEpoch newest{.fence_epoch = record == nullptr ? 0 : record->fence_epoch()};
  for (const std::string& name : peers_.get_reachable_nodes()) {
    const NodeStatus& status = *peers_.find_node(name);
    if (record != nullptr && status.cluster_id() != record->cluster_id()) continue;
    if (status.fence_epoch() > newest.fence_epoch) newest = {.fence_epoch = status.fence_epoch()};
    if (status.primary().is_serving() && status.epoch() == newest.fence_epoch &&
        status.stale_reason().empty())
      newest.serving_primary = name;
  }
  return newest;
}

std::string MonitorFreshness::find_serving_primary(const ClusterRecord* record) const {
  return find_newest_epoch(record).serving_primary;
}

// Whether this monitor reaches no peer at all, or a peer reaches the primary and this monitor does not.
bool MonitorFreshness::is_view_partial(const ClusterRecord& record) const {
  if (record.epoch() == 0 || peers_.find_node(record.primary()) != nullptr) return false;
  const NameList nodes = peers_.get_reachable_nodes();
  bool has_peer = !nodes.empty();
  for (const config::ProcessConfig& monitor : config_.monitors) {
    const MonitorStatus* status = peers_.find_monitor(monitor.name);
    if (status == nullptr) continue;
    if (std::ranges::count(status->reachable_nodes(), record.primary()) != 0) return true;
    has_peer = true;
  }
  const std::uint64_t max_silence_ms =
      to_milliseconds(config_.timeouts.heartbeat_interval * kSkewHeartbeatCount);
  return !has_peer || std::ranges::any_of(nodes, [&](const std::string& name) {
    const NodeStatus& status = *peers_.find_node(name);
    return !status.is_primary_refusing() && status.primary_silence_ms() < max_silence_ms;
  });
}

bool MonitorFreshness::is_lost_with_primary(const std::string& name, const ClusterRecord& record) const {
  return peers_.find_monitor(name) == nullptr &&
         peers_.get_silence(name) >= config_.timeouts.heartbeat_interval * kSkewHeartbeatCount &&
         record.epoch() != 0 && peers_.find_node(record.primary()) == nullptr && !is_view_partial(record);
}

std::string MonitorFreshness::find_discovery_refusal(const ClusterRecord* record) const {
  if (!find_serving_primary(record).empty()) return "";
  if (evidence_.is_expired(config_.timeouts, peers_.get_time()))
    return "this monitor cannot confirm that its view of the cluster is current";
  // A refusal disconnects every subscriber, so short heartbeats do not shorten the delay.
  const Duration delay = std::max(config_.timeouts.heartbeat_interval * kSkewHeartbeatCount, kPauseThreshold);
  return partial_view_timer_.has_held_for(delay) ? "this monitor is cut off from the primary" : "";
}

}  // namespace sitelog::consensus
