#pragma once

#include "admin/report.h"
#include "http/metric_set.h"

namespace sitelog::http {

// `status` is the JSON of admin::report_status for a monitor's own view.
MetricSet make_cluster_metrics(const admin::Json& status);

}  // namespace sitelog::http
