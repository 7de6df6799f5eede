#include "simulator/network.h"

#include <bitset>
#include <memory>

namespace sitelog::simulator {
namespace {

constexpr Duration kSessionTimeout = 1500ms;
constexpr Duration kFlowTimeout = 5500ms;
constexpr Duration kMaxLateness = 4s;

}  // namespace

void Network::connect_processes(std::vector<Process*> processes) {
  for (Process* sender : processes) {
    indexes_[sender->get_name()] = links_.size();
    std::vector<Link>& links = links_.emplace_back();
    for (Process* receiver : processes) links.push_back({.sender = sender, .receiver = receiver});
  }
  update_sessions();
}

Network::Link& Network::get_link(const Process& sender, const Process& receiver) {
  return links_[indexes_.at(sender.get_name())][indexes_.at(receiver.get_name())];
}

Network::Link* Network::find_open_link(const Process& sender, const std::string& peer) {
  Link& link = links_[indexes_.at(sender.get_name())][indexes_.at(peer)];
  const bool is_open =
      link.state == PeerState::kConnected && link.sender_generation == sender.get_generation();
  return is_open && link.cut_count == 0 ? &link : nullptr;
}

Duration Network::draw_delay(const Link& link, TimePoint& last_arrival_time, TimePoint departure_time) {
  const Duration base_delay = link.sender->get_site() == link.receiver->get_site() ? 100us : 2000us;
  const TimePoint now = scheduler_.get_time();
  last_arrival_time = std::max(
      last_arrival_time, departure_time + base_delay + link.extra_delay + random_.draw_skewed_duration(4ms));
  return last_arrival_time - now;
}

void Network::send_message(const Process& sender, const std::string& peer,
                           const consensus::PeerMessage& message) {
  Link* link = find_open_link(sender, peer);
  if (link == nullptr || link->message_block_time) return;
  if (link->packet_limit.message_bytes != SIZE_MAX &&
      message.ByteSizeLong() > link->packet_limit.message_bytes) {
    link->message_block_time = scheduler_.get_time();
    return;
  }
  const Scheduler::Action deliver = [link, message = std::make_shared<consensus::PeerMessage>(message)] {
    link->receiver->run_step(
        [link, message] { link->receiver->handle_message(link->sender->get_name(), *message); });
  };
  TimePoint& departure_time = link->message_departure_time;
  departure_time = std::max(departure_time, scheduler_.get_time());
  if (link->message_bytes_per_second != 0)
    departure_time +=
        from_seconds(static_cast<double>(message.ByteSizeLong()) / link->message_bytes_per_second);
  if (random_.draw_percent(message_fault_percent_))
    scheduler_.schedule(random_.draw_skewed_duration(kMaxLateness), deliver);
  if (!random_.draw_percent(message_fault_percent_))
    scheduler_.schedule(draw_delay(*link, link->last_arrival_time, departure_time), deliver);
}

void Network::send_chunk(const Process& sender, const std::string& peer, std::size_t flow_index,
                         SharedBytes bytes) {
  const test_support::BandwidthModel::Flow flow{indexes_.at(sender.get_name()), indexes_.at(peer),
                                                flow_index};
  Link& link = links_[flow.sender][flow.receiver];
  const TimePoint departure_time = bandwidth_.transmit_bytes(flow, bytes.size(), scheduler_.get_time());
  link.chunks_in_flight[++chunk_count_] = {link.session, flow_index, std::move(bytes)};
  scheduler_.schedule(draw_delay(link, link.last_chunk_arrival_times.at(flow_index), departure_time),
                      [this, &link, id = chunk_count_] {
                        if (auto entry = link.chunks_in_flight.extract(id))
                          link.held_chunks.push_back(std::move(entry.mapped()));
                        deliver_chunks(link);
                      });
}

// Its queue drains at once.
void Network::remove_bottleneck(test_support::BandwidthModel::Handle handle) {
  for (std::size_t sender = 0; sender < links_.size(); ++sender) {
    for (std::size_t receiver = 0; receiver < links_.size(); ++receiver) {
      if (!handle->bottleneck.is_selected({sender, receiver, 0})) continue;
      Link& link = links_[sender][receiver];
      for (auto& [id, chunk] : std::exchange(link.chunks_in_flight, {}))
        link.held_chunks.push_back(std::move(chunk));
      link.last_chunk_arrival_times = {};
    }
  }
  bandwidth_.remove_bottleneck(handle);
}

void Network::deliver_chunks(Link& link) {
  std::erase_if(link.held_chunks, [&](const Chunk& chunk) { return chunk.session != link.current_session; });
  if (link.held_chunks.empty()) link.chunk_block_time.reset();
  if (link.held_chunks.empty() || link.cut_count != 0) return;
  const Link& reverse_link = get_link(*link.receiver, *link.sender);
  if (reverse_link.state != PeerState::kConnected || reverse_link.session != link.current_session ||
      reverse_link.sender_generation != link.receiver->get_generation()) {
    return;
  }
  std::bitset<kFlowCount> blocked_flows;
  for (Chunk& chunk : std::exchange(link.held_chunks, {})) {
    if (blocked_flows[chunk.flow_index] || chunk.bytes.size() > link.packet_limit.chunk_bytes) {
      blocked_flows.set(chunk.flow_index);
      link.held_chunks.push_back(std::move(chunk));
      continue;
    }
    link.receiver->schedule_step(0ms, [&link, chunk = std::move(chunk)] {
      link.receiver->handle_chunk(link.sender->get_name(), chunk.flow_index, chunk.bytes);
    });
  }
  link.chunk_block_time = blocked_flows.any()
                              ? std::optional(link.chunk_block_time.value_or(scheduler_.get_time()))
                              : std::nullopt;
}

void Network::end_session(Link& link) {
  link.message_block_time = link.chunk_block_time = std::nullopt;
  if (link.state == PeerState::kConnected && link.session == link.current_session)
    get_link(*link.receiver, *link.sender).current_session = ++link.current_session;
}

test_support::BandwidthModel::Handle Network::add_random_bottleneck(const Process& process) {
  const auto is_selected =
      [index = indexes_.at(process.get_name()), is_egress = random_.draw_percent(70),
       peer_mask = random_.draw_percent(50) ? random_.draw_id() >> 1 : UINT64_MAX,
       flow_stride = 1 + 3 * random_.draw_index(2)](const test_support::BandwidthModel::Flow& flow) {
        return (is_egress ? flow.sender : flow.receiver) == index && flow.index % flow_stride == 0 &&
               (peer_mask >> (is_egress ? flow.receiver : flow.sender) & 1U) != 0;
      };
  return bandwidth_.add_bottleneck(
      {static_cast<double>(2 * kKiB << random_.draw_index(7)), is_selected, random_.draw_percent(40)});
}

test_support::BandwidthModel::Handle Network::add_ingress_bottleneck(const Process& receiver,
                                                                     double bytes_per_second) {
  return bandwidth_.add_bottleneck(
      {bytes_per_second,
       [index = indexes_.at(receiver.get_name())](const auto& flow) { return flow.receiver == index; }});
}

test_support::BandwidthModel::Handle Network::add_egress_bottleneck(const Process& sender,
                                                                    double bytes_per_second) {
  return bandwidth_.add_bottleneck(
      {bytes_per_second,
       [index = indexes_.at(sender.get_name())](const auto& flow) { return flow.sender == index; }});
}

test_support::BandwidthModel::Handle Network::add_site_bottleneck(const std::string& site,
                                                                  double bytes_per_second) {
  return bandwidth_.add_bottleneck({bytes_per_second, [this, site](const auto& flow) {
                                      const Link& link = links_[flow.sender][flow.receiver];
                                      return link.sender->get_site() != site &&
                                             link.receiver->get_site() == site;
                                    }});
}

void Network::update_sessions() {
  for (std::size_t sender = 0; sender < links_.size(); ++sender) {
    for (std::size_t receiver = 0; receiver < links_.size(); ++receiver) {
      if (sender != receiver) update_session(links_[sender][receiver], links_[receiver][sender]);
    }
  }
  for (std::vector<Link>& links : links_) {
    for (Link& link : links) deliver_chunks(link);
  }
  scheduler_.schedule(random_.draw_duration(1ms, 60ms), [this] { update_sessions(); });
}

void Network::update_session(Link& link, const Link& reverse_link) {
  if (!link.sender->is_running() || link.sender->is_paused()) return;
  if (link.sender_generation != link.sender->get_generation()) {
    link.sender_generation = link.sender->get_generation();
    end_session(link);
    link.state = PeerState::kDisconnected;
  }
  const TimePoint now = scheduler_.get_time();
  if (link.rejection_count != 0) return report_state(link, PeerState::kRefused);
  if (link.cut_count != 0 || reverse_link.cut_count != 0 || link.receiver->is_paused()) {
    const bool has_timed_out =
        link.state == PeerState::kRefused || now - link.last_working_time > kSessionTimeout;
    if (has_timed_out) report_state(link, PeerState::kDisconnected);
    return;
  }
  // The receiver's timeout ends a session with a blocked connection, and the next handshake passes.
  if (now - link.message_block_time.value_or(now) > kSessionTimeout ||
      now - link.chunk_block_time.value_or(now) > kFlowTimeout)
    return report_state(link, PeerState::kDisconnected);
  if (link.receiver_generation != link.receiver->get_generation() ||
      (link.state == PeerState::kConnected && link.session != link.current_session))
    report_state(link, PeerState::kDisconnected);
  link.receiver_generation = link.receiver->get_generation();
  link.last_working_time = now;
  report_state(link, link.receiver->is_running() ? PeerState::kConnected : PeerState::kRefused);
}

void Network::report_state(Link& link, PeerState state) {
  if (link.state == state) return;
  end_session(link);
  link.state = state;
  if (state == PeerState::kConnected) link.session = link.current_session;
  link.sender->schedule_step(
      0ms, [&link, state] { link.sender->handle_peer_state(link.receiver->get_name(), state); });
}

}  // namespace sitelog::simulator
