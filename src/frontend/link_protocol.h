// The protocol of a link: a connection from a gateway to a node's client address, which carries the requests
// of many clients. docs/gateway-protocol.md describes it.
//
// The gateway authenticates in RESP as a user with Role::kDiscover, and sends `GATEWAY.LINK`
// (link_opening.h). The reply is the connection's id. From then on both sides send frames: a FrameHeader, one
// of the structs below, and a body.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/encoding.h"
#include "base/feature_level.h"
#include "base/result.h"
#include "base/types.h"

namespace sitelog::frontend::link {

inline constexpr std::string_view kOpenCommand = "GATEWAY.LINK";
// Inside a forwarded MULTI: queues its argument, a reply that the gateway has computed.
inline constexpr std::string_view kConstantCommand = "GATEWAY.REPLY";

// The level of a link is the lower of the two releases' highest levels. "From kResultLevel on" marks what a
// link of this level has, and one of level 1 lacks.
inline constexpr FeatureLevel kResultLevel = FeatureLevel::kVerifiedCopies;

inline constexpr std::size_t kMaxRequestFrameBytes = 48 * kMiB;  // A full MULTI queue and its watches.
inline constexpr std::size_t kMaxReplyFrameBytes = 128 * kMiB;
inline constexpr std::uint32_t kMaxClientCount = 1 << 20;
inline constexpr std::size_t kMaxCredentialCount = 4096;

// The kind of node thread that serves a link. Large requests and replies use kBulk, where they delay no
// payment.
enum class Lane : std::uint8_t { kWrite, kRead, kBulk };
inline constexpr std::size_t kLaneCount = 3;

enum class FrameType : std::uint32_t {
  kPing,
  kLogin,
  kFence,
  kRequest,
  kCancel,
  kStatus,
  kLoginResult,
  kReply,
  kLevel
};

struct FrameHeader {
  FrameType type{};
  std::uint32_t byte_count = 0;  // After this header.
};

// ---- From the gateway ----

// Asks for a Status.
struct Ping {
  static constexpr FrameType kType = FrameType::kPing;
  std::uint64_t number = 0;  // Not 0.
};

// Asks for a LoginResult. If the password is right, requests on this link may name `credential_index`. The
// body is the user's name and then the password.
struct Login {
  static constexpr FrameType kType = FrameType::kLogin;
  std::uint64_t credential_index = 0;
  std::uint64_t user_byte_count = 0;
};

// Closes an earlier link, as CLIENT KILL does: none of its writes executes after a write that follows this
// frame. The node sends the frame back.
struct Fence {
  static constexpr FrameType kType = FrameType::kFence;
  std::uint64_t connection_id = 0;
};

// The body is the LSN of each WATCH, and then RESP commands: one data command, or the WATCH commands and a
// transaction from MULTI to EXEC. One client's requests on one link take effect, and are answered, in order.
struct Request {
  static constexpr FrameType kType = FrameType::kRequest;
  // A write executes only in `epoch`, and only if the client's last executed write on this link has
  // `previous_number`, or that is 0. A gateway never reuses a number.
  Epoch epoch{};
  std::uint64_t number = 0;
  std::uint64_t previous_number = 0;
  Position min_position;  // A read shows at least this position.
  std::uint64_t credential_index = 0;
  std::uint32_t client_index = 0;
  std::uint32_t backlog_bytes = 0;  // The client's writes without a reply, the unsent ones included.
  // A request with a longer reply has no effect, and gets Verdict::kTooLarge. 0 is the limit of a direct
  // connection.
  std::uint32_t max_reply_bytes = 0;
  std::uint16_t watch_count = 0;
  std::uint8_t is_resp3 : 4 = 0;
  // From kResultLevel on: see execution::WriteOrder::must_decide, and Verdict::kWouldSplit.
  std::uint8_t must_decide : 4 = 0;
  std::uint8_t allows_standby = 0;  // The client has sent READONLY.
};

// Makes the client's unanswered LOG.READ requests stop blocking.
struct Cancel {
  static constexpr FrameType kType = FrameType::kCancel;
  std::uint32_t client_index = 0;
};

// ---- From the node ----

// From kResultLevel on, it precedes the first Status.
struct Level {
  static constexpr FrameType kType = FrameType::kLevel;
  FeatureLevel level{};  // Of the link.
};

// Answers a Ping. After the first Ping, the node also sends it at each change of its state. The body is the
// client address of another node that is the primary, if one is known.
struct Status {
  static constexpr FrameType kType = FrameType::kStatus;
  std::uint64_t ping_number = 0;    // 0 if no Ping asked for it.
  std::uint64_t state_version = 0;  // Orders the statuses of one node's links.
  std::uint64_t cluster_id = 0;     // 0 until the node has a cluster record.
  Epoch epoch{};
  Position visible_position;
  std::uint16_t is_primary = 0;
  std::uint16_t is_writable = 0;
  std::uint16_t is_readable = 0;
  std::uint16_t is_current = 0;  // It is neither stale nor stalled, and its core thread runs.
};

struct LoginResult {
  static constexpr FrameType kType = FrameType::kLoginResult;
  std::uint64_t credential_index = 0;
  std::uint32_t is_accepted = 0;
  std::uint32_t role = 0;  // A config::Role.
};

// What became of one attempt. The body of a Reply is the RESP reply that a direct client would get, except
// where noted.
enum class Verdict : std::uint16_t {
  kAnswered,
  // These had no effect.
  kFailed,           // Another attempt would fail too.
  kUnauthenticated,  // The node has not accepted `credential_index`.
  kRefused,          // A later attempt may succeed.
  kMisrouted,        // The request needs the primary of a current epoch.
  kOutOfOrder,       // The write with `previous_number` has not executed.
  kTooLarge,         // The reply exceeds `max_reply_bytes`, or the read needs Lane::kBulk.
  kVoidPosition,     // `min_position` is not in the cluster's history.
  kUnknownCursor,    // This node has no such scan.
  // These are writes that executed and were not confirmed.
  // It changed nothing. From kResultLevel on, the body is its reply and `position` what it read, which hold
  // if the epoch confirms a later write that is not immutable.
  kUnlogged,
  kUnconfirmed,  // Its record ends at `position`. The body is its reply if that position commits.
  kUnknown,
  // From kResultLevel on. These had no effect.
  kWouldSplit,  // The transaction has `must_decide`, and would log a record without deciding all its ids.
  // This node lacks log that another node may have. Every state from `position` on is fresh enough.
  kTrimmed,       // The body starts with the Lsn at which this node's log continues.
  kUnreadable,    // A write with this verdict is a TRANSFER.RESOLVE that has found a transfer.
  kRefusedRetry,  // As kRefused, but the write repeats an id whose record is not confirmed.
};

struct Reply {
  static constexpr FrameType kType = FrameType::kReply;
  Position position;  // The newest that the request wrote or read; for a WATCH, where the watch starts.
  std::uint32_t client_index = 0;
  // The client may send a write while it has at most this much in flight. See execution::WriteAdmission.
  std::uint32_t window_bytes = 0;
  Verdict verdict{};
  std::uint16_t is_latest_position = 0;  // POSITION may return `position` without a read.
  // From kResultLevel on: the write only repeated decided ids, so its answer confirms no earlier write.
  std::uint32_t is_immutable = 0;
};

// ---- Framing ----

// Appends a frame whose body the caller appends next. Returns the argument of finish_frame.
template <class Message>
std::size_t start_frame(std::string& output, const Message& message) {
  const std::size_t offset = output.size();
  output += view_bytes(FrameHeader{Message::kType});
  output += view_bytes(message);
  return offset;
}
void finish_frame(std::string& output, std::size_t offset);

template <class Message>
void write_frame(std::string& output, const Message& message, std::string_view body = {}) {
  const std::size_t offset = start_frame(output, message);
  output += body;
  finish_frame(output, offset);
}

struct Frame {
  FrameType type{};
  std::span<char> bytes;  // The message and the body.

  // Removes the message from `bytes`. Returns nullopt if the frame is too short.
  template <class Message>
  std::optional<Message> take_message() {
    if (bytes.size() < sizeof(Message)) return std::nullopt;
    const auto message = load_value<Message>(bytes.data());
    bytes = bytes.subspan(sizeof(Message));
    return message;
  }
  std::string_view get_body() const { return {bytes.data(), bytes.size()}; }
};

// Removes the first frame from `input`. Returns nullopt if it is incomplete.
Result<std::optional<Frame>> take_frame(std::span<char>& input, std::size_t max_frame_bytes);

}  // namespace sitelog::frontend::link
