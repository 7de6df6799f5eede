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

bool AmendmentFollower::is_seeking_admission(TimePoint now) const {
  return local_state_.is_unregistered_member() && now - start_time_ >= kRegistrationTimeout &&
         is_at_recorded_address();
}

bool AmendmentFollower::needs_record(const ClusterRecord& record, TimePoint now) const {
  return is_seeking_admission(now) && record.epoch() > local_state_.get_record().epoch() &&
         record.fence_epoch() == record.epoch();
}

void AmendmentFollower::send_message_if_due(TimePoint now) {
  if (is_seeking_admission(now) && local_state_.make_admission_request())
    local_state_.record_admission_request();
  if (now < next_send_time_ || !local_state_.is_durable()) return;
  if (is_seeking_admission(now)) {
    request_admission();
  } else if (local_state_.is_registered() && local_state_.get_amendment().sequence() != 0 &&
             !local_state_.is_fenced()) {
    send_ack();
  } else {
    return;
  }
  next_send_time_ = now + config_.timeouts.heartbeat_interval;
}

void AmendmentFollower::send_ack() {
  PeerMessage message;
  AmendmentAck& ack = *message.mutable_amendment_ack();
  ack.set_epoch(local_state_.get_record().epoch());
  ack.set_incarnation(incarnation_);
  ack.set_sequence(local_state_.get_amendment().sequence());
  host_.send_message(local_state_.get_record().primary(), message);
}

// The record's epoch may have ended, and the current primary may be none of its members.
void AmendmentFollower::request_admission() {
  const ClusterRecord& record = local_state_.get_record();
  if (std::exchange(published_epoch_, record.epoch()) != record.epoch())
    host_.publish_members(record.configuration());
  PeerMessage message;
  message.mutable_record_query()->set_epoch(record.epoch());
  for (const Member& member : record.configuration().members()) {
    if (member.name() != name_) host_.send_message(member.name(), message);
  }
  if (const auto request = local_state_.make_admission_request()) {
    *message.mutable_admission_request() = *request;
    host_.send_message(record.primary(), message);
  }
}

}  // namespace sitelog::consensus
