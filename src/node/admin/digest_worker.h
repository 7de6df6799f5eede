// A node's part of `sitelog verify`. journal/decisions/online-verification.md explains the two steps.
#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <optional>
#include <thread>

#include "log/log.h"
#include "node/admin/node_rpc.pb.h"
#include "store/database.h"

namespace sitelog::node {

// May be called on any thread.
using Responder = std::function<void(const Result<NodeResponse>&)>;
// Blocks. Verifies the store's files on the disk.
using StoreCheck = std::function<Result<>(const std::stop_token&)>;

// Runs one verification at a time, on a thread of its own. Call the methods from one thread.
class DigestWorker {
 public:
  DigestWorker(store::Database& database, log::Log& log, env::FileSystem& file_system,
               StoreCheck verify_store)
      : database_(database), log_(log), file_system_(file_system), verify_store_(std::move(verify_store)) {}

  // Suspends applying until the digest has its snapshot, or until a timeout.
  void hold_state(const HoldStateRequest& request, const LsnRanges& unrepairable_log,
                  const Responder& respond);
  // `cancellation_token` ends the verification early, so that an abandoned one does not block the next.
  void request_digest(const GetDigestRequest& request, const std::stop_token& cancellation_token,
                      const Responder& respond);

 private:
  enum class Phase : std::uint8_t { kIdle, kAwaitingRequest, kComputing };

  void run_verification(const std::stop_token& stop_token, const Responder& respond_to_hold);
  Result<std::shared_ptr<const store::Snapshot>> wait_for_snapshot(const std::stop_token& stop_token);
  Result<> verify_segments(const std::stop_token& stop_token) const;
  Result<NodeResponse> compute_digests(const store::Snapshot& snapshot,
                                       const std::stop_token& stop_token) const;

  store::Database& database_;
  log::Log& log_;
  env::FileSystem& file_system_;
  const StoreCheck verify_store_;
  std::uint64_t hold_id_ = 0;
  LsnRanges omitted_log_;                                                           // Changes only in kIdle.
  std::optional<std::stop_callback<std::function<void()>>> cancellation_callback_;  // Stops `thread_`.

  std::mutex
      mutex_;  // Guards the next three members. In kComputing, only the worker thread uses the last two.
  Phase phase_ = Phase::kIdle;
  GetDigestRequest request_;
  Responder respond_to_request_;

  std::condition_variable_any phase_changed_;
  std::jthread thread_;
};

}  // namespace sitelog::node
