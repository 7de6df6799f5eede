#include "tools/bench/options.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <ranges>
#include <tuple>

#include "base/types.h"
#include "config/address.h"
#include "resp/text.h"

namespace sitelog::bench {
namespace {

constexpr double kMaxRate = 1e8;
constexpr double kMaxSeconds = 1e7;
constexpr double kRequestsPerSecondPerThread = 20'000;
constexpr double kConnectionsPerThread = 500;  // A TLS handshake takes milliseconds of CPU.
// Above kMaxUnpipelinedRate, one system call per request would take CPU from a cluster on the same machine.
// See journal/decisions/load-generator.md.
constexpr double kMaxUnpipelinedRate = 200'000;
constexpr double kPipelinedSendsPerSecond = 40'000;
constexpr unsigned kMaxAutomaticThreadCount = 8;
constexpr std::uint32_t kOpenLoopTotalInFlight = 65'536;
constexpr std::uint32_t kClosedLoopTotalInFlight = 16'384;  // 1,000,000 writes per second at 16 ms.
constexpr std::uint32_t kMinClosedLoopInFlight = 64;
constexpr std::uint32_t kMaxClosedLoopInFlight = 256;
constexpr std::uint32_t kMaxAutomaticReadConnectionCount = 1'000;
constexpr std::int64_t kMaxConnectionCount = 1'000'000;

std::uint32_t get_default_connection_count(DisturbanceKind kind) {
  if (kind == DisturbanceKind::kConnect) return 10'000;
  if (kind == DisturbanceKind::kPipeline) return 40;
  return kind == DisturbanceKind::kUnreadGet || kind == DisturbanceKind::kUnreadLog ? 100 : 1;
}

Result<> check_ranges(const Options& options) {
  const std::tuple<std::string_view, double, double, double> ranges[] = {
      {"--rate", options.rate, options.is_closed_loop() ? 0 : 0.001, kMaxRate},
      {"--read-rate", options.read_rate, options.read_rate == 0 ? 0 : 0.001, kMaxRate},
      {"--seconds", options.seconds, 0.001, kMaxSeconds},
      {"--warmup-seconds", options.warmup_seconds, 0, kMaxSeconds},
      {"--drain-seconds", options.drain_seconds, 0.001, kMaxSeconds},
      {"--check-delay-seconds", options.check_delay_seconds, 0, kMaxSeconds},
      {"--legs", options.leg_count, 1, 7500},
      {"--deadline-ms", options.deadline_ms, 1, kMaxSeconds},
      {"--accounts", options.account_count, 2, 1e12},
      {"--zipf-exponent", options.zipf_exponent, 0, 10},
      {"--payload-bytes", options.payload_bytes, 0, kMiB},
      {"--duplicate-percent", options.duplicate_percent, 0, 100},
      {"--sample-size", options.sample_size, 1, 1e8},
      {"--connections", options.connection_count, 1, kMaxConnectionCount},
      {"--read-connections", options.read_connection_count, 0, kMaxConnectionCount},
      {"--timeout-ms", options.timeout_ms, options.timeout_ms == 0 ? 0 : 1, kMaxSeconds},
      {"--interval-ms", options.interval_ms, 10, kMaxSeconds},
      {"--target-p99-ms", options.target_p99_ms, 0, kMaxSeconds},
      {"--disturb-delay-seconds", options.disturbance_delay_seconds, 0, options.seconds},
      {"--pipeline", options.pipeline_depth, 0, 10'000},
      {"--threads", options.thread_count, 0, 256},
      {"the length of --account-prefix", options.account_prefix.size(), 0, 64},
  };
  for (const auto& [name, value, min_value, max_value] : ranges) {
    if (std::isnan(value) || value < min_value || value > max_value) {
      return make_error("{} must be from {} to {}, got {}", name, min_value, max_value, value);
    }
  }
  return {};
}

unsigned select_thread_count(const Options& options, unsigned core_count) {
  const unsigned max_count = std::clamp(core_count / 4, 1U, kMaxAutomaticThreadCount);
  if (options.is_closed_loop()) return max_count;
  const double needed_count =
      std::ceil(std::max((options.rate + options.read_rate) / kRequestsPerSecondPerThread,
                         options.connection_count / kConnectionsPerThread));
  return std::min(max_count, static_cast<unsigned>(needed_count));
}

}  // namespace

std::map<std::string, WorkloadKind> get_workload_names() {
  return {{"transfer", WorkloadKind::kTransfer}, {"batch", WorkloadKind::kBatch},
          {"multi", WorkloadKind::kMulti},       {"set", WorkloadKind::kSet},
          {"incrby", WorkloadKind::kIncrement},  {"reserve", WorkloadKind::kReserve},
          {"history", WorkloadKind::kHistory}};
}

std::map<std::string, Skew> get_skew_names() {
  return {{"zipf", Skew::kZipf}, {"uniform", Skew::kUniform}, {"hot", Skew::kHotAccount}};
}

std::map<std::string, IdKind> get_id_names() {
  return {{"random", IdKind::kRandom}, {"uuid7", IdKind::kTimeOrdered}};
}

std::map<std::string, PayloadKind> get_payload_names() {
  return {{"random", PayloadKind::kRandom},
          {"xml", PayloadKind::kXml},
          {"repeated-id", PayloadKind::kRepeatedId}};
}

std::map<std::string, ReadKind> get_read_kind_names() {
  return {{"after", ReadKind::kAfter},
          {"transfer-get", ReadKind::kTransferGet},
          {"linearizable", ReadKind::kLinearizable}};
}

std::map<std::string, DisturbanceKind> get_disturbance_names() {
  return {{"unread-get", DisturbanceKind::kUnreadGet}, {"unread-log", DisturbanceKind::kUnreadLog},
          {"large-del", DisturbanceKind::kLargeDel},   {"large-mset-del", DisturbanceKind::kLargeMsetDel},
          {"large-mget", DisturbanceKind::kLargeMget}, {"large-batch", DisturbanceKind::kLargeBatch},
          {"pipeline", DisturbanceKind::kPipeline},    {"connect", DisturbanceKind::kConnect}};
}

Result<Disturbance> parse_disturbance(const std::string& text) {
  const std::size_t separator_index = text.find('=');
  const auto names = get_disturbance_names();
  const auto entry = names.find(text.substr(0, separator_index));
  if (entry == names.end())
    return make_error("--disturb {:?}: expected one of {}", text, fmt::join(std::views::keys(names), ", "));
  const std::int64_t count = separator_index == std::string::npos
                                 ? get_default_connection_count(entry->second)
                                 : resp::parse_integer(text.substr(separator_index + 1)).value_or(0);
  if (count < 1 || count > kMaxConnectionCount)
    return make_error("--disturb {:?}: the connection count must be from 1 to {}", text, kMaxConnectionCount);
  return Disturbance{entry->second, static_cast<std::uint32_t>(count)};
}

Result<Options> complete_options(Options options, std::uint64_t run_id, unsigned core_count) {
  if (const auto checked = check_ranges(options); !checked) return tl::unexpected(checked.error());
  if ((!options.has_transfers() || options.workload == WorkloadKind::kReserve) &&
      (options.read_rate > 0 || options.duplicate_percent > 0)) {
    return make_error(
        "--read-rate and --duplicate-percent require --workload transfer, batch, multi or history");
  }
  if (options.skip_account_creation && options.account_prefix.empty()) {
    return make_error("--skip-account-creation requires the --account-prefix of an earlier run");
  }
  for (const std::string& address : options.gateway_addresses) {
    if (const auto parsed = config::parse_address(address); !parsed)
      return wrap_error(parsed.error(), "--gateway");
  }
  if (options.thread_count == 0) options.thread_count = select_thread_count(options, core_count);
  options.thread_count = std::min(options.thread_count, options.connection_count);
  if (options.read_connection_count == 0)
    options.read_connection_count = std::min(options.connection_count, kMaxAutomaticReadConnectionCount);
  options.read_connection_count =
      options.read_rate > 0 ? std::max(options.read_connection_count, options.thread_count) : 0;
  if (options.max_in_flight == 0) {
    options.max_in_flight = options.is_closed_loop()
                                ? std::clamp(kClosedLoopTotalInFlight / options.connection_count,
                                             kMinClosedLoopInFlight, kMaxClosedLoopInFlight)
                                : std::max(8U, kOpenLoopTotalInFlight / options.connection_count);
  }
  if (options.pipeline_depth == 0) {
    const bool is_pipelined = options.rate > kMaxUnpipelinedRate;
    options.pipeline_depth =
        is_pipelined ? static_cast<std::uint32_t>(options.rate / kPipelinedSendsPerSecond) : 1;
  }
  if (options.workload == WorkloadKind::kIncrement) options.payload_bytes = 0;
  if (!options.seed) options.seed = run_id >> 32;
  if (options.account_prefix.empty()) options.account_prefix = fmt::format("{:010x}", run_id >> 24);
  return options;
}

}  // namespace sitelog::bench
