#include "admin/history.h"

#include "consensus/record/epoch_list.h"

namespace sitelog::admin {

Result<Report> report_history(const ClusterState& state) {
  Json epochs = Json::array();
  std::vector<TableRow> rows{{"EPOCH", "TIME", "PRIMARY", "START LSN", "RULE", "CAUSE"}};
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
    const std::string time = format_unix_time(entry.unix_time_ms);
    epochs.push_back({{"epoch", get_number(entry.epoch)},
                      {"time", time},
                      {"primary", entry.primary},
                      {"start_lsn", entry.start_lsn.get_offset()},
                      {"cause", entry.cause},
                      {"forced", entry.is_forced},
                      {"rule", rule},
                      {"site_loss_rule_active", configuration->is_site_loss_rule_active()},
                      {"members", members}});
    rows.push_back({fmt::to_string(get_number(entry.epoch)), time, std::string(entry.primary),
                    fmt::to_string(entry.start_lsn.get_offset()), rule,
                    fmt::format("{}{}", entry.is_forced ? "FORCED: " : "", entry.cause)});
  }
  return Report{{{"epochs", epochs}}, format_table(rows)};
}

}  // namespace sitelog::admin
