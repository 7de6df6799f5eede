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
