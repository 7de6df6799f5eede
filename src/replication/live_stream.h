#pragma once

#include <functional>
#include <string>
#include <vector>

#include "log/frame.h"
#include "replication/engine.h"
#include "replication/progress.h"
#include "replication/topology.h"

namespace sitelog::replication {

// Pushes a primary's new frames to every standby that has credit for them. Such a standby is live.
class LiveStream {
 public:
  // Returns how long the frames for a standby may be collected into one chunk.
  using SendIntervalFunction = std::function<Duration(std::size_t index)>;

  // The references must outlive the stream, and `engine` has joined the epoch of `start`.
  LiveStream(Engine& engine, const rule::Rule& rule, std::size_t primary_index, const ProgressTable& standbys,
             Position start, std::uint64_t window_bytes, SendIntervalFunction get_send_interval);

  // While every commit set has a standby in the primary's site, that site is served like the others, and its
  // frames are not collected. It takes effect with the next tick.
  void set_local_site_needed(bool is_needed);

  // Both return the standbys that should be told of their get_pull_lsn now.
  NodeSet send_frame(const log::Frame& frame, TimePoint now);
  NodeSet update_live_nodes(TimePoint now);
  void handle_timer(TimePoint now);
  void handle_tick(TimePoint now) { update_topology(now); }

  // The standby has to request the log below this itself.
  Lsn get_pull_lsn(std::size_t index) const {
    return contains(live_nodes_, index) ? pull_lsns_[index] : end_lsn_;
  }
  // Returns the least time between frames that suits the network.
  Duration get_frame_interval() const { return frame_interval_; }
  void describe_topology(ReplicationStatus& status) const;

 private:
  struct Site {
    NodeSet nodes = 0;
    bool is_awaited = true;  // It gets the commit priority, and two copies.
    SiteTopology topology;
    Duration send_interval{};
    TimePoint next_send_time;
    Lsn sent_lsn;
    Parts pending_parts;  // The log from `sent_lsn` on.
  };

  void update_topology(TimePoint now);
  void send_pending_parts(Site& site, TimePoint now);

  Engine& engine_;
  const rule::Rule& rule_;
  const std::size_t primary_index_;
  const ProgressTable& standbys_;
  const Object object_;
  const std::uint64_t window_bytes_;
  const SendIntervalFunction get_send_interval_;
  std::vector<Site> sites_;  // The primary's is last, because its acknowledgements arrive first.
  std::vector<MemberPaths> member_paths_;
  bool is_local_site_needed_ = false;
  Lsn end_lsn_;
  RateMeter log_rate_;
  NodeSet live_nodes_ = 0;
  std::vector<Lsn> pull_lsns_;  // As last announced.
  Duration frame_interval_{};
  TimePoint next_plan_time_;
  TimePoint timer_time_;
};

}  // namespace sitelog::replication
