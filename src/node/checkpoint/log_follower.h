#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <optional>
#include <stop_token>

#include "node/checkpoint/log_copier.h"

namespace sitelog::node {

// Decides which log a rebuild copies next, and from whom. Each pass copies what one peer has and this node
// lacks. One thread at a time calls the functions that block.
class LogFollower {
 public:
  enum class State : std::uint8_t {
    kFollowing,
    kBlocked,  // The assigned peer has trimmed required log, and the checkpoint's source does not deliver it.
    kLost,     // Both have trimmed required log.
    kComplete,  // The log is contiguous from the checkpoint to nearly the end of a peer's.
  };

  // The peer that the primary or a monitor has chosen. `change_token` is triggered when it chooses another.
  struct Assignment {
    Result<CopySource> source;
    std::stop_token change_token;
  };

  // `copier` must outlive this object.
  LogFollower(LogCopier& copier, std::function<Assignment()> get_assignment)
      : copier_(copier), get_assignment_(std::move(get_assignment)) {}

  // Before there is a checkpoint. Blocks until little is missing of the log that the assigned peer's store
  // needs.
  Result<> copy_old_log(const std::stop_token& stop_token);

  struct Checkpoint {
    CopySource source;
    Lsn lsn;
    LsnRanges required_ranges;  // The last ends at Lsn::max().
    std::atomic<bool> is_store_complete = false;
    std::atomic<State> log_state = State::kFollowing;
  };
  // Copies `required_ranges` as they grow, and updates `log_state`. Blocks until that is kLost, or is
  // kComplete, which requires `is_store_complete`, or until `stop_token` is triggered.
  void follow_log(Checkpoint& checkpoint, const std::stop_token& stop_token);

 private:
  // Runs `run_pass(source, stop_token)` on the assigned peer, and cancels it if the assignment changes.
  template <class Pass>
  auto use_assigned_source(const std::stop_token& stop_token, Pass run_pass);
  // Returns kLost if `source` has trimmed required log, and never kBlocked.
  Result<State> copy_new_log(const Checkpoint& checkpoint, const CopySource& source,
                             const std::stop_token& stop_token);
  // Records a complete pass, and returns whether it was clearly smaller than the previous one.
  bool record_pass(std::uint64_t byte_count);

  LogCopier& copier_;
  std::function<Assignment()> get_assignment_;
  std::optional<std::uint64_t> last_pass_bytes_;
  Lsn peer_start_lsn_ = Lsn::max();  // In the last pass of copy_old_log.
};

}  // namespace sitelog::node
