#include "node/client/thread_group.h"

#include <algorithm>
#include <utility>

#include "node/client/io_thread.h"
#include "node/client/limits.h"

namespace sitelog::node {
namespace {

constexpr std::size_t kSharedBytes = kMaxTotalRequestBytes / 2;

}  // namespace

bool ThreadGroup::has_too_many_buffers() const {
  return std::cmp_greater(buffer_bytes_.load(), kMaxTotalBufferBytes);
}

void ThreadGroup::wake_threads() const {
  for (IoThread* thread : threads_) thread->notify_state_changed();
}

// A running thread costs no system call, and would wake the others only after its pass.
void ThreadGroup::queue_wake(IoThread& thread) {
  if (!thread.is_blocked()) return thread.wake();
  thread_local std::vector<IoThread*> threads;
  threads.push_back(&thread);
  if (queued_wakes_.push_items(threads)) thread.wake();
}

void ThreadGroup::run_queued_wakes(const IoThread& caller) {
  thread_local std::vector<IoThread*> threads;
  queued_wakes_.take_items(threads);
  for (IoThread* thread : threads) {
    if (thread != &caller) thread->wake();
  }
}

bool ThreadGroup::is_overloaded() const {
  return std::cmp_greater(request_bytes_.load(), kMaxTotalRequestBytes);
}

bool ThreadGroup::is_memory_low() const { return !std::cmp_less(request_bytes_.load(), kSharedBytes); }

// Connections beyond an equal share of half the memory wait, which leaves the other half to the rest.
std::size_t ThreadGroup::get_max_connection_request_bytes() const {
  if (!is_memory_low()) return kMaxConnectionRequestBytes;
  const auto session_count = static_cast<std::size_t>(std::max<std::ptrdiff_t>(1, active_session_count_));
  return std::min(kMaxConnectionRequestBytes, kSharedBytes / session_count);
}

}  // namespace sitelog::node
