#include "resp/writer.h"

#include <absl/strings/ascii.h>
#include <fmt/compile.h>

#include <array>

namespace sitelog::resp {
namespace {

using NumberBuffer = std::array<char, 48>;  // Holds two 64-bit decimal numbers and their delimiters.

}  // namespace

std::size_t count_number_bytes(std::int64_t value) { return fmt::format_int(value).size() + 3; }

std::size_t count_bulk_string_bytes(std::size_t size) {
  return count_number_bytes(static_cast<std::int64_t>(size)) + size + 2;
}

void Writer::write_bulk_string(std::string_view bytes) {
  write_header('$', bytes.size());
  output_.append(bytes).append("\r\n");
}

void Writer::write_verbatim_text(std::string_view text) {
  if (!is_resp3()) return write_bulk_string(text);
  constexpr std::string_view kFormat = "txt:";
  write_header('=', kFormat.size() + text.size());
  output_.append(kFormat).append(text).append("\r\n");
}

void Writer::write_position(Position position) {
  NumberBuffer buffer;
  char* const end = fmt::format_to(buffer.data(), FMT_COMPILE("{}-{}"), get_number(position.epoch),
                                   position.lsn.get_offset());
  write_bulk_string({buffer.data(), end});
}

void Writer::write_string_array(std::span<const std::string_view> elements) {
  write_array_header(elements.size());
  for (const std::string_view element : elements) write_bulk_string(element);
}

void Writer::write_number(char marker, std::int64_t value) {
  NumberBuffer buffer;
  const char* const end = fmt::format_to(buffer.data(), FMT_COMPILE("{}{}\r\n"), marker, value);
  output_.append(buffer.data(), static_cast<std::size_t>(end - buffer.data()));
}

void Writer::write_line(char marker, std::string_view text) {
  output_ += marker;
  for (const char byte : text) output_ += absl::ascii_iscntrl(static_cast<unsigned char>(byte)) ? ' ' : byte;
  output_ += "\r\n";
}

}  // namespace sitelog::resp
