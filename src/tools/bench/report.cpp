#include "tools/bench/report.h"

#include <fmt/ranges.h>

#include <cmath>
#include <nlohmann/json.hpp>

namespace sitelog::bench {
namespace {

using Json = nlohmann::ordered_json;

double round_figure(double value) { return std::round(value * 1000) / 1000; }

std::string format_latency(const LatencySummary& latency) {
  return fmt::format("p50 {:.2f} ms, p99 {:.2f} ms, p99.9 {:.2f} ms, max {:.2f} ms", latency.p50_ms,
                     latency.p99_ms, latency.p999_ms, latency.max_ms);
}

void add_latency(Json& json, const std::string& prefix, const LatencySummary& latency) {
  json[prefix + "p50_ms"] = round_figure(latency.p50_ms);
  json[prefix + "p99_ms"] = round_figure(latency.p99_ms);
  json[prefix + "p999_ms"] = round_figure(latency.p999_ms);
  json[prefix + "max_ms"] = round_figure(latency.max_ms);
}

template <class Value>
std::string find_name(const std::map<std::string, Value>& names, Value value) {
  return std::ranges::find(names, value, [](const auto& entry) { return entry.second; })->first;
}

Json convert_options(const Options& options) {
  return {{"rate", options.rate},
          {"seconds", options.seconds},
          {"warmup_seconds", options.warmup_seconds},
          {"poisson", options.is_poisson},
          {"busy_poll", options.is_busy_polling},
          {"workload", find_name(get_workload_names(), options.workload)},
          {"legs", options.workload == WorkloadKind::kBatch ? options.leg_count : 1},
          {"accounts", options.account_count},
          {"skew", find_name(get_skew_names(), options.skew)},
          {"zipf_exponent", options.zipf_exponent},
          {"payload_bytes", options.payload_bytes},
          {"payload", find_name(get_payload_names(), options.payload_kind)},
          {"duplicate_percent", options.duplicate_percent},
          {"read_rate", options.read_rate},
          {"read_kind", find_name(get_read_kind_names(), options.read_kind)},
          {"connections", options.connection_count},
          {"read_connections", options.read_connection_count},
          {"timeout_ms", options.timeout_ms},
          {"interval_ms", options.interval_ms},
          {"target_p99_ms", options.target_p99_ms},
          {"max_in_flight", options.max_in_flight},
          {"pipeline", options.pipeline_depth},
          {"threads", options.thread_count},
          {"seed", options.seed.value_or(0)},
          {"account_prefix", options.account_prefix}};
}

Json convert_interval(const Interval& interval) {
  Json json{{"end_seconds", round_figure(interval.end_seconds)},
            {"confirmed_count", interval.confirmed_count},
            {"read_count", interval.read_count},
            {"retry_count", interval.retry_count},
            {"backlog_count", interval.backlog_count},
            {"connection_count", interval.connection_count},
            {"max_gap_ms", round_figure(interval.max_gap_ms)},
            {"read_p99_ms", round_figure(interval.read_latency.p99_ms)},
            {"primary_address", interval.primary_address}};
  add_latency(json, "", interval.latency);
  return json;
}

Json convert_disturbance(const DisturbanceReport& report) {
  Json json{{"kind", find_name(get_disturbance_names(), report.disturbance.kind)},
            {"connections", report.disturbance.connection_count},
            {"accepted_count", report.accepted_count},
            {"request_count", report.request_count},
            {"success_count", report.success_count},
            {"error_counts", report.error_counts}};
  add_latency(json, "", report.latency);
  return json;
}

std::string format_disturbance(const DisturbanceReport& report) {
  std::string text = fmt::format("{}: {} connections, {} requests",
                                 find_name(get_disturbance_names(), report.disturbance.kind),
                                 report.accepted_count, report.request_count);
  if (report.success_count > 0)
    text += fmt::format(", {} succeeded ({})", report.success_count, format_latency(report.latency));
  for (const auto& [code, count] : report.error_counts) text += fmt::format(", {} {}", count, code);
  return text;
}

}  // namespace

std::optional<double> compute_recovery_seconds(const std::vector<Interval>& timeline, double start_seconds,
                                               double target_p99_ms) {
  double recovery_end_seconds = start_seconds;
  for (const Interval& interval : timeline) {
    if (interval.end_seconds <= start_seconds) continue;
    if (interval.latency.p99_ms > target_p99_ms ||
        (interval.confirmed_count == 0 && interval.backlog_count > 0))
      recovery_end_seconds = interval.end_seconds;
    if (interval.end_seconds >= recovery_end_seconds + 1) return recovery_end_seconds - start_seconds;
  }
  return std::nullopt;
}

std::string format_interval(const Interval& interval) {
  std::string line = fmt::format(
      "{:6.2f} s {:7} confirmed  p50 {:6.2f} ms  p99 {:6.2f} ms  max {:7.2f} ms  backlog {:4}  primary {}",
      interval.end_seconds, interval.confirmed_count, interval.latency.p50_ms, interval.latency.p99_ms,
      interval.latency.max_ms, interval.backlog_count, interval.primary_address);
  if (interval.read_count > 0) line += fmt::format("  {} reads", interval.read_count);
  if (interval.retry_count > 0) line += fmt::format("  {} retries", interval.retry_count);
  return line;
}

std::string format_report(const Report& report) {
  std::string text;
  const auto add_row = [&](std::string_view label, std::string_view value) {
    text += fmt::format("{:<13} {}\n", label, value);
  };
  const Options& options = report.options;
  add_row("confirmed",
          fmt::format("{:.0f}/s ({} in {:.2f} s; {})", report.confirmed_per_second, report.confirmed_count,
                      report.elapsed_seconds,
                      options.is_closed_loop() ? "closed loop" : fmt::format("offered {}/s", options.rate)));
  add_row("log", fmt::format("{:.1f} MB/s", report.log_bytes_per_second / 1e6));
  add_row("latency", format_latency(report.latency));
  if (!options.is_closed_loop()) add_row("send lag", format_latency(report.send_lag));
  add_row("longest gap", fmt::format("{:.1f} ms", report.max_gap_ms));
  if (report.failover_count > 0 || report.max_gap_ms > options.interval_ms) {
    add_row("recovery",
            report.recovery_seconds
                ? fmt::format("p99 at most {} ms from {:.2f} s after that gap", options.target_p99_ms,
                              *report.recovery_seconds)
                : fmt::format("no second with p99 at most {} ms after that gap", options.target_p99_ms));
  }
  for (const DisturbanceReport& disturbance : report.disturbances)
    add_row("disturbance", format_disturbance(disturbance));
  if (options.read_rate > 0) {
    add_row("reads",
            fmt::format("{:.0f}/s; {}", report.reads_per_second, format_latency(report.read_latency)));
  }
  if (report.failover_count > 0) add_row("failovers", std::to_string(report.failover_count));
  for (const auto& [code, count] : report.retry_counts)
    add_row("retries", fmt::format("{} after {}", count, code));
  add_row("checked", fmt::format("every reply, {} balances, {} writes read back",
                                 report.checked_balance_count, report.read_back_count));
  if (report.options.workload == WorkloadKind::kReserve)
    add_row("expired", std::to_string(report.expired_count));
  add_row("errors", std::to_string(report.error_count));
  add_row("wrong answers", std::to_string(report.wrong_count));
  for (const std::string& problem : report.problems) text += fmt::format("  {}\n", problem);
  return text;
}

Json convert_to_json(const Report& report) {
  Json json{{"confirmed_per_second", round_figure(report.confirmed_per_second)},
            {"log_bytes_per_second", std::round(report.log_bytes_per_second)}};
  add_latency(json, "", report.latency);
  json.update(
      {{"max_gap_ms", round_figure(report.max_gap_ms)},
       {"max_gap_end_seconds", round_figure(report.max_gap_end_seconds)},
       {"recovery_seconds", report.recovery_seconds ? Json(round_figure(*report.recovery_seconds)) : Json()},
       {"error_count", report.error_count},
       {"expired_count", report.expired_count},
       {"wrong_count", report.wrong_count},
       {"verified", report.is_verified},
       {"confirmed_count", report.confirmed_count},
       {"elapsed_seconds", round_figure(report.elapsed_seconds)},
       {"failover_count", report.failover_count},
       {"retry_counts", report.retry_counts},
       {"checked_balance_count", report.checked_balance_count},
       {"read_back_count", report.read_back_count},
       {"read_count", report.read_count},
       {"reads_per_second", round_figure(report.reads_per_second)}});
  add_latency(json, "read_", report.read_latency);
  add_latency(json, "send_lag_", report.send_lag);
  json["problems"] = report.problems;
  json["options"] = convert_options(report.options);
  json["disturbances"] = Json::array();
  for (const DisturbanceReport& disturbance : report.disturbances)
    json["disturbances"].push_back(convert_disturbance(disturbance));
  json["timeline"] = Json::array();
  for (const Interval& interval : report.timeline) json["timeline"].push_back(convert_interval(interval));
  return json;
}

}  // namespace sitelog::bench
