#include "replication/receiver.h"

#include <algorithm>

#include "log/frame.h"

namespace sitelog::replication {
namespace {

// A request takes its holder about this long, and a holder has at most the second duration of work.
constexpr Duration kRequestDuration = 50ms;
constexpr Duration kMaxBacklogDuration = 500ms;
constexpr std::uint64_t kMinRequestBytes = 64 * kKiB;
constexpr std::uint64_t kMaxBacklogBytes = 24 * kMiB;
constexpr std::size_t kMaxRequestCount = 128;
constexpr Duration kSaturationDelay = 100ms;

constexpr double kAssumedRate = 5 * kMiB;  // Until a holder's rate is measured.
constexpr Duration kRateLifetime = 10s;    // A holder that is too slow to be chosen is then tried again.
constexpr double kSampleWeight = 0.25;

// The first request moves to another holder once it has taken this many times what that one would need.
constexpr int kOverdueFactor = 4;
constexpr Duration kMinOverdueDelay = 50ms;
constexpr Duration kRetryDelay = 1s;
constexpr Duration kStallRetryDelay = 5s;

bool has_rate(const Engine::Holder& holder, TimePoint now) {
  return holder.sample_time && now - *holder.sample_time < kRateLifetime;
}

double get_rate(const Engine::Holder& holder, TimePoint now) {
  return has_rate(holder, now) ? holder.bytes_per_second : kAssumedRate;
}

double compute_rate(std::uint64_t byte_count, Duration duration) {
  // A smaller request shows the round trip, and not the rate.
  return static_cast<double>(std::max(byte_count, kMinRequestBytes)) / std::max(to_seconds(duration), 1e-5);
}

std::uint64_t count_bytes_in(Duration duration, const Engine::Holder& holder, TimePoint now) {
  return static_cast<std::uint64_t>(get_rate(holder, now) * to_seconds(duration));
}

Duration estimate_delay(const Engine::Holder& holder, std::uint64_t byte_count, TimePoint now) {
  return from_seconds(static_cast<double>(holder.requested_bytes + byte_count) / get_rate(holder, now));
}

}  // namespace

Receiver::Receiver(Engine& engine, const Object& object, std::uint64_t offset, std::function<void()> on_bytes)
    : engine_(engine),
      key_(object.kind != ObjectKind::kCommittedLog && object.kind != ObjectKind::kRawLog, ++engine.last_id_),
      object_(object),
      on_bytes_(std::move(on_bytes)),
      buffer_(offset),
      gap_offset_(offset),
      requested_offset_(offset) {
  engine_.receivers_[key_] = this;
}

Receiver::~Receiver() {
  cancel_requests();
  engine_.receivers_.erase(key_);
}

Receiver::Source& Receiver::get_source(const std::string& peer) {
  if (const auto entry = sources_.find(peer); entry != sources_.end()) return entry->second;
  return sources_.emplace(peer, Source{engine_.get_holder(peer)}).first->second;
}

void Receiver::set_sources(const Sources& sources) {
  for (auto& [peer, source] : sources_) source.role = Source::Role::kNone;
  for (const std::string& peer : sources.fallback_holders) get_source(peer).role = Source::Role::kFallback;
  for (const std::string& peer : sources.holders) get_source(peer).role = Source::Role::kPreferred;
  min_rate_ = sources.min_rate;
}

void Receiver::set_limits(std::uint64_t end_offset, std::uint64_t limit_offset) {
  end_offset_ = end_offset;
  limit_offset_ = limit_offset;
  request_ranges();
}

void Receiver::handle_chunk(Engine::Holder& holder, const ChunkHeader& header, const SharedBytes& data) {
  // A pushed frame is sent whole if it starts below the limit. The bytes of a cancelled request are used too.
  const bool is_live = header.kind == ChunkKind::kLive;
  const std::uint64_t max_offset =
      is_live ? limit_offset_ + log::kMaxFrameBytes : std::min(get_request_end(), limit_offset_);
  if (header.object != object_) return;
  const TimePoint now = engine_.host_.read_clock();
  const std::uint64_t old_gap_offset = gap_offset_;
  if (!data.empty() && header.offset < max_offset && header.end_offset > gap_offset_) {
    Source& source = get_source(holder.path.get_peer());
    source.supplied_end_offset = std::max(source.supplied_end_offset, header.end_offset);
    buffer_.insert_bytes(header.offset, data.make_slice(0, max_offset - header.offset));
    gap_offset_ = buffer_.find_gap(gap_offset_).offset;
  }
  if (gap_offset_ != old_gap_offset) progress_time_ = now;
  if (is_live) {
    expect_pushed_bytes(header.end_offset);
    gap_detector_.record_pushed_range(Lsn{header.offset}, Lsn{header.end_offset}, now);
  } else {
    update_request(header, now);
  }
  request_ranges();
  // A copy, because the call may destroy this object.
  if (gap_offset_ != old_gap_offset) decltype(on_bytes_){on_bytes_}();
}

void Receiver::update_request(const ChunkHeader& header, TimePoint now) {
  const auto entry = requests_.upper_bound(header.offset);
  if (entry == requests_.end() || entry->second.id != header.subscription_id) return;
  Request& request = entry->second;
  Source& source = *request.source;
  Engine::Holder& holder = source.holder;
  source.has_failed = header.kind != ChunkKind::kData;
  if (source.has_failed) {
    source.retry_time = now + kRetryDelay;
    if (header.kind == ChunkKind::kTrimmed)
      source.trimmed_offset = std::max(source.trimmed_offset.value_or(0), header.offset);
  } else {
    if (header.offset <= source.trimmed_offset) source.trimmed_offset.reset();
    const std::uint64_t byte_count = std::min(header.get_byte_count(), request.missing_bytes);
    holder.requested_bytes -= byte_count;
    request.missing_bytes -= byte_count;
    if (request.missing_bytes != 0) return;
    const double rate = compute_rate(request.queue_bytes, now - request.send_time);
    holder.bytes_per_second =
        has_rate(holder, now) ? 1 / std::lerp(1 / holder.bytes_per_second, 1 / rate, kSampleWeight) : rate;
    holder.sample_time = now;
  }
  end_request(entry, /*is_cancelled=*/false, now);
}

void Receiver::handle_session_change(const Engine::Holder& holder) {
  const TimePoint now = engine_.host_.read_clock();
  for (auto entry = requests_.begin(); entry != requests_.end();)
    entry = &entry->second.source->holder == &holder ? end_request(entry, /*is_cancelled=*/false, now)
                                                     : std::next(entry);
  get_source(holder.path.get_peer()).retry_time = {};
  request_ranges();
}

Receiver::RequestMap::iterator Receiver::end_request(RequestMap::iterator entry, bool is_cancelled,
                                                     TimePoint now) {
  const Request& request = entry->second;
  Engine::Holder& holder = request.source->holder;
  holder.requested_bytes -= request.missing_bytes;
  requested_offset_ = std::min(requested_offset_, request.offset);
  if (is_cancelled)
    holder.path.send_control({.kind = ChunkKind::kCancel, .subscription_id = request.id}, now);
  return requests_.erase(entry);
}

void Receiver::cancel_requests() {
  while (!requests_.empty())
    end_request(requests_.begin(), /*is_cancelled=*/true, engine_.host_.read_clock());
}

void Receiver::report_damage(std::uint64_t offset) {
  const TimePoint now = engine_.host_.read_clock();
  cancel_requests();
  // The suppliers return one at a time, in rotating order, so an intact one is soon the only supplier.
  std::vector<Source*> suppliers;
  for (auto& [peer, source] : sources_) {
    if (std::exchange(source.supplied_end_offset, 0) > offset) suppliers.push_back(&source);
  }
  std::ranges::stable_sort(suppliers, std::greater{}, &Source::retry_time);
  for (TimePoint retry_time = now; Source * source : suppliers) {
    source->holder.path.send_control(
        {.kind = ChunkKind::kDamaged, .object = object_, .offset = offset, .end_offset = offset}, now);
    source->has_failed = true;
    source->retry_time = retry_time += kRetryDelay;
  }
  buffer_ = ReorderBuffer(offset);
  gap_offset_ = requested_offset_ = offset;
  request_ranges();
}

bool Receiver::have_all_holders_failed() const {
  return std::ranges::all_of(sources_, [&](const auto& entry) {
    const Source& source = entry.second;
    return source.role == Source::Role::kNone || !source.holder.path.is_connected() || source.has_failed ||
           source.trimmed_offset >= gap_offset_;
  });
}

bool Receiver::is_trimmed() const {
  return have_all_holders_failed() && std::ranges::any_of(sources_, [&](const auto& entry) {
           return entry.second.role != Source::Role::kNone && entry.second.trimmed_offset >= gap_offset_;
         });
}

Receiver::Source* Receiver::find_best_source(Source::Role min_role, const Source* excluded, TimePoint now) {
  Source* best = nullptr;
  Duration best_delay = Duration::max();
  for (auto& [peer, source] : sources_) {
    const Engine::Holder& holder = source.holder;
    if (source.role < min_role || &source == excluded || now < source.retry_time ||
        !holder.path.is_connected())
      continue;
    // An idle holder without a rate gets a request, which measures it.
    const Duration delay = holder.requested_bytes == 0 && !has_rate(holder, now)
                               ? Duration{}
                               : estimate_delay(holder, kMaxSubscriptionBytes, now);
    if (delay < best_delay) std::tie(best, best_delay) = std::pair(&source, delay);
  }
  return best;
}

Receiver::Source* Receiver::choose_source(TimePoint now) {
  Source* preferred = find_best_source(Source::Role::kPreferred, nullptr, now);
  if (preferred != nullptr) {
    // A holder can be so slow that the next request alone saturates it.
    if (!has_rate(preferred->holder, now) ||
        estimate_delay(preferred->holder, kMinRequestBytes, now) < kSaturationDelay)
      return preferred;
    double total_rate = 0;
    for (const auto& [peer, source] : sources_)
      total_rate += source.role == Source::Role::kPreferred ? get_rate(source.holder, now) : 0;
    if (total_rate >= static_cast<double>(min_rate_)) return preferred;
  }
  return find_best_source(Source::Role::kFallback, nullptr, now);
}

void Receiver::replace_overdue_request(TimePoint now) {
  const Request& request = requests_.begin()->second;
  if (std::exchange(first_request_id_, request.id) != request.id) first_request_time_ = progress_time_ = now;
  const Duration age = now - first_request_time_;
  if (age < kMinOverdueDelay) return;

  Source& source = *request.source;
  const Duration silence = now - progress_time_;
  const bool is_stalled = silence >= kStallTimeout;
  const Source* other =
      find_best_source(is_stalled ? Source::Role::kFallback : Source::Role::kPreferred, &source, now);
  // Otherwise: a slow holder that alone has this log delivers store files, the request loses its turn in
  // that holder's queue at each timeout, and the rebuild discards its checkpoint for lack of the log.
  const bool is_serving = source.holder.sample_time && now - *source.holder.sample_time < kStallTimeout;
  const bool is_last_holder = is_stalled && is_serving && other != nullptr && other->has_failed;
  const bool is_overdue = other != nullptr && !is_last_holder &&
                          age > kOverdueFactor * estimate_delay(other->holder, request.missing_bytes, now);
  if (!is_overdue && silence < kLinkStallTimeout) return;
  // If the link is the limit, the other holder is as slow, and this doubles the time that it gets.
  source.holder.bytes_per_second = compute_rate(request.missing_bytes, 2 * age);
  source.holder.sample_time = now;
  source.has_failed |= is_stalled;
  if (other != nullptr) source.retry_time = now + (is_stalled ? kStallRetryDelay : age);
  for (auto entry = requests_.begin(); entry != requests_.end();)
    entry =
        entry->second.source == &source ? end_request(entry, /*is_cancelled=*/true, now) : std::next(entry);
}

void Receiver::request_ranges() {
  if (requests_.empty() && gap_offset_ >= std::max(end_offset_, pushed_offset_)) return;
  const TimePoint now = engine_.host_.read_clock();
  gap_detector_.update(Lsn{gap_offset_}, Lsn{gap_offset_ < end_offset_ ? 0 : pushed_offset_}, now);
  while (!requests_.empty() && requests_.begin()->first <= gap_offset_)
    end_request(requests_.begin(), /*is_cancelled=*/true, now);
  if (!requests_.empty()) replace_overdue_request(now);
  while (send_next_request(now)) {
  }
}

bool Receiver::send_next_request(TimePoint now) {
  ReorderBuffer::Range gap = buffer_.find_gap(std::max(requested_offset_, gap_offset_));
  auto next = requests_.upper_bound(gap.offset);
  for (; next != requests_.end() && next->second.offset <= gap.offset;
       next = requests_.upper_bound(gap.offset))
    gap = buffer_.find_gap(next->first);
  requested_offset_ = gap.offset;
  // Nothing else can make progress without the first missing range, so no limit on the backlog applies to it.
  const bool is_first = gap.offset == gap_offset_;
  if (gap.offset >= std::min(get_request_end(), limit_offset_) ||
      (requests_.size() >= kMaxRequestCount && !is_first))
    return false;
  Source* source = choose_source(now);
  const bool is_paced = priority_ >= Priority::kCatchUp && engine_.pacer_.get_burst_bytes() != 0;
  if (source == nullptr || (is_paced && engine_.wait_for_rate_limit())) return false;

  Engine::Holder& holder = source->holder;
  std::uint64_t max_bytes =
      std::clamp(count_bytes_in(kRequestDuration, holder, now), kMinRequestBytes, kMaxSubscriptionBytes);
  const std::uint64_t max_backlog_bytes =
      std::clamp(has_rate(holder, now) ? count_bytes_in(kMaxBacklogDuration, holder, now) : 0, 2 * max_bytes,
                 kMaxBacklogBytes);
  max_bytes = std::min(max_bytes, engine_.window_bytes_ / 4);
  if (is_paced) max_bytes = std::min(max_bytes, engine_.pacer_.get_burst_bytes());
  std::uint64_t end_offset = std::min({gap.end_offset, get_request_end(), gap.offset + max_bytes});
  if (next != requests_.end()) end_offset = std::min(end_offset, next->second.offset);
  // The limit rises in small steps, and following each would make the holder's reads small.
  if (!is_first && (end_offset > limit_offset_ || holder.requested_bytes >= max_backlog_bytes)) return false;
  end_offset = std::min(end_offset, limit_offset_);

  const ChunkHeader header{.kind = ChunkKind::kSubscribe,
                           .priority = priority_,
                           .object = object_,
                           .subscription_id = ++engine_.last_id_,
                           .offset = gap.offset,
                           .end_offset = end_offset};
  holder.requested_bytes += header.get_byte_count();
  if (is_paced) engine_.pacer_.consume_tokens(header.get_byte_count());
  requests_[end_offset] = {header.subscription_id, source, gap.offset, header.get_byte_count(),
                           holder.requested_bytes, now};
  holder.path.send_control(header, now);
  return true;
}

}  // namespace sitelog::replication
