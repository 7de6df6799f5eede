#include "replication/engine.h"

#include <spdlog/spdlog.h>

#include "base/encoding.h"
#include "replication/receiver.h"

namespace sitelog::replication {
namespace {

// A standby sends at most this many copies, so those of a large site form a tree.
constexpr std::size_t kMaxForwardedCopyCount = 3;
// Ticks alone would make paced requests come in bursts, which delay the holder's flushes.
constexpr Duration kPacingInterval = 1ms;

}  // namespace

Engine::Engine(EngineHost& host, std::uint64_t window_bytes, std::uint64_t seed)
    : host_(host),
      window_bytes_(window_bytes),
      scheduler_(host, window_bytes),
      sender_(host, scheduler_),
      last_id_(seed / 2) {}

template <class Visitor>
void Engine::visit_receivers(Visitor visit) {
  for (auto entry = receivers_.begin(); entry != receivers_.end();) {
    const auto [id, receiver] = *entry;
    visit(*receiver);
    entry = receivers_.upper_bound(id);
  }
}

Engine::Holder& Engine::get_holder(const std::string& peer) {
  return holders_.try_emplace(peer, Holder{scheduler_.get_path(peer)}).first->second;
}

void Engine::join_epoch(Epoch epoch, std::span<const rule::Member> members, std::size_t own_index) {
  live_object_ = make_log_object(epoch);
  own_node_ = make_node_set(own_index);
  scheduler_.set_members(members);
}

void Engine::leave_epoch() {
  live_object_.reset();
  scheduler_.set_members({});
}

void Engine::handle_chunk(const std::string& peer, std::size_t flow_index, const SharedBytes& bytes) {
  Holder& holder = get_holder(peer);
  Path& path = holder.path;
  if (!path.is_connected()) return;
  if (bytes.size() < sizeof(ChunkHeader))
    return spdlog::warn("ignoring a chunk of {} bytes from {}", bytes.size(), peer);
  auto header = load_value<ChunkHeader>(bytes.data());
  const SharedBytes data = bytes.make_slice(sizeof header);
  const bool has_data = header.kind == ChunkKind::kLive || header.kind == ChunkKind::kData;
  const bool has_body = has_data || header.kind == ChunkKind::kProbe;
  if (header.end_offset < header.offset || data.size() != (has_body ? header.get_byte_count() : 0)) {
    return spdlog::warn("ignoring a chunk from {} with offset={}, end_offset={} and {} bytes", peer,
                        header.offset, header.end_offset, data.size());
  }

  const TimePoint now = host_.read_clock();
  holder.chunk_time = now;
  if (has_data) arrived_bytes_ += data.size();
  const bool needs_ack = std::exchange(header.needs_ack, 0) != 0;
  switch (header.kind) {
    case ChunkKind::kProbe:
      break;
    case ChunkKind::kAck:
      path.handle_ack(flow_index, header.sequence, now);
      scheduler_.send_due_chunks(now);
      break;
    case ChunkKind::kLive:
      if (header.object != live_object_) break;
      // The flush takes longer than the forwarding, so it starts first.
      visit_receivers([&](Receiver& receiver) { receiver.handle_chunk(holder, header, data); });
      forward_chunk({header, {data}}, now);
      break;
    case ChunkKind::kData:
    case ChunkKind::kTrimmed:
    case ChunkKind::kUnavailable:
      visit_receivers([&](Receiver& receiver) { receiver.handle_chunk(holder, header, data); });
      break;
    case ChunkKind::kSubscribe:
      sender_.handle_subscribe(path, header);
      break;
    case ChunkKind::kCancel:
      sender_.handle_cancel(path, header.subscription_id);
      break;
    case ChunkKind::kDamaged:
      sender_.handle_damage(path, header);
      break;
  }
  // Last, so that the sender resends a chunk if this process stops before it has forwarded it.
  if (needs_ack)
    host_.send_chunk(peer, flow_index, {.kind = ChunkKind::kAck, .sequence = header.sequence}, {});
}

void Engine::forward_chunk(Chunk chunk, TimePoint now) {
  const NodeSet destinations = chunk.header.destinations & scheduler_.get_members() & ~own_node_;
  if (destinations == 0) return;
  // A node outside the destinations' site sends one copy across the link.
  const std::size_t copy_count = (chunk.header.destinations & own_node_) != 0 ? kMaxForwardedCopyCount : 1;
  for (const NodeSet group : split_nodes(destinations, copy_count)) {
    chunk.header.destinations = group;
    scheduler_.send_live(chunk, now);
  }
  scheduler_.send_due_chunks(now);
}

void Engine::handle_peer_state(const std::string& peer, PeerState state) {
  Holder& holder = get_holder(peer);
  scheduler_.set_connected(holder.path, state == PeerState::kConnected, host_.read_clock());
  sender_.handle_disconnect(holder.path);
  holder.sample_time.reset();
  visit_receivers([&](Receiver& receiver) { receiver.handle_session_change(holder); });
}

void Engine::handle_packet_loss(const std::string& peer) {
  scheduler_.record_packet_loss(scheduler_.get_path(peer), host_.read_clock());
}

void Engine::handle_tick() {
  scheduler_.handle_tick(host_.read_clock());
  sender_.serve_subscriptions();
  visit_receivers(std::mem_fn(&Receiver::request_ranges));
}

void Engine::handle_timer() { visit_receivers(std::mem_fn(&Receiver::request_ranges)); }

bool Engine::wait_for_rate_limit() {
  const TimePoint now = host_.read_clock();
  if (pacer_.get_burst_bytes() == 0 || pacer_.get_available_bytes(now) != 0) return false;
  if (now >= timer_time_) host_.set_engine_timer(timer_time_ = now + kPacingInterval);
  return true;
}

}  // namespace sitelog::replication
