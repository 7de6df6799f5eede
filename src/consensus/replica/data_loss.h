#pragma once

#include <string_view>

#include "consensus/durable_state.pb.h"

namespace sitelog::consensus {

// Notes that the node may have lost something that it acknowledged, and gives up its directory id, so that no
// view proves its reports. LocalState assigns the next id. `detail` is for operators. Save `state` before
// erasing the evidence of the loss.
void record_data_loss(DurableState& state, DataLoss::Cause cause, std::string_view detail);

}  // namespace sitelog::consensus
