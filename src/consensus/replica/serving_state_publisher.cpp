#include "consensus/replica/serving_state_publisher.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/mutation.h"
#include "consensus/record/feature_level.h"

namespace sitelog::consensus {
namespace {

auto get_compared_fields(const ServingState& state) {
  return std::tie(state.is_primary, state.is_readable, state.ack_level, state.primary_client_address,
                  state.write_refusal, state.stale_reason, state.is_isolated, state.inherited_lsn,
                  state.is_stalled);
}

}  // namespace

void ServingStatePublisher::publish_state(const Inputs& inputs, TimePoint now) {
  // A listed node holds or is repairing all that it acknowledged. Its maximum end LSN falls below that only
  // when the history or the primary shows that the difference is void.
  if (local_state_.is_token_listed())
    inherited_lsn_ = std::min(inherited_lsn_.value_or(Lsn::max()), local_state_.get_max_end_lsn());
  visible_stall_.update(std::min(storage_.get_commit_lsn(), storage_.get_replayed_lsn()), inputs.commit_lsn,
                        now);
  ServingState state = make_state(inputs);
  if (published_state_ &&
      published_state_->history.get_last_epoch() == Epoch{local_state_.get_record().epoch()} &&
      get_compared_fields(*published_state_) == get_compared_fields(state)) {
    return;
  }
  state.history = local_state_.get_history();
  state.feature_level = get_feature_level(local_state_.get_record());
  published_state_ = std::make_shared<const ServingState>(std::move(state));
  host_.publish_serving_state(published_state_);
}

ServingState ServingStatePublisher::make_state(const Inputs& inputs) const {
  const ClusterRecord& record = local_state_.get_record();
  const auto index = local_state_.find_own_index();
  // Otherwise: a node acknowledges a write as replayed, returns with an older disk, and answers without it.
  const bool has_acked_log = local_state_.is_token_listed() || is_mutated("read_before_listing");
  ServingState state{
      .is_primary = inputs.write_refusal.has_value(),
      .is_readable = inputs.is_registered && has_acked_log && index && storage_.has_store() &&
                     local_state_.is_log_conforming(),
      .inherited_lsn = is_mutated("read_before_inherited_log") ? Lsn{} : inherited_lsn_.value_or(Lsn{}),
      .write_refusal = inputs.write_refusal.value_or(""),
      .stale_reason = freshness_.get_stale_reason(),
      .is_isolated = freshness_.is_isolated(),
      .is_stalled = visible_stall_.is_stalled()};
  if (index) {
    const Membership& membership = local_state_.get_membership();
    state.ack_level = membership.get_rule().has_clause_at(AckLevel::kReplayed) ? AckLevel::kReplayed
                                                                               : membership[*index].ack_level;
  }
  // The record of an unregistered node may be another cluster's, or of a discarded history.
  if (inputs.is_registered && record.epoch() != 0 && !state.is_isolated) {
    const Membership& membership = local_state_.get_membership();
    const std::size_t primary_index = membership.find_index(record.primary()).value();
    if (primary_index != index)
      state.primary_client_address = membership.get_member(primary_index).client_address();
  }
  return state;
}

}  // namespace sitelog::consensus
