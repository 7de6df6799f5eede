// The emulated conditions between processes. Performs no I/O.
#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>

#include "base/result.h"
#include "tools/local_cluster/layout.h"

namespace sitelog::local_cluster {

inline constexpr double kDefaultRoundTripMs = 4;
inline constexpr double kMaxRoundTripMs = 10'000;
inline constexpr double kDefaultQueueMs = 10;

// One direction between two processes.
struct LinkConditions {
  double delay_ms = 0;
  double loss_percent = 0;
  double bandwidth_mbit = 0;    // 0 is unlimited.
  std::string bandwidth_group;  // Directions with the same group share one cap.
  bool is_cut = false;
  double jitter_ms = 0;    // The upper bound of a uniformly distributed extra delay.
  double egress_mbit = 0;  // A second shared cap. 0 is unlimited.
  std::string egress_group;
  double queue_ms = kDefaultQueueMs;  // The queue in front of each shared cap holds this much of its rate.
  double flow_mbit = 0;  // The cap of each connection whose index modulo flow_period is flow_offset.
  std::size_t flow_period = 1;
  std::size_t flow_offset = 0;
  std::size_t max_packet_bytes = 0;  // Larger packets are lost. 0 is unlimited.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(LinkConditions, delay_ms, loss_percent, bandwidth_mbit,
                                                bandwidth_group, is_cut, jitter_ms, egress_mbit, egress_group,
                                                queue_ms, flow_mbit, flow_period, flow_offset,
                                                max_packet_bytes)

// Indexed by the sending process, then by the receiving process. A missing pair has no impairment.
using LinkTable = std::map<std::string, std::map<std::string, LinkConditions>>;

// The bytes sent since the emulator started, indexed like a LinkTable.
using TrafficTable = std::map<std::string, std::map<std::string, std::uint64_t>>;

// An unset value keeps the current one.
struct LinkChange {
  std::string source;  // A site or a process.
  std::string target;
  std::optional<double> round_trip_ms;
  std::optional<double> loss_percent;
  std::optional<double> bandwidth_mbit;
  bool is_cut = false;
  bool is_healed = false;   // Removes all but the round trip before the other values apply.
  bool is_one_way = false;  // Changes only the direction from `source` to `target`.
  std::optional<double> jitter_ms;
  std::optional<double>
      egress_mbit;  // One cap for each process of `source`, on all that it sends to `target`.
  std::optional<double> queue_ms;
  std::optional<double> flow_mbit;
  std::size_t flow_period = 1;  // This and flow_offset apply only together with flow_mbit.
  std::size_t flow_offset = 0;
  std::optional<std::size_t> max_packet_bytes;

  bool is_empty() const {
    return !round_trip_ms && !loss_percent && !bandwidth_mbit && !is_cut && !is_healed && !jitter_ms &&
           !egress_mbit && !queue_ms && !flow_mbit && !max_packet_bytes;
  }
};

// Returns a table with `round_trip_ms` between every two processes in different sites.
Result<LinkTable> make_link_table(const Layout& layout, double round_trip_ms);

// Leaves `table` unchanged on an error.
Result<> apply_link_change(const Layout& layout, const LinkChange& change, LinkTable& table);

}  // namespace sitelog::local_cluster
