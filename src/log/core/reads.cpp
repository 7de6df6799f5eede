// The functions of Log that read its content.
#include "base/encoding.h"
#include "base/mutation.h"
#include "log/core/log_state.h"

namespace sitelog::log {
namespace {

constexpr std::size_t kBulkReadBytes = 4 * kMiB;
constexpr std::size_t kMarkerSearchBytes = 1 * kMiB;  // Exceeds the pattern that follows a marker.

tl::unexpected<Error> make_no_frame_error(Lsn lsn, std::string_view failure) {
  return make_error("the log has no valid frame at lsn={}: {}", lsn, failure);
}

SharedBytes slice_frame(const Frame& frame, Lsn lsn, std::size_t byte_count) {
  return frame.get_bytes().make_slice(lsn - frame.get_lsn(), byte_count);
}

Result<SharedBytes> read_raw_prefix(const SegmentFile& segment, Lsn lsn, std::size_t max_bytes) {
  std::optional<Error> read_error;
  SharedBytes bytes = read_readable_prefix(*segment.file, lsn - segment.start_lsn,
                                           std::min(max_bytes, segment.end_lsn - lsn), read_error);
  if (read_error && bytes.empty()) return tl::unexpected(*read_error);
  return bytes;
}

// A segment that has replaced a side file holds zeros where that file holds frames.
Result<SharedBytes> read_faulty_bytes(std::span<const SegmentFile> copies, Lsn lsn, std::size_t max_bytes) {
  Result<SharedBytes> result = make_error("the log has no file with lsn={}", lsn);
  for (const SegmentFile& copy : copies) {
    Result<SharedBytes> bytes = read_raw_prefix(copy, lsn, max_bytes);
    if (bytes && bytes->get_view().find_first_not_of('\0') < kFramePrefixBytes / 2) return bytes;
    if (bytes || !result) result = std::move(bytes);
  }
  return result;
}

}  // namespace

Result<SegmentFile> Log::State::open_flushed_segment(Lsn lsn) {
  const Lsn flushed_lsn = cache->get_flushed_lsn();
  if (lsn >= flushed_lsn) {
    return make_error("the log has no data at lsn={}: flushed_lsn={} end_lsn={}", lsn, flushed_lsn,
                      cache->get_end_lsn());
  }
  auto segment = segments.open_segment(lsn);
  if (segment) segment->end_lsn = std::min(segment->end_lsn, flushed_lsn);
  return segment;
}

// Otherwise: only `log/` is rolled back, to before an epoch voided its end. Clients read those intact frames
// as committed, and the store takes their payloads in place of the confirmed ones.
Result<> Log::State::remove_void_frames(std::vector<Frame>& frames) {
  std::unique_lock lock(damage_mutex);
  const FramePredicate predicate = is_void;
  lock.unlock();
  if (!predicate || is_mutated("read_void_frames")) return {};
  const auto first_void = std::ranges::find_if(frames, predicate);
  if (first_void == frames.begin()) {
    return make_no_frame_error(first_void->get_lsn(), fmt::format("the stored frame is void log of epoch={}",
                                                                  first_void->get_epoch()));
  }
  frames.erase(first_void, frames.end());
  return {};
}

Result<std::vector<Frame>> Log::State::read_stored_frames(Lsn from_lsn, std::size_t max_bytes) {
  auto batch = open_flushed_segment(from_lsn).and_then(
      [&](const SegmentFile& segment) { return read_segment_frames(segment, from_lsn, max_bytes); });
  SITELOG_RETURN_IF_ERROR(batch);
  if (batch->frames.empty()) return make_no_frame_error(from_lsn, batch->failure);
  SITELOG_RETURN_IF_ERROR(remove_void_frames(batch->frames));
  return std::move(batch->frames);
}

Result<Frame> Log::State::find_stored_frame(Lsn lsn) {
  const auto segment = open_flushed_segment(lsn);
  SITELOG_RETURN_IF_ERROR(segment);
  const Lsn from_lsn = std::max(segment->start_lsn, boundaries.find_boundary(lsn));
  const std::size_t batch_bytes = std::min(lsn - from_lsn + BoundaryIndex::kStrideBytes / 2, kBulkReadBytes);
  std::vector<Frame> result;
  const auto scan = scan_segment(*segment, from_lsn, batch_bytes, [&](const Frame& frame) {
    boundaries.add_frame(frame);
    if (frame.get_end_lsn() > lsn) result.push_back(frame);
    return result.empty();
  });
  SITELOG_RETURN_IF_ERROR(scan);
  if (result.empty()) return make_no_frame_error(scan->end_lsn, scan->failure);
  return remove_void_frames(result).map([&] { return result.front(); });
}

std::vector<Frame> Log::read_cached_frames(Lsn from_lsn, std::size_t max_bytes) const {
  return state_->cache->read_frames(from_lsn, max_bytes);
}

Result<std::vector<Frame>> Log::read_frames(Lsn from_lsn, std::size_t max_bytes) const {
  const auto read_lock = state_->lock_for_reading();
  if (from_lsn == get_end_lsn()) return std::vector<Frame>{};
  if (auto frames = read_cached_frames(from_lsn, max_bytes); !frames.empty()) return frames;
  return state_->read_stored_frames(from_lsn, max_bytes).or_else([&](const Error&) {
    report_damage(from_lsn);
  });
}

Result<Frame> Log::find_frame(Lsn lsn) const {
  if (const std::optional<Frame> frame = state_->cache->find_frame(lsn)) return *frame;
  const auto read_lock = state_->lock_for_reading();
  return state_->find_stored_frame(lsn).or_else([&](const Error&) { report_damage(lsn); });
}

std::vector<SharedBytes> Log::read_cached_range(Lsn lsn, std::size_t max_bytes) const {
  std::vector<SharedBytes> parts;
  const std::optional<Frame> first = state_->cache->find_frame(lsn);
  if (!first) return parts;
  for (const Frame& frame : read_cached_frames(first->get_lsn(), lsn - first->get_lsn() + max_bytes))
    parts.push_back(frame.get_bytes().make_slice(lsn - frame.get_lsn(), max_bytes));
  return parts;
}

Result<SharedBytes> Log::read_stored_range(Lsn lsn, std::size_t max_bytes) const {
  if (const Lsn max_end_lsn = get_max_end_lsn(); get_end_lsn() <= lsn && lsn < max_end_lsn)
    return read_faulty_bytes(state_->segments.open_copies(lsn), lsn, std::min(max_bytes, max_end_lsn - lsn));
  const auto read_lock = state_->lock_for_reading();
  const auto segment = state_->open_flushed_segment(lsn);
  Result<SharedBytes> bytes =
      segment.and_then([&](const SegmentFile& file) { return read_raw_prefix(file, lsn, max_bytes); });
  if (!bytes || bytes->size() < std::min(max_bytes, segment->end_lsn - lsn)) report_damage(lsn);
  return bytes;
}

Result<SharedBytes> Log::read_bytes(Lsn lsn, std::size_t byte_count) const {
  if (byte_count == 0) return SharedBytes{};
  const std::optional<Frame> frame = state_->cache->find_frame(lsn);
  Result<SharedBytes> bytes =
      frame ? slice_frame(*frame, lsn, byte_count) : read_stored_range(lsn, byte_count);
  if (!bytes || bytes->size() != byte_count) report_damage(lsn);
  if (bytes && bytes->size() != byte_count) {
    return make_error("the log has {} of byte_count={} bytes at lsn={}", bytes->size(), byte_count, lsn);
  }
  return bytes;
}

std::optional<SharedBytes> Log::read_cached_bytes(Lsn lsn, std::size_t byte_count) const {
  const std::optional<Frame> frame = state_->cache->find_frame(lsn);
  if (!frame || frame->get_end_lsn() - lsn < byte_count) return std::nullopt;
  return slice_frame(*frame, lsn, byte_count);
}

Result<std::uint64_t> Log::compute_digest(Lsn from_lsn, Lsn to_lsn) const {
  if (from_lsn > to_lsn) return make_error("from_lsn={} exceeds to_lsn={}", from_lsn, to_lsn);
  const std::uint64_t truncation_count = state_->truncation_count;
  std::uint64_t digest = 0;
  for (Lsn lsn = from_lsn; lsn < to_lsn;) {
    const bool needs_search = lsn == from_lsn || lsn >= get_end_lsn();
    const auto frames = needs_search
                            ? find_frame(lsn).map([](const Frame& frame) { return std::vector{frame}; })
                            : read_frames(lsn, kBulkReadBytes);
    SITELOG_RETURN_IF_ERROR(frames);
    for (const Frame& frame : *frames) {
      if (lsn >= to_lsn) break;
      digest =
          compute_checksum(frame.get_bytes().get_view().substr(lsn - frame.get_lsn(), to_lsn - lsn), digest);
      lsn = frame.get_end_lsn();
    }
  }
  if (truncation_count != state_->truncation_count)
    return make_error("the log was truncated during the digest");
  return digest;
}

void Log::set_void_check(FramePredicate is_void, bool is_complete) {
  const std::lock_guard lock(state_->damage_mutex);
  state_->is_void = std::move(is_void);
  state_->is_void_check_complete = is_complete;
}

bool Log::is_void_check_complete() const { return state_->is_void_check_complete; }

void Log::report_damage(Lsn lsn) const {
  const std::optional<SegmentInfo> segment = find_segment(lsn);
  if (!segment) return;
  const std::lock_guard lock(state_->damage_mutex);
  state_->damage_reports.insert(segment->start_lsn);
}

std::vector<Lsn> Log::take_damage_reports() {
  const std::lock_guard lock(state_->damage_mutex);
  const std::set<Lsn> reports = std::exchange(state_->damage_reports, {});
  return {reports.begin(), reports.end()};
}

Result<Lsn> Log::verify_frames(Lsn from_lsn, std::size_t max_bytes) const {
  const auto read_lock = state_->lock_for_reading();
  state_->segments.close_segment(from_lsn);  // An open descriptor would hide that the file was deleted.
  const auto frames = state_->read_stored_frames(from_lsn, max_bytes);
  SITELOG_RETURN_IF_ERROR(frames);
  return frames->back().get_end_lsn();
}

std::vector<Frame> Log::read_intact_frames(Lsn from_lsn, std::size_t max_bytes,
                                           const FramePredicate& is_in_history) const {
  // The files can hold discarded frames beyond the maximum end.
  const auto is_accepted = [&](const Frame& frame) {
    return frame.get_lsn() < get_max_end_lsn() && is_in_history(frame);
  };
  if (std::vector<Frame> frames = read_cached_frames(from_lsn, max_bytes); !frames.empty()) {
    frames.erase(std::ranges::find_if_not(frames, is_accepted), frames.end());
    return frames;
  }
  for (const SegmentFile& copy : state_->segments.open_copies(from_lsn)) {
    std::vector<Frame> frames = read_segment_frames(copy, from_lsn, max_bytes).value_or(FrameBatch{}).frames;
    frames.erase(std::ranges::find_if_not(frames, is_accepted), frames.end());
    if (!frames.empty()) return frames;
  }
  return {};
}

std::vector<Frame> Log::verify_faulty_range(std::size_t max_bytes, const FramePredicate& is_in_history) {
  if (!has_faulty_range()) return {};
  std::vector<Frame> frames = read_intact_frames(get_end_lsn(), max_bytes, is_in_history);
  if (frames.empty()) refresh_max_end_lsn();
  return frames;
}

void Log::refresh_max_end_lsn() {
  if (!has_faulty_range()) return;
  if (std::optional<Lsn> tail_lsn = state_->bound.get_uncertain_tail_lsn()) {
    if (const auto diagnosis = state_->scanner.diagnose_last_segment(*tail_lsn))
      state_->bound.adopt_diagnosis(*diagnosis, *tail_lsn);
  } else if (const std::optional<Lsn> start_lsn = state_->bound.get_marked_segment_lsn()) {
    // The marker follows the verified frames, unless a peer has supplied later ones.
    const Lsn lsn =
        std::max(*start_lsn, std::min(get_end_lsn(), Lsn{get_max_end_lsn() - Lsn{kMarkerSearchBytes}}));
    const Salt salt = state_->directory.load_salt();
    if (!is_usable(salt)) return;
    for (const SegmentFile& copy : state_->segments.open_copies(*start_lsn)) {
      if (copy.start_lsn != *start_lsn) continue;
      if (const std::optional<Lsn> end_lsn = find_marked_end(copy, lsn, salt))
        state_->bound.adopt_marker(*end_lsn);
    }
  }
}

}  // namespace sitelog::log
