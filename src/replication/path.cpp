#include "replication/path.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <random>

namespace sitelog::replication {
namespace {

using std::chrono::microseconds;

// An acknowledgement costs each side a system call, so a busy flow asks for one only this often.
constexpr Duration kAckInterval = 1ms;
constexpr std::uint64_t kAckIntervalBytes = 512 * kKiB;  // Of all active flows together.
constexpr Duration kIdleProbeInterval = 1s;
constexpr Duration kRecoveryProbeInterval = 100ms;  // While an idle path's last samples were slow.

constexpr Duration kBaseDelayWindow = 2500ms;
constexpr Duration kMinTolerance = 1ms;
// A lost packet delays its flow by a round trip, and by another if it is lost again.
constexpr int kLossToleranceRoundTrips = 3;
// A path is lossy from this many reports of loss within the window, until there is none in it.
constexpr std::size_t kMinLossReportCount = 4;
constexpr Duration kLossReportInterval = 50ms;
constexpr Duration kLossWindow = 1s;
// Under loss, more flows raise the latency, so only a lasting queue adds them.
constexpr Duration kMinLossyQueueDuration = 500ms;

// A queue that is growing counts after the first duration. The backlog of a pause shrinks, and is gone before
// the second.
constexpr Duration kMinGrowthDuration = 2ms;
constexpr Duration kMinQueueDuration = 25ms;
// With less in flight, a delay has another cause than this path's own traffic.
constexpr std::uint64_t kMinQueueBytes = 64 * kKiB;
constexpr Duration kMaxSampleAge = 100ms;
constexpr double kMaxDelayedFraction = 0.3;
constexpr Duration kDelayedFractionWindow = 128ms;
constexpr Duration kMaxBurstSampleInterval = microseconds(100);
constexpr Duration kSilenceTimeout = 8ms;

// A sample is a round trip old, so this charge keeps one flow from attracting everything meanwhile.
constexpr Duration kCostPerKiB = microseconds(12);
// Log is useless without that before it, so more of it must not take the bandwidth of an older chunk.
constexpr Duration kMaxReordering = 200ms;
// The excess delay of an idle flow halves in this time, so that the flow is tried again.
constexpr Duration kDecayTime = 500ms;
constexpr Duration kMinRetirementInterval = 250ms;
constexpr Duration kMaxRetirementInterval = 16s;

// Several flows share the traffic in chunks of about this duration.
constexpr Duration kChunkDuration = microseconds(400);
constexpr std::uint64_t kMaxChunkBytes = 320 * kKiB;  // A full frame needs no reassembly.
// A fast log's frames are not split, because each part costs a wake-up, and the standby a copy. Several share
// a chunk of up to this duration at the path's rate. That is slower only if each flow is capped far below the
// path.
constexpr Duration kBatchDuration = 3ms;
constexpr std::uint64_t kMaxBatchBytes = 1000 * kKiB;  // With its header, it is below net::kMaxBulkBytes.
constexpr std::uint64_t kTestChunkBytes = 10 * kKiB;   // More than a jumbo frame.

// The bytes are random, so that compression does not shrink them.
SharedBytes make_padding(std::uint64_t byte_count) {
  std::string bytes(byte_count, '\0');
  std::ranges::generate(bytes, std::minstd_rand(byte_count));
  return SharedBytes(std::move(bytes));
}

}  // namespace

Path::Path(EngineHost& host, std::string peer, std::uint64_t window_bytes)
    : host_(host),
      peer_(std::move(peer)),
      min_queue_bytes_(std::min(kMinQueueBytes, window_bytes / 16)),
      max_chunk_bytes_(std::clamp(window_bytes / 64, min_queue_bytes_, kMaxChunkBytes)),
      max_batch_bytes_(std::clamp(window_bytes / 32, max_chunk_bytes_, kMaxBatchBytes)),
      delivery_check_(std::min(kTestChunkBytes, min_queue_bytes_)) {}

std::vector<Chunk> Path::take_resendable_chunks() {
  std::vector<Chunk> chunks;
  for (Flow& flow : flows_) {
    for (Sent& sent : flow.in_flight) {
      if (sent.resendable) chunks.push_back(*std::exchange(sent.resendable, std::nullopt));
    }
  }
  return chunks;
}

void Path::set_connected(bool is_connected) {
  is_connected_ = is_connected;
  delivery_check_.handle_session_change();
  flows_.assign(is_connected ? kFlowCount : 0, {});
  active_indexes_ = {0};
  in_flight_bytes_ = awaited_ack_count_ = 0;
  last_ack_time_ = queue_start_time_ = std::nullopt;
  delayed_fraction_ = 0;
  has_standing_queue_ = false;
  retirement_interval_ = kMinRetirementInterval;
}

Duration Path::get_tolerance() const {
  return std::max(kMinTolerance,
                  is_lossy_ ? get_base_delay() * kLossToleranceRoundTrips : get_base_delay() / 4);
}

Duration Path::get_silence(TimePoint now) const {
  if (awaited_ack_count_ == 0) return {};
  return std::max(Duration{},
                  now - std::max(last_ack_time_.value_or(TimePoint{}), wait_start_time_ + get_base_delay()));
}

bool Path::is_congested(TimePoint now) const {
  return (has_standing_queue_ || delayed_fraction_ > kMaxDelayedFraction) &&
         now - *last_ack_time_ < kMaxSampleAge;
}

bool Path::is_silent(TimePoint now) const { return get_silence(now) > kSilenceTimeout + get_tolerance(); }

bool Path::is_one_flow_sufficient(TimePoint now) const {
  return is_connected_ && active_indexes_.size() == 1 && get_silence(now) <= kAckInterval + get_tolerance();
}

std::uint64_t Path::get_max_chunk_bytes(bool is_log_fast) const {
  const auto count_bytes_in = [&](Duration duration) {
    return send_rate_.get_bytes_per_second() / (1s / duration);
  };
  if (is_log_fast) return std::clamp(count_bytes_in(kBatchDuration), max_chunk_bytes_, max_batch_bytes_);
  if (active_indexes_.size() == 1) return max_chunk_bytes_;
  return std::clamp(count_bytes_in(kChunkDuration), min_queue_bytes_ / 2, max_chunk_bytes_);
}

Duration Path::estimate_delay(const Flow& flow, TimePoint now) const {
  const Duration base_delay = get_base_delay();
  if (!flow.ack_request_times.empty()) return std::max({base_delay, flow.delay, get_age(flow, now)});
  const double decay = to_seconds(kDecayTime) / to_seconds(kDecayTime + (now - flow.sample_time));
  return base_delay +
         std::chrono::duration_cast<Duration>(std::max(flow.delay - base_delay, Duration{}) * decay);
}

Path::Choice Path::choose_flow(TimePoint now) const {
  Choice best;
  if (!is_connected_) return best;
  Duration min_delay = get_base_delay() + get_silence(now);
  for (const std::size_t index : active_indexes_) {
    const Flow& flow = flows_[index];
    if (flow.byte_count != 0 && flow.in_flight.front().resendable)
      min_delay = std::max(min_delay, get_age(flow, now) - kMaxReordering);
  }
  for (const std::size_t index : active_indexes_) {
    const Flow& flow = flows_[index];
    const Duration delay = std::max(min_delay, estimate_delay(flow, now));
    const Duration cost = delay + kCostPerKiB * static_cast<Duration::rep>(flow.byte_count / kKiB);
    if (cost < best.cost) best = {index, delay, cost};
  }
  return best;
}

void Path::send_control(const ChunkHeader& header, TimePoint now) {
  if (is_connected_) host_.send_chunk(peer_, choose_flow(now).flow_index, header, {});
}

void Path::send_data(std::size_t flow_index, Chunk chunk, bool may_resend, TimePoint now) {
  send_on_flow(flow_index, chunk.header, chunk.parts, now);
  if (may_resend) flows_[flow_index].in_flight.back().resendable = std::move(chunk);
  // The flow in use may be the only one that is blocked.
  if (in_flight_bytes_ >= min_queue_bytes_ && is_silent(now)) activate_all_flows(now);
}

void Path::send_on_flow(std::size_t flow_index, ChunkHeader header, std::span<const SharedBytes> parts,
                        TimePoint now) {
  Flow& flow = flows_[flow_index];
  const std::uint64_t byte_count = header.get_byte_count();
  flow.byte_count += byte_count;
  flow.bytes_since_request += byte_count;
  in_flight_bytes_ += byte_count;
  sent_bytes_ += byte_count;
  header.sequence = ++last_sequence_;
  header.needs_ack = header.kind == ChunkKind::kProbe || now - flow.last_request_time >= kAckInterval ||
                     flow.bytes_since_request >= kAckIntervalBytes / active_indexes_.size();
  if (header.needs_ack != 0) {
    flow.bytes_since_request = 0;
    flow.last_request_time = now;
    flow.ack_request_times.push_back(now);
    if (awaited_ack_count_++ == 0) wait_start_time_ = now;
  }
  flow.in_flight.push_back({header.sequence, byte_count, now});
  host_.send_chunk(peer_, flow_index, header, parts);
}

void Path::handle_ack(std::size_t flow_index, std::uint32_t sequence, TimePoint now) {
  Flow& flow = flows_[flow_index];
  const auto last = std::ranges::find(flow.in_flight, sequence, &Sent::sequence);
  if (last == flow.in_flight.end() || flow.ack_request_times.empty()) return;
  record_sample(flow, now - last->time, now);
  if (last->byte_count != 0) delivered_send_time_ = std::max(delivered_send_time_, last->time);
  for (auto count = last - flow.in_flight.begin(); count >= 0; --count) {
    delivery_check_.record_delivery(flow.in_flight.front().byte_count);
    flow.byte_count -= flow.in_flight.front().byte_count;
    in_flight_bytes_ -= flow.in_flight.front().byte_count;
    flow.in_flight.pop_front();
  }
  flow.ack_request_times.pop_front();
  --awaited_ack_count_;
  if (is_congested(now)) activate_all_flows(now);
}

void Path::record_sample(Flow& flow, Duration delay, TimePoint now) {
  if (!last_ack_time_ || now >= window_end_time_) {
    min_delays_ = {delay, last_ack_time_ ? min_delays_[0] : delay};
    window_end_time_ = now + kBaseDelayWindow;
  }
  min_delays_[0] = std::min(min_delays_[0], delay);
  flow.delay = now - flow.sample_time > kMaxSampleAge
                   ? delay
                   : flow.delay + (delay - flow.delay) / (delay < flow.delay ? 2 : 4);
  update_queue_estimate(delay, now - last_ack_time_.value_or(now), now);
  last_ack_time_ = flow.sample_time = now;
}

// The end of a pause of either side releases a burst of acknowledgements, of which the first are late. So a
// burst counts once, with its least delay, which only the next sample makes final.
void Path::update_queue_estimate(Duration delay, Duration sample_interval, TimePoint now) {
  const bool is_new_burst = sample_interval > kMaxBurstSampleInterval;
  const bool is_growing = is_new_burst && queue_start_time_ &&
                          std::min(burst_min_delay_, delay) > queue_start_delay_ + get_tolerance();
  burst_min_delay_ = is_new_burst ? delay : std::min(burst_min_delay_, delay);
  // An idle or paused path was not delayed for all the time between two samples.
  const bool was_delayed = queue_start_time_.has_value();
  const Duration weight = std::min(sample_interval, was_delayed ? 2 * kAckInterval : kDelayedFractionWindow);
  delayed_fraction_ = std::lerp(delayed_fraction_, was_delayed ? 1.0 : 0.0,
                                to_seconds(weight) / to_seconds(kDelayedFractionWindow));

  if (delay <= get_base_delay() + get_tolerance() || in_flight_bytes_ < min_queue_bytes_) {
    queue_start_time_.reset();
  } else if (!queue_start_time_) {
    queue_start_time_ = now;
    queue_start_delay_ = delay;
  }
  has_standing_queue_ = queue_start_time_ &&
                        (has_standing_queue_ ||
                         now - *queue_start_time_ >= (is_growing ? kMinGrowthDuration : kMinQueueDuration));
}

void Path::activate_all_flows(TimePoint now) {
  if (is_lossy_ && (!queue_start_time_ || now - *queue_start_time_ < kMinLossyQueueDuration)) return;
  congestion_time_ = now;
  const std::size_t flow_count = is_lossy_ ? kLossTolerantFlowCount : kFlowCount;
  if (active_indexes_.size() == flow_count) return;
  const bool is_caused_by_retirement = now - flow_change_time_ < kMinRetirementInterval;
  retirement_interval_ = is_caused_by_retirement ? std::min(retirement_interval_ * 4, kMaxRetirementInterval)
                                                 : std::max(retirement_interval_ / 4, kMinRetirementInterval);
  flow_change_time_ = now;
  active_indexes_.resize(flow_count);
  std::iota(active_indexes_.begin(), active_indexes_.end(), 0);
}

void Path::retire_flows(std::size_t remaining_count, TimePoint now) {
  // Flow 0 has a congestion control that tolerates loss, so it stays unless it is clearly slower.
  std::ranges::stable_sort(active_indexes_, {}, [&](std::size_t index) {
    const Flow& flow = flows_[index];
    return std::pair(flow.sample_time == TimePoint{},
                     flow.delay - (index == 0 ? get_tolerance() : Duration{}));
  });
  active_indexes_.resize(remaining_count);
  flow_change_time_ = now;
}

void Path::record_packet_loss(TimePoint now) {
  if (!loss_times_.empty() && now - loss_times_.back() < kLossReportInterval) return;
  loss_times_.push_back(now);
  if (!is_connected_ || is_lossy_ || loss_times_.size() < kMinLossReportCount) return;
  is_lossy_ = true;
  active_indexes_ = {0};
  queue_start_time_.reset();
  delayed_fraction_ = 0;
  has_standing_queue_ = false;
}

void Path::handle_tick(bool is_suspected, TimePoint now) {
  send_rate_.update(static_cast<double>(sent_bytes_), now);
  while (!loss_times_.empty() && now - loss_times_.front() > kLossWindow) loss_times_.pop_front();
  is_lossy_ &= !loss_times_.empty();
  if (!is_connected_) return;
  // A lost test chunk blocks its flow, so it takes the one that is used least.
  if (delivery_check_.handle_tick(in_flight_bytes_ != 0, is_suspected, now)) {
    const SharedBytes padding = make_padding(delivery_check_.get_test_bytes());
    send_on_flow(kFlowCount - 1, {.end_offset = padding.size()}, std::span(&padding, 1), now);
  }
  if (active_indexes_.size() > 1 &&
      now - std::max(congestion_time_, flow_change_time_) >= retirement_interval_)
    retire_flows(active_indexes_.size() / 2, now);

  if (awaited_ack_count_ == 0) {
    const Choice best = choose_flow(now);
    const Duration interval =
        best.delay > get_base_delay() + get_tolerance() ? kRecoveryProbeInterval : kIdleProbeInterval;
    if (!last_ack_time_ || now - *last_ack_time_ >= interval) send_on_flow(best.flow_index, {}, {}, now);
  }
  for (std::size_t index = 0; index < flows_.size() && in_flight_bytes_ != 0; ++index) {
    const Flow& flow = flows_[index];
    if (flow.bytes_since_request != 0 && now - flow.last_request_time >= kAckInterval)
      send_on_flow(index, {}, {}, now);
  }
}

PathStatus Path::make_status(TimePoint now) const {
  PathStatus status;
  status.set_peer(peer_);
  status.set_sent_bytes(sent_bytes_);
  status.set_bytes_per_second(send_rate_.get_bytes_per_second());
  status.set_delay_us(choose_flow(now).delay / microseconds(1));
  status.set_base_delay_us(get_base_delay() / microseconds(1));
  status.set_flow_count(active_indexes_.size());
  status.set_is_lossy(is_lossy_);
  return status;
}

}  // namespace sitelog::replication
