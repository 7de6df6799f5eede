#include "admin/reports/commit_progress.h"

#include <array>

#include "admin/commit_outlook.h"

namespace sitelog::admin {
namespace {

using consensus::CommitBreakdown;

struct CommitPart {
  std::string_view name;
  std::string_view label;
  std::uint64_t (CommitBreakdown::*get_time_us)() const;
};

constexpr auto kCommitParts =
    std::to_array<CommitPart>({{"execution", "execution", &CommitBreakdown::execution_us},
                               {"pause", "primary pauses", &CommitBreakdown::pause_us},
                               {"path", "network", &CommitBreakdown::path_us},
                               {"standby_disk", "standby disks", &CommitBreakdown::standby_disk_us},
                               {"primary_disk", "primary disk", &CommitBreakdown::primary_disk_us}});

}  // namespace

Json report_clauses(const ClusterState& state) {
  Json clauses = Json::array();
  const std::vector<rule::AckedLsns> acked_lsns = state.get_acked_lsns();
  const auto outlook = CommitOutlook::create(state);
  if (acked_lsns.empty() || !outlook) return clauses;

  const std::size_t primary_index = outlook->get_primary_index();
  const rule::Rule rule = outlook->get_forecast().make_ready_rule();
  const consensus::NodeStatus& primary = state.get_node(state.view.serving_primary()).status();
  const rule::NodeSet voters = state.membership->find_nodes(primary.primary().healthy_voters());
  const Lsn end_lsn{primary.received_lsn()};
  const Lsn quorum_lsn = rule.compute_quorum_lsn(primary_index, voters, acked_lsns);
  // Otherwise no commit is pending, or the pending ones wait for the primary's own flush.
  const bool is_rule_holding_commits = !rule.is_satisfied(primary_index, voters) ||
                                       (quorum_lsn < end_lsn && quorum_lsn <= Lsn{primary.flushed_lsn()});
  const auto intact_clauses =
      rule.explain_quorum_lsn(primary_index, voters & ~state.find_corrupt_standbys(), acked_lsns);
  for (const rule::ClauseProgress& clause : rule.explain_quorum_lsn(primary_index, voters, acked_lsns)) {
    const bool can_be_met = clause.available_count >= clause.required_count;
    clauses.push_back({{"text", clause.text},
                       {"nodes", rule::get_node_names(clause.group, rule.get_members())},
                       {"required_count", clause.required_count},
                       {"available_count", intact_clauses.at(clauses.size()).available_count},
                       {"pending_bytes", can_be_met ? Json(end_lsn - clause.lsn) : Json()},
                       {"holding_commits", is_rule_holding_commits && clause.is_limiting}});
  }
  return clauses;
}

bool is_guard_holding_commits(const ClusterState& state) {
  const std::vector<rule::AckedLsns> acked_lsns = state.get_acked_lsns();
  const auto outlook = CommitOutlook::create(state);
  if (acked_lsns.empty() || !outlook) return false;
  const consensus::ViewQuorum& quorum = outlook->get_newest_quorum();
  const rule::NodeSet voters = state.membership->find_nodes(state.get_primary_status().healthy_voters());
  return quorum.compute_commit_lsn(voters, acked_lsns) <
         std::min(quorum.compute_rule_lsn(voters, acked_lsns),
                  Lsn{state.get_node(state.view.serving_primary()).status().flushed_lsn()});
}

Json report_write_load(const ClusterState& state) {
  if (state.view.serving_primary().empty()) return nullptr;
  const consensus::WriteLoad& load = state.get_primary_status().write_load();
  return {{"writes_per_second", load.writes_per_second()},
          {"p50_ms", make_optional_milliseconds(load.p50_us())},
          {"p99_ms", make_optional_milliseconds(load.p99_us())}};
}

Json report_commit_breakdown(const ClusterState& state) {
  const CommitBreakdown& breakdown = state.get_primary_status().commit_breakdown();
  Json parts = Json::array();
  if (breakdown.slowest_part().empty()) return parts;
  for (const CommitPart& part : kCommitParts) {
    parts.push_back(
        {{"part", part.name},
         {"label", part.label},
         {"mean_ms", to_fractional_milliseconds(std::chrono::microseconds((breakdown.*part.get_time_us)()))},
         {"slowest", part.name == breakdown.slowest_part()}});
  }
  return parts;
}

void add_latency_rows(const ClusterState& state, std::vector<TableRow>& rows) {
  if (const Json load = report_write_load(state); !load.is_null() && !load.at("p50_ms").is_null()) {
    rows.push_back(
        {"Commit latency:",
         fmt::format("p50 {:.1f} ms, p99 {:.1f} ms at {} writes/s", load.at("p50_ms").get<double>(),
                     load.at("p99_ms").get<double>(), load.at("writes_per_second").dump())});
  }
  std::vector<std::string> parts;
  for (const Json& part : report_commit_breakdown(state)) {
    parts.push_back(fmt::format("{} {:.1f} ms{}", part.at("label").get<std::string>(),
                                part.at("mean_ms").get<double>(),
                                part.at("slowest").get<bool>() ? " (SLOWEST)" : ""));
  }
  if (!parts.empty()) rows.push_back({"Mean commit time:", fmt::to_string(fmt::join(parts, ", "))});
  if (!state.view.slow_primary().empty()) rows.push_back({"Slow primary:", state.view.slow_primary()});
}

}  // namespace sitelog::admin
