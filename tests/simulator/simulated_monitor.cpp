#include "simulator/simulated_monitor.h"

#include <spdlog/spdlog.h>

#include "base/mutation.h"
#include "consensus/quorum/view.h"
#include "consensus/recovery/slow_primary.h"
#include "simulator/host_configs.h"
#include "simulator/violation.h"

namespace sitelog::simulator {
namespace {

constexpr Duration kLeaseDuration = 1500ms;
constexpr std::uint64_t kRequestId = 0;
constexpr std::uint64_t kDryRunId = 1;

}  // namespace

void SimulatedMonitor::open() {
  is_campaigning_ = true;
  monitor_.emplace(make_host_config(world_, get_name()), get_name(), static_cast<MonitorHost&>(*this),
                   get_time());
  renew_lease();
}

void SimulatedMonitor::renew_lease() {
  Etcd& etcd = world_.etcd;
  if (can_reach_etcd() && (etcd.lease_holder == this || get_time() >= etcd.lease_deadline)) {
    etcd.lease_holder = is_campaigning_ ? this : nullptr;
    etcd.lease_deadline = get_time() + (is_campaigning_ ? kLeaseDuration : 0ms);
  }
  const bool is_holder = etcd.lease_holder == this && get_time() < etcd.lease_deadline;
  monitor_.value().handle_lease(
      get_time(), is_holder || (world_.are_faults_enabled && world_.scenario.has_competing_monitors));
  schedule_step(world_.random.draw_duration(100ms, 400ms), [this] { renew_lease(); });
}

void SimulatedMonitor::handle_tick() {
  monitor_.value().handle_tick(get_time());
  if (!world_.scenario.config.timeouts.has_fast_failover()) return;
  if (replaced_holder_ != nullptr && !may_take_lease_from(replaced_holder_->get_name()))
    replaced_holder_ = nullptr;
  Etcd& etcd = world_.etcd;
  const Process* holder = etcd.lease_holder;
  if (holder == nullptr || holder == this || holder == replaced_holder_ || !is_campaigning_ ||
      !can_reach_etcd() || !may_take_lease_from(holder->get_name()))
    return;
  replaced_holder_ = std::exchange(etcd.lease_holder, this);
  etcd.lease_deadline = get_time() + kLeaseDuration;
  monitor_.value().handle_lease(get_time(), true);
}

void SimulatedMonitor::submit_operation(const consensus::Operation& operation) {
  world_.log_oracle.observe_operation(operation);
  run_step([this, operation] {
    consensus::Operation dry_run = operation;
    dry_run.set_is_dry_run(true);
    monitor_.value().handle_operation(get_time(), kDryRunId, dry_run);
    operation_result_.reset();
    monitor_.value().handle_operation(get_time(), kRequestId, operation);
  });
}

void SimulatedMonitor::complete_operation(std::uint64_t operation_id,
                                          const consensus::OperationResult& result) {
  if (operation_id == kDryRunId) {
    if (result.error().empty()) checked_start_lsn_ = Lsn{result.start_lsn()};
    return;
  }
  if (result.is_monitor_inactive()) return;
  operation_result_ = result;
  spdlog::info("operation result: {}", result.ShortDebugString());
  if (result.error().empty()) ++world_.statistics.operation_count;
}

void SimulatedMonitor::handle_message(const std::string& peer, const consensus::PeerMessage& message) {
  world_.rule_oracle.observe_delivery(peer, get_name(), message);
  monitor_.value().handle_message(get_time(), peer, message);
}

void SimulatedMonitor::handle_peer_state(const std::string& peer, PeerState state) {
  monitor_.value().handle_peer_state(get_time(), peer, state);
}

void SimulatedMonitor::send_message(const std::string& peer, const consensus::PeerMessage& message) {
  world_.network.send_message(*this, peer, message);
}

bool SimulatedMonitor::draw_call_fault() {
  return world_.are_faults_enabled && world_.random.draw_percent(world_.scenario.message_fault_percent);
}

void SimulatedMonitor::read_etcd(consensus::ReadOrder /*order*/) {
  if (!can_reach_etcd() || etcd_read_fault_count_ != 0 || draw_call_fault()) {
    schedule_step(world_.etcd.call_timeout,
                  [this] { monitor_.value().handle_etcd_read(get_time(), std::nullopt); });
    return;
  }
  const Duration reply_delay = draw_call_fault() ? world_.random.draw_duration(0ms, world_.etcd.call_timeout)
                                                 : world_.random.draw_duration(1ms, 6ms);
  schedule_step(world_.etcd.call_delay + reply_delay, [this, snapshot = world_.etcd.contents] {
    monitor_.value().handle_etcd_read(get_time(), snapshot);
  });
}

void SimulatedMonitor::fail_write() {
  schedule_step(world_.etcd.call_timeout,
                [this] { monitor_.value().handle_etcd_write(get_time(), std::nullopt); });
}

void SimulatedMonitor::start_write(std::function<bool()> compare_and_swap) {
  Random& random = world_.random;
  if (!can_reach_etcd() || draw_call_fault()) {
    if (can_reach_etcd() && random.draw_percent(70))
      world_.scheduler.schedule(random.draw_duration(0ms, 4s), compare_and_swap);
    return fail_write();
  }
  world_.scheduler.schedule(
      world_.etcd.call_delay + random.draw_duration(1ms, 8ms),
      [this, compare_and_swap, generation = get_generation()] {
        const auto revision = compare_and_swap() ? std::optional(world_.etcd.revision) : std::nullopt;
        if (generation != get_generation()) return;
        schedule_step(world_.random.draw_duration(1ms, 4ms),
                      [this, revision] { monitor_.value().handle_etcd_write(get_time(), revision); });
      });
}

void SimulatedMonitor::write_record(const consensus::ClusterRecord& record, std::int64_t expected_revision) {
  if (record.epoch() == record.fence_epoch() && record.epoch() > world_.log_oracle.get_record().epoch()) {
    const consensus::EpochEntry& entry = *record.history().rbegin();
    CHECK_INVARIANT(entry.cause() != "forced promotion" || Lsn{entry.start_lsn()} >= checked_start_lsn_,
                    "the forced epoch {} starts at LSN {}, but its check reported LSN {}", entry.epoch(),
                    entry.start_lsn(), checked_start_lsn_);
  }
  if (const auto& old_record = world_.etcd.contents.record;
      old_record && world_.etcd.contents.record_revision == expected_revision)
    world_.rule_oracle.observe_write(get_name(), *old_record, record);
  if (etcd_write_fault_count_ != 0) return fail_write();
  start_write([this, record, expected_revision] {
    consensus::EtcdSnapshot& contents = world_.etcd.contents;
    const bool skips_comparison =
        is_mutated("activate_without_cas") && contents.record && record.epoch() > contents.record->epoch();
    if (contents.record_revision != expected_revision && !skips_comparison) return false;
    spdlog::info("etcd: version={} fence_epoch={} epoch={} view={}", record.version(), record.fence_epoch(),
                 record.epoch(), consensus::format_view(record.view()));
    const bool is_activation = record.epoch() != contents.record.value().epoch();
    if (is_activation) {
      ++world_.statistics.activation_count;
      if (consensus::replaces_slow_primary(*record.history().rbegin()))
        ++world_.statistics.slow_primary_count;
      if (record.configuration().is_site_loss_rule_active()) ++world_.statistics.weak_epoch_count;
    } else if (record.fence_epoch() == record.epoch()) {
      ++world_.statistics.recorded_view_count;
    }
    contents.record = record;
    contents.record_revision = ++world_.etcd.revision;
    world_.log_oracle.observe_record(record);
    const Proof proof = is_activation ? world_.log_oracle.get_last_proof() : Proof::kNone;
    if (proof == Proof::kAttestation) ++world_.statistics.attested_count;
    if (proof == Proof::kAllReported) ++world_.statistics.all_reported_count;
    world_.on_protocol_step(*this);
    return true;
  });
}

void SimulatedMonitor::write_observations(const consensus::Observations& observations,
                                          std::int64_t expected_revision) {
  start_write([this, observations, expected_revision] {
    consensus::EtcdSnapshot& contents = world_.etcd.contents;
    if (contents.observations_revision != expected_revision) return false;
    contents.observations = observations;
    contents.observations_revision = ++world_.etcd.revision;
    return true;
  });
}

}  // namespace sitelog::simulator
