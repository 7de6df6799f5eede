#include "log/log.h"

#include <set>
#include <shared_mutex>

#include "base/check.h"
#include "base/encoding.h"
#include "log/boundary_index.h"
#include "log/fetched_tail.h"
#include "log/frame_cache.h"
#include "log/recovery.h"
#include "log/segment_repair.h"
#include "log/segment_writer.h"

namespace sitelog::log {
namespace {

constexpr std::size_t kBulkReadBytes = 4 * kMiB;

Result<> validate_options(const LogOptions& options) {
  if (options.segment_bytes == 0 || options.max_open_segment_count == 0 || options.max_write_bytes == 0 ||
      options.max_write_bytes % env::kBlockBytes != 0) {
    return make_error(
        "segment_bytes={} and max_open_segment_count={} must be positive, and max_write_bytes={} a positive "
        "multiple of {}",
        options.segment_bytes, options.max_open_segment_count, options.max_write_bytes, env::kBlockBytes);
  }
  return {};
}

std::filesystem::path get_probe_path(const std::filesystem::path& directory, const LogOptions& options) {
  return options.probe_name == nullptr ? std::filesystem::path() : directory / options.probe_name;
}

tl::unexpected<Error> make_no_frame_error(Lsn lsn, std::string_view failure) {
  return make_error("the log has no valid frame at lsn={}: {}", lsn, failure);
}

SharedBytes slice_frame(const Frame& frame, Lsn lsn, std::size_t byte_count) {
  return frame.get_bytes().make_slice(lsn - frame.get_lsn(), byte_count);
}

}  // namespace

struct Log::State {
  State(env::FileSystem& file_system, const std::filesystem::path& directory, const LogOptions& log_options,
        const std::vector<SegmentName>& names)
      : options(log_options),
        loss_record(file_system, directory),
        segments(file_system, directory, names, options.max_open_segment_count,
                 get_probe_path(directory, options), options.loss_approval),
        spares(file_system, directory, options.segment_bytes),
        writer(segments, spares, options) {}

  Result<> recover(bool has_segments, Lsn scan_from_lsn);
  Result<> reset_end(Lsn end_lsn, bool may_skip_block);
  Result<> complete_truncation();
  // Opens the segment that holds `lsn`, limited to its flushed frames.
  Result<SegmentFile> open_flushed_segment(Lsn lsn);
  // These bypass the cache.
  Result<std::vector<Frame>> read_stored_frames(Lsn from_lsn, std::size_t max_bytes);
  Result<Frame> find_stored_frame(Lsn lsn);

  std::shared_lock<std::shared_mutex> lock_for_reading() {
    const std::lock_guard gate_lock(reader_gate);
    return std::shared_lock(read_mutex);
  }

  const LogOptions options;
  LossRecord loss_record;
  SegmentSet segments;
  SpareSegments spares;
  BoundaryIndex boundaries;
  OpenReport open_report;
  std::unique_ptr<FrameCache> cache;

  std::mutex write_mutex;  // Guards writer, and changes to is_truncation_pending.
  SegmentWriter writer;
  std::atomic<bool> is_truncation_pending = false;  // The files still hold frames beyond the flushed LSN.
  std::atomic<std::uint64_t> truncation_count = 0;

  // Disk reads share read_mutex and a truncation excludes them. The truncation holds reader_gate while it
  // waits, so that overlapping reads cannot starve it.
  std::mutex reader_gate;
  std::shared_mutex read_mutex;

  std::mutex damage_mutex;
  std::set<Lsn> damage_reports;  // Start LSNs of segments. Guarded by damage_mutex.
};

Result<> Log::State::recover(bool has_segments, Lsn scan_from_lsn) {
  if (has_segments) {
    auto report = scan_log(segments, boundaries, options, scan_from_lsn);
    SITELOG_RETURN_IF_ERROR(report);
    if (report->has_lost_data() && !options.can_cut_at_damage)
      return make_error(ErrorCode::kCorruption, "{}", report->detail);
    if (options.check_cut != nullptr) SITELOG_RETURN_IF_ERROR((*options.check_cut)(*report));
    open_report = std::move(*report);
    if (open_report.skipped_segment_lsn) damage_reports.insert(*open_report.skipped_segment_lsn);
  }
  Lsn& end_lsn = open_report.end_position.lsn;
  if (end_lsn < scan_from_lsn) {
    open_report.detail =
        fmt::format("the log ends at lsn={}, below scan_from_lsn={}{}{}", end_lsn, scan_from_lsn,
                    open_report.detail.empty() ? "" : "; ", open_report.detail);
    open_report.condition = LogCondition::kEndsBelowScanStart;
  }
  if (open_report.has_lost_data()) {
    SITELOG_RETURN_IF_ERROR(loss_record.save({open_report.condition, open_report.detail}));
  }
  // The frames after the damage may be committed, and no other node may have them.
  if (options.can_repair && has_segments && open_report.has_lost_data())
    SITELOG_RETURN_IF_ERROR(segments.quarantine_segments(end_lsn));
  const auto loss = loss_record.load();
  SITELOG_RETURN_IF_ERROR(loss);
  if (loss->condition != LogCondition::kClean) {
    open_report.condition = loss->condition;
    open_report.detail = loss->detail;
  }

  if (!has_segments) {
    end_lsn = scan_from_lsn;
    SITELOG_RETURN_IF_ERROR(spares.take_spare().and_then(
        [&](const SpareSegments::Spare& first) { return segments.add_segment(first.path, end_lsn); }));
  }
  cache = std::make_unique<FrameCache>(end_lsn, options.cache_bytes);
  // Unless it skipped damage, the scan has just read valid frames in the last block.
  return reset_end(end_lsn, /*may_skip_block=*/open_report.skipped_segment_lsn.has_value());
}

Result<> Log::State::reset_end(Lsn end_lsn, bool may_skip_block) {
  return writer.reset_end(end_lsn, may_skip_block).map([this](std::optional<Lsn> damaged_segment_lsn) {
    const std::lock_guard lock(damage_mutex);
    if (damaged_segment_lsn) damage_reports.insert(*damaged_segment_lsn);
  });
}

Result<> Log::State::complete_truncation() {
  if (is_truncation_pending)
    SITELOG_RETURN_IF_ERROR(reset_end(cache->get_flushed_lsn(), /*may_skip_block=*/true));
  is_truncation_pending = false;
  return {};
}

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

Result<std::vector<Frame>> Log::State::read_stored_frames(Lsn from_lsn, std::size_t max_bytes) {
  auto batch = open_flushed_segment(from_lsn).and_then(
      [&](const SegmentFile& segment) { return read_segment_frames(segment, from_lsn, max_bytes); });
  SITELOG_RETURN_IF_ERROR(batch);
  if (batch->frames.empty()) return make_no_frame_error(from_lsn, batch->failure);
  return std::move(batch->frames);
}

Result<Frame> Log::State::find_stored_frame(Lsn lsn) {
  const auto segment = open_flushed_segment(lsn);
  SITELOG_RETURN_IF_ERROR(segment);
  const Lsn from_lsn = std::max(segment->start_lsn, boundaries.find_boundary(lsn));
  const std::size_t batch_bytes = std::min(lsn - from_lsn + BoundaryIndex::kStrideBytes / 2, kBulkReadBytes);
  std::optional<Frame> result;
  const auto scan = scan_segment(*segment, from_lsn, batch_bytes, [&](const Frame& frame) {
    boundaries.add_frame(frame);
    if (frame.get_end_lsn() > lsn) result = frame;
    return !result;
  });
  SITELOG_RETURN_IF_ERROR(scan);
  if (!result) return make_no_frame_error(scan->end_lsn, scan->failure);
  return *result;
}

Result<std::unique_ptr<Log>> Log::open(env::FileSystem& file_system, const std::filesystem::path& directory,
                                       const LogOptions& options, std::optional<Lsn> applied_lsn) {
  const Lsn scan_from_lsn = applied_lsn.value_or(Lsn{});
  SITELOG_RETURN_IF_ERROR(validate_options(options));
  SITELOG_RETURN_IF_ERROR(file_system.create_directory(directory));
  LossRecord loss_record(file_system, directory);
  const BadBlockReader reader(file_system, get_probe_path(directory, options), options.loss_approval);
  SITELOG_RETURN_IF_ERROR(recover_spares(file_system, directory, reader, loss_record));
  const auto names = list_segment_names(file_system, directory);
  SITELOG_RETURN_IF_ERROR(names);
  auto state = std::make_unique<State>(file_system, directory, options, *names);
  SITELOG_RETURN_IF_ERROR(state->recover(!names->empty(), scan_from_lsn));
  OpenReport& report = state->open_report;
  std::unique_ptr<Log> log(new Log(std::move(state)));
  const Result<bool> has_tail = append_fetched_tail(
      file_system, directory, BadBlockReader(file_system, get_probe_path(directory, options)), scan_from_lsn,
      *log, report.end_position);
  SITELOG_RETURN_IF_ERROR(has_tail);
  if (!*has_tail) return log;
  if (report.condition == LogCondition::kEndsBelowScanStart && log->get_end_lsn() >= scan_from_lsn) {
    report.condition = LogCondition::kDamaged;
    SITELOG_RETURN_IF_ERROR(loss_record.save({report.condition, report.detail}));
  }
  SITELOG_RETURN_IF_ERROR(remove_fetched_tail(file_system, directory));
  return log;
}

Log::Log(std::unique_ptr<State> state) : state_(std::move(state)) {}

Log::~Log() = default;

const OpenReport& Log::get_open_report() const { return state_->open_report; }

Result<> Log::acknowledge_data_loss() { return state_->loss_record.remove(); }

Lsn Log::get_start_lsn() const { return state_->segments.get_start_lsn(); }

Lsn Log::get_end_lsn() const { return state_->cache->get_end_lsn(); }

Lsn Log::get_flushed_lsn() const { return state_->cache->get_flushed_lsn(); }

void Log::append(Frame frame) { state_->cache->append(std::move(frame)); }

Result<> Log::truncate(Lsn lsn) {
  if (lsn >= get_end_lsn() && !state_->is_truncation_pending) return {};
  const std::lock_guard write_lock(state_->write_mutex);
  if (lsn < get_start_lsn())
    return make_error("cannot truncate at lsn={}, below start_lsn={}", lsn, get_start_lsn());
  if (lsn < get_end_lsn()) {
    // Damage can hide the frame before the cut, and find_frame then reports it. Its repair needs peers, which
    // a node has only after the truncation.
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
    state_->is_truncation_pending = true;
  }
  return state_->complete_truncation();
}

Result<FlushCompletion> Log::flush(bool may_prewrite) {
  const std::lock_guard write_lock(state_->write_mutex);
  state_->writer.set_may_prewrite(may_prewrite);
  SITELOG_RETURN_IF_ERROR(state_->complete_truncation());
  for (const Lsn target_lsn = get_end_lsn(); get_flushed_lsn() < target_lsn;) {
    const std::vector<Frame> frames = read_cached_frames(get_flushed_lsn(), state_->writer.get_batch_bytes());
    SITELOG_CHECK(!frames.empty(), "no cached frame at flushed_lsn={}", get_flushed_lsn());
    SITELOG_RETURN_IF_ERROR(state_->writer.write_frames(frames));
    state_->cache->mark_flushed(frames.back().get_end_lsn());
    for (const Frame& frame : frames) state_->boundaries.add_frame(frame);
  }
  return FlushCompletion{get_flushed_lsn()};
}

bool Log::wait_for_unflushed_frames(const std::stop_token& stop_token) {
  return state_->cache->wait_for_unflushed_frames(stop_token);
}

Result<> Log::prepare_segment(std::size_t max_spare_count) {
  return state_->spares.prepare_spare(max_spare_count);
}

std::size_t Log::get_spare_segment_count() const { return state_->spares.get_count(); }

std::uint64_t Log::get_segment_bytes() const { return state_->options.segment_bytes; }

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
  const auto read_lock = state_->lock_for_reading();
  Result<SharedBytes> bytes = state_->open_flushed_segment(lsn).and_then([&](const SegmentFile& segment) {
    return segment.file->read(lsn - segment.start_lsn, std::min(max_bytes, segment.end_lsn - lsn));
  });
  if (!bytes || bytes->empty()) report_damage(lsn);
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
  return state_->read_stored_frames(from_lsn, max_bytes).map([](const std::vector<Frame>& frames) {
    return frames.back().get_end_lsn();
  });
}

Result<> Log::repair_frames(std::span<const Frame> frames) {
  const Pin pin = pin_segments();
  const Lsn end_lsn = frames.back().get_end_lsn();
  const std::optional<SegmentInfo> segment = find_segment(frames.front().get_lsn());
  if (!segment || end_lsn > segment->end_lsn) {
    return make_error("no segment holds the flushed log from lsn={} to lsn={}", frames.front().get_lsn(),
                      end_lsn);
  }
  // The last block is read and written back whole, so no truncation may replace the frames after `frames`.
  auto read_lock = state_->lock_for_reading();
  // The writer repeats the last partial block from its own copy, so it must wait and then reload that block.
  std::unique_lock write_lock(state_->write_mutex, std::defer_lock);
  if (end_lsn + env::kBlockBytes > get_flushed_lsn()) {
    read_lock.unlock();
    write_lock.lock();
  }
  // The last segment can have grown before the lock was taken.
  const Lsn segment_end_lsn = find_segment(segment->start_lsn).value_or(*segment).end_lsn;
  SITELOG_RETURN_IF_ERROR(
      state_->segments.open_for_repair(segment->start_lsn).and_then([&](const auto& file) {
        return overwrite_frames({file, segment->start_lsn, segment_end_lsn}, frames);
      }));
  if (!write_lock) return {};
  state_->is_truncation_pending = true;
  return state_->complete_truncation();
}

bool Log::add_missing_segment(Lsn start_lsn, Lsn end_lsn) {
  const bool is_added = state_->segments.fill_gap(start_lsn, end_lsn);
  if (is_added) report_damage(start_lsn);
  return is_added;
}

Result<> Log::trim(Lsn below_lsn, const KeepPredicate& should_keep) {
  const Lsn flushed_lsn = get_flushed_lsn();
  for (const SegmentRange& segment : state_->segments.list_ranges(flushed_lsn)) {
    if (segment.end_lsn > below_lsn || segment.end_lsn == flushed_lsn) break;
    if (should_keep && should_keep(segment.name.start_lsn, segment.end_lsn)) continue;
    const auto is_removed = state_->segments.remove_segment(segment.name.start_lsn);
    SITELOG_RETURN_IF_ERROR(is_removed);
    if (!*is_removed) break;
  }
  return {};
}

Log::Pin Log::pin_segments() { return state_->segments.pin_segments(); }

std::vector<SegmentInfo> Log::list_segments() const {
  std::vector<SegmentInfo> segments;
  for (const SegmentRange& range : state_->segments.list_ranges(get_flushed_lsn())) {
    segments.push_back({range.name.start_lsn, range.end_lsn, state_->segments.get_path(range.name)});
  }
  return segments;
}

std::vector<std::pair<Lsn, Lsn>> Log::list_segment_ranges() const {
  std::vector<std::pair<Lsn, Lsn>> ranges;
  for (const SegmentRange& range : state_->segments.list_ranges(get_flushed_lsn()))
    ranges.emplace_back(range.name.start_lsn, range.end_lsn);
  return ranges;
}

std::optional<SegmentInfo> Log::find_segment(Lsn lsn) const {
  std::optional<SegmentInfo> segment = find_segment_from(lsn);
  return segment && segment->start_lsn <= lsn ? segment : std::nullopt;
}

std::optional<SegmentInfo> Log::find_segment_from(Lsn lsn) const {
  const std::optional<SegmentRange> range = state_->segments.find_range_from(lsn, get_flushed_lsn());
  if (!range) return std::nullopt;
  return SegmentInfo{range->name.start_lsn, range->end_lsn, state_->segments.get_path(range->name)};
}

}  // namespace sitelog::log
