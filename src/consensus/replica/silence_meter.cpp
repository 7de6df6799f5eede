#include "consensus/replica/silence_meter.h"

#include <algorithm>
#include <utility>

#include "base/mutation.h"
#include "base/timing.h"

namespace sitelog::consensus {
namespace {

// Of a longer interval between two events, the rest is a pause, during which bytes can have arrived unread.
constexpr Duration kMaxEventInterval = 2 * kTickInterval;

}  // namespace

void SilenceMeter::advance_time(TimePoint now) {
  const Duration pause = now - std::exchange(now_, now) - kMaxEventInterval;
  // Otherwise: a hypervisor pauses all hosts, and the standbys that resume first vote against the primary.
  if (pause > Duration{} && !is_mutated("vote_with_own_pause"))
    contact_time_ = std::min(contact_time_ + pause, now);
}

void SilenceMeter::start_epoch(std::string primary) {
  primary_ = std::move(primary);
  ping_.reset();
  record_contact(now_);
}

void SilenceMeter::record_message(const std::string& peer, const PeerMessage& message) {
  if (message.has_monitor_status() && config_.find_monitor(peer)) {
    monitor_clock_offsets_[peer] =
        std::chrono::microseconds(message.monitor_status().clock_us()) - now_.time_since_epoch();
  }
  if (peer != primary_) return;
  record_contact(now_);
  if (!message.has_ping()) return;
  ping_ = message.ping();
  ping_time_ = now_;
}

void SilenceMeter::record_contact(TimePoint time) {
  if (time <= contact_time_) return;
  contact_time_ = std::min(time, now_);
  voted_silence_ = {};
}

// The backoff and the loss of a site multiply `silence_timeout` by a power of two.
TimePoint SilenceMeter::get_vote_time() const {
  if (!config_.timeouts.has_fast_failover()) return TimePoint::max();
  Duration timeout = config_.timeouts.silence_timeout;
  while (timeout <= voted_silence_) timeout *= 2;
  return contact_time_ + timeout;
}

bool SilenceMeter::take_due_vote() {
  if (now_ < get_vote_time()) return false;
  voted_silence_ = now_ - contact_time_;
  return true;
}

Vote SilenceMeter::make_vote(TimePoint chunk_time) const {
  Vote vote;
  vote.set_silence_ms(to_milliseconds(now_ - std::clamp(chunk_time, contact_time_, now_)));
  if (ping_ && now_ - ping_time_ < config_.timeouts.silence_timeout) *vote.mutable_ping() = *ping_;
  for (const auto& [name, offset] : monitor_clock_offsets_) {
    MonitorClock& clock = *vote.add_monitor_clocks();
    clock.set_monitor(name);
    clock.set_clock_us((now_.time_since_epoch() + offset) / std::chrono::microseconds(1));
  }
  return vote;
}

}  // namespace sitelog::consensus
