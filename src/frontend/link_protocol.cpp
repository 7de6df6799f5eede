#include "frontend/link_protocol.h"

namespace sitelog::frontend::link {

void finish_frame(std::string& output, std::size_t offset) {
  const auto byte_count = static_cast<std::uint32_t>(output.size() - offset - sizeof(FrameHeader));
  std::memcpy(output.data() + offset + offsetof(FrameHeader, byte_count), &byte_count, sizeof byte_count);
}

Result<std::optional<Frame>> take_frame(std::span<char>& input, std::size_t max_frame_bytes) {
  if (input.size() < sizeof(FrameHeader)) return std::nullopt;
  const auto header = load_value<FrameHeader>(input.data());
  if (header.byte_count > max_frame_bytes)
    return make_error("a frame has {} bytes, which exceeds the limit of {}", header.byte_count,
                      max_frame_bytes);
  if (input.size() - sizeof header < header.byte_count) return std::nullopt;
  const Frame frame{header.type, input.subspan(sizeof header, header.byte_count)};
  input = input.subspan(sizeof header + header.byte_count);
  return frame;
}

}  // namespace sitelog::frontend::link
