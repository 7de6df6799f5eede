#include "copy/nested_segments.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "copy/missing_log.h"
#include "log/segment_file.h"

namespace sitelog::replication {
namespace {

using std::filesystem::path;

constexpr std::size_t kBatchBytes = 1 * kMiB;

Result<log::SegmentFile> open_segment(env::FileSystem& file_system, const path& directory,
                                      const log::SegmentName& name, env::OpenMode mode) {
  return file_system.open_file(directory / log::format_segment_name(name), mode, env::Caching::kBuffered)
      .map([&](const auto& file) {
        return log::SegmentFile{file, name.start_lsn, name.end_lsn.value_or(Lsn::max())};
      });
}

// An unreadable block is no evidence of equal bytes.
bool has_same_bytes(const log::SegmentFile& outer, const log::SegmentFile& inner) {
  for (Lsn lsn = inner.start_lsn; lsn < inner.end_lsn; lsn = lsn + kBatchBytes) {
    const std::size_t byte_count = std::min(kBatchBytes, inner.end_lsn - lsn);
    const auto outer_bytes = outer.file->read(lsn - outer.start_lsn, byte_count);
    const auto inner_bytes = inner.file->read(lsn - inner.start_lsn, byte_count);
    if (!outer_bytes || !inner_bytes || outer_bytes->get_view() != inner_bytes->get_view()) return false;
  }
  return true;
}

std::optional<log::Frame> read_frame(const log::SegmentFile& segment, Lsn lsn) {
  const Result<log::FrameBatch> batch = log::read_segment_frames(segment, lsn, /*max_bytes=*/0);
  return batch && !batch->frames.empty() ? std::optional(batch->frames.front()) : std::nullopt;
}

// Whether the bytes of `segment` at `frame` are a damaged copy of it, or only zeros. A header identifies its
// frame.
bool is_damaged_copy(const log::SegmentFile& segment, const log::Frame& frame) {
  const std::string_view frame_bytes = frame.get_bytes().get_view();
  const auto bytes = segment.file->read(frame.get_lsn() - segment.start_lsn, frame_bytes.size());
  return bytes && (bytes->get_view().starts_with(frame_bytes.substr(0, log::kFramePrefixBytes)) ||
                   bytes->get_view().find_first_not_of('\0') == std::string_view::npos);
}

// Returns the frames that only `inner` has intact, or nullopt unless both provably hold the same frames.
// Either can be the operator's file. Otherwise: frames of a discarded history replace the last copy of
// confirmed ones.
std::optional<std::vector<log::Frame>> list_frames_to_copy(const log::SegmentFile& outer,
                                                           const log::SegmentFile& inner) {
  std::vector<log::Frame> frames;
  bool is_proven = true;  // A frame that both have also proves the history before it.
  for (Lsn lsn = inner.start_lsn; lsn < inner.end_lsn;) {
    const std::optional<log::Frame> outer_frame = read_frame(outer, lsn);
    const std::optional<log::Frame> inner_frame = read_frame(inner, lsn);
    if (!outer_frame && !inner_frame) return std::nullopt;
    const log::Frame& frame = outer_frame ? *outer_frame : *inner_frame;
    if (outer_frame && inner_frame) {
      if (outer_frame->get_bytes().get_view() != inner_frame->get_bytes().get_view()) return std::nullopt;
      is_proven = true;
    } else {
      is_proven = is_proven && is_damaged_copy(outer_frame ? inner : outer, frame);
      if (!outer_frame) frames.push_back(frame);
    }
    lsn = frame.get_end_lsn();
    if (lsn > inner.end_lsn) return std::nullopt;
  }
  return is_proven ? std::optional(std::move(frames)) : std::nullopt;
}

// Returns whether `inner_name` has left the log. An `outer_name` without an end can be the end of the log, so
// its file is not changed, and only its content shows how far it reaches.
Result<bool> merge_segment(env::FileSystem& file_system, const path& directory,
                           const log::SegmentName& outer_name, const log::SegmentName& inner_name) {
  const auto outer = open_segment(file_system, directory, outer_name, env::OpenMode::kReadWrite);
  const bool may_be_adjacent = !outer_name.end_lsn && outer_name.start_lsn != inner_name.start_lsn;
  if (may_be_adjacent) {
    const auto extent = outer.and_then([&](const log::SegmentFile& segment) {
      return log::read_frame_extent(*segment.file, inner_name.start_lsn - segment.start_lsn);
    });
    if (!extent || extent->lsn != inner_name.start_lsn) return false;
  }
  SITELOG_RETURN_IF_ERROR(outer);
  const auto inner = open_segment(file_system, directory, inner_name, env::OpenMode::kRead);
  SITELOG_RETURN_IF_ERROR(inner);
  const path inner_path = directory / log::format_segment_name(inner_name);
  if (!has_same_bytes(*outer, *inner)) {
    if (may_be_adjacent) return false;  // A repair also starts a segment within another.
    const auto frames = list_frames_to_copy(*outer, *inner);
    if (!frames || (!frames->empty() && !outer_name.end_lsn)) {
      return make_error(
          "{} and {} differ, and may be of different histories; remove the one that you have copied",
          inner_path.native(), log::format_segment_name(outer_name));
    }
    for (const log::Frame& frame : *frames)
      SITELOG_RETURN_IF_ERROR(
          outer->file->write(frame.get_lsn() - outer->start_lsn, frame.get_bytes().get_view()));
  }
  const bool is_redundant = has_same_bytes(*outer, *inner);
  // The operator's copy may still be in the page cache.
  SITELOG_RETURN_IF_ERROR(outer->file->try_sync());
  SITELOG_RETURN_IF_ERROR(file_system.sync_directory(directory));
  if (is_redundant) {
    spdlog::info("removing {}, whose bytes are in {}", inner_path.native(),
                 log::format_segment_name(outer_name));
    SITELOG_RETURN_IF_ERROR(file_system.remove_file(inner_path));
  } else {
    spdlog::warn("keeping {} with the suffix .nested: it is a damaged copy of a part of {}",
                 inner_path.native(), log::format_segment_name(outer_name));
    SITELOG_RETURN_IF_ERROR(file_system.rename_file(inner_path, inner_path.native() + ".nested"));
  }
  return file_system.sync_directory(directory).map([] { return true; });
}

}  // namespace

Result<> merge_nested_segments(env::FileSystem& file_system, const path& log_directory) {
  const Result<LsnRanges> missing_log = load_missing_log(file_system, log_directory);
  // Only then is a segment without an end read, because every trimmed gap follows one such pair.
  const bool may_lack_payloads = !missing_log || !missing_log->empty();
  const auto file_names = file_system.list_directory(log_directory);
  if (!file_names && file_names.error().code == ErrorCode::kNotFound) return {};
  SITELOG_RETURN_IF_ERROR(file_names);
  std::vector<log::SegmentName> names;
  for (const std::string& file_name : *file_names) {
    if (const auto name = log::parse_segment_name(file_name)) names.push_back(*name);
  }
  const auto get_end_lsn = [](const log::SegmentName& name) { return name.end_lsn.value_or(Lsn::max()); };
  std::ranges::sort(names, [&](const log::SegmentName& left, const log::SegmentName& right) {
    return std::pair(left.start_lsn, get_end_lsn(right)) < std::pair(right.start_lsn, get_end_lsn(left));
  });
  for (std::size_t outer_index = 0, index = 1; index < names.size(); ++index) {
    const log::SegmentName& outer = names[outer_index];
    const log::SegmentName& inner = names[index];
    if (inner.end_lsn && *inner.end_lsn <= get_end_lsn(outer) &&
        (outer.end_lsn || outer.start_lsn == inner.start_lsn || may_lack_payloads)) {
      const Result<bool> is_merged = merge_segment(file_system, log_directory, outer, inner);
      if (is_merged && *is_merged) continue;
      // The log opens unless both have the same start.
      if (!is_merged) spdlog::warn("cannot merge overlapping segments: {}", is_merged.error().message);
    }
    outer_index = index;
  }
  return {};
}

}  // namespace sitelog::replication
