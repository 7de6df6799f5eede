// The timing of bytes on an emulated link. Performs no I/O and reads no clock.
#pragma once

#include <atomic>
#include <cstddef>
#include <map>
#include <mutex>
#include <random>
#include <string>
#include <utility>
#include <vector>

#include "base/types.h"
#include "tools/local_cluster/link_table.h"

namespace sitelog::local_cluster {

inline constexpr std::size_t kPacketBytes = 1448;  // The TCP payload at an MTU of 1500.
inline constexpr std::size_t kMaxChunkBytes = 256 * kKiB;

// A first-in, first-out queue in front of a transmitter. Thread-safe.
class Bottleneck {
 public:
  // Queues a chunk that occupies the transmitter for `duration`, and returns when its last byte leaves.
  TimePoint reserve_slot(TimePoint arrival_time, Duration duration);

 private:
  std::atomic<TimePoint> busy_until_;
};

// The bottlenecks that several directions share. Thread-safe.
class BottleneckTable {
 public:
  // The result is valid as long as the table.
  Bottleneck& get_bottleneck(const std::string& group, double rate_mbit);

 private:
  std::mutex mutex_;
  std::map<std::pair<std::string, double>, Bottleneck> bottlenecks_;
};

// One direction of one connection.
struct Flow {
  std::size_t index = 0;  // Consecutive for the connections of one route.
  Bottleneck bottleneck;
};

struct Transmission {
  TimePoint next_read_time;  // A queue on the path is full until then, so the flow gets backpressure.
  TimePoint delivery_time;
};

// One direction between two processes. Not thread-safe.
class LinkModel {
 public:
  explicit LinkModel(std::uint32_t seed) : random_engine_(seed) {}

  void set_conditions(const LinkConditions& conditions, BottleneckTable& bottlenecks);

  bool is_cut() const { return conditions_.is_cut || conditions_.loss_percent >= 100; }
  // Whether a chunk of `byte_count` bytes is lost at every retransmission.
  bool is_blocked(std::size_t byte_count) const {
    return is_cut() || (conditions_.max_packet_bytes != 0 && byte_count > conditions_.max_packet_bytes);
  }
  Duration get_delay() const { return from_seconds(conditions_.delay_ms / 1e3); }
  std::uint64_t get_sent_bytes() const { return sent_bytes_; }

  // A chunk is delivered as a whole, so under a cap its size bounds the error of its first byte's delay.
  std::size_t get_max_chunk_bytes(const Flow& flow) const;

  // Schedules `byte_count` bytes that the sender wrote at `send_time`. Each lost packet is retransmitted
  // one round trip later and holds up the whole chunk. The link must not be cut.
  Transmission schedule_chunk(Flow& flow, TimePoint send_time, std::size_t byte_count);

 private:
  struct SharedCap {
    Bottleneck* bottleneck;
    double rate_mbit;
  };

  bool is_capped(const Flow& flow) const;
  int draw_retransmission_count(std::size_t byte_count);
  Duration draw_jitter();

  LinkConditions conditions_;
  std::vector<SharedCap> shared_caps_;
  std::uint64_t sent_bytes_ = 0;
  std::minstd_rand random_engine_;
};

}  // namespace sitelog::local_cluster
