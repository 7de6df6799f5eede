#include "archive/state/coordinator.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "archive/state/state_changes.h"
#include "base/mutation.h"
#include "base/text.h"

namespace sitelog::archive {
namespace {

constexpr Duration kProgressInterval = 1s;  // The least time between two records that only raise ends.
constexpr Duration kReportTimeout = 1500ms;
constexpr Duration kFirstReportTimeout = 500ms;  // A new primary replaces no uploader before it.
constexpr Duration kSampleInterval = 4s;
constexpr Duration kMaxHealthyLag = 10s;
constexpr Duration kMisconfigurationTimeout = 15s;  // Every node has read a new location's id by then.

// The last one never ends.
LsnRanges list_segments(const log::Log& log) {
  LsnRanges segments;
  for (const auto& [start_lsn, end_lsn] : log.list_segment_ranges()) {
    if (start_lsn < end_lsn) segments.push_back({start_lsn, end_lsn});
  }
  return unite_ranges(segments, {{log.get_start_lsn(), Lsn::max()}});
}

}  // namespace

Coordinator::Coordinator(std::optional<ArchiveState> state, const consensus::ClusterRecord& record,
                         const std::vector<std::string>& sites, const log::Log& log, Lsn commit_lsn,
                         MetaKeyLogger log_meta_key, TimePoint now)
    : log_(log),
      log_meta_key_(std::move(log_meta_key)),
      start_time_(now),
      state_(state ? std::move(*state) : make_initial_state(record, list_segments(log))),
      timeline_(commit_lsn, now),
      now_(now),
      commit_lsn_(commit_lsn) {
  if (!is_on_branch(state_, record)) {
    start_branch(state_, record, list_segments(log));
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
  for (ArchiveEntry& entry : *state_.mutable_archives()) {
    const consensus::LocationReport* location = report.find_location(entry.site());
    if (location != nullptr && !state_.is_stopped()) handle_location_report(node, *location, entry);
  }
  reports_[node] = std::move(report);
}

void Coordinator::handle_location_report(const std::string& node, const consensus::LocationReport& report,
                                         ArchiveEntry& entry) {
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
  if (report.checkpoint_time_ms() > supervision.checkpoint_time_ms) {
    supervision.checkpoint_time_ms = report.checkpoint_time_ms();
    // Otherwise: in an idle cluster no object reaches the checkpoint, so no restore passes unarchived log.
    if (!state_.gaps().empty() || get_start_point(state_).lsn() != 0) log_meta_key_(kArchiveCutKey, "");
  }
  if (report.generation() != state_.generation()) return;
  if (report.has_rewound_end()) {
    spdlog::warn("the archive of site {} has lost its newest objects, and is filled again from LSN {}",
                 entry.site(), report.rewound_end().lsn());
    rewind_entry(state_, entry, report.rewound_end());
    supervision = {};
    log_state();
  } else if (report.end().lsn() > entry.end().lsn()) {
    const Result<> advanced = advance_entry(state_, entry, report.end());
    has_progress_ |= advanced.has_value();
    supervision.error = advanced ? "" : advanced.error().message;
    supervision.unreadable_lsn.reset();
  } else if (!report.upload_error().empty()) {
    supervision.error = fmt::format("{}: {}", node, report.upload_error());
    if (report.has_unreadable_lsn()) supervision.unreadable_lsn = Lsn{report.unreadable_lsn()};
  }
}

void Coordinator::handle_tick(Lsn commit_lsn, std::int64_t log_time_us, TimePoint now) {
  now_ = now;
  commit_lsn_ = commit_lsn;
  log_time_us_ = log_time_us;
  std::erase_if(reports_, [&](const auto& entry) { return now - entry.second.time > kReportTimeout; });
  if (now >= next_sample_time_) {
    next_sample_time_ = now + kSampleInterval;
    old_commit_lsn_ = std::exchange(sampled_commit_lsn_, commit_lsn);
    log_rate_.update(static_cast<double>(commit_lsn.get_offset()), now);
  }
  if (state_.is_stopped()) return;

  timeline_.record_commits(log_, commit_lsn, now);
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
        entry, reports_, old_commit_lsn_, compute_lag(entry.end()) > Duration{}, now_);
    if (uploader == entry.uploader()) continue;
    spdlog::info("{} uploads to the archive of site {}", uploader, entry.site());
    entry.set_uploader(uploader);
    log_state();
  }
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
    if (state_.is_stopped() && !command.is_stopped()) resume_archiving();
    state_.set_is_stopped(command.is_stopped());
  } else if (command.skips_unreadable_log()) {
    SITELOG_RETURN_IF_ERROR(skip_unreadable_log());
  } else {
    return make_error("this node does not support the command");
  }
  log_state();
  return {};
}

// Objects beyond the head may exist that no record mentions. A gap ends after them, so no later object can
// need one of their names.
void Coordinator::resume_archiving() {
  if (!contains_range(list_segments(log_), {Lsn{state_.head().lsn()}, Lsn::max()}))
    skip_log(state_, commit_lsn_);
  timeline_ = WriteTimeline(commit_lsn_, now_);
}

Result<> Coordinator::skip_unreadable_log() {
  for (const ArchiveEntry& entry : state_.archives()) {
    const std::optional<Lsn> lsn = supervisions_[entry.site()].unreadable_lsn;
    if (!lsn || entry.end().lsn() != state_.head().lsn()) continue;
    // Only the start of a segment is known to be a frame boundary.
    const std::optional<log::SegmentInfo> segment = log_.find_segment_from(*lsn);
    const Lsn end_lsn = !segment                    ? commit_lsn_
                        : segment->start_lsn > *lsn ? segment->start_lsn
                                                    : segment->end_lsn;
    skip_log(state_, std::min(end_lsn, commit_lsn_));
    for (auto& [site, supervision] : supervisions_) supervision.unreadable_lsn.reset();
    timeline_ = WriteTimeline(commit_lsn_, now_);
    return {};
  }
  return make_error("no uploader has reported unreadable log after LSN {}, where the archived log ends",
                    state_.head().lsn());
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

std::string Coordinator::find_error(const ArchiveEntry& entry) const {
  const auto node = reports_.find(entry.uploader());
  const auto* location = node == reports_.end() ? nullptr : node->second.find_location(entry.site());
  if (location == nullptr)
    return now_ - start_time_ < kReportTimeout ? "" : "no running node has an [[archive]] table for it";
  if (!location->access_error().empty()) return fmt::format("{}: {}", node->first, location->access_error());
  return compute_lag(entry.end()) == Duration{} ? "" : supervisions_.at(entry.site()).error;
}

consensus::ArchiveStatus Coordinator::make_status() const {
  consensus::ArchiveStatus status;
  *status.mutable_state() = state_;
  if (state_.is_stopped()) return status;
  for (const ArchiveEntry& entry : state_.archives()) {
    consensus::ArchiveHealth& health = *status.add_archives();
    health.set_site(entry.site());
    health.set_lag_ms(to_milliseconds(compute_lag(entry.end())));
    health.set_lag_bytes(commit_lsn_ - Lsn{entry.end().lsn()});
    health.set_error(find_error(entry));
    health.set_checkpoint_time_ms(supervisions_.at(entry.site()).checkpoint_time_ms);
  }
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
    }
    const Supervision& supervision = supervisions_.at(entry.site());
    if (supervision.misconfiguration_timer.has_held_for(kMisconfigurationTimeout))
      add_problem(entry.site(),
                  fmt::format("is unreachable or another location for {}", supervision.misconfigured_node));
    if (supervision.unreadable_lsn) {
      add_problem(entry.site(),
                  fmt::format("waits for the log at LSN {}; if no node or backup has an intact copy, "
                              "run: sitelog archive skip",
                              *supervision.unreadable_lsn));
    }
    if (!entry.location_id().empty() &&
        std::ranges::count(state_.archives(), entry.location_id(), &ArchiveEntry::location_id) > 1)
      add_problem(entry.site(), "is the same location as another site's, so both count as one");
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
