// Tells a gateway what became of a request.
#pragma once

#include "frontend/link_protocol.h"
#include "node/client/client_context.h"

namespace sitelog::node {

// For a request that has not executed.
frontend::link::Verdict classify_refusal(Request::Outcome outcome, const consensus::ServingState& state);

// Completes `header`, whose position is the client's, and appends the frame for the finished `request`.
void write_link_reply(std::string& output, frontend::link::Reply header, Request& request,
                      const consensus::ServingState& state);

}  // namespace sitelog::node
