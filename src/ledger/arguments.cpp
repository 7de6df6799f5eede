#include "ledger/arguments.h"

#include <algorithm>

#include "ledger/values.h"
#include "resp/text.h"

namespace sitelog::ledger {

using resp::quote_text;

Result<> check_id(std::string_view parameter, std::string_view id) {
  if (!id.empty() && id.size() <= kMaxIdBytes) return {};
  return make_error("ERR {} must have 1 to {} bytes, got {} bytes", parameter, kMaxIdBytes, id.size());
}

Result<> check_size(std::string_view parameter, std::string_view bytes, std::size_t max_bytes) {
  if (bytes.size() <= max_bytes) return {};
  return make_error("ERR {} has {} bytes, which exceeds the limit of {} bytes", parameter, bytes.size(),
                    max_bytes);
}

Result<> parse_integer(std::string_view parameter, std::string_view text, std::int64_t minimum,
                       std::int64_t& number, std::int64_t maximum) {
  number = resp::parse_integer(text).value_or(minimum - 1);
  if (minimum <= number && number <= maximum) return {};
  return make_error("ERR {} must be an integer from {} to {}, got {}", parameter, minimum, maximum,
                    quote_text(text));
}

Result<Position> parse_position_argument(std::string_view text) {
  const std::optional<Position> position = parse_position(text);
  if (!position) return make_error("BADPOSITION {} is not <epoch>-<lsn>", quote_text(text));
  return *position;
}

void OptionParser::take_value(std::string_view name, ValueParser parse_value) {
  unused_options_.push_back({name, true, std::move(parse_value)});
}

void OptionParser::take_flag(std::string_view name, bool& is_present) {
  unused_options_.push_back({name, false, [&is_present](std::string_view /*value*/) -> Result<> {
                               is_present = true;
                               return {};
                             }});
}

void OptionParser::take_position(std::string_view name, std::optional<Position>& position) {
  take_value(name, [&position](std::string_view value) {
    return parse_position_argument(value).map([&](Position parsed) { position = parsed; });
  });
}

Result<> OptionParser::parse_options() {
  while (!options_.empty()) {
    auto* const option = std::ranges::find_if(unused_options_, [&](const Option& candidate) {
      return resp::matches_keyword(options_[0], candidate.name) &&
             (!candidate.has_value || options_.size() >= 2);
    });
    if (option == unused_options_.end()) return make_syntax_error(options_[0]);
    SITELOG_RETURN_IF_ERROR(option->parse_value(option->has_value ? options_[1] : ""));
    options_ = options_.subspan(option->has_value ? 2 : 1);
    unused_options_.erase(option);
  }
  return {};
}

tl::unexpected<Error> OptionParser::make_syntax_error(std::string_view argument) const {
  return make_error("ERR syntax error at {}: expected {}", quote_text(argument), usage_);
}

}  // namespace sitelog::ledger
