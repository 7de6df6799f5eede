#include "frontend/link_opening.h"

#include <utility>

#include "base/text.h"
#include "resp/text.h"
#include "resp/writer.h"

namespace sitelog::frontend::link {
namespace {

constexpr std::size_t kShortArgumentCount = 3;
constexpr std::size_t kFullArgumentCount = 6;
constexpr std::size_t kMaxTextBytes = 300;  // Holds the longest host name and a port.

// Returns level 0, which no release supports, if `text` is no level.
FeatureLevel parse_level(std::string_view text) {
  const std::int64_t number = resp::parse_integer(text).value_or(0);
  return FeatureLevel{std::in_range<std::uint32_t>(number) ? static_cast<std::uint32_t>(number) : 0};
}

std::string parse_text(std::string_view text) { return make_printable(text.substr(0, kMaxTextBytes)); }

}  // namespace

std::string format_opening(const Opening& opening) {
  std::string command;
  resp::Writer(command).write_string_array(
      {kOpenCommand, fmt::to_string(get_number(opening.release.min_level)),
       fmt::to_string(static_cast<int>(opening.lane)), fmt::to_string(get_number(opening.release.max_level)),
       opening.release.name, opening.listen_address});
  return command;
}

Result<Opening> parse_opening(resp::Arguments arguments) {
  const bool is_full = arguments.size() >= kFullArgumentCount;
  if (!is_full && arguments.size() != kShortArgumentCount)
    return make_error("ERR expected GATEWAY.LINK min_level lane [max_level release listen_address]");
  const std::int64_t lane = resp::parse_integer(arguments[2]).value_or(-1);
  if (lane < 0 || std::cmp_greater_equal(lane, kLaneCount))
    return make_error("ERR GATEWAY.LINK needs a lane below {}", kLaneCount);
  const Release gateway{is_full ? parse_text(arguments[4]) : "unknown", parse_level(arguments[1]),
                        parse_level(arguments[is_full ? 3 : 1])};
  const Release& node = get_release();
  if (!gateway.supports_level(std::max(gateway.min_level, node.min_level)) ||
      gateway.min_level > node.max_level) {
    return make_error(
        "ERR the gateway's release {} supports feature level {}, but this node's release {} "
        "supports level {}",
        gateway.name, gateway.format_levels(), node.name, node.format_levels());
  }
  return Opening{static_cast<Lane>(lane), gateway, is_full ? parse_text(arguments[5]) : "unknown"};
}

std::string format_gateway_name(const Opening& opening, std::string_view source_address) {
  const std::string_view host = source_address.substr(0, source_address.rfind(':'));
  return opening.listen_address.starts_with(fmt::format("{}:", host))
             ? opening.listen_address
             : fmt::format("{} on {}", opening.listen_address, host);
}

}  // namespace sitelog::frontend::link
