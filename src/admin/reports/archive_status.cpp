#include "admin/reports/archive_status.h"

#include <algorithm>

#include "archive/state/archive_state.h"
#include "base/text.h"
#include "config/settings.h"
#include "consensus/health/payload_copies.h"

namespace sitelog::admin {
namespace {

using consensus::ArchiveStatus;

std::string explain_missing_status(const ClusterState& state) {
  if (state.view.serving_primary().empty()) return "UNKNOWN: no primary is in service";
  return "NOT STARTED: the primary needs [[archive]] tables in its file and a commit; "
         "nodes with such tables trim no log until then";
}

std::string format_lag(std::uint64_t lag_ms) {
  return format_rounded_duration(std::chrono::milliseconds(lag_ms));
}

std::string summarize_status(const ArchiveStatus& status) {
  const consensus::ArchiveState& state = status.state();
  if (state.is_stopped())
    return fmt::format("STOPPED at LSN {} by `sitelog archive stop`", state.head().lsn());
  const std::string holders = state.only_site().empty()
                                  ? "two sites hold"
                                  : fmt::format("WEAKENED: only site {} must hold", state.only_site());
  return fmt::format("{} the log up to LSN {}, {} behind", holders, status.hold_lsn(),
                     format_lag(status.lag_ms()));
}

std::string describe_disks(const ArchiveStatus& status) {
  if (!status.has_seconds_until_full()) return "nothing is being written";
  return fmt::format("without trimming, the disk of {} is full in {} at {}/s", status.fullest_node(),
                     format_rounded_duration(from_seconds(
                         std::min<double>(static_cast<double>(status.seconds_until_full()), 1e9))),
                     format_rounded_byte_count(status.log_bytes_per_second()));
}

// Returns the tables in the file of the entry's uploader if they differ from those of `config`. The entry's
// progress can then be that of another location than `config` names.
std::string find_differing_tables(const ClusterState& state, const config::Config& config,
                                  const consensus::ArchiveEntry& entry) {
  const std::string tables = consensus::get_archive_tables(state.get_node(entry.uploader()).status());
  const bool is_equal = config.archives.empty() ||
                        tables == config::list_settings(config).at(std::string(consensus::kArchiveTablesKey));
  return is_equal ? "" : tables;
}

std::vector<std::string> list_problems(const ClusterState& state, const config::Config& config,
                                       const ArchiveStatus& status) {
  std::vector<std::string> problems(status.problems().begin(), status.problems().end());
  for (const consensus::ArchiveEntry& entry : status.state().archives()) {
    const std::string tables = find_differing_tables(state, config, entry);
    if (tables.empty()) continue;
    problems.push_back(
        fmt::format("the archive of site {} is written by {}, which has other tables than this file: {}",
                    entry.site(), entry.uploader(), tables));
  }
  return problems;
}

Json describe_status(const ClusterState& cluster_state, const ArchiveStatus& status,
                     const config::Config& config) {
  const std::vector<std::string> problems = list_problems(cluster_state, config, status);
  const consensus::ArchiveState& state = status.state();
  Json json{
      {"state", state.is_stopped() ? "stopped" : "running"},
      {"healthy", !state.is_stopped() && problems.empty()},
      {"only_site", make_optional_string(state.only_site())},
      {"branch", archive::format_branch_id(archive::get_last_branch_id(state))},
      {"start_lsn", archive::get_start_point(state).lsn()},
      {"archived_lsn", archive::find_hold_point(state).lsn()},
      {"lag_ms", status.lag_ms()},
      {"lag_bytes", status.lag_bytes()},
      {"seconds_until_full", status.has_seconds_until_full() ? Json(status.seconds_until_full()) : Json()},
      {"fullest_node", make_optional_string(status.fullest_node())},
      {"problems", problems},
      {"archives", Json::array()},
      {"gaps", Json::array()},
      {"branches", Json::array()}};
  for (const consensus::ArchiveEntry& entry : state.archives()) {
    const auto found = std::ranges::find(status.archives(), entry.site(), &consensus::ArchiveHealth::site);
    const auto& health =
        found == status.archives().end() ? consensus::ArchiveHealth::default_instance() : *found;
    const auto table = std::ranges::find(config.archives, entry.site(), &config::ArchiveConfig::site);
    const bool is_url_known =
        table != config.archives.end() && find_differing_tables(cluster_state, config, entry).empty();
    json["archives"].push_back(
        {{"site", entry.site()},
         {"url", is_url_known ? Json(table->url) : Json()},
         {"location_id", make_optional_string(entry.location_id())},
         {"uploader", make_optional_string(entry.uploader())},
         {"end_lsn", entry.end().lsn()},
         {"filling", entry.end().lsn() < state.archived_lsn()},
         {"lag_ms", health.lag_ms()},
         {"lag_bytes", health.lag_bytes()},
         {"checkpoint_time_ms",
          health.checkpoint_time_ms() == 0 ? Json() : Json(health.checkpoint_time_ms())},
         {"error", health.error()}});
  }
  for (const consensus::ArchiveGap& gap : state.gaps())
    json["gaps"].push_back({{"begin_lsn", gap.begin_lsn()}, {"end_lsn", gap.end_lsn()}});
  for (int index = 0; index < state.branches_size(); ++index) {
    const archive::Branch branch = archive::make_branch(state, index);
    json["branches"].push_back({{"branch", archive::format_branch_id(branch.id)},
                                {"fork_lsn", branch.parent ? Json(branch.fork_lsn.get_offset()) : Json()}});
  }
  return json;
}

void add_summary_rows(const ArchiveStatus& status, const Json& json, std::vector<TableRow>& rows) {
  rows.push_back({"Archive:", summarize_status(status)});
  for (const Json& problem : json.at("problems"))
    rows.push_back({"Archive problem:", problem.get<std::string>()});
  if (const LsnRanges lost_log = archive::list_lost_ranges(status.state()); !lost_log.empty()) {
    rows.push_back({"Lost payloads:", fmt::format("`archive skip` gave up {} of log between LSN {} and {}; "
                                                  "only the payloads that a node still has are readable",
                                                  format_rounded_byte_count(count_bytes(lost_log)),
                                                  lost_log.front().begin, lost_log.back().end)});
  }
}

std::string format_archive_table(const Json& archives) {
  std::vector<TableRow> rows{{"SITE", "UPLOADER", "END LSN", "LAG", "CHECKPOINT", "URL"}};
  const auto format_text = [](const Json& text) { return text.is_null() ? "-" : text.get<std::string>(); };
  for (const Json& entry : archives) {
    const Json& checkpoint_time_ms = entry.at("checkpoint_time_ms");
    const char* const absent_checkpoint = entry.at("error").get<std::string>().empty() ? "none" : "unknown";
    rows.push_back({entry.at("site"), format_text(entry.at("uploader")), entry.at("end_lsn").dump(),
                    fmt::format("{}, {}", format_lag(entry.at("lag_ms")),
                                format_rounded_byte_count(entry.at("lag_bytes"))),
                    checkpoint_time_ms.is_null() ? absent_checkpoint : format_unix_time(checkpoint_time_ms),
                    format_text(entry.at("url"))});
  }
  return format_table(rows);
}

}  // namespace

const ArchiveStatus* find_archive_status(const ClusterState& state) {
  const consensus::NodeStatus& primary = state.get_node(state.view.serving_primary()).status();
  return primary.archive().state().branches().empty() ? nullptr : &primary.archive();
}

Report report_archive_status(const ClusterState& state, const config::Config& config) {
  const ArchiveStatus* status = find_archive_status(state);
  if (status == nullptr) {
    const bool is_off = config.archives.empty() && !state.view.serving_primary().empty();
    const std::string reason =
        is_off ? "off: the file has no [[archive]] table" : explain_missing_status(state);
    return {{{"state", is_off ? "off" : "unknown"}, {"healthy", false}, {"problems", Json::array({reason})}},
            format_table({{"Archive:", reason}}),
            /*is_success=*/false};
  }
  Report report{describe_status(state, *status, config)};
  report.is_success = report.json.at("healthy");
  std::vector<TableRow> rows;
  add_summary_rows(*status, report.json, rows);
  if (!status->state().is_stopped()) rows.push_back({"Disks:", describe_disks(*status)});
  for (const Json& branch : report.json.at("branches")) {
    const Json& fork_lsn = branch.at("fork_lsn");
    rows.push_back({"Branch:", fmt::format("{}, {}", branch.at("branch").get<std::string>(),
                                           fork_lsn.is_null()
                                               ? "from LSN " + report.json.at("start_lsn").dump()
                                               : "which leaves the previous one at LSN " + fork_lsn.dump())});
  }
  for (const consensus::ArchiveGap& gap : status->state().gaps())
    rows.push_back({"Gap:", fmt::format("LSN {} to {} is not archived", gap.begin_lsn(), gap.end_lsn())});
  report.text = format_table(rows) + "\n" + format_archive_table(report.json.at("archives"));
  return report;
}

void add_archive_summary(const ClusterState& state, const config::Config& config, Json& json,
                         std::vector<TableRow>& rows) {
  const ArchiveStatus* status = find_archive_status(state);
  json["archive"] =
      status == nullptr && config.archives.empty() ? Json() : report_archive_status(state, config).json;
  if (status == nullptr) {
    if (!config.archives.empty()) rows.push_back({"Archive:", explain_missing_status(state)});
    return;
  }
  add_summary_rows(*status, json.at("archive"), rows);
  if (!status->problems().empty()) rows.push_back({"Disks:", describe_disks(*status)});
}

}  // namespace sitelog::admin
