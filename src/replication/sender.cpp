#include "replication/sender.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace sitelog::replication {
namespace {

using enum ByteSource::Availability::State;

// Reads bypass the page cache, so the kernel reads nothing ahead, but this node's flushes wait behind them
// (journal/decisions/catch-up.md).
constexpr std::size_t kMaxReadCount = 4;
constexpr std::size_t kMaxUrgentReadCount = 12;
// For each peer. A Receiver stays far below both.
constexpr std::ptrdiff_t kMaxSubscriptionCount = 1024;
constexpr std::uint64_t kMaxQueuedBytes = 32 * kMiB;
// A cancellation can overtake its subscription on another flow.
constexpr Duration kSubscriptionTimeout = 3 * kLinkStallTimeout;

void send_refusal(Path& path, ChunkHeader header, ChunkKind kind, TimePoint now) {
  header.kind = kind;
  path.send_control(header, now);
}

}  // namespace

ByteSource* Sender::find_source(const Object& object) const {
  const auto index = static_cast<std::size_t>(object.kind);
  return index < sources_.size() ? sources_[index] : nullptr;
}

ByteSource::Availability Sender::get_availability(const Path& path, const ChunkHeader& header) const {
  ByteSource* source = find_source(header.object);
  if (source == nullptr) return {kUnavailable};
  return source->get_availability(path.get_peer(), header.object, header.offset);
}

void Sender::handle_subscribe(Path& path, const ChunkHeader& header) {
  const TimePoint now = host_.read_clock();
  if (header.get_byte_count() > kMaxSubscriptionBytes ||
      std::ranges::count(subscriptions_, &path, &Subscription::path) >= kMaxSubscriptionCount) {
    return send_refusal(path, header, ChunkKind::kUnavailable, now);
  }
  const TimePoint deadline = compute_deadline(header.priority, now);
  subscriptions_.insert(std::ranges::upper_bound(subscriptions_, deadline, {}, &Subscription::deadline),
                        {&path, header, deadline});
  serve_subscriptions();
}

void Sender::handle_cancel(const Path& path, std::uint64_t subscription_id) {
  subscriptions_.remove_if([&](const Subscription& subscription) {
    return subscription.path == &path && subscription.header.subscription_id == subscription_id;
  });
  scheduler_.cancel_subscription(path, subscription_id);
}

void Sender::handle_damage(const Path& path, const ChunkHeader& header) {
  if (header.offset < get_availability(path, header).end_offset)
    find_source(header.object)->report_damage(header.object, header.offset);
}

void Sender::handle_disconnect(const Path& path) {
  subscriptions_.remove_if([&](const Subscription& subscription) { return subscription.path == &path; });
}

void Sender::serve_subscriptions() {
  if (subscriptions_.empty()) return;
  const TimePoint now = host_.read_clock();
  for (auto subscription = subscriptions_.begin(); subscription != subscriptions_.end();)
    subscription =
        serve_subscription(*subscription, now) ? subscriptions_.erase(subscription) : std::next(subscription);
}

bool Sender::serve_subscription(Subscription& subscription, TimePoint now) {
  const ChunkHeader& header = subscription.header;
  while (subscription.read_id == 0 && header.get_byte_count() != 0) {
    const auto [state, end_offset] = get_availability(*subscription.path, header);
    if (state != kServed || now - subscription.deadline > kSubscriptionTimeout) {
      send_refusal(*subscription.path, header,
                   state == kTrimmed ? ChunkKind::kTrimmed : ChunkKind::kUnavailable, now);
      return true;
    }
    if (end_offset <= header.offset || scheduler_.count_queued_bytes(*subscription.path) >= kMaxQueuedBytes)
      return false;

    ByteSource& source = *find_source(header.object);
    const std::uint64_t byte_count = std::min(end_offset, header.end_offset) - header.offset;
    if (Parts parts = source.read_cached(header.object, header.offset, byte_count); !parts.empty()) {
      send_parts(subscription, std::move(parts), now);
      continue;
    }
    if (read_count_ >= (header.priority < Priority::kCatchUp ? kMaxUrgentReadCount : kMaxReadCount))
      return false;
    ++read_count_;
    subscription.read_id = ++last_read_id_;
    source.start_read(header.object, header.offset, byte_count,
                      [this, read_id = last_read_id_](Result<SharedBytes> bytes) {
                        finish_read(read_id, std::move(bytes));
                      });
  }
  return subscription.read_id == 0;
}

void Sender::finish_read(std::uint64_t read_id, Result<SharedBytes> bytes) {
  --read_count_;
  const TimePoint now = host_.read_clock();
  if (const auto subscription = std::ranges::find(subscriptions_, read_id, &Subscription::read_id);
      subscription != subscriptions_.end()) {
    subscription->read_id = 0;
    const ChunkHeader& header = subscription->header;
    // Otherwise the object was truncated or trimmed during the read.
    const bool is_served = header.offset < get_availability(*subscription->path, header).end_offset;
    if (is_served && bytes && !bytes->empty()) {
      send_parts(*subscription, {std::move(*bytes)}, now);
    } else if (is_served) {
      spdlog::warn("cannot read offset={} for {}: {}", header.offset, subscription->path->get_peer(),
                   bytes ? "the file ends before it" : bytes.error().message);
      send_refusal(*subscription->path, header, ChunkKind::kUnavailable, now);
      subscriptions_.erase(subscription);
    }
  }
  serve_subscriptions();
}

void Sender::send_parts(Subscription& subscription, Parts parts, TimePoint now) {
  Chunk chunk{subscription.header, std::move(parts)};
  for (const SharedBytes& part : chunk.parts) subscription.header.offset += part.size();
  chunk.header.kind = ChunkKind::kData;
  chunk.header.end_offset = subscription.header.offset;
  scheduler_.send_data(*subscription.path, std::move(chunk), now);
}

}  // namespace sitelog::replication
