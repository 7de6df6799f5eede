#pragma once

#include <map>
#include <optional>
#include <string>

#include "consensus/replica/local_state.h"
#include "consensus/replica/replica_host.h"
#include "replication/frame_assembler.h"

namespace sitelog::consensus {

// Extends this node's log with that of a member whose store does not open. Such a member takes no part in
// replication or in a recovery, but may be the only one with the end of the epoch's log.
//
// As in LogFetcher, a frame that starts at the end of the log, in the history's epoch, is the right frame.
class LogTailReceiver {
 public:
  LogTailReceiver(const LocalState& state, ReplicaStorage& storage, ReplicaHost& host)
      : state_(state), storage_(storage), host_(host) {}

  // Requires that nothing else is extending the log. Returns the commit LSN of the last appended frame.
  std::optional<Lsn> handle_tail(const std::string& peer, const LogTail& tail, TimePoint now);

 private:
  struct Transfer {
    replication::FrameAssembler assembler{Lsn{}};
    Lsn next_lsn;          // Of the next byte.
    TimePoint retry_time;  // An offer from then on restarts the transfer.
  };

  bool can_extend_log(const LogTail& tail) const;

  const LocalState& state_;
  ReplicaStorage& storage_;
  ReplicaHost& host_;
  std::map<std::string, Transfer> transfers_;  // By peer.
};

}  // namespace sitelog::consensus
