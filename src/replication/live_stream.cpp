#include "replication/live_stream.h"

#include <algorithm>

#include "base/mutation.h"

namespace sitelog::replication {
namespace {

constexpr Duration kPlanInterval = 1ms;
// A queue towards every site is in the primary's own host. Fewer frames then save packets: chunks,
// acknowledgements and replies. See journal/decisions/replication-engine.md.
constexpr Duration kSaturatedFrameInterval = std::chrono::microseconds(700);
// A standby acknowledges each flush, which takes 10 Mbit/s for a site at 40,000 transfers/s. Those messages
// take no detour, so a site with a bottleneck gets fewer chunks. See journal/decisions/judge-by-progress.md.
constexpr Duration kBottleneckSendInterval = std::chrono::microseconds(400);
// A chunk of this size is sent at once, because its bytes cost more than its system calls.
constexpr std::uint64_t kFullBatchBytes = 128 * kKiB;
// While the log is fast, every site's frames are collected for this long, or up to this size. Each chunk
// wakes several threads on every standby. See journal/decisions/batched-replication.md.
constexpr Duration kFastLogSendInterval = std::chrono::microseconds(500);
constexpr std::uint64_t kFastLogFullBatchBytes = 700 * kKiB;
// A standby becomes live with this fraction of a window to spare, and stays live until it lacks as much. So a
// full window of uncommitted log does not make each remote standby request its own copy.
constexpr std::uint64_t kCreditMarginsPerWindow = 4;
// A standby that is not live hears of each such fraction of new log, so that it can come that close.
constexpr std::uint64_t kAnnouncementsPerWindow = 8;

}  // namespace

LiveStream::LiveStream(Engine& engine, const rule::Rule& rule, std::size_t primary_index,
                       const ProgressTable& standbys, Position start, std::uint64_t window_bytes,
                       SendIntervalFunction get_send_interval)
    : engine_(engine),
      rule_(rule),
      primary_index_(primary_index),
      standbys_(standbys),
      object_(make_log_object(start.epoch)),
      window_bytes_(window_bytes),
      get_send_interval_(std::move(get_send_interval)),
      member_paths_(rule.get_members().size()),
      end_lsn_(start.lsn),
      pull_lsns_(member_paths_.size(), start.lsn) {
  for (const std::string& name : rule::get_site_names(rule.get_members())) {
    const NodeSet nodes = rule::get_site_nodes(name, rule.get_members());
    sites_.insert(contains(nodes, primary_index) ? sites_.end() : sites_.begin(),
                  {.nodes = nodes, .sent_lsn = start.lsn});
  }
  set_local_site_needed(false);
}

void LiveStream::set_local_site_needed(bool is_needed) {
  is_local_site_needed_ = is_needed;
  sites_.back().is_awaited = is_needed || rule_.is_satisfied(primary_index_, sites_.back().nodes);
}

NodeSet LiveStream::update_live_nodes(TimePoint now) {
  const std::uint64_t margin_bytes = window_bytes_ / kCreditMarginsPerWindow;
  const NodeSet live_nodes = filter_nodes(standbys_.get_acknowledging(), [&](std::size_t index) {
    const Lsn limit_lsn = standbys_[index].limit_lsn;
    const bool has_credit = contains(live_nodes_, index) ? end_lsn_ < limit_lsn + margin_bytes
                                                         : end_lsn_ + margin_bytes < limit_lsn;
    return has_credit && !standbys_[index].checkpoint_bytes &&
           engine_.get_scheduler().get_member_path(index).is_connected();
  });
  const NodeSet outdated_nodes =
      (live_nodes ^ live_nodes_) |
      filter_nodes(standbys_.get_acknowledging() & ~live_nodes, [&](std::size_t index) {
        return end_lsn_ - pull_lsns_[index] >= window_bytes_ / kAnnouncementsPerWindow;
      });
  for (const std::size_t index : list_indexes(outdated_nodes)) pull_lsns_[index] = end_lsn_;
  if (live_nodes != live_nodes_) {
    for (Site& site : sites_) send_pending_parts(site, now);
    live_nodes_ = live_nodes;
    update_topology(now);
  }
  return outdated_nodes;
}

void LiveStream::update_topology(TimePoint now) {
  next_plan_time_ = now + kPlanInterval;
  log_rate_.update(static_cast<double>(end_lsn_.get_offset()), now);
  Scheduler& scheduler = engine_.get_scheduler();
  const NodeSet connected_nodes = filter_nodes(
      live_nodes_, [&](std::size_t index) { return scheduler.get_member_path(index).is_connected(); });
  for (const std::size_t index : list_indexes(connected_nodes)) {
    const Path& path = scheduler.get_member_path(index);
    const Duration delay = scheduler.estimate_delay(index, now);
    member_paths_[index] = {delay, delay - path.get_base_delay() - path.get_tolerance(),
                            path.is_congested(now), standbys_[index].path_delays};
  }
  const NodeSet queueing_nodes = filter_nodes(
      connected_nodes, [&](std::size_t index) { return scheduler.get_member_path(index).uses_all_flows(); });
  const bool is_saturated =
      std::ranges::all_of(sites_, [&](const Site& site) { return (site.nodes & queueing_nodes) != 0; });
  // The frames of a fast log are collected here already.
  frame_interval_ = is_saturated && !scheduler.is_log_fast(now) ? kSaturatedFrameInterval : Duration{};
  for (Site& site : sites_) {
    const NodeSet destinations = connected_nodes & site.nodes;
    TopologyInput input{member_paths_,
                        destinations,
                        connected_nodes & ~site.nodes,
                        site.is_awaited,
                        0,
                        log_rate_.get_bytes_per_second()};
    for (const std::size_t index : list_indexes(site.nodes))
      input.delivered_bytes += scheduler.get_member_path(index).get_delivered_bytes();
    site.topology = plan_topology(std::move(site.topology), input, now);
    scheduler.set_forwarders(site.nodes, site.topology.forwarders);
    site.send_interval = destinations == 0 ? Duration{} : Duration::max();
    for (const std::size_t index : list_indexes(destinations))
      site.send_interval = std::min(site.send_interval, get_send_interval_(index));
    if (is_local_site_needed_ && &site == &sites_.back()) site.send_interval = {};
    if (site.topology.mode != SiteTopology::Mode::kTwoCopies && !is_mutated("send_each_frame_to_slow_site"))
      site.send_interval = std::max(site.send_interval, kBottleneckSendInterval);
    if (scheduler.is_log_fast(now)) site.send_interval = std::max(site.send_interval, kFastLogSendInterval);
  }
}

NodeSet LiveStream::send_frame(const log::Frame& frame, TimePoint now) {
  const NodeSet outdated_nodes = update_live_nodes(now);
  if (now >= next_plan_time_) update_topology(now);
  end_lsn_ = frame.get_end_lsn();
  for (Site& site : sites_) site.pending_parts.push_back(frame.get_bytes());
  handle_timer(now);
  engine_.get_scheduler().send_due_chunks(now);
  return outdated_nodes;
}

void LiveStream::handle_timer(TimePoint now) {
  TimePoint timer_time = TimePoint::max();
  const bool is_log_fast = engine_.get_scheduler().is_log_fast(now);
  const std::uint64_t full_batch_bytes = is_log_fast ? kFastLogFullBatchBytes : kFullBatchBytes;
  for (Site& site : sites_) {
    if (now >= site.next_send_time || end_lsn_ - site.sent_lsn >= full_batch_bytes)
      send_pending_parts(site, now);
    if (!site.pending_parts.empty()) timer_time = std::min(timer_time, site.next_send_time);
  }
  if (std::exchange(timer_time_, timer_time) != timer_time && timer_time != TimePoint::max())
    engine_.get_host().set_engine_timer(timer_time);
}

void LiveStream::send_pending_parts(Site& site, TimePoint now) {
  if (site.pending_parts.empty()) return;
  site.next_send_time = now + site.send_interval;
  Chunk chunk{{.kind = ChunkKind::kLive,
               .priority = site.is_awaited ? Priority::kCommit : Priority::kLive,
               .object = object_,
               .offset = std::exchange(site.sent_lsn, end_lsn_).get_offset(),
               .end_offset = end_lsn_.get_offset()},
              std::exchange(site.pending_parts, {})};
  for (const NodeSet group : site.topology.groups) {
    chunk.header.destinations = group;
    engine_.get_scheduler().send_live(chunk, now);
    chunk.header.priority = std::max(chunk.header.priority, Priority::kSpare);
    if (site.topology.mode == SiteTopology::Mode::kTrial) engine_.get_scheduler().send_trial(chunk, now);
  }
}

void LiveStream::describe_topology(ReplicationStatus& status) const {
  const std::vector<rule::Member>& members = rule_.get_members();
  for (const Site& site : sites_) {
    for (const NodeSet group : site.topology.groups) {
      LiveCopy& copy = *status.add_copies();
      copy.set_site(members[get_first_index(group)].site);
      for (const std::string& name : rule::get_node_names(group, members)) copy.add_destinations(name);
      for (const std::string& name : rule::get_node_names(site.topology.forwarders, members))
        copy.add_forwarders(name);
    }
  }
}

}  // namespace sitelog::replication
