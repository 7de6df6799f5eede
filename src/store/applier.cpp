#include "store/applier.h"

#include <algorithm>

namespace sitelog::store {
namespace {

// Joins `range` to the last one unless a whole segment lies between them, which may have been trimmed
// already.
void add_range(const log::Log& log, std::vector<LsnRange>& ranges, LsnRange range) {
  const auto last_segment = ranges.empty() ? std::nullopt : log.find_segment(Lsn{ranges.back().end - Lsn{1}});
  const auto first_segment = log.find_segment(range.begin);
  if (last_segment && first_segment && first_segment->start_lsn <= last_segment->end_lsn) {
    ranges.back().end = range.end;
  } else {
    ranges.push_back(range);
  }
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
      flushed_lsn_(tail.get_applied_mark().position.lsn),
      copier_(storage, log, options.apply_batch_bytes) {}

Result<bool> Applier::apply_step(bool force) {
  if (max_lsn_.load() == Lsn{}) return false;
  const std::lock_guard lock(mutex_);
  const FrameMark begin = tail_.get_applied_mark();
  const std::optional<BatchPlan> plan = plan_batch(begin, force);
  if (!plan) return false;

  collector_.collect_rows(tail_.get_arena(), begin, plan->end, std::nullopt);
  StorageState state = make_state(plan->end);
  const LoggedPayloads copied = plan->copies_payloads ? copier_.take_payloads(state) : LoggedPayloads{};
  const Result<> result = storage_.write({collector_.get_rows(), copied.payloads, std::move(state)});
  if (!result) {
    copier_.discard_progress();
    return wrap_error(result.error(), "cannot apply the log from lsn={} to lsn={}", begin.position.lsn,
                      plan->end.position.lsn);
  }
  tail_.set_applied_mark(plan->end, storage_.create_snapshot());
  return true;
}

Position Applier::hold_position(Lsn max_lsn) {
  max_lsn_ = max_lsn;
  const std::lock_guard lock(mutex_);
  return tail_.get_applied_mark().position;
}

void Applier::release_position() { max_lsn_ = Lsn::max(); }

std::optional<Applier::BatchPlan> Applier::plan_batch(const FrameMark& begin, bool force) {
  const FrameTracker& frames = tail_.get_frames();
  // The visible LSN is read first: truncation lowers the flushed LSN before the log above it can commit.
  const Lsn visible_lsn = frames.get_visible_position().lsn;
  const FrameMark last = frames.find_mark(std::min({visible_lsn, flushed_lsn_.load(), max_lsn_.load()}));
  FrameMark end = frames.find_mark(last.position.lsn, begin.address + options_.tail_bytes / 4);
  const bool has_rows = last.position != begin.position;
  const bool is_batch_full = end.position != last.position || (has_rows && tail_.is_full());
  if (has_rows && end.position == begin.position)
    end = frames.find_next_mark(begin.position.lsn);  // One large frame.

  // Copying costs several times as much as the rows, and only trimming waits for it, so a backlog defers it.
  // See journal/decisions/standby-lag.md.
  const bool is_replay_behind = flushed_lsn_.load() - frames.get_replayed_lsn() > options_.apply_batch_bytes;
  // A payload of a void frame would replace the confirmed one for good.
  const bool copies_payloads = !options_.keep_payloads_in_log && !is_batch_full && !is_replay_behind &&
                               log_.is_void_check_complete() && log_.get_missing_ranges().empty();
  const bool is_copy_due =
      copies_payloads &&
      (copier_.poll_for_work() || end.payload_bytes - begin.payload_bytes >= options_.apply_batch_bytes / 2);
  if (is_batch_full || is_copy_due || (has_rows && force)) return BatchPlan{end, copies_payloads};
  return std::nullopt;
}

StorageState Applier::make_state(const FrameMark& end) {
  StorageState state = storage_.get_applied_state();
  if (state.position != end.position) state.claim_id = end.claim_id;
  state.position = end.position;
  state.log_time_us = std::max(state.log_time_us, tail_.get_log_time_us());
  for (const Row& row : collector_.get_rows()) {
    if (row.key.space != KeySpace::kMeta) break;
    if (row.key == kPayloadExpiryKey) state.payload_expiry_lsn = decode_payload_expiry(row.version.value);
    if (row.key != kArchiveCoverageKey) continue;
    ByteReader reader(row.version.value.value_or(""));
    ArchiveCoverage coverage = read_archive_coverage(reader);
    state.archive.hold_lsn = coverage.hold_lsn;
    // Otherwise the store keeps every payload, archived or not.
    if (options_.keep_payloads_in_log) state.archive.ranges = std::move(coverage.ranges);
  }
  if (const auto& payloads = collector_.get_payloads(); !payloads.empty()) {
    std::vector<LsnRange>& ranges = state.log_payload_ranges;
    const LsnRange range{payloads.front().address, payloads.back().address + payloads.back().size};
    if (!ranges.empty() && copier_.is_damaged(ranges.back())) {
      ranges.push_back(range);
    } else {
      add_range(log_, ranges, range);
    }
  }
  remove_ranges_below(state.log_payload_ranges, state.payload_expiry_lsn);
  state.log_payload_ranges = subtract_ranges(state.log_payload_ranges, state.archive.ranges);
  return state;
}

}  // namespace sitelog::store
