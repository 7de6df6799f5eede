#include "replication/scheduler.h"

#include <algorithm>

#include "base/check.h"
#include "base/mutation.h"
#include "log/frame.h"

namespace sitelog::replication {
namespace {

// A chunk waits while the best flow has a longer queue than this, unless the path has little in flight.
struct HoldLimit {
  Duration queue_delay;
  std::uint64_t min_in_flight_bytes;
};
constexpr HoldLimit kUrgentLimit{10ms, 512 * kKiB};
constexpr HoldLimit kBulkLimit{5ms, 256 * kKiB};
// A burst shows its queue only a round trip later. Until then a path takes this fraction of a window beyond
// twice its usual amount in flight.
constexpr std::uint64_t kBurstsPerWindow = 16;
constexpr std::uint64_t kMaxFlowBytes = 8 * kMiB;
constexpr std::uint64_t kSubscriptionChunkBytes = 256 * kKiB;

// A chunk is resent once it has taken twice the delay of the best route, plus this, or once a chunk that was
// sent this much later has overtaken it there. When all routes share a queue, none is, because a resend would
// only add to that queue.
constexpr Duration kResendMargin = 3ms;
constexpr Duration kResendCheckInterval = 1ms;
// Resends add at most one part in this many to the live traffic, after a burst.
constexpr std::uint64_t kBytesPerResentByte = 40;
constexpr std::uint64_t kResendBurstsPerWindow = 6;

// Prefers whole parts, because the recipient has to copy a frame that arrives in several chunks.
std::uint64_t choose_prefix_bytes(const Parts& parts, std::uint64_t max_bytes) {
  std::uint64_t byte_count = 0;
  for (const SharedBytes& part : parts) {
    if (byte_count + part.size() > max_bytes)
      return byte_count != 0 ? byte_count : part.size() / ((part.size() + max_bytes - 1) / max_bytes);
    byte_count += part.size();
  }
  return byte_count;
}

Chunk take_prefix(Chunk& chunk, std::uint64_t byte_count) {
  Chunk prefix{chunk.header};
  prefix.header.end_offset = chunk.header.offset += byte_count;
  auto* part = chunk.parts.begin();
  for (; part != chunk.parts.end() && part->size() <= byte_count; ++part) {
    byte_count -= part->size();
    prefix.parts.push_back(std::move(*part));
  }
  if (byte_count != 0) {
    prefix.parts.push_back(part->make_slice(0, byte_count));
    *part = part->make_slice(byte_count);
  }
  chunk.parts.erase(chunk.parts.begin(), part);
  return prefix;
}

bool can_send(const Path& path, const Path::Choice& flow, Priority priority, std::uint64_t window_bytes) {
  const HoldLimit& limit = priority < Priority::kCatchUp ? kUrgentLimit : kBulkLimit;
  if (path.get_in_flight_bytes() >= std::max(kSubscriptionChunkBytes, window_bytes / kBurstsPerWindow) +
                                        2 * path.estimate_bytes_per_round_trip())
    return false;
  return path.get_in_flight_bytes() < limit.min_in_flight_bytes ||
         (flow.delay <= path.get_base_delay() + path.get_tolerance() + limit.queue_delay &&
          path.get_in_flight_bytes(flow.flow_index) < kMaxFlowBytes);
}

}  // namespace

void Scheduler::set_members(std::span<const rule::Member> members) {
  std::erase_if(queues_, [](const Queue& queue) { return queue.items.front().path == nullptr; });
  for (auto& [peer, path] : paths_) path.take_resendable_chunks();
  members_.clear();
  fast_log_detector_ = {};
  for (const rule::Member& member : members)
    members_.push_back({&get_path(member.name), rule::get_site_nodes(member.site, members)});
}

void Scheduler::set_forwarders(NodeSet destinations, NodeSet forwarders) {
  for (const std::size_t index : list_indexes(destinations)) members_[index].forwarders = forwarders;
}

void Scheduler::set_connected(Path& path, bool is_connected, TimePoint now) {
  std::erase_if(queues_, [&](const Queue& queue) { return queue.items.front().path == &path; });
  std::vector<Chunk> chunks = path.take_resendable_chunks();
  path.set_connected(is_connected);
  resend_chunks(std::move(chunks), now);
  drain_queues(now);
}

// The paths to one site share a link, and an idle one reports nothing itself.
void Scheduler::record_packet_loss(const Path& path, TimePoint now) {
  const auto member = std::ranges::find(members_, &path, &Member::path);
  if (member == members_.end()) return;
  for (const std::size_t index : list_indexes(member->site_nodes))
    members_[index].path->record_packet_loss(now);
}

Scheduler::Route Scheduler::choose_live_route(NodeSet destinations, bool is_trial, TimePoint now) const {
  const NodeSet forwarders = members_[get_first_index(destinations)].forwarders;
  Route best;
  for (const std::size_t index : list_indexes(forwarders == 0 || is_trial ? destinations : forwarders)) {
    Path& path = *members_[index].path;
    Path::Choice flow = path.choose_flow(now);
    // A peer that gets every chunk itself acknowledges a hop sooner, so an equally good one does not take
    // over.
    const bool is_one_flow_sufficient = path.is_one_flow_sufficient(now);
    if (is_one_flow_sufficient) flow.cost = flow.delay;
    if (flow.cost >= best.flow.cost) continue;
    best = {&path, flow};
    if (is_one_flow_sufficient) best.flow.cost -= path.get_tolerance();
  }
  return best;
}

bool Scheduler::send_item(Item& item, TimePoint now) {
  const ChunkHeader& header = item.chunk.header;
  while (header.get_byte_count() != 0) {
    const auto [path, flow] = item.path != nullptr
                                  ? Route{item.path, item.path->choose_flow(now)}
                                  : choose_live_route(header.destinations, item.is_trial, now);
    if (path == nullptr) return true;
    if (!can_send(*path, flow, header.priority, window_bytes_)) return false;
    const std::uint64_t max_bytes =
        item.path != nullptr ? kSubscriptionChunkBytes : path->get_max_chunk_bytes(is_log_fast(now));
    const std::uint64_t byte_count = choose_prefix_bytes(item.chunk.parts, max_bytes);
    SITELOG_CHECK(byte_count != 0, "a chunk lacks the bytes from offset={} to {}", header.offset,
                  header.end_offset);
    if (item.may_resend) resend_debt_bytes_ -= std::min(resend_debt_bytes_, byte_count / kBytesPerResentByte);
    path->send_data(flow.flow_index, take_prefix(item.chunk, byte_count), item.may_resend, now);
  }
  return true;
}

Scheduler::Queue* Scheduler::find_queue(const Item& item) {
  // New log of all classes shares a queue. Otherwise: a standby fails, the site's second copy becomes its
  // only one, and the queued part of that copy yields to newer log, which is useless without it.
  const auto get_key = [](const Item& entry) {
    const ChunkHeader& header = entry.chunk.header;
    return std::tuple(entry.path, header.destinations, entry.path == nullptr ? Priority{} : header.priority);
  };
  const auto queue = std::ranges::find(queues_, get_key(item),
                                       [&](const Queue& entry) { return get_key(entry.items.front()); });
  return queue == queues_.end() ? nullptr : &*queue;
}

void Scheduler::submit_item(Item item, TimePoint now) {
  Queue* queue = find_queue(item);
  if (queue == nullptr && send_item(item, now)) return;
  if (queue == nullptr) queue = &queues_.emplace_back();
  item.deadline = compute_deadline(item.chunk.header.priority, now);
  queue->byte_count += item.chunk.header.get_byte_count();
  std::deque<Item>& items = queue->items;
  if (item.path != nullptr) return items.push_back(std::move(item));

  // A resent chunk goes before the newer log, which is useless without it.
  const auto get_offset = [](const Item& entry) { return entry.chunk.header.offset; };
  const auto position = std::ranges::upper_bound(items, get_offset(item), {}, get_offset);
  items.insert(position, std::move(item));
  // Their credit shows that the destinations have obtained the oldest chunks elsewhere.
  for (; queue->byte_count > window_bytes_ + log::kMaxFrameBytes && items.size() > 1; items.pop_front())
    queue->byte_count -= items.front().chunk.header.get_byte_count();
}

void Scheduler::send_trial(Chunk chunk, TimePoint now) {
  Item item{.chunk = std::move(chunk), .is_trial = true};
  send_item(item, now);
}

void Scheduler::cancel_subscription(const Path& path, std::uint64_t subscription_id) {
  for (Queue& queue : queues_) {
    if (queue.items.front().path != &path) continue;
    std::erase_if(queue.items, [&](const Item& item) {
      if (item.chunk.header.subscription_id != subscription_id) return false;
      queue.byte_count -= item.chunk.header.get_byte_count();
      return true;
    });
  }
  std::erase_if(queues_, [](const Queue& queue) { return queue.items.empty(); });
}

std::uint64_t Scheduler::count_queued_bytes(const Path& path) const {
  std::uint64_t byte_count = 0;
  for (const Queue& queue : queues_) byte_count += queue.items.front().path == &path ? queue.byte_count : 0;
  return byte_count;
}

void Scheduler::send_due_chunks(TimePoint now) {
  if (now >= next_resend_time_) resend_overdue_chunks(now);
  drain_queues(now);
}

void Scheduler::drain_queues(TimePoint now) {
  for (Queue& queue : queues_) queue.is_blocked = false;
  while (!queues_.empty()) {
    const auto queue = std::ranges::min_element(queues_, {}, [](const Queue& entry) {
      return std::pair(entry.is_blocked, entry.items.front().deadline);
    });
    if (queue->is_blocked) return;
    Item& item = queue->items.front();
    queue->byte_count -= item.chunk.header.get_byte_count();
    queue->is_blocked = !send_item(item, now);
    if (queue->is_blocked) {
      queue->byte_count += item.chunk.header.get_byte_count();
    } else if (queue->items.pop_front(); queue->items.empty()) {
      queues_.erase(queue);
    }
  }
}

bool Scheduler::is_overdue(const Path& path, NodeSet destinations, Duration age, TimePoint now) const {
  const Route route = choose_live_route(destinations, /*is_trial=*/false, now);
  if (route.path == nullptr || route.path->is_silent(now)) return false;
  const Duration excess_age = age - path.get_tolerance() - kResendMargin;
  // A forwarder acknowledges a chunk before the chunk crosses the link.
  const bool is_direct = members_[get_first_index(destinations)].forwarders == 0;
  if (is_direct && route.path->get_delivered_send_time() > now - excess_age) return true;
  // A shared queue can silence a running peer too, for as long as that queue is.
  return excess_age > 2 * route.flow.delay &&
         (!route.path->is_congested(now) || path.is_silent(now - route.flow.delay));
}

void Scheduler::resend_overdue_chunks(TimePoint now) {
  next_resend_time_ = now + kResendCheckInterval;
  std::vector<Chunk> chunks;
  for (const Member& member : members_) {
    member.path->take_overdue_chunks(now, chunks, [&](const Chunk& chunk, Duration age) {
      if (resend_debt_bytes_ >= window_bytes_ / kResendBurstsPerWindow ||
          !is_overdue(*member.path, chunk.header.destinations, age, now)) {
        return false;
      }
      resend_debt_bytes_ += chunk.header.get_byte_count();
      return true;
    });
  }
  resend_chunks(std::move(chunks), now);
}

void Scheduler::resend_chunks(std::vector<Chunk> chunks, TimePoint now) {
  std::ranges::stable_sort(chunks, {}, [](const Chunk& chunk) { return chunk.header.offset; });
  for (Chunk& chunk : chunks) {
    resent_bytes_ += chunk.header.get_byte_count();
    send_live(std::move(chunk), now);
  }
}

void Scheduler::handle_tick(TimePoint now) {
  for (auto& [peer, path] : paths_)
    path.handle_tick(are_commits_stalled_ && !is_mutated("skip_path_tests"), now);
  send_due_chunks(now);
}

Duration Scheduler::estimate_delay(std::size_t index, TimePoint now) const {
  const Member& member = members_[index];
  if (!member.path->is_connected()) return Duration::max();
  Duration wait{};
  for (const Queue& queue : queues_) {
    const Item& item = queue.items.front();
    if (member.forwarders == 0 && contains(item.chunk.header.destinations, index))
      wait = std::max(wait, compute_deadline(item.chunk.header.priority, now) - item.deadline);
  }
  return wait + member.path->choose_flow(now).delay;
}

void Scheduler::report_delays(Ack& ack, TimePoint now) const {
  ack.clear_path_delays_us();
  for (std::size_t index = 0; index < members_.size(); ++index)
    ack.add_path_delays_us(
        std::min<std::int64_t>(estimate_delay(index, now) / std::chrono::microseconds(1), UINT32_MAX));
}

ReplicationStatus Scheduler::make_status(TimePoint now) const {
  ReplicationStatus status;
  for (const Member& member : members_) {
    if (member.path->is_connected()) *status.add_paths() = member.path->make_status(now);
  }
  for (const auto& [peer, path] : paths_) {
    if (path.is_connected() && path.is_blocked()) status.add_blocked_peers(peer);
  }
  status.set_resent_bytes(resent_bytes_);
  return status;
}

}  // namespace sitelog::replication
