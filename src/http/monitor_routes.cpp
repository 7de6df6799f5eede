#include "http/monitor_routes.h"

#include "admin/reports/status.h"
#include "admin/reports/view_check.h"
#include "http/cluster_metrics.h"
#include "http/core_query.h"
#include "http/page_files.h"
#include "http/process_metrics.h"

namespace sitelog::http {
namespace {

using admin::Json;
using consensus::ClusterView;

struct MonitorSnapshot {
  ClusterView view;
  bool has_conflicting_histories = false;
};

MonitorSnapshot make_snapshot(monitor::MonitorProcess& process) {
  MonitorSnapshot snapshot{process.get_view()};
  snapshot.has_conflicting_histories =
      admin::has_conflicting_histories(process.collect_node_states(snapshot.view));
  return snapshot;
}

Handler make_file_handler(const char* content, const std::string& media_type) {
  return [=](const std::stop_token&) { return Response{200, content, media_type + "; charset=utf-8"}; };
}

Response make_json_response(const MonitorSnapshot& /*snapshot*/, const Json& status) {
  return {200, status.dump(-1, ' ', false, Json::error_handler_t::replace), "application/json"};
}

Response make_primary_response(const MonitorSnapshot& /*snapshot*/, const Json& status) {
  for (const Json& node : status.at("nodes")) {
    if (node.at("role") == "primary" && status.at("writable") == true)
      return {200, node.at("client_address").get<std::string>() + '\n'};
  }
  return {503, status.at("reason").get<std::string>() + '\n'};
}

std::string find_monitor_problem(const ClusterView& view) {
  if (!view.discovery_refusal().empty()) return view.discovery_refusal();
  return view.failover_blocker().empty() ? "" : "failover is unavailable: " + view.failover_blocker();
}

Response make_health_response(const MonitorSnapshot& snapshot) {
  const std::string problem = find_monitor_problem(snapshot.view);
  return problem.empty() ? Response{200, "ok\n"} : Response{503, problem + '\n'};
}

Response make_metrics_response(const ProcessMetrics& process_metrics, const MonitorSnapshot& snapshot,
                               const Json& status) {
  MetricSet metrics = make_cluster_metrics(status);
  metrics.add_gauge("monitor_healthy", "1 if /health succeeds.", find_monitor_problem(snapshot.view).empty());
  metrics.add_gauge("cluster_histories_conflict",
                    "1 if etcd lost the record or went backwards, and the nodes hold different histories.",
                    snapshot.has_conflicting_histories);
  process_metrics.add_metrics(metrics);
  return metrics.make_response();
}

}  // namespace

Routes make_monitor_routes(monitor::MonitorProcess& process, const config::Config& config,
                           const std::string& name, const std::filesystem::path& config_path) {
  const CoreQuery<MonitorSnapshot> query(process.get_core_context(),
                                         [&process] { return make_snapshot(process); });
  const auto make_status_handler =
      [&](const std::function<Response(const MonitorSnapshot&, const Json&)>& make_response) {
        return query.make_handler([=, &config](const MonitorSnapshot& snapshot) {
          const Result<admin::ClusterState> state = admin::make_cluster_state(snapshot.view, name);
          if (!state) return Response{500, state.error().message + '\n'};
          return make_response(snapshot, admin::report_status(*state, config, config_path).json);
        });
      };
  return {
      {"/", make_file_handler(kPageHtml, "text/html")},
      {"/status.css", make_file_handler(kPageCss, "text/css")},
      {"/status.js", make_file_handler(kPageScript, "text/javascript")},
      {"/status.json", make_status_handler(make_json_response)},
      {"/metrics", make_status_handler(std::bind_front(make_metrics_response, ProcessMetrics(config, name)))},
      {"/primary", make_status_handler(make_primary_response)},
      {"/health", query.make_handler(make_health_response)}};
}

}  // namespace sitelog::http
