// The functions of Log that open it and manage its segments.
#include "log/core/log_state.h"
#include "log/scan/spare_recovery.h"

namespace sitelog::log {
namespace {

// So much log is verified if the store's position is unknown. A store flushes after half as much.
constexpr std::uint64_t kRecentLogBytes = kGiB;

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

Lsn find_recent_start_lsn(const std::vector<SegmentName>& names) {
  Lsn start_lsn;
  for (const SegmentName& name : names) {
    if (names.back().start_lsn - name.start_lsn >= kRecentLogBytes) start_lsn = name.start_lsn;
  }
  return start_lsn;
}

void remove_bound(LogScan& scan, LogCondition condition, std::string detail) {
  scan.max_end_lsn = scan.min_max_end_lsn = Lsn::max();
  scan.report.condition = condition;
  scan.report.detail = std::move(detail);
}

}  // namespace

Result<LogScan> Log::State::create_first_segment(Lsn start_lsn, std::optional<Lsn> saved_lsn) {
  LogScan scan{.report = {.end_position = {Epoch{}, start_lsn}}};
  if (start_lsn != Lsn{} || saved_lsn || directory.load_salt() != Salt::kNone) {
    remove_bound(scan, start_lsn == Lsn{} ? LogCondition::kDamaged : LogCondition::kEndsBelowScanStart,
                 fmt::format("the log has no segment; scan_from_lsn={}", start_lsn));
    // After a crash, the new segment would pass for the whole log.
    SITELOG_RETURN_IF_ERROR(directory.save_bound({Lsn::max()}));
  }
  const auto spare = spares.take_spare();
  SITELOG_RETURN_IF_ERROR(spare);
  return segments.insert_segment(spare->path, start_lsn).map([&] { return scan; });
}

Result<LogScan> Log::State::scan_segments(Lsn scan_from_lsn, std::optional<Lsn> saved_lsn,
                                          const std::vector<std::filesystem::path>& unidentified_paths) {
  auto scan = scanner.scan_log(scan_from_lsn, saved_lsn);
  if (!scan || saved_lsn || unidentified_paths.empty()) return scan;
  // A spare is written only after the segment before it is complete.
  const Lsn end_lsn = scan->report.end_position.lsn;
  if (unidentified_paths.size() == 1 && scan->report.condition == LogCondition::kClean &&
      end_lsn > segments.get_last_start_lsn()) {
    SITELOG_RETURN_IF_ERROR(segments.insert_segment(unidentified_paths.front(), end_lsn));
    return scanner.scan_log(scan_from_lsn, saved_lsn);
  }
  remove_bound(*scan, LogCondition::kDamaged,
               fmt::format("{} may hold log after lsn={}", unidentified_paths.front().native(), end_lsn));
  return scan;
}

Result<std::unique_ptr<Log>> Log::open(env::FileSystem& file_system, const std::filesystem::path& directory,
                                       const LogOptions& options, std::optional<Lsn> scan_from_lsn) {
  SITELOG_RETURN_IF_ERROR(validate_options(options));
  SITELOG_RETURN_IF_ERROR(file_system.create_directory(directory));
  const LogDirectory log_directory(file_system, directory);
  const auto unidentified_paths = recover_spares(log_directory);
  SITELOG_RETURN_IF_ERROR(unidentified_paths);
  const auto names = list_segment_names(file_system, directory);
  SITELOG_RETURN_IF_ERROR(names);
  auto saved_bound = log_directory.load_bound();
  SITELOG_RETURN_IF_ERROR(saved_bound);
  const auto saved_lsn = *saved_bound ? std::optional((*saved_bound)->max_end_lsn) : std::nullopt;

  auto state = std::make_unique<State>(log_directory, options, *names);
  const Lsn from_lsn = scan_from_lsn ? *scan_from_lsn : find_recent_start_lsn(*names);
  const auto scan = names->empty() ? state->create_first_segment(from_lsn, saved_lsn)
                                   : state->scan_segments(from_lsn, saved_lsn, *unidentified_paths);
  SITELOG_RETURN_IF_ERROR(scan);
  if (names->empty() && scan->report.has_lost_data()) saved_bound = SavedBound{Lsn::max()};
  state->bound.adopt_scan(*scan, *saved_bound, state->segments.get_last_start_lsn());
  state->open_report = scan->report;
  if (scan->report.skipped_segment_lsn) state->damage_reports.insert(*scan->report.skipped_segment_lsn);
  state->cache = std::make_unique<FrameCache>(scan->report.end_position.lsn, options.cache_bytes);
  SITELOG_RETURN_IF_ERROR(log_directory.list_side_files().map(
      [&](std::vector<SideFile> files) { state->segments.set_side_files(std::move(files)); }));
  if (names->empty()) SITELOG_RETURN_IF_ERROR(state->settle_end(from_lsn));
  return std::unique_ptr<Log>(new Log(std::move(state)));
}

Result<> mark_as_copy(env::FileSystem& file_system, const std::filesystem::path& directory) {
  return LogDirectory(file_system, directory).mark_as_copy();
}

Result<> save_max_end_lsn(env::FileSystem& file_system, const std::filesystem::path& directory, Lsn lsn) {
  return LogDirectory(file_system, directory).save_bound({lsn});
}

Log::Log(std::unique_ptr<State> state) : state_(std::move(state)) {}

Log::~Log() = default;

const OpenReport& Log::get_open_report() const { return state_->open_report; }

Lsn Log::get_start_lsn() const { return state_->segments.get_start_lsn(); }

Lsn Log::get_end_lsn() const { return state_->cache->get_end_lsn(); }

Lsn Log::get_flushed_lsn() const { return state_->cache->get_flushed_lsn(); }

Lsn Log::get_max_end_lsn() const {
  const Lsn end_lsn = get_end_lsn();
  const Lsn max_end_lsn = state_->bound.get_lsn();
  return has_room_for_frame(end_lsn, max_end_lsn) ? max_end_lsn : end_lsn;
}

bool Log::has_faulty_range() const { return state_->bound.is_beyond(get_end_lsn()); }

Result<> Log::prepare_segment(std::size_t max_spare_count) {
  return state_->spares.prepare_spare(max_spare_count);
}

std::size_t Log::get_spare_segment_count() const { return state_->spares.get_count(); }

std::uint64_t Log::get_segment_bytes() const { return state_->options.segment_bytes; }

bool Log::add_missing_segment(Lsn start_lsn, Lsn end_lsn) {
  const bool is_added = state_->segments.fill_gap(start_lsn, end_lsn);
  if (is_added) report_damage(start_lsn);
  return is_added;
}

void Log::set_missing_ranges(const LsnRanges& ranges) { state_->segments.set_missing_ranges(ranges); }

LsnRanges Log::get_missing_ranges() const { return state_->segments.get_missing_ranges(); }

void Log::insert_missing_segment(LsnRange segment) { state_->segments.insert_missing_segment(segment); }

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

Result<> Log::trim_segment_end(Lsn lsn) { return state_->segments.shorten_segment(lsn); }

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
  return state_->find_segment_from(lsn, get_flushed_lsn());
}

std::optional<SegmentInfo> Log::find_stored_segment_from(Lsn lsn) const {
  return state_->find_segment_from(lsn, has_faulty_range() ? get_max_end_lsn() : get_flushed_lsn());
}

std::optional<SegmentInfo> Log::State::find_segment_from(Lsn lsn, Lsn end_lsn) const {
  const std::optional<SegmentRange> range = segments.find_range_from(lsn, end_lsn);
  if (!range) return std::nullopt;
  return SegmentInfo{range->name.start_lsn, range->end_lsn, segments.get_path(range->name)};
}

}  // namespace sitelog::log
