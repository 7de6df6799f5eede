#include "node/repair/store_attestor.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <utility>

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
  collect_result(now);
  // The peer dates a verification by its first report, which would hide the time that it was cut off.
  if (now - std::exchange(query_times_[peer], now) > kQueryTimeout) verified_query_ids_.erase(peer);
  StoreReport report;
  report.set_query_id(query.query_id());
  report.set_epoch(status.epoch());
  report.set_flushed_lsn(status.flushed_lsn());
  report.set_condition(find_condition(status, epoch_start_lsn));
  // A disk that hangs while nothing is written shows no `disk_fault`.
  if (has_progressed_.exchange(false)) progress_time_ = now;
  const bool is_stalled = phase_ == Phase::kRunning && now - progress_time_ > kProgressTimeout;
  if (report.condition() == StoreReport::INTACT && (now < retry_time_ || is_stalled))
    report.set_condition(StoreReport::UNKNOWN);
  if (report.condition() != StoreReport::INTACT) return report;
  report.set_is_verified(verified_query_ids_[peer] == query.query_id());
  if (query.should_verify() && !report.is_verified() && phase_ == Phase::kIdle)
    start_verification(peer, query.query_id());
  return report;
}

void StoreAttestor::collect_result(TimePoint now) {
  const Phase phase = phase_;
  if (phase == Phase::kRunning) return;
  if (phase == Phase::kPassed) verified_query_ids_[running_query_.first] = running_query_.second;
  if (phase == Phase::kFailed) {
    verified_query_ids_.clear();
    retry_time_ = now + kRetryDelay;
  }
  phase_ = Phase::kIdle;
}

void StoreAttestor::start_verification(const std::string& peer, std::uint64_t query_id) {
  spdlog::info("verifying the store, because {} has damaged data", peer);
  running_query_ = {peer, query_id};
  phase_ = Phase::kRunning;
  has_progressed_ = true;
  thread_ = std::jthread([this](const std::stop_token& stop_token) {
    pthread_setname_np(pthread_self(), "store-attest");
    lower_thread_priority();
    const Result<> result = verify_files_(stop_token, [this] { has_progressed_ = true; });
    if (!result && !stop_token.stop_requested())
      spdlog::warn("the verification failed: {}", result.error().message);
    phase_ = result ? Phase::kPassed : Phase::kFailed;
  });
}

}  // namespace sitelog::node
