#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <thread>

#include "base/result.h"
#include "base/types.h"
#include "consensus/messages.pb.h"

namespace sitelog::node {

// Answers the queries of the other members' ResetGuards. Use it on one thread, which it never blocks.
class StoreAttestor {
 public:
  struct Scope {
    bool includes_store = true;
    Lsn from_lsn;  // Of the log.
  };
  // Blocks, and runs on a thread of the attestor. Calls `on_progress` for each read.
  using Verification =
      std::function<Result<>(const Scope&, const std::stop_token&, const std::function<void()>& on_progress)>;

  explicit StoreAttestor(Verification verify_files) : verify_files_(std::move(verify_files)) {}

  // `status` is this node's, and `epoch_start_lsn` the start of its epoch.
  consensus::StoreReport make_report(const std::string& peer, const consensus::StoreQuery& query,
                                     const consensus::NodeStatus& status, Lsn epoch_start_lsn, TimePoint now);

 private:
  enum class Phase : std::uint8_t { kIdle, kRunning, kPassed, kFailed };

  // The store, and the log below `position`, were read after `query_id` asked for that.
  struct Attestation {
    std::uint64_t query_id = 0;
    Position position;
  };

  // Peers do not share a thread, so that the first pass for one cannot delay the last frames for another.
  struct Session {
    std::optional<Attestation> attestation;
    Attestation pending_attestation;  // Of the running verification.
    TimePoint request_time;           // Of the last query with `should_verify`.
    TimePoint progress_time;          // When the running verification was last seen to advance.
    std::atomic<bool> has_progressed = false;
    std::atomic<Phase> phase = Phase::kIdle;
    std::jthread thread;
  };

  // Returns false while a verification is stalled, or has failed recently.
  bool collect_results(TimePoint now);
  void start_verification(Session& session, const Scope& scope, const Attestation& attestation);

  const Verification verify_files_;
  TimePoint retry_time_;                     // Of a failed verification. The node is not intact until then.
  std::map<std::string, Session> sessions_;  // By peer.
};

}  // namespace sitelog::node
