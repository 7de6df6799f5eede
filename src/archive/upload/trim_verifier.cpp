#include "archive/upload/trim_verifier.h"

#include <algorithm>

#include "base/mutation.h"
#include "base/text.h"

namespace sitelog::archive {
namespace {

constexpr Duration kEvidenceLifetime = 10s;
constexpr Duration kRetryDelay = 1s;
constexpr Duration kRequestLifetime = 5s;  // A node repeats its request each second.
constexpr Duration kErrorTimeout = 15s;
constexpr std::size_t kMaxRequestCount = 1024;
constexpr std::uint64_t kMaxCheckBytes = 512 * kMiB;

}  // namespace

TrimVerifier::TrimVerifier(replication::CopyHost& host, const std::vector<SiteLocation>& locations,
                           std::size_t thread_count)
    : host_(host), thread_count_(thread_count) {
  for (const SiteLocation& location : locations) locations_[location.site].store = location.store;
}

LsnRanges TrimVerifier::list_unverified_ranges(LsnRange segment) {
  // Otherwise: a location has lost an object since it counted, and the nodes delete the only other copy.
  if (is_mutated("trim_without_checking_objects")) return {};
  const std::lock_guard lock(mutex_);
  if (!state_) return {segment};
  LsnRanges ranges = intersect_ranges(list_object_ranges(*state_), {segment});
  const LsnRange held_log{segment.begin, std::min(segment.end, Lsn{find_hold_point(*state_).lsn()})};
  if (!ranges.empty() && ranges.front().begin < held_log.end &&
      (requests_.size() < kMaxRequestCount || requests_.contains(held_log.begin))) {
    Request& request = requests_[held_log.begin];
    if (request.end_lsn != held_log.end) request = {held_log.end};
    request.time = host_.get_time();
    if (is_verified(request)) ranges = subtract_ranges(ranges, {held_log});
  }
  // The store has handed the payloads of lost objects over to the archive, so nothing else keeps them.
  return unite_ranges(ranges, intersect_ranges(list_lost_ranges(*state_), {segment}));
}

bool TrimVerifier::is_verified(const Request& request) const {
  return is_rule_met(*state_, [&](const ArchiveEntry& entry) {
    const auto evidence = request.evidence.find(entry.site());
    return evidence != request.evidence.end() && !entry.location_id().empty() &&
           evidence->second.location_id == entry.location_id() &&
           host_.get_time() < evidence->second.expiry_time;
  });
}

void TrimVerifier::update(std::shared_ptr<const ArchiveState> state) {
  if (!state) return;
  const TimePoint now = host_.get_time();
  const std::lock_guard lock(mutex_);
  if (state_ && state_->generation() != state->generation()) requests_.clear();
  state_ = std::move(state);
  std::erase_if(requests_, [&](const auto& request) { return now - request.second.time > kRequestLifetime; });
  for (const ArchiveEntry& entry : state_->archives()) {
    const auto location = locations_.find(entry.site());
    if (location == locations_.end() || location->second.is_checking) continue;
    if (LsnRanges segments = select_due_segments(entry); !segments.empty())
      start_check(entry, location->second, std::move(segments));
  }
  error_ = find_error();
  error_timer_.update(!error_.empty(), now);
}

LsnRanges TrimVerifier::select_due_segments(const ArchiveEntry& entry) const {
  if (requests_.empty() || (!state_->only_site().empty() && entry.site() != state_->only_site())) return {};
  const LsnRanges uncounted_log =
      intersect_ranges(list_object_ranges(*state_), {{Lsn{entry.end().lsn()}, Lsn::max()}});
  LsnRanges segments;
  for (const auto& [start_lsn, request] : requests_) {
    if (!segments.empty() && request.end_lsn - segments.front().begin > kMaxCheckBytes) break;
    // Only a later request repeats a check, because the segment may be deleted.
    const auto evidence = request.evidence.find(entry.site());
    if ((evidence == request.evidence.end() || request.time >= evidence->second.next_check_time) &&
        !overlaps_range(uncounted_log, {start_lsn, request.end_lsn}) &&
        (segments.empty() || start_lsn >= segments.back().end))
      segments.push_back({start_lsn, request.end_lsn});
  }
  return segments;
}

void TrimVerifier::start_check(const ArchiveEntry& entry, Location& location, LsnRanges segments) {
  location.is_checking = true;
  const LsnRange range{segments.front().begin, segments.back().end};
  host_.run_job(
      [store = location.store, state = state_, location_id = entry.location_id(), range,
       thread_count = thread_count_] {
        return check_objects(*store, location_id, *state, range, thread_count);
      },
      [this, &location, entry, generation = state_->generation(), start_time = host_.get_time(),
       segments = std::move(segments)](const Result<ObjectCheck>& check) {
        location.is_checking = false;
        location.error = check ? "" : make_printable(check.error().message);
        const std::lock_guard lock(mutex_);
        if (generation != state_->generation()) return;
        if (check && check->rewound_end) {
          location.missing_object.emplace().set_generation(generation);
          location.missing_object->set_location_id(entry.location_id());
          *location.missing_object->mutable_rewound_end() = *check->rewound_end;
        }
        const TimePoint now = host_.get_time();
        // It lasts until the next check has ended. Otherwise: two slow locations never count at the same
        // time.
        const Duration lifetime = kEvidenceLifetime + (now - start_time);
        for (const LsnRange segment : segments) {
          const auto request = requests_.find(segment.begin);
          if (request == requests_.end() || request->second.end_lsn != segment.end) continue;
          const bool is_held = check && !overlaps_range(check->missing_log, segment);
          request->second.evidence[entry.site()] = {now + lifetime,
                                                    now + (check ? kEvidenceLifetime / 2 : kRetryDelay),
                                                    is_held ? entry.location_id() : ""};
        }
      });
}

std::string TrimVerifier::find_error() const {
  if (std::ranges::all_of(requests_, [&](const auto& request) { return is_verified(request.second); }))
    return "";
  for (const ArchiveEntry& entry : state_->archives()) {
    if (!state_->only_site().empty() && entry.site() != state_->only_site()) continue;
    const auto location = locations_.find(entry.site());
    if (location == locations_.end())
      return fmt::format("its configuration file has no [[archive]] table for site {}", entry.site());
    if (!location->second.error.empty()) return location->second.error;
    if (location->second.is_checking && !requests_.begin()->second.evidence.contains(entry.site()))
      return fmt::format("its check of {} has not ended", location->second.store->get_url());
  }
  return "";
}

void TrimVerifier::add_findings(consensus::ArchiveReport& report) const {
  if (error_timer_.has_held_for(kErrorTimeout)) report.set_trim_error(error_);
  for (consensus::LocationReport& location_report : *report.mutable_locations()) {
    const auto& missing_object = locations_.at(location_report.site()).missing_object;
    if (missing_object && missing_object->generation() == state_->generation())
      *location_report.mutable_missing_object() = *missing_object;
  }
}

}  // namespace sitelog::archive
