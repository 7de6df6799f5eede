#include "consensus/replica/amendment_follower.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/timing.h"
#include "consensus/record/amendment.h"
#include "consensus/record/cluster_identity.h"

namespace sitelog::consensus {
namespace {

// A registration is preferred, because an admitted node is suspect until it has caught up.
constexpr Duration kRegistrationTimeout = 1s;

}  // namespace

AmendmentFollower::AmendmentFollower(const config::Config& config, std::string name,
                                     std::uint64_t incarnation, LocalState& local_state, ReplicaHost& host,
                                     TimePoint now)
    : config_(config),
      name_(std::move(name)),
      incarnation_(incarnation),
      local_state_(local_state),
      host_(host),
      start_time_(now) {}

bool AmendmentFollower::handle_amendment(const Amendment& amendment) {
  if (amendment.sequence() <= local_state_.get_amendment().sequence()) return false;
  local_state_.set_amendment(amendment);
  next_send_time_ = {};
  if (is_superseded(amendment, name_, incarnation_, local_state_.get_start_count())) {
    spdlog::error("the primary has admitted another process as node {}, so this one restarts", name_);
    host_.request_restart();
  }
  return true;
}

void AmendmentFollower::handle_admission_grant(const AdmissionGrant& grant) {
  const auto request = local_state_.make_admission_request();
  const Admission* admission = find_admission(grant.amendment(), name_);
  if (request && admission != nullptr && request->epoch() == admission->epoch() &&
      request->incarnation() == admission->incarnation() &&
      request->start_count() == admission->start_count()) {
    local_state_.apply_admission(Lsn{admission->acked_lsn()});
    handle_amendment(grant.amendment());
  }
}

// A directory that was copied or mounted elsewhere must not join the cluster that its record names.
bool AmendmentFollower::is_at_recorded_address() const {
  const Member& member = local_state_.get_membership().get_member(local_state_.find_own_index().value());
  return is_member_in_file(member, config_);
}

void AmendmentFollower::send_message_if_due(TimePoint now) {
  if (now < next_send_time_ || !local_state_.is_durable()) return;
  const ClusterRecord& record = local_state_.get_record();
  PeerMessage message;
  if (local_state_.is_registered()) {
    if (local_state_.get_amendment().sequence() == 0 || local_state_.is_fenced()) return;
    AmendmentAck& ack = *message.mutable_amendment_ack();
    ack.set_epoch(record.epoch());
    ack.set_incarnation(incarnation_);
    ack.set_sequence(local_state_.get_amendment().sequence());
  } else {
    const auto request = local_state_.make_admission_request();
    if (!request || now - start_time_ < kRegistrationTimeout || !is_at_recorded_address()) return;
    if (!std::exchange(has_published_members_, true)) host_.publish_members(record.configuration());
    *message.mutable_admission_request() = *request;
  }
  next_send_time_ = now + config_.timeouts.heartbeat_interval;
  host_.send_message(record.primary(), message);
}

}  // namespace sitelog::consensus
