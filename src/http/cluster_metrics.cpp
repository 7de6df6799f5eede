#include "http/cluster_metrics.h"

#include <algorithm>
#include <limits>
#include <map>

#include "config/settings.h"

namespace sitelog::http {
namespace {

using admin::Json;

void add_monitor_metrics(const Json& status, MetricSet& metrics) {
  for (const Json& monitor : status.at("monitors")) {
    if (monitor.at("name") != status.at("reported_by")) continue;
    metrics.add_gauge("monitor_active", "1 if this monitor runs recoveries.",
                      monitor.at("active").get<bool>());
    metrics.add_gauge("monitor_etcd_reachable", "1 if this monitor reaches etcd.",
                      monitor.at("etcd_reachable").get<bool>());
  }
}

void add_member_metrics(const Json& node, MetricSet& metrics) {
  const MetricSet::Labels labels{{"node", node.at("name")}, {"site", node.at("site")}};
  metrics.add_gauge("member_reachable", "1 if this monitor hears the member.",
                    node.at("reachable").get<bool>(), labels);
  metrics.add_gauge("member_primary", "1 for the primary in service.", node.at("role") == "primary", labels);
  metrics.add_gauge("member_healthy_voter", "1 if the primary counts the member's acknowledgements.",
                    node.at("healthy_voter").get<bool>(), labels);
  metrics.add_gauge("member_successor", "1 if commits keep the member able to take over.",
                    node.at("successor").get<bool>(), labels);
  metrics.add_gauge("member_suspect", "1 if the member may have lost log that it acknowledged.",
                    node.at("suspect").get<bool>(), labels);
  metrics.add_gauge("member_identity_mismatch",
                    "1 if the process at the member's address belongs to another cluster or node.",
                    !node.at("identity_mismatch").get<std::string>().empty(), labels);
  if (const Json& flush_ms = node.at("flush_ms"); !flush_ms.is_null())
    metrics.add_gauge("member_flush_seconds", "The member's typical recent flush time.",
                      flush_ms.get<double>() / 1000, labels);
  metrics.add_gauge("member_lag_bytes", "Log that the member has not flushed.", node.at("lag_bytes"), labels);
  metrics.add_gauge("member_replay_lag_bytes", "Log that the member has not replayed.",
                    node.at("replay_lag_bytes"), labels);
}

void add_clause_metrics(const Json& clauses, MetricSet& metrics) {
  for (std::size_t index = 0; index < clauses.size(); ++index) {
    const Json& clause = clauses[index];
    // A rule can repeat a clause, and label sets must be unique.
    const MetricSet::Labels labels{{"index", std::to_string(index)}, {"clause", clause.at("text")}};
    metrics.add_gauge("clause_holding_commits", "1 if commits are waiting for the clause.",
                      clause.at("holding_commits").get<bool>(), labels);
    metrics.add_gauge("clause_margin", "Ready standbys or sites beyond those that the clause requires.",
                      clause.at("available_count").get<int>() - clause.at("required_count").get<int>(),
                      labels);
  }
}

void add_latency_metrics(const Json& status, MetricSet& metrics) {
  metrics.add_gauge("cluster_primary_slow", "1 while the primary itself delays commits.",
                    !status.at("slow_primary").get<std::string>().empty());
  for (const Json& part : status.at("commit_breakdown")) {
    metrics.add_gauge("cluster_commit_time_seconds", "Parts that add up to the mean time of recent commits.",
                      part.at("mean_ms").get<double>() / 1000, {{"part", part.at("part")}});
  }
}

void add_topology_metrics(const Json& status, MetricSet& metrics) {
  std::map<std::pair<std::string, std::string>, int> copy_counts;
  for (const Json& copy : status.at("copies"))
    ++copy_counts[{copy.at("site").get<std::string>(),
                   copy.at("forwarders").empty() ? "direct" : "forwarded"}];
  for (const auto& [key, count] : copy_counts) {
    metrics.add_gauge("cluster_log_copies", "Copies of the new log that the primary sends to the site.",
                      count, {{"site", key.first}, {"route", key.second}});
  }
  for (const Json& path : status.at("paths")) {
    metrics.add_gauge("path_limits_commits", "1 for the path that limited the last commit.",
                      path.at("limits_commits").get<bool>(),
                      {{"source", path.at("source")}, {"destination", path.at("destination")}});
  }
}

void add_setting_metrics(const Json& differences, MetricSet& metrics) {
  const auto overridden_count = std::count_if(
      differences.begin(), differences.end(),
      [](const Json& difference) { return config::is_cluster_key(difference.at("key").get<std::string>()); });
  metrics.add_gauge("cluster_overridden_settings",
                    "Cluster settings on which a file differs from the record.", overridden_count);
  metrics.add_gauge("cluster_differing_settings", "Shared settings and addresses on which a file differs.",
                    differences.size() - overridden_count);
}

void add_margin_metrics(const Json& status, MetricSet& metrics) {
  const Json& nodes = status.at("nodes");
  const auto primary =
      std::find_if(nodes.begin(), nodes.end(), [](const Json& node) { return node.at("role") == "primary"; });
  if (primary == nodes.end()) return;
  metrics.add_gauge("cluster_healthy_remote_standbys",
                    "Voters outside the primary's site that could acknowledge a write now.",
                    std::count_if(nodes.begin(), nodes.end(), [&](const Json& node) {
                      return node.at("ready") == true && node.at("site") != primary->at("site");
                    }));
  if (status.at("writable") == false) return;
  if (const Json& count = status.at("failures_until_writes_stop"); !count.is_null())
    metrics.add_gauge("cluster_failures_until_writes_stop", "The fewest standby failures that stop writes.",
                      count);
  const Json& stall_ms = status.at("expected_stall_ms");
  metrics.add_gauge(
      "cluster_expected_stall_seconds",
      "Stall if the standby that commits depend on fails now; +Inf without a spare.",
      stall_ms.is_null() ? std::numeric_limits<double>::infinity() : stall_ms.get<double>() / 1000);
}

void add_archive_metrics(const Json& archive, MetricSet& metrics) {
  const bool is_running = !archive.is_null() && archive.at("state") == "running";
  metrics.add_gauge("archive_running", "1 while the log is being archived.", is_running);
  metrics.add_gauge("archive_problems", "The problems that `sitelog archive status` lists.",
                    archive.is_null() ? 0 : archive.at("problems").size());
  metrics.add_gauge("archive_rule_weakened", "1 while one site's archive suffices for trimming.",
                    is_running && !archive.at("only_site").is_null());
  const Json seconds = is_running ? archive.at("seconds_until_full") : Json();
  metrics.add_gauge("archive_disk_full_seconds",
                    "Time until the fullest node's disk is full if nothing is trimmed.",
                    seconds.is_null() ? std::numeric_limits<double>::infinity() : seconds.get<double>());
  if (!is_running) return;
  metrics.add_gauge("archive_gaps", "Ranges of the log that no archive holds.", archive.at("gaps").size());
  metrics.add_gauge("archive_untrimmable_bytes", "Committed log that the required archives lack.",
                    archive.at("lag_bytes"));
  for (const Json& entry : archive.at("archives")) {
    const MetricSet::Labels labels{{"site", entry.at("site")}};
    metrics.add_gauge("archive_lag_seconds",
                      "The age of the oldest committed write that the site's archive lacks.",
                      entry.at("lag_ms").get<double>() / 1000, labels);
    metrics.add_gauge("archive_lag_bytes", "Committed log that the site's archive lacks.",
                      entry.at("lag_bytes"), labels);
    metrics.add_gauge("archive_failing", "1 while uploads to the site's archive fail.",
                      !entry.at("error").get<std::string>().empty(), labels);
  }
}

}  // namespace

MetricSet make_cluster_metrics(const Json& status) {
  MetricSet metrics;
  add_monitor_metrics(status, metrics);
  metrics.add_gauge("cluster_epoch", "The newest activated epoch.", status.at("epoch"));
  // A monitor that has not read the record omits these, because a 0 would resolve their alerts.
  if (const double record_bytes = status.at("record_bytes"); record_bytes > 0) {
    metrics.add_gauge("cluster_record_fill_ratio",
                      "The cluster record's size over its limit; recoveries fail beyond 1.",
                      record_bytes / status.at("max_record_bytes").get<double>());
  }
  if (status.contains("site_loss_rule_active")) {
    metrics.add_gauge("cluster_rule_weakened", "1 while site_loss_rule is in force.",
                      status.at("site_loss_rule_active").get<bool>());
  }
  metrics.add_gauge("cluster_writable", "1 if a primary accepts writes.", status.at("writable").get<bool>());
  metrics.add_gauge("cluster_failover_available", "1 if the loss of the primary could be recovered from.",
                    status.at("failover_blocker").get<std::string>().empty());
  if (status.contains("survives_site_loss")) {
    metrics.add_gauge("cluster_survives_site_loss",
                      "1 if two sites hold each confirmed write, and the rule in force keeps it so.",
                      status.at("survives_site_loss").get<bool>());
  }
  const Json& wait = status.at("recovery_wait");
  metrics.add_gauge("cluster_awaits_attestation",
                    "1 while `sitelog attest` would end the wait of a recovery.",
                    !wait.is_null() && wait.at("remedy") == "attestation");
  metrics.add_gauge("cluster_guard_holding_commits",
                    "1 if commits that the rule allows are waiting for a successor.",
                    status.at("guard_holding_commits").get<bool>());
  add_setting_metrics(status.at("setting_differences"), metrics);
  metrics.add_gauge("cluster_flow_controlled", "1 while flow control limits writes.",
                    status.at("flow_controlled").get<bool>());
  metrics.add_gauge("cluster_granted_catch_up_bytes_per_second",
                    "The rate limit of each catch-up that commits do not wait for; 0 without one.",
                    status.at("granted_catch_up_rate"));
  add_margin_metrics(status, metrics);
  add_archive_metrics(status.at("archive"), metrics);
  add_latency_metrics(status, metrics);
  add_topology_metrics(status, metrics);
  add_clause_metrics(status.at("clauses"), metrics);
  for (const Json& node : status.at("nodes")) add_member_metrics(node, metrics);
  return metrics;
}

}  // namespace sitelog::http
