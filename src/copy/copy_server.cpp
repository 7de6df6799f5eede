#include "copy/copy_server.h"

#include <algorithm>

#include "base/mutation.h"
#include "base/timing.h"

namespace sitelog::replication {
namespace {

constexpr std::size_t kMaxOfferedSegmentCount = 64;
// Callers repeat the requests that a stalled disk does not answer.
constexpr std::size_t kMaxPendingRequestCount = 1024;

void describe_log(const LsnRanges& segments, const CopyPoll& poll, CopyOffer& offer) {
  *offer.mutable_log_ranges() = encode_ranges(merge_ranges(segments));
  LsnRanges missing = intersect_ranges(segments, parse_ranges(poll.missing_log()).value_or(LsnRanges{}));
  offer.set_missing_segment_count(missing.size());
  const auto count = static_cast<std::ptrdiff_t>(std::min(missing.size(), kMaxOfferedSegmentCount));
  const auto first = poll.is_newest_first() ? missing.end() - count : missing.begin();
  *offer.mutable_segments() = encode_ranges({first, first + count});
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
  handle_poll(caller, request.poll(), [this, respond](Result<CopyOffer> reply) {
    --pending_request_count_;
    respond(std::move(reply));
  });
}

std::string CopyServer::find_refusal(const OpenCheckpoint& request) const {
  if (!state_.is_store_intact) return "its store is corrupt or not open";
  // A suspect node may lack log, but what it has applied is committed. After a loss it can be the only
  // source.
  if (!state_.is_trusted && request.is_for_backup()) return "it is unregistered or suspect";
  if (state_.is_lagging && !request.is_for_backup()) return "it is catching up";
  return state_.is_space_low ? "it has less than twice min_free_bytes of free disk space" : "";
}

void CopyServer::describe_rebuild(const std::string& caller, const CopyPoll& poll, CopyOffer& offer) {
  offer.set_is_forwarding(true);
  offer.set_remaining_bytes(state_.rebuild->get_remaining_bytes());
  offer.set_oldest_lsn(state_.rebuild->get_oldest_lsn().get_offset());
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

void CopyServer::handle_poll(const std::string& caller, const CopyPoll& poll, const ReplyHandler& respond) {
  CopyOffer offer;
  LsnRanges forwarded_segments;
  if (state_.rebuild != nullptr) {
    describe_rebuild(caller, poll, offer);
    follower_times_[caller] = host_.get_time();
    if (const CopyDirectory* copy = find_forwarded_copy()) forwarded_segments = copy->segments;
    if (!forwarded_segments.empty())
      offer.set_end_lsn(std::max(offer.end_lsn(), forwarded_segments.back().end.get_offset()));
  } else {
    offer.set_store_id(origin_.store_id);
    offer.set_lacks_intact_store(!state_.is_store_intact);
    offer.set_end_lsn(state_.committed_lsn.get_offset());
    offer.set_oldest_lsn(
        origin_.log.find_segment_from(Lsn{}).value_or(log::SegmentInfo{}).start_lsn.get_offset());
    LsnRanges unrepairable_log =
        intersect_ranges(state_.unrepairable_log, parse_ranges(poll.missing_log()).value_or(LsnRanges{}));
    unrepairable_log.resize(std::min(unrepairable_log.size(), kMaxOfferedSegmentCount));
    *offer.mutable_unrepairable_log() = encode_ranges(unrepairable_log);
    checkpoints_.handle_poll(caller, poll, find_refusal(poll.open()), offer);
  }
  // A large database has tens of thousands of segments.
  host_.run_job(
      [this, poll, offer = std::move(offer), segments = std::move(forwarded_segments)] {
        CopyOffer reply = offer;
        const store::StorageState state = origin_.get_applied_state();
        describe_log(offer.is_forwarding() ? segments
                                           : list_segments(origin_.log, Lsn{offer.end_lsn()},
                                                           poll.omits_trimmable() ? &state : nullptr),
                     poll, reply);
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
  const auto read_extent = [this, extent = *found]() -> Result<SharedBytes> {
    auto bytes =
        disk_.file_system.open_file(extent.path, env::OpenMode::kRead, env::Caching::kDirect)
            .and_then([&](const auto& file) { return file->read(extent.offset, extent.byte_count); });
    if (!bytes || bytes->size() == extent.byte_count) return bytes;
    return make_error("{} ends before offset {}", extent.path.native(), extent.offset + extent.byte_count);
  };
  host_.run_job(read_extent, [=, this, path = found->path](Result<SharedBytes> bytes) {
    // The file may have been renamed, or released by another follower, during the read.
    if (!bytes && find_extent(object, offset).value_or(Extent{}).path != path)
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
