#include "base/system.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <condition_variable>
#include <mutex>
#include <random>

#include "base/resource_limits.h"

namespace sitelog {

std::uint64_t make_random_id() {
  std::random_device random;
  return std::uniform_int_distribution<std::uint64_t>(1)(random);
}

std::int64_t get_unix_time_ms() {
  const auto time = std::chrono::system_clock::now().time_since_epoch();
  return std::chrono::floor<std::chrono::milliseconds>(time).count();
}

bool sleep_unless_stopped(Duration duration, const std::stop_token& stop_token) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop_token, duration, [] { return false; });
  return !stop_token.stop_requested();
}

int count_usable_cores() { return static_cast<int>(get_resource_limits().core_count); }

void raise_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  // Once a process has threads, each doubling of its descriptor table blocks for an RCU grace period.
  constexpr rlim_t kMaxPreallocatedCount = 32768;
  const auto last_descriptor = static_cast<int>(std::min(limit.rlim_cur, kMaxPreallocatedCount) - 1);
  close(fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, last_descriptor));
}

}  // namespace sitelog
