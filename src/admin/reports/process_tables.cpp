#include "admin/reports/process_tables.h"

#include <algorithm>

#include "admin/commit_outlook.h"
#include "base/text.h"
#include "consensus/record/feature_level.h"

namespace sitelog::admin {
namespace {

using consensus::MemberRole;
using consensus::NodeFault;
using consensus::NodeStatus;
using std::chrono::milliseconds;

// Heartbeats are normally ten times as frequent.
constexpr std::uint64_t kNotableSilenceMs = 1000;

Json report_catch_up(const consensus::CatchUpStatus& catch_up, std::vector<std::string>& notes) {
  Json json{{"source", catch_up.log_source()},
            {"rebuilding", catch_up.is_rebuilding()},
            {"waiting", catch_up.is_deferred()},
            {"remaining_bytes", catch_up.remaining_bytes()},
            {"bytes_per_second", catch_up.bytes_per_second()},
            {"remaining_ms", nullptr}};
  if (catch_up.is_deferred()) {
    notes.push_back(
        fmt::format("waiting to copy from {}, which is fetching for the site", catch_up.log_source()));
    return json;
  }
  std::string estimate = "not gaining";
  if (catch_up.bytes_per_second() > 0) {
    const milliseconds remaining_time(catch_up.remaining_bytes() * 1000 / catch_up.bytes_per_second());
    json["remaining_ms"] = remaining_time.count();
    estimate = fmt::format("{}/s, {} left", format_rounded_byte_count(catch_up.bytes_per_second()),
                           format_rounded_duration(remaining_time));
  }
  notes.push_back(fmt::format("{} from {}: {} to go, {}",
                              catch_up.is_rebuilding() ? "rebuilding" : "catching up", catch_up.log_source(),
                              format_rounded_byte_count(catch_up.remaining_bytes()), estimate));
  return json;
}

Json report_backfill(const consensus::BackfillStatus& backfill, std::vector<std::string>& notes) {
  const std::uint64_t rate = backfill.bytes_per_second();
  Json json{{"missing_payload_bytes", backfill.missing_payload_bytes()},
            {"bytes_per_second", rate},
            {"remaining_ms", nullptr},
            {"blocker", backfill.blocker()}};
  std::string progress =
      backfill.blocker().empty() ? "copying" : "not copying, because " + backfill.blocker();
  if (backfill.blocker().empty() && rate > 0) {
    const milliseconds remaining_time(backfill.missing_payload_bytes() * 1000 / rate);
    json["remaining_ms"] = remaining_time.count();
    progress = fmt::format("copying at {}/s, {} left", format_rounded_byte_count(rate),
                           format_rounded_duration(remaining_time));
  }
  if (backfill.missing_payload_bytes() != 0) {
    notes.push_back(fmt::format("lacks {} of old payloads: {}",
                                format_rounded_byte_count(backfill.missing_payload_bytes()), progress));
  }
  return json;
}

Json report_log_health(const consensus::LogHealth& health, std::vector<std::string>& notes) {
  const bool is_damaged = health.damaged_segment_count() != 0;
  if (const std::uint64_t count = health.repaired_segment_count(); count != 0)
    notes.push_back(fmt::format("repaired {} log segment{}", count, count == 1 ? "" : "s"));
  return {
      {"damaged_segment_count", health.damaged_segment_count()},
      {"first_damaged_lsn", is_damaged ? Json(health.first_damaged_lsn()) : Json()},
      {"repair_error", health.repair_error()},
      {"repaired_segment_count", health.repaired_segment_count()},
      {"store_corruption", health.store_corruption()},
      {"reset_blocker", health.reset_blocker()},
      {"scrub_time", health.scrub_time_ms() == 0 ? Json() : Json(format_unix_time(health.scrub_time_ms()))}};
}

std::vector<std::string> list_node_notes(const consensus::NodeView& node,
                                         const consensus::NodeCondition& condition) {
  const NodeStatus& status = node.status();
  std::vector<std::string> notes;
  if (node.has_status() && (!node.is_reachable() || node.silence_ms() >= kNotableSilenceMs)) {
    notes.push_back("last heard " + format_rounded_duration(milliseconds(node.silence_ms())) + " ago");
  }
  if (!node.identity_mismatch().empty()) notes.push_back("IDENTITY MISMATCH: " + node.identity_mismatch());
  for (const consensus::NodeCondition::Fault& fault : condition.get_faults()) {
    const bool is_of_process = fault.kind == NodeFault::kUnregistered || fault.kind == NodeFault::kStale;
    // The note on the catch-up describes a rebuild.
    if (fault.kind != NodeFault::kRebuilding && (node.is_reachable() || !is_of_process))
      notes.push_back(fault.describe());
  }
  if (node.is_reachable() && status.is_attested() && condition.has_fault(NodeFault::kUnlistedToken))
    notes.emplace_back("attested");
  const auto& stalls = status.health().stalls();
  const auto recurring = std::ranges::find_if(stalls, &consensus::StallSummary::recurring_ms);
  if (node.is_reachable() && recurring != stalls.end()) {
    notes.push_back(fmt::format("stalled {} times, for {}, in the last {} s", recurring->count(),
                                format_rounded_duration(milliseconds(recurring->total_ms())),
                                recurring->window_s()));
  }
  return notes;
}

// Returns the LSN that the lag is measured from.
Lsn get_target_lsn(const ClusterState& state) {
  const consensus::ClusterView& view = state.view;
  // A stale node's log can be longer than the primary's, but is void.
  if (!view.serving_primary().empty())
    return Lsn{state.get_node(view.serving_primary()).status().received_lsn()};
  Lsn longest_lsn;
  for (const consensus::NodeView& other : view.nodes())
    longest_lsn = std::max(longest_lsn, Lsn{other.status().received_lsn()});
  return longest_lsn;
}

// Heartbeats of different nodes are up to an interval apart, which under load is megabytes of log. So a
// healthy voter's progress is what it had acknowledged when the primary read its own LSNs.
rule::AckedLsns get_progress(const ClusterState& state, const consensus::NodeView& node) {
  const std::vector<rule::AckedLsns> acked_lsns = state.get_acked_lsns();
  if (!acked_lsns.empty() &&
      consensus::contains_name(state.get_primary_status().healthy_voters(), node.name())) {
    if (const auto index = state.membership->find_index(node.name())) return acked_lsns[*index];
  }
  const NodeStatus& status = node.status();
  return {Lsn{status.received_lsn()}, Lsn{status.flushed_lsn()}, Lsn{status.replayed_lsn()}};
}

// Appends the node's table row to `rows`.
Json report_node(const ClusterState& state, const consensus::Member& member, bool is_ready,
                 std::vector<TableRow>& rows) {
  const consensus::NodeView& node = state.get_node(member.name());
  const NodeStatus& status = node.status();
  const consensus::MemberState& member_state = state.get_member(member.name());
  const consensus::NodeCondition& condition = member_state.condition;
  const bool is_primary = member_state.role == MemberRole::kPrimary;
  const std::string role = is_primary ? "primary" : node.is_reachable() ? "standby" : "unreachable";
  const bool is_voter = member_state.is_voter;
  const consensus::NodeCondition::Fault* suspicion = condition.find_suspicion();
  Json faults = Json::array();
  for (const auto& fault : condition.get_faults()) faults.push_back(consensus::get_fault_name(fault.kind));
  const std::string release = consensus::decode_release(status.release()).name;
  const Lsn target_lsn = get_target_lsn(state);
  const rule::AckedLsns progress = get_progress(state, node);
  const std::uint64_t lag_bytes = target_lsn - progress.flushed_lsn;
  const std::uint64_t replay_lag_bytes = target_lsn - progress.replayed_lsn;
  std::vector<std::string> notes = list_node_notes(node, condition);
  if (const auto error = state.node_errors.find(member.name()); error != state.node_errors.end())
    notes.push_back("NOT IN SERVICE: " + error->second);
  Json json{
      {"name", member.name()},
      {"site", member.site()},
      {"role", role},
      {"ack", member.ack_level()},
      {"client_address", member.client_address()},
      {"release", make_optional_string(release)},
      {"received_lsn", status.received_lsn()},
      {"flushed_lsn", status.flushed_lsn()},
      {"replayed_lsn", status.replayed_lsn()},
      {"commit_lsn", status.commit_lsn()},
      {"voter", is_voter},
      {"healthy_voter", member_state.role == MemberRole::kHealthyVoter},
      {"successor", member_state.is_successor},
      {"eligible", member_state.is_eligible},
      {"ready", is_ready},
      {"faults", faults},
      {"suspect", suspicion != nullptr},
      {"suspect_reason", suspicion != nullptr ? suspicion->detail : ""},
      {"attested", node.is_reachable() && status.is_attested()},
      {"log_conflict", condition.get_detail(NodeFault::kLogConflict)},
      {"identity_mismatch", node.identity_mismatch()},
      {"reachable", node.is_reachable()},
      {"epoch", status.epoch()},
      {"priority", member.priority()},
      {"log_start_lsn", status.log_start_lsn()},
      {"lag_bytes", lag_bytes},
      {"replay_lag_bytes", replay_lag_bytes},
      {"disk_fault", condition.get_detail(NodeFault::kDiskFault)},
      {"flush_ms", make_optional_milliseconds(status.health().flush_us())},
      {"log_health", report_log_health(status.log_health(), notes)},
      {"backfill",
       status.log_health().has_backfill() ? report_backfill(status.log_health().backfill(), notes) : Json()},
      {"catch_up",
       node.is_reachable() && status.has_catch_up() ? report_catch_up(status.catch_up(), notes) : Json()}};
  json["notes"] = notes;
  TableRow& row = rows.emplace_back(TableRow{member.name(), member.site(), role, member.ack_level(),
                                             is_primary ? "-"
                                             : is_voter ? "yes"
                                                        : "no"});
  if (node.has_status()) {
    row.insert(row.end(), {fmt::to_string(status.flushed_lsn()), format_rounded_byte_count(lag_bytes),
                           format_rounded_byte_count(replay_lag_bytes), release});
  }
  row.resize(rows.front().size() - 2, "-");
  row.insert(row.end(), {member.client_address(), fmt::to_string(fmt::join(notes, "; "))});
  return json;
}

}  // namespace

void add_node_table(const ClusterState& state, const config::Config& config, Report& report) {
  std::vector<TableRow> rows{{"NODE", "SITE", "ROLE", "ACK", "VOTER", "FLUSHED LSN", "LAG", "REPLAY LAG",
                              "RELEASE", "CLIENT ADDRESS", ""}};
  const auto outlook = CommitOutlook::create(state);
  const rule::NodeSet ready_nodes = outlook ? outlook->get_forecast().find_ready_nodes() &
                                                  state.get_healthy_voters() & ~state.find_corrupt_standbys()
                                            : 0;
  for (std::size_t index = 0; const consensus::Member& member : state.list_members(config))
    report.json["nodes"].push_back(report_node(state, member, rule::contains(ready_nodes, index++), rows));
  report.text += '\n' + format_table(rows);
}

void add_monitor_table(const ClusterState& state, const config::Config& config, Report& report) {
  std::vector<TableRow> rows{{"MONITOR", "SITE", "ROLE", "ETCD", "RELEASE", "CLIENT ADDRESS"}};
  for (const config::ProcessConfig& monitor : config.monitors) {
    const consensus::MonitorView& view = state.get_monitor(monitor.name);
    const std::string release = consensus::decode_release(view.status().release()).name;
    report.json["monitors"].push_back({{"name", monitor.name},
                                       {"site", monitor.site},
                                       {"client_address", monitor.client_address},
                                       {"release", make_optional_string(release)},
                                       {"reachable", view.is_reachable()},
                                       {"active", view.status().is_active()},
                                       {"etcd_reachable", view.status().is_etcd_reachable()}});
    const char* const role = view.status().is_active() ? "active" : "standby";
    // The flag is also false if etcd answers, but went backwards or refuses writes.
    const char* const etcd_state = view.status().is_etcd_reachable() ? "reachable" : "unusable";
    rows.push_back({monitor.name, monitor.site, view.is_reachable() ? role : "unreachable",
                    view.is_reachable() ? etcd_state : "-", release.empty() ? "-" : release,
                    monitor.client_address});
  }
  report.text += '\n' + format_table(rows);
}

void add_gateway_table(const ClusterState& state, Report& report) {
  report.json["gateways"] = Json::array();
  std::vector<TableRow> rows{{"GATEWAY", "RELEASE"}};
  for (const node::LinkedGateway& gateway : state.gateways) {
    const std::string release = consensus::decode_release(gateway.release()).name;
    report.json["gateways"].push_back({{"name", gateway.name()}, {"release", release}});
    rows.push_back({gateway.name(), release});
  }
  if (!state.gateways.empty()) report.text += '\n' + format_table(rows);
}

}  // namespace sitelog::admin
