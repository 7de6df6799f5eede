#pragma once

#include <prometheus/metric_family.h>

#include <string>
#include <string_view>
#include <vector>

#include "http/router.h"

namespace sitelog::http {

// The samples of one scrape. Every name gets the prefix "sitelog_".
class MetricSet {
 public:
  using Labels = std::vector<prometheus::ClientMetric::Label>;

  // Starts with sitelog_build_info.
  MetricSet();

  template <class Number>
  void add_gauge(std::string_view name, std::string_view help, Number value, Labels labels = {}) {
    add_sample(name, help, prometheus::MetricType::Gauge, std::move(labels)).gauge.value =
        static_cast<double>(value);
  }
  template <class Number>
  void add_counter(std::string_view name, std::string_view help, Number value, Labels labels = {}) {
    add_sample(name, help, prometheus::MetricType::Counter, std::move(labels)).counter.value =
        static_cast<double>(value);
  }
  void add_histogram(std::string_view name, std::string_view help,
                     prometheus::ClientMetric::Histogram histogram);

  // In Prometheus's text format.
  Response make_response() const;

 private:
  prometheus::ClientMetric& add_sample(std::string_view name, std::string_view help,
                                       prometheus::MetricType type, Labels labels);

  std::vector<prometheus::MetricFamily> families_;
};

}  // namespace sitelog::http
