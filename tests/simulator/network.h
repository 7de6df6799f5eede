#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "replication/chunk.h"
#include "simulator/process.h"
#include "support/bandwidth_model.h"

namespace sitelog::simulator {

// The largest chunk and control message that a link delivers. A larger one blocks its connection.
struct PacketLimit {
  std::size_t chunk_bytes = SIZE_MAX;
  std::size_t message_bytes = SIZE_MAX;
};
// Control messages and the chunks without data pass, and log does not.
inline constexpr PacketLimit kNoLogPackets{.chunk_bytes = sizeof(replication::ChunkHeader)};

// Sessions like those of net::Transport. Control messages get worse treatment than TCP gives them: they
// can be lost, duplicated, and delivered seconds late to a later incarnation.
class Network {
 public:
  Network(Scheduler& scheduler, Random& random) : scheduler_(scheduler), random_(random) {}

  // Call once, before any other function.
  void connect_processes(std::vector<Process*> processes);

  void send_message(const Process& sender, const std::string& peer, const consensus::PeerMessage& message);
  void send_chunk(const Process& sender, const std::string& peer, std::size_t flow_index, SharedBytes bytes);

  // Faults apply to one direction, and overlapping cuts are counted.
  void add_cut(const Process& sender, const Process& receiver, int count) {
    get_link(sender, receiver).cut_count += count;
  }
  // A cut by a firewall that resets connections.
  void add_rejection(const Process& sender, const Process& receiver, int count) {
    add_cut(sender, receiver, count);
    get_link(sender, receiver).rejection_count += count;
  }
  void set_extra_delay(const Process& sender, const Process& receiver, Duration delay) {
    get_link(sender, receiver).extra_delay = delay;
  }
  void set_packet_limit(const Process& sender, const Process& receiver, PacketLimit limit) {
    get_link(sender, receiver).packet_limit = limit;
  }
  // Messages wait in an unbounded queue for their turn, as in a TCP connection.
  void set_message_rate(const Process& sender, const Process& receiver, double bytes_per_second) {
    get_link(sender, receiver).message_bytes_per_second = bytes_per_second;
  }
  // Limits the chunks that `process` sends, or those that it receives, together or for each flow.
  test_support::BandwidthModel::Handle add_random_bottleneck(const Process& process);
  test_support::BandwidthModel::Handle add_ingress_bottleneck(const Process& receiver,
                                                              double bytes_per_second);
  test_support::BandwidthModel::Handle add_egress_bottleneck(const Process& sender, double bytes_per_second);
  // One queue for all chunks from other sites to `site`.
  test_support::BandwidthModel::Handle add_site_bottleneck(const std::string& site, double bytes_per_second);
  void remove_bottleneck(test_support::BandwidthModel::Handle handle);
  void set_message_fault_percent(unsigned percent) { message_fault_percent_ = percent; }

 private:
  struct Chunk {
    std::uint64_t session = 0;
    std::size_t flow_index = 0;
    SharedBytes bytes;
  };
  struct Link {
    Process* sender = nullptr;
    Process* receiver = nullptr;
    int cut_count = 0;
    int rejection_count = 0;
    PacketLimit packet_limit;
    std::optional<TimePoint> message_block_time;  // Since when a large message blocks the sender's session.
    std::optional<TimePoint> chunk_block_time;    // The same for a chunk in `held_chunks`.
    Duration extra_delay{};
    double message_bytes_per_second = 0;  // 0 is unlimited.
    TimePoint message_departure_time;
    TimePoint last_arrival_time;
    std::array<TimePoint, kFlowCount> last_chunk_arrival_times;
    std::map<std::uint64_t, Chunk> chunks_in_flight;  // In the order of sending.
    std::vector<Chunk> held_chunks;     // Until the receiver can be reached, or the session ends.
    std::uint64_t current_session = 0;  // The same in both directions.
    // The sender's view of its session with the receiver.
    PeerState state = PeerState::kDisconnected;
    std::uint64_t session = 0;
    std::uint64_t sender_generation = 0;
    std::uint64_t receiver_generation = 0;
    TimePoint last_working_time;
  };

  Link& get_link(const Process& sender, const Process& receiver);
  Link* find_open_link(const Process& sender, const std::string& peer);
  Duration draw_delay(const Link& link, TimePoint& last_arrival_time, TimePoint departure_time);
  void deliver_chunks(Link& link);
  void end_session(Link& link);
  void update_sessions();
  void update_session(Link& link, const Link& reverse_link);
  void report_state(Link& link, PeerState state);

  Scheduler& scheduler_;
  Random& random_;
  test_support::BandwidthModel bandwidth_;
  std::map<std::string, std::size_t, std::less<>> indexes_;
  std::vector<std::vector<Link>> links_;
  std::uint64_t chunk_count_ = 0;
  unsigned message_fault_percent_ = 0;
};

}  // namespace sitelog::simulator
