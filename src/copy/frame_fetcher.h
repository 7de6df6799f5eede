#pragma once

#include <deque>
#include <functional>
#include <set>
#include <vector>

#include "copy/copy_host.h"
#include "log/log.h"
#include "replication/frame_assembler.h"
#include "replication/receiver.h"

namespace sitelog::replication {

inline constexpr std::string_view kNoIntactCopyReason = "no reachable member has an intact copy of it";

// What a node knows now. The owner keeps it current.
struct RepairContext {
  HistoryId history_id;
  // Whether the node's newest history prescribes the frame. Empty until it has one. A copy stays valid.
  std::function<bool(const log::Frame&)> is_on_history;
  Sources sources;
};

// Fetches replacements for damaged frames. The sources send their stored bytes unverified, committed or not
// and also beyond holes of their own, so each frame is checked here. Nothing searches for a frame header,
// which a payload could forge: the frames follow each other from a known boundary. A damaged copy is
// combined with the bytes in the own log.
class FrameFetcher {
 public:
  // `lsn` is a frame boundary. `on_bytes` may destroy the fetcher. The references must outlive it.
  FrameFetcher(CopyHost& host, Engine& engine, const log::Log& log, const RepairContext& context, Lsn lsn,
               Priority priority, std::function<void()> on_bytes);

  // Returns the new frames that start below `target_lsn`, and requests the missing ones. Call it every tick.
  std::vector<log::Frame> take_frames(Lsn target_lsn);
  Lsn get_lsn() const { return assembler_.get_lsn(); }  // Of the next frame.
  // Whether each connected source has failed to supply the next frame. They are asked again every second.
  bool have_all_sources_failed() const { return !combination_ && receiver_.have_all_holders_failed(); }

 private:
  struct Combination {
    bool is_done = false;
    std::optional<log::Frame> frame;
  };

  void start_combination();
  std::optional<log::Frame> take_combined_frame();
  void restart_at(Lsn lsn);

  CopyHost& host_;
  const log::Log& log_;
  const RepairContext& context_;
  Receiver receiver_;
  FrameAssembler assembler_;
  std::deque<SharedBytes> received_parts_;      // From get_lsn() on.
  std::set<std::uint64_t> combined_checksums_;  // Of the copies of the next frame that have been tried.
  std::shared_ptr<Combination> combination_;    // Shared with its job.
};

}  // namespace sitelog::replication
