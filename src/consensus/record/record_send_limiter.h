#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <string>

#include "base/timing.h"
#include "consensus/messages.pb.h"

namespace sitelog::consensus {

// Spaces the repeated copies of a large record, which would queue on a slow link ahead of its next version.
class RecordSendLimiter {
 public:
  // Returns whether `record` may be sent to `peer` at `now`, and if so counts it as sent. A message for
  // another `incarnation` of the peer, or with another version, is never delayed.
  bool acquire_send(const std::string& peer, std::uint64_t incarnation, const ClusterRecord& record,
                    TimePoint now) {
    LastSend& last_send = last_sends_[peer];
    if (last_send.incarnation == incarnation && last_send.version == record.version() &&
        now < last_send.resend_time)
      return false;
    const auto step_count = static_cast<int>(record.ByteSizeLong() / kBytesPerStep);
    last_send = {incarnation, record.version(), now + std::min(step_count * kIntervalPerStep, kMaxInterval)};
    return true;
  }

  // The session with `peer` has changed, so the last copy may be lost.
  void reset_peer(const std::string& peer) { last_sends_.erase(peer); }

 private:
  // A record below kBytesPerStep is not limited.
  static constexpr std::size_t kBytesPerStep = 4 * kKiB;
  static constexpr Duration kIntervalPerStep = 100ms;
  static constexpr Duration kMaxInterval = 4s;

  struct LastSend {
    std::uint64_t incarnation = 0;
    std::uint64_t version = 0;
    TimePoint resend_time;
  };

  std::map<std::string, LastSend> last_sends_;
};

}  // namespace sitelog::consensus
