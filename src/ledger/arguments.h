// Parsers for the arguments of client commands. An error's message is the whole error line.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <functional>
#include <optional>
#include <string_view>

#include "base/result.h"
#include "base/types.h"
#include "resp/request_parser.h"

namespace sitelog::ledger {

Result<> check_id(std::string_view parameter, std::string_view id);
Result<> check_size(std::string_view parameter, std::string_view bytes, std::size_t max_bytes);
Result<> parse_integer(std::string_view parameter, std::string_view text, std::int64_t minimum,
                       std::int64_t& number, std::int64_t maximum = INT64_MAX);
Result<Position> parse_position_argument(std::string_view text);

// Parses keyword options in any order and letter case, each at most once.
class OptionParser {
 public:
  using ValueParser = std::function<Result<>(std::string_view value)>;

  // `usage` follows "expected" in a syntax error.
  OptionParser(resp::Arguments options, std::string_view usage) : options_(options), usage_(usage) {}

  // These declare an option. parse_options assigns the target if the option is present.
  void take_value(std::string_view name, ValueParser parse_value);
  void take_flag(std::string_view name, bool& is_present);
  void take_position(std::string_view name, std::optional<Position>& position);
  template <class Target>
  void take_integer(std::string_view name, std::int64_t minimum, Target& target) {
    take_value(name, [name, minimum, &target](std::string_view value) {
      std::int64_t number = 0;
      return parse_integer(name, value, minimum, number).map([&] { target = number; });
    });
  }

  Result<> parse_options();
  tl::unexpected<Error> make_syntax_error(std::string_view argument) const;

 private:
  struct Option {
    std::string_view name;
    bool has_value = true;
    ValueParser parse_value;
  };

  resp::Arguments options_;
  std::string_view usage_;
  absl::InlinedVector<Option, 6> unused_options_;
};

}  // namespace sitelog::ledger
