#include "tools/local_cluster/link_model.h"

#include <algorithm>

namespace sitelog::local_cluster {
namespace {

constexpr double kBytesPerMegabit = 1e6 / 8;
constexpr double kMaxChunkSeconds = 250e-6;
// A capped flow is read this far ahead, so that a late timer does not lower its rate.
constexpr std::chrono::milliseconds kFlowQueueDuration{1};

Duration compute_transmission_time(std::size_t byte_count, double rate_mbit) {
  return from_seconds(static_cast<double>(byte_count) / (rate_mbit * kBytesPerMegabit));
}

std::size_t compute_chunk_bytes(double rate_mbit) {
  return std::clamp(static_cast<std::size_t>(rate_mbit * kBytesPerMegabit * kMaxChunkSeconds), kPacketBytes,
                    kMaxChunkBytes);
}

}  // namespace

TimePoint Bottleneck::reserve_slot(TimePoint arrival_time, Duration duration) {
  for (TimePoint busy_until = busy_until_.load();;) {
    const TimePoint departure_time = std::max(arrival_time, busy_until) + duration;
    if (busy_until_.compare_exchange_weak(busy_until, departure_time)) return departure_time;
  }
}

Bottleneck& BottleneckTable::get_bottleneck(const std::string& group, double rate_mbit) {
  const std::scoped_lock lock(mutex_);
  return bottlenecks_[{group, rate_mbit}];
}

void LinkModel::set_conditions(const LinkConditions& conditions, BottleneckTable& bottlenecks) {
  conditions_ = conditions;
  shared_caps_.clear();
  for (const auto& [group, rate_mbit] :
       {std::pair{"link " + conditions.bandwidth_group, conditions.bandwidth_mbit},
        {"egress " + conditions.egress_group, conditions.egress_mbit}})
    if (rate_mbit > 0) shared_caps_.push_back({&bottlenecks.get_bottleneck(group, rate_mbit), rate_mbit});
}

bool LinkModel::is_capped(const Flow& flow) const {
  return conditions_.flow_mbit > 0 && flow.index % conditions_.flow_period == conditions_.flow_offset;
}

std::size_t LinkModel::get_max_chunk_bytes(const Flow& flow) const {
  std::size_t byte_count = is_capped(flow) ? compute_chunk_bytes(conditions_.flow_mbit) : kMaxChunkBytes;
  for (const SharedCap& cap : shared_caps_)
    byte_count = std::min(byte_count, compute_chunk_bytes(cap.rate_mbit));
  // Otherwise a cap would split a large write into chunks that pass.
  return std::max(byte_count, std::min(conditions_.max_packet_bytes + 1, kMaxChunkBytes));
}

// A chunk enters all queues on its path at once and leaves with the slowest, as its packets would pipeline
// through them. Reserving them in series would leave one idle while the chunk waits in another.
Transmission LinkModel::schedule_chunk(Flow& flow, TimePoint send_time, std::size_t byte_count) {
  sent_bytes_ += byte_count;
  TimePoint departure_time = send_time;
  TimePoint next_read_time = send_time;
  const auto enter_queue = [&](Bottleneck& bottleneck, double rate_mbit, Duration queue_duration) {
    const TimePoint end_time =
        bottleneck.reserve_slot(send_time, compute_transmission_time(byte_count, rate_mbit));
    departure_time = std::max(departure_time, end_time);
    next_read_time = std::max(next_read_time, end_time - queue_duration);
  };
  if (is_capped(flow)) enter_queue(flow.bottleneck, conditions_.flow_mbit, kFlowQueueDuration);
  for (const SharedCap& cap : shared_caps_)
    enter_queue(*cap.bottleneck, cap.rate_mbit, from_seconds(conditions_.queue_ms / 1e3));
  const Duration delay = get_delay() * (1 + 2 * draw_retransmission_count(byte_count));
  return {next_read_time, departure_time + delay + draw_jitter()};
}

// Returns the highest number of consecutive losses among the packets of a chunk.
int LinkModel::draw_retransmission_count(std::size_t byte_count) {
  if (conditions_.loss_percent == 0) return 0;
  std::geometric_distribution<int> loss_count(1 - conditions_.loss_percent / 100);
  int retransmission_count = 0;
  for (std::size_t offset = 0; offset < byte_count; offset += kPacketBytes)
    retransmission_count = std::max(retransmission_count, loss_count(random_engine_));
  return retransmission_count;
}

Duration LinkModel::draw_jitter() {
  if (conditions_.jitter_ms == 0) return Duration::zero();
  return from_seconds(std::uniform_real_distribution(0.0, conditions_.jitter_ms / 1e3)(random_engine_));
}

}  // namespace sitelog::local_cluster
