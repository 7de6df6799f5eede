#include "http/metric_set.h"

#include <prometheus/text_serializer.h>

#include <algorithm>

#include "base/feature_level.h"

namespace sitelog::http {

using prometheus::MetricType;

MetricSet::MetricSet() { add_gauge("build_info", "Always 1.", 1, {{"version", get_release().name}}); }

void MetricSet::add_histogram(std::string_view name, std::string_view help,
                              prometheus::ClientMetric::Histogram histogram) {
  add_sample(name, help, MetricType::Histogram, {}).histogram = std::move(histogram);
}

Response MetricSet::make_response() const {
  return {.body = prometheus::TextSerializer().Serialize(families_),
          .content_type = "text/plain; version=0.0.4; charset=utf-8"};
}

prometheus::ClientMetric& MetricSet::add_sample(std::string_view name, std::string_view help, MetricType type,
                                                Labels labels) {
  const std::string full_name = "sitelog_" + std::string(name);
  auto family = std::ranges::find(families_, full_name, &prometheus::MetricFamily::name);
  if (family == families_.end()) family = families_.insert(family, {full_name, std::string(help), type});
  return family->metric.emplace_back(prometheus::ClientMetric{.label = std::move(labels)});
}

}  // namespace sitelog::http
