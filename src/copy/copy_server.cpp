#include "copy/copy_server.h"

#include <algorithm>

#include "base/mutation.h"
#include "base/timing.h"
#include "log/segment_file.h"

namespace sitelog::replication {
namespace {

constexpr std::size_t kMaxOfferedSegmentCount = 64;
// Callers repeat the requests that a stalled disk does not answer.
constexpr std::size_t kMaxPendingRequestCount = 1024;

LogRangeList encode_first_ranges(LsnRanges ranges) {
  ranges.resize(std::min(ranges.size(), kMaxOfferedSegmentCount));
  return encode_ranges(ranges);
}

LsnRanges select_overlapping_ranges(LsnRanges ranges, const LsnRanges& other_ranges) {
  std::erase_if(ranges, [&](LsnRange range) { return !overlaps_range(other_ranges, range); });
  return ranges;
}

// The bytes that a deleted or shortened file lacks become zeros. Otherwise: the last holder has lost a
// segment, and every backfill requests it for ever instead of reporting the damage.
Result<SharedBytes> read_remaining_bytes(const Result<std::shared_ptr<env::File>>& file, std::uint64_t offset,
                                         std::size_t byte_count) {
  if (!file && file.error().code != ErrorCode::kNotFound) return tl::unexpected(file.error());
  std::string bytes(file ? log::read_around_bad_blocks(**file, offset, byte_count).get_view() : "");
  bytes.resize(byte_count);
  return SharedBytes(std::move(bytes));
}

}  // namespace

void CopyServer::handle_request(const std::string& caller, const CopyRequest& request,
                                const ReplyHandler& respond) {
  if (!state_.is_on_history)
    return respond(make_error("it is unregistered, or its log conflicts with the cluster record"));
  if (request.history_id() != state_.history_id)
    return respond(make_error("it is empty, or has another cluster id or another last forced promotion"));
  if (!state_.has_claim(request.history_id().claim_tag()))
    return respond(make_error("the caller's epoch is not in its history"));
  if (pending_request_count_ >= kMaxPendingRequestCount)
    return respond(make_error("{} requests are waiting for its disk", kMaxPendingRequestCount));
  ++pending_request_count_;
  const ReplyHandler finish = [this, respond](Result<CopyOffer> reply) {
    --pending_request_count_;
    respond(std::move(reply));
  };
  if (request.has_backfill_poll()) return handle_backfill_poll(request.backfill_poll(), finish);
  handle_poll(caller, request.poll(), finish);
}

std::string CopyServer::find_refusal(const OpenCheckpoint& request) const {
  if (!state_.is_store_intact) return "its store is corrupt or not open";
  // A suspect node may lack log, but what it has applied is committed. After a loss it can be the only
  // source.
  if (!state_.is_trusted && request.is_for_backup()) return "it is unregistered or suspect";
  // Otherwise: the caller gives up a store whose blob files have the last copy of those payloads.
  if (state_.backfill != nullptr && !state_.backfill->get_missing_payloads().empty() &&
      !request.accepts_deferred_log() && !is_mutated("offer_incomplete_checkpoint"))
    return "it lacks old payloads";
  if (state_.is_lagging && !request.is_for_backup()) return "it is catching up";
  return state_.is_space_low ? "it has less than twice min_free_bytes of free disk space" : "";
}

void CopyServer::describe_rebuild(const std::string& caller, const CopyPoll& poll, CopyOffer& offer) {
  offer.set_is_forwarding(true);
  offer.set_remaining_bytes(state_.rebuild->get_remaining_bytes());
  if (poll.open().is_for_backup()) return offer.set_open_error("it is being rebuilt");
  const CopyDirectory* copy = find_forwarded_copy();
  if (copy == nullptr || !copy->progress.has_manifest()) return;
  const CheckpointManifest& manifest = copy->get_manifest();
  offer.set_store_id(manifest.store_id());
  offer.set_end_lsn(manifest.lsn());
  if (poll.has_open() && manifest.lsn() >= poll.open().min_lsn() && caller != copy->progress.source().name())
    *offer.mutable_manifest() = manifest;
  if (poll.checkpoint_id() != manifest.checkpoint_id()) return;
  offer.set_has_checkpoint(true);
  for (const auto& [index, offset] : copy->missing_files) offer.add_missing_file_indexes(index);
}

void CopyServer::describe_own_data(const LsnRanges& requested_log, CopyOffer& offer) const {
  offer.set_store_id(origin_.store_id);
  offer.set_lacks_intact_store(!state_.is_store_intact || state_.rebuild != nullptr);
  offer.set_end_lsn(state_.committed_lsn.get_offset());
  *offer.mutable_unrepairable_log() =
      encode_first_ranges(select_overlapping_ranges(state_.unrepairable_log, requested_log));
}

// The progress is read before the segments, so a download that ends meanwhile is in one of the two.
void CopyServer::handle_backfill_poll(const BackfillPoll& poll, const ReplyHandler& respond) {
  const LsnRanges needed_log = parse_ranges(poll.needed_log()).value_or(LsnRanges{});
  CopyOffer offer;
  describe_own_data(needed_log, offer);
  if (state_.backfill != nullptr && state_.backfill->is_active())
    *offer.mutable_backfill() = state_.backfill->make_progress();
  host_.run_job(
      [this, needed_log, offer = std::move(offer)] {
        CopyOffer reply = offer;
        const LsnRanges segments =
            select_overlapping_ranges(list_segments(origin_.log, Lsn{offer.end_lsn()}), needed_log);
        *reply.mutable_log_ranges() = encode_ranges(merge_ranges(segments));
        const auto count = static_cast<std::ptrdiff_t>(std::min(segments.size(), kMaxOfferedSegmentCount));
        *reply.mutable_segments() = encode_ranges({segments.end() - count, segments.end()});
        return reply;
      },
      respond);
}

void CopyServer::handle_poll(const std::string& caller, const CopyPoll& poll, const ReplyHandler& respond) {
  const LsnRanges missing_log = parse_ranges(poll.missing_log()).value_or(LsnRanges{});
  CopyOffer offer;
  LsnRanges forwarded_segments;
  if (state_.rebuild != nullptr) {
    describe_rebuild(caller, poll, offer);
    follower_times_[caller] = host_.get_time();
    if (const CopyDirectory* copy = find_forwarded_copy()) forwarded_segments = copy->segments;
    if (!forwarded_segments.empty())
      offer.set_end_lsn(std::max(offer.end_lsn(), forwarded_segments.back().end.get_offset()));
  } else {
    describe_own_data(missing_log, offer);
    checkpoints_.handle_poll(caller, poll, find_refusal(poll.open()), offer);
  }
  // A large database has tens of thousands of segments.
  host_.run_job(
      [this, missing_log, offer = std::move(offer), forwarded_segments = std::move(forwarded_segments)] {
        CopyOffer reply = offer;
        const LsnRanges segments =
            offer.is_forwarding() ? forwarded_segments : list_segments(origin_.log, Lsn{offer.end_lsn()});
        *reply.mutable_log_ranges() = encode_ranges(merge_ranges(segments));
        *reply.mutable_segments() = encode_first_ranges(intersect_ranges(segments, missing_log));
        return reply;
      },
      respond);
}

std::set<std::string> CopyServer::list_followers() const {
  std::set<std::string> names;
  for (const auto& [name, time] : follower_times_) {
    if (host_.get_time() - time < kLinkStallTimeout) names.insert(name);
  }
  return names;
}

// A frame of an earlier release has no claim id, so only this check shows that it is of the caller's history.
bool CopyServer::has_log_object(const Object& object) const {
  return state_.is_on_history && object.id == make_object(state_.history_id).id &&
         state_.has_claim(object.index);
}

std::optional<CopyServer::Extent> CopyServer::find_extent(const Object& object, std::uint64_t offset) const {
  if (!state_.is_on_history) return std::nullopt;
  const CopyDirectory* copy = find_forwarded_copy();
  if (object.kind == ObjectKind::kCheckpoint) {
    std::optional<std::filesystem::path> path = checkpoints_.find_file(object);
    const auto index = static_cast<int>(object.index);
    if (copy != nullptr && copy->get_manifest().checkpoint_id() == object.id && index >= 0 &&
        index < copy->get_manifest().files_size() && !copy->missing_files.contains(index)) {
      path = copy->path / copy->get_manifest().files(index).path();
    }
    return path ? std::optional(Extent{*path, offset, UINT64_MAX - offset}) : std::nullopt;
  }
  if (!has_log_object(object)) return std::nullopt;
  const Lsn lsn{offset};
  std::optional<log::SegmentInfo> segment = origin_.log.find_segment(lsn);
  if (segment) segment->end_lsn = std::min(segment->end_lsn, state_.committed_lsn);
  if (copy != nullptr) {
    const auto copied = std::ranges::upper_bound(copy->segments, lsn, {}, &store::LsnRange::end);
    if (copied != copy->segments.end() && copied->begin <= lsn)
      segment = {copied->begin, copied->end, copy->get_segment_path(*copied)};
  }
  if (!segment || segment->end_lsn <= lsn) return std::nullopt;
  return Extent{segment->path, lsn - segment->start_lsn, segment->end_lsn - lsn};
}

ByteSource::Availability CopyServer::get_availability(const std::string& /*peer*/, const Object& object,
                                                      std::uint64_t offset) {
  if (object.kind == ObjectKind::kRawLog) {
    // The last intact copy of a frame can lie beyond a hole that this node cannot repair.
    const log::Log& log = origin_.log;
    const bool serves_faulty_range = log.has_faulty_range() && !is_mutated("serve_only_verified_log");
    const Lsn end_lsn = serves_faulty_range ? log.get_max_end_lsn() : log.get_flushed_lsn();
    const Lsn lsn{offset};
    const bool is_stored = lsn < end_lsn && (lsn >= log.get_start_lsn() || log.find_segment(lsn));
    if (!has_log_object(object) || !is_stored) return {Availability::State::kUnavailable};
    return {Availability::State::kServed, end_lsn.get_offset()};
  }
  const std::optional<Extent> extent = find_extent(object, offset);
  if (!extent) return {Availability::State::kUnavailable};
  return {Availability::State::kServed, offset + extent->byte_count};
}

void CopyServer::start_read(const Object& object, std::uint64_t offset, std::uint64_t byte_count,
                            ReadHandler handler) {
  if (object.kind == ObjectKind::kRawLog)
    return host_.run_job([=, this] { return origin_.log.read_stored_range(Lsn{offset}, byte_count); },
                         handler);
  std::optional<Extent> found = find_extent(object, offset);
  if (!found) return host_.set_timer({}, [handler] { handler(make_error("it does not have those bytes")); });
  found->byte_count = std::min({found->byte_count, byte_count, kMaxSubscriptionBytes});
  // A request for just such frames is that of a backfill, which takes what is left of them.
  const bool is_unrepairable =
      object.kind == ObjectKind::kCommittedLog &&
      contains_range(state_.unrepairable_log, {Lsn{offset}, Lsn{offset + found->byte_count}});
  const auto read_extent = [this, extent = *found, is_unrepairable]() -> Result<SharedBytes> {
    const auto file = disk_.file_system.open_file(extent.path, env::OpenMode::kRead, env::Caching::kDirect);
    if (is_unrepairable) return read_remaining_bytes(file, extent.offset, extent.byte_count);
    auto bytes =
        file.and_then([&](const auto& opened) { return opened->read(extent.offset, extent.byte_count); });
    if (!bytes || bytes->size() == extent.byte_count) return bytes;
    return make_error("{} ends before offset {}", extent.path.native(), extent.offset + extent.byte_count);
  };
  host_.run_job(read_extent, [=, this, path = found->path](Result<SharedBytes> bytes) {
    // The file may have been renamed, or released by another follower, during the read.
    if ((!bytes || is_unrepairable) && find_extent(object, offset).value_or(Extent{}).path != path)
      return start_read(object, offset, byte_count, handler);
    if (!bytes) report_damage(object, offset);
    handler(std::move(bytes));
  });
}

void CopyServer::report_damage(const Object& object, std::uint64_t offset) {
  if (object.kind == ObjectKind::kCheckpoint) return checkpoints_.handle_damage(object);
  origin_.log.report_damage(Lsn{offset});
}

}  // namespace sitelog::replication
