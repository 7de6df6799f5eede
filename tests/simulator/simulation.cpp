#include "simulator/simulation.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "base/check.h"
#include "consensus/record/record.h"
#include "simulator/archive_scenario.h"
#include "simulator/cluster.h"
#include "simulator/fault_injector.h"
#include "simulator/final_checks.h"
#include "simulator/gateway_scenario.h"
#include "simulator/trace.h"
#include "simulator/violation.h"

namespace sitelog::simulator {
namespace {

constexpr Duration kProgressTimeout = 30s;  // Promise 5.

class Simulation {
 public:
  explicit Simulation(std::uint64_t seed) : world_(seed) {
    world_.scenario.has_differing_files = seed % 4 == 0;
    world_.scenario.has_reservations = seed % 3 == 0;
    if (seed % 8 == 1)
      world_.etcd.contents.record.value().mutable_configuration()->clear_settings();  // To migrate.
    if (seed % 5 < 2) gateway_.emplace(world_, cluster_);
    if (seed >= kFirstArchiveSeed) archive_.emplace(world_, cluster_);
  }

  Statistics run(bool checks_progress) {
    try {
      run_phases(checks_progress);
      if (gateway_) gateway_->check_history();
    } catch (const EveryCopyLost& loss) {
      spdlog::info("{}", loss.what());
      ++world_.statistics.total_loss_count;
    }
    world_.statistics.step_count = world_.scheduler.get_step_count();
    return world_.statistics;
  }

 private:
  void run_phases(bool checks_progress) {
    announce_phase(world_.log_oracle.get_record().configuration().ShortDebugString());
    world_.scheduler.run_for(world_.scenario.fault_duration);
    announce_phase("all faults end");
    faults_.stop_faults();
    if (!world_.etcd.contents.record && !rebuild_records()) return;
    if (!checks_progress) return world_.scheduler.run_for(4s);
    check_writes_resume();
    if (gateway_) gateway_->check_progress([this](const auto& predicate) { return wait_until(predicate); });
    if (world_.random.draw_percent(50)) check_takeover();
    cluster_.stop_load();
    if (archive_) archive_->check_archives();
    SITELOG_CHECK(wait_until([this] { return have_replicas_converged(world_, cluster_); }),
                  "the replicas did not converge: {}", describe_cluster());
    check_replicas(world_, cluster_);
    if (has_lost_payloads(world_, cluster_)) ++world_.statistics.lost_payload_count;
  }

  void announce_phase(std::string_view text) const {
    set_trace_context(world_.scheduler.get_time(), "PHASE");
    spdlog::info("{}", text);
  }

  template <class Predicate>
  bool wait_until(Predicate predicate) {
    const TimePoint deadline = world_.scheduler.get_time() + kProgressTimeout;
    while (!predicate()) {
      if (world_.scheduler.get_time() >= deadline) {
        if (world_.scenario.hazard == Scenario::Hazard::kDamage &&
            is_every_current_store_lost(world_, cluster_)) {
          check_remedy_for_lost_stores();
          throw EveryCopyLost("every store that the retained log continues is corrupt");
        }
        return false;
      }
      world_.scheduler.run_for(100ms);
    }
    return true;
  }

  void check_remedy_for_lost_stores() const {
    const consensus::ClusterView view = get_cluster_view();
    const bool has_intact_store = std::ranges::any_of(view.nodes(), [&](const consensus::NodeView& node) {
      return cluster_.get_node(node.name()).get_disk().store_damage == StoreDamage::kNone;
    });
    SITELOG_CHECK(view.is_writable() || !has_intact_store ||
                      view.last_resort() == consensus::LAST_RESORT_FORCE_PROMOTION,
                  "the monitor names no remedy for the lost stores: {}", describe_cluster());
  }

  consensus::ClusterView get_cluster_view() const { return cluster_.get_monitors().front()->get_view(); }

  std::string describe_cluster() const {
    consensus::ClusterView view = get_cluster_view();
    view.mutable_record()->clear_history();
    return spdlog::should_log(spdlog::level::info) ? view.DebugString() : view.reason();
  }

  // As the runbook says: the monitors are stopped while the record is rebuilt. Returns false if no node
  // had a record before etcd was lost, so that there is nothing to rebuild. No disk is rolled back in these
  // runs, so the operator acknowledges every unproven node.
  bool rebuild_records() {
    for (const auto& monitor : cluster_.get_monitors()) monitor->kill();
    world_.scheduler.run_for(6s);
    std::vector<consensus::NodeState> states;
    for (const auto& node : cluster_.get_nodes()) {
      states.push_back(
          {node->get_name(), node->get_replica().make_status(), node->get_replica().get_record()});
    }
    if (std::ranges::all_of(states, [](const auto& state) { return state.record.version() == 0; }))
      return false;
    const consensus::ClusterRecord record =
        get_or_throw(consensus::rebuild_records(states, {}, {}, world_.random.draw_id(), /*unix_time_ms=*/0))
            .record;
    world_.etcd.contents.record = record;
    world_.etcd.contents.record_revision = ++world_.etcd.revision;
    world_.log_oracle.observe_record(record);
    for (const auto& monitor : cluster_.get_monitors()) monitor->start();
    return true;
  }

  bool wait_for_new_answer() {
    const std::size_t first_new_id = cluster_.get_write_count();
    const auto& answers = world_.ledger_oracle.get_answers();
    return wait_until([&] { return answers.lower_bound(first_new_id) != answers.end(); });
  }

  void attest_truthfully() {
    announce_phase("attestation");
    cluster_.attest_nodes();
  }

  void count_forced_wait() {
    Statistics& statistics = world_.statistics;
    const bool has_only_damage = world_.scenario.hazard == Scenario::Hazard::kDamage;
    if (faults_.has_misplaced_disk() || world_.scenario.hazard == Scenario::Hazard::kEtcdLoss ||
        (faults_.has_destroyed_data() && !has_only_damage)) {
      ++statistics.forced_wait_count;
    } else {
      ++(faults_.has_destroyed_data() ? statistics.damage_wait_count : statistics.torn_write_wait_count);
    }
  }

  // As in the runbook: the node with the longest log is promoted, and the others whose damaged logs may
  // extend beyond it are stopped and named for that time.
  void force_promotion() {
    const consensus::ClusterView view = get_cluster_view();
    consensus::Operation operation;
    operation.set_accept_data_loss(true);
    if (!view.recovery_wait().damaged_nodes().empty()) {
      operation.set_primary(std::ranges::max(view.nodes(), {}, [](const consensus::NodeView& node) {
                              return std::pair(!node.status().has_no_store(), node.status().verified_lsn());
                            }).name());
    }
    for (const std::string& name : view.recovery_wait().damaged_nodes()) {
      if (name == operation.primary()) continue;
      cluster_.get_node(name).kill();
      operation.add_destroyed_nodes(name);
    }
    if (operation.destroyed_nodes().empty()) return cluster_.submit_operation(operation);
    world_.scheduler.run_for(2 * world_.scenario.config.timeouts.failure_timeout);
    cluster_.submit_operation(operation);
    wait_until([&] { return world_.log_oracle.get_record().epoch() > view.record().epoch(); });
    for (const std::string& name : operation.destroyed_nodes()) cluster_.get_node(name).start();
  }

  // With every process up, the cluster may wait for an operator only if the members cannot prove that they
  // hold every confirmed write. A remedy may have to be repeated, because a node can find more damage only
  // when others fetch its log.
  void check_writes_resume() {
    for (int remedy_count = 0; !wait_for_new_answer(); ++remedy_count) {
      const NecessaryRemedy remedy = find_necessary_remedy(world_, cluster_);
      SITELOG_CHECK(remedy != NecessaryRemedy::kNone &&
                        (remedy_count == 0 || (remedy_count == 1 && world_.statistics.damage_count != 0)),
                    "no write succeeded for 30 s after the faults ended and {} remedies: {}", remedy_count,
                    describe_cluster());
      SITELOG_CHECK(get_cluster_view().recovery_wait().remedy() != consensus::RecoveryWait::NONE_NEEDED,
                    "the monitor names no remedy for the wait: {}", describe_cluster());
      if (remedy == NecessaryRemedy::kAttestation) {
        ++world_.statistics.attested_wait_count;
        attest_truthfully();
        continue;
      }
      count_forced_wait();
      announce_phase("forced promotion");
      force_promotion();
    }
  }

  // Returns successors that can meet the rule alone, and that the guard covers; or 0.
  rule::NodeSet choose_takeover_set() {
    const ViewOracle& views = world_.log_oracle.get_views();
    const CommitCondition& condition = views.get_views().rbegin()->second.condition;
    const auto can_take_over = [&](rule::NodeSet nodes) {
      return can_meet_rule(views.get_membership().get_normal_rule(), nodes) && condition.is_blocking(nodes);
    };
    rule::NodeSet nodes = condition.get_successors();
    for (int count = 0; count < 8; ++count) {
      const rule::NodeSet subset =
          nodes & ~rule::make_node_set(world_.random.draw_index(views.get_membership().size()));
      if (can_take_over(subset)) nodes = subset;
    }
    return can_take_over(nodes) ? nodes : 0;
  }

  // Promise 5: under load, all nodes but a takeover set fail at once. If that set reboots, it needs an
  // attestation.
  void check_takeover() {
    cluster_.stop_load();
    SITELOG_CHECK(wait_until([this] { return have_replicas_converged(world_, cluster_); }),
                  "the replicas did not converge: {}", describe_cluster());
    cluster_.start_load();
    world_.scheduler.run_for(world_.random.draw_duration(50ms, 300ms));
    const ViewOracle& views = world_.log_oracle.get_views();
    const rule::NodeSet survivors = choose_takeover_set();
    if (survivors == 0 ||
        views.get_views().rbegin()->first != world_.log_oracle.get_record().view().sequence())
      return;

    const consensus::Membership& membership = views.get_membership();
    announce_phase(fmt::format("all fail but {}", fmt::join(membership.get_names(survivors), ", ")));
    const std::size_t restart_kind = world_.random.draw_index(3);  // None, of the processes, or of the hosts.
    bool needs_attestation = false;
    for (std::size_t index = 0; index < membership.size(); ++index) {
      SimulatedNode& node = cluster_.get_node(membership[index].name);
      if (!rule::contains(survivors, index)) {
        node.cut_power();
      } else if (restart_kind != 0 && membership[index].ack_level != AckLevel::kReceived &&
                 node.get_disk().damaged_lsns.empty()) {
        const bool reboots = restart_kind == 2 && !node.is_rolled_back();
        reboots ? node.reboot() : node.kill();
        needs_attestation |= reboots;
        node.start();
      }
    }
    if (needs_attestation) {
      world_.scheduler.run_for(2s);
      attest_truthfully();
    }
    CHECK_INVARIANT(wait_for_new_answer(), "a takeover set did not resume writes: {}", describe_cluster());
    ++world_.statistics.takeover_count;
    for (const auto& node : cluster_.get_nodes()) node->start();
  }

  World world_;
  Cluster cluster_{world_};
  FaultInjector faults_{world_, cluster_};
  std::optional<GatewayScenario> gateway_;
  std::optional<ArchiveScenario> archive_;
};

}  // namespace

Statistics run_simulation(std::uint64_t seed, bool checks_progress) {
  return Simulation(seed).run(checks_progress);
}

}  // namespace sitelog::simulator
