#include "store/applier.h"

#include <algorithm>

namespace sitelog::store {
namespace {

constexpr std::size_t kPayloadReadBytes = 4 * kMiB;
// Payloads that are closer than this share a range; the log is trimmed in whole segments anyway.
constexpr std::uint64_t kMinRangeGapBytes = 16 * kMiB;
constexpr std::size_t kMaxRangeCount = 256;

// Keeps `ranges` short by covering the smallest gap, which only retains more log.
void add_range(std::vector<LsnRange>& ranges, LsnRange range) {
  ranges.push_back(range);
  if (ranges.size() == 1) return;
  const auto get_gap = [&](std::size_t index) { return ranges[index].begin - ranges[index - 1].end; };
  std::size_t merged_index = ranges.size() - 1;
  if (get_gap(merged_index) >= kMinRangeGapBytes) {
    if (ranges.size() <= kMaxRangeCount) return;
    for (std::size_t index = 1; index < ranges.size(); ++index) {
      if (get_gap(index) < get_gap(merged_index)) merged_index = index;
    }
  }
  ranges[merged_index - 1].end = ranges[merged_index].end;
  ranges.erase(ranges.begin() + static_cast<std::ptrdiff_t>(merged_index));
}

void remove_ranges_below(std::vector<LsnRange>& ranges, Lsn lsn) {
  std::erase_if(ranges, [&](const LsnRange& range) { return range.end <= lsn; });
  if (!ranges.empty()) ranges.front().begin = std::max(ranges.front().begin, lsn);
}

}  // namespace

Applier::Applier(const DatabaseOptions& options, Tail& tail, Storage& storage, const log::Log& log)
    : options_(options),
      tail_(tail),
      storage_(storage),
      log_(log),
      flushed_lsn_(tail.get_applied_mark().position.lsn) {}

Result<bool> Applier::apply_step(bool force) {
  if (max_lsn_.load() == Lsn{}) return false;
  const std::lock_guard lock(mutex_);
  const FrameMark begin = tail_.get_applied_mark();
  const std::optional<FrameMark> end = choose_batch_end(begin, force);
  if (!end) return false;

  collector_.collect_rows(tail_.get_arena(), begin, *end, std::nullopt);
  StorageState state = make_state(end->position);
  Result<> result = options_.keep_payloads_in_log
                        ? Result<>{}
                        : read_payloads(begin.position.lsn, state.payload_expiry_lsn);
  if (result) result = storage_.write({collector_.get_rows(), payloads_, std::move(state)});
  payloads_.clear();
  payload_frames_.clear();
  if (!result) {
    return make_error("cannot apply the log from lsn={} to lsn={}: {}", begin.position.lsn, end->position.lsn,
                      result.error().message);
  }
  tail_.set_applied_mark(*end, storage_.create_snapshot());
  return true;
}

Position Applier::hold_position(Lsn max_lsn) {
  max_lsn_ = max_lsn;
  const std::lock_guard lock(mutex_);
  return tail_.get_applied_mark().position;
}

void Applier::release_position() { max_lsn_ = Lsn::max(); }

std::optional<FrameMark> Applier::choose_batch_end(const FrameMark& begin, bool force) const {
  const FrameTracker& frames = tail_.get_frames();
  // The visible LSN is read first: truncation lowers the flushed LSN before the log above it can commit.
  const Lsn visible_lsn = frames.get_visible_position().lsn;
  const FrameMark last = frames.find_mark(std::min({visible_lsn, flushed_lsn_.load(), max_lsn_.load()}));
  if (last.position == begin.position) return std::nullopt;

  const std::uint64_t max_payload_bytes = options_.keep_payloads_in_log
                                              ? FrameTracker::kNoLimit
                                              : begin.payload_bytes + options_.apply_batch_bytes;
  const FrameMark end =
      frames.find_mark(last.position.lsn, begin.address + options_.tail_bytes / 4, max_payload_bytes);
  if (end.position == begin.position) return frames.find_next_mark(begin.position.lsn);  // One large frame.
  const bool is_batch_full = end.position != last.position;
  return force || is_batch_full || tail_.is_full() ? std::optional(end) : std::nullopt;
}

StorageState Applier::make_state(Position position) {
  StorageState state = storage_.get_applied_state();
  state.position = position;
  for (const Row& row : collector_.get_rows()) {
    if (row.key.space != KeySpace::kMeta) break;
    if (row.key == kPayloadExpiryKey) state.payload_expiry_lsn = decode_payload_expiry(row.version.value);
  }
  if (const auto& payloads = collector_.get_payloads(); options_.keep_payloads_in_log && !payloads.empty()) {
    add_range(state.log_payload_ranges,
              {payloads.front().address, payloads.back().address + payloads.back().size});
  }
  remove_ranges_below(state.log_payload_ranges, state.payload_expiry_lsn);
  return state;
}

Result<> Applier::read_payloads(Lsn begin_lsn, Lsn expiry_lsn) {
  std::size_t frame_index = 0;
  for (const PayloadReference& payload : collector_.get_payloads()) {
    if (payload.address < expiry_lsn) continue;
    while (payload_frames_.empty() || payload_frames_.back().get_end_lsn() <= payload.address) {
      const Lsn lsn = payload_frames_.empty() ? begin_lsn : payload_frames_.back().get_end_lsn();
      auto frames = log_.read_frames(lsn, kPayloadReadBytes);
      if (!frames) return tl::unexpected(frames.error());
      if (frames->empty())
        return make_error("the log ends at lsn={}, before the payload at {}", lsn, payload.address);
      std::ranges::move(*frames, std::back_inserter(payload_frames_));
    }
    while (payload_frames_[frame_index].get_end_lsn() <= payload.address) ++frame_index;
    const log::Frame& frame = payload_frames_[frame_index];
    payloads_.push_back({payload.address, frame.get_bytes().get_view().substr(
                                              payload.address - frame.get_lsn(), payload.size)});
  }
  return {};
}

}  // namespace sitelog::store
