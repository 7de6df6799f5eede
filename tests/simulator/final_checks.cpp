#include "simulator/final_checks.h"

#include <algorithm>
#include <set>

#include "base/check.h"
#include "ledger/ledger_check.h"
#include "simulator/trace.h"

namespace sitelog::simulator {
namespace {

std::vector<SimulatedNode*> get_members(const World& world, const Cluster& cluster) {
  std::vector<SimulatedNode*> members;
  for (const consensus::Member& member : world.log_oracle.get_record().configuration().members())
    members.push_back(&cluster.get_node(member.name()));
  return members;
}

// Returns the end of the current history's frame at `lsn`, if some member can supply it.
std::optional<Lsn> find_intact_copy(const World& world, const Cluster& cluster, Lsn lsn) {
  const auto is_in_history = [&](const log::Frame& frame) {
    return frame.get_epoch() == world.log_oracle.get_history().get_epoch_at(frame.get_lsn());
  };
  for (SimulatedNode* node : get_members(world, cluster)) {
    if (!node->is_open()) continue;
    const log::Log& log = node->get_storage().get_log();
    if (lsn < log.get_flushed_lsn() && !log.verify_frames(lsn, 1)) continue;  // Only the cache has it.
    if (const auto frames = log.read_intact_frames(lsn, 1, is_in_history); !frames.empty())
      return frames.front().get_end_lsn();
  }
  return std::nullopt;
}

bool is_unreadable(const log::Log& log, Lsn frame_lsn) {
  const Result<Lsn> result = log.verify_frames(frame_lsn, 1);
  return !result && result.error().code == ErrorCode::kIo;
}

// An unreadable block is only replaced whole, so that takes the frames of one more block too.
bool is_repairable(const World& world, const Cluster& cluster, const log::Log& log, Lsn frame_lsn) {
  std::optional<Lsn> lsn = find_intact_copy(world, cluster, frame_lsn);
  if (!lsn || !is_unreadable(log, frame_lsn)) return lsn.has_value();
  const Lsn end_lsn = std::min(*lsn + env::kBlockBytes, log.find_segment(frame_lsn).value().end_lsn);
  while (lsn && *lsn < end_lsn) lsn = find_intact_copy(world, cluster, *lsn);
  return lsn.has_value();
}

bool has_repairable_damage(const World& world, const Cluster& cluster, SimulatedNode& node) {
  const log::Log& log = node.get_storage().get_log();
  // A rebuild and a backfill also copy the damage of other nodes.
  std::set<Lsn> lsns = node.get_disk().damaged_lsns;
  if (node.get_replica().make_status().log_health().damaged_segment_count() != 0) {
    for (const auto& [start_lsn, end_lsn] : log.list_segment_ranges()) lsns.insert(start_lsn);
  }
  return std::ranges::any_of(lsns, [&](Lsn lsn) {
    const std::optional<Lsn> frame_lsn = find_damaged_frame(log, lsn);
    return frame_lsn && is_repairable(world, cluster, log, *frame_lsn);
  });
}

LsnRanges list_missing_payloads(SimulatedNode& node) {
  node::NodeStorage& storage = node.get_storage();
  return intersect_ranges(storage.get_log().get_missing_ranges(),
                          storage.get_store().get_applied_state().log_payload_ranges);
}

bool can_copy_missing_payloads(const std::vector<SimulatedNode*>& members, SimulatedNode& node) {
  const LsnRanges ranges = list_missing_payloads(node);
  return !ranges.empty() && std::ranges::any_of(members, [&](SimulatedNode* member) {
    if (!member->is_open() || list_missing_payloads(*member).empty()) return true;
    return !intersect_ranges(ranges, replication::list_segments(member->get_storage().get_log(), Lsn::max()))
                .empty();
  });
}

}  // namespace

NecessaryRemedy find_necessary_remedy(const World& world, const Cluster& cluster) {
  const LogOracle& oracle = world.log_oracle;
  if (oracle.get_record().epoch() == 0) return NecessaryRemedy::kNone;
  Reports reports;
  Lsn end_lsn;
  Lsn committed_lsn = std::max(oracle.get_final_lsn(), oracle.get_views().get_confirmed_lsn());
  for (SimulatedNode* node : get_members(world, cluster)) {
    if (!node->is_open()) return NecessaryRemedy::kNone;
    const consensus::NodeStatus status = node->get_replica().make_status();
    consensus::FenceReport& report = reports[node->get_name()].emplace_back(status.fence_report());
    report.set_token(status.token());
    report.set_directory_id(status.directory_id());
    *report.mutable_view() = status.view();
    report.set_verified_lsn(status.verified_lsn());
    report.set_max_end_lsn(status.max_end_lsn());
    end_lsn = std::max(end_lsn, Lsn{status.verified_lsn()});
    committed_lsn = std::max(committed_lsn, Lsn{status.commit_lsn()});
  }
  if (find_intact_copy(world, cluster, end_lsn)) return NecessaryRemedy::kNone;
  if (end_lsn < committed_lsn) return NecessaryRemedy::kForcedPromotion;

  const auto find_current_proof = [&] {
    return find_proof(oracle.get_views(), oracle.get_record().view(), reports, end_lsn);
  };
  if (find_current_proof() != Proof::kNone) return NecessaryRemedy::kNone;
  for (auto& [name, node_reports] : reports)
    node_reports.back().set_is_attested(!oracle.is_rolled_back(node_reports.back().directory_id()));
  return find_current_proof() == Proof::kAttestation ? NecessaryRemedy::kAttestation
                                                     : NecessaryRemedy::kForcedPromotion;
}

bool is_every_current_store_lost(const World& world, const Cluster& cluster) {
  const std::vector<SimulatedNode*> members = get_members(world, cluster);
  if (!std::ranges::all_of(members, &SimulatedNode::is_open)) return false;
  Lsn reachable_lsn;
  Lsn end_lsn;
  for (SimulatedNode* node : members) {
    end_lsn = std::max(end_lsn, node->get_storage().get_end_lsn());
    if (node->get_disk().store_damage == StoreDamage::kNone)
      reachable_lsn = std::max(reachable_lsn, node->get_storage().get_end_lsn());
  }
  const auto is_retained = [&](SimulatedNode* node) {
    return node->get_storage().get_start_lsn() <= reachable_lsn &&
           reachable_lsn < node->get_storage().get_end_lsn();
  };
  // A trimmed frame was committed. A damaged one may be a tail that a recovery can drop.
  const bool is_final_frame_lost =
      reachable_lsn < world.log_oracle.get_final_lsn() && !find_intact_copy(world, cluster, reachable_lsn);
  return reachable_lsn < end_lsn && (std::ranges::none_of(members, is_retained) || is_final_frame_lost);
}

bool have_replicas_converged(const World& world, const Cluster& cluster) {
  const consensus::ClusterRecord& record = world.log_oracle.get_record();
  if (record.epoch() == 0 || record.fence_epoch() != record.epoch() ||
      record.configuration().settings().empty() || record.configuration().is_site_loss_rule_active())
    return false;
  const ViewOracle& views = world.log_oracle.get_views();
  const auto& [sequence, newest_view] = *views.get_views().rbegin();
  const CommitCondition& condition = newest_view.condition;
  if (sequence != record.view().sequence() ||
      (condition.get_successors() | rule::make_node_set(condition.get_primary_index())) !=
          views.get_membership().get_all_nodes())
    return false;
  std::set<Lsn> lsns;
  for (SimulatedNode* node : get_members(world, cluster)) {
    if (!node->is_open()) return false;
    const consensus::ServingState& state = node->get_clients().get_serving_state();
    if (!state.is_readable || !state.stale_reason.empty()) return false;
    if (node->get_replica().get_record().version() != record.version()) return false;
    if (node->get_clients().has_due_reservation()) return false;
    if (node->get_disk().store_damage != StoreDamage::kNone || has_repairable_damage(world, cluster, *node))
      return false;
    if (can_copy_missing_payloads(get_members(world, cluster), *node)) return false;
    node::NodeStorage& storage = node->get_storage();
    lsns.insert({storage.get_end_lsn(), storage.get_flushed_lsn(), storage.get_database().get_visible_lsn(),
                 Lsn{node->get_replica().make_status().max_end_lsn()}});
  }
  return lsns.size() == 1;
}

bool has_lost_payloads(const World& world, const Cluster& cluster) {
  return std::ranges::any_of(get_members(world, cluster),
                             [](SimulatedNode* node) { return !list_missing_payloads(*node).empty(); });
}

void check_replicas(const World& world, const Cluster& cluster) {
  std::set<std::string> hashes;
  for (SimulatedNode* node : get_members(world, cluster)) {
    set_trace_context(world.scheduler.get_time(), node->get_name());
    ledger::LedgerCheck ledger_check;
    const auto add_row = [&](const store::Row& row) {
      ledger_check.add_row(row);
      return true;
    };
    hashes.insert(
        get_or_throw(store::compute_digest(*node->get_storage().get_database().create_snapshot(), add_row))
            .hash);
    const Result<> checked = ledger_check.check_invariants();
    SITELOG_CHECK(checked.has_value(), "on {}, {}", node->get_name(), checked.error().message);
    world.reservation_oracle.check_database(node->get_storage().get_database());
    // A payload may be unreadable only in a segment whose damage no member can repair, or if a fault has
    // destroyed its last copy.
    const LsnRanges lost_payloads = intersect_ranges(list_missing_payloads(*node), world.destroyed_log);
    const log::Log& log = node->get_storage().get_log();
    const auto may_be_unreadable = [&](Lsn address) {
      if (overlaps_range(lost_payloads, {address, address + 1})) return true;
      const std::optional<Lsn> frame_lsn = find_damaged_frame(log, address);
      return frame_lsn && !is_repairable(world, cluster, log, *frame_lsn);
    };
    for (const auto& [id, answer] : world.ledger_oracle.get_answers()) {
      if (world.ledger_oracle.is_on_history(answer.position) ||
          !world.log_oracle.is_forfeited(answer.position.epoch))
        node->get_clients().check_write_is_stored(cluster.get_write(id), answer, may_be_unreadable);
    }
  }
  SITELOG_CHECK(hashes.size() == 1, "the replicas have {} different states", hashes.size());
}

}  // namespace sitelog::simulator
