#include "http/session_metrics.h"

namespace sitelog::http {

void add_session_metrics(const frontend::SessionMetrics& counts, const std::string& connection_prefix,
                         const std::string& command_prefix, MetricSet& metrics) {
  metrics.add_gauge(connection_prefix + "connections", "Open client connections.",
                    counts.open_connection_count);
  metrics.add_counter(connection_prefix + "connections_accepted_total", "Accepted client connections.",
                      counts.accepted_connection_count);
  metrics.add_counter(connection_prefix + "connections_rejected_total",
                      "Client connections refused at the limit.", counts.rejected_connection_count);
  metrics.add_counter(command_prefix + "commands_total", "Client commands.", counts.command_count);
  metrics.add_counter(command_prefix + "protocol_errors_total", "Requests that were not RESP.",
                      counts.protocol_error_count);
  metrics.add_counter(command_prefix + "authentication_failures_total", "Failed client logins.",
                      counts.authentication_failure_count);
}

}  // namespace sitelog::http
