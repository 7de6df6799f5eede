#include "copy/log_repairer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/encoding.h"
#include "base/mutation.h"
#include "base/timing.h"
#include "copy/damage_markers.h"
#include "copy/damaged_frames.h"

namespace sitelog::replication {
namespace {

constexpr std::size_t kReadBytes = 256 * kKiB;
constexpr std::size_t kSegmentsPerVerification = 4;  // A repair and a shutdown wait for that job.
constexpr std::uint64_t kFailuresPerVerification = 10;
constexpr std::uint64_t kUnrepairableFailureCount = 3;
constexpr Duration kFetchTimeout = 60s;
constexpr Duration kRetryDelay = 1s;

}  // namespace

LogRepairer::LogRepairer(CopyHost& host, Engine& engine, log::Log& log, const RepairContext& context,
                         env::FileSystem& file_system, std::filesystem::path marker_directory)
    : host_(host),
      engine_(engine),
      log_(log),
      context_(context),
      file_system_(file_system),
      marker_directory_(std::move(marker_directory)),
      saved_lsns_(get_or_throw(list_damage_markers(file_system, marker_directory_, log.list_segments()))) {
  create_spare_damage_marker(file_system_, marker_directory_);
  // A rebuild may have replaced the log, and so its segment boundaries.
  for (const Lsn lsn : saved_lsns_) {
    const std::optional<log::SegmentInfo> segment = log_.find_segment(lsn);
    if (!segment || is_mutated("forget_log_damage")) continue;
    damages_[segment->start_lsn] = {segment->start_lsn, "it was reported before the restart"};
    reported_lsns_.insert(segment->start_lsn);
  }
}

std::optional<LogRepairer::Damage> LogRepairer::find_damage(Lsn from_lsn) const {
  const std::uint64_t truncation_count = log_.get_truncation_count();
  const Lsn end_lsn = log_.find_segment(from_lsn).value_or(log::SegmentInfo{}).end_lsn;
  for (Lsn lsn = from_lsn; lsn < end_lsn;) {
    const Result<Lsn> verified_lsn = log_.verify_frames(lsn, kReadBytes);
    if (!verified_lsn) {
      if (!log_.find_segment(lsn)) break;
      return Damage{lsn, verified_lsn.error().message, truncation_count};
    }
    lsn = *verified_lsn;
  }
  return std::nullopt;
}

std::optional<Lsn> LogRepairer::Damage::find_lsn_from(Lsn min_lsn) const {
  const auto range = std::ranges::upper_bound(ranges, min_lsn, {}, &store::LsnRange::end);
  return range == ranges.end() ? std::nullopt : std::optional(std::max(range->begin, min_lsn));
}

std::vector<Lsn> LogRepairer::list_unrepairable_lsns(Lsn end_lsn) const {
  std::vector<Lsn> lsns;
  for (const auto& [start_lsn, damage] : damages_) {
    if (damage.failure_count >= kUnrepairableFailureCount && damage.lsn < end_lsn) lsns.push_back(damage.lsn);
  }
  return lsns;
}

LsnRanges LogRepairer::list_unrepairable_ranges(Lsn end_lsn) const {
  LsnRanges ranges;
  for (const Lsn lsn : list_unrepairable_lsns(end_lsn)) {
    // Otherwise: a standby's log ends after the first damaged frame, as inside an unreadable block, and it
    // asks for the next one for ever instead of copying a checkpoint.
    const Damage& damage = std::prev(damages_.upper_bound(lsn))->second;
    if (damage.ranges.empty() || is_mutated("trim_only_first_bad_frame")) {
      ranges.push_back({lsn, lsn + 1});
    } else {
      std::ranges::copy(intersect_ranges(damage.ranges, {{Lsn{}, end_lsn}}), std::back_inserter(ranges));
    }
  }
  return ranges;
}

std::optional<Lsn> LogRepairer::find_last_unrepairable_lsn(Lsn end_lsn) const {
  const LsnRanges ranges = list_unrepairable_ranges(end_lsn);
  return ranges.empty() ? std::nullopt : std::optional(Lsn{ranges.back().end.get_offset() - 1});
}

std::optional<Lsn> LogRepairer::find_damaged_lsn(Lsn min_lsn) const {
  for (const auto& [start_lsn, damage] : damages_) {
    if (damage.truncation_count != log_.get_truncation_count()) continue;
    if (damage.lsn >= min_lsn) return damage.lsn;
    // Otherwise: an unreadable block holds a committed frame and the primary's only copy of the next one. The
    // block is only replaced whole, so `damage.lsn` stays below the commit LSN, and no standby advances.
    if (const std::optional<Lsn> lsn = damage.find_lsn_from(min_lsn); lsn && !is_mutated("hide_later_damage"))
      return lsn;
  }
  return std::nullopt;
}

std::optional<Lsn> LogRepairer::find_missing_lsn(Lsn min_lsn) const {
  for (const auto& [start_lsn, damage] : damages_) {
    if (!damage.missing_lsn || damage.truncation_count != log_.get_truncation_count()) continue;
    if (*damage.missing_lsn >= min_lsn) return damage.missing_lsn;
    // Otherwise: an applied frame without a copy hides a later damaged one, which the node goes on reporting
    // as verified, and a recovery waits for ever to copy it. With `min_lsn` instead, a forced promotion gives
    // up the intact frames between the two.
    if (const std::optional<Lsn> lsn = damage.find_lsn_from(min_lsn))
      return is_mutated("skip_intact_frames") ? min_lsn : lsn;
  }
  return std::nullopt;
}

void LogRepairer::handle_tick() {
  if (!is_saving_) {
    // A truncation may have replaced the damaged frame by intact ones.
    for (const auto& [start_lsn, damage] : damages_) {
      if (damage.truncation_count != log_.get_truncation_count() && !verifying_lsns_.contains(start_lsn))
        reported_lsns_.insert(start_lsn);
    }
    for (const Lsn start_lsn : log_.take_damage_reports()) {
      if (!damages_.contains(start_lsn)) reported_lsns_.insert(start_lsn);
    }
    save_markers();
  }
  if (fetch_) return receive_frames();
  start_next_step();
}

// Reports are saved too, because a fetch can delay their verification until the scrubber has moved on.
void LogRepairer::save_markers() {
  std::set<Lsn> start_lsns = reported_lsns_;
  start_lsns.insert(verifying_lsns_.begin(), verifying_lsns_.end());
  for (const auto& [start_lsn, damage] : damages_) start_lsns.insert(start_lsn);
  is_saving_ = start_lsns != saved_lsns_ || (save_retry_time_ && *save_retry_time_ <= host_.get_time());
  if (!is_saving_) return;
  saved_lsns_ = start_lsns;
  host_.run_job(
      [this, start_lsns] { return save_damage_markers(file_system_, marker_directory_, start_lsns); },
      [this](const Result<>& result) {
        if (!result && !save_retry_time_)
          spdlog::error("cannot record the damage of the log yet: {}", result.error().message);
        save_retry_time_ = result ? std::nullopt : std::optional(host_.get_time() + kRetryDelay);
        is_saving_ = false;
        start_next_step();
      });
}

// A verification waits for the save, so that the node never shows damage that a crash would make it forget.
void LogRepairer::start_next_step() {
  if (is_busy_ || is_saving_) return;
  if (!reported_lsns_.empty()) return confirm_reports();
  start_repair();
}

void LogRepairer::start_repair() {
  const auto get_repair_time = [this](const auto& entry) {  // A marker's segment is verified first.
    return reported_lsns_.contains(entry.first) ? TimePoint::max() : entry.second.retry_time;
  };
  const auto next = std::ranges::min_element(damages_, {}, get_repair_time);
  is_busy_ = context_.is_on_history && next != damages_.end() && get_repair_time(*next) <= host_.get_time();
  if (!is_busy_) return;
  // Otherwise: one zeroed block covers an applied frame that no member has, and the next one, which a member
  // has. The node never reports that one again, and only a forced promotion that gives it up ends the wait.
  const Damage& damage = next->second;
  const bool skips_applied_frames = damage.missing_lsn && damage.lsn < applied_lsn_ &&
                                    damage.failure_count % 2 == 1 &&
                                    !is_mutated("repair_only_first_bad_frame");
  const Lsn lsn = skips_applied_frames ? damage.find_lsn_from(applied_lsn_).value_or(damage.lsn) : damage.lsn;
  const Lsn end_lsn = log_.find_segment(lsn).value_or(log::SegmentInfo{}).end_lsn;
  if (lsn >= end_lsn || next->second.truncation_count != log_.get_truncation_count())
    return handle_failure(next->first, "the log was trimmed or truncated");
  fetch_ =
      Fetch{.start_lsn = next->first,
            .target_lsn = std::min(end_lsn, lsn + kReadBytes + env::kBlockBytes),
            .max_lsn = end_lsn,
            .truncation_count = log_.get_truncation_count(),
            .fetcher = std::make_unique<FrameFetcher>(host_, engine_, log_, context_, lsn,
                                                      Priority::kBackground, [this] { receive_frames(); }),
            .deadline = host_.get_time() + kFetchTimeout};
  receive_frames();
}

void LogRepairer::confirm_reports() {
  is_busy_ = true;
  while (!reported_lsns_.empty() && verifying_lsns_.size() < kSegmentsPerVerification)
    verifying_lsns_.insert(reported_lsns_.extract(reported_lsns_.begin()));
  const auto find_damages = [this, lsns = verifying_lsns_] {
    DamageMap damages;
    for (const Lsn start_lsn : lsns) {
      if (std::optional<Damage> damage = find_damage(start_lsn))
        damages.emplace(start_lsn, std::move(*damage));
    }
    return damages;
  };
  host_.run_job(find_damages, [this](DamageMap damages) {
    for (const auto& [start_lsn, damage] : damages)
      spdlog::error("the log is damaged at lsn={}: {}", damage.lsn, damage.description);
    for (const Lsn start_lsn : std::exchange(verifying_lsns_, {})) damages_.erase(start_lsn);
    damages_.merge(damages);
    start_repair();
  });
}

void LogRepairer::receive_frames() {
  Fetch& fetch = fetch_.value();
  const bool had_frames = !fetch.frames.empty();
  std::ranges::move(fetch.fetcher->take_frames(fetch.target_lsn), std::back_inserter(fetch.frames));
  if (!had_frames && !fetch.frames.empty()) {
    // The failed read covered kReadBytes or the first frame, and an unreadable block is only replaced whole.
    fetch.target_lsn =
        std::clamp(fetch.frames.front().get_end_lsn() + env::kBlockBytes, fetch.target_lsn, fetch.max_lsn);
    return receive_frames();
  }
  if (fetch.fetcher->get_lsn() < fetch.target_lsn && !fetch.fetcher->have_all_sources_failed() &&
      host_.get_time() < fetch.deadline)
    return;
  if (fetch.frames.empty()) {
    handle_failure(fetch.start_lsn, std::string(kNoIntactCopyReason), fetch.fetcher->get_lsn());
  } else {
    write_frames(fetch);
  }
  fetch_.reset();
}

void LogRepairer::write_frames(const Fetch& fetch) {
  const Lsn lsn = fetch.frames.front().get_lsn();
  const Lsn end_lsn = fetch.frames.back().get_end_lsn();
  // An unreadable block is only replaced whole, so the first frame also needs those in its last block.
  const std::uint64_t last_block_index =
      (fetch.frames.front().get_end_lsn() - fetch.start_lsn - 1) / env::kBlockBytes;
  const bool lacks_frame =
      end_lsn < fetch.max_lsn && (end_lsn - fetch.start_lsn) / env::kBlockBytes == last_block_index;
  host_.run_job(
      [this, lsn, frames = fetch.frames, truncation_count = fetch.truncation_count] {
        // The frames may be uncommitted. After a truncation they would overwrite those of a later epoch.
        return log_.repair_frames(frames, truncation_count).map([&] { return find_damage(lsn); });
      },
      [=, this, start_lsn = fetch.start_lsn](Result<std::optional<Damage>> remainder) {
        if (!remainder) return handle_failure(start_lsn, remainder.error().message);
        if (*remainder && (*remainder)->lsn == lsn) {
          return lacks_frame ? handle_failure(start_lsn, std::string(kNoIntactCopyReason), end_lsn)
                             : handle_failure(start_lsn, "the disk did not keep the repair");
        }
        spdlog::info("repaired the log from lsn={} to lsn={}", lsn, end_lsn);
        if (*remainder) {
          damages_[start_lsn] = std::move(**remainder);
        } else {
          damages_.erase(start_lsn);
          ++repaired_segment_count_;
          log_.report_damage(start_lsn);  // Its reports were ignored during the repair.
        }
        start_repair();
      });
}

// Only the name of the segment before a trimmed gap records that gap. Once that segment is lost, its
// predecessor extends across the gap. Otherwise: the repair asks for the trimmed log for ever.
Result<> LogRepairer::restore_trimmed_gap(Lsn missing_lsn) {
  const std::optional<log::SegmentInfo> segment = log_.find_segment(missing_lsn);
  if (!segment || !was_trimmed_ || !was_trimmed_({missing_lsn, segment->end_lsn})) return {};
  const Result<env::FileStatus> status = file_system_.get_file_status(segment->path);
  SITELOG_RETURN_IF_ERROR(status);
  // The file ends there, so no stored frame is given up.
  if (status->byte_count > align_up(missing_lsn - segment->start_lsn, env::kBlockBytes)) return {};
  return log_.trim_segment_end(missing_lsn);
}

// Trimming, or a truncation of uncommitted log, can have removed the damaged frame.
void LogRepairer::handle_failure(Lsn start_lsn, const std::string& reason, std::optional<Lsn> missing_lsn) {
  const Damage damage = damages_.at(start_lsn);
  const auto verify_again = [this, start_lsn, damage, missing_lsn] {
    if (const Result<> restored = missing_lsn ? restore_trimmed_gap(*missing_lsn) : Result<>{}; !restored)
      spdlog::debug("cannot check for trimmed log at lsn={}: {}", *missing_lsn, restored.error().message);
    const bool is_due =
        damage.failure_count % kFailuresPerVerification == 0 || !log_.find_segment(damage.lsn);
    std::optional<Damage> current = is_due ? find_damage(start_lsn) : damage;
    if (!is_due || !current) return current;
    current->ranges = find_damaged_frames(log_, current->lsn, Lsn::max());
    return current;
  };
  host_.run_job(verify_again, [=, this](const std::optional<Damage>& current) {
    is_busy_ = false;
    damages_.erase(start_lsn);
    if (!current) return;
    if (damage.repair_error != reason)
      spdlog::error("cannot repair the log at lsn={} yet: {}", current->lsn, reason);
    damages_[start_lsn] = {current->lsn,
                           current->description,
                           current->truncation_count,
                           reason,
                           damage.failure_count + 1,
                           host_.get_time() + kRetryDelay,
                           current->ranges,
                           current->lsn == damage.lsn ? missing_lsn : std::nullopt};
  });
}

}  // namespace sitelog::replication
