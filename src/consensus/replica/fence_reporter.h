#pragma once

#include <cstdint>
#include <optional>

#include "consensus/replica/local_state.h"

namespace sitelog::consensus {

// A node's answers to a recovery.
//
// Invariant: a report exists only while the promise is durable, and the boot page covers it. It is made when
// it is sent, so it follows the request that it names.
class FenceReporter {
 public:
  // The references must outlive this object.
  FenceReporter(std::uint64_t incarnation, bool assumes_no_rollback, LocalState& state,
                const ReplicaStorage& storage)
      : incarnation_(incarnation), is_attested_(assumes_no_rollback), state_(state), storage_(storage) {}

  // Keeps the operator's statement that no disk was restored or cloned, for the life of this object.
  Result<> attest();
  bool is_attested() const { return is_attested_ && !state_.get_fields().is_unnamed(); }

  // Returns whether `request` is new, and needs a status at once.
  bool handle_request(const FenceRequest& request);
  // Call it while the node is active, before each status. Returns whether the report has news.
  bool update();
  void reset() { log_.reset(); }  // The node's role or promise changes.
  // `commit_lsn` is the highest that this process knows.
  std::optional<FenceReport> make_report(Lsn commit_lsn) const;

 private:
  struct ReportedLog {
    Lsn verified_lsn;
    bool is_repair_pending = false;
    bool operator==(const ReportedLog&) const = default;
  };

  std::uint64_t incarnation_;
  bool is_attested_;
  LocalState& state_;
  const ReplicaStorage& storage_;
  FenceRequest request_;
  std::optional<ReportedLog> log_;  // Set while there is a report.
};

}  // namespace sitelog::consensus
