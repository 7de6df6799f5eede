#pragma once

#include "copy/copy_host.h"
#include "copy/lsn_ranges.h"
#include "replication/receiver.h"

namespace sitelog::replication {

// A holder that delivers less than this part of the expected rate is slow.
inline constexpr std::uint64_t kSlowRateDivisor = 8;

struct CopySources {
  // The first is the assigned source, and all are in order of preference. Not empty.
  std::vector<CopyPeer> peers;
  std::size_t initial_count = 1;  // The other peers are used only if these are slow or have failed.
  std::string own_site;
  bool is_awaited = false;          // Commits are waiting for the copy.
  std::uint64_t expected_rate = 0;  // Bytes per second.
};

// What a receiver knows of one peer.
struct Holder {
  // Whether it offers the byte at `offset` in the file or the log of `range`.
  bool has_byte(const ByteRange& range, std::uint64_t offset) const;

  CopyPeer peer;
  std::optional<CopyOffer> offer;  // Unset until it has answered the last poll.
  LsnRanges log_ranges;            // Of `offer`.
  bool has_poll_result = false;    // A poll for the current checkpoint was answered, or has failed.
  bool is_polling = false;
  TimePoint poll_time;
  std::optional<double> slow_rate;  // Bytes per second, if it was slow when it last supplied store files.
  int failure_count = 0;            // How often it has failed as the source of this copy.
};

// Entries are never removed, so references to them stay valid.
using HolderMap = std::map<std::string, Holder>;

// Decides which peers a copy uses, and from which of them it takes its checkpoint. Affects time, never
// safety.
class HolderSet {
 public:
  struct CheckpointState {
    const CopyProgress& progress;
    std::uint64_t complete_bytes = 0;  // Of the store files, as is the next member.
    std::uint64_t remaining_bytes = 0;
    bool needs_source = false;  // Something is missing that no other holder has.
    bool is_waiting = false;    // See FileFetcher::is_waiting_for_store.
    bool is_lost = false;       // There is no checkpoint, or it cannot be completed.
  };

  void set_sources(CopySources sources) { sources_ = std::move(sources); }
  const CopySources& get_sources() const { return sources_; }
  Sources find_sources(const ByteRange& range, std::uint64_t offset) const;
  HolderMap& get_map() { return holders_; }
  Holder& get_holder(const CopyPeer& peer);
  Holder& get_assigned() { return get_holder(sources_.peers.front()); }
  // Returns the holders in use, the assigned one first, and forgets the offers of the others.
  std::vector<Holder*> select_holders(const CopyProgress& progress);
  void forget_offers();
  bool has_peer(const CopyPeer& peer) const;

  // The nodes that follow one relay share its checkpoint, so the assigned one can take over without a new
  // one.
  const Holder* find_better_holder_of_checkpoint(const CopyProgress& progress);
  // Call it every kTickInterval. Returns the holder from which a new checkpoint should be taken, if any.
  Holder* choose_new_source(const CheckpointState& state);

 private:
  // Returns the assigned holder, unless another that answers has failed less often, or only it has an intact
  // store. Returns null until that is known.
  Holder* find_preferred_holder(const CopyProgress& progress);
  void finish_trial(const CheckpointState& state);
  // A new checkpoint of the same store shares the files that no compaction has replaced.
  Holder* find_holder_of_store(const CheckpointState& state, const Holder* excluded, int max_failure_count);
  // A relay that is no longer assigned may have begun to copy from this node.
  bool can_be_source(const Holder& holder);

  CopySources sources_;
  HolderMap holders_;
  Duration source_outage_{};
  Duration forwarding_stall_{};  // For how long sources that are being rebuilt have delivered no store bytes.
  std::uint64_t last_complete_bytes_ = 0;
  Duration trial_duration_{};
  Duration trial_waiting_time_{};
  std::uint64_t trial_start_bytes_ = 0;
  Duration slow_duration_{};  // Of the source, in whole trials.
  Holder* faster_source_ = nullptr;
};

}  // namespace sitelog::replication
