#pragma once

#include <atomic>
#include <cstddef>
#include <vector>

namespace sitelog::node {

// Counts the sessions that are assigned to each thread of a group. Each `used_count` selects the first
// threads. Thread-safe: concurrent calls can make the shares less even, but no count is lost.
class SessionBalancer {
 public:
  explicit SessionBalancer(unsigned thread_count) : session_counts_(thread_count) {}

  // Returns the index of the new session's thread.
  unsigned add_session(unsigned used_count);
  void remove_session(unsigned thread_index);
  std::size_t get_session_count() const { return total_count_; }

  // Returns how many sessions the thread has beyond an equal share.
  std::size_t count_excess_sessions(unsigned thread_index, unsigned used_count) const;
  // Assigns one of the thread's sessions to the thread that has the fewest, and returns that one's index.
  unsigned reassign_session(unsigned thread_index, unsigned used_count);

 private:
  std::vector<std::atomic<std::size_t>> session_counts_;
  std::atomic<std::size_t> total_count_ = 0;
  std::atomic<unsigned> arrival_count_ = 0;
};

}  // namespace sitelog::node
