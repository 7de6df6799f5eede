// The functions of Log that change its content.
#include "base/check.h"
#include "base/system.h"
#include "log/core/log_state.h"
#include "log/segments/segment_repair.h"

namespace sitelog::log {

Result<> Log::State::settle_end(Lsn flushed_lsn) {
  if (bound.is_beyond(flushed_lsn)) {
    is_writer_at_end = false;
    SITELOG_RETURN_IF_ERROR(bound.save_changes());
  } else if (!is_writer_at_end) {
    SITELOG_RETURN_IF_ERROR(erase_from(flushed_lsn));
    is_writer_at_end = true;
  }
  is_truncation_pending = false;
  return {};
}

Result<> Log::State::erase_from(Lsn end_lsn) {
  Salt salt = directory.load_salt();
  // A crash between the new salt and the first marker with it would leave no evidence of the end.
  SITELOG_RETURN_IF_ERROR(bound.prepare_erasure(end_lsn, /*should_save=*/!is_usable(salt)));
  if (!is_usable(salt)) {
    salt = Salt{options.salt != 0 ? options.salt : make_random_id()};
    SITELOG_RETURN_IF_ERROR(directory.save_salt(salt));
  }
  const Result<std::optional<Lsn>> damaged_segment_lsn = writer.reset_end(end_lsn, salt);
  SITELOG_RETURN_IF_ERROR(damaged_segment_lsn);
  if (*damaged_segment_lsn) {
    const std::lock_guard lock(damage_mutex);
    damage_reports.insert(**damaged_segment_lsn);
  }
  segments.set_side_files({});
  return bound.remove_file();
}

Result<Lsn> Log::State::write_batch(std::span<const Frame> frames) {
  if (is_writer_at_end) return writer.write_frames(frames).map([&] { return frames.back().get_end_lsn(); });
  // The saved bound is removed before a frame beyond it counts as flushed.
  return repair_writer.write_frames(frames).and_then(
      [this](Lsn end_lsn) { return settle_end(end_lsn).map([&] { return end_lsn; }); });
}

void Log::raise_max_end_lsn(Lsn lsn) { state_->bound.raise(lsn); }

void Log::lower_max_end_lsn(Lsn lsn) { state_->bound.lower(std::max(lsn, get_end_lsn())); }

void Log::append(Frame frame) { state_->cache->append(std::move(frame)); }

std::size_t Log::predict_block_offset(Lsn lsn) const {
  return (lsn.get_offset() - state_->segments.get_last_start_lsn().get_offset()) % env::kBlockBytes;
}

Result<> Log::truncate(Lsn lsn) {
  if (lsn >= get_max_end_lsn() && !state_->is_truncation_pending) return {};
  const std::lock_guard write_lock(state_->write_mutex);
  if (lsn < get_start_lsn())
    return make_error("cannot truncate at lsn={}, below start_lsn={}", lsn, get_start_lsn());
  if (lsn < get_end_lsn()) {
    // Damage can hide the frame before the cut, and find_frame then reports it.
    if (lsn > get_start_lsn()) {
      const auto last_frame = find_frame(Lsn{lsn - Lsn{1}});
      if (last_frame && last_frame->get_end_lsn() != lsn) {
        return make_error("cannot truncate at lsn={}, inside the frame at lsn={}", lsn,
                          last_frame->get_lsn());
      }
    }
    const std::lock_guard gate_lock(state_->reader_gate);
    const std::lock_guard read_lock(state_->read_mutex);
    ++state_->truncation_count;
    state_->cache->truncate(lsn);
    state_->boundaries.truncate(lsn);
    state_->is_writer_at_end = false;
  }
  state_->bound.lower(lsn);
  state_->is_truncation_pending = true;
  return state_->settle_end(get_flushed_lsn());
}

std::uint64_t Log::get_truncation_count() const { return state_->truncation_count; }

Result<FlushCompletion> Log::flush(bool may_prewrite) {
  const std::lock_guard write_lock(state_->write_mutex);
  state_->writer.set_may_prewrite(may_prewrite);
  SITELOG_RETURN_IF_ERROR(state_->settle_end(get_flushed_lsn()));
  for (const Lsn target_lsn = get_end_lsn(); get_flushed_lsn() < target_lsn;) {
    const std::vector<Frame> frames =
        read_cached_frames(get_flushed_lsn(), state_->is_writer_at_end ? state_->writer.get_batch_bytes()
                                                                       : state_->options.max_write_bytes);
    SITELOG_CHECK(!frames.empty(), "no cached frame at flushed_lsn={}", get_flushed_lsn());
    const Result<Lsn> end_lsn = state_->write_batch(frames);
    SITELOG_RETURN_IF_ERROR(end_lsn);
    state_->cache->mark_flushed(*end_lsn);
    for (const Frame& frame : frames) state_->boundaries.add_frame(frame);
  }
  return FlushCompletion{get_flushed_lsn()};
}

bool Log::wait_for_unflushed_frames(const std::stop_token& stop_token) {
  return state_->cache->wait_for_unflushed_frames(stop_token);
}

Result<> Log::repair_frames(std::span<const Frame> frames, std::optional<std::uint64_t> truncation_count) {
  const Pin pin = pin_segments();
  const Lsn lsn = frames.front().get_lsn();
  const Lsn end_lsn = frames.back().get_end_lsn();
  // The last block is read and written back whole, so no truncation may replace the frames after `frames`.
  auto read_lock = state_->lock_for_reading();
  // The writer repeats the last partial block from its own copy, so it must wait and then reload that block.
  std::unique_lock write_lock(state_->write_mutex, std::defer_lock);
  if (end_lsn + env::kBlockBytes > get_flushed_lsn() || state_->bound.is_beyond(get_flushed_lsn())) {
    read_lock.unlock();
    write_lock.lock();
  }
  if (truncation_count && truncation_count != get_truncation_count())
    return make_error("the log was truncated before the repair at lsn={}", lsn);
  const std::optional<SegmentInfo> info = find_segment(lsn);
  if (!info || end_lsn > info->end_lsn)
    return make_error("no segment holds the flushed log from lsn={} to lsn={}", lsn, end_lsn);
  auto segment = state_->segments.open_for_repair(lsn);
  SITELOG_RETURN_IF_ERROR(segment);
  segment->end_lsn = info->end_lsn;
  if (write_lock && state_->bound.is_beyond(get_flushed_lsn())) {
    SITELOG_RETURN_IF_ERROR(state_->bound.prepare_repair());
    segment->end_lsn = Lsn::max();  // The faulty range can follow in this file, also as a side file.
  }
  SITELOG_RETURN_IF_ERROR(overwrite_frames(*segment, frames));
  if (!write_lock) return {};
  state_->is_writer_at_end = false;
  return state_->settle_end(get_flushed_lsn());
}

}  // namespace sitelog::log
