#include "admin/reports/trimmed_log_check.h"

#include <algorithm>
#include <condition_variable>
#include <mutex>
#include <set>
#include <thread>

#include "admin/reports/log_copies.h"
#include "archive/format/stored_log.h"
#include "archive/state/archive_state.h"
#include "base/system.h"
#include "base/text.h"
#include "node/archive/site_locations.h"

namespace sitelog::admin {
namespace {

// A new primary reports the archive only after its first commit.
constexpr Duration kArchiveStatusTimeout = 5s;
constexpr Duration kPollInterval = 100ms;
constexpr Duration kRequestTimeout = 10s;
constexpr Duration kCancellationTimeout = 3s;

struct SearchResult {
  std::uint64_t trimmed_bytes = 0;
  LsnRanges missing_log;
  std::vector<std::string> errors;  // With one, `missing_log` may exist after all.
  LsnRanges retired_log;            // On no node, and given up with the archive's tables.
  std::vector<std::string> incomplete_nodes;
};

// Shared with the threads that scan the locations.
struct Search {
  std::mutex mutex;
  std::condition_variable scan_finished;
  SearchResult result;
  std::set<std::string> pending_sites;
};

Result<ClusterState> wait_for_archive_status(const ClusterClient& client) {
  const TimePoint deadline = get_time() + kArchiveStatusTimeout;
  while (true) {
    Result<ClusterState> state = fetch_initialized_state(client).and_then(
        [&](const ClusterState& view_state) { return update_state(view_state, fetch_node_states(client)); });
    if (!state || !find_archive_evidence(*state).is_unknown() || get_time() >= deadline) return state;
    std::this_thread::sleep_for(kPollInterval);
  }
}

LsnRanges list_log_on_no_node(const ClusterState& state, const consensus::ArchiveEvidence& evidence) {
  const consensus::PayloadCopies copies(evidence);
  LsnRanges ranges = copies.get_archived_log();
  for (const consensus::NodeView& node : state.view.nodes()) {
    const consensus::NodeStatus& status = node.status();
    if (status.flushed_lsn() != 0) ranges = intersect_ranges(ranges, copies.list_trimmed_log(status));
  }
  return ranges;
}

// Returns the nodes whose backfill has yet to copy archived log from `start_lsn` on that only other nodes
// hold. Their digests leave its payloads to the archive.
std::vector<std::string> list_incomplete_nodes(const ClusterState& state,
                                               const consensus::ArchiveEvidence& evidence, Lsn start_lsn) {
  const consensus::PayloadCopies locations(evidence);
  const LsnRanges node_log = subtract_ranges(locations.select_unheld_log({{start_lsn, Lsn::max()}}),
                                             list_log_on_no_node(state, evidence));
  std::vector<std::string> names;
  for (const consensus::NodeView& node : state.view.nodes()) {
    if (node.status().log_health().has_backfill() &&
        !intersect_ranges(node_log, locations.list_trimmed_log(node.status())).empty())
      names.push_back(node.name());
  }
  return names;
}

// Nothing interrupts a request to a hung file system. So each location has a detached thread, and the search
// ends as soon as the others have supplied `missing_log`.
Result<SearchResult> search_locations(const config::Config& config, const archive::ArchiveState& state,
                                      const LsnRanges& missing_log, Duration timeout) {
  if (config.archives.empty()) return make_error("this file has no [[archive]] table");
  const auto locations = node::open_site_locations(config, /*own_site=*/"", kRequestTimeout);
  SITELOG_RETURN_IF_ERROR(locations);
  std::vector<archive::Branch> lineage;
  for (int index = state.branches_size() - 1; index >= 0; --index)
    lineage.push_back(archive::make_branch(state, index));
  std::stop_source stop_source;
  const archive::ScanOptions options{
      .stop_token = stop_source.get_token(),
      .gaps = subtract_ranges({{Lsn{}, Lsn::max()}}, archive::list_object_ranges(state))};
  const LsnRange range{missing_log.front().begin, missing_log.back().end};

  const auto search = std::make_shared<Search>();
  search->result = {count_bytes(missing_log), missing_log};
  std::unique_lock lock(search->mutex);
  for (const archive::SiteLocation& location : *locations) {
    search->pending_sites.insert(location.site);
    std::thread([search, location, options, lineage, range] {
      const Result<LsnRanges> stored_log =
          archive::StoredLogScanner({location.store}, options).list_stored_log(lineage, range);
      const std::lock_guard thread_lock(search->mutex);
      if (stored_log) {
        search->result.missing_log = subtract_ranges(search->result.missing_log, *stored_log);
      } else {
        search->result.errors.push_back(stored_log.error().message);
      }
      search->pending_sites.erase(location.site);
      search->scan_finished.notify_one();
    }).detach();
  }
  search->scan_finished.wait_for(
      lock, timeout, [&] { return search->pending_sites.empty() || search->result.missing_log.empty(); });
  SearchResult result = search->result;
  for (const std::string& site : search->pending_sites)
    result.errors.push_back(fmt::format("the scan of site {} did not finish within --timeout", site));
  stop_source.request_stop();
  search->scan_finished.wait_for(lock, kCancellationTimeout, [&] { return search->pending_sites.empty(); });
  return result;
}

// Looks for `trimmed_log`, which is on no node.
Result<SearchResult> search_archive(const config::Config& config, const consensus::ArchiveEvidence& evidence,
                                    const LsnRanges& trimmed_log, Duration timeout) {
  if (trimmed_log.empty()) return SearchResult{};
  if (evidence.is_unknown()) return make_error("no primary reports what is archived");
  if (evidence.is_retired()) return SearchResult{.retired_log = trimmed_log};
  const archive::ArchiveState& state = evidence.status->state();
  const LsnRanges skipped_log = intersect_ranges(trimmed_log, archive::list_lost_ranges(state));
  const LsnRanges object_log = subtract_ranges(trimmed_log, skipped_log);
  Result<SearchResult> result =
      object_log.empty() ? SearchResult{} : search_locations(config, state, object_log, timeout);
  if (!result) return result;
  if (result->missing_log.empty()) result->errors.clear();
  result->missing_log = unite_ranges(result->missing_log, skipped_log);
  return result;
}

Result<SearchResult> search_trimmed_log(const ClusterClient& client,
                                        const std::vector<ReplicaDigest>& replicas, Duration timeout) {
  Lsn start_lsn = Lsn::max();
  for (const auto& [name, digest] : replicas) {
    if (digest) start_lsn = std::min(start_lsn, Lsn{digest->first_archived_payload_lsn()});
  }
  if (start_lsn == Lsn::max()) return SearchResult{};
  const Result<ClusterState> state = wait_for_archive_status(client);
  SITELOG_RETURN_IF_ERROR(state);
  const consensus::ArchiveEvidence evidence = find_archive_evidence(*state);
  const LsnRanges missing_log =
      intersect_ranges(list_log_on_no_node(*state, evidence), {{start_lsn, Lsn::max()}});
  Result<SearchResult> result = search_archive(client.get_config(), evidence, missing_log, timeout);
  if (result) result->incomplete_nodes = list_incomplete_nodes(*state, evidence, start_lsn);
  return result;
}

// Empty if the archive has all of the log.
std::string describe_problem(const Result<SearchResult>& result) {
  if (!result) return "the archived payloads are not verified: " + result.error().message;
  if (result->missing_log.empty()) return "";
  const std::string log = fmt::format("{} of trimmed log between LSN {} and {}",
                                      format_rounded_byte_count(count_bytes(result->missing_log)),
                                      result->missing_log.front().begin, result->missing_log.back().end);
  if (result->errors.empty()) return "no node and no archive location has " + log;
  return fmt::format("it is unknown whether the archive has {}: {}", log, fmt::join(result->errors, "; "));
}

}  // namespace

void add_trimmed_log_check(const ClusterClient& client, const std::vector<ReplicaDigest>& replicas,
                           Duration timeout, bool allows_lost_log, Report& report) {
  const Result<SearchResult> result = search_trimmed_log(client, replicas, timeout);
  const std::string problem = describe_problem(result);
  report.json["trimmed_log_problem"] = make_optional_string(problem);
  if (!problem.empty()) {
    report.text += fmt::format("{}: {}\n", allows_lost_log ? "WARNING" : "FAILED", problem);
    report.is_success &= allows_lost_log;
    report.json["ok"] = report.is_success;
  } else if (result->trimmed_bytes != 0) {
    report.text += fmt::format(
        "The archive has the objects of the {} that every node has trimmed. `sitelog archive verify` checks "
        "their content.\n",
        format_rounded_byte_count(result->trimmed_bytes));
  } else if (!result->retired_log.empty()) {
    report.text +=
        fmt::format("WARNING: no node has {} of trimmed log, whose payloads were given up with the archive\n",
                    format_rounded_byte_count(count_bytes(result->retired_log)));
  }
  if (result && !result->incomplete_nodes.empty()) {
    report.text +=
        fmt::format("FAILED: still copying old payloads that no working archive location holds: {}\n",
                    fmt::join(result->incomplete_nodes, ", "));
    for (const std::string& name : result->incomplete_nodes) {
      Json& names = report.json["unverified_nodes"];
      if (std::ranges::count(names, Json(name)) == 0) names.push_back(name);
    }
    report.json["ok"] = report.is_success = false;
  }
}

}  // namespace sitelog::admin
