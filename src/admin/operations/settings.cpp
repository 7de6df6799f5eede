#include "admin/operations/settings.h"

#include "admin/operations/operations.h"
#include "admin/reports/setting_differences.h"
#include "base/system.h"
#include "base/text.h"
#include "consensus/record/cluster_settings.h"

namespace sitelog::admin {
namespace {

// Unset keeps payloads forever.
std::optional<Duration> get_retention(const consensus::Configuration& configuration) {
  config::Config config;
  consensus::apply_cluster_settings(configuration, config);
  return config.storage.payload_retention;
}

Result<config::Settings> parse_assignments(const std::vector<std::string>& assignments) {
  config::Settings settings;
  for (const std::string& assignment : assignments) {
    const std::size_t separator_index = assignment.find('=');
    if (separator_index == std::string::npos)
      return make_error(R"(expected KEY=VALUE, got "{}")", make_printable(assignment));
    const std::string key = assignment.substr(0, separator_index);
    if (!settings.emplace(key, assignment.substr(separator_index + 1)).second)
      return make_error(R"("{}" is set twice)", make_printable(key));
  }
  return settings;
}

Result<Lsn> fetch_expiry_lsn(const ClusterClient& client, const ClusterState& state,
                             std::optional<Duration> retention) {
  if (!retention) return Lsn{};
  const auto primary_index = state.membership->find_index(state.view.serving_primary());
  if (!primary_index)
    return make_error("only a primary can tell what would be erased: {}", state.view.reason());
  node::NodeRequest request;
  request.mutable_find_expiry_lsn()->set_retention_ns(std::chrono::nanoseconds(*retention).count());
  return client.call_member(state.membership->get_member(*primary_index), request, kProbeTimeout)
      .map([](const node::NodeResponse& response) { return Lsn{response.expiry_lsn()}; });
}

}  // namespace

Report report_settings(const ClusterState& state) {
  config::Settings settings = consensus::get_cluster_settings(state.view.record().configuration());
  settings.emplace(config::kSilenceTimeoutKey, settings["timeouts.failure_timeout"]);
  Report report;
  std::vector<TableRow> rows{{"KEY", "VALUE"}};
  for (const std::string_view key : config::kClusterKeys) {
    const std::string& value = settings[std::string(key)];
    report.json["settings"][std::string(key)] = make_optional_string(value);
    rows.push_back(
        {std::string(key), value.empty() ? "not in the record until every member is running" : value});
  }
  report.text = format_table(rows);
  report.json["differences"] = report_setting_differences(state);
  for (const Json& difference : report.json["differences"])
    report.text += format_table({{"Warning:", difference.at("message").get<std::string>()}});
  return report;
}

Result<consensus::Operation> make_settings_change(const ClusterState& state,
                                                  const std::vector<std::string>& assignments) {
  const Result<config::Settings> changes = parse_assignments(assignments);
  SITELOG_RETURN_IF_ERROR(changes);
  consensus::Configuration configuration = state.view.record().configuration();
  config::Config config;
  SITELOG_RETURN_IF_ERROR(config::set_cluster_settings(*changes, config));
  config::Settings canonical_changes = config::list_settings(config);
  std::erase_if(canonical_changes, [&](const auto& entry) { return !changes->contains(entry.first); });
  consensus::store_cluster_settings(canonical_changes, configuration);
  std::string cause = "settings set";
  for (const auto& [key, value] : canonical_changes) cause += fmt::format(" {}={}", key, value);
  return make_reconfiguration(state, configuration, cause);
}

Result<std::optional<Report>> preview_erasure(const ClusterClient& client, const ClusterState& state,
                                              const consensus::Operation& operation) {
  const std::optional<Duration> old_retention = get_retention(state.view.record().configuration());
  const std::optional<Duration> retention = get_retention(operation.configuration());
  if (!retention || *retention >= old_retention.value_or(Duration::max())) return std::nullopt;
  const Result<Lsn> start_lsn = fetch_expiry_lsn(client, state, old_retention);
  SITELOG_RETURN_IF_ERROR(start_lsn);
  const Result<Lsn> end_lsn = fetch_expiry_lsn(client, state, retention);
  SITELOG_RETURN_IF_ERROR(end_lsn);

  const std::int64_t retention_ms = std::chrono::floor<std::chrono::milliseconds>(*retention).count();
  const std::string time = format_unix_time(std::max<std::int64_t>(get_unix_time_ms() - retention_ms, 0));
  return Report{
      {{"written_before", time},
       {"start_lsn", start_lsn->get_offset()},
       {"end_lsn", end_lsn->get_offset()},
       {"log_bytes", *end_lsn - *start_lsn}},
      format_table(
          {{"Retention:", fmt::format("shortened from {} to {}",
                                      old_retention ? format_duration(*old_retention) : "forever",
                                      format_duration(*retention))},
           {"Erases:", fmt::format("every payload written before {}, on every replica, irreversibly", time)},
           {"Erased at once:",
            fmt::format("the payloads in {} of log, from LSN {} to {}",
                        format_rounded_byte_count(*end_lsn - *start_lsn), *start_lsn, *end_lsn)},
           {"Keeps:", "every transfer's id, accounts, amount and outcome"}})};
}

}  // namespace sitelog::admin
