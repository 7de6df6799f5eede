#include "node/admin/digest_worker.h"

#include <xxhash.h>

#include <utility>

#include "base/scheduling.h"
#include "base/text.h"
#include "base/threads.h"
#include "ledger/ledger_check.h"
#include "node/storage/segment_check.h"
#include "store/payload_verifier.h"

namespace sitelog::node {
namespace {

using namespace std::chrono_literals;

// The tail grows during a hold, and a full tail stalls writes, so a vanished caller must not prolong it.
constexpr Duration kHoldTimeout = 2s;
constexpr Duration kVisibilityPollInterval = 2ms;
// Cancellation is checked between chunks.
constexpr std::uint64_t kLogChunkBytes = 8 * kMiB;
constexpr std::uint64_t kSegmentReadBytes = 4 * kMiB;

Result<std::uint64_t> compute_log_digest(const log::Log& log, Lsn from_lsn, Lsn to_lsn,
                                         const std::stop_token& stop_token) {
  std::uint64_t digest = 0;
  for (Lsn lsn = from_lsn; lsn < to_lsn; lsn = lsn + kLogChunkBytes) {
    if (stop_token.stop_requested()) return make_error("the verification was cancelled");
    const Result<std::uint64_t> chunk_digest =
        log.compute_digest(lsn, std::min(lsn + kLogChunkBytes, to_lsn));
    SITELOG_RETURN_IF_ERROR(chunk_digest);
    digest = XXH3_64bits_withSeed(&*chunk_digest, sizeof(*chunk_digest), digest);
  }
  return digest;
}

}  // namespace

void DigestWorker::hold_state(const HoldStateRequest& request, const LsnRanges& unrepairable_log,
                              const Responder& respond) {
  {
    const std::lock_guard lock(mutex_);
    if (phase_ != Phase::kIdle) return respond(make_error("another verification is running on this node"));
    phase_ = Phase::kAwaitingRequest;
  }
  hold_id_ = request.hold_id();
  omitted_log_ = request.allows_damaged_log() ? unrepairable_log : LsnRanges{};
  Result<std::jthread> thread = try_start_thread(
      [this, respond](const std::stop_token& stop_token) { run_verification(stop_token, respond); });
  if (thread) {
    thread_ = std::move(*thread);
    return;
  }
  const std::lock_guard lock(mutex_);
  phase_ = Phase::kIdle;
  respond(tl::unexpected(thread.error()));
}

void DigestWorker::request_digest(const GetDigestRequest& request, const std::stop_token& cancellation_token,
                                  const Responder& respond) {
  const std::lock_guard lock(mutex_);
  if (phase_ != Phase::kAwaitingRequest || request.hold_id() != hold_id_) {
    return respond(make_error("the hold expired before the digest was requested"));
  }
  phase_ = Phase::kComputing;
  request_ = request;
  respond_to_request_ = respond;
  cancellation_callback_.emplace(cancellation_token,
                                 [source = thread_.get_stop_source()] { source.request_stop(); });
  phase_changed_.notify_one();
}

void DigestWorker::run_verification(const std::stop_token& stop_token, const Responder& respond_to_hold) {
  lower_thread_priority();
  const log::Log::Pin pin = log_.pin_segments();
  database_.hold_apply();
  NodeResponse response;
  response.mutable_hold_state()->set_commit_lsn(database_.get_visible_lsn().get_offset());
  const Lsn start_lsn =
      std::max(log_.get_start_lsn(), omitted_log_.empty() ? Lsn{} : omitted_log_.back().end);
  response.mutable_hold_state()->set_log_start_lsn(start_lsn.get_offset());
  respond_to_hold(response);
  auto pending_snapshot = wait_for_snapshot(stop_token);
  database_.release_apply();

  const Result<NodeResponse> result =
      pending_snapshot.and_then([&](const auto& snapshot) { return compute_digests(*snapshot, stop_token); });
  pending_snapshot = nullptr;  // The next hold_state joins this thread, so nothing slow may remain.
  const std::lock_guard lock(mutex_);
  phase_ = Phase::kIdle;
  if (respond_to_request_) std::exchange(respond_to_request_, nullptr)(result);
}

Result<std::shared_ptr<const store::Snapshot>> DigestWorker::wait_for_snapshot(
    const std::stop_token& stop_token) {
  const TimePoint deadline = std::chrono::steady_clock::now() + kHoldTimeout;
  {
    std::unique_lock lock(mutex_);
    if (!phase_changed_.wait_until(lock, stop_token, deadline,
                                   [this] { return phase_ == Phase::kComputing; })) {
      return make_error("the hold expired before the digest was requested");
    }
  }
  const Lsn lsn{request_.lsn()};
  database_.hold_apply(lsn);  // Otherwise a full tail could stop replay before `lsn`.
  while (database_.get_visible_lsn() < lsn) {
    if (stop_token.stop_requested() || std::chrono::steady_clock::now() >= deadline) {
      return make_error("the node is behind: its committed state ends at LSN {}, before LSN {}",
                        database_.get_visible_lsn(), lsn);
    }
    std::this_thread::sleep_for(kVisibilityPollInterval);
  }
  return database_.create_snapshot_at(lsn);
}

// Verifies the files that the log digest does not read: those before its range, and those that are cached.
Result<> DigestWorker::verify_segments(const std::stop_token& stop_token) const {
  for (const log::SegmentInfo& segment : log_.list_segments()) {
    const Lsn end_lsn = std::min(segment.end_lsn, Lsn{request_.lsn()});
    if (segment.start_lsn >= end_lsn) break;
    SITELOG_RETURN_IF_ERROR(check_segment_exists(file_system_, log_, segment));
    const bool is_cached = log_.read_cached_bytes(Lsn{end_lsn - Lsn{1}}, 1).has_value();
    if (segment.start_lsn >= Lsn{request_.log_start_lsn()} && !is_cached) continue;
    for (const LsnRange range : subtract_ranges({{segment.start_lsn, end_lsn}}, omitted_log_)) {
      for (Lsn lsn = range.begin; lsn < range.end;) {
        if (stop_token.stop_requested()) return make_error("the verification was cancelled");
        const Result<Lsn> verified_lsn = log_.verify_frames(lsn, kSegmentReadBytes);
        if (!verified_lsn) log_.report_damage(lsn);
        SITELOG_RETURN_IF_ERROR(verified_lsn);
        lsn = *verified_lsn;
      }
    }
  }
  return {};
}

Result<NodeResponse> DigestWorker::compute_digests(const store::Snapshot& snapshot,
                                                   const std::stop_token& stop_token) const {
  const LsnRanges missing_payloads =
      intersect_ranges(log_.get_missing_ranges(), database_.get_log_payload_ranges());
  if (!missing_payloads.empty()) {
    return make_error("it has not copied {} of old payloads yet; `sitelog status` shows the progress",
                      format_rounded_byte_count(count_bytes(missing_payloads)));
  }
  SITELOG_RETURN_IF_ERROR(verify_segments(stop_token));
  const Result<std::uint64_t> log_digest =
      compute_log_digest(log_, Lsn{request_.log_start_lsn()}, Lsn{request_.lsn()}, stop_token);
  SITELOG_RETURN_IF_ERROR(log_digest);
  ledger::LedgerCheck ledger_check;
  store::PayloadVerifier payloads(database_, snapshot.get_position().lsn);
  const Result<store::StateDigest> state_digest = store::compute_digest(snapshot, [&](const store::Row& row) {
    ledger_check.add_row(row);
    payloads.add_reference(row.version.payload);
    return !stop_token.stop_requested();
  });
  SITELOG_RETURN_IF_ERROR(state_digest);
  // The report names a node whose two sums differ as unbalanced.
  if (ledger_check.get_balance_sum() == ledger_check.get_opening_balance_sum() ||
      ledger_check.has_corrupt_row())
    SITELOG_RETURN_IF_ERROR(ledger_check.check_invariants());
  const Result<std::uint64_t> payload_count = payloads.verify_payloads(stop_token);
  SITELOG_RETURN_IF_ERROR(payload_count);
  // The scans above may have read caches, and removed files that are still open.
  SITELOG_RETURN_IF_ERROR(verify_store_(stop_token));

  NodeResponse response;
  GetDigestResponse& digest = *response.mutable_digest();
  digest.set_position(format_position(state_digest->position));
  digest.set_log_digest(fmt::format("{:016x}", *log_digest));
  digest.set_state_digest(state_digest->hash);
  digest.set_key_count(state_digest->row_count);
  digest.set_account_count(ledger_check.get_account_count());
  digest.set_payload_count(*payload_count);
  digest.set_first_archived_payload_lsn(payloads.get_first_archived_address().get_offset());
  digest.set_damaged_log_bytes(count_bytes(omitted_log_));
  digest.set_balance_sum(fmt::to_string(ledger_check.get_balance_sum()));
  digest.set_opening_balance_sum(fmt::to_string(ledger_check.get_opening_balance_sum()));
  return response;
}

}  // namespace sitelog::node
