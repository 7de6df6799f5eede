#include "consensus/health/outage_meter.h"

#include <algorithm>
#include <utility>

namespace sitelog::consensus {
namespace {

// A primary that was replaced during a pause first reads the confirmations that arrived before its
// replacement. It would count the whole pause, although its successor accepted writes.
constexpr Duration kConfirmationDelay = 300ms;

}  // namespace

void OutageMeter::update(std::optional<PrimaryState> primary, TimePoint now) {
  if (!primary) {
    tick_time_.reset();
    current_epoch_timer_.reset();
    return;
  }
  if (!tick_time_) {
    counted_time_ = std::max(counted_time_, reported_time_).value_or(now);
    pending_ = now - *counted_time_;
  } else if (const Duration interval = now - *tick_time_; interval > kPauseThreshold) {
    pending_ += interval;
    current_epoch_timer_.reset();
  } else if (!primary->is_writable) {
    pending_ += interval;
  }
  tick_time_ = now;
  current_epoch_timer_.update(primary->is_epoch_current, now);
  if (!current_epoch_timer_.has_held_for(kConfirmationDelay)) return;
  total_ += std::exchange(pending_, {});
  counted_time_ = now;
}

void OutageMeter::record_keepalive(const Keepalive& keepalive, TimePoint now) {
  if (!keepalive.has_outage_count_age_ms()) return;
  std::optional<TimePoint>& time = keepalive.is_primary() ? counted_time_ : reported_time_;
  time = std::max(time, {now - std::chrono::milliseconds(keepalive.outage_count_age_ms())});
}

void OutageMeter::fill_keepalive(Keepalive& keepalive, TimePoint now) const {
  keepalive.set_is_primary(tick_time_.has_value());
  if (counted_time_) keepalive.set_outage_count_age_ms(to_milliseconds(now - *counted_time_));
}

}  // namespace sitelog::consensus
