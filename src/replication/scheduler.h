#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "replication/fast_log_detector.h"
#include "replication/path.h"

namespace sitelog::replication {

// Gives each chunk to the eligible peer and flow with the least expected delay. What no flow can deliver soon
// waits here and not in a socket, so priorities and changes of route still apply to it.
class Scheduler {
 public:
  Scheduler(EngineHost& host, std::uint64_t window_bytes) : host_(host), window_bytes_(window_bytes) {}

  Path& get_path(const std::string& peer) {
    return paths_.try_emplace(peer, host_, peer, window_bytes_).first->second;
  }
  const Path& get_member_path(std::size_t index) const { return *members_[index].path; }
  NodeSet get_members() const { return rule::make_full_node_set(members_.size()); }
  // Defines the indexes in `destinations`, and drops all live chunks.
  void set_members(std::span<const rule::Member> members);
  // Live chunks for `destinations` go to one of `forwarders` or, if there is none, to one of themselves.
  void set_forwarders(NodeSet destinations, NodeSet forwarders);
  void set_connected(Path& path, bool is_connected, TimePoint now);
  // For the end of the process: nothing is sent afterwards.
  void disconnect_paths() {
    for (auto& [peer, path] : paths_) path.set_connected(false);
  }
  // While commits are stalled, the idle paths are tested too, so that a failover can avoid the blocked ones.
  void set_commits_stalled(bool are_stalled) { are_commits_stalled_ = are_stalled; }
  void record_packet_loss(const Path& path, TimePoint now);

  void send_live(Chunk chunk, TimePoint now) {
    fast_log_detector_.record_range(chunk.header.offset, chunk.header.end_offset, now);
    submit_item({.chunk = std::move(chunk), .may_resend = true}, now);
  }
  bool is_log_fast(TimePoint now) const { return fast_log_detector_.is_log_fast(now); }
  // Ignores the forwarders, and drops what cannot be sent at once. It tests whether they are still needed.
  void send_trial(Chunk chunk, TimePoint now);
  void send_data(Path& path, Chunk chunk, TimePoint now) { submit_item({std::move(chunk), &path}, now); }
  void cancel_subscription(const Path& path, std::uint64_t subscription_id);
  std::uint64_t count_queued_bytes(const Path& path) const;

  // Resends what is overdue, and sends what waits. Call it whenever a path's delay may have changed.
  void send_due_chunks(TimePoint now);
  void handle_tick(TimePoint now);
  // Returns the round trip of a new live chunk to that member, with its wait here.
  Duration estimate_delay(std::size_t index, TimePoint now) const;
  void report_delays(Ack& ack, TimePoint now) const;
  ReplicationStatus make_status(TimePoint now) const;

 private:
  struct Member {
    Path* path = nullptr;
    NodeSet site_nodes = 0;
    NodeSet forwarders = 0;
  };
  struct Item {
    Chunk chunk;
    Path* path = nullptr;  // Null for a live chunk.
    bool may_resend = false;
    bool is_trial = false;
    TimePoint deadline;
  };
  // Its items have the same path or destinations, and the same priority.
  struct Queue {
    std::deque<Item> items;
    std::uint64_t byte_count = 0;
    bool is_blocked = false;
  };
  struct Route {
    Path* path = nullptr;  // Null if no eligible peer is connected.
    Path::Choice flow;
  };

  Route choose_live_route(NodeSet destinations, bool is_trial, TimePoint now) const;
  void submit_item(Item item, TimePoint now);
  // Returns false if a part of the item has to wait.
  bool send_item(Item& item, TimePoint now);
  Queue* find_queue(const Item& item);
  // Whether a live chunk of that `age` on `path` would arrive sooner if it were sent again.
  bool is_overdue(const Path& path, NodeSet destinations, Duration age, TimePoint now) const;
  void resend_overdue_chunks(TimePoint now);
  void resend_chunks(std::vector<Chunk> chunks, TimePoint now);
  void drain_queues(TimePoint now);

  EngineHost& host_;
  const std::uint64_t window_bytes_;
  std::map<std::string, Path> paths_;
  std::vector<Member> members_;
  std::vector<Queue> queues_;  // None is empty.
  FastLogDetector fast_log_detector_;
  std::uint64_t resend_debt_bytes_ = 0;
  std::uint64_t resent_bytes_ = 0;
  TimePoint next_resend_time_;
  bool are_commits_stalled_ = false;
};

}  // namespace sitelog::replication
