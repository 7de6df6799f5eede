#include "monitor/hedged_caller.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>

#include "base/system.h"
#include "base/text.h"

namespace sitelog::monitor {
namespace {

using nlohmann::json;
using Stage = EndpointResult::Stage;
using Verdict = HedgedCaller::Verdict;

constexpr Duration kCallTimeout = std::chrono::seconds(3);
constexpr Duration kMinHedgeDelay = std::chrono::milliseconds(25);
constexpr Duration kMaxHedgeDelay = std::chrono::milliseconds(500);
// etcd drops a request that it has forwarded to a lost leader, so the copies continue after the first round.
// They are more frequent while an election can be in progress, because a failover may be waiting for it.
constexpr Duration kElectionResendInterval = std::chrono::milliseconds(60);
constexpr Duration kElectionDuration = std::chrono::milliseconds(750);
constexpr Duration kResendInterval = std::chrono::milliseconds(200);
// After a rejection, the other copies get this long, plus the time that the call has taken, to finish.
constexpr Duration kRejectionGracePeriod = std::chrono::milliseconds(250);

// The results of the copies of one request.
class CallResults {
 public:
  explicit CallResults(const std::vector<std::string>& addresses)
      : addresses_(addresses), reasons_(addresses.size()) {}

  std::size_t get_started_count() const { return started_count_; }
  bool has_pending_copy() const { return finished_count_ < started_count_; }

  void add_copy(std::size_t endpoint_index) {
    ++started_count_;
    if (reasons_[endpoint_index].empty()) reasons_[endpoint_index] = "no response";
  }

  // Returns nullopt unless `result` is a successful response.
  std::optional<Verdict> add_result(const EndpointResult& result, const HedgedCaller::Judge& judge) {
    ++finished_count_;
    std::string& reason = reasons_[result.endpoint_index];
    if (result.stage != Stage::kAnswered) {
      reason = result.text;
      if (result.stage != Stage::kSent) ++unexecuted_count_;
      if (result.stage == Stage::kNotConnected) judged_or_down_.insert(result.endpoint_index);
      return std::nullopt;
    }
    reason = fmt::format("HTTP {}: {}", result.http_status, make_printable(result.text.substr(0, 200)));
    // etcd's own "not found" errors, as for a lease, have a JSON body.
    if (result.http_status == 404 && !result.text.starts_with('{'))
      reason =
          "it has no JSON gateway (HTTP 404); use etcd 3.4 or later with enable-grpc-gateway=true, which a "
          "YAML configuration file must set explicitly";
    if (result.http_status != 200) return std::nullopt;
    try {
      const Verdict verdict = judge(json::parse(result.text), result.endpoint_index);
      ++unexecuted_count_;
      judged_or_down_.insert(result.endpoint_index);
      has_rejection_ |= verdict == Verdict::kRejected;
      reason = verdict == Verdict::kRejected
                   ? "the key has changed"
                   : "it has no cluster record, and no majority of the endpoints confirms that";
      return verdict;
    } catch (const std::exception&) {
      reason.insert(0, "malformed response: ");
      return std::nullopt;
    }
  }

  HedgedCaller::Failure make_failure() const {
    std::vector<std::string> lines;
    for (std::size_t index = 0; index < addresses_.size(); ++index) {
      if (!reasons_[index].empty())
        lines.push_back(fmt::format("{}: {}", addresses_[index], reasons_[index]));
    }
    return {.error = {fmt::format("the call to etcd failed ({})", fmt::join(lines, "; "))},
            .is_rejected = has_rejection_ && unexecuted_count_ == started_count_,
            .are_others_down = judged_or_down_.size() == addresses_.size()};
  }

 private:
  const std::vector<std::string>& addresses_;
  std::vector<std::string> reasons_;      // By endpoint index.
  std::set<std::size_t> judged_or_down_;  // Endpoint indexes.
  std::size_t started_count_ = 0;
  std::size_t finished_count_ = 0;
  std::size_t unexecuted_count_ = 0;
  bool has_rejection_ = false;
};

}  // namespace

HedgedCaller::HedgedCaller(const config::Config& config, const config::ProcessConfig& self)
    : endpoints_(config, self, kCallTimeout) {
  // Monitors and endpoints are usually listed in the same order of sites.
  const auto monitor = std::ranges::find(config.monitors, self.name, &config::ProcessConfig::name);
  const auto monitor_index = static_cast<std::size_t>(monitor - config.monitors.begin());
  if (monitor_index < get_endpoint_count()) preferred_index_ = monitor_index;
}

tl::expected<void, HedgedCaller::Failure> HedgedCaller::run_call(const std::string& path, const json& request,
                                                                 Mode mode, const Judge& judge) {
  endpoints_.abandon_requests();
  const std::string body = request.dump();
  const Duration hedge_delay = std::clamp(4 * mean_latency_, kMinHedgeDelay, kMaxHedgeDelay);
  const TimePoint start_time = get_time();
  TimePoint deadline = start_time + kCallTimeout;
  TimePoint next_copy_time = start_time;
  bool may_send = true;
  CallResults results(endpoints_.get_addresses());
  const auto has_untried_endpoint = [&] {
    return may_send && results.get_started_count() < get_endpoint_count();
  };

  while (results.has_pending_copy() || has_untried_endpoint()) {
    if (const TimePoint now = get_time(); may_send && now >= next_copy_time) {
      const std::size_t index = (preferred_index_ + results.get_started_count()) % get_endpoint_count();
      endpoints_.start_request(index, path, body);
      results.add_copy(index);
      may_send = mode != Mode::kSingleAttempt;
      const Duration interval =
          now - start_time < kElectionDuration ? kElectionResendInterval : kResendInterval;
      next_copy_time = now + (has_untried_endpoint() ? hedge_delay : std::max(hedge_delay, interval));
    }
    const auto result = endpoints_.wait_for_result(may_send ? std::min(deadline, next_copy_time) : deadline);
    if (!result && get_time() >= deadline) break;
    if (!result) continue;

    const std::optional<Verdict> verdict = results.add_result(*result, judge);
    if (verdict == Verdict::kAccepted || verdict == Verdict::kRejected)
      preferred_index_ = result->endpoint_index;
    if (verdict == Verdict::kAccepted) {
      mean_latency_ += (std::min(result->latency, kMaxHedgeDelay / 2) - mean_latency_) / 4;
      return {};
    }
    // Every member would answer a write with the same client error.
    if (verdict == Verdict::kRejected || (mode != Mode::kRead && result->http_status / 100 == 4)) {
      may_send = false;
      deadline = std::min(deadline, start_time + 2 * (get_time() - start_time) + kRejectionGracePeriod);
    }
    if (has_untried_endpoint()) next_copy_time = start_time;
  }
  return tl::unexpected(results.make_failure());
}

}  // namespace sitelog::monitor
