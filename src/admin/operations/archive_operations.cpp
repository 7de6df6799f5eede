#include "admin/operations/archive_operations.h"

#include <fmt/ranges.h>

#include "archive/format/archive_reader.h"
#include "archive/state/archive_state.h"
#include "base/system.h"
#include "node/archive/site_locations.h"

namespace sitelog::admin {
namespace {

constexpr Duration kCommandTimeout = 15s;
constexpr Duration kRequestTimeout = 2s;
constexpr Duration kCountTimeout = 10s;

struct DiscardedLog {
  std::optional<archive::BranchId> branch;
  Lsn end_lsn;
  archive::Locations locations;  // Those that answered.
  std::uint64_t transaction_count = 0;
  std::int64_t first_time_us = 0;
  std::int64_t last_time_us = 0;
  std::vector<std::string> errors;
};

Result<> find_branch_end(const std::shared_ptr<archive::ObjectStore>& store,
                         const consensus::ClusterRecord& record, DiscardedLog& discarded) {
  const Result<std::vector<archive::BranchId>> branches = archive::list_branches({store});
  SITELOG_RETURN_IF_ERROR(branches);
  for (const archive::BranchId& branch : *branches) {
    if (branch.cluster_id != record.cluster_id() || branch.epoch != consensus::find_last_branch_epoch(record))
      continue;
    const Result<Lsn> end_lsn = archive::find_last_log_object(*store, branch);
    SITELOG_RETURN_IF_ERROR(end_lsn);
    discarded.branch = branch;
    discarded.end_lsn = std::max(discarded.end_lsn, *end_lsn);
    discarded.locations.push_back(store);
  }
  return {};
}

Result<> count_transactions(Lsn start_lsn, DiscardedLog& discarded) {
  if (!discarded.branch) return {};
  archive::ArchiveReader reader(discarded.locations, *discarded.branch);
  const TimePoint deadline = get_time() + kCountTimeout;
  for (Lsn lsn = start_lsn; lsn < discarded.end_lsn;) {
    if (get_time() > deadline) return make_error("the count stopped at LSN {} of {}", lsn, discarded.end_lsn);
    const Result<std::vector<log::Frame>> frames = reader.read_frames(lsn, archive::kMaxObjectLogBytes);
    SITELOG_RETURN_IF_ERROR(frames);
    for (const log::Frame& frame : *frames) {
      const Result<archive::FrameContent> content = archive::inspect_frame(frame);
      SITELOG_RETURN_IF_ERROR(content);
      lsn = frame.get_end_lsn();
      if (content->client_write_count == 0) continue;
      discarded.last_time_us = frame.get_header().unix_time_us;
      if (discarded.transaction_count == 0) discarded.first_time_us = discarded.last_time_us;
      discarded.transaction_count += content->client_write_count;
    }
  }
  return {};
}

DiscardedLog find_discarded_log(const config::Config& config, const consensus::ClusterRecord& record,
                                Lsn start_lsn) {
  DiscardedLog discarded;
  const auto record_error = [&](const Error& error) { discarded.errors.push_back(error.message); };
  const auto locations = node::open_site_locations(config, /*own_site=*/"", kRequestTimeout);
  if (!locations) record_error(locations.error());
  for (const archive::SiteLocation& location : locations.value_or(std::vector<archive::SiteLocation>{}))
    std::ignore = find_branch_end(location.store, record, discarded).or_else(record_error);
  std::ignore = count_transactions(start_lsn, discarded).or_else(record_error);
  return discarded;
}

}  // namespace

Result<Report> run_archive_command(const ClusterClient& client, const ClusterState& state,
                                   const consensus::ArchiveCommand& command, const std::string& result_text) {
  if (!state.view.is_writable()) return make_error("the change needs a commit, but {}", state.view.reason());
  const Result<std::size_t> index = state.find_member_index(state.view.serving_primary());
  SITELOG_RETURN_IF_ERROR(index);
  node::NodeRequest request;
  *request.mutable_archive_command() = command;
  SITELOG_RETURN_IF_ERROR(client.call_member(state.membership->get_member(*index), request, kCommandTimeout));
  return Report{{{"committed", true}, {"result", result_text}}, result_text + "\n"};
}

void add_discarded_archive_commits(const config::Config& config, const consensus::ClusterRecord& record,
                                   Lsn start_lsn, Report& report) {
  if (config.archives.empty()) return;
  const DiscardedLog discarded = find_discarded_log(config, record, start_lsn);
  const std::string branch = discarded.branch ? archive::format_branch_id(*discarded.branch) : "";
  report.json["discarded_archive_commits"] = {
      {"transaction_count", discarded.transaction_count},
      {"complete", discarded.errors.empty()},
      {"branch", make_optional_string(branch)},
      {"start_lsn", start_lsn.get_offset()},
      {"end_lsn", std::max(start_lsn, discarded.end_lsn).get_offset()},
      {"errors", discarded.errors}};
  std::vector<std::string> parts;
  if (discarded.transaction_count != 0) {
    parts.push_back(fmt::format("{}, from {} to {}; branch {} keeps them, from LSN {} to {}",
                                discarded.transaction_count, format_unix_time(discarded.first_time_us / 1000),
                                format_unix_time(discarded.last_time_us / 1000), branch, start_lsn,
                                discarded.end_lsn));
  }
  if (!discarded.errors.empty())
    parts.push_back(fmt::format("{}UNKNOWN: {}", parts.empty() ? "" : "whether there are more is ",
                                fmt::join(discarded.errors, "; ")));
  if (parts.empty()) parts.emplace_back("none");
  report.text += fmt::format("Archived transactions that are discarded: {}.\n", fmt::join(parts, "; "));
}

}  // namespace sitelog::admin
