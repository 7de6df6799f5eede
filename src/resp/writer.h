#pragma once

#include <cstdint>
#include <initializer_list>
#include <span>
#include <string>
#include <string_view>

#include "base/types.h"

namespace sitelog::resp {

enum class Version : std::uint8_t { kResp2 = 2, kResp3 = 3 };

// Serialized sizes, which are equal in both versions.
std::size_t count_number_bytes(std::int64_t value);  // Of an integer or a header.
std::size_t count_bulk_string_bytes(std::size_t size);
inline constexpr std::size_t kMaxPositionBytes = 48;

// Appends RESP values to `output`, which must outlive the writer. After a header, write its elements.
// RESP3 types fall back to their RESP2 forms as they do in Redis.
class Writer {
 public:
  explicit Writer(std::string& output, Version version = Version::kResp2)
      : output_(output), version_(version) {}

  Version get_version() const { return version_; }

  // These two replace each control byte with a space, so no text can end the line early.
  void write_simple_string(std::string_view text) { write_line('+', text); }
  void write_error(std::string_view text) { write_line('-', text); }  // Starts with its code: "ERR ...".

  void write_ok() { output_ += "+OK\r\n"; }
  void write_integer(std::int64_t value) { write_number(':', value); }
  void write_bulk_string(std::string_view bytes);
  void write_verbatim_text(std::string_view text);  // For INFO and CLIENT LIST.
  void write_position(Position position);           // The bulk string "<epoch>-<lsn>".
  void write_null() { output_ += is_resp3() ? "_\r\n" : "$-1\r\n"; }
  void write_null_array() { output_ += is_resp3() ? "_\r\n" : "*-1\r\n"; }

  void write_array_header(std::size_t element_count) { write_header('*', element_count); }
  void write_map_header(std::size_t pair_count) {
    write_header(is_resp3() ? '%' : '*', is_resp3() ? pair_count : 2 * pair_count);
  }
  void write_set_header(std::size_t element_count) { write_header(is_resp3() ? '~' : '*', element_count); }
  void write_push_header(std::size_t element_count) { write_header(is_resp3() ? '>' : '*', element_count); }

  // Appends values that another Writer of the same version produced.
  void write_serialized(std::string_view values) { output_ += values; }

  // Writes an array of bulk strings, which is also the form of a request.
  void write_string_array(std::span<const std::string_view> elements);
  void write_string_array(std::initializer_list<std::string_view> elements) {
    write_string_array(std::span(elements.begin(), elements.size()));
  }

 private:
  bool is_resp3() const { return version_ == Version::kResp3; }
  void write_header(char marker, std::size_t count) {
    write_number(marker, static_cast<std::int64_t>(count));
  }
  void write_number(char marker, std::int64_t value);
  void write_line(char marker, std::string_view text);

  std::string& output_;
  Version version_;
};

}  // namespace sitelog::resp
