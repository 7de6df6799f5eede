#include "archive/state/coordinator.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "archive/state/state_changes.h"
#include "base/mutation.h"
#include "base/text.h"
#include "consensus/record/feature_level.h"

namespace sitelog::archive {
namespace {

constexpr Duration kProgressInterval = 1s;  // The least time between two records that only raise ends.
constexpr Duration kReportTimeout = 1500ms;
constexpr Duration kFirstReportTimeout = 500ms;  // A new primary replaces no uploader before it.
constexpr Duration kSampleInterval = 4s;
constexpr Duration kMaxHealthyLag = 10s;
constexpr Duration kMisconfigurationTimeout = 15s;  // Every node has read a new location's id by then.

// Another member may have the log that this one is still copying.
LsnRanges list_expected_log(const log::Log& log) {
  const LsnRanges missing_log = log.get_missing_ranges();
  return unite_ranges(missing_log, list_stored_ranges(log));
}

// Empty if there is no problem.
std::string describe_checkpoints(const consensus::CheckpointReport& report) {
  const std::string cause = report.error().empty() ? "" : ": " + report.error();
  if (!report.has_restorable_lsn())
    return "cannot restore the newest writes until it has a new checkpoint" + cause;
  return report.lacks_older_checkpoint() ? "is being filled, and lacks an older checkpoint" + cause : "";
}

}  // namespace

Coordinator::Coordinator(std::optional<ArchiveState> state, const consensus::ClusterRecord& record,
                         const std::vector<std::string>& sites, const log::Log& log, Lsn commit_lsn,
                         MetaKeyLogger log_meta_key, TimePoint now)
    : log_(log),
      log_meta_key_(std::move(log_meta_key)),
      start_time_(now),
      feature_level_(consensus::get_feature_level(record)),
      state_(state ? std::move(*state) : make_initial_state(record, list_expected_log(log))),
      timeline_(commit_lsn, now),
      gap_planner_(record, reports_),
      now_(now),
      commit_lsn_(commit_lsn) {
  if (!state || get_last_branch_id(state_).cluster_id != record.cluster_id())
    gap_planner_.expect_initial_gaps(commit_lsn);
  if (!is_on_branch(state_, record)) {
    start_branch(state_, record, list_expected_log(log));
    spdlog::info("the archive continues as branch {}", format_branch_id(get_last_branch_id(state_)));
  }
  if (!sites.empty()) set_sites(state_, sites);
  for (const ArchiveEntry& entry : state_.archives()) supervisions_.try_emplace(entry.site());
  if (!state_.is_stopped() || !sites.empty()) log_state();
}

void Coordinator::handle_report(const std::string& node, NodeReport report) {
  // Otherwise: an uploader that has not seen a forced promotion reports an end on the discarded history.
  if (Epoch{report.report.branch_epoch()} != get_last_branch_id(state_).epoch &&
      !is_mutated("accept_report_of_other_branch"))
    return;
  const NodeReport& stored_report = reports_[node] = std::move(report);
  if (state_.is_stopped()) return;
  for (ArchiveEntry& entry : *state_.mutable_archives()) {
    if (const auto* location = stored_report.find_location(entry.site()))
      handle_location_report(node, *location, entry);
  }
}

void Coordinator::handle_location_report(const std::string& node, const consensus::LocationReport& report,
                                         ArchiveEntry& entry) {
  if (const consensus::MissingObject& missing = report.missing_object();
      report.has_missing_object() && missing.generation() == state_.generation() &&
      missing.location_id() == entry.location_id() && missing.rewound_end().lsn() < entry.end().lsn())
    return rewind_location(node, missing.rewound_end(), entry);
  if (node != entry.uploader() || !report.is_uploader() || report.location_id().empty()) return;
  Supervision& supervision = supervisions_[entry.site()];
  if (report.location_id() != entry.location_id()) {
    if (!entry.location_id().empty())
      spdlog::warn("the archive of site {} is another location now, and counts once it is filled",
                   entry.site());
    set_location_id(state_, entry, report.location_id());
    supervision = {};
    return log_state();
  }
  handle_checkpoint_report(report, supervision);
  if (report.generation() != state_.generation()) return;
  if (report.has_rewound_end()) {
    rewind_location(node, report.rewound_end(), entry);
  } else if (report.end().lsn() > entry.end().lsn()) {
    const Result<> advanced = advance_entry(state_, entry, report.end());
    has_progress_ |= advanced.has_value();
    supervision.error = advanced ? "" : advanced.error().message;
  } else if (!report.upload_error().empty()) {
    supervision.error = fmt::format("{}: {}", node, report.upload_error());
    if (report.has_unreadable_lsn() && report.end().lsn() == entry.end().lsn())
      gap_planner_.record_failure(state_, entry, node, report);
  }
}

void Coordinator::handle_checkpoint_report(const consensus::LocationReport& report,
                                           Supervision& supervision) {
  const std::int64_t old_time_ms = supervision.checkpoints ? supervision.checkpoints->time_ms() : 0;
  if (report.has_checkpoints() && report.checkpoints().generation() == state_.generation()) {
    supervision.checkpoints = report.checkpoints();
  } else if (!report.has_checkpoints() && report.checkpoint_time_ms() != 0) {
    // Release 0.4.0 reports only the time, so nothing is known of the earlier LSNs.
    supervision.checkpoints.emplace().set_time_ms(report.checkpoint_time_ms());
    supervision.checkpoints->set_restorable_lsn(report.end().lsn());
  }
  // Otherwise: in an idle cluster no object reaches the checkpoint, so no restore passes unarchived log.
  if (supervision.checkpoints && supervision.checkpoints->time_ms() != old_time_ms &&
      (!state_.gaps().empty() || get_start_point(state_).lsn() != 0 ||
       !supervision.checkpoints->has_restorable_lsn()))
    log_meta_key_(kArchiveCutKey, "");
}

void Coordinator::rewind_location(const std::string& node, const ArchivePoint& end, ArchiveEntry& entry) {
  spdlog::warn("{} found that the archive of site {} has lost objects, so it is filled again from LSN {}",
               node, entry.site(), end.lsn());
  rewind_entry(state_, entry, end);
  supervisions_[entry.site()] = {};
  log_state();
}

void Coordinator::handle_new_gap() {
  timeline_ = WriteTimeline(commit_lsn_, now_);
  for (auto& [site, supervision] : supervisions_) {
    if (supervision.checkpoints) supervision.checkpoints->clear_restorable_lsn();
  }
}

void Coordinator::handle_tick(Lsn commit_lsn, std::int64_t log_time_us, TimePoint now) {
  now_ = now;
  commit_lsn_ = commit_lsn;
  const bool has_new_log_time = std::exchange(log_time_us_, log_time_us) != log_time_us;
  std::erase_if(reports_, [&](const auto& entry) { return now - entry.second.time > kReportTimeout; });
  if (now >= next_sample_time_) {
    next_sample_time_ = now + kSampleInterval;
    old_commit_lsn_ = std::exchange(sampled_commit_lsn_, commit_lsn);
    log_rate_.update(static_cast<double>(commit_lsn.get_offset()), now);
  }
  if (state_.is_stopped()) return;

  // Log time stays that of the last epoch until this one has logged a frame, such as its first trim record.
  if (has_new_log_time && now - start_time_ < kMaxHealthyLag) {
    for (const ArchiveEntry& entry : state_.archives())
      timeline_.record_earlier_writes(log_, entry.end(), log_time_us, now);
  }
  gap_planner_.remove_outdated_failures(state_);
  if (gap_planner_.add_absent_gaps(state_)) {
    spdlog::warn("the archive has a gap, because no member has some of the log below LSN {}", commit_lsn);
    handle_new_gap();
    log_state();
  }
  timeline_.record_commits(log_, commit_lsn, now);
  for (const auto& [name, node] : reports_) {
    if (!node.report.has_stop_lsn()) continue;
    timeline_.request_cut(Lsn{node.report.stop_lsn()}, now);
    next_progress_time_ = now;
  }
  if (timeline_.take_due_cut(now)) log_meta_key_(kArchiveCutKey, "");
  const auto slowest = std::ranges::min_element(state_.archives(), {},
                                                [](const ArchiveEntry& entry) { return entry.end().lsn(); });
  if (slowest != state_.archives().end()) timeline_.forget_writes(Lsn{slowest->end().lsn()});
  if (now - start_time_ >= kFirstReportTimeout) assign_uploaders();
  for (const ArchiveEntry& entry : state_.archives()) check_node_access(entry);
  if (has_progress_ && now >= next_progress_time_) log_state();
}

void Coordinator::assign_uploaders() {
  for (ArchiveEntry& entry : *state_.mutable_archives()) {
    const std::string uploader = supervisions_[entry.site()].selector.choose_uploader(
        entry, reports_, gap_planner_.list_unable_members(state_, entry), old_commit_lsn_,
        compute_lag(entry.end()) > Duration{}, now_);
    // Two nodes' stores share no chunk, so only the node that began a checkpoint can continue it.
    std::string checkpoint_uploader;
    for (const std::string& node : {entry.uploader(), entry.checkpoint_uploader()}) {
      if (node != uploader && is_uploading_checkpoint(node, entry.site()) &&
          feature_level_ >= FeatureLevel::kVerifiedCopies)
        checkpoint_uploader = node;
    }
    if (uploader == entry.uploader() && checkpoint_uploader == entry.checkpoint_uploader()) continue;
    if (uploader != entry.uploader())
      spdlog::info("{} uploads to the archive of site {}", uploader, entry.site());
    entry.set_uploader(uploader);
    entry.set_checkpoint_uploader(checkpoint_uploader);
    log_state();
  }
}

bool Coordinator::is_uploading_checkpoint(const std::string& node, const std::string& site) const {
  const auto* location = reports_.contains(node) ? reports_.at(node).find_location(site) : nullptr;
  return location != nullptr && location->is_uploading_checkpoint();
}

// Such as a directory that each host has on its own disk. Otherwise only a failed read would reveal it.
void Coordinator::check_node_access(const ArchiveEntry& entry) {
  const auto node = std::ranges::find_if(reports_, [&](const NodeReports::value_type& candidate) {
    const consensus::LocationReport* location = candidate.second.find_location(entry.site());
    return candidate.second.site == entry.site() &&
           (location == nullptr || !location->access_error().empty() ||
            location->location_id() != entry.location_id());
  });
  Supervision& supervision = supervisions_[entry.site()];
  supervision.misconfigured_node = node == reports_.end() ? "" : node->first;
  supervision.misconfiguration_timer.update(node != reports_.end() && find_error(entry).empty(), now_);
}

Result<> Coordinator::apply_command(const consensus::ArchiveCommand& command) {
  if (command.has_only_site()) {
    if (!command.only_site().empty() && find_entry(state_, command.only_site()) == nullptr)
      return make_error(R"(no archive is in site "{}")", command.only_site());
    state_.set_only_site(command.only_site());
  } else if (command.has_is_stopped()) {
    if (state_.is_stopped() && !command.is_stopped()) {
      timeline_ = WriteTimeline(commit_lsn_, now_);
      gap_planner_.expect_gap_of_stop(commit_lsn_);
      if (gap_planner_.add_absent_gaps(state_)) handle_new_gap();
    }
    state_.set_is_stopped(command.is_stopped());
  } else if (command.skips_unreadable_log()) {
    if (state_.is_stopped()) return make_error("archiving is stopped; run: sitelog archive start");
    SITELOG_RETURN_IF_ERROR(gap_planner_.skip_unreadable_log(
        state_, {command.destroyed_nodes().begin(), command.destroyed_nodes().end()}, log_, commit_lsn_));
    handle_new_gap();
  } else {
    return make_error("this node does not support the command");
  }
  log_state();
  return {};
}

void Coordinator::log_state() {
  state_.set_sequence(state_.sequence() + 1);
  state_.set_archived_lsn(std::max(state_.archived_lsn(), find_hold_point(state_).lsn()));
  std::string coverage;
  store::append_archive_coverage(coverage, make_coverage(state_));
  log_meta_key_(store::kArchiveCoverageKey, std::move(coverage));
  log_meta_key_(kArchiveStateKey, state_.SerializeAsString());
  has_progress_ = false;
  next_progress_time_ = now_ + kProgressInterval;
}

Duration Coordinator::compute_lag(const ArchivePoint& end) const {
  return state_.is_stopped() ? Duration{} : timeline_.compute_lag(end, log_time_us_, now_);
}

bool Coordinator::is_location_reachable(const ArchiveEntry& entry) const {
  return std::ranges::any_of(reports_, [&](const NodeReports::value_type& node) {
    const consensus::LocationReport* location = node.second.find_location(entry.site());
    return location != nullptr && location->access_error().empty() &&
           location->location_id() == entry.location_id();
  });
}

std::string Coordinator::find_error(const ArchiveEntry& entry) const {
  // A stopped archive has no uploader, but still holds the trimmed payloads.
  if (state_.is_stopped()) return is_location_reachable(entry) ? "" : "no node finds it";
  const auto node = reports_.find(entry.uploader());
  const auto* location = node == reports_.end() ? nullptr : node->second.find_location(entry.site());
  if (location == nullptr)
    return now_ - start_time_ < kReportTimeout ? "" : "no running node has an [[archive]] table for it";
  if (!location->access_error().empty()) return fmt::format("{}: {}", node->first, location->access_error());
  const bool is_behind = compute_lag(entry.end()) > Duration{} || entry.end().lsn() < state_.head().lsn();
  return is_behind ? supervisions_.at(entry.site()).error : "";
}

// Empty if there is no stall.
std::string Coordinator::describe_stall(const ArchiveEntry& entry) const {
  const std::optional<GapPlanner::Stall> stall = gap_planner_.find_stall(state_, entry);
  if (!stall) return "";
  const std::string text = fmt::format("waits for the log at LSN {}", stall->unreadable_lsn);
  if (!stall->suppliers.empty())
    return fmt::format("{}, which {} may have", text, fmt::join(stall->suppliers, ", "));
  if (!stall->silent_members.empty())
    return fmt::format("{}, which only the unreachable {} may have", text,
                       fmt::join(stall->silent_members, ", "));
  if (stall->has_unread_location) return text + ", which an unreachable location may have";
  return text +
         ", which no node can read; if no backup or copy of the archive has it, run: sitelog archive skip";
}

consensus::ArchiveStatus Coordinator::make_status() const {
  consensus::ArchiveStatus status;
  *status.mutable_state() = state_;
  for (const ArchiveEntry& entry : state_.archives()) {
    consensus::ArchiveHealth& health = *status.add_archives();
    health.set_site(entry.site());
    health.set_error(find_error(entry));
    if (state_.is_stopped()) continue;
    health.set_lag_ms(to_milliseconds(compute_lag(entry.end())));
    health.set_lag_bytes(commit_lsn_ - Lsn{entry.end().lsn()});
    if (const auto& checkpoints = supervisions_.at(entry.site()).checkpoints) {
      health.set_checkpoint_time_ms(checkpoints->time_ms());
      *health.mutable_checkpoints() = *checkpoints;
    }
  }
  if (state_.is_stopped()) return status;
  const ArchivePoint hold_point = find_hold_point(state_);
  status.set_hold_lsn(hold_point.lsn());
  status.set_lag_ms(to_milliseconds(compute_lag(hold_point)));
  status.set_lag_bytes(commit_lsn_ - Lsn{hold_point.lsn()});
  status.set_log_bytes_per_second(log_rate_.get_bytes_per_second());
  const auto fullest = std::ranges::min_element(
      reports_, {}, [](const auto& entry) { return entry.second.report.free_bytes(); });
  if (fullest != reports_.end() && status.log_bytes_per_second() != 0) {
    status.set_fullest_node(fullest->first);
    status.set_seconds_until_full(fullest->second.report.free_bytes() / status.log_bytes_per_second());
  }
  add_problems(status);
  return status;
}

void Coordinator::add_problems(consensus::ArchiveStatus& status) const {
  const auto add_problem = [&](const std::string& site, const std::string& text) {
    status.add_problems(fmt::format("the archive of site {} {}", site, text));
  };
  for (int index = 0; const ArchiveEntry& entry : state_.archives()) {
    const consensus::ArchiveHealth& health = status.archives(index++);
    const Duration lag = std::chrono::milliseconds(health.lag_ms());
    if (!health.error().empty()) {
      add_problem(entry.site(), "fails: " + health.error());
    } else if (entry.end().lsn() < state_.archived_lsn() && state_.only_site().empty()) {
      add_problem(entry.site(), fmt::format("is being filled, and lacks {}",
                                            format_rounded_byte_count(health.lag_bytes())));
    } else if (lag > kMaxHealthyLag) {
      add_problem(entry.site(), fmt::format("lags by {}", format_rounded_duration(lag)));
    } else if (entry.end().lsn() == get_start_point(state_).lsn()) {
      add_problem(entry.site(), "holds no log yet");
    } else if (health.has_checkpoints() && !describe_checkpoints(health.checkpoints()).empty()) {
      add_problem(entry.site(), describe_checkpoints(health.checkpoints()));
    }
    const Supervision& supervision = supervisions_.at(entry.site());
    if (supervision.misconfiguration_timer.has_held_for(kMisconfigurationTimeout))
      add_problem(entry.site(),
                  fmt::format("is unreachable or another location for {}", supervision.misconfigured_node));
    if (const std::string stall = describe_stall(entry); !stall.empty()) add_problem(entry.site(), stall);
    if (!entry.location_id().empty() &&
        std::ranges::count(state_.archives(), entry.location_id(), &ArchiveEntry::location_id) > 1)
      add_problem(entry.site(), "is the same location as another site's, so both count as one");
  }
  // An outage of a location explains every node's error.
  for (const auto& [name, node] : reports_) {
    if (status.problems().empty() && !node.report.trim_error().empty())
      status.add_problems(fmt::format("{} trims no archived log: {}", name, node.report.trim_error()));
  }
  if (state_.only_site().empty() && state_.archives_size() < 2) {
    status.add_problems(
        "no log is trimmed, because only one site has an archive; add another, or run: "
        "sitelog archive set-rule --only-site SITE");
  } else if (!state_.only_site().empty() && find_entry(state_, state_.only_site()) == nullptr) {
    add_problem(state_.only_site(),
                "is required, but not configured; run: sitelog archive set-rule --two-sites");
  }
}

}  // namespace sitelog::archive
