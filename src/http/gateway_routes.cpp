#include "http/gateway_routes.h"

#include "http/metric_set.h"
#include "http/process_metrics.h"
#include "http/session_metrics.h"

namespace sitelog::http {
namespace {

void add_gateway_metrics(const gateway::GatewayStatus& status, MetricSet& metrics) {
  const gateway::GatewayMetrics& counts = status.metrics;
  metrics.add_gauge("gateway_healthy", "1 if /health succeeds.", status.health_problem.empty());
  metrics.add_gauge("gateway_writable", "1 if /primary succeeds.", status.is_writable);
  metrics.add_gauge("gateway_primary_epoch", "The epoch of the primary in use, or 0 without one.",
                    get_number(status.primary_epoch.value_or(Epoch{})));
  metrics.add_gauge("gateway_read_standbys", "The standbys that get reads.", status.standby_count);
  add_session_metrics(counts, "gateway_", "gateway_", metrics);
  metrics.add_gauge("gateway_held_connections", "Client connections whose requests wait for a node.",
                    counts.held_connection_count);
  metrics.add_gauge("gateway_request_bytes", "The memory of the requests without a reply.",
                    counts.request_bytes);
  for (const auto& [kind, count] : {std::pair{"write", counts.write_count},
                                    {"primary_read", counts.primary_read_count},
                                    {"standby_read", counts.standby_read_count}}) {
    metrics.add_counter("gateway_attempts_total", "Requests sent to nodes, resends included.", count,
                        {{"kind", kind}});
  }
  metrics.add_counter("gateway_resends_total", "Attempts that did not finish their request.",
                      counts.resend_count);
  metrics.add_counter("gateway_unknown_writes_total", "Writes answered with UNKNOWN.", counts.unknown_count);
  metrics.add_counter("gateway_expired_requests_total", "Requests that could not be held any longer.",
                      counts.expired_count);
  metrics.add_counter("gateway_busy_requests_total", "Requests refused at gateway.max_request_bytes.",
                      counts.busy_count);
  metrics.add_counter("gateway_abandoned_nodes_total", "Times that a thread closed its links to a node.",
                      counts.abandoned_node_count);
}

}  // namespace

Routes make_gateway_routes(const gateway::Gateway& gateway, const config::Config& config) {
  const ProcessMetrics process_metrics(config, std::string(config::kGatewayName));
  return {{"/health",
           [&](const std::stop_token&) { return make_check_response(gateway.get_status().health_problem); }},
          {"/primary",
           [&](const std::stop_token&) {
             return make_check_response(gateway.get_status().is_writable ? "" : "no primary accepts writes");
           }},
          {"/metrics", [&, process_metrics](const std::stop_token&) {
             MetricSet metrics;
             add_gateway_metrics(gateway.get_status(), metrics);
             process_metrics.add_metrics(metrics);
             return metrics.make_response();
           }}};
}

}  // namespace sitelog::http
