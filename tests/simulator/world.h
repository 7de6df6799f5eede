#pragma once

#include <cstdint>
#include <deque>
#include <functional>

#include "consensus/recovery/monitor_host.h"
#include "simulator/archive_sites.h"
#include "simulator/ledger_oracle.h"
#include "simulator/log_oracle.h"
#include "simulator/network.h"
#include "simulator/reservation_oracle.h"
#include "simulator/rule_oracle.h"
#include "simulator/scenario.h"
#include "simulator/scheduler.h"
#include "support/memory_storage.h"

namespace sitelog::simulator {

// Shows that the runs were not vacuous.
struct Statistics {
  std::uint64_t step_count = 0;
  std::uint64_t fault_count = 0;
  std::uint64_t answer_count = 0;
  std::uint64_t read_count = 0;
  std::uint64_t activation_count = 0;
  std::uint64_t attested_count = 0;      // Activations that needed an attestation.
  std::uint64_t all_reported_count = 0;  // Those that needed the reports of all eligible nodes.
  std::uint64_t recorded_view_count = 0;
  std::uint64_t weak_epoch_count = 0;  // Activations under `site_loss_rule`.
  std::uint64_t slow_primary_count = 0;
  std::uint64_t operation_count = 0;
  std::uint64_t standby_chunk_count = 0;  // Log that one standby sent to another.
  std::uint64_t detour_chunk_count = 0;
  std::uint64_t extra_flow_chunk_count = 0;
  std::uint64_t trim_count = 0;
  std::uint64_t expiry_count = 0;
  std::uint64_t settlement_count = 0;
  std::uint64_t late_settlement_count = 0;  // Declined as expired.
  std::uint64_t rebuild_count = 0;
  std::uint64_t backfill_start_count = 0;  // Starts of a node that lacks old payloads.
  std::uint64_t lost_payload_count = 0;    // Runs that destroyed the last copy of some.
  std::uint64_t rollback_count = 0;
  std::uint64_t damage_count = 0;
  std::uint64_t faulty_start_count = 0;  // Starts with a faulty range.
  std::uint64_t replaced_store_count = 0;
  std::uint64_t forwarded_chunk_count = 0;  // Sent by a node that was being rebuilt itself.
  std::uint64_t cross_site_frame_bytes = 0;
  std::uint64_t cross_site_copy_bytes = 0;
  std::uint64_t takeover_count = 0;         // Runs in which a takeover set alone resumed writes.
  std::uint64_t attested_wait_count = 0;    // Runs in which only an attestation could end a wait.
  std::uint64_t forced_wait_count = 0;      // Runs in which only a forced promotion could, after a loss.
  std::uint64_t damage_wait_count = 0;      // The same, after damage to logs alone.
  std::uint64_t torn_write_wait_count = 0;  // The same, although no fault destroyed flushed log.
  std::uint64_t total_loss_count = 0;       // Runs that ended with EveryCopyLost.
  std::uint64_t gateway_transfer_count = 0;
  std::uint64_t gateway_resend_count = 0;
  std::uint64_t gateway_unknown_count = 0;
  std::uint64_t gateway_crash_count = 0;
  bool operator==(const Statistics&) const = default;
};

struct StoreSnapshot {
  std::uint64_t store_id = 0;
  test_support::MemoryStorage store;
};

struct Etcd {
  consensus::EtcdSnapshot contents;
  std::int64_t revision = 0;
  int outage_count = 0;
  Duration call_timeout = 500ms;
  Duration call_delay{};  // Added to every call that succeeds.
  const Process* lease_holder = nullptr;
  TimePoint lease_deadline;
};

// What the simulated processes share.
struct World {
  explicit World(std::uint64_t seed) : random(seed), scenario(make_scenario(random)) {
    scenario.has_more_full_disks = seed % 4 >= 2;
    // Odd seeds keep the default, and so have fast failovers.
    config::TimeoutConfig& timeouts = scenario.config.timeouts;
    if (seed % 2 == 0) timeouts.silence_timeout = timeouts.failure_timeout;
  }

  Random random;
  Scenario scenario;
  Scheduler scheduler;
  Network network{scheduler, random};
  Etcd etcd;
  std::deque<StoreSnapshot> store_snapshots;  // One for each checkpoint.
  LogOracle log_oracle;
  LedgerOracle ledger_oracle{log_oracle};
  ReservationOracle reservation_oracle{log_oracle, ledger_oracle};
  RuleOracle rule_oracle{scenario, scheduler};
  std::optional<ArchiveSites> archives;  // Set it before the nodes start.
  Statistics statistics;
  Lsn max_expiry_lsn;       // No primary has expired a payload at or above this.
  LsnRanges destroyed_log;  // No other member had it when a fault replaced a disk.
  bool are_faults_enabled = true;
  // Called at the steps of a recovery or a view change, so that faults can aim at them.
  std::function<void(Process& process)> on_protocol_step = [](Process&) {};
  std::function<void(Process& node)> on_fence_report = [](Process&) {};
};

}  // namespace sitelog::simulator
