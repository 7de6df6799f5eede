#include "node/reset_service.h"

#include <spdlog/spdlog.h>

#include "base/system.h"
#include "node/repair/log_verification.h"

namespace sitelog::node {
namespace {

// A store that is open may not open again, so the members first get this long to find the same damage.
constexpr Duration kPrimaryRestartDelay = std::chrono::seconds(5);

}  // namespace

ResetService::ResetService(std::string node_name, DataDirectory& directory, consensus::Replica& replica,
                           ResetGuard::Sender send_message)
    : node_name_(std::move(node_name)),
      directory_(directory),
      replica_(replica),
      send_message_(std::move(send_message)) {}

void ResetService::handle_message(const std::string& peer, const consensus::PeerMessage& message) {
  if (message.has_monitor_status()) {
    if (guard_) guard_->handle_monitor_status(message.monitor_status(), get_time());
    return;
  }
  if (message.has_store_report()) {
    if (guard_) guard_->handle_report(peer, message.store_report(), get_time());
    return;
  }
  const consensus::LocalState& state = replica_.get_local_state();
  if (message.has_log_fetch_request()) {
    if (state.is_registered() && state.is_log_conforming())
      log_tail_server_.handle_request(peer, message.log_fetch_request(), state.get_record());
    return;
  }
  consensus::NodeStatus status = replica_.make_status();
  describe_store(*status.mutable_log_health());
  // A void tail must not pass for the log before the epoch.
  const Lsn start_lsn = state.is_log_conforming() ? state.get_history().get_last_start_lsn() : Lsn::max();
  consensus::PeerMessage reply;
  *reply.mutable_store_report() =
      attestor_.make_report(peer, message.store_query(), status, start_lsn, get_time());
  // A node that cannot open its data does not register, so it has no other source of the current members.
  if (state.get_record().epoch() > message.store_query().epoch()) {
    consensus::ClusterRecord& record = *reply.mutable_store_report()->mutable_record();
    *record.mutable_configuration() = state.get_record().configuration();
    record.set_epoch(state.get_record().epoch());
    record.set_primary(state.get_record().primary());
  }
  send_message_(peer, reply);
}

ResetService::Action ResetService::handle_tick(bool is_primary) {
  log_tail_server_.send_responses();
  const consensus::LocalState& state = replica_.get_local_state();
  if (!directory_.is_store_corrupt() || !state.is_registered()) return Action::kNone;
  const TimePoint now = get_time();
  if (!guard_) {
    const Position commit_position{Epoch{state.get_record().epoch()},
                                   directory_.get_storage().get_commit_lsn()};
    guard_.emplace(ResetGuard::Options{node_name_, make_random_id(), commit_position, /*is_running=*/true},
                   send_message_);
    corruption_time_ = now;
  }
  guard_->set_local_state({Epoch{state.get_record().epoch()}, directory_.get_storage().get_end_lsn()},
                          is_primary);
  guard_->handle_tick(state.get_record(), state.get_membership(), now);
  replica_.set_log_paused(guard_->should_pause_log());
  if (guard_->is_reset_approved()) return Action::kReset;
  // The verification of a large store takes long, and another primary can serve every key meanwhile.
  if (!is_primary || was_corrupt_at_start_ || !guard_->can_fail_over() ||
      now - corruption_time_ < kPrimaryRestartDelay)
    return Action::kNone;
  spdlog::warn("restarting, so that a member with an intact store becomes the primary");
  return Action::kRestart;
}

void ResetService::describe_store(consensus::LogHealth& health) const {
  if (!directory_.is_store_corrupt()) return;
  health.set_store_corruption(directory_.get_corruption_description());
  health.set_reset_blocker(guard_ ? guard_->get_blocker() : "it is not registered");
}

Result<> ResetService::verify_files(const StoreAttestor::Scope& scope, const std::stop_token& stop_token,
                                    const std::function<void()>& on_progress) {
  if (scope.includes_store) SITELOG_RETURN_IF_ERROR(directory_.verify_store(stop_token, on_progress));
  return verify_log(directory_.get_storage().get_log(), scope.from_lsn, stop_token, on_progress);
}

}  // namespace sitelog::node
