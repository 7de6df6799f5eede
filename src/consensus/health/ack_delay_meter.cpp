#include "consensus/health/ack_delay_meter.h"

#include <algorithm>

namespace sitelog::consensus {
namespace {

using replication::kMaxCurrentDelay;

// Keeps a large backlog at a tiny rate within the range of Duration.
constexpr std::uint64_t kMaxDelayMs = to_milliseconds(std::chrono::days(365));

Duration compute_transfer_time(std::uint64_t byte_count, std::uint64_t bytes_per_second) {
  return std::chrono::milliseconds(std::min(byte_count * 1000 / bytes_per_second, kMaxDelayMs));
}

}  // namespace

Duration AckDelayMeter::estimate_delay(const replication::CommitTimeline& commits, Lsn lsn, RateMeter& meter,
                                       TimePoint now) const {
  const std::uint64_t backlog_bytes = commits.get_commit_lsn() - lsn;
  const bool is_recent = lsn >= commits.get_commit_lsn(kMaxCurrentDelay);
  // Only a standby that is behind shows its bandwidth; a current one advances at the rate of the load.
  if (is_recent && backlog_bytes <= config_.window_bytes) {
    meter = {};
  } else {
    meter.update(static_cast<double>(lsn.get_offset()), now);
  }
  if (const std::uint64_t rate = meter.get_bytes_per_second(); rate != 0)
    return compute_transfer_time(backlog_bytes, rate);
  return is_recent ? std::min(compute_transfer_time(backlog_bytes, config_.catch_up_rate), kMaxCurrentDelay)
                   : kUnmeasuredAckDelay;
}

void AckDelayMeter::update(const replication::ProgressTable& standbys, TimePoint now) {
  const rule::NodeSet receiving = standbys.get_receiving(now) & standbys.get_acknowledging();
  const replication::CommitTimeline& commits = standbys.get_commits();
  for (std::size_t index = 0; index < meters_.size(); ++index) {
    const replication::Progress& standby = standbys[index];
    const rule::AckedLsns& lsns = standbys.get_acked_lsns()[index];
    StandbyMeters& meters = meters_[index];
    if (meters.incarnation != standby.incarnation) meters = {.incarnation = standby.incarnation};
    delays_[index] = {estimate_delay(commits, lsns.received_lsn, meters.received, now),
                      estimate_delay(commits, lsns.flushed_lsn, meters.flushed, now),
                      estimate_delay(commits, lsns.replayed_lsn, meters.replayed, now)};
    delays_[index].apply_faults(standby.has_disk_fault, standby.is_replay_blocked);
    if (!rule::contains(receiving, index)) delays_[index] = {};
  }
}

}  // namespace sitelog::consensus
