#include "simulator/simulation.h"

#include <spdlog/spdlog.h>

#include <set>

#include "base/check.h"
#include "consensus/record/record.h"
#include "ledger/money_totals.h"
#include "simulator/cluster.h"
#include "simulator/fault_injector.h"
#include "simulator/trace.h"

namespace sitelog::simulator {
namespace {

constexpr Duration kProgressTimeout = 30s;  // Promise 5.

class Simulation {
 public:
  Simulation(std::uint64_t seed, bool reuses_quarantined_log) : world_(seed, reuses_quarantined_log) {
    world_.scenario.has_differing_files = seed % 4 == 0;
    if (seed % 8 == 1)
      world_.etcd.contents.record.value().mutable_configuration()->clear_settings();  // To migrate.
  }

  Statistics run(bool checks_progress) {
    set_trace_context(world_.scheduler.get_time(), "SETUP");
    spdlog::info("{}", world_.log_oracle.get_record().configuration().ShortDebugString());
    world_.scheduler.run_for(world_.scenario.fault_duration);
    set_trace_context(world_.scheduler.get_time(), "FAULT");
    spdlog::info("all faults end");
    faults_.stop_faults();
    if (!world_.etcd.contents.record && !rebuild_records()) return world_.statistics;
    if (!checks_progress) {
      world_.scheduler.run_for(4s);
      return world_.statistics;
    }
    check_writes_resume();
    cluster_.stop_load();
    SITELOG_CHECK(wait_until([this] { return have_replicas_converged(); }),
                  "the replicas did not converge: {}", describe_cluster());
    check_replicas();
    world_.statistics.step_count = world_.scheduler.get_step_count();
    return world_.statistics;
  }

 private:
  template <class Predicate>
  bool wait_until(Predicate predicate) {
    const TimePoint deadline = world_.scheduler.get_time() + kProgressTimeout;
    while (!predicate()) {
      if (world_.scheduler.get_time() >= deadline) return false;
      world_.scheduler.run_for(100ms);
    }
    return true;
  }

  std::vector<SimulatedNode*> get_members() const {
    std::vector<SimulatedNode*> members;
    for (const consensus::Member& member : world_.log_oracle.get_record().configuration().members()) {
      members.push_back(&cluster_.get_node(member.name()));
    }
    return members;
  }

  std::string describe_cluster() const {
    consensus::ClusterView view = cluster_.get_monitors().front()->get_view();
    view.mutable_record()->clear_history();
    return spdlog::should_log(spdlog::level::info) ? view.DebugString() : view.reason();
  }

  // As the runbook says: the monitors are stopped while the record is rebuilt. Returns false if no node
  // had registered before etcd was lost, so that there is nothing to rebuild.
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
    const consensus::RebuiltRecords store =
        get_or_throw(consensus::rebuild_records(states, {}, {}, world_.random.draw_id(), /*unix_time_ms=*/0));
    world_.etcd.contents = {store.record, ++world_.etcd.revision, store.observations, world_.etcd.revision};
    world_.log_oracle.observe_record(store.record);
    for (const auto& monitor : cluster_.get_monitors()) monitor->start();
    return true;
  }

  bool wait_for_new_answer() {
    const std::size_t first_new_id = cluster_.get_write_count();
    const auto& answers = world_.ledger_oracle.get_answers();
    return wait_until([&] { return answers.lower_bound(first_new_id) != answers.end(); });
  }

  // With every process up, the cluster may stay blocked only if the survivors cannot prove that they hold
  // every confirmed write.
  bool is_rightly_blocked() const {
    const consensus::ClusterRecord& record = world_.log_oracle.get_record();
    const consensus::Membership membership = consensus::Membership::load(record);
    if (record.epoch() == 0) return false;
    const std::size_t primary_index = membership.find_index(record.primary()).value();
    Lsn longest_lsn;
    const rule::NodeSet suspects = membership.select_nodes([&](std::size_t index) {
      const consensus::NodeStatus status =
          cluster_.get_node(membership[index].name).get_replica().make_status();
      longest_lsn = std::max(longest_lsn, Lsn{status.received_lsn()});
      return !status.suspect_reason().empty();
    });
    // A standby that stored an amendment and failed before it acknowledged that cannot tell so afterwards.
    rule::NodeSet voters = world_.log_oracle.get_voters();
    const auto get_amendment = [&](std::size_t index) {
      const consensus::NodeStatus status =
          cluster_.get_node(membership[index].name).get_replica().make_status();
      return status.amendment().epoch() == record.epoch() ? status.amendment() : consensus::Amendment{};
    };
    for (std::size_t index = 0; index < membership.size(); ++index) {
      const consensus::Amendment amendment = get_amendment(index);
      const rule::NodeSet holders = membership.select_nodes(
          [&](std::size_t other) { return get_amendment(other).sequence() >= amendment.voter_sequence(); });
      if (amendment.voter_sequence() > record.amendment_sequence() &&
          membership.get_rule().is_satisfied(primary_index, voters & (holders | suspects)))
        voters |= membership.find_nodes(amendment.added_voters());
    }
    const bool has_suspect_commit_set = rule::contains(suspects, primary_index) &&
                                        membership.get_rule().is_satisfied(primary_index, suspects & voters);
    const bool is_log_lost = longest_lsn < std::max(world_.log_oracle.get_final_lsn(),
                                                    world_.log_oracle.get_history().get_last_start_lsn());
    return faults_.has_destroyed_data() && (has_suspect_commit_set || is_log_lost);
  }

  void check_writes_resume() {
    if (wait_for_new_answer()) return;
    SITELOG_CHECK(is_rightly_blocked(), "no write succeeded for 30 s after the faults ended: {}",
                  describe_cluster());
    ++world_.statistics.rightly_blocked_count;
    consensus::Operation operation;
    operation.set_accept_data_loss(true);
    cluster_.submit_operation(operation);
    SITELOG_CHECK(wait_for_new_answer(), "no write succeeded after a forced promotion: {}",
                  describe_cluster());
  }

  bool have_replicas_converged() const {
    const consensus::ClusterRecord& record = world_.log_oracle.get_record();
    std::set<Lsn> lsns;
    for (SimulatedNode* node : get_members()) {
      if (!node->is_open() || !node->get_clients().get_serving_state().is_readable) return false;
      if (!node->get_clients().get_serving_state().stale_reason.empty()) return false;
      if (node->get_replica().get_record().version() != record.version()) return false;
      if (node->get_disk().damaged_lsn) return false;
      node::NodeStorage& storage = node->get_storage();
      lsns.insert(
          {storage.get_end_lsn(), storage.get_flushed_lsn(), storage.get_database().get_visible_lsn()});
    }
    return lsns.size() == 1 && !record.configuration().settings().empty() &&
           record.fence_epoch() == record.epoch() &&
           record.voters_size() + 1 == record.configuration().members_size() &&
           !record.configuration().is_site_loss_rule_active();
  }

  void check_replicas() {
    std::set<std::string> hashes;
    for (SimulatedNode* node : get_members()) {
      set_trace_context(world_.scheduler.get_time(), node->get_name());
      ledger::MoneyTotals totals;
      hashes.insert(get_or_throw(store::compute_digest(*node->get_storage().get_database().create_snapshot(),
                                                       [&](const store::Row& row) {
                                                         totals.add_row(row);
                                                         return true;
                                                       }))
                        .hash);
      SITELOG_CHECK(totals.is_conserved(), "money is not conserved on {}", node->get_name());
      for (const auto& [id, answer] : world_.ledger_oracle.get_answers()) {
        if (!world_.ledger_oracle.is_on_history(answer.position) &&
            world_.log_oracle.is_forfeited(answer.position.epoch))
          continue;
        node->get_clients().check_write_is_stored(cluster_.get_write(id), answer);
      }
    }
    SITELOG_CHECK(hashes.size() == 1, "the replicas have {} different states", hashes.size());
  }

  World world_;
  Cluster cluster_{world_};
  FaultInjector faults_{world_, cluster_};
};

}  // namespace

Statistics run_simulation(std::uint64_t seed, bool checks_progress, bool reuses_quarantined_log) {
  return Simulation(seed, reuses_quarantined_log).run(checks_progress);
}

}  // namespace sitelog::simulator
