#include "admin/reports/history.h"

#include <fmt/ranges.h>

#include <optional>
#include <set>

#include "admin/epoch_confirmation.h"
#include "consensus/record/epoch_list.h"

namespace sitelog::admin {
namespace {

using MissingNodes = std::optional<std::set<std::string>>;

// Returns the members whose data the rebuilds between the two epochs lacked; nullopt without such a rebuild.
MissingNodes find_missing_nodes(const consensus::ClusterRecord& record, Epoch previous_epoch, Epoch epoch) {
  MissingNodes names;
  for (const consensus::RecordRebuild& rebuild : record.rebuilds()) {
    if (Epoch{rebuild.fence_epoch()} <= previous_epoch || Epoch{rebuild.fence_epoch()} > epoch) continue;
    if (!names) names.emplace();
    names->insert(rebuild.missing_nodes().begin(), rebuild.missing_nodes().end());
  }
  return names;
}

std::string describe_rebuild(const MissingNodes& missing_nodes) {
  if (!missing_nodes) return "";
  if (missing_nodes->empty()) return "store rebuild; ";
  return fmt::format("POSSIBLE LOSS: store rebuild without proven data of {}; ",
                     fmt::join(*missing_nodes, ", "));
}

}  // namespace

Result<Report> report_history(const ClusterState& state) {
  Json epochs = Json::array();
  std::vector<TableRow> rows{{"EPOCH", "TIME", "PRIMARY", "START LSN", "RULE", "CAUSE"}};
  Epoch previous_epoch{};
  for (const consensus::EpochView& entry : consensus::list_epochs(state.view.record())) {
    const consensus::Configuration* configuration = entry.configuration;
    if (configuration == nullptr)
      return make_error("the record has no configuration for epoch {}", entry.epoch);
    const std::string& rule =
        configuration->is_site_loss_rule_active() ? configuration->site_loss_rule() : configuration->rule();
    Json members = Json::array();
    for (const consensus::Member& member : configuration->members()) {
      members.push_back({{"name", member.name()}, {"site", member.site()}, {"ack", member.ack_level()}});
    }
    const MissingNodes missing_nodes = find_missing_nodes(state.view.record(), previous_epoch, entry.epoch);
    previous_epoch = entry.epoch;
    const std::string time = format_unix_time(entry.unix_time_ms);
    epochs.push_back({{"epoch", get_number(entry.epoch)},
                      {"time", time},
                      {"primary", entry.primary},
                      {"start_lsn", entry.start_lsn.get_offset()},
                      {"cause", entry.cause},
                      {"forced", entry.is_forced},
                      {"rebuilt", missing_nodes.has_value()},
                      {"missing_nodes", missing_nodes.value_or(std::set<std::string>())},
                      {"rule", rule},
                      {"site_loss_rule_active", configuration->is_site_loss_rule_active()},
                      {"members", members}});
    rows.push_back({fmt::to_string(get_number(entry.epoch)), time, std::string(entry.primary),
                    fmt::to_string(entry.start_lsn.get_offset()), rule,
                    fmt::format("{}{}{}", entry.is_forced ? "FORCED: " : "", describe_rebuild(missing_nodes),
                                entry.cause)});
  }
  return Report{{{"epochs", epochs}}, format_table(rows)};
}

Result<Report> run_history(const ClusterClient& client, const ClusterState& state) {
  const Result<> confirmation = confirm_history(client, state);
  return report_history(state).map([&](Report report) {
    report.is_success = confirmation.has_value();
    report.json["warnings"] = Json::array();
    if (!confirmation) {
      report.json["warnings"].push_back(confirmation.error().message);
      report.text += fmt::format("Warning: {}.\n", confirmation.error().message);
    }
    return report;
  });
}

}  // namespace sitelog::admin
