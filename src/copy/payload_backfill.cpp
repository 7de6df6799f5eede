#include "copy/payload_backfill.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/mutation.h"
#include "base/timing.h"
#include "copy/missing_log.h"
#include "log/segment_file.h"
#include "store/model/log_deletion.h"

namespace sitelog::replication {
namespace {

constexpr std::size_t kMaxDownloadCount = 4;
// Below this rate there is one download. The others would wait behind it for so long that they count as
// stalled, and request their bytes again from another holder.
constexpr std::uint64_t kMinParallelRate = 1 * kMiB;
// Damaged frames still have intact payloads, but a longer range is likely a lost segment. Otherwise: its
// zeros end the backfill, and nothing keeps the operator from removing the absent member that has the last
// copy.
constexpr std::uint64_t kMaxEarlyDamageBytes = 2 * kMiB;
constexpr Duration kPollInterval = 100ms;
constexpr Duration kIdlePollInterval = 1s;  // While no member has any of the log.
constexpr Duration kPollTimeout = 3s;
constexpr Duration kRetryDelay = 1s;
constexpr Duration kSaveInterval = 1s;
// After a failed save, the file can list log that has arrived, which would hide the loss of that log.
const LsnRanges kUnknownList{{Lsn{}, Lsn::max()}};

LsnRanges parse_valid_ranges(const LogRangeList& list) { return parse_ranges(list).value_or(LsnRanges{}); }

// A range of one byte stands for a frame whose end the holder does not know yet.
LsnRanges list_damaged_log(const Holder& holder) {
  LsnRanges ranges = parse_valid_ranges(holder.offer.value().unrepairable_log());
  std::erase_if(ranges, [](LsnRange range) { return range.end - range.begin == 1; });
  return ranges;
}

// Returns the damaged log of `holder` that is copied only once every member has answered.
LsnRanges list_lost_log(const Holder& holder) {
  LsnRanges ranges = list_damaged_log(holder);
  std::erase_if(ranges, [](LsnRange range) { return range.end - range.begin <= kMaxEarlyDamageBytes; });
  return ranges;
}

}  // namespace

PayloadBackfill::PayloadBackfill(CopyClient& client, Engine& engine, const CopyDisk& disk,
                                 const CopyOrigin& origin, const RepairContext& context, std::string own_name)
    : client_(client),
      disk_(disk),
      origin_(origin),
      context_(context),
      own_name_(std::move(own_name)),
      fetcher_(client.get_host(), engine, disk, context.history_id, holders_,
               std::bind_front(&PayloadBackfill::handle_download, this)) {
  update_missing_log();
  if (is_active()) spdlog::info("{} bytes of old log remain to be copied", count_bytes(needed_log_));
}

// Without an expected rate, another site is used only for what this one lacks or fails to deliver.
void PayloadBackfill::set_peers(std::vector<CopyPeer> peers, const std::string& own_site) {
  const auto remote_peers =
      std::ranges::stable_partition(peers, [&](const CopyPeer& peer) { return peer.site() == own_site; });
  const std::size_t local_count = peers.size() - remote_peers.size();
  holders_.set_sources({.peers = std::move(peers), .initial_count = local_count, .own_site = own_site});
}

std::vector<Holder*> PayloadBackfill::list_holders() {
  std::vector<Holder*> holders;
  for (const CopyPeer& peer : holders_.get_sources().peers) holders.push_back(&holders_.get_holder(peer));
  return holders;
}

// A store that does not open is at LSN 0, so it needs everything.
LsnRanges PayloadBackfill::list_needed_log(const store::StorageState& state,
                                           std::uint64_t recent_bytes) const {
  const LsnRange recent_log{Lsn{state.position.lsn - Lsn{recent_bytes}}, Lsn::max()};
  return intersect_ranges(missing_log_, unite_ranges(store::list_required_ranges(state), {recent_log}));
}

void PayloadBackfill::update_missing_log() {
  missing_log_ = origin_.log.get_missing_ranges();
  const store::StorageState state = origin_.get_applied_state();
  applied_lsn_ = state.position.lsn;
  // A member that still has archived log may have no evidence that the archive holds it.
  needed_log_ = unite_ranges(list_needed_log(state, state.archive.hold_lsn ? 0 : origin_.min_log_bytes),
                             intersect_ranges(missing_log_, store::list_undeletable_log(state, {})));
  missing_payloads_ = list_needed_log(state, /*recent_bytes=*/0);
}

void PayloadBackfill::forget_unneeded_log() {
  // With the applied state: a range expires, the list is saved without it, and a crash restores a store that
  // requires it. The gap then counts as damage, of which no member has a copy.
  const store::StorageState state =
      is_mutated("forget_log_before_store_flush") ? origin_.get_applied_state() : origin_.get_durable_state();
  const LsnRanges trimmed_log = trimmed_log_ ? trimmed_log_->ranges : LsnRanges{};
  const LsnRanges kept_log =
      unite_ranges(list_needed_log(state, /*recent_bytes=*/0), subtract_ranges(needed_log_, trimmed_log));
  LsnRanges ranges = missing_log_;
  if (std::erase_if(ranges, [&](LsnRange range) { return !overlaps_range(kept_log, range); }) == 0) return;
  origin_.log.set_missing_ranges(ranges);
  update_missing_log();
}

void PayloadBackfill::save_if_changed() {
  const bool is_delayed = (is_active() || saved_log_ == kUnknownList) && get_time() < save_time_;
  if (is_saving_ || saved_log_ == missing_log_ || is_delayed) return;
  is_saving_ = true;
  save_time_ = get_time() + kSaveInterval;
  saved_log_ = missing_log_;
  client_.get_host().run_job(
      [this, ranges = missing_log_] {
        return save_missing_log(disk_.file_system, origin_.directory / "log", ranges);
      },
      [this](const Result<>& saved) {
        is_saving_ = false;
        if (!saved) {
          spdlog::warn("cannot save the list of missing payloads yet: {}", saved.error().message);
          saved_log_ = kUnknownList;
        }
        if (saved_log_.value().empty()) spdlog::info("the copy of the old log is complete");
      });
}

void PayloadBackfill::handle_tick(std::string_view pause_reason) {
  if (is_active() || saved_log_) save_if_changed();
  if (!is_active() && fetcher_.is_idle()) return;
  pause_reason_ = pause_reason;
  fetcher_.set_paused(!pause_reason.empty());
  if (get_time() >= update_time_) {
    update_time_ = get_time() + kPollInterval;
    update_missing_log();
    // The trimmed ranges are kept until this store has applied what may have made the member trim them.
    std::optional<TrimmedLog> trimmed_log = find_trimmed_log();
    if (trimmed_log && trimmed_log_ && trimmed_log->member == trimmed_log_->member)
      trimmed_log_->ranges = intersect_ranges(trimmed_log_->ranges, trimmed_log->ranges);
    if (!trimmed_log || !trimmed_log_ || trimmed_log->member != trimmed_log_->member ||
        trimmed_log_->ranges.empty())
      trimmed_log_ = std::move(trimmed_log);
    if (fetcher_.is_idle()) forget_unneeded_log();
    rate_.update(static_cast<double>(make_progress().copied_bytes()), get_time());
    start_downloads();
  }
  for (Holder* holder : list_holders()) {
    const Duration interval = is_offered_ || !holder->offer ? kPollInterval : kIdlePollInterval;
    if (!holder->is_polling && get_time() - holder->poll_time >= interval) poll_holder(*holder);
  }
  fetcher_.update_downloads();
}

void PayloadBackfill::poll_holder(Holder& holder) {
  CopyRequest request;
  *request.mutable_history_id() = context_.history_id;
  *request.mutable_backfill_poll()->mutable_needed_log() = encode_ranges(needed_log_);
  holder.is_polling = true;
  holder.poll_time = get_time();
  client_.send_request(
      holder.peer.name(), std::move(request), kPollTimeout, [this, &holder](Result<CopyOffer> reply) {
        holder.is_polling = false;
        holder.has_poll_result = true;
        holder.offer = reply ? std::optional(std::move(*reply)) : std::nullopt;
        if (holder.offer) holder.log_ranges = parse_valid_ranges(holder.offer->log_ranges());
        if (!holder.offer || !holder.offer->has_backfill()) {
          peer_progress_.erase(holder.peer.name());
          return;
        }
        const PeerProgress current{holder.offer->backfill().copied_bytes(), get_time()};
        PeerProgress& progress = peer_progress_.emplace(holder.peer.name(), current).first->second;
        progress.has_stalled |= get_time() - progress.change_time >= kLinkStallTimeout;
        if (std::exchange(progress.copied_bytes, current.copied_bytes) != current.copied_bytes)
          progress.change_time = get_time();
      });
}

// Returns the needed log that no member offers, although a complete one has passed it, or every member has.
std::optional<PayloadBackfill::TrimmedLog> PayloadBackfill::find_trimmed_log() {
  LsnRanges ranges = needed_log_;
  LsnRanges unavailable_log = needed_log_;
  bool have_all_answered = true;
  const Holder* complete_holder = nullptr;
  bool have_all_passed = true;
  for (const Holder* holder : list_holders()) {
    if (!holder->has_poll_result) return std::nullopt;
    const bool has_passed = holder->offer && !holder->offer->lacks_intact_store() && is_active() &&
                            Lsn{holder->offer->end_lsn()} >= missing_log_.back().end;
    have_all_passed &= has_passed;
    have_all_answered &= holder->offer.has_value();
    if (!holder->offer) continue;
    ranges = subtract_ranges(ranges, holder->log_ranges);
    unavailable_log =
        subtract_ranges(unavailable_log, subtract_ranges(holder->log_ranges, list_lost_log(*holder)));
    if (complete_holder == nullptr && has_passed && !holder->offer->has_backfill()) complete_holder = holder;
  }
  is_offered_ = (have_all_answered ? ranges : unavailable_log) != needed_log_;
  if (ranges.empty()) return std::nullopt;
  if (complete_holder != nullptr)
    return TrimmedLog{complete_holder->peer.name(), Lsn{complete_holder->offer.value().end_lsn()}, ranges};
  // No store supersedes this one, but the log that it does not require is gone.
  return have_all_passed ? std::optional(TrimmedLog{.end_lsn = Lsn::max(), .ranges = ranges}) : std::nullopt;
}

std::string PayloadBackfill::find_superseding_member() const {
  const bool is_superseded = trimmed_log_ && !is_offered_ && applied_lsn_ >= trimmed_log_->end_lsn &&
                             !intersect_ranges(trimmed_log_->ranges, missing_payloads_).empty();
  return is_superseded ? trimmed_log_->member : "";
}

// Returns the log that need not cross the link for this node. Of the members of a site that lack a range, the
// one with the lowest name fetches it, unless it has stalled.
LsnRanges PayloadBackfill::list_log_of_own_site() {
  LsnRanges ranges;
  for (const Holder* holder : list_holders()) {
    if (holder->peer.site() != holders_.get_sources().own_site || is_mutated("backfill_across_link")) break;
    if (!holder->has_poll_result) return {{Lsn{}, Lsn::max()}};
    if (!holder->offer) continue;
    ranges = unite_ranges(ranges, subtract_ranges(holder->log_ranges, list_damaged_log(*holder)));
    if (!holder->offer->has_backfill()) continue;
    const PeerProgress& peer = peer_progress_.at(holder->peer.name());
    if (get_time() - peer.change_time >= kLinkStallTimeout) continue;
    const BackfillProgress& progress = holder->offer->backfill();
    const bool is_relay = holder->peer.name() < own_name_ && !peer.has_stalled;
    ranges =
        unite_ranges(ranges, parse_valid_ranges(is_relay ? progress.missing_log() : progress.downloads()));
  }
  return ranges;
}

void PayloadBackfill::start_downloads() {
  if (!pause_reason_.empty() || !context_.is_on_history) return;
  if (get_time() >= retry_time_) failed_log_.clear();
  const std::size_t max_count = get_bytes_per_second() >= kMinParallelRate ? kMaxDownloadCount : 1;
  const LsnRanges site_log = list_log_of_own_site();
  // That node can resume with the newest segments, so this one then starts at the other end of each offer.
  const bool has_stalled_relay = std::ranges::any_of(list_holders(), [&](const Holder* holder) {
    const auto peer = peer_progress_.find(holder->peer.name());
    return holder->peer.site() == holders_.get_sources().own_site && holder->peer.name() < own_name_ &&
           peer != peer_progress_.end() && peer->second.has_stalled;
  });
  const bool have_all_answered =
      std::ranges::all_of(list_holders(), [](const Holder* holder) { return holder->offer.has_value(); });
  LsnRanges intact_log;
  // A frame that no member has intact is copied as it is, because its other payloads are still readable.
  for (const bool is_damaged : {false, true}) {
    for (const Holder* holder : list_holders()) {
      if (!holder->offer) continue;
      const LsnRanges damaged_log = list_damaged_log(*holder);
      intact_log = unite_ranges(intact_log, subtract_ranges(holder->log_ranges, damaged_log));
      LsnRanges ranges = is_damaged
                             ? subtract_ranges(damaged_log, intact_log)
                             : subtract_ranges(parse_valid_ranges(holder->offer->segments()), damaged_log);
      if (!have_all_answered) ranges = subtract_ranges(ranges, list_lost_log(*holder));
      ranges = subtract_ranges(intersect_ranges(ranges, missing_log_), fetcher_.list_segment_downloads());
      if (holder->peer.site() != holders_.get_sources().own_site) ranges = subtract_ranges(ranges, site_log);
      if (!has_stalled_relay) std::ranges::reverse(ranges);
      for (const LsnRange range : ranges) {
        if (fetcher_.list_segment_downloads().size() >= max_count) return;
        if (overlaps_range(needed_log_, range) && !overlaps_range(failed_log_, range))
          start_download(range, is_damaged);
      }
    }
  }
}

void PayloadBackfill::start_download(LsnRange range, bool is_damaged) {
  FrameCheck check{.accepts_damage = is_damaged};
  // A holder whose `log/` was rolled back has intact frames that a later epoch has voided.
  if (!is_mutated("backfill_void_frames")) check.is_on_history = context_.is_on_history;
  if (is_damaged) damaged_downloads_ = unite_ranges(damaged_downloads_, {range});
  fetcher_.start_download(make_byte_range(range),
                          origin_.directory / "log" / log::format_segment_name({range.begin, range.end}),
                          std::move(check));
}

void PayloadBackfill::handle_download(const ByteRange& range, const FileWriter::Outcome& outcome) {
  const LsnRange segment{Lsn{range.offset()}, Lsn{range.offset() + outcome.kept_bytes}};
  const bool is_damaged = overlaps_range(damaged_downloads_, segment);
  damaged_downloads_ =
      subtract_ranges(damaged_downloads_, {{segment.begin, segment.begin + range.byte_count()}});
  if (outcome.kept_bytes != 0) {
    origin_.log.insert_missing_segment(segment);
    copied_bytes_ += outcome.kept_bytes;
    update_missing_log();
    if (is_damaged) {
      spdlog::error("copying the damaged log from lsn={} to lsn={}, because no member can repair it",
                    segment.begin, segment.end);
      origin_.log.report_damage(segment.begin);
    }
  }
  const std::string error = outcome.status ? "" : outcome.status.error().message;
  if (!error.empty()) {
    if (failed_log_.empty()) retry_time_ = get_time() + kRetryDelay;
    failed_log_ = unite_ranges(failed_log_, {{segment.end, segment.end + 1}});
  }
  if (std::exchange(last_error_, error) != error && !error.empty())
    spdlog::warn("the copy of the old log at lsn={} will be retried: {}", segment.end, error);
  start_downloads();
}

std::string PayloadBackfill::describe_blocker() const {
  if (!pause_reason_.empty()) return pause_reason_;
  return is_offered_ ? last_error_ : "no reachable member has them";
}

BackfillProgress PayloadBackfill::make_progress() const {
  BackfillProgress progress;
  *progress.mutable_missing_log() = encode_ranges(missing_log_);
  *progress.mutable_downloads() = encode_ranges(fetcher_.list_segment_downloads());
  progress.set_copied_bytes(copied_bytes_ + fetcher_.count_written_bytes(Lsn::max()));
  return progress;
}

}  // namespace sitelog::replication
