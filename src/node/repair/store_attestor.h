#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <string>
#include <thread>

#include "base/result.h"
#include "base/types.h"
#include "consensus/messages.pb.h"

namespace sitelog::node {

// Answers the queries of the other members' ResetGuards. Use it on one thread, which it never blocks.
class StoreAttestor {
 public:
  // Blocks, and runs on the attestor's own thread. Calls `on_progress` for each read.
  using Verification =
      std::function<Result<>(const std::stop_token&, const std::function<void()>& on_progress)>;

  explicit StoreAttestor(Verification verify_files) : verify_files_(std::move(verify_files)) {}

  // `status` is this node's, and `epoch_start_lsn` the start of its epoch.
  consensus::StoreReport make_report(const std::string& peer, const consensus::StoreQuery& query,
                                     const consensus::NodeStatus& status, Lsn epoch_start_lsn, TimePoint now);

 private:
  enum class Phase : std::uint8_t { kIdle, kRunning, kPassed, kFailed };

  void collect_result(TimePoint now);
  void start_verification(const std::string& peer, std::uint64_t query_id);

  const Verification verify_files_;
  std::map<std::string, std::uint64_t> verified_query_ids_;  // By peer.
  std::map<std::string, TimePoint> query_times_;             // By peer: its last query.
  std::pair<std::string, std::uint64_t> running_query_;
  TimePoint retry_time_;     // Of a failed verification. The node is not intact until then.
  TimePoint progress_time_;  // When the running verification was last seen to advance.
  std::atomic<bool> has_progressed_ = false;
  std::atomic<Phase> phase_ = Phase::kIdle;
  std::jthread thread_;
};

}  // namespace sitelog::node
