#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <string>

namespace sitelog::consensus {

// Flow control for the statuses that ask a monitor to confirm a read barrier. A monitor gets an extra status
// only after it has granted the last barrier that it was sent, so a slow connection queues at most one.
class BarrierRequests {
 public:
  // `sequence` is the barrier that needs a monitor, or 0.
  bool is_due(const std::string& monitor, std::uint64_t sequence) const {
    const auto entry = entries_.find(monitor);
    const Entry last = entry == entries_.end() ? Entry{} : entry->second;
    return sequence > last.sent_sequence && last.granted_sequence >= last.sent_sequence;
  }
  void record_request(const std::string& monitor, std::uint64_t sequence) {
    std::uint64_t& sent_sequence = entries_[monitor].sent_sequence;
    sent_sequence = std::max(sent_sequence, sequence);
  }
  void record_grant(const std::string& monitor, std::uint64_t sequence) {
    std::uint64_t& granted_sequence = entries_[monitor].granted_sequence;
    granted_sequence = std::max(granted_sequence, sequence);
  }

 private:
  struct Entry {
    std::uint64_t sent_sequence = 0;
    std::uint64_t granted_sequence = 0;
  };
  std::map<std::string, Entry> entries_;
};

}  // namespace sitelog::consensus
