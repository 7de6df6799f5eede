#include "tools/backup/archive/archive_verification.h"

#include <algorithm>

#include "admin/reports/archive_status.h"
#include "archive/format/verification.h"
#include "archive/state/archive_state.h"
#include "base/text.h"
#include "tools/backup/archive/archived_history.h"

namespace sitelog::admin {
namespace {

archive::ArchiveState fetch_trim_record(const config::Config& config) {
  const ClusterState state = get_or_throw(ClusterClient::create(config).and_then(fetch_current_state));
  if (const consensus::ArchiveStatus* status = find_archive_status(state)) return status->state();
  throw std::runtime_error(
      "no primary reports what the archives must hold. To verify them without the cluster, pass each with "
      "--archive");
}

archive::VerificationOptions make_logged_options(const config::Config& config) {
  const archive::ArchiveState state = fetch_trim_record(config);
  const Lsn head_lsn{state.head().lsn()};
  archive::VerificationOptions options{
      .branch = archive::get_last_branch_id(state),
      .head = archive::ChainPoint{head_lsn, archive::decode_chain(state.head().chain())},
      .gaps = subtract_ranges({{Lsn{}, Lsn::max()}}, archive::list_object_ranges(state)),
      .is_archiving = !state.is_stopped()};
  // Otherwise: a location that is being filled passes without any log, although the nodes rely on it.
  const std::uint64_t min_due_lsn = state.is_stopped() ? state.head().lsn() : state.archived_lsn();
  for (const config::ArchiveConfig& table : config.archives) {
    const archive::ArchiveEntry* entry = archive::find_entry(state, table.site);
    options.due_lsns.emplace_back(std::max(min_due_lsn, entry == nullptr ? 0 : entry->end().lsn()));
  }
  return options;
}

}  // namespace

Report verify_archive(const config::Config& config, const LocationArguments& arguments,
                      const std::string& branch, bool should_repair) {
  const archive::Locations locations = open_locations(arguments, config.archives);
  archive::VerificationOptions options = arguments.urls.empty() && branch.empty()
                                             ? make_logged_options(config)
                                             : archive::VerificationOptions{choose_branch(locations, branch)};
  options.should_repair = should_repair;
  const archive::VerificationReport result = get_or_throw(archive::verify_archive(locations, options));

  Report report{{{"branch", archive::format_branch_id(options.branch)},
                 {"start_lsn", result.start_lsn.get_offset()},
                 {"end_lsn", result.end_lsn.get_offset()},
                 {"has_logged_hash", options.head.has_value()},
                 {"object_count", result.object_count},
                 {"byte_count", result.byte_count},
                 {"problems", Json::array()},
                 {"restorable_ranges", Json::array()}}};
  for (const archive::ObjectProblem& problem : result.problems) {
    report.json["problems"].push_back({{"url", make_optional_string(problem.url)},
                                       {"object", problem.subject},
                                       {"description", problem.description},
                                       {"is_repaired", problem.is_repaired},
                                       {"is_unreadable", problem.is_unreadable}});
    const char* const verdict = problem.is_repaired     ? "Repaired"
                                : problem.is_unreadable ? "UNREADABLE"
                                                        : "DAMAGED";
    report.text += fmt::format("{}: {}{}{}: {}\n", verdict, problem.subject,
                               problem.url.empty() ? "" : " in ", problem.url, problem.description);
    report.is_success &= problem.is_repaired;
  }
  for (const auto& [url, cuts] : result.restorable_cuts) {
    if (cuts.empty()) report.text += fmt::format("{} restores nothing.\n", url);
    for (const LsnRange range : cuts) {
      report.json["restorable_ranges"].push_back(
          {{"url", url}, {"first_lsn", range.begin.get_offset()}, {"last_lsn", range.end.get_offset()}});
      report.text += fmt::format("{} restores from LSN {} to LSN {}.\n", url, range.begin, range.end);
    }
  }
  report.text += fmt::format(
      "Verified {} objects ({}) of branch {}, with the log from LSN {} to LSN {}.\n{}", result.object_count,
      format_rounded_byte_count(result.byte_count), archive::format_branch_id(options.branch),
      result.start_lsn, result.end_lsn,
      options.head ? ""
                   : "The cluster was not asked, so the loss of the newest objects would go unnoticed.\n");
  return report;
}

}  // namespace sitelog::admin
