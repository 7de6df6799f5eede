#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "consensus/messages.pb.h"
#include "consensus/record/history.h"
#include "log/fetched_tail.h"
#include "replication/frame_assembler.h"

namespace sitelog::node {

// For a node that must cut its log at an unreadable block. Copies the log that follows the retained prefix
// from the intact members into a log::FetchedTailWriter. Not thread-safe.
//
// It takes only frames of the saved record's history. A node saves an epoch's record before it acknowledges a
// frame of that epoch, so that history includes every frame that was confirmed with the node's copy.
class LogTailFetcher {
 public:
  using Sender = std::function<void(const std::string& peer, const consensus::PeerMessage& message)>;

  // `writer` must outlive the fetcher. A cut keeps the log up to `retained_position`.
  LogTailFetcher(const consensus::ClusterRecord& saved_record, Position retained_position,
                 log::FetchedTailWriter& writer, Sender send_message);

  // Requests more log from one of `sources`, if there is one and no request is pending.
  void request_log(const std::vector<std::string>& sources, TimePoint now);
  void handle_response(const std::string& peer, const consensus::LogFetchResponse& response);
  // Takes the node's own intact frames that start at the retained position, instead of fetching them.
  Result<> add_local_frames(const std::string& data);

  // Returns false if no request can succeed, or if each of `sources` has repeatedly answered without data, as
  // after it has trimmed that log. A source that does not answer may have the log.
  bool can_fetch(const std::vector<std::string>& sources) const;
  // Returns the end of the retained and the fetched log; ResetGuard::kMaxPosition once those include all of
  // the saved history that a later epoch has kept.
  Position get_retained_position() const { return retained_position_; }

 private:
  Result<> store_frames(const std::string& data);
  void restart_at_stored_lsn();

  const consensus::History history_;
  log::FetchedTailWriter& writer_;
  const Sender send_message_;
  Position retained_position_;
  Lsn stored_lsn_;
  replication::FrameAssembler assembler_;
  std::optional<consensus::LogFetchRequest> request_;  // The next or pending one. Unset if none can succeed.
  std::optional<TimePoint> deadline_;                  // Of the pending request.
  std::size_t timeout_count_ = 0;
  std::map<std::string, std::size_t> empty_response_counts_;  // By source, since the last data.
};

}  // namespace sitelog::node
