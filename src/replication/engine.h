// Every transfer of log and of checkpoints between processes. It performs no I/O and is not thread-safe.
//
// New log is pushed: LiveStream gives each site one or two copies, and the recipients forward them.
// Everything else is pulled: a Receiver subscribes to ranges at several holders, whose Senders read them.
// Both kinds share one Scheduler. None of this affects safety, because frames are verified whoever sent them,
// and only an Ack to the primary is evidence that a standby holds one.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "replication/scheduler.h"
#include "replication/sender.h"

namespace sitelog::replication {

class Receiver;

class Engine {
 public:
  // What all receivers of this process know of one peer.
  struct Holder {
    Path& path;
    std::uint64_t requested_bytes = 0;  // That have not arrived.
    double bytes_per_second = 0;
    std::optional<TimePoint> sample_time;
    TimePoint chunk_time;  // Of the last chunk of any kind.
  };

  // `seed` is random, so that no subscription id repeats one of an earlier process.
  Engine(EngineHost& host, std::uint64_t window_bytes, std::uint64_t seed);

  // `bytes` is a ChunkHeader and its data.
  void handle_chunk(const std::string& peer, std::size_t flow_index, const SharedBytes& bytes);
  // Only for peers whose sessions have flows.
  void handle_peer_state(const std::string& peer, PeerState state);
  void handle_packet_loss(const std::string& peer);
  void handle_tick();  // Every kTickInterval.
  // Sends the requests that the rate limit has delayed. On a primary, the host's timer is LiveStream's.
  void handle_timer();

  // Limits the requests of all receivers from Priority::kCatchUp on together. 0 is no limit, which a primary
  // must have.
  void set_rate_limit(std::uint64_t bytes_per_second) { pacer_.set_rate(bytes_per_second); }
  // Whether that limit delays a request now. If so, handle_timer follows.
  bool wait_for_rate_limit();

  // Accepts and forwards the live log of `epoch`, as the member `own_index`, until leave_epoch.
  void join_epoch(Epoch epoch, std::span<const rule::Member> members, std::size_t own_index);
  void leave_epoch();

  std::uint64_t get_arrived_bytes() const { return arrived_bytes_; }
  TimePoint get_chunk_time(const std::string& peer) const {
    const auto entry = holders_.find(peer);
    return entry == holders_.end() ? TimePoint{} : entry->second.chunk_time;
  }
  EngineHost& get_host() const { return host_; }
  Scheduler& get_scheduler() { return scheduler_; }
  const Scheduler& get_scheduler() const { return scheduler_; }
  Sender& get_sender() { return sender_; }

 private:
  friend class Receiver;

  Holder& get_holder(const std::string& peer);
  void forward_chunk(Chunk chunk, TimePoint now);
  // `visit` may create and destroy receivers.
  template <class Visitor>
  void visit_receivers(Visitor visit);

  EngineHost& host_;
  const std::uint64_t window_bytes_;
  Scheduler scheduler_;
  Sender sender_;
  std::optional<Object> live_object_;
  NodeSet own_node_ = 0;
  std::map<std::string, Holder> holders_;
  // In the order in which they request: those of committed log, which its holders may trim, and then by age.
  std::map<std::pair<bool, std::uint64_t>, Receiver*> receivers_;
  TokenBucket pacer_{0, 3 * kTickInterval};  // A late timer on a busy machine must not lower the rate.
  TimePoint timer_time_;
  std::uint64_t last_id_;
  std::uint64_t arrived_bytes_ = 0;
};

}  // namespace sitelog::replication
