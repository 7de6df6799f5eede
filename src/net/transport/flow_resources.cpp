#include "net/transport/flow_resources.h"

#include <algorithm>

#include "base/timing.h"

namespace sitelog::net {
namespace {

// See journal/decisions/executor-throughput.md and journal/decisions/commit-path-cpu.md.
constexpr std::size_t kMinOffloadedBytes = 40 * kKiB;
constexpr std::size_t kMinOffloadedEncryptedBytes = 4 * kKiB;
constexpr double kMaxInlineBytesPerSecond = 300e6;  // About a tenth of the event loop's time.
constexpr Duration kMaxInlineBurst = 3ms;

}  // namespace

bool WriteOffloadPolicy::should_offload(std::size_t byte_count, bool is_encrypted, TimePoint now) {
  if (byte_count < (is_encrypted ? kMinOffloadedEncryptedBytes : kMinOffloadedBytes)) return false;
  if (is_encrypted && byte_count >= kMinOffloadedBytes) return true;
  const Duration cost = from_seconds(static_cast<double>(byte_count) / kMaxInlineBytesPerSecond);
  drain_time_ = std::min(std::max(drain_time_, now) + cost, now + 2 * kMaxInlineBurst);
  return drain_time_ > now + kMaxInlineBurst;
}

}  // namespace sitelog::net
