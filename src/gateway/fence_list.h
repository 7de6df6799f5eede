#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/types.h"

namespace sitelog::gateway {

// The links that one thread has abandoned while writes on them could still execute. No I/O. Not thread-safe.
//
// Invariant: a link carries a write for an epoch only after a link::Fence for each entry of that epoch.
// Otherwise: a SET on an abandoned link gets UNKNOWN, the client's next SET succeeds on a new link, and then
// the first arrives. Entries of other epochs need no frame, because a write executes only in the epoch that
// it names.
class FenceList {
 public:
  void add_link(Epoch epoch, std::uint64_t connection_id) {
    entries_.push_back({++last_number_, epoch, connection_id});
  }

  // Calls `send_fence(connection_id)` for each entry of `epoch`.
  template <class Callback>
  void send_fences(Epoch epoch, Callback&& send_fence) const {
    for (const Entry& entry : entries_) {
      if (entry.epoch == epoch) send_fence(entry.connection_id);
    }
  }

  void acknowledge_fence(std::uint64_t connection_id) {
    std::erase_if(entries_, [&](const Entry& entry) { return entry.connection_id == connection_id; });
  }
  // Call it when a node reports `epoch`, after which no earlier epoch logs a write that survives.
  void end_epochs_before(Epoch epoch) {
    std::erase_if(entries_, [&](const Entry& entry) { return entry.epoch < epoch; });
  }

  std::uint64_t get_last_number() const { return last_number_; }
  // True once no write can execute on the links up to `number`.
  bool is_fenced(std::uint64_t number) const { return entries_.empty() || entries_.front().number > number; }

 private:
  struct Entry {
    std::uint64_t number = 0;
    Epoch epoch{};
    std::uint64_t connection_id = 0;
  };

  std::vector<Entry> entries_;  // Ordered by number.
  std::uint64_t last_number_ = 0;
};

}  // namespace sitelog::gateway
