#pragma once

#include <string>
#include <vector>

#include "config/config.h"
#include "node/storage/node_storage.h"
#include "simulator/scheduler.h"

namespace sitelog::simulator {

// One seed's cluster, and the kinds of fault that it may meet. Sizes are tiny, so that a few hundred
// transfers exercise windows, lag limits, segment changes, retention and rebuilds.
struct Scenario {
  config::Config config;  // Lists every node, including those that are not members at first.
  std::size_t initial_member_count = 0;
  bool has_differing_files = false;  // The hosts read variations of `config`.
  bool has_more_full_disks = false;  // Adds a kind of fault that always fills the disk completely.
  bool has_reservations = false;     // Clients also reserve and settle, and the expiry job runs.
  node::NodeStorage::Options storage;
  std::uint64_t retained_log_bytes = 0;
  std::uint64_t payload_retention_bytes = 0;  // Payloads expire after this much log; 0 keeps them.
  std::uint64_t checkpoint_bytes = 0;
  Duration chunk_interval{};        // The least time between two chunks of a copy from one node to another.
  Duration max_disk_jitter = 30ms;  // The most that a flush, a replay step or a save takes without a fault.
  Duration fault_duration{};
  Duration mean_fault_interval{};
  Duration mean_request_interval{};
  unsigned message_fault_percent = 0;  // Lost, duplicated or late control messages and etcd calls.
  unsigned trigger_percent = 0;        // Chance of a fault right after a step of recovery.
  bool has_competing_monitors = false;
  bool wipes_reporters = false;  // Nodes can lose their disk just after they answer a fence.

  // Losing disks, forcing a promotion and losing etcd each void an assumption that another relies on.
  enum class Hazard : std::uint8_t {
    kNone,
    kDamage,    // To logs and stores.
    kDiskLoss,  // Wiped disks, rollbacks and damaged logs.
    kForcedPromotion,
    kEtcdLoss
  } hazard = Hazard::kNone;
};

Scenario make_scenario(Random& random);

// Returns a rule that some primary among `members` can satisfy.
std::string make_random_rule(Random& random, const std::vector<rule::Member>& members);
AckLevel make_random_ack_level(Random& random);

}  // namespace sitelog::simulator
