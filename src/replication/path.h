#pragma once

#include <array>
#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "base/peer_state.h"
#include "base/rate_meter.h"
#include "replication/chunk.h"
#include "replication/delivery_check.h"
#include "replication/messages.pb.h"

namespace sitelog::replication {

// The flows to one peer: what is in flight on each, its delay, and how many are in use.
//
// One flow is used while it suffices, because that takes the fewest system calls and recovers fastest from a
// lost packet. A queue activates all, and the slower half is then retired repeatedly while none forms. See
// journal/decisions/replication-engine.md.
class Path {
 public:
  struct Choice {
    std::size_t flow_index = 0;
    Duration delay = Duration::max();  // The expected round trip.
    Duration cost = Duration::max();   // The same, with a charge for the chunks in flight.
  };

  Path(EngineHost& host, std::string peer, std::uint64_t window_bytes);

  const std::string& get_peer() const { return peer_; }
  bool is_connected() const { return is_connected_; }
  // Forgets the previous session.
  void set_connected(bool is_connected);

  Choice choose_flow(TimePoint now) const;
  // Returns the least round trip of the last seconds, which has no queue in it.
  Duration get_base_delay() const { return std::min(min_delays_[0], min_delays_[1]); }
  // Whether every recent chunk has waited in a queue, or many were delayed, as on a network whose capacity
  // varies within milliseconds. A pause of either side does not count.
  bool is_congested(TimePoint now) const;
  // Whether the peer has stopped acknowledging, as when it is paused.
  bool is_silent(TimePoint now) const;
  bool is_blocked() const { return delivery_check_.is_blocked(); }
  // Whether one flow carries everything without delay.
  bool is_one_flow_sufficient(TimePoint now) const;
  // Whether the path was congested so recently that it has retired no flow.
  bool uses_all_flows() const { return active_indexes_.size() == kFlowCount; }
  // Returns the delay above the base that is no sign of congestion.
  Duration get_tolerance() const;
  // Returns when the newest acknowledged data was sent.
  TimePoint get_delivered_send_time() const { return delivered_send_time_; }
  std::uint64_t get_delivered_bytes() const { return sent_bytes_ - in_flight_bytes_; }
  std::uint64_t get_in_flight_bytes() const { return in_flight_bytes_; }
  std::uint64_t get_in_flight_bytes(std::size_t flow_index) const { return flows_[flow_index].byte_count; }
  std::uint64_t estimate_bytes_per_round_trip() const {
    return static_cast<std::uint64_t>(static_cast<double>(send_rate_.get_bytes_per_second()) *
                                      to_seconds(get_base_delay() + get_tolerance()));
  }
  std::uint64_t get_max_chunk_bytes(bool is_log_fast) const;

  void send_control(const ChunkHeader& header, TimePoint now);
  void send_data(std::size_t flow_index, Chunk chunk, bool may_resend, TimePoint now);
  void handle_ack(std::size_t flow_index, std::uint32_t sequence, TimePoint now);
  // The transport has retransmitted a lost packet.
  void record_packet_loss(TimePoint now);
  void handle_tick(bool is_suspected, TimePoint now);  // As in DeliveryCheck.

  std::vector<Chunk> take_resendable_chunks();
  // Moves to `chunks` each flow's oldest resendable chunks, while `is_overdue(chunk, age)` returns true.
  template <class Predicate>
  void take_overdue_chunks(TimePoint now, std::vector<Chunk>& chunks, Predicate is_overdue) {
    if (in_flight_bytes_ == 0) return;
    for (Flow& flow : flows_) {
      if (get_age(flow, now) <= get_base_delay() + get_tolerance()) continue;
      for (Sent& sent : flow.in_flight) {
        if (!sent.resendable) continue;
        // A chunk's age counts from the request for its acknowledgement.
        if (!is_overdue(*sent.resendable, std::min(now - sent.time, get_age(flow, now)))) break;
        chunks.push_back(*std::exchange(sent.resendable, std::nullopt));
      }
    }
  }

  PathStatus make_status(TimePoint now) const;

 private:
  struct Sent {
    std::uint32_t sequence = 0;
    std::uint64_t byte_count = 0;
    TimePoint time;
    std::optional<Chunk> resendable;
  };
  struct Flow {
    std::deque<Sent> in_flight;
    std::deque<TimePoint> ack_request_times;  // Of the chunks in flight that asked for one.
    std::uint64_t byte_count = 0;
    std::uint64_t bytes_since_request = 0;
    TimePoint last_request_time;
    Duration delay{};
    TimePoint sample_time;
  };

  static Duration get_age(const Flow& flow, TimePoint now) {
    return flow.ack_request_times.empty() ? Duration{} : now - flow.ack_request_times.front();
  }
  // Returns for how long every acknowledgement has been overdue.
  Duration get_silence(TimePoint now) const;
  Duration estimate_delay(const Flow& flow, TimePoint now) const;
  void send_on_flow(std::size_t flow_index, ChunkHeader header, std::span<const SharedBytes> parts,
                    TimePoint now);
  void record_sample(Flow& flow, Duration delay, TimePoint now);
  void update_queue_estimate(Duration delay, Duration sample_interval, TimePoint now);
  void activate_all_flows(TimePoint now);
  void retire_flows(std::size_t remaining_count, TimePoint now);

  EngineHost& host_;
  const std::string peer_;
  const std::uint64_t min_queue_bytes_;
  const std::uint64_t max_chunk_bytes_;
  const std::uint64_t max_batch_bytes_;  // The same while the log is fast.
  DeliveryCheck delivery_check_;
  bool is_connected_ = false;
  std::vector<Flow> flows_;
  std::vector<std::size_t> active_indexes_{0};
  std::uint32_t last_sequence_ = 0;
  std::uint64_t in_flight_bytes_ = 0;
  std::uint64_t sent_bytes_ = 0;
  RateMeter send_rate_;

  std::optional<TimePoint> last_ack_time_;
  TimePoint delivered_send_time_;
  std::size_t awaited_ack_count_ = 0;
  TimePoint wait_start_time_;             // When `awaited_ack_count_` last rose from 0.
  std::array<Duration, 2> min_delays_{};  // In the current window and the previous one.
  TimePoint window_end_time_;
  std::optional<TimePoint> queue_start_time_;  // Every sample since then was above the tolerance.
  Duration queue_start_delay_{};
  Duration burst_min_delay_{};  // Of the samples that arrived together with the last one.
  bool has_standing_queue_ = false;
  double delayed_fraction_ = 0;  // Of the recent time.
  TimePoint flow_change_time_;
  TimePoint congestion_time_;
  Duration retirement_interval_{};
  std::deque<TimePoint> loss_times_;
  bool is_lossy_ = false;
};

}  // namespace sitelog::replication
