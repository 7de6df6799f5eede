#include "log/writer/write_gatherer.h"

#include <algorithm>

#include "base/encoding.h"
#include "env/file_system.h"

namespace sitelog::log {

void WriteGatherer::append_bytes(std::string_view bytes) {
  if (bytes.data() != range_.data() + range_.size()) {
    gather_range(range_);
    range_ = bytes;
  } else {
    range_ = {range_.data(), range_.size() + bytes.size()};
  }
}

void WriteGatherer::gather_range(std::string_view bytes) {
  const bool is_aligned =
      (reinterpret_cast<std::uintptr_t>(bytes.data()) - end_offset_) % address_alignment_ == 0;
  if (!is_aligned || bytes.size() < kMinUnstagedBytes) return stage_bytes(bytes);
  const std::size_t head_bytes = align_up(end_offset_, env::kBlockBytes) - end_offset_;
  const std::string_view blocks =
      bytes.substr(head_bytes, align_down(bytes.size() - head_bytes, env::kBlockBytes));
  stage_bytes(bytes.substr(0, head_bytes));
  end_staged_part();
  parts_.push_back(blocks);
  part_offset_ = end_offset_ += blocks.size();
  stage_bytes(bytes.substr(head_bytes + blocks.size()));
}

std::span<const std::string_view> WriteGatherer::finish(std::size_t total_bytes) {
  gather_range(range_);
  end_offset_ = total_bytes;
  end_staged_part();
  return parts_;
}

void WriteGatherer::stage_bytes(std::string_view bytes) {
  std::ranges::copy(bytes, buffer_ + end_offset_);
  end_offset_ += bytes.size();
}

void WriteGatherer::end_staged_part() {
  if (part_offset_ != end_offset_) parts_.emplace_back(buffer_ + part_offset_, end_offset_ - part_offset_);
}

}  // namespace sitelog::log
