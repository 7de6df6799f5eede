#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/types.h"
#include "config/config.h"
#include "consensus/messages.pb.h"

namespace sitelog::consensus {

// A standby's half of the pre-vote: for how long the primary has been silent, and what it last said of
// itself. SilenceDetector is the monitor's half. Performs no I/O.
//
// Invariant: the silence never exceeds the time for which this process has run without a byte from the
// primary.
class SilenceMeter {
 public:
  // `config` must outlive this object.
  SilenceMeter(const config::Config& config, TimePoint now) : config_(config), now_(now) {}

  // Call it first at every event.
  void advance_time(TimePoint now);
  // This node has become a standby of `primary`.
  void start_epoch(std::string primary);
  void record_message(const std::string& peer, const PeerMessage& message);
  // Any byte from the primary, including the log, ends a silence.
  void record_contact(TimePoint time);

  // When the silence will next reach a timeout that a monitor can be waiting for.
  TimePoint get_vote_time() const;
  // Returns true once for each such timeout that the silence has reached.
  bool take_due_vote();
  // `chunk_time` is as for record_contact.
  Vote make_vote(TimePoint chunk_time) const;

 private:
  const config::Config& config_;
  TimePoint now_;
  std::string primary_;
  TimePoint contact_time_;    // Each pause of this process moves it forward.
  Duration voted_silence_{};  // At the last take_due_vote in this silence that returned true.
  std::optional<Ping> ping_;  // The last one.
  TimePoint ping_time_;
  std::map<std::string, Duration> monitor_clock_offsets_;  // At most that monitor's clock, less this node's.
};

}  // namespace sitelog::consensus
