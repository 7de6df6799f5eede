#pragma once

#include "frontend/session_metrics.h"
#include "http/metric_set.h"

namespace sitelog::http {

// Adds the metrics that nodes and gateways both have. The names of those about connections start with
// `connection_prefix`, and the others with `command_prefix`.
void add_session_metrics(const frontend::SessionMetrics& counts, const std::string& connection_prefix,
                         const std::string& command_prefix, MetricSet& metrics);

}  // namespace sitelog::http
