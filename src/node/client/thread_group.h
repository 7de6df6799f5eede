#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <vector>

#include "node/client/session_balancer.h"
#include "node/client/thread_scaler.h"

namespace sitelog::node {

class IoThread;

// Every I/O thread can serve every request, so a role decides only who waits for whom. A session moves to a
// thread of the role that its current work needs (journal/decisions/request-isolation.md).
enum class ThreadRole : std::uint8_t {
  kWrite,      // Small writes, and the small reads between them.
  kRead,       // Connections that have not written recently.
  kBulk,       // Large requests and replies, scans, log reads and slow readers. Runs at a low priority.
  kHandshake,  // TLS handshakes. Runs at a low priority.
};

// The I/O threads of one role, and the memory that they share.
class ThreadGroup {
 public:
  // The spare threads are beyond get_used_count() at any load.
  ThreadGroup(unsigned min_used_count, unsigned max_used_count, unsigned spare_count = 0)
      : thread_count_(max_used_count + spare_count), scaler_(min_used_count, max_used_count) {}

  // Call it get_thread_count() times before any thread has a connection.
  void add_thread(IoThread& thread) { threads_.push_back(&thread); }

  // ---- Any thread ----

  unsigned get_thread_count() const { return thread_count_; }
  unsigned get_used_count() const { return scaler_.get_used_count(balancer_.get_session_count()); }
  void record_delay(Duration delay, TimePoint now) {
    scaler_.record_delay(delay, balancer_.get_session_count(), now);
  }
  void expect_backlog(TimePoint now) { scaler_.expect_backlog(now); }

  SessionBalancer& get_balancer() { return balancer_; }
  IoThread& get_thread(unsigned index) const { return *threads_[index]; }

  // `session_count` is that of the sessions with requests. Both arguments may be negative.
  void add_request_usage(std::ptrdiff_t byte_count, std::ptrdiff_t session_count) {
    request_bytes_ += byte_count;
    active_session_count_ += session_count;
  }
  void add_buffer_bytes(std::ptrdiff_t byte_count) { buffer_bytes_ += byte_count; }
  bool has_too_many_buffers() const;
  void wake_threads() const;
  // Data commands get BUSY.
  bool is_overloaded() const;
  // Half of the memory for requests is in use.
  bool is_memory_low() const;
  // A connection is not read while its requests take more memory than this.
  std::size_t get_max_connection_request_bytes() const;

 private:
  std::vector<IoThread*> threads_;
  const unsigned thread_count_;
  ThreadScaler scaler_;
  SessionBalancer balancer_{thread_count_};
  alignas(64) std::atomic<std::ptrdiff_t> request_bytes_ = 0;
  std::atomic<std::ptrdiff_t> active_session_count_ = 0;
  std::atomic<std::ptrdiff_t> buffer_bytes_ = 0;
};

struct ThreadGroups {
  ThreadGroup& operator[](ThreadRole role) { return by_role[static_cast<std::size_t>(role)]; }

  std::array<ThreadGroup, static_cast<std::size_t>(ThreadRole::kHandshake) + 1> by_role;
};

}  // namespace sitelog::node
