#include "http/node_routes.h"

#include <limits>
#include <tuple>

#include "base/text.h"
#include "config/free_space.h"
#include "consensus/health/member_state.h"
#include "http/core_query.h"
#include "http/metric_set.h"
#include "http/process_metrics.h"
#include "http/session_metrics.h"

namespace sitelog::http {
namespace {

using consensus::NodeCondition;
using consensus::NodeFault;
using consensus::NodeStatus;
using node::ClientMetrics;

struct NodeSnapshot {
  NodeStatus status;
  bool is_rule_weakened = false;
};

std::string find_health_problem(const NodeStatus& status) {
  const NodeCondition condition(status);
  const NodeCondition::Fault* fault = condition.find_service_fault();
  return fault == nullptr ? "" : fault->describe();
}

// A primary that is cut off cannot learn that it was replaced, but it does know that it cannot commit.
std::string find_write_problem(const NodeStatus& status) {
  if (!status.has_primary()) return "not the primary";
  if (!status.primary().is_serving()) return "replaying its log";
  return status.primary().write_refusal();
}

double convert_to_seconds(std::uint64_t time_us) { return static_cast<double>(time_us) / 1e6; }

prometheus::ClientMetric::Histogram make_latency_histogram(const ClientMetrics& clients) {
  prometheus::ClientMetric::Histogram histogram{.sample_sum =
                                                    convert_to_seconds(clients.commit_latency_sum_us)};
  for (std::size_t index = 0; index < clients.commit_latency_counts.size(); ++index) {
    histogram.sample_count += clients.commit_latency_counts[index];
    histogram.bucket.push_back(
        {histogram.sample_count, index < ClientMetrics::kLatencyBoundsUs.size()
                                     ? convert_to_seconds(ClientMetrics::kLatencyBoundsUs[index])
                                     : std::numeric_limits<double>::infinity()});
  }
  return histogram;
}

void add_client_metrics(const ClientMetrics& clients, MetricSet& metrics) {
  add_session_metrics(clients, "client_", "", metrics);
  metrics.add_counter("reads_total", "Client reads.", clients.read_count);
  metrics.add_counter("redirects_total", "Reads that this node could not serve.", clients.redirect_count);
  metrics.add_counter("client_connection_moves_total", "Moves of a connection between I/O threads.",
                      clients.connection_move_count);
  metrics.add_counter("cold_prefetches_total", "Requests whose keys were read from disk.",
                      clients.cold_prefetch_count);
  for (const auto& [outcome, count] : {std::pair{"confirmed", clients.confirmed_write_count},
                                       {"busy", clients.busy_count},
                                       {"noquorum", clients.no_quorum_count},
                                       {"readonly", clients.read_only_count},
                                       {"unknown", clients.unknown_count}}) {
    metrics.add_counter("writes_total", "Answered writes. A decline counts as confirmed.", count,
                        {{"outcome", outcome}});
  }
  metrics.add_histogram("commit_latency_seconds", "Time from reading a write to releasing its confirmation.",
                        make_latency_histogram(clients));
}

// The metrics that a node has even if it cannot open its data.
void add_health_metrics(const NodeStatus& status, MetricSet& metrics) {
  metrics.add_gauge("node_healthy", "1 if /health succeeds.", find_health_problem(status).empty());
  metrics.add_gauge("node_writable", "1 if /primary succeeds.", find_write_problem(status).empty());
  metrics.add_gauge("node_store_corrupt", "1 if the store is corrupt and not replaced yet.",
                    NodeCondition(status).has_fault(consensus::NodeFault::kCorruptStore));
}

void add_status_metrics(const NodeStatus& status, MetricSet& metrics) {
  add_health_metrics(status, metrics);
  const NodeCondition condition(status);
  metrics.add_gauge("node_primary", "1 if this node is the primary of its epoch.", status.has_primary());
  metrics.add_counter("writes_stopped_seconds_total",
                      "Time without writes that this node has counted as the primary. Sum it over the nodes.",
                      static_cast<double>(status.health().outage_ms()) / 1000);
  metrics.add_gauge("node_epoch", "The newest activated epoch that this node knows.", status.epoch());
  metrics.add_gauge("node_suspect", "1 if this node may have lost log that it acknowledged.",
                    condition.find_suspicion() != nullptr);
  metrics.add_gauge("node_log_conflict",
                    "1 if this node holds committed log that the cluster's history lacks.",
                    condition.has_fault(NodeFault::kLogConflict));
  metrics.add_gauge("node_disk_fault", "1 if the disk is full, stalled or failing.",
                    condition.has_fault(NodeFault::kDiskFault));
  metrics.add_gauge("node_replay_stalled", "1 if replay is paused or stalled.",
                    condition.has_fault(NodeFault::kBlockedReplay));
  metrics.add_gauge("node_damaged_log_segments", "Log segments with damage that is not repaired yet.",
                    status.log_health().damaged_segment_count());
  metrics.add_gauge("node_repaired_log_segments", "Log segments repaired since the node opened its storage.",
                    status.log_health().repaired_segment_count());
  metrics.add_gauge("node_backup_timestamp_seconds", "The time of the cluster's last backup; 0 without one.",
                    status.log_health().backup_time_ms() / 1000);
  std::int64_t checkpoint_time_ms = 0;
  for (const consensus::ArchiveHealth& health : status.archive().archives())
    checkpoint_time_ms = std::max(checkpoint_time_ms, health.checkpoint_time_ms());
  metrics.add_gauge("node_archive_checkpoint_timestamp_seconds",
                    "On the primary, the time of the newest checkpoint in an archive; otherwise 0.",
                    checkpoint_time_ms / 1000);
  metrics.add_gauge("node_missing_payload_bytes", "Old log with payloads that the node has not copied yet.",
                    status.log_health().backfill().missing_payload_bytes());
  metrics.add_gauge("node_connected_peers", "Connected nodes and monitors.", status.connected_peers_size());
  metrics.add_gauge("node_catch_up_remaining_bytes", "Bytes left in a catch-up or rebuild.",
                    status.catch_up().remaining_bytes());
  for (const auto& [stage, lsn] : {std::pair{"log_start", status.log_start_lsn()},
                                   {"received", status.received_lsn()},
                                   {"flushed", status.flushed_lsn()},
                                   {"replayed", status.replayed_lsn()},
                                   {"commit", status.commit_lsn()}}) {
    metrics.add_gauge("node_lsn_bytes", "This node's LSNs.", lsn, {{"stage", stage}});
  }
}

void add_path_metrics(const replication::ReplicationStatus& replication, MetricSet& metrics) {
  metrics.add_counter("resent_bytes_total", "Log that this node sent again because it was late.",
                      replication.resent_bytes());
  for (const replication::PathStatus& path : replication.paths()) {
    const MetricSet::Labels labels{{"peer", path.peer()}};
    metrics.add_counter("path_sent_bytes_total", "Bytes sent to the peer.", path.sent_bytes(), labels);
    metrics.add_gauge("path_delay_seconds", "The expected round trip, queues included.",
                      convert_to_seconds(path.delay_us()), labels);
    metrics.add_gauge("path_base_delay_seconds", "The round trip without queues.",
                      convert_to_seconds(path.base_delay_us()), labels);
    metrics.add_gauge("path_flows", "TCP connections in use.", path.flow_count(), labels);
    metrics.add_gauge("path_lossy", "1 while the path loses packets.", path.is_lossy(), labels);
    metrics.add_gauge("path_blocked", "1 while the path is connected, but delivers no log.",
                      std::ranges::count(replication.blocked_peers(), path.peer()) != 0, labels);
  }
}

void add_disk_metrics(const std::filesystem::path& directory, const config::StorageConfig& storage,
                      MetricSet& metrics) {
  // Each of the three directories can be a volume.
  for (const auto& [name, path, min_free_bytes] :
       {std::tuple{"log", directory / "log", storage.min_free_bytes},
        {"store", directory / "store", storage.min_free_bytes},
        {"data", directory, config::get_min_state_free_bytes(storage)}}) {
    std::error_code error;
    const std::filesystem::space_info space = std::filesystem::space(path, error);
    if (error) continue;
    metrics.add_gauge("node_disk_size_bytes", "Size of the directory's file system.", space.capacity,
                      {{"directory", name}});
    metrics.add_gauge("node_disk_usable_bytes",
                      "Free space above the required minimum; at 0 the node accepts no more log.",
                      space.available - std::min(space.available, min_free_bytes), {{"directory", name}});
  }
}

}  // namespace

Routes make_node_routes(node::Node& node, const config::Config& config,
                        const config::NodeConfig& node_config) {
  const CoreQuery<NodeSnapshot> query(node.get_core_context(), [&node] {
    return NodeSnapshot{node.make_status(), node.get_record().configuration().is_site_loss_rule_active()};
  });
  const ProcessMetrics process_metrics(config, node_config.name);
  const auto make_check = [&](std::string (*find_problem)(const NodeStatus&)) {
    return query.make_handler(
        [=](const NodeSnapshot& snapshot) { return make_check_response(find_problem(snapshot.status)); });
  };
  return {{"/health", make_check(find_health_problem)},
          {"/primary", make_check(find_write_problem)},
          {"/metrics", query.make_handler([&, process_metrics](const NodeSnapshot& snapshot) {
             MetricSet metrics;
             add_status_metrics(snapshot.status, metrics);
             metrics.add_gauge("node_rule_weakened", "1 if site_loss_rule is in force in this node's epoch.",
                               snapshot.is_rule_weakened);
             add_path_metrics(snapshot.status.replication(), metrics);
             add_client_metrics(node.get_client_metrics(), metrics);
             metrics.add_counter("archive_reads_total", "Reads of log that this node took from an archive.",
                                 node.get_archived_log().get_read_count());
             metrics.add_counter("archive_failed_reads_total", "Those of them that no archive answered.",
                                 node.get_archived_log().get_failed_read_count());
             add_disk_metrics(node_config.data_directory, config.storage, metrics);
             process_metrics.add_metrics(metrics);
             return metrics.make_response();
           })}};
}

Routes make_full_disk_routes(const config::Config& config, const config::NodeConfig& node_config,
                             const std::string& reason) {
  const std::string problem = "cannot open its data: " + make_printable(reason);
  const ProcessMetrics process_metrics(config, node_config.name);
  const Handler check = [problem](const std::stop_token&) { return make_check_response(problem); };
  return {{"/health", check}, {"/primary", check}, {"/metrics", [&, process_metrics](const std::stop_token&) {
                                                      MetricSet metrics;
                                                      add_health_metrics(NodeStatus(), metrics);
                                                      add_disk_metrics(node_config.data_directory,
                                                                       config.storage, metrics);
                                                      process_metrics.add_metrics(metrics);
                                                      return metrics.make_response();
                                                    }}};
}

}  // namespace sitelog::http
