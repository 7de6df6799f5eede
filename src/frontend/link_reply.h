// Tells a gateway what became of a request.
#pragma once

#include "consensus/replica/serving_state.h"
#include "execution/request.h"
#include "frontend/link_protocol.h"

namespace sitelog::frontend {

// For a request that has not executed.
link::Verdict classify_refusal(execution::Request::Outcome outcome, const consensus::ServingState& state);

// Completes `header`, whose position is the client's, and appends the frame for the finished `request`.
void write_link_reply(std::string& output, link::Reply header, execution::Request& request,
                      const consensus::ServingState& state, FeatureLevel link_level);

}  // namespace sitelog::frontend
