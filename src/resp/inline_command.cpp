#include "resp/inline_command.h"

#include <absl/strings/ascii.h>

#include <charconv>

namespace sitelog::resp {
namespace {

bool is_space(char byte) { return absl::ascii_isspace(static_cast<unsigned char>(byte)); }

// Consumes the nonempty escape sequence that follows a backslash and returns its byte.
char consume_escape(char*& cursor, const char* end) {
  const char code = *cursor++;
  if (code == 'n') return '\n';
  if (code == 'r') return '\r';
  if (code == 't') return '\t';
  unsigned char byte = 0;
  if (code != 'x' || end - cursor < 2 || std::from_chars(cursor, cursor + 2, byte, 16).ptr != cursor + 2) {
    return code;
  }
  cursor += 2;
  return static_cast<char>(byte);
}

// Consumes a quoted string, from its opening quote, and writes its bytes at `output`.
bool consume_quoted(char*& cursor, const char* end, char*& output) {
  const char quote = *cursor++;
  while (cursor != end) {
    const char byte = *cursor++;
    if (byte == quote) return cursor == end || is_space(*cursor);
    const bool is_escape = byte == '\\' && cursor != end && (quote == '"' || *cursor == quote);
    *output++ = is_escape ? consume_escape(cursor, end) : byte;
  }
  return false;
}

}  // namespace

bool split_inline_command(std::span<char> line, std::vector<std::string_view>& arguments) {
  char* cursor = line.data();
  const char* const end = cursor + line.size();
  while (true) {
    while (cursor != end && is_space(*cursor)) ++cursor;
    if (cursor == end) return true;
    char* const start = cursor;
    while (cursor != end && !is_space(*cursor) && *cursor != '"' && *cursor != '\'') ++cursor;
    char* output = cursor;
    if (cursor != end && !is_space(*cursor) && !consume_quoted(cursor, end, output)) return false;
    arguments.emplace_back(start, output);
  }
}

}  // namespace sitelog::resp
