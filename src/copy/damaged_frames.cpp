#include "copy/damaged_frames.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/encoding.h"
#include "base/mutation.h"
#include "copy/file_writer.h"
#include "log/segment_file.h"

namespace sitelog::replication {
namespace {

using std::filesystem::path;

constexpr const char* kDamagedExtension = ".damaged";
constexpr std::size_t kBatchBytes = 256 * kKiB;

std::optional<store::LsnRange> parse_file_name(const path& name) {
  const auto segment_name = log::parse_segment_name(name.stem().native());
  if (name.extension() != kDamagedExtension || !segment_name || !segment_name->end_lsn) return std::nullopt;
  return store::LsnRange{segment_name->start_lsn, *segment_name->end_lsn};
}

// Overwrites `bytes` with what `segment` holds at `lsn`, and returns whether all of that was readable. Each
// block is a read of its own, so that a bad sector hides no other block.
bool overlay_stored_bytes(const log::Log& log, const log::SegmentInfo& segment, Lsn lsn,
                          std::span<char> bytes) {
  bool is_readable = true;
  for (std::size_t index = 0; index < bytes.size();) {
    const std::size_t part_bytes = std::min<std::size_t>(
        bytes.size() - index, env::kBlockBytes - (lsn + index - segment.start_lsn) % env::kBlockBytes);
    const auto part = log.read_stored_range(lsn + index, part_bytes);
    const std::string_view part_view = part ? part->get_view() : std::string_view();
    // The faulty range can include space that was never written.
    if (lsn + index < log.get_end_lsn() || part_view.find_first_not_of('\0') != std::string_view::npos)
      part_view.copy(&bytes[index], part_bytes);
    is_readable &= part.has_value();
    index +=
        part_view.empty() ? part_bytes : part_view.size();  // A read stops at the start of the faulty range.
  }
  return is_readable;
}

// Overwrites `bytes` with what `old_log` holds at `lsn`. Adds the files that are not readable there.
void overlay_old_log(const log::Log& old_log, Lsn lsn, std::string& bytes, std::set<path>& unreadable_paths) {
  for (auto segment = old_log.find_stored_segment_from(lsn);
       segment && segment->start_lsn < lsn + bytes.size();
       segment = old_log.find_stored_segment_from(segment->end_lsn)) {
    const Lsn start_lsn = std::max(lsn, segment->start_lsn);
    const std::size_t byte_count = std::min(lsn + bytes.size(), segment->end_lsn) - start_lsn;
    if (!overlay_stored_bytes(old_log, *segment, start_lsn,
                              std::span(bytes).subspan(start_lsn - lsn, byte_count)))
      unreadable_paths.insert(segment->path);
  }
}

// Returns nullopt if the frames of `range` are intact or trimmed.
std::optional<Lsn> find_damaged_frame(const log::Log& log, store::LsnRange range) {
  for (Lsn lsn = range.begin; lsn < range.end;) {
    const std::optional<log::SegmentInfo> segment = log.find_segment_from(lsn);
    if (!segment || segment->start_lsn >= range.end || segment->end_lsn <= lsn) break;
    lsn = std::max(lsn, segment->start_lsn);
    const Result<Lsn> verified_lsn = log.verify_frames(lsn, kBatchBytes);
    if (!verified_lsn) return lsn;
    lsn = *verified_lsn;
  }
  return std::nullopt;
}

// `read_part` takes an LSN and a byte count.
Result<> write_range(env::FileSystem& file_system, const path& file_path, store::LsnRange range,
                     const std::function<Result<std::string>(Lsn, std::size_t)>& read_part) {
  const auto file = file_system.open_file(file_path, env::OpenMode::kCreate, env::Caching::kBuffered);
  SITELOG_RETURN_IF_ERROR(file);
  for (Lsn lsn = range.begin; lsn < range.end; lsn = lsn + kBatchBytes) {
    SITELOG_RETURN_IF_ERROR(
        read_part(lsn, std::min<std::size_t>(kBatchBytes, range.end - lsn)).and_then([&](const auto& bytes) {
          return (*file)->write(lsn - range.begin, bytes);
        }));
  }
  return (*file)->try_sync();
}

// Writes the payloads that `store` has in `range` to their addresses in the file of that range. Otherwise: a
// node with blob files replaces the last intact copy of a payload by its source's damaged one.
Result<> overlay_stored_payloads(env::FileSystem& file_system, const store::Storage& store,
                                 store::LsnRange range, const path& file_path) {
  const auto file = file_system.open_file(file_path, env::OpenMode::kReadWrite, env::Caching::kBuffered);
  SITELOG_RETURN_IF_ERROR(file);
  Result<> written;
  const Result<> scanned = store.scan_payloads(range.begin, [&](const store::StoredPayload& payload) {
    if (payload.address + payload.bytes.size() > range.end) return false;
    written = (*file)->write(payload.address - range.begin, payload.bytes);
    return written.has_value();
  });
  SITELOG_RETURN_IF_ERROR(written);
  // Damage and bad sectors are the reasons to replace a store, so they must not prevent that.
  if (!scanned)
    spdlog::error("the old store lacks payloads from lsn={}: {}", range.begin, scanned.error().message);
  return (*file)->try_sync();
}

}  // namespace

std::string format_damaged_file_name(store::LsnRange range) {
  return log::format_segment_name({range.begin, range.end}) + kDamagedExtension;
}

std::string read_unverified_bytes(const log::Log& log, const log::SegmentInfo& segment, Lsn lsn,
                                  std::size_t byte_count) {
  std::string bytes(byte_count, '\0');
  overlay_stored_bytes(log, segment, lsn, bytes);
  return bytes;
}

Lsn find_frame_end(const log::Log& log, const log::SegmentInfo& segment, Lsn frame_lsn, Lsn end_lsn) {
  for (Lsn lsn = frame_lsn; lsn < end_lsn; lsn = lsn + env::kBlockBytes) {
    const std::string bytes = read_unverified_bytes(
        log, segment, lsn, std::min<std::size_t>(end_lsn - lsn, env::kBlockBytes + log::kFramePrefixBytes));
    for (std::size_t index = 0; index + log::kFramePrefixBytes <= bytes.size(); ++index) {
      if (bytes[index] == '\0') continue;  // A missing segment has millions of these.
      const auto extent = log::parse_frame_extent(std::string_view(bytes).substr(index));
      if (!extent || extent->lsn != lsn + index) continue;
      return extent->lsn == frame_lsn ? std::min(end_lsn, frame_lsn + extent->byte_count) : extent->lsn;
    }
  }
  return end_lsn;
}

LsnRanges find_damaged_frames(const log::Log& log, Lsn first_lsn, Lsn end_lsn) {
  const log::SegmentInfo segment = log.find_segment(first_lsn).value_or(log::SegmentInfo{});
  end_lsn = std::min(end_lsn, segment.end_lsn);
  LsnRanges ranges;
  while (const auto lsn = find_damaged_frame(log, {ranges.empty() ? first_lsn : ranges.back().end, end_lsn}))
    ranges.push_back({*lsn, find_frame_end(log, segment, *lsn, end_lsn)});
  return merge_ranges(ranges);
}

Result<LsnRanges> export_damaged_frames(env::FileSystem& file_system, const log::Log& log, Lsn first_lsn,
                                        Lsn end_lsn, const path& output_directory) {
  const LsnRanges ranges = find_damaged_frames(log, first_lsn, end_lsn);
  for (const store::LsnRange range : ranges)
    SITELOG_RETURN_IF_ERROR(
        copy_stored_range(file_system, log, range, output_directory / format_damaged_file_name(range)));
  return ranges;
}

Result<> copy_stored_range(env::FileSystem& file_system, const log::Log& log, LsnRange range,
                           const path& output_path) {
  const log::SegmentInfo segment = log.find_segment(range.begin).value_or(log::SegmentInfo{});
  return write_range(file_system, output_path, range, [&](Lsn lsn, std::size_t byte_count) {
    return read_unverified_bytes(log, segment, lsn, byte_count);
  });
}

LsnRanges list_damaged_frames(const CheckpointManifest& manifest) {
  LsnRanges ranges;
  for (const CheckpointFile& file : manifest.files()) {
    if (const auto range = parse_file_name(file.path())) ranges.push_back(*range);
  }
  std::ranges::sort(ranges, {}, &store::LsnRange::begin);
  return ranges;
}

Result<LsnRanges> list_damaged_frames(env::FileSystem& file_system, const path& store_directory) {
  const auto names = file_system.list_directory(store_directory);
  SITELOG_RETURN_IF_ERROR(names);
  LsnRanges ranges;
  for (const std::string& name : *names) {
    if (const auto range = parse_file_name(name)) ranges.push_back(*range);
  }
  std::ranges::sort(ranges, {}, &LsnRange::begin);
  return ranges;
}

// The bytes are copied, because `store/` and `log/` can be on different volumes.
Result<std::set<path>> import_damaged_frames(env::FileSystem& file_system, const CopyDirectory& copy,
                                             const log::Log* old_log, const store::Storage* old_store) {
  std::set<path> unreadable_paths;
  for (const store::LsnRange range : list_damaged_frames(copy.get_manifest())) {
    const auto file = file_system.open_file(copy.path / "store" / format_damaged_file_name(range),
                                            env::OpenMode::kRead, env::Caching::kBuffered);
    SITELOG_RETURN_IF_ERROR(file);
    const auto read_part = [&](Lsn lsn, std::size_t byte_count) {
      return (*file)->read(lsn - range.begin, byte_count).map([&](const SharedBytes& source_bytes) {
        std::string bytes(source_bytes.get_view());
        if (is_mutated("copy_zeros_for_damage")) bytes.assign(bytes.size(), '\0');
        // Otherwise: each copy of the frame has the last intact copy of another payload, and one is lost.
        if (old_log != nullptr && !is_mutated("replace_own_damaged_frame"))
          overlay_old_log(*old_log, lsn, bytes, unreadable_paths);
        return bytes;
      });
    };
    for (const store::LsnRange part : subtract_ranges({range}, copy.segments)) {
      const path segment_path = copy.get_segment_path(part);
      const path partial_path = segment_path.native() + kPartialExtension;
      SITELOG_RETURN_IF_ERROR(write_range(file_system, partial_path, part, read_part));
      if (old_store != nullptr)
        SITELOG_RETURN_IF_ERROR(overlay_stored_payloads(file_system, *old_store, part, partial_path));
      SITELOG_RETURN_IF_ERROR(file_system.rename_file(partial_path, segment_path));
    }
  }
  return unreadable_paths;
}

Result<> record_damaged_frames(env::FileSystem& file_system, LsnRange range, const path& store_directory) {
  SITELOG_RETURN_IF_ERROR(file_system.open_file(store_directory / format_damaged_file_name(range),
                                                env::OpenMode::kCreate, env::Caching::kBuffered));
  return file_system.sync_directory(store_directory);
}

Result<> report_damaged_frames(env::FileSystem& file_system, const log::Log& log,
                               const path& store_directory) {
  const Result<LsnRanges> ranges = list_damaged_frames(file_system, store_directory);
  SITELOG_RETURN_IF_ERROR(ranges);
  for (const LsnRange range : *ranges) {
    if (const std::optional<Lsn> lsn = find_damaged_frame(log, range)) {
      log.report_damage(*lsn);
    } else {
      SITELOG_RETURN_IF_ERROR(file_system.remove_file(store_directory / format_damaged_file_name(range)));
    }
  }
  return {};
}

}  // namespace sitelog::replication
