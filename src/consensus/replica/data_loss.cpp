#include "consensus/replica/data_loss.h"

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "base/mutation.h"
#include "base/text.h"

namespace sitelog::consensus {

void record_data_loss(DurableState& state, DataLoss::Cause cause, std::string_view detail) {
  SITELOG_CHECK(cause != DataLoss::NONE, "detail={}", detail);
  spdlog::warn("this node may have lost data: {}", detail);
  // A loss that precedes the assignment of a new id is the cause of the later ones.
  if (state.has_loss() && state.directory_id() == 0) return;
  state.mutable_loss()->set_cause(cause);
  state.mutable_loss()->set_detail(make_printable(detail));  // Invalid UTF-8 would not parse.
  // Otherwise: the node loses a write that it acknowledged, an operator truthfully attests that no disk was
  // restored, and a recovery takes the node's report as proof that the write does not exist.
  if (!is_mutated("keep_directory_id_after_loss")) state.clear_directory_id();
}

}  // namespace sitelog::consensus
