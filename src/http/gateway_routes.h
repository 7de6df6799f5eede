#pragma once

#include "gateway/gateway.h"
#include "http/router.h"

namespace sitelog::http {

// /health, /primary and /metrics. `gateway` must outlive the routes.
Routes make_gateway_routes(const gateway::Gateway& gateway, const config::Config& config);

}  // namespace sitelog::http
