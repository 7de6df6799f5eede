#include "consensus/replica/lag_limit.h"

#include <algorithm>

namespace sitelog::consensus {
namespace {

constexpr double kMinSustainedFraction = 0.95;  // Of the log's growth. The rest is sampling error.

}  // namespace

void LagLimit::record_lag(std::uint64_t lag_bytes, Lsn commit_lsn, TimePoint now) {
  const Sample sample{lag_bytes, commit_lsn, now};
  if (!last_sample_) last_sample_ = interval_start_ = {0, commit_lsn, now};
  // A lag grows faster than the log only when another standby begins to count.
  const std::uint64_t explained_bytes = last_sample_->lag_bytes + (commit_lsn - last_sample_->commit_lsn);
  inherited_bytes_ = std::min(lag_bytes, inherited_bytes_ + lag_bytes - std::min(lag_bytes, explained_bytes));
  last_sample_ = sample;
  if (lag_bytes <= max_lag_bytes_) slow_standby_deadline_ = now + kSlowStandbyTimeout;
  if (now >= interval_start_.time + kInterval) end_interval(sample);
  if (now >= slow_standby_deadline_) inherited_bytes_ = lag_bytes;
  is_exceeded_ = lag_bytes - inherited_bytes_ > max_lag_bytes_;
}

void LagLimit::end_interval(const Sample& sample) {
  const double seconds = to_seconds(sample.time - interval_start_.time);
  const double log_rate = static_cast<double>(sample.commit_lsn - interval_start_.commit_lsn) / seconds;
  const double lag_growth_bytes =
      static_cast<double>(sample.lag_bytes) - static_cast<double>(interval_start_.lag_bytes);
  const double standby_rate = log_rate - lag_growth_bytes / seconds;
  if (standby_rate >= static_cast<double>(guaranteed_rate_))
    slow_standby_deadline_ = sample.time + kSlowStandbyTimeout;
  // Near the limit, the rate is one that the limit admitted, which would renew itself.
  const bool is_sustained = standby_rate >= kMinSustainedFraction * log_rate &&
                            sample.lag_bytes - inherited_bytes_ <= max_lag_bytes_ / 2;
  sustained_rates_.at(interval_count_++ % kRememberedIntervalCount) =
      is_sustained ? static_cast<std::uint64_t>(log_rate) : 0;
  interval_start_ = sample;
}

std::uint64_t LagLimit::get_admitted_rate() const {
  return std::max(guaranteed_rate_, std::ranges::max(sustained_rates_));
}

}  // namespace sitelog::consensus
