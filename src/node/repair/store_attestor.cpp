#include "node/repair/store_attestor.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include "base/scheduling.h"

namespace sitelog::node {
namespace {

using consensus::StoreReport;

constexpr Duration kRetryDelay = std::chrono::seconds(5);
constexpr Duration kProgressTimeout = std::chrono::seconds(10);
constexpr Duration kQueryTimeout = std::chrono::seconds(5);

StoreReport::Condition find_condition(const consensus::NodeStatus& status, Lsn epoch_start_lsn) {
  if (!status.log_health().store_corruption().empty()) return StoreReport::CORRUPT;
  if (status.has_lost_all_data() || status.catch_up().is_rebuilding()) return StoreReport::CATCHING_UP;
  const bool is_intact = status.is_registered() && status.epoch() != 0 && !status.is_suspect_in_epoch() &&
                         Lsn{status.flushed_lsn()} >= epoch_start_lsn && status.disk_fault().empty() &&
                         status.log_health().damaged_segment_count() == 0;
  return is_intact ? StoreReport::INTACT : StoreReport::UNKNOWN;
}

}  // namespace

StoreReport StoreAttestor::make_report(const std::string& peer, const consensus::StoreQuery& query,
                                       const consensus::NodeStatus& status, Lsn epoch_start_lsn,
                                       TimePoint now) {
  const bool can_verify = collect_results(now);
  Session& session = sessions_[peer];
  std::optional<Attestation>& attestation = session.attestation;
  // The peer dates a verification by a report, which would hide the time that it was cut off.
  if (now - session.request_time > kQueryTimeout ||
      (attestation && attestation->query_id != query.query_id()))
    attestation.reset();
  if (query.should_verify()) session.request_time = now;
  StoreReport report;
  report.set_query_id(query.query_id());
  report.set_epoch(status.epoch());
  report.set_received_lsn(status.received_lsn());
  report.set_flushed_lsn(status.flushed_lsn());
  report.set_is_log_unverified(status.is_log_unverified());
  report.set_condition(find_condition(status, epoch_start_lsn));
  if (report.condition() == StoreReport::INTACT && !can_verify) report.set_condition(StoreReport::UNKNOWN);
  if (report.condition() != StoreReport::INTACT) return report;

  // A new epoch can have replaced log that was verified.
  const Position flushed_position{Epoch{status.epoch()}, Lsn{status.flushed_lsn()}};
  report.set_is_verified(attestation && attestation->position.epoch == flushed_position.epoch);
  if (report.is_verified()) report.set_verified_lsn(attestation->position.lsn.get_offset());
  const bool is_complete = attestation && attestation->position == flushed_position;
  if (query.should_verify() && !is_complete && session.phase == Phase::kIdle) {
    if (!attestation) spdlog::info("verifying the store, because {} has damaged data", peer);
    start_verification(session, {.includes_store = !attestation, .from_lsn = Lsn{report.verified_lsn()}},
                       {query.query_id(), flushed_position});
  }
  return report;
}

bool StoreAttestor::collect_results(TimePoint now) {
  bool is_stalled = false;
  for (auto& [peer, session] : sessions_) {
    const Phase phase = session.phase;
    if (session.has_progressed.exchange(false)) session.progress_time = now;
    // A disk that hangs while nothing is written shows no `disk_fault`.
    is_stalled |= phase == Phase::kRunning && now - session.progress_time > kProgressTimeout;
    if (phase == Phase::kRunning) continue;
    if (phase == Phase::kPassed) session.attestation = session.pending_attestation;
    if (phase == Phase::kFailed) retry_time_ = now + kRetryDelay;
    session.phase = Phase::kIdle;
  }
  if (now >= retry_time_) return !is_stalled;
  for (auto& [peer, session] : sessions_) session.attestation.reset();
  return false;
}

void StoreAttestor::start_verification(Session& session, const Scope& scope, const Attestation& attestation) {
  session.pending_attestation = attestation;
  session.phase = Phase::kRunning;
  session.has_progressed = true;
  session.thread = std::jthread([this, &session, scope](const std::stop_token& stop_token) {
    pthread_setname_np(pthread_self(), "store-attest");
    lower_thread_priority();
    const Result<> result = verify_files_(scope, stop_token, [&session] { session.has_progressed = true; });
    if (!result && !stop_token.stop_requested())
      spdlog::warn("the verification failed: {}", result.error().message);
    session.phase = result ? Phase::kPassed : Phase::kFailed;
  });
}

}  // namespace sitelog::node
