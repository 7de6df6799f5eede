#include "log/segment_file.h"

#include <absl/strings/numbers.h>

#include <algorithm>

#include "base/encoding.h"

namespace sitelog::log {
namespace {

constexpr std::size_t kLsnDigitCount = 20;

std::optional<Lsn> parse_lsn_at(std::string_view text, std::size_t index) {
  std::uint64_t offset = 0;
  if (text.size() < index + kLsnDigitCount ||
      !absl::SimpleAtoi({text.data() + index, kLsnDigitCount}, &offset)) {
    return std::nullopt;
  }
  return Lsn{offset};
}

FrameBatch parse_valid_prefix(const SharedBytes& bytes, Lsn from_lsn) {
  FrameBatch batch;
  for (Lsn lsn = from_lsn; batch.frames.empty() || lsn - from_lsn < bytes.size();) {
    auto frame = parse_first_frame(bytes.make_slice(lsn - from_lsn));
    if (!frame || frame->get_lsn() != lsn) {
      batch.failure = frame ? fmt::format("frame has lsn={}", frame->get_lsn()) : frame.error().message;
      break;
    }
    lsn = frame->get_end_lsn();
    batch.frames.push_back(std::move(*frame));
  }
  return batch;
}

}  // namespace

std::string format_segment_name(const SegmentName& name) {
  if (!name.end_lsn) return fmt::format("{:020}.log", name.start_lsn);
  return fmt::format("{:020}-{:020}.log", name.start_lsn, *name.end_lsn);
}

std::optional<SegmentName> parse_segment_name(std::string_view text) {
  const std::optional<Lsn> start_lsn = parse_lsn_at(text, 0);
  if (!start_lsn) return std::nullopt;
  const SegmentName name{*start_lsn, parse_lsn_at(text, kLsnDigitCount + 1)};
  if (format_segment_name(name) != text) return std::nullopt;
  return name;
}

Result<std::vector<SegmentName>> list_segment_names(env::FileSystem& file_system,
                                                    const std::filesystem::path& directory) {
  const auto file_names = file_system.list_directory(directory);
  SITELOG_RETURN_IF_ERROR(file_names);
  std::vector<SegmentName> names;
  for (const std::string& file_name : *file_names) {
    if (const auto name = parse_segment_name(file_name)) names.push_back(*name);
  }
  std::ranges::sort(names, {}, &SegmentName::start_lsn);
  const auto duplicate = std::ranges::adjacent_find(names, {}, &SegmentName::start_lsn);
  if (duplicate != names.end()) {
    return make_error("{} has two segments with start_lsn={}", directory.native(), duplicate->start_lsn);
  }
  return names;
}

Result<FrameBatch> read_segment_frames(const SegmentFile& segment, Lsn from_lsn, std::size_t max_bytes) {
  std::optional<Error> read_error;
  const auto read_bytes = [&](std::size_t byte_count) {
    return read_readable_prefix(*segment.file, from_lsn - segment.start_lsn,
                                std::min(byte_count, segment.end_lsn - from_lsn), read_error);
  };
  SharedBytes bytes = read_bytes(std::max(max_bytes, kFramePrefixBytes));
  auto extent = parse_frame_extent(bytes.get_view());
  if (!read_error && extent && extent->byte_count > bytes.size()) bytes = read_bytes(extent->byte_count);
  FrameBatch batch = parse_valid_prefix(bytes, from_lsn);
  if (read_error && batch.frames.empty()) return tl::unexpected(*read_error);
  return batch;
}

Result<FrameExtent> read_frame_extent(env::File& file, std::uint64_t offset) {
  return file.read(offset, kFramePrefixBytes).and_then([](const SharedBytes& bytes) {
    return parse_frame_extent(bytes.get_view());
  });
}

Result<FrameExtent> read_first_frame_extent(env::FileSystem& file_system, const std::filesystem::path& path) {
  return file_system.open_file(path, env::OpenMode::kRead, env::Caching::kDirect)
      .and_then([](const auto& file) { return read_frame_extent(*file, /*offset=*/0); });
}

SharedBytes read_readable_prefix(env::File& file, std::uint64_t offset, std::size_t byte_count,
                                 std::optional<Error>& read_error) {
  if (Result<SharedBytes> bytes = file.read(offset, byte_count)) return *bytes;
  // Block by block, because each failed read of a real disk can take seconds.
  std::string output;
  while (output.size() < byte_count) {
    const std::uint64_t block_offset = offset + output.size();
    const std::size_t block_bytes =
        std::min(byte_count - output.size(), env::kBlockBytes - block_offset % env::kBlockBytes);
    const Result<SharedBytes> block = file.read(block_offset, block_bytes);
    if (!block) read_error = block.error();
    if (block) output += block->get_view();
    if (!block || block->size() < block_bytes) break;
  }
  return SharedBytes(std::move(output));
}

SharedBytes read_around_bad_blocks(env::File& file, std::uint64_t offset, std::size_t byte_count,
                                   std::size_t max_bad_block_count) {
  std::string output;
  for (std::size_t bad_block_count = 0; output.size() < byte_count;) {
    std::optional<Error> read_error;
    SharedBytes bytes =
        read_readable_prefix(file, offset + output.size(), byte_count - output.size(), read_error);
    if (!read_error && output.empty()) return bytes;
    output += bytes.get_view();
    if (!read_error) break;
    const std::size_t block_end_index = align_up(offset + output.size() + 1, env::kBlockBytes) - offset;
    output.resize(
        ++bad_block_count < max_bad_block_count ? std::min(block_end_index, byte_count) : byte_count, '\xFF');
  }
  return SharedBytes(std::move(output));
}

Result<ScanResult> scan_segment(const SegmentFile& segment, Lsn from_lsn, std::size_t batch_bytes,
                                const std::function<bool(const Frame&)>& visit_frame) {
  Lsn lsn = from_lsn;
  while (lsn < segment.end_lsn) {
    const auto batch = read_segment_frames(segment, lsn, batch_bytes);
    SITELOG_RETURN_IF_ERROR(batch);
    if (batch->frames.empty()) return ScanResult{lsn, batch->failure};
    for (const Frame& frame : batch->frames) {
      lsn = frame.get_end_lsn();
      if (!visit_frame(frame)) return ScanResult{lsn};
    }
  }
  return ScanResult{lsn};
}

}  // namespace sitelog::log
