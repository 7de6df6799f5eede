// The read-only commands that describe a Discovery.
#pragma once

#include "monitor/discovery.h"
#include "resp/request_parser.h"
#include "resp/writer.h"

namespace sitelog::monitor {

// `arguments` is "SENTINEL", a subcommand and its arguments.
void write_sentinel_reply(const Discovery& discovery, resp::Arguments arguments, resp::Writer& writer);

void write_info_reply(const Discovery& discovery, resp::Writer& writer);

}  // namespace sitelog::monitor
