#include "copy/file_writer.h"

#include "base/encoding.h"
#include "log/segment_file.h"

namespace sitelog::replication {
namespace {

// A store file grows beyond a multiple of this many chunks only after it was synced there.
constexpr std::uint64_t kChunksPerResumeStep = 32;

}  // namespace

std::uint64_t find_resume_offset(const CopyDisk& disk, const std::filesystem::path& path) {
  const auto status = disk.file_system.get_file_status(path.native() + kPartialExtension);
  if (!status || status->byte_count == 0) return 0;
  return align_down(status->byte_count - 1, kChunksPerResumeStep * disk.chunk_bytes);
}

FileWriter::FileWriter(const CopyDisk& disk, std::filesystem::path path, std::uint64_t offset,
                       FrameCheck check)
    : disk_(disk),
      path_(std::move(path)),
      partial_path_(path_.native() + kPartialExtension),
      offset_(offset),
      verifier_(path_, std::move(check)) {}

// Pads the last block of the file, which publish_file truncates.
Result<> FileWriter::write_buffer() {
  if (!file_) {
    const auto file = disk_.file_system.open_file(
        partial_path_, offset_ == 0 ? env::OpenMode::kCreate : env::OpenMode::kReadWrite,
        env::Caching::kDirect);
    SITELOG_RETURN_IF_ERROR(file);
    file_ = *file;
  } else if (!verifier_.is_segment() && offset_ % (kChunksPerResumeStep * disk_.chunk_bytes) == 0) {
    SITELOG_RETURN_IF_ERROR(file_->try_sync());  // A resumed copy repeats this step.
  }
  SITELOG_RETURN_IF_ERROR(
      file_->write(offset_, {buffer_.get(), align_up(buffered_bytes_, env::kBlockBytes)}));
  offset_ += std::exchange(buffered_bytes_, 0);
  return {};
}

Result<> FileWriter::append_parts(std::span<const SharedBytes> parts) {
  for (const SharedBytes& part : parts) {
    for (std::size_t index = 0; index < part.size();) {
      const std::size_t byte_count =
          part.get_view().copy(buffer_.get() + buffered_bytes_, disk_.chunk_bytes - buffered_bytes_, index);
      index += byte_count;
      buffered_bytes_ += byte_count;
      if (buffered_bytes_ == disk_.chunk_bytes) SITELOG_RETURN_IF_ERROR(write_buffer());
    }
    SITELOG_RETURN_IF_ERROR(verifier_.add_chunk(part));
  }
  return {};
}

Result<> FileWriter::publish_file(const std::filesystem::path& path, std::uint64_t byte_count) {
  SITELOG_RETURN_IF_ERROR(write_buffer());
  SITELOG_RETURN_IF_ERROR(file_->truncate(byte_count));
  SITELOG_RETURN_IF_ERROR(std::exchange(file_, nullptr)->try_sync());
  if (!verifier_.is_segment()) SITELOG_RETURN_IF_ERROR(verifier_.verify_file(disk_, partial_path_));
  SITELOG_RETURN_IF_ERROR(disk_.file_system.rename_file(partial_path_, path));
  // The caller repeats the range, possibly with other boundaries, which would overlap this file.
  return disk_.file_system.sync_directory(path.parent_path()).or_else([&](const Error&) {
    std::ignore = disk_.file_system.remove_file(path);
  });
}

FileWriter::Outcome FileWriter::close_file(Result<> status) {
  if (const auto name = log::parse_segment_name(path_.filename().native())) {
    if (status) status = verifier_.verify_file(disk_, partial_path_);
    const Lsn end_lsn = verifier_.get_verified_lsn();
    if (const std::uint64_t byte_count = end_lsn - name->start_lsn; byte_count != 0) {
      const Result<> published = publish_file(
          path_.parent_path() / log::format_segment_name({name->start_lsn, end_lsn}), byte_count);
      if (published) return {status, byte_count};
      status = published;
    }
  } else {
    if (status) status = publish_file(path_, offset_ + buffered_bytes_);
    if (status) return {status, offset_};
    if (status.error().code != ErrorCode::kCorruption) return {status, find_resume_offset(disk_, path_)};
  }
  std::ignore = disk_.file_system.remove_file(partial_path_);  // Otherwise load_copy removes it.
  file_.reset();  // The last close frees the blocks, which is slow.
  return {status, 0};
}

}  // namespace sitelog::replication
