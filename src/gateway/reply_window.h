#pragma once

#include <algorithm>
#include <cstdint>

#include "execution/limits.h"
#include "gateway/operation.h"

namespace sitelog::gateway {

// Bounds the replies that are on their way to one client. The gateway must always read its links, so this is
// all that keeps a client that does not read from filling memory, or from delaying the other clients of a
// link.
//
// Each attempt that reads values reserves the most that its reply may take, and the node refuses a longer
// one. The bulk lane has no such limit, and so takes only a few attempts. No I/O. Not thread-safe.
class ReplyWindow {
 public:
  static constexpr std::uint32_t kMaxSmallReplyBytes = execution::kMaxSmallRequestBytes;

  bool has_space(const Operation& operation) const {
    return !operation.reads_values || reserved_bytes_ + count_cost(select_limit(operation)) <= kWindowBytes;
  }

  // Sets `operation.max_reply_bytes`.
  void start_attempt(Operation& operation) {
    if (!operation.reads_values) return;
    operation.max_reply_bytes = select_limit(operation);
    reserved_bytes_ += count_cost(operation.max_reply_bytes);
  }
  void end_attempt(const Operation& operation) {
    if (operation.reads_values) reserved_bytes_ -= count_cost(operation.max_reply_bytes);
  }

  // The limit follows a long reply at once, and short ones slowly, because each refusal repeats the attempts
  // behind it.
  void record_reply(std::size_t byte_count) {
    const std::size_t decayed_bytes = limit_bytes_ - limit_bytes_ / 256;
    limit_bytes_ = static_cast<std::uint32_t>(std::clamp<std::size_t>(std::max(2 * byte_count, decayed_bytes),
                                                                      kMinLimitBytes, kMaxSmallReplyBytes));
  }

 private:
  static constexpr std::uint32_t kWindowBytes = 512 * kKiB;
  static constexpr std::uint32_t kMinLimitBytes = 512;
  static constexpr std::uint32_t kMaxLargeAttemptCount = 2;

  static std::uint32_t count_cost(std::uint32_t limit_bytes) {
    return limit_bytes == 0 ? kWindowBytes / kMaxLargeAttemptCount : limit_bytes;
  }
  // A client that does not pipeline never needs a second attempt for a small reply.
  std::uint32_t select_limit(const Operation& operation) const {
    if (operation.is_large) return 0;
    return reserved_bytes_ == 0 ? kMaxSmallReplyBytes : limit_bytes_;
  }

  std::uint32_t reserved_bytes_ = 0;
  std::uint32_t limit_bytes_ = 4 * kKiB;  // Fits a transfer with a payload of 2 KB.
};

}  // namespace sitelog::gateway
