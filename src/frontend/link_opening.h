// The RESP command that opens a link: `GATEWAY.LINK min_level lane [max_level release listen_address]`.
// Every release accepts this form, and ignores further arguments.
#pragma once

#include <string>
#include <string_view>

#include "base/feature_level.h"
#include "frontend/link_protocol.h"
#include "resp/request_parser.h"

namespace sitelog::frontend::link {

struct Opening {
  Lane lane{};
  Release release;  // The gateway's.
  std::string listen_address;
};

std::string format_opening(const Opening& opening);

// Fails with a whole error line if the command is malformed, or if the gateway and this release have no
// feature level in common.
Result<Opening> parse_opening(resp::Arguments arguments);

// Returns the listen address, and the host of the link's `source_address` if that differs.
std::string format_gateway_name(const Opening& opening, std::string_view source_address);

}  // namespace sitelog::frontend::link
