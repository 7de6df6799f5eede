// The replication engine's wire format, and what the engine needs from its process.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <span>
#include <string>

#include "base/shared_bytes.h"
#include "replication/node_set.h"

namespace sitelog::replication {

// Most urgent first.
enum class Priority : std::uint8_t {
  kCommit,  // Commits wait for it.
  kSpare,   // A site's second copy, which keeps one failure from becoming a stall.
  kLive,    // New log for standbys that commits do not wait for.
  kCatchUp,
  kBackground,  // Rebuild, repair and backup.
};

// Work is served in the order of this time. So a class yields to the others for a bounded time, which gives
// it a minimum rate.
constexpr TimePoint compute_deadline(Priority priority, TimePoint now) {
  return now + std::chrono::milliseconds(50) * static_cast<int>(priority);
}

enum class ObjectKind : std::uint32_t {
  kLog,           // `id` is the epoch whose history the log conforms to. An offset is an LSN.
  kCommittedLog,  // `id` and `index` identify the history, as in HistoryId. An offset is an LSN.
  kCheckpoint,    // `id` is the checkpoint's, and `index` the file's.
  kRawLog,  // As kCommittedLog, but with all stored bytes: also uncommitted ones, and those after a hole.
};
inline constexpr std::size_t kObjectKindCount = 4;

// A byte sequence that is the same on every node that holds it.
struct Object {
  ObjectKind kind = ObjectKind::kLog;
  std::uint32_t index = 0;
  std::uint64_t id = 0;
  bool operator==(const Object&) const = default;
};

constexpr Object make_log_object(Epoch epoch) { return {.id = get_number(epoch)}; }

enum class ChunkKind : std::uint16_t {
  kProbe,        // Only asks for a kAck. Its data, if any, is padding.
  kAck,          // Every chunk of this flow up to `sequence` has arrived. It says nothing about the log.
  kLive,         // New log at `offset`, which the recipient forwards to the other `destinations`.
  kSubscribe,    // Asks for `object` from `offset` to `end_offset`. The range is also the credit.
  kData,         // Bytes at `offset`, for a subscription.
  kCancel,       // Ends a subscription.
  kTrimmed,      // Refuses a subscription, because `offset` is no longer retained.
  kUnavailable,  // Refuses it for any other reason.
  kDamaged,      // The recipient may have sent invalid bytes at `offset`, and should verify its own.
};

struct ChunkHeader {
  ChunkKind kind = ChunkKind::kProbe;
  Priority priority = Priority::kCommit;
  std::uint8_t needs_ack = 0;
  std::uint32_t sequence = 0;  // Within the flow. It wraps around.
  Object object;
  std::uint64_t subscription_id = 0;
  std::uint64_t offset = 0;
  std::uint64_t end_offset = 0;
  NodeSet destinations = 0;

  std::uint64_t get_byte_count() const { return end_offset - offset; }
};

using Parts = absl::InlinedVector<SharedBytes, 2>;

// `parts` are the bytes from `header.offset` to `header.end_offset`.
struct Chunk {
  ChunkHeader header;
  Parts parts;
};

// No call may call back into the engine before it returns.
class EngineHost {
 public:
  virtual ~EngineHost() = default;
  virtual TimePoint read_clock() const = 0;
  // Replaces the previous timer. LiveStream::handle_timer, or else Engine's, is due at `time`.
  virtual void set_engine_timer(TimePoint time) = 0;
  // Each of the kFlowCount flows to a peer delivers in order, or else both sides see a disconnect.
  virtual void send_chunk(const std::string& peer, std::size_t flow_index, const ChunkHeader& header,
                          std::span<const SharedBytes> parts) = 0;
};

}  // namespace sitelog::replication
