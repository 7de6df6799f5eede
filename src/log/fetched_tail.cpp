#include "log/fetched_tail.h"

#include <spdlog/spdlog.h>

#include "log/segment_file.h"

namespace sitelog::log {
namespace {

using std::filesystem::path;

constexpr const char* kFileName = "fetched-tail";
constexpr const char* kPartialFileName = "fetched-tail.partial";
constexpr std::size_t kBatchBytes = 4 * kMiB;

// Returns whether `log` now includes all the frames of `file`.
Result<bool> append_file_frames(const std::shared_ptr<env::File>& file, Lsn committed_lsn, Log& log,
                                Position& end_position) {
  const auto header = file->read(0, kFramePrefixBytes);
  SITELOG_RETURN_IF_ERROR(header);
  const auto byte_count = file->get_size();
  SITELOG_RETURN_IF_ERROR(byte_count);
  const auto extent = parse_frame_extent(header->get_view());
  if (!extent) return false;

  const SegmentFile segment{file, extent->lsn, extent->lsn + *byte_count};
  bool is_contiguous = segment.start_lsn == end_position.lsn;
  for (Lsn lsn = segment.start_lsn; lsn < segment.end_lsn;) {
    const auto batch = read_segment_frames(segment, lsn, kBatchBytes);
    SITELOG_RETURN_IF_ERROR(batch);
    if (batch->frames.empty()) return false;
    for (const Frame& frame : batch->frames) {
      lsn = frame.get_end_lsn();
      if (lsn > end_position.lsn) {
        if (!is_contiguous) return false;
        end_position = {frame.get_epoch(), lsn};
        log.append(frame);
      } else if (lsn == end_position.lsn) {
        // The log can end in void frames, which an unreadable block hid when the file was written.
        is_contiguous = lsn <= committed_lsn || frame.get_epoch() == end_position.epoch;
      }
    }
    SITELOG_RETURN_IF_ERROR(log.flush());
  }
  return true;
}

}  // namespace

Result<> FetchedTailWriter::append_frames(std::string_view bytes) {
  if (!file_) {
    auto file = file_system_.open_file(directory_ / kPartialFileName, env::OpenMode::kCreate,
                                       env::Caching::kBuffered);
    SITELOG_RETURN_IF_ERROR(file);
    file_ = std::move(*file);
  }
  SITELOG_RETURN_IF_ERROR(file_->write(byte_count_, bytes));
  file_->sync();
  byte_count_ += bytes.size();
  return {};
}

Result<> FetchedTailWriter::commit_file() {
  if (byte_count_ == 0) return {};
  spdlog::info("keeping {} bytes of fetched log for the cut", byte_count_);
  SITELOG_RETURN_IF_ERROR(file_->truncate(byte_count_));  // A failed write can have extended it.
  file_->sync();
  SITELOG_RETURN_IF_ERROR(file_system_.rename_file(directory_ / kPartialFileName, directory_ / kFileName));
  return file_system_.sync_directory(directory_);
}

bool may_have_fetched_tail(env::FileSystem& file_system, const path& directory) {
  return file_system.has_file(directory / kFileName) != false;
}

Result<bool> append_fetched_tail(env::FileSystem& file_system, const path& directory,
                                 const BadBlockReader& reader, Lsn committed_lsn, Log& log,
                                 Position& end_position) {
  if (file_system.has_file(directory / kPartialFileName) == true)
    SITELOG_RETURN_IF_ERROR(file_system.remove_file(directory / kPartialFileName));
  if (!may_have_fetched_tail(file_system, directory)) return false;
  const path file_path = directory / kFileName;
  Result<bool> is_complete =
      file_system.open_file(file_path, env::OpenMode::kRead, env::Caching::kDirect)
          .and_then([&](const auto& file) {
            return append_file_frames(reader.wrap_file(file), committed_lsn, log, end_position);
          });
  if (!is_complete || *is_complete) return is_complete;

  spdlog::warn("{} is damaged, or does not continue the log at lsn={}", file_path.native(), end_position.lsn);
  SITELOG_RETURN_IF_ERROR(file_system.rename_file(
      file_path, fmt::format("{}.damaged-at-{}", file_path.native(), end_position.lsn)));
  return file_system.sync_directory(directory).map([] { return false; });
}

Result<> remove_fetched_tail(env::FileSystem& file_system, const path& directory) {
  return file_system.remove_file(directory / kFileName).and_then([&] {
    return file_system.sync_directory(directory);
  });
}

}  // namespace sitelog::log
