#include "admin/reports/audit.h"

#include <algorithm>
#include <span>

#include "admin/epoch_confirmation.h"
#include "base/text.h"
#include "consensus/record/epoch_list.h"
#include "consensus/record/history.h"
#include "node/admin/transfer_audit.h"

namespace sitelog::admin {
namespace {

constexpr Duration kAuditTimeout = 10s;
constexpr std::string_view kUnconfirmedAbsenceMessage =
    "no reachable node has the transfer in the cluster's history, and no primary is in service to confirm "
    "its absence";

using consensus::EpochView;
using consensus::Membership;
using consensus::NodeFault;

// Succeeds if one process was the serving primary both in `state` and after its lookup. A monitor can still
// name a primary that has restarted, and a restarted process may lack confirmed transfers.
Result<> check_primary_continuity(const ClusterClient& client, const ClusterState& state) {
  const std::string& name = state.view.serving_primary();
  const consensus::NodeStatus& old_status = state.get_node(name).status();
  const auto is_serving = [&](const consensus::NodeStatus& status) {
    return status.primary().is_serving() && status.epoch() == state.view.record().epoch() &&
           status.incarnation() == old_status.incarnation();
  };
  if (is_serving(old_status)) {
    const auto response =
        client.fetch_node_state(state.membership->get_member(state.membership->find_index(name).value()));
    if (response && is_serving(response->status())) return {};
  }
  return make_error("{}", kUnconfirmedAbsenceMessage);
}

// Adds the standbys in `holders` to the report.
void add_holders(const Membership& membership, rule::NodeSet holders, const std::string& label, Json& json,
                 std::vector<TableRow>& rows) {
  std::vector<std::string> descriptions;
  for (std::size_t index = 0; index < membership.size(); ++index) {
    if (!rule::contains(holders, index)) continue;
    const consensus::Member& member = membership.get_member(index);
    json["standbys"].push_back(
        {{"name", member.name()}, {"site", member.site()}, {"ack", member.ack_level()}});
    descriptions.push_back(fmt::format("{} ({}, {})", member.name(), member.site(), member.ack_level()));
  }
  rows.push_back({label, fmt::to_string(fmt::join(descriptions, ", "))});
}

// Adds how the transfer's outcome was decided. `epochs` starts with the transfer's epoch.
void add_evidence(const ClusterState& state, std::span<const EpochView> epochs, const Membership& membership,
                  const node::AuditResponse& audit, Report& report, std::vector<TableRow>& rows) {
  const auto select_standbys = [&](const auto& get_lsn) {
    return membership.select_nodes([&](std::size_t index) {
      return membership[index].name != epochs.front().primary && get_lsn(index) >= audit.lsn();
    });
  };
  if (std::cmp_equal(audit.acked_lsns_size(), membership.size())) {
    const rule::NodeSet holders =
        select_standbys([&](std::size_t index) { return audit.acked_lsns(static_cast<int>(index)); });
    report.is_success =
        membership.get_rule().is_satisfied(membership.find_index(epochs.front().primary).value(), holders);
    report.json["evidence"] = "acknowledgements";
    report.json["rule_satisfied"] = report.is_success;
    add_holders(membership, holders, "Acknowledged by:", report.json, rows);
    rows.push_back({"Evidence:", report.is_success
                                     ? "the log records these acknowledgements, which satisfy the rule"
                                     : "FAILED: the acknowledgements in the log do not satisfy the rule"});
  } else if (audit.is_log_trimmed()) {
    report.json["evidence"] = "trimmed";
    rows.push_back({"Evidence:", "no reachable node retains that part of the log"});
  } else if (epochs.size() > 1) {
    report.json["evidence"] = "recovery";
    report.json["recovery_epoch"] = get_number(epochs[1].epoch);
    rows.push_back(
        {"Evidence:",
         fmt::format("among the epoch's last writes; the recovery that started epoch {} kept it ({})",
                     epochs[1].epoch, epochs[1].cause)});
  } else {
    report.json["evidence"] = "current_state";
    add_holders(membership, select_standbys([&](std::size_t index) {
                  // The log of a node in an older epoch is void at that LSN.
                  const consensus::NodeView& node = state.get_node(membership[index].name);
                  const bool is_current =
                      node.is_reachable() && node.status().epoch() == audit.epoch() &&
                      !state.get_member(node.name())
                           .condition.find_fault(
                               {NodeFault::kSiteConflict, NodeFault::kLogConflict, NodeFault::kUnregistered});
                  return is_current ? node.status().flushed_lsn() : 0;
                }),
                "Now flushed on:", report.json, rows);
    rows.push_back({"Evidence:", "among the latest writes; the next write will record its acknowledgements"});
  }
}

}  // namespace

Result<node::AuditResponse> choose_audit(const ClusterState& state,
                                         const std::vector<Result<node::AuditResponse>>& audits) {
  const consensus::History history(state.view.record());
  // The LSNs differ if a node has a reservation, but not yet its end.
  const auto rank_audit = [](const node::AuditResponse& audit) {
    return std::tuple(audit.lsn(), audit.acked_lsns_size(), !audit.is_log_trimmed());
  };
  const node::AuditResponse* best = nullptr;
  for (std::size_t index = 0; index < audits.size(); ++index) {
    const std::string& name = (*state.membership)[index].name;
    const Result<node::AuditResponse>& audit = audits[index];
    if (!audit || !audit->is_found() || state.get_member(name).condition.has_fault(NodeFault::kLogConflict))
      continue;
    const auto validity = history.check_position({Epoch{audit->epoch()}, Lsn{audit->lsn()}});
    if (validity == consensus::History::Validity::kFuture) {
      return make_error("{} has the transfer in epoch {}, but the record has epoch {}; run the command again",
                        name, audit->epoch(), history.get_last_epoch());
    }
    if (validity == consensus::History::Validity::kValid &&
        (best == nullptr || rank_audit(*audit) > rank_audit(*best))) {
      best = &*audit;
    }
  }
  if (best != nullptr) return *best;

  const auto primary_index = state.membership->find_index(state.view.serving_primary());
  if (!primary_index || (audits[*primary_index] && audits[*primary_index]->is_found()))
    return make_error("{}", kUnconfirmedAbsenceMessage);
  return audits[*primary_index];
}

Result<Report> run_audit(const ClusterClient& client, const ClusterState& monitor_state,
                         const std::string& transfer_id) {
  SITELOG_RETURN_IF_ERROR(node::check_transfer_id(transfer_id));
  const Result<ClusterState> state = update_state(monitor_state, fetch_node_states(client));
  SITELOG_RETURN_IF_ERROR(state);
  SITELOG_RETURN_IF_ERROR(confirm_history(client, *state));
  node::NodeRequest request;
  request.mutable_audit()->set_transfer_id(transfer_id);
  const auto audits =
      map_in_parallel(state->view.record().configuration().members(), [&](const consensus::Member& member) {
        return client.call_member(member, request, kAuditTimeout).map([](const node::NodeResponse& response) {
          return response.audit();
        });
      });
  const Result<node::AuditResponse> audit = choose_audit(*state, audits);
  SITELOG_RETURN_IF_ERROR(audit);
  if (!audit->is_found()) SITELOG_RETURN_IF_ERROR(check_primary_continuity(client, *state));
  return report_audit(*state, transfer_id, *audit);
}

Result<Report> report_audit(const ClusterState& state, const std::string& transfer_id,
                            const node::AuditResponse& audit) {
  Report report{.json = {{"id", transfer_id}, {"found", audit.is_found()}}, .is_success = audit.is_found()};
  if (!audit.is_found()) {
    report.text = fmt::format("Transfer {} is absent so far. TRANSFER.RESOLVE makes that final.\n",
                              make_printable(transfer_id));
    return report;
  }
  const consensus::ClusterRecord& record = state.view.record();
  const std::vector<EpochView> epochs = consensus::list_epochs(record);
  const auto entry = std::ranges::find(epochs, Epoch{audit.epoch()}, &EpochView::epoch);
  if (entry == epochs.end() || entry->configuration == nullptr)
    return make_error("the transfer's epoch {} is not in the record of epoch {}; run the command again",
                      audit.epoch(), record.epoch());
  const Result<Membership> membership = Membership::parse(*entry->configuration);
  if (!membership) return tl::unexpected(membership.error());

  const std::string primary(entry->primary);
  const std::string position = format_position({Epoch{audit.epoch()}, Lsn{audit.lsn()}});
  const std::string time = audit.unix_time_us() == 0 ? "" : format_unix_time(audit.unix_time_us() / 1000);
  report.json.update({{"status", audit.status()},
                      {"position", position},
                      {"epoch", audit.epoch()},
                      {"time", make_optional_string(time)},
                      {"primary", primary},
                      {"rule", membership->get_rule().format()},
                      {"standbys", Json::array()}});
  std::vector<TableRow> rows{{"Transfer:", transfer_id}, {"Status:", audit.status()},
                             {"Position:", position},    {"Time:", time.empty() ? "unknown" : time},
                             {"Primary:", primary},      {"Rule:", membership->get_rule().format()}};
  add_evidence(state, {entry, epochs.end()}, *membership, audit, report, rows);
  report.text = format_table(rows);
  return report;
}

}  // namespace sitelog::admin
