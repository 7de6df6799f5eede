#include "model_cluster.h"

#include <algorithm>

namespace sitelog::gateway {

namespace link = frontend::link;
using link::Verdict;

std::uint64_t ModelCluster::open_link(std::uint32_t node_index) {
  const std::uint64_t connection_id = links_.size() + 1;
  links_[connection_id].link.node_index = node_index;
  return connection_id;
}

link::Status ModelCluster::get_status(std::uint32_t node_index) const {
  const bool is_primary = node_index == primary_index_;
  return {.state_version = get_number(get_epoch()),
          .epoch = get_epoch(),
          .is_primary = is_primary,
          .is_writable = is_primary,
          .is_readable = 1,
          .is_current = 1};
}

Position ModelCluster::get_position(std::uint64_t lsn) const {
  std::uint64_t epoch = start_lsns_.size();
  while (epoch > 0 && start_lsns_[epoch - 1] >= lsn) --epoch;
  return {Epoch{epoch}, Lsn{lsn}};
}

bool ModelCluster::is_void(Position position) const {
  return std::any_of(start_lsns_.begin() + static_cast<std::ptrdiff_t>(get_number(position.epoch)),
                     start_lsns_.end(),
                     [&](std::uint64_t start_lsn) { return start_lsn < position.lsn.get_offset(); });
}

void ModelCluster::run_step(bool has_faults) {
  if (draw_chance(10)) commit_lsn_ += random_() % (log_.size() - commit_lsn_ + 1);
  visible_lsns_.at(primary_index_) = commit_lsn_;
  if (draw_chance(20)) visible_lsns_.at(random_() % kNodeCount) = commit_lsn_;
  for (auto& [connection_id, state] : links_) {
    if (!state.link.input.empty() && !state.link.is_delayed && draw_chance(50)) receive_frame(state);
    for (auto& [client_index, client] : state.clients) {
      if (!client.entries.empty() && draw_chance(50)) advance_client(state, client, has_faults);
    }
  }
}

void ModelCluster::receive_frame(LinkState& state) {
  std::span<char> input(state.link.input);
  link::Frame frame = get_or_throw(link::take_frame(input, link::kMaxRequestFrameBytes)).value();
  if (frame.type == link::FrameType::kFence) {
    const link::Fence fence = frame.take_message<link::Fence>().value();
    links_.at(fence.connection_id).is_killed |= guards_.applies_fences;
    link::write_frame(state.link.output, fence);
  } else {
    const link::Request header = frame.take_message<link::Request>().value();
    state.clients[header.client_index].entries.push_back({header, std::string(frame.get_body())});
  }
  state.link.input.erase(0, state.link.input.size() - input.size());
}

void ModelCluster::execute_write(LinkState& state, Client& client, Entry& entry, bool has_faults) {
  const execution::WriteOrder order{entry.header.epoch, entry.header.number, entry.header.previous_number,
                                    &client.executed_number};
  if (state.link.node_index != primary_index_ || (guards_.checks_epoch && !order.allows_epoch(get_epoch()))) {
    entry.verdict = Verdict::kMisrouted;
  } else if (state.is_killed || (has_faults && draw_chance(5))) {
    entry.verdict = Verdict::kRefused;
  } else if (guards_.checks_order && !order.is_next()) {
    entry.verdict = Verdict::kOutOfOrder;
  } else if (entry.header.max_reply_bytes != 0 && draw_chance(20)) {
    entry.verdict = Verdict::kTooLarge;
  } else if (entry.header.must_decide != 0 && std::ranges::count(log_, entry.command) == 0 &&
             draw_chance(50)) {
    entry.verdict = Verdict::kWouldSplit;
  } else {
    order.record_execution();
    entry.is_executed = true;
    const bool has_id = entry.command[0] == 'T' || entry.command[0] == 'X';
    const auto record = has_id ? std::ranges::find(log_, entry.command) : log_.end();
    entry.is_retry = record != log_.end();
    entry.is_logged = !entry.is_retry && !entry.is_barrier() && (entry.command[0] != 'N' || draw_chance(50));
    const std::size_t retried_lsn = static_cast<std::size_t>(record - log_.begin()) + 1;
    if (entry.is_logged) log_.push_back(entry.command);
    entry.position = get_position(entry.is_retry ? retried_lsn : log_.size());
    entry.result = entry.is_logged || entry.is_retry
                       ? fmt::format(":{}\r\n", entry.position.lsn)
                       : fmt::format("_{} {}\r\n", log_.size(), log_.empty() ? "" : log_.back());
    // The reply to a resend of a split transaction may mix two states.
    if (entry.command[0] == 'X' && entry.is_logged && entry.header.must_decide == 0)
      split_commands_.insert(entry.command);
    if (entry.is_logged && entry.header.must_decide != 0) split_commands_.erase(entry.command);
    if (entry.is_retry && split_commands_.contains(entry.command)) entry.result = ":0\r\n";
  }
}

void ModelCluster::run_read(std::uint32_t node_index, Entry& entry, bool has_faults) {
  const char letter = entry.command[0];
  const std::uint64_t visible_lsn = visible_lsns_.at(node_index);
  if (node_index != primary_index_ && entry.header.allows_standby == 0 && letter != 'C') {
    entry.verdict = Verdict::kMisrouted;
  } else if (has_faults && draw_chance(10)) {
    entry.verdict = draw_chance(50) && letter == 'R' ? Verdict::kTooLarge : Verdict::kRefused;
  } else if (is_void(entry.header.min_position)) {
    entry.verdict = Verdict::kVoidPosition;
  } else if (visible_lsn >= entry.header.min_position.lsn.get_offset()) {
    entry.position = get_position(visible_lsn);
    entry.verdict = Verdict::kAnswered;
    entry.result = fmt::format(":{}\r\n", visible_lsn);
    if (letter == 'C') {
      entry.position = {};
      entry.result = "+page\r\n";
    }
    if ((letter != 'L' && letter != 'C') || get_holder_index(entry.command) == node_index) return;
    entry.verdict = letter == 'L' ? Verdict::kTrimmed : Verdict::kUnknownCursor;
    entry.result = letter == 'L' ? fmt::format("{}-TRIMMED\r\n", view_bytes(Lsn{1})) : "-ERR\r\n";
  }
}

void ModelCluster::expire_write(Entry& entry) {
  entry.verdict = entry.is_logged ? Verdict::kUnconfirmed : Verdict::kUnlogged;
}

void ModelCluster::advance_client(LinkState& state, Client& client, bool has_faults) {
  const auto next = std::ranges::find_if(
      client.entries, [](const Entry& entry) { return !entry.is_executed && !entry.verdict; });
  if (next != client.entries.end() && next->is_write()) execute_write(state, client, *next, has_faults);

  Entry& first = client.entries.front();
  if (first.is_lost) return;
  if (!first.verdict && !first.is_write()) run_read(state.link.node_index, first, has_faults);
  if (!first.verdict && first.is_executed) {
    if (first.position.lsn.get_offset() <= commit_lsn_) {
      first.verdict = Verdict::kAnswered;
    } else if (has_faults && draw_chance(1)) {
      expire_write(first);
    }
  }
  if (!first.verdict) return;
  const bool has_result =
      !first.result.empty() && (first.verdict != Verdict::kUnlogged || level_ >= link::kResultLevel);
  link::write_frame(state.link.output,
                    link::Reply{.position = has_result ? first.position : Position{},
                                .client_index = first.header.client_index,
                                .window_bytes = static_cast<std::uint32_t>(random_() % 8),
                                .verdict = *first.verdict,
                                .is_latest_position = first.is_logged || first.command[0] == 'P',
                                .is_immutable = first.is_retry && level_ >= link::kResultLevel},
                    has_result ? first.result : "-BUSY\r\n");
  client.entries.pop_front();
}

void ModelCluster::start_epoch(std::uint32_t primary_index, bool is_old_primary_silent) {
  for (auto& [connection_id, state] : links_) {
    for (auto& [client_index, client] : state.clients) {
      for (Entry& entry : client.entries) {
        if (!entry.is_executed || entry.verdict) continue;
        entry.is_lost |= is_old_primary_silent;
        expire_write(entry);
      }
    }
  }
  log_.resize(commit_lsn_ + random_() % (log_.size() - commit_lsn_ + 1));
  start_lsns_.push_back(log_.size());
  primary_index_ = primary_index;
}

}  // namespace sitelog::gateway
